package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.catalog.BatchConfirmation.SourceStatus;
import io.crosswind.server.catalog.ProofReader.SourceProofs;
import io.crosswind.server.catalog.ProofRequests.Status;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.query.SnapshotReport;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One execution's wait for the {@link BatchConfirmation}s of its proofs. No timer ends a wait with
 * consent. See journal/catalog-proof-rule.md.
 */
public final class PendingProofs {
  private final List<BatchConfirmation> confirmations;
  private final long ageNanos;
  private final ProofChecker checker;
  private final SourceProbe probe;
  private volatile @Nullable String changedSource;

  PendingProofs(
      List<BatchConfirmation> confirmations,
      long ageNanos,
      ProofChecker checker,
      SourceProbe probe) {
    this.confirmations = confirmations;
    this.ageNanos = ageNanos;
    this.checker = checker;
    this.probe = probe;
  }

  /** Decides whether a query goes on without the confirmation of a source that is down. */
  public interface LastProofPolicy {
    /** {@code proofTime} is when the proofs were last known to hold; null if that is unknown. */
    boolean allowsLastProof(String source, @Nullable Instant proofTime);
  }

  /**
   * Blocks, and throws if a partition has changed, or if a read of its source would fail and {@code
   * policy} does not allow its last proof. A source for which {@code hasReadSource} becomes true is
   * no longer awaited, because a statement has verified its proofs. Any number of threads may call
   * this.
   *
   * @param nextRead returns a future that completes when {@code hasReadSource} may have changed
   * @return the last proofs of the sources that are down
   */
  public List<SnapshotReport> awaitResponses(
      Predicate<String> hasReadSource,
      Supplier<CompletableFuture<?>> nextRead,
      LastProofPolicy policy,
      CancellationToken cancellation) {
    confirmations.forEach(BatchConfirmation::addWaiter);
    try {
      while (true) {
        Map<String, SnapshotReport> lastProofs = new TreeMap<>();
        List<CompletableFuture<?>> changes = new ArrayList<>(List.of(nextRead.get()));
        boolean isPending = false;
        for (BatchConfirmation confirmation : confirmations) {
          BatchConfirmation.State state = confirmation.getState();
          changes.add(state.change());
          for (SourceStatus status : state.statuses()) {
            isPending |=
                !hasReadSource.test(status.entry().source())
                    && !tryEndConfirmation(status, policy, lastProofs);
          }
          isPending =
              isPending
                  || !state.awaitedSources().stream()
                      .allMatch(source ->
                          hasReadSource.test(source)
                              || (checker.isKnownDown(source)
                                  && tryKeepLastProof(
                                      confirmation.getEntry(source), policy, lastProofs)));
        }
        if (!isPending) {
          return List.copyOf(lastProofs.values());
        }
        var _ =
            cancellation.await(
                CompletableFuture.anyOf(changes.toArray(CompletableFuture<?>[]::new)));
      }
    } finally {
      confirmations.forEach(BatchConfirmation::removeWaiter);
    }
  }

  /** Like the other overload, for a caller that reads no source. */
  List<SnapshotReport> awaitResponses(LastProofPolicy policy, CancellationToken cancellation) {
    return awaitResponses(_ -> false, CompletableFuture::new, policy, cancellation);
  }

  /** Returns how old the oldest reused confirmation was at the start of this check, or 0. */
  public long getAgeNanos() {
    return ageNanos;
  }

  /** Returns the source whose change {@link #awaitResponses} has thrown. */
  public Optional<String> findChangedSource() {
    return Optional.ofNullable(changedSource);
  }

  private boolean tryEndConfirmation(
      SourceStatus sourceStatus, LastProofPolicy policy, Map<String, SnapshotReport> lastProofs) {
    SourceProofs entry = sourceStatus.entry();
    ProofRequests.Response response = sourceStatus.failure();
    Status status = response == null ? null : response.status();
    if (status != Status.CHANGED
        && sourceStatus.canKeepLastProof()
        && tryKeepLastProof(entry, policy, lastProofs)) {
      return true;
    }
    if (response == null) {
      return false;
    }
    QueryError error = requireNonNull(response.error());
    if (status == Status.CHANGED) {
      changedSource = entry.source();
      throw new QueryException(error);
    }
    if (status != Status.LAGGING && !error.sqlState().startsWith("08")) {
      throw new QueryException(error.withKind(QueryError.Kind.PERMANENT));
    }
    throw new QueryException(
        QueryError.of(
            status == Status.LAGGING ? SqlState.CONNECTION_FAILURE : error.sqlState(),
            ("%s; its partitions can be neither read nor proven to lack the query's rows. To skip them"
                    + " on their last proof while it is down, set keep_last_proof: true in the table's entry")
                .formatted(error.message())));
  }

  private boolean tryKeepLastProof(
      SourceProofs entry, LastProofPolicy policy, Map<String, SnapshotReport> lastProofs) {
    Instant proofTime = probe.findProofTime(entry.source(), entry.listTables()).orElse(null);
    if (!policy.allowsLastProof(entry.source(), proofTime)) {
      return false;
    }
    lastProofs.put(entry.source(), SnapshotReport.ofProof(entry.source(), proofTime));
    return true;
  }
}
