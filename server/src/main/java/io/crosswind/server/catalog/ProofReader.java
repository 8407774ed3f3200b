package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.concurrent.PacedRounds;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.concurrent.UrgentThreads;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.source.PartitionProof;
import io.crosswind.server.source.ServerSession;
import io.crosswind.server.source.SourceGateway;
import io.crosswind.server.source.SourceIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** More would queue reads at the sources just when a burst of queries needs them. */
  private static final int MAX_BURST_ROUND_COUNT = 3;

  /**
   * Rounds are this many times as far apart as their median read takes beyond its round trip, so
   * that proofs cannot saturate a server. See journal/catalog-proof-bursts.md.
   */
  private static final double INTERVAL_PER_READ_DELAY = 4;

  /** The reads of one round may all queue for one core of one server. */
  private static final Duration MAX_QUEUE_DELAY_PER_READ = Duration.ofMillis(1);

  /** How long a source may delay the answer for the others, beyond its round trip. */
  private static final Duration MAX_READ_DELAY = Duration.ofMillis(200);

  /** A source is stalled if it has had a read for this long, and has sent nothing meanwhile. */
  private static final Duration MIN_STALL_DURATION = MAX_READ_DELAY.dividedBy(2);

  /** How long a {@link RoundRequest} waits for the reads. */
  private static final Duration ROUND_REQUEST_DELAY = Duration.ofMillis(400);

  private static final int MAX_STORED_SOURCE_COUNT = 100_000;

  private static final Executor READ_EXECUTOR = UrgentThreads.createExecutor("proof-read-", 64);

  /** Overdue reads may hold all threads of {@link #READ_EXECUTOR}. */
  private static final Executor RESPONSE_EXECUTOR =
      UrgentThreads.createExecutor("proof-response-", 16);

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
  public record BatchRequest(long incarnation, long batchId, List<SourceProofs> sources)
      implements Exchange.RedundantRequest {}

  /**
   * Waits for the reads that an earlier response has left pending, and starts no read.
   *
   * @param awaitedSources the sources whose reads may delay the response
   */
  public record RoundRequest(long roundId, Set<String> awaitedSources)
      implements Exchange.RedundantRequest {}

  /**
   * The proofs of the sources that no list names are confirmed, if {@code isBatchKnown}.
   *
   * @param changedSources have another definition or address than their proofs assume
   * @param lateSources have not answered in time, have no session, or are beyond the lag limit
   * @param pendingSources those of {@code lateSources} for which a {@link RoundRequest} with {@code
   *     roundId} can wait
   */
  public record BatchResponse(
      boolean isBatchKnown,
      List<String> changedSources,
      List<String> lateSources,
      Set<String> pendingSources,
      long roundId) {
    static final BatchResponse UNKNOWN =
        new BatchResponse(false, List.of(), List.of(), Set.of(), 0);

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

  private record ReadKey(String source, ServerSession session, Set<PartitionProof> proofs) {}

  /** One read of a source. */
  private static final class Read {
    /** The proofs that no longer hold, or empty if the read has failed. */
    private final CompletableFuture<Optional<Set<PartitionProof>>> result =
        new CompletableFuture<>();

    private final @Nullable ServerSession session;

    /** Completes once the first response need not wait for {@link #result}. */
    private final CompletableFuture<Boolean> release = result.thenApply(_ -> true);

    /** Null while the read's thread waits for a carrier. */
    private volatile @Nullable Long startNanos;

    Read(@Nullable ServerSession session) {
      this.session = session;
    }

    /** Returns the time since the start, without the round trip. */
    double measureDelaySeconds() {
      Long nanos = startNanos;
      return session == null || nanos == null
          ? 0
          : Math.max(0, (System.nanoTime() - nanos) / 1e9 - session.getRoundTripSeconds());
    }

    boolean isStalled() {
      Long nanos = startNanos;
      return session != null
          && nanos != null
          && System.nanoTime() - nanos >= MIN_STALL_DURATION.toNanos()
          && !session.hasUnreadResponse()
          && session.getSilenceNanos() >= MIN_STALL_DURATION.toNanos();
    }
  }

  /** The part of a round that serves one batch. {@code reads} may include other sources. */
  private record Round(long id, Batch batch, Map<String, Read> reads, Identities identities) {
    Read getRead(String source) {
      return requireNonNull(reads.get(source));
    }
  }

  private final SourceGateway gateway;
  private final Consumer<String> changeListener;
  private final PacedRounds<Batch, BatchResponse> rounds =
      new PacedRounds<>(MAX_ROUNDS_PER_SECOND, MAX_BURST_ROUND_COUNT, this::startRound);
  private final Cache<BatchKey, Batch> batches =
      Caffeine.newBuilder()
          .maximumWeight(MAX_STORED_SOURCE_COUNT)
          .<BatchKey, Batch>weigher((_, batch) -> batch.sources.size())
          .expireAfterAccess(Duration.ofMinutes(10))
          .executor(Runnable::run)
          .build();

  /** The rounds whose first response had pending sources, by ID. */
  private final Cache<Long, Round> lateRounds =
      Caffeine.newBuilder()
          .maximumWeight(MAX_STORED_SOURCE_COUNT)
          .<Long, Round>weigher((_, round) -> round.batch().sources.size())
          .expireAfterAccess(Duration.ofSeconds(10))
          .executor(Runnable::run)
          .build();

  /** A random start keeps a request to an earlier process from matching a round. */
  private final AtomicLong lastRoundId =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 62));

  /** While a session has an overdue read, its later ones are shared, so that no backlog grows. */
  private final Map<ServerSession, Read> overdueReads = new ConcurrentHashMap<>();

  private final SharedReads<ReadKey, Set<PartitionProof>> sharedReads =
      new SharedReads<>(this::findBrokenProofs);

  private volatile Identities identities;

  private ProofReader(SourceGateway gateway, Consumer<String> changeListener) {
    this.gateway = gateway;
    this.changeListener = changeListener;
    identities = readIdentities();
  }

  /** {@code changeListener} receives a source whose table has changed, and must not block. */
  static void serveRequests(
      Exchange exchange, SourceGateway gateway, Consumer<String> changeListener) {
    var reader = new ProofReader(gateway, changeListener);
    exchange.registerCallHandler(BatchRequest.class, reader::serveRequest);
    exchange.registerCallHandler(RoundRequest.class, (_, request) -> reader.awaitRound(request));
  }

  private BatchResponse serveRequest(String sender, BatchRequest request) {
    var key = new BatchKey(sender, request.incarnation(), request.batchId());
    Batch batch =
        request.sources().isEmpty()
            ? batches.getIfPresent(key)
            : batches.get(key, _ -> new Batch(request.sources()));
    return batch == null ? BatchResponse.UNKNOWN : rounds.requestResult(batch).join();
  }

  private BatchResponse awaitRound(RoundRequest request) {
    Round round = lateRounds.getIfPresent(request.roundId());
    if (round == null) {
      return BatchResponse.UNKNOWN;
    }
    Timeouts.completeOnTimeout(
            combineFutures(
                request.awaitedSources().stream().map(source -> round.getRead(source).result)),
            false,
            ROUND_REQUEST_DELAY)
        .join();
    return createResponse(round);
  }

  private static CompletableFuture<Boolean> combineFutures(Stream<CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> true);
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
    Map<String, Read> reads = new HashMap<>();
    Duration maxDelay =
        MAX_READ_DELAY.plus(MAX_QUEUE_DELAY_PER_READ.multipliedBy(proofsBySource.size()));
    proofsBySource.forEach(
        (source, proofs) -> reads.put(source, startRead(source, proofs, maxDelay)));
    adjustRate(reads.values());
    return Maps.toMap(
        requested,
        batch -> {
          var round = new Round(lastRoundId.incrementAndGet(), batch, reads, current);
          return combineFutures(
                  batch.sources.stream().map(entry -> round.getRead(entry.source()).release))
              .thenApplyAsync(_ -> createResponse(round), RESPONSE_EXECUTOR);
        });
  }

  /** Sets the rate of later rounds once half of {@code reads} have ended. */
  private void adjustRate(Collection<Read> reads) {
    var remainingCount = new AtomicInteger(Math.ceilDiv(reads.size(), 2));
    for (Read read : reads) {
      var _ =
          read.release.thenRun(() -> {
            if (remainingCount.decrementAndGet() == 0) {
              rounds.setMaxRate(
                  Math.clamp(
                      Math.min(
                          MAX_READS_PER_SECOND / reads.size(),
                          1 / (INTERVAL_PER_READ_DELAY * read.measureDelaySeconds())),
                      MIN_ROUNDS_PER_SECOND,
                      MAX_ROUNDS_PER_SECOND));
            }
          });
    }
  }

  private BatchResponse createResponse(Round round) {
    List<String> changedSources = new ArrayList<>();
    List<String> lateSources = new ArrayList<>();
    Set<String> pendingSources = new HashSet<>();

    for (SourceProofs entry : round.batch().sources) {
      String source = entry.source();
      Read read = round.getRead(source);
      Optional<Set<PartitionProof>> brokenProofs = read.result.getNow(Optional.empty());
      if (!SourceIdentity.isSameDatabase(
              entry.identity(), round.identities().bySource().get(source))
          || !Collections.disjoint(brokenProofs.orElse(Set.of()), entry.proofs())) {
        changedSources.add(source);
      } else if (brokenProofs.isEmpty()) {
        lateSources.add(source);
        if (read.session != null
            && read.session.isResponsive()
            && read.result.getNow(Optional.of(Set.of())).isPresent()) {
          pendingSources.add(source);
        }
      }
    }
    // After a reload, a session may have read another database.
    if (!round.identities().config().equals(gateway.getConfig())) {
      List<String> sources = round.batch().sources.stream().map(SourceProofs::source).toList();
      return new BatchResponse(true, sources, List.of(), Set.of(), round.id());
    }
    if (!pendingSources.isEmpty()) {
      lateRounds.put(round.id(), round);
    }
    return new BatchResponse(true, changedSources, lateSources, pendingSources, round.id());
  }

  private Read startRead(String source, Set<PartitionProof> proofs, Duration maxDelay) {
    ServerSession session =
        gateway.findSession(source).filter(_ -> !gateway.isLagging(source)).orElse(null);
    var read = new Read(session);
    if (session == null) {
      read.result.complete(Optional.empty());
      return read;
    }
    var key = new ReadKey(source, session, proofs);
    Read overdueRead = overdueReads.get(session);
    CompletableFuture<Set<PartitionProof>> brokenProofs;
    if (overdueRead == null) {
      brokenProofs =
          CompletableFuture.supplyAsync(
              () -> {
                read.startNanos = System.nanoTime();
                return findBrokenProofs(key);
              },
              READ_EXECUTOR);
    } else {
      read.startNanos = System.nanoTime();
      brokenProofs = sharedReads.requestRead(key);
      if (overdueRead.isStalled()) {
        read.release.complete(true);
      }
    }
    var _ = brokenProofs.handle((value, _) -> read.result.complete(Optional.ofNullable(value)));
    var _ =
        Timeouts.completeOnTimeout(
                read.release,
                false,
                maxDelay.plusNanos((long) (session.getRoundTripSeconds() * 1e9)))
            .thenAccept(isPunctual -> {
              if (!isPunctual && overdueReads.putIfAbsent(session, read) == null) {
                var _ = read.result.thenRun(() -> overdueReads.remove(session));
              }
            });
    return read;
  }

  /** A proof outlives DDL on the columns and constraints that it does not depend on. */
  private Set<PartitionProof> findBrokenProofs(ReadKey key) {
    ServerSession session = key.session();
    Set<PartitionProof> proofs = key.proofs();
    List<TableVersion> tables = proofs.stream().map(PartitionProof::table).distinct().toList();
    List<Long> hashes = session.readDefinitionHashes(tables);
    Set<PartitionProof> brokenProofs = new HashSet<>();
    for (PartitionProof proof : proofs) {
      TableVersion table = proof.table();
      if (hashes.get(tables.indexOf(table)) != table.definitionHash()) {
        changeListener.accept(key.source());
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
