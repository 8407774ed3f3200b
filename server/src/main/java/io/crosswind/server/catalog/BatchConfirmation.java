package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import io.crosswind.server.catalog.ProofChecker.Batch;
import io.crosswind.server.catalog.ProofChecker.Outcome;
import io.crosswind.server.catalog.ProofReader.BatchResponse;
import io.crosswind.server.catalog.ProofReader.SourceProofs;
import io.crosswind.server.catalog.ProofRequests.Response;
import io.crosswind.server.catalog.ProofRequests.Status;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.concurrent.UrgentThreads;
import io.crosswind.server.config.ClusterConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Follows one call of a {@link Batch} until each source is decided, once for all queries that share
 * the call. Late reads are awaited with one further call at a time. A source that its gateway
 * cannot read is asked alone, through a {@link SourceConfirmation}. It advances only while a query
 * waits. Thread-safe. See journal/catalog-proof-bursts.md.
 */
final class BatchConfirmation {
  /** How often a call is checked for a lost gateway or a source that is down. */
  private static final Duration GATEWAY_CHECK_INTERVAL = Duration.ofMillis(50);

  private static final Duration SOURCE_CHECK_INTERVAL = Duration.ofMillis(10);
  private static final Executor EXECUTOR = UrgentThreads.createExecutor("proof-check-", 16);

  /** A source that is asked alone. {@code failure} is null until its final response. */
  record SourceStatus(SourceProofs entry, boolean canKeepLastProof, @Nullable Response failure) {}

  /**
   * The sources that are not confirmed.
   *
   * @param awaitedSources those whose gateway has yet to answer
   * @param change completes once a later state has replaced this one
   */
  record State(
      Set<String> awaitedSources, List<SourceStatus> statuses, CompletableFuture<Boolean> change) {
    private boolean isFinal() {
      return awaitedSources.isEmpty() && statuses.stream().allMatch(each -> each.failure() != null);
    }
  }

  private final Batch batch;
  private final CompletableFuture<Outcome> firstCall;
  private final ProofChecker checker;
  private final Membership membership;
  private final SourceProbe probe;
  private final ClusterConfig config;

  /** The latest time that is known to precede the first call. */
  private final AtomicLong requestNanos;

  private final AtomicInteger waiterCount = new AtomicInteger();

  /**
   * Guards the next three fields. Waiters take no lock, because all queries of a burst share it.
   */
  private final AtomicBoolean isAdvancing = new AtomicBoolean();

  private final List<SourceConfirmation> confirmations = new ArrayList<>();
  private CompletableFuture<Outcome> call;
  private Set<String> awaitedSources;
  private volatile State state;

  /** {@code firstCall} is sent after {@code requestNanos}. */
  BatchConfirmation(
      Batch batch,
      CompletableFuture<Outcome> firstCall,
      long requestNanos,
      ProofChecker checker,
      Membership membership,
      SourceProbe probe,
      ClusterConfig config) {
    this.batch = batch;
    this.firstCall = firstCall;
    this.requestNanos = new AtomicLong(requestNanos);
    this.checker = checker;
    this.membership = membership;
    this.probe = probe;
    this.config = config;
    call = firstCall;
    awaitedSources = batch.proofsBySource.keySet();
    state = new State(awaitedSources, List.of(), new CompletableFuture<>());
  }

  /** Returns whether {@code otherCall}, which is sent after {@code nanos}, is the first call. */
  @SuppressWarnings("UndefinedEquals") // A CompletableFuture is compared by identity.
  boolean tryAddRequest(CompletableFuture<Outcome> otherCall, long nanos) {
    if (!firstCall.equals(otherCall)) {
      return false;
    }
    requestNanos.accumulateAndGet(nanos, (known, other) -> other - known > 0 ? other : known);
    return true;
  }

  long getRequestNanos() {
    return requestNanos.get();
  }

  /**
   * Returns whether all reads begin after {@code submittedNanos}, and none has met an outage or a
   * change, which may be over by now.
   */
  boolean canServeQuery(long submittedNanos) {
    return requestNanos.get() - submittedNanos > 0
        && state.statuses().stream()
            .noneMatch(status -> status.canKeepLastProof() || status.failure() != null);
  }

  /** Returns the current state, and throws if a step has failed. */
  State getState() {
    State current = state;
    var _ = current.change().getNow(false);
    return current;
  }

  SourceProofs getEntry(String source) {
    return requireNonNull(batch.proofsBySource.get(source));
  }

  /** Keeps the state advancing until the matching {@link #removeWaiter}. */
  void addWaiter() {
    waiterCount.incrementAndGet();
    resumeIfAwaited();
  }

  void removeWaiter() {
    waiterCount.decrementAndGet();
  }

  private void resumeIfAwaited() {
    if (waiterCount.get() > 0 && isAdvancing.compareAndSet(false, true)) {
      runStep();
    }
  }

  private void runStep() {
    if (waiterCount.get() == 0) {
      isAdvancing.set(false);
      resumeIfAwaited();
      return;
    }
    try {
      advanceCall();
      publishState(advanceConfirmations());
    } catch (RuntimeException failure) {
      state.change().completeExceptionally(failure);
      return;
    }
    if (!state.isFinal()) {
      var _ =
          Timeouts.completeOnTimeout(
                  awaitedSources.isEmpty() ? new CompletableFuture<>() : call.thenApply(_ -> true),
                  false,
                  confirmations.isEmpty() ? GATEWAY_CHECK_INTERVAL : SOURCE_CHECK_INTERVAL)
              .whenCompleteAsync((_, _) -> runStep(), EXECUTOR);
    }
  }

  private void publishState(List<SourceStatus> statuses) {
    State previous = state;
    if (!awaitedSources.equals(previous.awaitedSources())
        || !statuses.equals(previous.statuses())) {
      state = new State(awaitedSources, statuses, new CompletableFuture<>());
      previous.change().complete(true);
    }
  }

  /** Applies the response of {@code call}, and then calls for the reads that it left pending. */
  private void advanceCall() {
    Outcome outcome = call.getNow(null);
    if (awaitedSources.isEmpty()
        || (outcome == null && awaitedSources.stream().anyMatch(this::isAwaitedAtGateway))) {
      return;
    }
    if (outcome == null || !outcome.response().isBatchKnown()) {
      awaitedSources.forEach(source -> askAlone(source, false));
      awaitedSources = Set.of();
      return;
    }
    BatchResponse response = outcome.response();
    response.changedSources().stream()
        .filter(awaitedSources::contains)
        .forEach(source -> askAlone(source, true));
    Set<String> pendingSources = new HashSet<>();
    for (String source : response.lateSources()) {
      if (!awaitedSources.contains(source)) {
        continue;
      }
      if (response.pendingSources().contains(source) && isAwaitedAtGateway(source)) {
        pendingSources.add(source);
      } else {
        askAlone(source, false);
      }
    }
    awaitedSources = pendingSources;
    if (!pendingSources.isEmpty()) {
      call = checker.requestPendingReads(batch, outcome);
    }
  }

  private List<SourceStatus> advanceConfirmations() {
    List<SourceStatus> statuses = new ArrayList<>();
    for (SourceConfirmation confirmation : confirmations) {
      Response response = confirmation.pollResponse().orElse(null);
      if (response == null || response.status() != Status.CONFIRMED) {
        statuses.add(
            new SourceStatus(confirmation.getEntry(), confirmation.canKeepLastProof(), response));
      }
    }
    return statuses;
  }

  private boolean isAwaitedAtGateway(String source) {
    return membership.findGateway(source).equals(batch.gateway) && !checker.isKnownDown(source);
  }

  private void askAlone(String source, boolean isChangeReported) {
    confirmations.add(
        new SourceConfirmation(getEntry(source), isChangeReported, membership, probe, config));
  }
}
