package io.crosswind.testbed.benchmark;

import io.crosswind.testbed.client.BulkClient;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.wan.Site;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Measures the limit of a bulk client and of its path through the simulated network, with a server
 * in the home region that only writes zeros.
 */
public final class ClientPathProbe {
  private static final int WRITE_BYTE_COUNT = 256 << 10;

  private final int hostPort;

  ClientPathProbe(Fleet fleet) {
    String region = fleet.getSpec().topology().getHomeRegion();
    Site site = Site.ofClients(region);
    int port = fleet.allocatePort();
    hostPort = fleet.getNetwork().exposePort(Site.ofDatabases(region), site, port);
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            Path.of(System.getProperty("java.class.path")).toAbsolutePath().toString(),
            ClientPathProbe.class.getName(),
            fleet.getNetwork().getAddress(site),
            Integer.toString(port));
    fleet
        .startProcess("client-path-probe", region, command, Map.of())
        .waitUntilReady(this::isServing, Duration.ofMinutes(1));
  }

  /** Listens on the address and port in {@code arguments}, and sends each requested byte count. */
  public static void main(String[] arguments) throws IOException {
    byte[] zeros = new byte[WRITE_BYTE_COUNT];
    try (var listener = new ServerSocket()) {
      listener.bind(new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1])));
      while (true) {
        try (Socket socket = listener.accept()) {
          long byteCount = new DataInputStream(socket.getInputStream()).readLong();
          for (; byteCount > 0; byteCount -= zeros.length) {
            socket.getOutputStream().write(zeros, 0, (int) Math.min(byteCount, zeros.length));
          }
        }
      }
    }
  }

  /** Returns the seconds in which a {@link BulkClient} receives {@code byteCount} bytes. */
  double measureSeconds(long byteCount) throws IOException {
    long startNanos = System.nanoTime();
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), hostPort)) {
      new DataOutputStream(socket.getOutputStream()).writeLong(byteCount);
      long receivedByteCount = BulkClient.readAll(socket.getInputStream()).size();
      if (receivedByteCount != byteCount) {
        throw new IOException("expected %d bytes, got %d".formatted(byteCount, receivedByteCount));
      }
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private boolean isServing() {
    try {
      return measureSeconds(WRITE_BYTE_COUNT) > 0;
    } catch (IOException _) {
      return false;
    }
  }
}
