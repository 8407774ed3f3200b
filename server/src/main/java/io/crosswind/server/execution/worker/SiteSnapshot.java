package io.crosswind.server.execution.worker;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.plan.Site;
import io.crosswind.server.execution.checkpoint.CheckpointedSite;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.SnapshotLease;
import io.crosswind.server.source.SourceGateway;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot of one server site. It is open while any of the site's stages is unfinished, and
 * then for as long as a switch that needs it may be in transit.
 */
final class SiteSnapshot {
  /**
   * The coordinator adds stages to a site until it has heard that the last one has ended. This
   * covers that report, a plan search and the assignment, on a link with a round trip of 400 ms.
   */
  private static final Executor AFTER_GRACE_PERIOD =
      CompletableFuture.delayedExecutor(750, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  private final Site.Server site;

  private final SnapshotLease lease;
  private final CheckpointedSite statements;
  private final boolean isSingleStatement;
  private final long openNanos = System.nanoTime();
  private SnapshotLedger ledger;
  private @Nullable SnapshotReport report;
  private int activeStageCount;
  private int addedStageCount;
  private boolean acceptsStages = true;
  private boolean hasGracePeriod;
  private boolean isClosed;

  SiteSnapshot(
      SourceGateway gateway,
      Site.Server site,
      long firstStageCount,
      SnapshotLedger ledger,
      BiFunction<SnapshotLease, Boolean, CheckpointedSite> siteFactory) {
    this.site = site;
    this.ledger = ledger;
    isSingleStatement = firstStageCount == 1;
    hasGracePeriod = !isSingleStatement;
    lease = gateway.openSnapshot(site.server(), isSingleStatement);
    statements = siteFactory.apply(lease, isSingleStatement);
  }

  /**
   * Returns whether the snapshot can serve one more stage, which must then be removed when it ends.
   */
  synchronized boolean addStage() {
    if (!acceptsStages) {
      return false;
    }
    acceptsStages = !isSingleStatement;
    activeStageCount++;
    addedStageCount++;
    return true;
  }

  synchronized void removeStage() {
    if (--activeStageCount > 0) {
      return;
    }
    if (hasGracePeriod && lease.holdsSharedSnapshot()) {
      int stageCount = addedStageCount;
      AFTER_GRACE_PERIOD.execute(() -> closeIfUnusedSince(stageCount));
    } else {
      closeIfUnusedSince(addedStageCount);
    }
  }

  /** Closes the snapshot with its last stage, or now if that has ended. */
  synchronized void cancelGracePeriod() {
    hasGracePeriod = false;
    closeIfUnusedSince(addedStageCount);
  }

  private synchronized void closeIfUnusedSince(int stageCount) {
    if (activeStageCount == 0 && addedStageCount == stageCount && !isClosed) {
      isClosed = true;
      acceptsStages = false;
      lease.close();
    }
  }

  /** Must be called after a statement, before its output finishes. */
  synchronized void recordReport() {
    statements
        .findReport()
        .ifPresent(newReport -> {
          report = newReport;
          ledger.addSnapshot(site, newReport);
        });
  }

  synchronized Optional<SnapshotReport> findReport() {
    return Optional.ofNullable(report);
  }

  /** Reports to the execution that has adopted this snapshot. */
  synchronized void replaceLedger(SnapshotLedger newLedger) {
    ledger = newLedger;
    findReport().ifPresent(known -> newLedger.addSnapshot(site, known));
  }

  /**
   * Returns the time since the snapshot was requested; empty before its first use and after its
   * last.
   */
  synchronized OptionalLong findAgeMillis() {
    return isClosed || lease.isUnbound()
        ? OptionalLong.empty()
        : OptionalLong.of(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - openNanos));
  }

  CheckpointedSite getStatements() {
    return statements;
  }

  SnapshotLease getLease() {
    return lease;
  }

  QueryError createReleasedError() {
    return QueryError.of(
            WorkerReport.SNAPSHOT_RELEASED,
            "the snapshot of source \"%s\" has been released".formatted(site.source()))
        .withKind(QueryError.Kind.TRANSIENT);
  }
}
