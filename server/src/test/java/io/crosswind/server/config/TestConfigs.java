package io.crosswind.server.config;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Builds configurations of loopback nodes for tests. */
public final class TestConfigs {
  private static final int PORT_COUNT_PER_FORK = 2_500;

  /**
   * Each of up to 8 test JVMs has its own range, because a port is unbound while its node is down.
   */
  private static final int MIN_PORT =
      10_000 + Integer.getInteger("crosswind.forkNumber", 0) % 8 * PORT_COUNT_PER_FORK;

  /** A port is still free between its choice and its use, so it could be chosen twice. */
  private static final Set<Integer> CHOSEN_PORTS = ConcurrentHashMap.newKeySet();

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
  public static int findFreePort() {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(MIN_PORT, MIN_PORT + PORT_COUNT_PER_FORK);
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        if (CHOSEN_PORTS.add(port)) {
          return port;
        }
      } catch (IOException inUse) {
        // The next iteration tries another port.
      }
    }
  }
}
