package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.server.query.QueryRequest;
import java.util.Optional;
import java.util.function.Function;

/**
 * Plans a query again in several passes after it has filled a node's spill space. The part of its
 * inputs that it had read by then measures what it needs. See journal/execution-bounded-spools.md.
 */
final class SpillRetry {
  static final int MAX_PASS_COUNT = 32;

  /** Leaves space for uneven partitions, and for the rows that were in transit. */
  private static final double PASS_MARGIN = 1.5;

  /** A plan with passes that fails gets this many times as many. */
  private static final int PASS_GROWTH_FACTOR = 3;

  /** Smaller inputs have not filled the space: other queries or a join's output have. */
  private static final double MIN_INPUT_FRACTION_OF_SPACE = 0.25;

  /**
   * The text bytes that the statements of a plan return.
   *
   * @param likelyCount the total that their progress indicates, or else their estimates
   * @param confirmedCount the total that both their progress and their estimates indicate
   */
  record InputBytes(double readCount, double likelyCount, double confirmedCount) {}

  private SpillRetry() {}

  /**
   * Returns empty if passes cannot help. Throws {@code error} with the size that the query needs if
   * {@link #MAX_PASS_COUNT} passes are too few.
   */
  static Optional<PlannedQuery> planInPasses(
      QueryError error,
      QueryRequest request,
      ExecutionProgress progress,
      CostModel costModel,
      Function<QueryRequest, PlannedQuery> planner) {
    InputBytes input = measureInputs(progress);
    double spaceByteCount =
        costModel.listNodes().stream().mapToDouble(costModel::getSpoolByteCount).min().orElse(0);
    int oldPassCount = request.options().passCount();
    if (input.likelyCount() < MIN_INPUT_FRACTION_OF_SPACE * spaceByteCount
        || oldPassCount == MAX_PASS_COUNT) {
      return Optional.empty();
    }
    double readCount = Math.max(input.readCount(), MIN_INPUT_FRACTION_OF_SPACE * spaceByteCount);
    double passCount = PASS_GROWTH_FACTOR * oldPassCount;
    if (oldPassCount == 1) {
      double factor = input.confirmedCount() / readCount;
      if (factor > MAX_PASS_COUNT) {
        throw new QueryException(
            SqlState.DISK_FULL,
            "the query needs about %d MB of spill space on a node, more than %d passes with %d MB each: it filled that space with %.1f%% of its input (%s)"
                .formatted(
                    (long) (factor * spaceByteCount) >> 20,
                    MAX_PASS_COUNT,
                    (long) spaceByteCount >> 20,
                    100 / factor,
                    error.message()));
      }
      passCount = Math.ceil(PASS_MARGIN * input.likelyCount() / readCount);
    }
    PlannedQuery query =
        planner.apply(
            request.withOptions(
                request.options().withPassCount((int) Math.clamp(passCount, 2, MAX_PASS_COUNT))));
    return Optional.of(query)
        .filter(_ -> query.plan().stages().stream().anyMatch(Stage::hasBarrier));
  }

  static InputBytes measureInputs(ExecutionProgress progress) {
    double readCount = 0;
    double likelyCount = 0;
    double confirmedCount = 0;
    for (ExecutionProgress.DispatchedStage each : progress.stages().values()) {
      if (each.stage().site() instanceof Site.Server) {
        double read = (double) each.progress().byteCount();
        double expected = Math.max(read, each.stage().work().expected().byteCount());
        StageProgress.ScanProgress scan = each.progress().scan();
        readCount += read;
        if (each.progress().state() == StageProgress.State.FINISHED) {
          likelyCount += read;
          confirmedCount += read;
        } else if (scan != null && scan.fraction() > 0) {
          likelyCount += read / scan.fraction();
          confirmedCount += Math.min(expected, read / scan.fraction());
        } else {
          likelyCount += expected;
          confirmedCount += read;
        }
      }
    }
    return new InputBytes(readCount, likelyCount, confirmedCount);
  }
}
