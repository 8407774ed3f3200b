package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Rewrite;
import io.crosswind.planner.optimizer.emission.JoinLowering.Join;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Scalar;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.FragmentReference;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Trees;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The Java operators that compute the first part of a node step, and the query that PostgreSQL runs
 * on their output.
 *
 * @param chains one for the step's block, or one for each branch or derived table that has one
 * @param residual reads each chain as a fragment, see {@link #findChainIndex}; null if the output
 *     of the only chain is the step's
 * @param savedSeconds how much less time the step takes than in PostgreSQL alone
 */
public record OperatorPipeline(List<Chain> chains, @Nullable Query residual, double savedSeconds) {
  private static final String ALIAS = "operator output";

  /** Below this, the private PostgreSQL takes a few milliseconds and extra stages gain nothing. */
  private static final double MIN_INPUT_ROW_COUNT = 5_000;

  private static final double VALUE_BYTES = 9;
  private static final double ASSUMED_YEAR_COUNT = 10;

  /** {@code build} is input 1 of a join, and null for an aggregate. */
  record OperatorStage(
      Operation operation, @Nullable Step build, List<ValueType> types, Work work) {}

  /** {@code probe} is the input of the first operator; each later one reads the one before it. */
  record Chain(Step probe, List<OperatorStage> stages) {}

  /** Returns the pipeline of a node step, if it has one that is faster than PostgreSQL alone. */
  public static Optional<OperatorPipeline> findPipeline(QueryContext context, Step step) {
    if (!context.isEnabled(Rewrite.JAVA_OPERATORS)) {
      return Optional.empty();
    }
    Query body = step.getFragment().body();
    return lowerBlock(context, step, body, 0)
        .or(() -> {
          List<OperatorPipeline> parts = new ArrayList<>();
          Query residual = lowerSubqueries(context, step, body, parts);
          return parts.isEmpty()
              ? Optional.empty()
              : Optional.of(
                  new OperatorPipeline(
                      parts.stream().flatMap(part -> part.chains().stream()).toList(),
                      residual,
                      parts.stream().mapToDouble(OperatorPipeline::savedSeconds).sum()));
        });
  }

  /** Returns the chain that a residual's {@code fragmentId} stands for; empty for a fragment. */
  static OptionalInt findChainIndex(int fragmentId) {
    return fragmentId < 0 ? OptionalInt.of(-1 - fragmentId) : OptionalInt.empty();
  }

  private static FromEntry createChainEntry(int chainIndex, List<String> columnNames) {
    return FromEntry.of(ALIAS, new FragmentReference(-1 - chainIndex), columnNames);
  }

  private static List<String> createColumnNames(int columnCount) {
    return IntStream.range(0, columnCount).mapToObj(index -> "c" + index).toList();
  }

  /** Replaces the branches and uncorrelated derived tables whose pipelines it adds to parts. */
  private static Query lowerSubqueries(
      QueryContext context, Step step, Query query, List<OperatorPipeline> parts) {
    return switch (query) {
      case Query.SetOperation(var operator, var branches) ->
          new Query.SetOperation(
              operator,
              Trees.mapList(branches, branch -> lowerSubquery(context, step, branch, parts)));
      case Select block ->
          block.withFrom(
              Trees.mapList(
                  block.from(),
                  entry ->
                      entry.relation() instanceof FromEntry.Derived(var inner)
                              && Expressions.findFreeColumns(inner).isEmpty()
                          ? entry.withQuery(lowerSubquery(context, step, inner, parts))
                          : entry));
      case Query.Values _, Query.With _ -> query;
    };
  }

  private static Query lowerSubquery(
      QueryContext context, Step step, Query query, List<OperatorPipeline> parts) {
    OperatorPipeline part = lowerBlock(context, step, query, parts.size()).orElse(null);
    if (part == null) {
      return lowerSubqueries(context, step, query, parts);
    }
    FromEntry output = createChainEntry(parts.size(), createColumnNames(query.getColumnCount()));
    parts.add(part);
    return Objects.requireNonNullElseGet(
        part.residual(), () -> Select.of(output.listColumns(), List.of(output), List.of()));
  }

  private static Optional<OperatorPipeline> lowerBlock(
      QueryContext context, Step step, Query query, int chainIndex) {
    if (!(query instanceof Select block) || block.hasFullJoin()) {
      return Optional.empty();
    }
    Optional<FromEntry> probe =
        block.from().stream()
            .filter(entry -> entry.isInner() && JoinLowering.findInput(step, entry) != null)
            .max(Comparator.comparingDouble(entry -> getInput(step, entry).rows().rowCount()));
    boolean isWorthTrying =
        context.isRandom()
            ? (step.key() ^ context.request.options().randomPlanSeed()) % 3 != 0
            : step.inputs().values().stream()
                .anyMatch(input -> input.rows().rowCount() >= MIN_INPUT_ROW_COUNT);
    if (probe.isEmpty() || !isWorthTrying || context.functions.isVolatile(block)) {
      return Optional.empty();
    }
    return new Builder(context, step, block, probe.get(), chainIndex).buildPipeline();
  }

  public double getOperatorSeconds() {
    return chains.stream()
        .flatMap(chain -> chain.stages().stream())
        .mapToDouble(stage -> stage.work().idleSeconds())
        .sum();
  }

  private static Step getInput(Step step, FromEntry entry) {
    return Objects.requireNonNull(JoinLowering.findInput(step, entry));
  }

  private static final class Builder {
    private final QueryContext context;
    private final Step probe;
    private final JoinLowering lowering;
    private final List<OperatorStage> stages = new ArrayList<>();
    private final double resultRowCount;
    private Select block;

    /** The columns and rows that the last stage outputs. */
    private List<Expression> columns;

    private double rowCount;

    /** The time that PostgreSQL would take for the work of {@code stages}, less their own. */
    private double savedSeconds;

    Builder(
        QueryContext context, Step step, Select original, FromEntry probeEntry, int chainIndex) {
      this.context = context;
      probe = getInput(step, probeEntry);
      resultRowCount = Math.max(1, step.rows().rowCount());
      lowering = new JoinLowering(context, step, original, probeEntry);
      columns = probeEntry.listColumns();
      rowCount = probe.rows().rowCount();
      savedSeconds = WorkFormulas.estimateInputSeconds(rowCount, columns.size());
      // The output takes the position of the first joined entry, which later entries may refer to.
      List<FromEntry> from = new ArrayList<>(original.from());
      int position =
          IntStream.range(0, from.size())
              .filter(index -> lowering.joinedAliases.contains(from.get(index).alias()))
              .findFirst()
              .orElseThrow();
      from.removeIf(entry -> lowering.joinedAliases.contains(entry.alias()));
      from.add(position, createChainEntry(chainIndex, List.of()));
      block = original.withFrom(from).withWhere(lowering.remainingConjuncts);
    }

    Optional<OperatorPipeline> buildPipeline() {
      boolean isPassThrough =
          !lowering.joins.isEmpty()
              && block.from().size() == 1
              && block.equals(Select.of(block.targets(), block.from(), List.of()))
              && !block.targets().isEmpty()
              && block.targets().stream().allMatch(Column.class::isInstance);
      for (int index = 0; index < lowering.joins.size(); index++) {
        List<Join> laterJoins = lowering.joins.subList(index + 1, lowering.joins.size());
        Set<Expression> neededColumns = listUsedColumns(block);
        for (Join later : laterJoins) {
          neededColumns.addAll(later.probeKeys());
          later.unequalPairs().forEach(pair -> neededColumns.add(pair.getFirst()));
        }
        addJoin(
            lowering.joins.get(index),
            isPassThrough && laterJoins.isEmpty() ? block.targets() : List.copyOf(neededColumns));
      }
      if (block.from().size() == 1) {
        addAggregate();
      }
      if (!isPassThrough) {
        savedSeconds -= WorkFormulas.estimateInputSeconds(rowCount, columns.size());
      }
      if (stages.isEmpty() || (savedSeconds <= 0 && !context.isRandom())) {
        return Optional.empty();
      }
      return Optional.of(
          new OperatorPipeline(
              List.of(new Chain(probe, stages)),
              isPassThrough ? null : createResidual(),
              savedSeconds));
    }

    private void addJoin(Join join, List<Expression> neededColumns) {
      List<Expression> buildColumns = join.entry().listColumns();
      List<Expression> available = Expressions.concat(columns, buildColumns);
      List<Expression> outputs = neededColumns.stream().filter(available::contains).toList();
      if (outputs.isEmpty()) {
        outputs = List.of(columns.getFirst());
      }
      double buildRowCount = join.input().rows().rowCount();
      double outputRowCount = Math.max(1, rowCount * join.fanOut());
      savedSeconds +=
          WorkFormulas.estimateInputSeconds(buildRowCount, buildColumns.size())
              + WorkFormulas.estimateJoinSeconds(rowCount, buildRowCount, outputRowCount);
      addStage(
          new Operation.HashJoin(
              join.type(),
              findIndexes(join.probeKeys(), columns),
              findIndexes(join.buildKeys(), buildColumns),
              findIndexes(outputs, available),
              join.unequalPairs().stream()
                  .map(pair ->
                      new Operation.Inequality(
                          columns.indexOf(pair.getFirst()), buildColumns.indexOf(pair.getLast())))
                  .toList()),
          join.input(),
          outputs,
          outputs.stream().map(context.types::getType).toList(),
          buildRowCount,
          outputRowCount);
    }

    private void addAggregate() {
      ScalarLowering scalars = new ScalarLowering(context.types, columns);
      AggregateLowering aggregates = new AggregateLowering(context, ALIAS, scalars);
      Select residual = aggregates.splitAggregates(block).orElse(null);
      if (residual == null) {
        return;
      }
      List<Expression> groupColumns = List.copyOf(listUsedColumns(residual));
      Map<Expression, Scalar> computed = new LinkedHashMap<>();
      aggregates.computedColumns.forEach((scalar, column) -> computed.put(column, scalar));
      groupColumns.forEach(column ->
          scalars.coarsenColumn(column, residual).ifPresent(start -> computed.put(column, start)));
      List<Operation.Bound> bounds = aggregates.listBounds(residual, groupColumns);
      double groupCount = estimateGroupCount(groupColumns, computed);
      // Without group columns there is a row even for no input, which only a plain aggregate
      // absorbs.
      boolean isPlainAggregate =
          residual.where().isEmpty()
              && Objects.requireNonNull(residual.grouping()).keys().isEmpty()
              && !aggregates.partialColumns.isEmpty()
              && !Expressions.contains(
                  residual,
                  node ->
                      node instanceof Expression.Call call
                          && context.functions.isAggregate(call)
                          && Expressions.findFreeColumns(call).isEmpty());
      if ((groupColumns.isEmpty() && !isPlainAggregate)
          || (groupCount > rowCount / 2 && bounds.isEmpty() && !context.isRandom())) {
        return;
      }
      Set<AggregateLowering.Partial> partials = aggregates.partialColumns.keySet();
      if (!computed.isEmpty()) {
        Set<Expression> outputs = new LinkedHashSet<>(groupColumns);
        partials.stream()
            .map(AggregateLowering.Partial::argument)
            .filter(Objects::nonNull)
            .forEach(outputs::add);
        addCompute(List.copyOf(outputs), computed);
      }
      List<Operation.AggregateCall> calls =
          partials.stream()
              .map(partial ->
                  new Operation.AggregateCall(
                      partial.function(),
                      partial.argument() == null ? 0 : columns.indexOf(partial.argument())))
              .toList();
      savedSeconds += WorkFormulas.estimateAggregateSeconds(rowCount, groupCount, calls.size());
      block = residual;
      addStage(
          new Operation.Aggregate(findIndexes(groupColumns, columns), calls),
          null,
          Expressions.concat(groupColumns, List.copyOf(aggregates.partialColumns.values())),
          Stream.concat(
                  groupColumns.stream().map(context.types::getType),
                  partials.stream().map(aggregates::getType))
              .toList(),
          groupCount,
          groupCount);
      if (!bounds.isEmpty()) {
        double keptCount =
            block.limit() == null ? Math.min(groupCount, resultRowCount) : groupCount / 3;
        savedSeconds +=
            WorkFormulas.estimateAggregateSeconds(groupCount, groupCount - keptCount, 0);
        addStage(
            new Operation.RangeFilter(bounds),
            null,
            columns,
            stages.getLast().types(),
            0,
            keptCount);
      }
    }

    /**
     * Each further column counts with half the exponent of the one before, because columns are
     * often correlated. An aggregate that merges nothing costs little beside PostgreSQL's loading.
     */
    private double estimateGroupCount(
        List<Expression> groupColumns, Map<Expression, Scalar> computed) {
      double[] valueCounts =
          groupColumns.stream()
              .mapToDouble(column ->
                  Math.min(
                      lowering.getDistinctCount(column), getMaxValueCount(computed.get(column))))
              .sorted()
              .toArray();
      double groupCount = 1;
      for (double valueCount : valueCounts) {
        groupCount = Math.sqrt(groupCount) * valueCount;
      }
      return Math.min(rowCount, groupCount);
    }

    private static double getMaxValueCount(@Nullable Scalar scalar) {
      return scalar instanceof Scalar.PeriodStart start
          ? ASSUMED_YEAR_COUNT * (start.keepsMonth() ? 12 : 1)
          : Double.MAX_VALUE;
    }

    private void addCompute(List<Expression> outputs, Map<Expression, Scalar> computed) {
      List<Scalar> scalars =
          outputs.stream()
              .map(column ->
                  computed.getOrDefault(column, new Scalar.Column(columns.indexOf(column))))
              .toList();
      savedSeconds += WorkFormulas.estimateAggregateSeconds(rowCount, 0, computed.size());
      addStage(
          new Operation.Compute(scalars),
          null,
          outputs,
          outputs.stream()
              .map(column ->
                  columns.contains(column)
                      ? context.types.getType(column)
                      : ValueType.of("numeric"))
              .toList(),
          0,
          rowCount);
    }

    private void addStage(
        Operation operation,
        @Nullable Step build,
        List<Expression> outputs,
        List<ValueType> types,
        double buildRowCount,
        double outputRowCount) {
      double seconds =
          WorkFormulas.estimateOperatorSeconds(
              buildRowCount, rowCount, outputRowCount, outputs.size());
      // PostgreSQL would hash and spill as much, so this time does not count against the operator.
      double volumeSeconds =
          build == null
              ? 0
              : WorkFormulas.estimateJoinVolumeSeconds(
                  rowCount + buildRowCount,
                  build.getByteCount(),
                  stages.isEmpty() ? probe.getByteCount() : stages.getLast().work().byteCount());
      stages.add(
          new OperatorStage(
              operation,
              build,
              types,
              new Work(
                  outputRowCount,
                  outputRowCount * outputs.size() * VALUE_BYTES,
                  seconds + volumeSeconds)));
      savedSeconds -= seconds;
      columns = outputs;
      rowCount = outputRowCount;
    }

    private Select createResidual() {
      List<String> names = createColumnNames(columns.size());
      Map<Column, Expression> renamed = new HashMap<>();
      for (int index = 0; index < columns.size(); index++) {
        renamed.put((Column) columns.get(index), new Column(ALIAS, names.get(index)));
      }
      Select residual = Expressions.substitute(block, renamed);
      return residual.withFrom(
          Trees.mapList(
              residual.from(),
              entry ->
                  entry.alias().equals(ALIAS)
                      ? entry.withRelation(entry.relation(), names)
                      : entry));
    }

    private Set<Expression> listUsedColumns(Select select) {
      Set<Expression> used = new LinkedHashSet<>();
      Expressions.visit(
          select,
          node -> {
            if (node instanceof Column column
                && lowering.joinedAliases.contains(column.relation())) {
              used.add(column);
            }
          },
          _ -> {});
      return used;
    }

    private static List<Integer> findIndexes(
        List<? extends Expression> selected, List<Expression> available) {
      return selected.stream().map(available::indexOf).toList();
    }
  }
}
