package io.crosswind.server.results;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.cluster.Membership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies result files to other nodes, and receives their copies. */
final class ResultReplicator {
  private static final Logger LOG = LoggerFactory.getLogger(ResultReplicator.class);
  private static final int CHUNK_BYTE_COUNT = 512 << 10;
  private static final int MAX_IN_FLIGHT_CHUNK_COUNT = 8;
  private static final int MAX_ROUND_COUNT = 10;
  private static final Duration ROUND_DELAY = Duration.ofMillis(500);
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(3);
  private static final long MIN_BYTES_PER_SECOND = 50_000;
  private static final Duration ABANDONED_TRANSFER_TIMEOUT = Duration.ofMinutes(10);

  /** Chunks arrive in any order, and the one that completes the file publishes it. */
  private record Chunk(
      String name,
      long transferId,
      long offset,
      byte[] bytes,
      long fileByteCount,
      long ageMillis) {}

  private final ResultDirectory directory;
  private final Exchange exchange;
  private final Membership membership;
  private final Cache<Path, AtomicLong> receivedByteCounts =
      CacheBuilder.newBuilder()
          .expireAfterAccess(ABANDONED_TRANSFER_TIMEOUT)
          .<Path, AtomicLong>removalListener(ResultReplicator::deleteAbandonedFile)
          .build();

  ResultReplicator(ResultDirectory directory, Exchange exchange, Membership membership) {
    this.directory = directory;
    this.exchange = exchange;
    this.membership = membership;
    exchange.registerCallHandler(Chunk.class, (_, chunk) -> receiveChunk(chunk));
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

  /** Returns the node that has synced a copy; empty only in a cluster of one node. */
  Optional<String> replicateFile(String name, FileChannel file, Duration age) throws IOException {
    if (membership.listNodes().size() == 1) {
      return Optional.empty();
    }
    String problem = "no other node is alive";
    for (int round = 0; round < MAX_ROUND_COUNT; round++) {
      for (String node : listTargets()) {
        try {
          sendFile(node, name, file, age);
          return Optional.of(node);
        } catch (QueryException failure) {
          problem = failure.getError().message();
        }
      }
      Uninterruptibles.sleepUninterruptibly(ROUND_DELAY);
    }
    throw new QueryException(
        SqlState.CANNOT_CONNECT_NOW, "cannot store a second copy of the result: " + problem);
  }

  void removeAbandonedTransfers() {
    receivedByteCounts.cleanUp();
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

  private void sendFile(String node, String name, FileChannel file, Duration age)
      throws IOException {
    long transferId = ThreadLocalRandom.current().nextLong();
    long fileByteCount = file.size();
    Duration timeout =
        BASE_TIMEOUT.plusSeconds(
            Math.min(fileByteCount, (long) CHUNK_BYTE_COUNT * MAX_IN_FLIGHT_CHUNK_COUNT)
                / MIN_BYTES_PER_SECOND);
    Deque<CompletableFuture<Boolean>> inFlight = new ArrayDeque<>();
    for (long offset = 0; offset < fileByteCount; offset += CHUNK_BYTE_COUNT) {
      byte[] bytes =
          ResultFile.readBytes(
              file, offset, (int) Math.min(CHUNK_BYTE_COUNT, fileByteCount - offset));
      Chunk chunk = new Chunk(name, transferId, offset, bytes, fileByteCount, age.toMillis());
      inFlight.add(exchange.call(node, chunk, Boolean.class, timeout));
      if (inFlight.size() == MAX_IN_FLIGHT_CHUNK_COUNT) {
        new CancellationToken().await(inFlight.remove());
      }
    }
    boolean isPublished = false;
    for (CompletableFuture<Boolean> confirmation : inFlight) {
      isPublished |= new CancellationToken().await(confirmation);
    }
    if (!isPublished) {
      throw new QueryException(
          SqlState.CONNECTION_FAILURE, "node %s restarted during the copy".formatted(node));
    }
  }

  /** Returns whether this chunk completed the file, which is then synced. */
  private boolean receiveChunk(Chunk chunk) {
    Path path = directory.getTemporaryPath(chunk.name(), chunk.transferId());
    AtomicLong receivedByteCount =
        receivedByteCounts.asMap().computeIfAbsent(path, _ -> new AtomicLong());
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      directory.checkFreeSpace();
      ResultFile.writeBytes(file, chunk.offset(), chunk.bytes());
      if (receivedByteCount.addAndGet(chunk.bytes().length) < chunk.fileByteCount()) {
        return false;
      }
      directory.publishFile(file, path, chunk.name(), Duration.ofMillis(chunk.ageMillis()));
      receivedByteCounts.invalidate(path);
      return true;
    } catch (IOException failure) {
      receivedByteCounts.invalidate(path);
      throw ResultDirectory.createStorageError(failure);
    }
  }

  private static void deleteAbandonedFile(RemovalNotification<Path, AtomicLong> removal) {
    try {
      Files.deleteIfExists(Objects.requireNonNull(removal.getKey()));
    } catch (IOException failure) {
      LOG.warn("cannot delete {}", removal.getKey(), failure);
    }
  }
}
