package io.crosswind.planner.optimizer;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.optimizer.step.PartitionSelector;
import io.crosswind.planner.optimizer.step.Step;
import java.util.Map;
import java.util.TreeMap;

/** Predicts when a step's output reaches a node, and what that transfer adds to the objective. */
record StepTransfers(CostModel costModel) {
  /** How much a second of a link's time counts: it delays others, and links congest suddenly. */
  static final double LINK_WEIGHT = 0.6;

  static final double MESSAGE_BYTES = 500;

  /**
   * Returns when {@code byteCount} bytes of the output of {@code producer} are all at {@code node}.
   */
  double predictArrival(Step producer, double byteCount, String node) {
    PartitionSelector.PartitionFilter filter = PartitionSelector.findSelectiveFilter(producer);
    if (filter != null) {
      return predictSelectedArrival(
          producer, producer.getKeys(filter.keySourceId()), byteCount, node);
    }
    double arrivalSeconds = 0;
    for (Step.Location location : producer.locations()) {
      arrivalSeconds = Math.max(arrivalSeconds, predictArrival(location, byteCount, node));
    }
    return arrivalSeconds;
  }

  private double predictArrival(Step.Location location, double byteCount, String node) {
    return location.deliveredNodes().contains(node)
        ? 0
        : location.finishSeconds()
            + costModel.predictTransferSeconds(
                location.node(), node, byteCount * location.nodeShare());
  }

  /** Returns the mean arrival of the last partition that random {@code keys} select. */
  private double predictSelectedArrival(
      Step producer, Step.Keys keys, double byteCount, String node) {
    Map<Double, Double> sharesByArrival = new TreeMap<>();
    for (Step.Location location : producer.locations()) {
      sharesByArrival.merge(
          predictArrival(location, byteCount, node), location.share(), Double::sum);
    }
    double keysSeconds = predictArrival(keys.step(), keys.getByteCount(), node);
    double meanSeconds = 0;
    double earlierShare = 0;
    for (Map.Entry<Double, Double> entry : sharesByArrival.entrySet()) {
      double keyCount = keys.getValues().distinctCount();
      double probability =
          Math.pow(earlierShare + entry.getValue(), keyCount) - Math.pow(earlierShare, keyCount);
      meanSeconds += probability * Math.max(keysSeconds, entry.getKey());
      earlierShare += entry.getValue();
    }
    return meanSeconds;
  }

  /** Returns what a transfer costs besides its latency: the links' time and the risk of a loss. */
  double computeLinkCost(Step producer, double byteCount, String node) {
    double seconds = 0;
    for (Step.Location location : producer.locations()) {
      if (byteCount > MESSAGE_BYTES && !location.deliveredNodes().contains(node)) {
        double ownByteCount = byteCount * location.share();
        seconds +=
            LINK_WEIGHT
                    * (costModel.predictTransferSeconds(location.node(), node, ownByteCount)
                        - costModel.predictTransferSeconds(location.node(), node, MESSAGE_BYTES))
                + costModel.predictLossRiskSeconds(location.node(), node, ownByteCount);
      }
    }
    return Math.max(0, seconds);
  }
}
