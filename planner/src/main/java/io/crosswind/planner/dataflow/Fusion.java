package io.crosswind.planner.dataflow;

import com.google.common.collect.Lists;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.dataflow.Dataflow.Read;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which engine evaluates an operator at nodes, and which inputs run in the same stage. */
final class Fusion {
  /** Up to this many rows, an operator costs less than the stage that a change of engine adds. */
  static final double MAX_FUSED_ROW_COUNT = 2_000;

  private Fusion() {}

  static Engine chooseEngine(
      Capabilities capabilities, Relation operator, List<Read> reads, List<Placement> placements) {
    if (!capabilities.canEvaluateInJava(operator)
        || (reads.getFirst().dataset().getProperties().isOrdered()
            && Orderings.observesInputOrder(operator))) {
      return Engine.POSTGRES;
    }
    boolean followsPostgres =
        reads.stream()
            .anyMatch(read ->
                isFusable(read, placements)
                    && read.dataset().getFragments().getFirst().engine() == Engine.POSTGRES);
    // A LIMIT stops its input early, which may be endless.
    return followsPostgres
            && (operator instanceof Limit
                || reads.stream()
                    .allMatch(read -> read.dataset().rowCount() <= MAX_FUSED_ROW_COUNT))
            && reads.size() == 1
        ? Engine.POSTGRES
        : Engine.JAVA;
  }

  /** Returns the task of {@code read} if it can be a part of its consumer's, and otherwise null. */
  static Task.@Nullable Evaluation findFusedTask(
      Read read, List<Placement> placements, Engine engine) {
    return isFusable(read, placements)
            && read.dataset().getFragments().getFirst().task() instanceof Task.Evaluation task
            && (task.engine() == engine
                || (task.engine() == Engine.JAVA
                    && Relations.listInputs(task.relation()).isEmpty()))
        ? task
        : null;
  }

  private static boolean isFusable(Read read, List<Placement> placements) {
    Dataset dataset = read.dataset();
    Fragment fragment = dataset.getFragments().getFirst();
    return !dataset.isShared()
        && dataset.getFragments().size() == 1
        && fragment.task() instanceof Task.Evaluation
        && read.routing() != Routing.PARTITION
        && (read.routing() != Routing.ALL || placements.size() == 1)
        && Lists.transform(fragment.placements(), Placement::site)
            .equals(Lists.transform(placements, Placement::site));
  }
}
