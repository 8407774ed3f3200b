package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.Plan;
import java.util.Comparator;
import java.util.Map;

/** Predicts the parts of a query's time that are no stage of its plan. */
final class DeliveryTime {
  private DeliveryTime() {}

  /** The plan's prediction lacks {@code linkWaitSeconds}, but its stages can run meanwhile. */
  static Prediction extendPrediction(
      PlannedQuery query, boolean isStored, double linkWaitSeconds, CoordinatorServices services) {
    Prediction prediction = query.prediction();
    double delaySeconds =
        Math.max(
                0,
                Math.max(
                        linkWaitSeconds,
                        query.request().submitter().maxStalenessMillis() > 0
                            ? 0
                            : ProofConfirmation.predictSeconds(query.request().query(), services))
                    - prediction.seconds())
            + (isStored
                ? predictCopySeconds(query.plan(), services.telemetry().getCostModel())
                : 0);
    return new Prediction(
        prediction.seconds() + delaySeconds,
        prediction.p90Seconds() + delaySeconds,
        prediction.queueSeconds(),
        prediction.objectiveSeconds(),
        prediction.stages());
  }

  static Prediction predictCacheHit(CacheHit hit, boolean isStored, CoordinatorServices services) {
    double seconds =
        isStored
            ? hit.reservation().getLinkWaitSeconds()
                + predictCopySeconds(
                    (double) hit.entry().countTextBytes(), services.telemetry().getCostModel())
            : 0;
    return new Prediction(seconds, seconds, 0, 0, Map.of());
  }

  static double predictResultBytes(Plan plan) {
    return plan.stages().stream()
        .filter(stage -> plan.result().producerIds().contains(stage.id()))
        .mapToDouble(stage ->
            stage.work().expected().byteCount()
                * plan.result().projection().estimateByteFraction(stage.columnCount()))
        .sum();
  }

  /**
   * Returns the time for which the second copy of a stored result occupies the link to the nearest
   * node, preferably of another region.
   */
  static double predictCopySeconds(Plan plan, CostModel costModel) {
    return predictCopySeconds(predictResultBytes(plan), costModel);
  }

  private static double predictCopySeconds(double byteCount, CostModel costModel) {
    String coordinator = costModel.getCoordinatorNode();
    return costModel.listNodes().stream()
        .filter(node -> !node.equals(coordinator))
        .min(
            Comparator.comparing((String node) ->
                    costModel.getRegion(node).equals(costModel.getRegion(coordinator)))
                .thenComparingDouble(
                    node -> costModel.predictTransferSeconds(coordinator, node, 0)))
        .map(node ->
            Math.max(
                0,
                costModel.predictTransferSeconds(coordinator, node, byteCount)
                    - costModel.predictTransferSeconds(coordinator, node, 0)))
        .orElse(0.0);
  }
}
