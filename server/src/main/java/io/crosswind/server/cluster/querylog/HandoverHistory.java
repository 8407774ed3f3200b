package io.crosswind.server.cluster.querylog;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Knows the nodes whose working disks had no room for a query. The attempt number does not tell,
 * because takeovers raise it too, and can return a query to such a node. Each node remembers its
 * own queries; one that has restarted or does not answer counts as untried.
 */
final class HandoverHistory {
  /** A result that does not fit on this many working disks is too large for the cluster. */
  private static final int MAX_FULL_DISK_COUNT = 3;

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** Asks whether the node had no room for the query. It answers true or false. */
  record FullDiskRequest(String queryId) {}

  private final Exchange exchange;
  private final Cache<String, Boolean> oversizedQueryIds =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofDays(1)).maximumSize(10_000).build();

  HandoverHistory(Exchange exchange) {
    this.exchange = exchange;
    exchange.registerCallHandler(
        FullDiskRequest.class,
        (_, request) -> oversizedQueryIds.getIfPresent(request.queryId()) != null);
  }

  /**
   * Blocks. Records that this node has no room for the query, and returns those of {@code
   * otherNodes} that may have, or none once enough disks have been tried.
   */
  List<NodeConfig> listUntriedNodes(String queryId, List<NodeConfig> otherNodes) {
    oversizedQueryIds.put(queryId, true);
    Map<NodeConfig, CompletableFuture<Boolean>> answers = new HashMap<>();
    for (NodeConfig node : otherNodes) {
      answers.put(
          node,
          exchange
              .call(node.id(), new FullDiskRequest(queryId), Boolean.class, CALL_TIMEOUT)
              .exceptionally(_ -> false));
    }
    List<NodeConfig> untriedNodes =
        otherNodes.stream().filter(node -> !requireNonNull(answers.get(node)).join()).toList();
    int fullDiskCount = 1 + otherNodes.size() - untriedNodes.size();
    return fullDiskCount < MAX_FULL_DISK_COUNT ? untriedNodes : List.of();
  }
}
