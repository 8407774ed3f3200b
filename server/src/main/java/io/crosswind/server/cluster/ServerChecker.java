package io.crosswind.server.cluster;

import com.google.common.collect.Maps;
import io.crosswind.server.config.ServerConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds out which nodes can connect to a server whose gateway has lost it. Every node tries for as
 * long as any node fails, so a server moves only to a node that reaches it, and back once the path
 * is repaired.
 */
final class ServerChecker {
  private static final long RETRY_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** See {@link NodeStatus}. */
  record Findings(Map<String, Boolean> reachability, Map<String, Long> snapshotAgeMillis) {}

  private final GossipMembership membership;
  private final Runnable onChange;
  private final Map<String, Boolean> reachability = new ConcurrentHashMap<>();
  private final Map<String, Long> probeStartNanos = new HashMap<>();
  private volatile Map<String, Long> snapshotAgeMillis = Map.of();

  ServerChecker(GossipMembership membership, Runnable onChange) {
    this.onChange = onChange;
    this.membership = membership;
  }

  Findings getFindings() {
    return new Findings(Map.copyOf(reachability), snapshotAgeMillis);
  }

  /** Called often, by one thread. */
  void checkServers(GatewayActivity activity) {
    snapshotAgeMillis = activity.snapshotAgeMillis();
    Set<String> suspects = new HashSet<>(activity.unresponsiveServers());
    for (NodeStatus status : membership.listStatuses()) {
      suspects.addAll(
          Maps.filterValues(status.role().serverReachability(), isReachable -> !isReachable)
              .keySet());
    }
    List<ServerConfig> servers =
        suspects.isEmpty()
            ? List.of()
            : membership.getConfig().listServers().stream()
                .filter(server -> suspects.contains(server.name()))
                .toList();
    probeStartNanos.keySet().retainAll(servers.stream().map(ServerConfig::name).toList());
    reachability.keySet().retainAll(probeStartNanos.keySet());
    long nowNanos = System.nanoTime();
    for (ServerConfig server : servers) {
      Long startNanos = probeStartNanos.get(server.name());
      if (startNanos == null || nowNanos - startNanos > RETRY_INTERVAL_NANOS) {
        probeStartNanos.put(server.name(), nowNanos);
        Thread.startVirtualThread(() -> {
          Boolean isReachable = RegionProber.measureHandshakeMillis(server).isPresent();
          if (!isReachable.equals(reachability.put(server.name(), isReachable))) {
            onChange.run();
          }
        });
      }
    }
  }
}
