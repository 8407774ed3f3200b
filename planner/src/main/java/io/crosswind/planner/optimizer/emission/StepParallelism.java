package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.step.Observations;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Chooses into how many stages a step is split at one server: page ranges of a scan, or hash
 * partitions of the keys of a lookup. A split step keeps its split. A whole one that has been
 * dispatched starts again in parts only if they end sooner than what is left of it.
 */
public final class StepParallelism {
  private static final int MAX_KEY_PART_COUNT = 8;
  private static final double MIN_PART_SECONDS = 0.25;

  /** A split must take less than this fraction of the whole step's remaining time. */
  private static final double MAX_TIME_RATIO = 0.8;

  private final QueryContext context;
  private final Observations observations;
  private final CostModel costModel;
  private final boolean allowsChange;

  /** Without {@code allowsChange}, each dispatched step keeps the stages that it has. */
  public StepParallelism(
      QueryContext context, Observations observations, CostModel costModel, boolean allowsChange) {
    this.context = context;
    this.observations = observations;
    this.costModel = costModel;
    this.allowsChange = allowsChange;
  }

  boolean usesPageRanges(Step step, Site.Server server) {
    List<DispatchedStage> stages = observations.listStages(step.key(), server);
    if (stages.isEmpty() || context.isRandom()) {
      return ScanChunks.isLongScan(context, step);
    }
    return stages.stream()
        .anyMatch(stage ->
            stage.stage().operation() instanceof Operation.SourceSql sql && sql.chunking() != null);
  }

  /** Returns the parts of {@code whole}, or only {@code whole}. */
  List<Operation> splitByKeys(Step step, Site.Server server, Operation whole) {
    if (!(whole instanceof Operation.SourceSql sql)) {
      return List.of(whole);
    }
    List<Operation.SourceSql> dispatched = listDispatchedParts(step, server, sql);
    int partCount =
        dispatched.size() > 1 || sql.splittableInput() < 0 || !context.isEnabled(Rewrite.CHUNKING)
            ? 1
            : chooseKeyPartCount(step, server);
    if (partCount == 1 && !dispatched.isEmpty()) {
      // New estimates may choose another splittable input, which must not change the stages' IDs.
      return List.copyOf(dispatched);
    }
    return partCount == 1
        ? List.of(whole)
        : IntStream.range(0, partCount)
            .<Operation>mapToObj(index -> sql.withKeyPart(new Operation.KeyPart(index, partCount)))
            .toList();
  }

  private int chooseKeyPartCount(Step step, Site.Server server) {
    if (context.isRandom()) {
      return 1 + Math.floorMod(step.key() + context.request.options().randomPlanSeed(), 3);
    }
    int maxCount =
        (int) Math.min(MAX_KEY_PART_COUNT, step.expected().idleSeconds() / MIN_PART_SECONDS);
    if (maxCount < 2 || !isSplitFaster(step, server, maxCount)) {
      return 1;
    }
    // More parts than can run at once only add statements.
    double maxSpeedup = costModel.predictSpeedup(server, maxCount);
    int partCount = 2;
    while (costModel.predictSpeedup(server, partCount) < maxSpeedup) {
      partCount++;
    }
    return partCount;
  }

  private boolean isSplitFaster(Step step, Site.Server server, int partCount) {
    return (allowsChange || observations.listStages(step.key(), server).isEmpty())
        && MAX_TIME_RATIO
                * observations.getRemainingFraction(step.key(), server)
                * costModel.predictSpeedup(server, partCount)
            > 1;
  }

  /** Returns the dispatched statements that together are {@code whole}, or none. */
  private List<Operation.SourceSql> listDispatchedParts(
      Step step, Site.Server server, Operation.SourceSql whole) {
    List<Operation.SourceSql> parts = new ArrayList<>();
    for (DispatchedStage stage : observations.listStages(step.key(), server)) {
      if (stage.stage().operation() instanceof Operation.SourceSql sql
          && sql.sql().equals(whole.sql())) {
        parts.add(sql);
      }
    }
    parts.sort(Comparator.comparingInt(sql -> getKeyPart(sql).index()));
    for (int index = 0; index < parts.size(); index++) {
      if (!getKeyPart(parts.get(index)).equals(new Operation.KeyPart(index, parts.size()))
          || parts.get(index).splittableInput() != parts.getFirst().splittableInput()) {
        return List.of();
      }
    }
    return parts;
  }

  private static Operation.KeyPart getKeyPart(Operation.SourceSql sql) {
    return Objects.requireNonNullElse(sql.keyPart(), new Operation.KeyPart(0, 1));
  }
}
