package io.crosswind.planner.cost;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Stage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The rows that a plan holds at each node until its query ends: the output of the node's stages,
 * and what other nodes send to them. See journal/planner-real-size.md.
 */
public final class SpoolDemand {
  /** A plan that is expected to fail loses to any that is not: 100 MB too many count as 1,000 s. */
  private static final double EXCESS_BYTE_SECONDS = 1e-5;

  /** Leaves space for the partitions of an operator, and for the error of the estimates. */
  private static final double MAX_PLANNED_FRACTION = 0.7;

  private record Transfer(long producerId, Projection projection, String targetNode) {}

  private SpoolDemand() {}

  /**
   * Returns what holding {@code textByteCount} bytes of text at {@code node} adds to a plan's cost.
   */
  public static double computePenaltySeconds(
      CostModel costModel, String node, double textByteCount) {
    double byteCount = textByteCount * costModel.getCompressionRatio();
    double maxByteCount = MAX_PLANNED_FRACTION * costModel.getSpoolByteCount(node);
    // The last factor spreads an excess over the nodes, where an error of the estimates may undo
    // it.
    return EXCESS_BYTE_SECONDS * Math.max(0, byteCount - maxByteCount) * byteCount / maxByteCount;
  }

  /** Returns the sum of the penalties of all nodes. */
  public static double computePenaltySeconds(CostModel costModel, Plan plan) {
    return estimateTextBytes(plan).entrySet().stream()
        .mapToDouble(entry -> computePenaltySeconds(costModel, entry.getKey(), entry.getValue()))
        .sum();
  }

  /** Returns the expected size of the rows as text, by node. */
  private static Map<String, Double> estimateTextBytes(Plan plan) {
    Map<Long, Stage> stages = new HashMap<>();
    Map<String, Double> byteCounts = new TreeMap<>();
    Set<Transfer> transfers = new HashSet<>();
    for (Stage stage : plan.stages()) {
      String node = stage.site().node();
      stages.put(stage.id(), stage);
      double byteCount = stage.work().expected().byteCount();
      for (Input input : stage.inputs()) {
        for (long producerId : input.producerIds()) {
          Stage producer = requireNonNull(stages.get(producerId));
          if (!producer.site().node().equals(node)
              && transfers.add(new Transfer(producerId, input.projection(), node))) {
            byteCount +=
                producer.work().expected().byteCount()
                    * input.projection().estimateByteFraction(producer.columnCount());
          }
        }
      }
      byteCounts.merge(node, byteCount, Double::sum);
    }
    return byteCounts;
  }
}
