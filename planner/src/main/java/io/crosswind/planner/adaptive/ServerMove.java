package io.crosswind.planner.adaptive;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A plan that reads one source on {@code target} in place of {@code origin}, and is else equal. */
public record ServerMove(Site.Server origin, Site.Server target, Plan plan, Prediction prediction) {
  /** Returns the move of {@code origin} to each other usable copy of its source. */
  private static Stream<ServerMove> streamMoves(
      Plan plan, Site.Server origin, ExecutionProgress progress, CostModel costModel) {
    return costModel.listServers(origin.source()).stream()
        .filter(target ->
            !target.server().equals(origin.server())
                && !progress.excludedServers().contains(target.server())
                // Between two queues the gateways move statements, without a herd.
                && !(costModel.getLoad(origin).isSaturated()
                    && costModel.getLoad(target).isSaturated()))
        .map(target -> {
          Plan moved =
              progress.bindPlan(plan.mapSites(site -> site.equals(origin) ? target : site));
          return new ServerMove(origin, target, moved, costModel.predictPlan(moved, progress));
        });
  }

  /**
   * Returns the best move of the server that is predicted to finish last, and of one that has a
   * late statement, among the moves that keep {@code pinnedStageIds} in the result. Each other
   * producer of the result is replaced by the same operation over another snapshot of a source that
   * no pinned stage has read.
   */
  static List<ServerMove> listMoves(
      Plan plan,
      Set<Long> pinnedStageIds,
      Prediction remainder,
      ExecutionProgress progress,
      CostModel costModel) {
    Set<Long> ancestorIds = new HashSet<>(pinnedStageIds);
    Set<Site> pinnedSites = new HashSet<>();
    for (Stage stage : plan.stages().reversed()) {
      if (ancestorIds.contains(stage.id())) {
        pinnedSites.add(stage.site());
        stage.inputs().forEach(input -> ancestorIds.addAll(input.producerIds()));
      }
    }
    List<Site.Server> movable =
        plan.stages().stream()
            .filter(stage ->
                !pinnedSites.contains(stage.site())
                    && stage.site() instanceof Site.Server server
                    && costModel.listServers(server.source()).size() > 1)
            .sorted(Comparator.comparingDouble(stage -> -getDeliverySeconds(remainder, stage)))
            .map(stage -> (Site.Server) stage.site())
            .distinct()
            .toList();
    return Stream.concat(
            movable.stream()
                .filter(each -> Hedge.findLateSeconds(plan, each, progress, costModel) > 0)
                .limit(1),
            movable.stream().limit(1))
        .distinct()
        .flatMap(origin ->
            streamMoves(plan, origin, progress, costModel)
                .filter(move -> move.plan.result().producerIds().containsAll(pinnedStageIds))
                .min(Comparator.comparingDouble(move -> move.prediction.objectiveSeconds()))
                .stream())
        .toList();
  }

  private static double getDeliverySeconds(Prediction prediction, Stage stage) {
    Prediction.StagePrediction times = prediction.stages().get(stage.id());
    return times == null ? 0 : times.computeFinishSeconds() + times.transferSeconds();
  }
}
