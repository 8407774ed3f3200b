package io.crosswind.server.history;

import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves this node's blocks, and copies those that it lacks from the other nodes. */
final class HistoryReplicator {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryReplicator.class);
  private static final Duration RANGE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration BLOCK_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_RESPONSE_BYTE_COUNT = 512 << 10;

  /** If {@code isCurrent}, the node first stores all that it has applied. */
  record RangeRequest(boolean isCurrent) {}

  record Ranges(List<IndexRange> ranges) {}

  record BlockRequest(List<IndexRange> storedRanges) {}

  /** Empty once the requesting node lacks nothing. */
  record Blocks(List<HistoryBlock> blocks) {}

  private final HistoryStore store;
  private final Exchange exchange;
  private final Membership membership;

  HistoryReplicator(
      HistoryStore store, Exchange exchange, Membership membership, Runnable recorder) {
    this.store = store;
    this.exchange = exchange;
    this.membership = membership;
    exchange.registerCallHandler(
        RangeRequest.class,
        (_, request) -> {
          if (request.isCurrent()) {
            recorder.run();
          }
          return new Ranges(store.listRanges());
        });
    exchange.registerCallHandler(BlockRequest.class, (_, request) -> readMissingBlocks(request));
  }

  /**
   * Copies from the nearest nodes first, and skips those that fail. If {@code isCurrent}, also gets
   * all that the leader has applied, and returns whether it did.
   */
  boolean copyMissingBlocks(boolean isCurrent) throws IOException {
    String leader = membership.findLeader().orElse("");
    Map<String, CompletableFuture<Ranges>> calls = new LinkedHashMap<>();
    membership.listNodes().stream()
        .map(NodeConfig::id)
        .filter(node ->
            node.equals(leader) || (membership.isAlive(node) && !membership.isSuspected(node)))
        .sorted(Comparator.comparingInt(membership::getRttMillis))
        .forEach(node ->
            calls.put(
                node,
                exchange.call(
                    node,
                    new RangeRequest(isCurrent && node.equals(leader)),
                    Ranges.class,
                    RANGE_TIMEOUT)));
    boolean hasLeaderEntries = false;
    for (Map.Entry<String, CompletableFuture<Ranges>> call : calls.entrySet()) {
      try {
        copyRanges(call.getKey(), call.getValue().join().ranges());
        hasLeaderEntries |= call.getKey().equals(leader);
      } catch (CompletionException failure) {
        LOGGER.debug("cannot copy the query history of node {}", call.getKey(), failure);
      }
    }
    return hasLeaderEntries;
  }

  private void copyRanges(String node, List<IndexRange> ranges) throws IOException {
    while (!ranges.stream().allMatch(store::containsRange)) {
      List<HistoryBlock> blocks =
          exchange
              .call(node, new BlockRequest(store.listRanges()), Blocks.class, BLOCK_TIMEOUT)
              .join()
              .blocks();
      if (blocks.isEmpty()) {
        return;
      }
      for (HistoryBlock block : blocks) {
        store.addEntries(block.range(), block.decodeEntries());
      }
      store.deleteExpiredSegments();
    }
  }

  private Blocks readMissingBlocks(BlockRequest request) {
    var coverage = new Coverage(request.storedRanges());
    List<HistoryBlock> blocks = new ArrayList<>();
    long byteCount = 0;
    for (HistorySegment.Location location : store.listLocations()) {
      if (byteCount < MAX_RESPONSE_BYTE_COUNT
          && !coverage.listMissingRanges(location.range()).isEmpty()) {
        Optional<HistoryBlock> block = store.readBlock(location);
        block.ifPresent(blocks::add);
        byteCount += block.isPresent() ? location.byteCount() : 0;
      }
    }
    return new Blocks(blocks);
  }
}
