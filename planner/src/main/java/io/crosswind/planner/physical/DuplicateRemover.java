package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Engine;
import io.crosswind.planner.dataflow.Placement;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.dataflow.Task;
import io.crosswind.planner.request.Rewrite;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Removes duplicates between the joins below an aggregate that ignores them, so that each join
 * multiplies only distinct rows. The set of rows of a join, filter or projection without volatile
 * calls depends only on the sets of rows of its inputs. See journal/planner-fan-out-joins.md.
 */
final class DuplicateRemover {
  /**
   * Hashing this many rows takes a few milliseconds, so it is done without an expected gain: the
   * estimates miss the duplicates of correlated columns and of skewed keys.
   */
  private static final double MAX_CHEAP_ROW_COUNT = 100_000;

  /** A source sends fewer rows in one message, and may merge a plain lookup with others. */
  private static final double MIN_SOURCE_ROW_COUNT = 200;

  private final PlanBuilder builder;

  DuplicateRemover(PlanBuilder builder) {
    this.builder = builder;
  }

  /** Returns the {@link Demand#distinctColumns} of the input of {@code operator}. */
  static @Nullable Set<Variable> listDistinctColumns(LogicalQuery query, Relation operator) {
    return operator instanceof Aggregate aggregate
            && query.isEnabled(Rewrite.PARTIAL_AGGREGATION)
            // A pass cannot repeat a stage that has an aggregate.
            && query.request.options().passCount() == 1
            && aggregate.calls().stream().allMatch(PartialSteps::ignoresDuplicates)
            && isRepeatable(aggregate)
        ? Relations.listUsedVariables(aggregate)
        : null;
  }

  /**
   * Returns the {@link Demand#distinctColumns} of the inputs of {@code operator}, given its own.
   */
  static @Nullable Set<Variable> pushColumns(Relation operator, @Nullable Set<Variable> columns) {
    if (columns == null
        || !(operator instanceof Filter || operator instanceof Project)
        || !isRepeatable(operator)) {
      return null;
    }
    return addVariables(columns, Relations.listScalars(operator));
  }

  /** Returns {@code columns} and the variables of {@code scalars}. */
  static Set<Variable> addVariables(Set<Variable> columns, List<Scalar> scalars) {
    Set<Variable> variables = new HashSet<>(columns);
    scalars.forEach(each -> variables.addAll(Scalars.listVariables(each)));
    return variables;
  }

  /** Returns whether equal input rows of {@code operator} yield equal values. */
  static boolean isRepeatable(Relation operator) {
    return !Relations.hasSubquery(operator)
        && Relations.listScalars(operator).stream().noneMatch(Scalars::isVolatile);
  }

  /**
   * Returns {@code input}, or the distinct values of those of its columns that are in {@code
   * usedColumns}, computed apart in each of its stages.
   */
  Dataset removeDuplicates(long key, Dataset input, Set<Variable> usedColumns) {
    List<Variable> keys = input.columns().stream().filter(usedColumns::contains).toList();
    if (!canGroupBy(keys)) {
      return input;
    }
    Aggregate distinct = createDistinct(input, keys);
    boolean isAtSources = builder.dataflow.canApplyAtSources(input, distinct);
    if (!isAtSources && (input.isOpenAtSources() || !builder.query.canEvaluateInJava(distinct))) {
      return input;
    }
    return builder.chooseFlag(key, isPromising(input, keys, isAtSources))
        ? builder.dataflow.applyInPlace(input, distinct, true)
        : input;
  }

  /**
   * Decides whether a join first removes the duplicates of {@code input}. Even distinct stages have
   * duplicates among them, and the join would multiply those of both inputs.
   */
  boolean chooseInputRemoval(long key, Dataset input) {
    return canGroupBy(input.columns())
        && builder.query.canEvaluateInJava(createDistinct(input, input.columns()))
        && builder.chooseFlag(
            key,
            (input.countParts() > 1 || input.getFragments().getFirst().engine() == Engine.SOURCE)
                && input.rowCount() <= MAX_CHEAP_ROW_COUNT);
  }

  /** Returns a read of the distinct rows that {@code read} brings to each of {@code placements}. */
  Dataflow.Read removeDuplicates(Dataflow.Read read, List<Placement> placements) {
    Aggregate distinct = createDistinct(read.dataset(), read.dataset().columns());
    return new Dataflow.Read(
        builder.dataflow.evaluate(distinct, List.of(read), placements, true), Routing.SAME_INDEX);
  }

  /** Without keys, an aggregate returns a row for an empty input. */
  private static boolean canGroupBy(List<Variable> keys) {
    return !keys.isEmpty()
        && keys.stream().map(Variable::type).allMatch(Types::hasIdentityEquality);
  }

  private static Aggregate createDistinct(Dataset input, List<Variable> keys) {
    return new Aggregate(Dataflow.createPlaceholder(input), keys, List.of(), List.of());
  }

  /**
   * Returns the fraction of the bytes of {@code rows} that their distinct {@code usedColumns} have.
   */
  static double estimateByteFraction(Estimate rows, Set<Variable> usedColumns, int partCount) {
    List<Variable> keys = rows.columns().stream().filter(usedColumns::contains).toList();
    return Math.min(
        1, rows.countGroups(keys, partCount) * rows.estimateWidth(keys) / rows.getByteCount());
  }

  private static boolean isPromising(Dataset input, List<Variable> keys, boolean isAtSources) {
    Estimate rows = input.getEstimate();
    int partCount = input.countParts();
    double maxGroupCount = GroupPlanner.MAX_KEPT_FRACTION * rows.rowCount();
    if (isAtSources && rows.rowCount() < MIN_SOURCE_ROW_COUNT) {
      return false;
    }
    if (rows.rowCount() > MAX_CHEAP_ROW_COUNT * partCount) {
      return rows.countGroups(keys, partCount) <= maxGroupCount;
    }
    if (!isAtSources || hasJoin(input)) {
      return true;
    }
    // The groups lie between the values of one column and the combinations of all.
    double minCount =
        keys.stream()
            .mapToDouble(each -> rows.countGroups(List.of(each), partCount))
            .max()
            .orElseThrow();
    double maxCount = rows.withRowCount(Double.MAX_VALUE).countGroups(keys, partCount);
    return Math.sqrt(minCount * maxCount) <= maxGroupCount;
  }

  /** Returns whether the statements of {@code input} have a join that may multiply rows. */
  private static boolean hasJoin(Dataset input) {
    return input.getFragments().getFirst().task() instanceof Task.Evaluation task
        && Relations.contains(
            task.relation(),
            each ->
                each instanceof Join join
                    && join.kind() != JoinKind.SEMI
                    && join.kind() != JoinKind.ANTI);
  }
}
