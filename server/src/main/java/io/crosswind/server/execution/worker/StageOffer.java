package io.crosswind.server.execution.worker;

import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.server.query.SnapshotReport;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one node still holds of an earlier attempt at a query, for the next coordinator to adopt.
 *
 * @param stages the stages of the last assignment that need nothing more from that attempt
 * @param closedSites the server sites whose snapshot can serve no further stage
 * @param snapshots the snapshots that the finished stages of this node's server sites have read
 */
public record StageOffer(
    long executionId,
    List<OfferedStage> stages,
    Set<Site> closedSites,
    Map<Site, SnapshotReport> snapshots) {
  public static final StageOffer EMPTY = new StageOffer(0, List.of(), Set.of(), Map.of());

  /** Takes the query's execution from every coordinator before {@code attempt}, and offers it. */
  public record Request(String queryId, int attempt) {}

  /** Releases an offer of which {@code attempt} uses nothing. */
  public record Rejection(String queryId, int attempt) {}

  /** A stage that has finished, or that is at its source with all of its inputs. */
  public record OfferedStage(Assignment.StageTask task, StageProgress progress) {}
}
