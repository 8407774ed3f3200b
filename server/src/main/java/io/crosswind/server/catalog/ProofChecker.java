package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.catalog.ProofReader.BatchRequest;
import io.crosswind.server.catalog.ProofReader.BatchResponse;
import io.crosswind.server.catalog.ProofReader.RoundRequest;
import io.crosswind.server.catalog.ProofReader.SourceProofs;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.PacedRounds;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.source.PartitionProof;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks each gateway, in one call, to confirm the proofs of a query's partitions. The gateway keeps
 * the list of proofs, so the size of a call does not grow with the sources.
 */
public final class ProofChecker {
  private static final double MAX_ROUNDS_PER_SECOND = 100;
  private static final double MAX_RECORDED_SOURCES_PER_SECOND = 2_000;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(4);
  private static final int MAX_CACHED_SOURCE_COUNT = 100_000;
  private static final int MAX_TABLE_SET_COUNT = 256;

  /** The sources of one gateway. Has identity equality. */
  static final class Batch {
    /** Empty for the sources that have no gateway. */
    final Optional<String> gateway;

    final Map<String, SourceProofs> proofsBySource;
    private final long id;
    private volatile boolean isDefined;

    /** Limits how often a repeated confirmation updates the proof time of each source. */
    private final RateLimiter recordings;

    /** When the last call began that confirmed every source; null after any other answer. */
    private volatile @Nullable Long confirmationNanos;

    /** When the last call began. */
    private volatile long callNanos;

    private final AtomicReference<@Nullable BatchConfirmation> lastConfirmation =
        new AtomicReference<>();

    private Batch(long id, BatchKey key) {
      this.id = id;
      gateway = key.gateway();
      recordings = RateLimiter.create(MAX_RECORDED_SOURCES_PER_SECOND / key.sources().size());
      proofsBySource = Maps.uniqueIndex(key.sources(), SourceProofs::source);
    }
  }

  private record BatchKey(Optional<String> gateway, List<SourceProofs> sources) {}

  /** {@code sentEpochMillis} precedes the reads that {@code response} reports. */
  record Outcome(BatchResponse response, long sentEpochMillis) {
    private static final Outcome UNKNOWN = new Outcome(BatchResponse.UNKNOWN, 0);
  }

  /** {@code batches} follow the gateways of {@code membershipVersion}. */
  private record ProofSet(
      ClusterConfig config,
      long membershipVersion,
      Map<String, List<PartitionProof>> proofsBySource,
      List<Batch> batches) {
    boolean isCurrent(ClusterConfig otherConfig, long currentVersion) {
      return membershipVersion == currentVersion && config.equals(otherConfig);
    }
  }

  private final Membership membership;
  private final Exchange exchange;
  private final SourceProbe probe;
  private final Supplier<ClusterConfig> currentConfig;
  private final long incarnation = ThreadLocalRandom.current().nextLong();
  private final AtomicLong lastBatchId = new AtomicLong();
  private final AtomicLong membershipVersion = new AtomicLong();
  private final PacedRounds<Batch, Outcome> rounds =
      new PacedRounds<>(MAX_ROUNDS_PER_SECOND, batches -> Maps.toMap(batches, this::sendBatch));
  private final Cache<Catalog, Cache<Set<TableName>, ProofSet>> proofSets =
      Caffeine.newBuilder().weakKeys().maximumSize(16).executor(Runnable::run).build();

  /** Lets a batch keep its ID across catalogs that differ only in statistics or other sources. */
  private final Cache<BatchKey, Batch> batches =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_SOURCE_COUNT)
          .<BatchKey, Batch>weigher((key, _) -> key.sources().size())
          .expireAfterAccess(Duration.ofMinutes(10))
          .executor(Runnable::run)
          .build();

  ProofChecker(
      Membership membership,
      Exchange exchange,
      SourceProbe probe,
      Supplier<ClusterConfig> currentConfig) {
    this.membership = membership;
    this.exchange = exchange;
    this.probe = probe;
    this.currentConfig = currentConfig;
    membership.addListener(membershipVersion::incrementAndGet);
  }

  /** Returns, by source, the proofs of the partitions of {@code tables}. */
  public Map<String, List<PartitionProof>> mapProofs(
      Catalog catalog, Set<TableName> tables, ClusterConfig config) {
    return getProofSet(catalog, tables, config).proofsBySource();
  }

  /** Returns whether every live node has failed its latest attempt to connect to {@code server}. */
  public boolean isKnownDown(String server) {
    return membership.isServerUnreachable(server);
  }

  /**
   * Starts to confirm the {@link #mapProofs}, by reads that begin after {@code submittedNanos} of
   * {@link System#nanoTime}, or at most {@code maxStaleness} before this call. Does not block.
   */
  public PendingProofs startCheck(
      Catalog catalog,
      Set<TableName> tables,
      ClusterConfig config,
      long submittedNanos,
      Duration maxStaleness) {
    return startCheck(getProofSet(catalog, tables, config).batches(), submittedNanos, maxStaleness);
  }

  PendingProofs startCheck(
      Catalog catalog, Set<TableName> tables, ClusterConfig config, Duration maxStaleness) {
    return startCheck(catalog, tables, config, System.nanoTime(), maxStaleness);
  }

  PendingProofs startCheck(SourceProofs source) {
    return startCheck(createBatches(List.of(source)), System.nanoTime(), Duration.ZERO);
  }

  private PendingProofs startCheck(
      List<Batch> checkedBatches, long submittedNanos, Duration maxStaleness) {
    long nowNanos = System.nanoTime();
    long maxAgeNanos = 0;
    List<BatchConfirmation> confirmations = new ArrayList<>();
    for (Batch batch : checkedBatches) {
      Long confirmationNanos = batch.confirmationNanos;
      if (confirmationNanos == null
          || maxStaleness.isZero()
          || nowNanos - confirmationNanos >= maxStaleness.toNanos()) {
        BatchConfirmation confirmation = requestConfirmation(batch, submittedNanos);
        confirmations.add(confirmation);
        maxAgeNanos = Math.max(maxAgeNanos, nowNanos - confirmation.getRequestNanos());
      } else {
        maxAgeNanos = Math.max(maxAgeNanos, nowNanos - confirmationNanos);
        if (nowNanos - batch.callNanos > maxStaleness.toNanos() / 2) {
          // Renews the confirmation before a query must wait for it.
          var _ = rounds.requestResult(batch);
        }
      }
    }
    return new PendingProofs(confirmations, maxAgeNanos, this, probe);
  }

  /** One call serves every query that was submitted before it, however long its planning takes. */
  private BatchConfirmation requestConfirmation(Batch batch, long submittedNanos) {
    BatchConfirmation last = batch.lastConfirmation.get();
    if (last != null && last.canServeQuery(submittedNanos)) {
      return last;
    }
    long requestNanos = System.nanoTime();
    CompletableFuture<Outcome> call = rounds.requestResult(batch);
    return requireNonNull(
        batch.lastConfirmation.updateAndGet(known ->
            known != null && known.tryAddRequest(call, requestNanos)
                ? known
                : new BatchConfirmation(
                    batch, call, requestNanos, this, membership, probe, currentConfig.get())));
  }

  /** Returns a later state of the reads that {@code previous} has left pending. */
  CompletableFuture<Outcome> requestPendingReads(Batch batch, Outcome previous) {
    Set<String> awaitedSources =
        previous.response().pendingSources().stream()
            .filter(source -> !isKnownDown(source))
            .collect(Collectors.toSet());
    return exchange
        .call(
            batch.gateway.orElseThrow(),
            new RoundRequest(previous.response().roundId(), awaitedSources),
            BatchResponse.class,
            CALL_TIMEOUT)
        .thenApply(response -> {
          if (response.isBatchKnown()) {
            recordResponse(
                batch, previous.response().lateSources(), response, previous.sentEpochMillis());
          }
          return new Outcome(response, previous.sentEpochMillis());
        })
        .exceptionally(_ -> Outcome.UNKNOWN);
  }

  private ProofSet getProofSet(Catalog catalog, Set<TableName> tables, ClusterConfig config) {
    Set<TableName> partitionedTables =
        tables.stream()
            .filter(name ->
                Optional.ofNullable(catalog.tables().get(name))
                    .filter(table -> table.partitionColumn() != null)
                    .isPresent())
            .collect(Collectors.toUnmodifiableSet());
    long version = membershipVersion.get();
    Cache<Set<TableName>, ProofSet> setsByTables =
        proofSets.get(
            catalog,
            _ ->
                Caffeine.newBuilder()
                    .maximumSize(MAX_TABLE_SET_COUNT)
                    .executor(Runnable::run)
                    .build());
    // A hit takes no lock, because all queries of a burst would share it.
    ProofSet known = setsByTables.getIfPresent(partitionedTables);
    if (known != null && known.isCurrent(config, version)) {
      return known;
    }
    return setsByTables
        .asMap()
        .compute(
            partitionedTables,
            (_, cached) ->
                cached != null && cached.isCurrent(config, version)
                    ? cached
                    : createProofSet(catalog, partitionedTables, config, version));
  }

  private ProofSet createProofSet(
      Catalog catalog, Set<TableName> tables, ClusterConfig config, long version) {
    Map<String, List<PartitionProof>> proofsBySource = new HashMap<>();
    List<SourceProofs> sources = new ArrayList<>();
    SourceProbe.mapProvenPartitions(catalog, tables, config)
        .forEach((source, versions) -> {
          List<PartitionProof> proofs = probe.listProofs(source, versions);
          proofsBySource.put(source, proofs);
          sources.add(
              new SourceProofs(
                  source, requireNonNull(catalog.sources().get(source)).identity(), proofs));
        });
    return new ProofSet(config, version, Map.copyOf(proofsBySource), createBatches(sources));
  }

  private List<Batch> createBatches(List<SourceProofs> sources) {
    return sources.stream()
        .collect(Collectors.groupingBy(entry -> membership.findGateway(entry.source())))
        .entrySet()
        .stream()
        .map(group ->
            batches.get(
                new BatchKey(group.getKey(), group.getValue()),
                key -> new Batch(lastBatchId.incrementAndGet(), key)))
        .toList();
  }

  private CompletableFuture<Outcome> sendBatch(Batch batch) {
    if (batch.gateway.isEmpty()) {
      return CompletableFuture.completedFuture(Outcome.UNKNOWN);
    }
    long sentEpochMillis = System.currentTimeMillis();
    long sentNanos = System.nanoTime();
    batch.callNanos = sentNanos;
    return callGateway(batch, !batch.isDefined)
        .thenCompose(response ->
            response.isBatchKnown()
                ? CompletableFuture.completedFuture(response)
                : callGateway(batch, true))
        .thenApply(response -> {
          boolean isRepeated = response.isConfirmed() && batch.confirmationNanos != null;
          batch.isDefined = response.isBatchKnown();
          batch.confirmationNanos = response.isConfirmed() ? sentNanos : null;
          if (response.isBatchKnown() && (!isRepeated || batch.recordings.tryAcquire())) {
            recordResponse(batch, batch.proofsBySource.keySet(), response, sentEpochMillis);
          }
          return new Outcome(response, sentEpochMillis);
        })
        .exceptionally(_ -> Outcome.UNKNOWN);
  }

  private CompletableFuture<BatchResponse> callGateway(Batch batch, boolean needsDefinition) {
    return exchange.call(
        batch.gateway.orElseThrow(),
        new BatchRequest(
            incarnation,
            batch.id,
            needsDefinition ? List.copyOf(batch.proofsBySource.values()) : List.of()),
        BatchResponse.class,
        CALL_TIMEOUT);
  }

  private void recordResponse(
      Batch batch, Collection<String> sources, BatchResponse response, long sentEpochMillis) {

    Set<String> lateSources = Set.copyOf(response.lateSources());
    Set<String> changedSources = Set.copyOf(response.changedSources());
    for (String source : sources) {
      if (!lateSources.contains(source) && !changedSources.contains(source)) {
        probe.recordConfirmation(
            source, requireNonNull(batch.proofsBySource.get(source)).listTables(), sentEpochMillis);
      }
    }
  }
}
