package io.crosswind.server.cluster.membership;

import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times a TCP handshake with one server of each other region, so that the nearest node is known
 * before a region needs a gateway from outside. Does nothing if all nodes share a region.
 */
public final class RegionProber {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegionProber.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 900;
  private static final int SAMPLE_COUNT = 3;

  private final Map<String, Integer> rttMillis = new ConcurrentHashMap<>();
  private final Map<String, Integer> sampleCounts = new ConcurrentHashMap<>();

  public Map<String, Integer> getRttMillis() {
    return new TreeMap<>(rttMillis);
  }

  /** Returns the servers of the other regions that have too few samples. */
  public List<ServerConfig> listPendingServers(ClusterConfig config, String localRegion) {
    if (config.nodes().stream().allMatch(node -> node.region().equals(localRegion))) {
      return List.of();
    }
    return config.listServers().stream()
        .filter(server -> !server.region().equals(localRegion))
        .filter(server -> sampleCounts.getOrDefault(server.region(), 0) < SAMPLE_COUNT)
        .toList();
  }

  /** Takes one more sample of each region that has too few, and keeps the minimum. */
  public void probeRegions(ClusterConfig config, String localRegion) {
    listPendingServers(config, localRegion).stream()
        .collect(Collectors.groupingBy(ServerConfig::region))
        .values()
        .forEach(servers -> {
          ServerConfig server = servers.get(ThreadLocalRandom.current().nextInt(servers.size()));
          Thread.startVirtualThread(() -> probeServer(server));
        });
  }

  /** Blocks. Returns empty if the server accepts no connection in time. */
  static OptionalInt measureHandshakeMillis(ServerConfig server) {
    return server.url().hosts().stream()
        .flatMapToInt(host -> measureHandshakeMillis(host).stream())
        .findFirst();
  }

  private static OptionalInt measureHandshakeMillis(SourceUrl.Host host) {
    InetSocketAddress address = new InetSocketAddress(host.name(), host.port());
    try (Socket socket = new Socket()) {
      long startNanos = System.nanoTime();
      socket.connect(address, CONNECT_TIMEOUT_MILLIS);
      return OptionalInt.of((int) TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    } catch (IOException failure) {
      LOGGER.debug("cannot connect to {}", host, failure);
      return OptionalInt.empty();
    }
  }

  private void probeServer(ServerConfig server) {
    measureHandshakeMillis(server)
        .ifPresent(millis -> {
          rttMillis.merge(server.region(), millis, Math::min);
          sampleCounts.merge(server.region(), 1, Integer::sum);
        });
  }
}
