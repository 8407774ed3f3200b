package io.crosswind.server.config;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Builds configurations of loopback nodes for tests. */
public final class TestConfigs {
  private static final int FIRST_PORT = 11_000;
  private static final int BLOCK_SIZE = 50;
  private static final int BLOCK_COUNT = 400;

  /** A socket on a block's first port reserves the block against other test JVMs and testbeds. */
  private static final List<ServerSocket> BLOCK_LOCKS = new ArrayList<>();

  private static int nextPort = FIRST_PORT;

  private TestConfigs() {}

  /** Returns nodes n0, n1 and so on, in regions r0, r1 and so on, followed by {@code sections}. */
  public static ClusterConfig createConfig(Path directory, int nodeCount, String sections)
      throws IOException {
    return createConfig(directory, nodeCount, "", sections);
  }

  /** {@code nodeKeys} follow each node's ports, with a leading comma. */
  public static ClusterConfig createConfig(
      Path directory, int nodeCount, String nodeKeys, String sections) throws IOException {
    StringBuilder text = new StringBuilder("nodes:\n");
    for (int index = 0; index < nodeCount; index++) {
      text.append(
          "  - {id: n%d, region: r%d, host: 127.0.0.1, sql_port: %d, http_port: %d, cluster_port: %d%s}\n"
              .formatted(index, index, findFreePort(), findFreePort(), findFreePort(), nodeKeys));
    }
    return ConfigLoader.loadConfig(
        Files.writeString(directory.resolve("crosswind.yaml"), text + sections));
  }

  /** The range is below the ephemeral ports, which outgoing connections may take at any time. */
  public static synchronized int findFreePort() {
    while (true) {
      boolean isNewBlock = nextPort % BLOCK_SIZE == 0;
      int port =
          isNewBlock
              ? FIRST_PORT + BLOCK_SIZE * ThreadLocalRandom.current().nextInt(BLOCK_COUNT)
              : nextPort++;
      try {
        var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        if (!isNewBlock) {
          socket.close();
          return port;
        }
        BLOCK_LOCKS.add(socket);
        nextPort = port + 1;
      } catch (IOException inUse) {
        // The next iteration tries another port.
      }
    }
  }
}
