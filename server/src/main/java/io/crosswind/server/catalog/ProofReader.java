package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.concurrent.PacedRounds;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.source.PartitionProof;
import io.crosswind.server.source.ServerSession;
import io.crosswind.server.source.SourceGateway;
import io.crosswind.server.source.SourceIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Confirms proofs at all sources of this gateway in one call. Each answer comes from a read that
 * starts after the call, and one read of a source serves all coordinators and tables. See
 * journal/catalog-proof-batches.md.
 */
public final class ProofReader {
  /** A read takes 0.2 to 0.7 ms, so this is 1 to 4% of one of the source's cores. */
  private static final double MAX_ROUNDS_PER_SECOND = 50;

  /** A gateway of many sources reads each less often. See journal/scale-many-sources.md. */
  private static final double MAX_READS_PER_SECOND = 1_000;

  private static final double MIN_ROUNDS_PER_SECOND = 5;

  /** The reads of one round may all queue for one core of one server. */
  private static final Duration MAX_QUEUE_DELAY_PER_READ = Duration.ofMillis(1);

  /** How long a source may delay the answer for the others, beyond its round trip. */
  private static final Duration MAX_READ_DELAY = Duration.ofMillis(200);

  private static final int MAX_STORED_SOURCE_COUNT = 100_000;

  /** {@code identity} is that of {@code source} in the caller's catalog. */
  public record SourceProofs(
      String source, SourceProfile.Identity identity, List<PartitionProof> proofs) {
    List<TableVersion> listTables() {
      return proofs.stream().map(PartitionProof::table).distinct().toList();
    }
  }

  /**
   * {@code sources} is empty if this run of the sender, {@code incarnation}, has already defined
   * {@code batchId} with them.
   */
  public record BatchRequest(long incarnation, long batchId, List<SourceProofs> sources) {}

  /**
   * The proofs of the sources that no list names are confirmed, if {@code isBatchKnown}.
   *
   * @param changedSources have another definition or address than their proofs assume
   * @param lateSources have not answered in time
   * @param disconnectedSources those of {@code lateSources} that have no session at this node
   */
  public record BatchResponse(
      boolean isBatchKnown,
      List<String> changedSources,
      List<String> lateSources,
      List<String> disconnectedSources) {
    static final BatchResponse UNKNOWN = new BatchResponse(false, List.of(), List.of(), List.of());

    boolean isConfirmed() {
      return isBatchKnown && changedSources.isEmpty() && lateSources.isEmpty();
    }
  }

  private record BatchKey(String sender, long incarnation, long batchId) {}

  /** Has identity equality, which keeps a request's cost independent of its size. */
  private static final class Batch {
    private final List<SourceProofs> sources;

    Batch(List<SourceProofs> sources) {
      this.sources = sources;
    }
  }

  private record Identities(ClusterConfig config, Map<String, SourceProfile.Identity> bySource) {}

  private final SourceGateway gateway;
  private final Consumer<String> changeListener;
  private final PacedRounds<Batch, BatchResponse> rounds =
      new PacedRounds<>(MAX_ROUNDS_PER_SECOND, this::startRound);
  private final Cache<BatchKey, Batch> batches =
      Caffeine.newBuilder()
          .maximumWeight(MAX_STORED_SOURCE_COUNT)
          .<BatchKey, Batch>weigher((_, batch) -> batch.sources.size())
          .expireAfterAccess(Duration.ofMinutes(10))
          .executor(Runnable::run)
          .build();

  /** The sessions with a read that is overdue. They get no further read until it ends. */
  private final Set<ServerSession> lateSessions = ConcurrentHashMap.newKeySet();

  private volatile Identities identities;

  private ProofReader(SourceGateway gateway, Consumer<String> changeListener) {
    this.gateway = gateway;
    this.changeListener = changeListener;
    identities = readIdentities();
  }

  /** {@code changeListener} receives a source whose table has changed, and must not block. */
  static void serveRequests(
      Exchange exchange, SourceGateway gateway, Consumer<String> changeListener) {
    exchange.registerCallHandler(
        BatchRequest.class, new ProofReader(gateway, changeListener)::serveRequest);
  }

  private BatchResponse serveRequest(String sender, BatchRequest request) {
    var key = new BatchKey(sender, request.incarnation(), request.batchId());
    Batch batch =
        request.sources().isEmpty()
            ? batches.getIfPresent(key)
            : batches.get(key, _ -> new Batch(request.sources()));
    return batch == null ? BatchResponse.UNKNOWN : rounds.requestResult(batch).join();
  }

  private Identities readIdentities() {
    ClusterConfig config = gateway.getConfig();
    return new Identities(config, SourceIdentity.mapIdentities(config));
  }

  private Map<Batch, CompletableFuture<BatchResponse>> startRound(Set<Batch> requested) {
    if (!identities.config().equals(gateway.getConfig())) {
      identities = readIdentities();
    }
    Identities current = identities;
    Map<String, Set<PartitionProof>> proofsBySource = new HashMap<>();
    for (Batch batch : requested) {
      batch.sources.forEach(entry ->
          proofsBySource
              .computeIfAbsent(entry.source(), _ -> new HashSet<>())
              .addAll(entry.proofs()));
    }
    Map<String, CompletableFuture<Optional<Set<PartitionProof>>>> reads = new HashMap<>();
    rounds.setMaxRate(
        Math.clamp(
            MAX_READS_PER_SECOND / proofsBySource.size(),
            MIN_ROUNDS_PER_SECOND,
            MAX_ROUNDS_PER_SECOND));
    Duration maxDelay =
        MAX_READ_DELAY.plus(MAX_QUEUE_DELAY_PER_READ.multipliedBy(proofsBySource.size()));
    proofsBySource.forEach(
        (source, proofs) -> reads.put(source, startRead(source, proofs, maxDelay)));
    return Maps.toMap(
        requested,
        batch ->
            CompletableFuture.allOf(
                    batch.sources.stream()
                        .map(entry -> reads.get(entry.source()))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApplyAsync(
                    _ -> createResponse(batch, reads, current), Thread::startVirtualThread));
  }

  private BatchResponse createResponse(
      Batch batch,
      Map<String, CompletableFuture<Optional<Set<PartitionProof>>>> reads,
      Identities atStart) {
    // After a reload, a session may have read another database.
    boolean hasSameConfig = atStart.config().equals(gateway.getConfig());
    List<String> changedSources = new ArrayList<>();
    List<String> lateSources = new ArrayList<>();
    for (SourceProofs entry : batch.sources) {
      Optional<Set<PartitionProof>> brokenProofs = requireNonNull(reads.get(entry.source())).join();
      if (!hasSameConfig
          || !SourceIdentity.isSameDatabase(
              entry.identity(), atStart.bySource().get(entry.source()))
          || !Collections.disjoint(brokenProofs.orElse(Set.of()), entry.proofs())) {
        changedSources.add(entry.source());
      } else if (brokenProofs.isEmpty()) {
        lateSources.add(entry.source());
      }
    }
    return new BatchResponse(
        true,
        changedSources,
        lateSources,
        lateSources.stream().filter(source -> gateway.findSession(source).isEmpty()).toList());
  }

  /** Returns those of {@code proofs} that no longer hold, or empty if the source is late. */
  private CompletableFuture<Optional<Set<PartitionProof>>> startRead(
      String source, Set<PartitionProof> proofs, Duration maxDelay) {
    ServerSession session = gateway.findSession(source).orElse(null);
    if (session == null || lateSessions.contains(session)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<Set<PartitionProof>>> read =
        CompletableFuture.supplyAsync(
                () -> Optional.of(findBrokenProofs(source, session, proofs)),
                Thread::startVirtualThread)
            .exceptionally(_ -> Optional.empty());
    return Timeouts.completeOnTimeout(
            read.copy(),
            Optional.empty(),
            maxDelay.plusNanos((long) (session.getRoundTripSeconds() * 1e9)))
        .whenComplete((_, _) -> {
          if (!read.isDone() && lateSessions.add(session)) {
            var _ = read.thenRun(() -> lateSessions.remove(session));
          }
        });
  }

  /** A proof outlives DDL on the columns and constraints that it does not depend on. */
  private Set<PartitionProof> findBrokenProofs(
      String source, ServerSession session, Set<PartitionProof> proofs) {
    List<TableVersion> tables = proofs.stream().map(PartitionProof::table).distinct().toList();
    List<Long> hashes = session.readDefinitionHashes(tables);
    Set<PartitionProof> brokenProofs = new HashSet<>();
    for (PartitionProof proof : proofs) {
      TableVersion table = proof.table();
      if (hashes.get(tables.indexOf(table)) != table.definitionHash()) {
        changeListener.accept(source);
        if (proof.dependencyHash() == 0
            || proof.dependencyHash()
                != session.readDependencyHash(table.name(), proof.columnNames())) {
          brokenProofs.add(proof);
        }
      }
    }
    return brokenProofs;
  }
}
