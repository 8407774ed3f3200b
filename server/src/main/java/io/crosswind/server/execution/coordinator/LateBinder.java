package io.crosswind.server.execution.coordinator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crosswind.planner.adaptive.PlanSwitch;
import io.crosswind.planner.adaptive.SwitchKind;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.server.balancing.RebindOffer;
import io.crosswind.server.telemetry.Telemetry;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Turns a gateway's offer of another server into a plan switch. Not thread-safe. */
final class LateBinder {
  private static final int MAX_MOVES_PER_SOURCE = 3;

  private final StageGraph graph;
  private final Telemetry telemetry;
  private final Multiset<String> movedSources = HashMultiset.create();
  private final Map<String, Move> lastMovesBySource = new HashMap<>();

  private record Move(String originServer, String targetServer) {}

  LateBinder(StageGraph graph, Telemetry telemetry) {
    this.graph = graph;
    this.telemetry = telemetry;
  }

  /**
   * Moves every stage of the offered site, which keeps one snapshot for the source. Returns empty
   * if the plan has left that site, the target has failed in this attempt, or a review or hedge has
   * undone the same move.
   */
  Optional<PlanSwitch> findSwitch(Plan plan, RebindOffer offer) {
    ExecutionProgress progress = graph.getProgress(System.nanoTime());
    var move = new Move(offer.site().server(), offer.target().server());
    if (plan.stages().stream().noneMatch(stage -> stage.site().equals(offer.site()))
        || progress.excludedServers().contains(offer.target().server())
        || move.equals(lastMovesBySource.get(offer.site().source()))
        || movedSources.add(offer.site().source(), 1) >= MAX_MOVES_PER_SOURCE) {
      return Optional.empty();
    }
    lastMovesBySource.put(offer.site().source(), move);
    Plan movedPlan =
        progress.bindPlan(plan.mapSites(site -> site.equals(offer.site()) ? offer.target() : site));
    return Optional.of(
        new PlanSwitch(
            SwitchKind.REPLICA,
            movedPlan,
            telemetry.getCostModel().predictPlan(movedPlan, progress),
            "late binding: server %s can start before server %s"
                .formatted(offer.target().server(), offer.site().server()),
            0));
  }
}
