package io.crosswind.server.results;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.AtomicLongMap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.results.ResultUpload.Chunk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies result files to other nodes, and receives their copies. */
final class ResultReplicator {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultReplicator.class);
  private static final int MAX_ROUND_COUNT = 10;
  private static final Duration ROUND_DELAY = Duration.ofMillis(500);
  private static final Duration ABANDONED_TRANSFER_TIMEOUT = Duration.ofMinutes(10);

  /** The progress of a copy that this node receives. */
  private static final class Transfer {
    private long receivedByteCount;
    private long fileByteCount = ResultUpload.UNKNOWN_BYTE_COUNT;

    /** Returns whether {@code chunk} completes the file. */
    synchronized boolean recordChunk(Chunk chunk) {
      receivedByteCount += chunk.bytes().length;
      fileByteCount = Math.min(fileByteCount, chunk.fileByteCount());
      return receivedByteCount == fileByteCount;
    }
  }

  private final ResultDirectory directory;
  private final Exchange exchange;
  private final Membership membership;
  private final AtomicLongMap<String> pendingByteCounts = AtomicLongMap.create();
  private final Cache<Path, Transfer> transfers =
      CacheBuilder.newBuilder()
          .expireAfterAccess(ABANDONED_TRANSFER_TIMEOUT)
          .<Path, Transfer>removalListener(ResultReplicator::deleteAbandonedFile)
          .build();

  ResultReplicator(ResultDirectory directory, Exchange exchange, Membership membership) {
    this.directory = directory;
    this.exchange = exchange;
    this.membership = membership;
    exchange.registerCallHandler(Chunk.class, (_, chunk) -> receiveChunk(chunk));
    exchange.registerCallHandler(
        ResultUpload.Abort.class,
        (_, abort) -> {
          transfers.invalidate(directory.getTemporaryPath(abort.name(), abort.transferId()));
          return true;
        });
  }

  /** Returns the other live nodes, nearest first. */
  List<String> listPeers() {
    Map<String, Integer> rttMillis = new HashMap<>();

    for (NodeConfig node : membership.listNodes()) {
      if (!node.id().equals(membership.getLocalNode()) && membership.isAlive(node.id())) {
        rttMillis.put(node.id(), membership.getRttMillis(node.id()));
      }
    }
    return rttMillis.keySet().stream().sorted(Comparator.comparing(rttMillis::get)).toList();
  }

  /**
   * Returns the node that has synced a copy; empty only in a cluster of one node. A failure is
   * transient unless there are live peers, and each of them has failed in every round.
   */
  Optional<String> replicateFile(String name, FileChannel file, Duration age) throws IOException {
    if (membership.listNodes().size() == 1) {
      return Optional.empty();
    }
    String problem = "no other node is alive";
    String sqlState = SqlState.CANNOT_CONNECT_NOW;
    Multiset<String> failedNodes = HashMultiset.create();
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      List<String> targets = listTargets();
      // In the first round, a congested peer times out early, because another may be idle.
      boolean isQueueAwaited = round > 0 || targets.size() == 1;
      for (String node : targets) {
        var upload =
            new ResultUpload(exchange, node, name, file, pendingByteCounts, isQueueAwaited);
        try {
          return Optional.of(upload.finish(age));
        } catch (QueryException failure) {
          upload.abort();
          failedNodes.add(node);
          problem = failure.getError().message();
          sqlState =
              failure.getError().sqlState().equals(SqlState.DISK_FULL)
                  ? SqlState.DISK_FULL
                  : SqlState.CANNOT_CONNECT_NOW;
        }
      }
      Uninterruptibles.sleepUninterruptibly(ROUND_DELAY);
    }
    List<String> peers = listPeers();
    boolean isPermanent =
        !peers.isEmpty()
            && peers.stream().allMatch(node -> failedNodes.count(node) == MAX_ROUND_COUNT);
    throw new QueryException(
        QueryError.of(sqlState, "cannot store a second copy of the result: " + problem)
            .withKind(isPermanent ? QueryError.Kind.PERMANENT : QueryError.Kind.TRANSIENT));
  }

  /** Starts to copy a file that is still being written; empty if no other node is alive. */
  Optional<ResultUpload> startUpload(String name, FileChannel file) {
    List<String> targets = listTargets();
    return targets.stream()
        .findFirst()
        .map(node ->
            new ResultUpload(exchange, node, name, file, pendingByteCounts, targets.size() == 1));
  }

  void removeAbandonedTransfers() {
    transfers.cleanUp();
  }

  /** Prefers other regions, so that losing a region loses no result, and nodes that will stay. */
  private List<String> listTargets() {
    Map<String, String> regions =
        membership.listNodes().stream()
            .collect(Collectors.toMap(NodeConfig::id, NodeConfig::region));
    Map<String, Integer> penalties = new LinkedHashMap<>();
    for (String node : listPeers()) {
      boolean isInLocalRegion =
          Objects.equals(regions.get(node), regions.get(membership.getLocalNode()));
      penalties.put(node, (membership.isDraining(node) ? 2 : 0) + (isInLocalRegion ? 1 : 0));
    }
    return penalties.keySet().stream().sorted(Comparator.comparing(penalties::get)).toList();
  }

  /** Returns whether this chunk completed the file, which is then synced. */
  private boolean receiveChunk(Chunk chunk) {
    Path path = directory.getTemporaryPath(chunk.name(), chunk.transferId());
    Transfer transfer = transfers.asMap().computeIfAbsent(path, _ -> new Transfer());
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      directory.checkFreeSpace(chunk.offset());
      ResultFile.writeBytes(file, chunk.offset(), chunk.bytes());
      if (!transfer.recordChunk(chunk)) {
        return false;
      }
      directory.publishFile(file, path, chunk.name(), Duration.ofMillis(chunk.ageMillis()));
      transfers.invalidate(path);
      return true;
    } catch (IOException failure) {
      transfers.invalidate(path);
      throw ResultDirectory.createStorageError(failure);
    }
  }

  private static void deleteAbandonedFile(RemovalNotification<Path, Transfer> removal) {
    try {
      Files.deleteIfExists(Objects.requireNonNull(removal.getKey()));
    } catch (IOException failure) {
      LOGGER.warn("cannot delete {}", removal.getKey(), failure);
    }
  }
}
