package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.catalog.ProofChecker.Batch;
import io.crosswind.server.catalog.ProofReader.BatchResponse;
import io.crosswind.server.catalog.ProofReader.SourceProofs;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.query.SnapshotReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The confirmation of one execution's proofs. A source that its batch does not confirm is asked
 * alone, through the {@link SourceProbe}, which waits for a reconnection or for the next gateway.
 * Only a source that answers no node keeps its last proof.
 */
public final class PendingProofs {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** After this time, the sources that are still awaited are tested for silence. */
  private static final Duration SUSPICION_DELAY = Duration.ofMillis(300);

  /** {@code isChanged} is whether the gateway has reported a change, which no silence outweighs. */
  private record SingleRequest(
      SourceProofs entry, boolean isChanged, CompletableFuture<SourceProbe.Response> response) {}

  private final long ageNanos;
  private final Membership membership;
  private final SourceProbe probe;
  private final SilentSources silentSources;
  private final long startNanos = System.nanoTime();
  private final Map<Batch, CompletableFuture<BatchResponse>> pendingBatches;
  private final List<SingleRequest> pendingRequests = new ArrayList<>();
  private final List<SnapshotReport> lastProofs = new ArrayList<>();
  private volatile @Nullable String changedSource;

  PendingProofs(
      Map<Batch, CompletableFuture<BatchResponse>> responses,
      long ageNanos,
      Membership membership,
      SourceProbe probe,
      SilentSources silentSources) {
    pendingBatches = new HashMap<>(responses);
    this.ageNanos = ageNanos;
    this.membership = membership;
    this.probe = probe;
    this.silentSources = silentSources;
  }

  /**
   * Blocks, and throws if a partition has changed. A source for which {@code hasReadSource} becomes
   * true is no longer awaited, because a statement has verified its proofs. Any number of threads
   * may call this.
   *
   * @return the last proofs of the sources that are unreachable
   */
  public List<SnapshotReport> awaitResponses(
      Predicate<String> hasReadSource, CancellationToken cancellation) {
    for (Optional<CompletableFuture<?>> pending = collectResponses(hasReadSource);
        pending.isPresent();
        pending = collectResponses(hasReadSource)) {
      cancellation.await(
          Timeouts.completeOnTimeout(pending.get().handle((_, _) -> true), false, POLL_INTERVAL));
    }
    return listLastProofs();
  }

  /** Returns how old the oldest reused confirmation was at the start of this check, or 0. */
  public long getAgeNanos() {
    return ageNanos;
  }

  /** Returns the source whose change {@link #awaitResponses} has thrown. */
  public Optional<String> findChangedSource() {
    return Optional.ofNullable(changedSource);
  }

  private synchronized List<SnapshotReport> listLastProofs() {
    return lastProofs.stream().sorted(Comparator.comparing(SnapshotReport::source)).toList();
  }

  /** Returns one of the responses that are still awaited. */
  private synchronized Optional<CompletableFuture<?>> collectResponses(
      Predicate<String> hasReadSource) {
    boolean isLate = System.nanoTime() - startNanos > SUSPICION_DELAY.toNanos();
    pendingBatches
        .entrySet()
        .removeIf(entry -> tryEndBatch(entry.getKey(), entry.getValue(), hasReadSource, isLate));
    pendingRequests.removeIf(request -> tryEndRequest(request, hasReadSource, isLate));
    return pendingBatches.values().stream()
        .<CompletableFuture<?>>map(response -> response)
        .findAny()
        .or(() -> pendingRequests.stream().findAny().map(SingleRequest::response));
  }

  private boolean tryEndBatch(
      Batch batch,
      CompletableFuture<BatchResponse> future,
      Predicate<String> hasReadSource,
      boolean isLate) {
    BatchResponse response = future.getNow(null);
    if (response != null && response.isBatchKnown()) {
      for (String source : response.changedSources()) {
        sendRequest(requireNonNull(batch.proofsBySource.get(source)), true);
      }
      for (String source : response.lateSources()) {
        askAlone(requireNonNull(batch.proofsBySource.get(source)), hasReadSource);
      }
      return true;
    }
    if (response == null && isAwaited(batch, hasReadSource, isLate)) {
      return false;
    }
    batch.proofsBySource.values().forEach(entry -> askAlone(entry, hasReadSource));
    return true;
  }

  /** Returns whether the batch's gateway still has a source that is neither read nor silent. */
  private boolean isAwaited(Batch batch, Predicate<String> hasReadSource, boolean isLate) {
    Stream<String> awaitedSources =
        batch.proofsBySource.keySet().stream()
            .filter(source -> !hasReadSource.test(source) && !silentSources.isSilent(source));
    if (!isLate) {
      return awaitedSources.findAny().isPresent();
    }
    List<String> sources = awaitedSources.toList();
    silentSources.suspectAll(sources);
    return sources.stream().map(membership::findGateway).anyMatch(batch.gateway::equals);
  }

  private void askAlone(SourceProofs entry, Predicate<String> hasReadSource) {
    if (hasReadSource.test(entry.source())) {
      return;
    }
    if (silentSources.isSilent(entry.source())) {
      keepLastProof(entry);
    } else {
      sendRequest(entry, false);
    }
  }

  private void sendRequest(SourceProofs entry, boolean isChanged) {
    pendingRequests.add(
        new SingleRequest(
            entry,
            isChanged,
            probe.sendRequest(
                new SourceProbe.Request(
                    entry.source(), entry.source(), entry.identity(), entry.listTables()))));
  }

  private boolean tryEndRequest(
      SingleRequest request, Predicate<String> hasReadSource, boolean isLate) {
    String source = request.entry().source();
    if (request.response().isDone()) {
      SourceProbe.Response response = new CancellationToken().await(request.response());
      QueryError change = response.change();
      if (change != null) {
        changedSource = source;
        throw new QueryException(change);
      }
      if (!response.isReachable()) {
        keepLastProof(request.entry());
      }
      return true;
    }
    if (hasReadSource.test(source)) {
      return true;
    }
    if (!request.isChanged() && silentSources.isSilent(source)) {
      keepLastProof(request.entry());
      return true;
    }
    if (isLate) {
      silentSources.suspectSource(source);
    }
    return false;
  }

  private void keepLastProof(SourceProofs entry) {
    lastProofs.add(
        SnapshotReport.ofProof(
            entry.source(), probe.findProofTime(entry.source(), entry.listTables()).orElse(null)));
  }
}
