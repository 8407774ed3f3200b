package io.crosswind.server.engine;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.plan.JavaFunction;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.engine.expression.ColumnReference;
import io.crosswind.server.engine.expression.ExpressionCompiler;
import io.crosswind.server.engine.expression.RowFilter;
import io.crosswind.server.engine.expression.VectorExpression;
import io.crosswind.server.engine.key.KeyColumn;
import io.crosswind.server.engine.operator.LimitOperator;
import io.crosswind.server.engine.operator.MapOperator;
import io.crosswind.server.engine.operator.RankAppender;
import io.crosswind.server.engine.operator.SampleSort;
import io.crosswind.server.engine.operator.TextRanks;
import io.crosswind.server.engine.operator.TopN;
import io.crosswind.server.engine.operator.WindowOperator;
import io.crosswind.server.engine.runtime.BatchSizes;
import io.crosswind.server.engine.runtime.Collations;
import io.crosswind.server.engine.runtime.OutputGate;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolScan;
import io.crosswind.server.engine.runtime.StageContext;
import io.crosswind.server.engine.window.WindowFunctions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compiles one stage's algebra. Each operator gets only the columns that it or its consumers read.
 */
final class RelationCompiler {
  static final Batch ONE_ROW = new Batch(1, List.of());

  private final StageContext context;
  private final OutputGate gate;
  private final SessionSettings settings;
  private final int postgresVersion;
  private final Collations collations;
  private final List<List<Spool>> inputs;
  private final Set<Integer> retainedInputs;
  private final VariableAllocator allocator;
  private final @Nullable Relation streamedOperator;

  /** Rows, and the variable in each of their columns. */
  record Rows(RowSource source, List<Variable> layout) {}

  private record SortInput(Rows rows, List<KeyColumn> keys) {}

  RelationCompiler(
      StageContext context,
      OutputGate gate,
      SessionSettings settings,
      int postgresVersion,
      Collations collations,
      List<List<Spool>> inputs,
      Relation root,
      boolean hasLargeOutput) {
    streamedOperator = hasLargeOutput ? Relations.skipRowwiseOperators(root) : null;
    this.context = context;
    this.gate = gate;
    this.settings = settings;
    this.postgresVersion = postgresVersion;
    this.collations = collations;
    this.inputs = inputs;
    retainedInputs = findRetainedInputs(root, collations);
    var maxId = new AtomicInteger();
    Relations.visit(
        root,
        operator ->
            Relations.listDefinedVariables(operator)
                .forEach(variable -> maxId.accumulateAndGet(variable.id(), Math::max)));
    allocator = new VariableAllocator(maxId.get() + 1);
  }

  /**
   * Returns a source of one column for each of {@code outputs}, which may be any expressions over
   * the columns of {@code relation}. {@code isOrdered} tells whether the consumer keeps row order.
   */
  RowSource compileRelation(Relation relation, List<? extends Scalar> outputs, boolean isOrdered) {
    Rows rows = compileOperator(relation, listVariables(outputs), isOrdered);
    if (rows.layout().equals(outputs)) {
      return rows.source();
    }
    return projectRows(rows.source(), createCompiler(rows.layout()).compileScalars(outputs));
  }

  StageContext getContext() {
    return context;
  }

  /** Returns whether the rows of {@code operator} are many, and leave the stage as they appear. */
  boolean isStreamed(Relation operator) {
    return operator.equals(streamedOperator);
  }

  OutputGate getGate() {
    return gate;
  }

  SessionSettings getSettings() {
    return settings;
  }

  /** Returns empty if Java orders values of {@code type} by itself. */
  Optional<TextRanks> createRanks(ValueType type) {
    return collations.isOrderKnown(type)
        ? Optional.empty()
        : Optional.of(new TextRanks(context, collations, type));
  }

  ExpressionCompiler createCompiler(List<Variable> layout) {
    return new ExpressionCompiler(layout, settings, postgresVersion);
  }

  /** Returns the distinct variables of some lists of expressions, in order of appearance. */
  @SafeVarargs
  static List<Variable> listVariables(Collection<? extends Scalar>... lists) {
    Set<Variable> variables = new LinkedHashSet<>();
    for (Collection<? extends Scalar> scalars : lists) {
      scalars.forEach(scalar -> Scalars.collectVariables(scalar, variables));
    }
    return List.copyOf(variables);
  }

  /**
   * Returns the inputs that are read twice, and all if a state that cannot be partitioned may make
   * the stage start again in the private PostgreSQL.
   */
  private static Set<Integer> findRetainedInputs(Relation root, Collations collations) {
    boolean mayRestart = Relations.contains(root, each -> hasUnspillableState(each, collations));
    Set<Integer> seen = new HashSet<>();
    Set<Integer> retained = new HashSet<>();
    Relations.visit(
        root,
        operator -> {
          if (operator instanceof Relation.Input input
              && (mayRestart || !seen.add(input.index()))) {
            retained.add(input.index());
          }
        });
    return retained;
  }

  /** DISTINCT ON, INTERSECT ALL and EXCEPT ALL become windows, and a sort may rank its text. */
  private static boolean hasUnspillableState(Relation operator, Collations collations) {
    return switch (operator) {
      case Relation.Window _, Relation.DistinctOn _ -> true;
      case Relation.SetOperation operation ->
          operation.operator() == Relation.SetOperator.INTERSECT_ALL
              || operation.operator() == Relation.SetOperator.EXCEPT_ALL;
      case Relation.Aggregate aggregate -> AggregateCompiler.hasUnboundedStates(aggregate);
      case Relation.Sort sort -> needsRanks(sort.order(), collations);
      case Relation.Limit limit -> needsRanks(limit.order(), collations);
      default -> false;
    };
  }

  private static boolean needsRanks(List<SortKey> order, Collations collations) {
    return order.stream().anyMatch(key -> !collations.isOrderKnown(key.variable().type()));
  }

  /** The result has at least the {@code required} columns. */
  private Rows compileOperator(Relation relation, List<Variable> required, boolean isOrdered) {
    return switch (relation) {
      case Relation.Input(int index, var columns) -> {
        RowSource scan =
            new SpoolScan(
                context,
                inputs.get(index),
                isOrdered && inputs.get(index).size() == 1,
                retainedInputs.contains(index) ? List.of() : context.getFlow().getLeases(index));
        // A producer without columns has one of NULLs.
        yield new Rows(columns.isEmpty() ? projectRows(scan, List.of()) : scan, columns);
      }
      case Relation.Values values ->
          new Rows(sink -> produceValues(values, sink), values.columns());
      case Relation.Filter filter -> compileFilter(filter, required, isOrdered);
      case Relation.Project project -> {
        List<Assignment> used =
            project.assignments().stream()
                .filter(assignment -> required.contains(assignment.variable()))
                .toList();
        yield new Rows(
            compileRelation(
                project.input(), used.stream().map(Assignment::value).toList(), isOrdered),
            used.stream().map(Assignment::variable).toList());
      }
      case Relation.Join join -> new Rows(JoinCompiler.compileJoin(this, join, required), required);
      case Relation.Aggregate aggregate ->
          new AggregateCompiler(this, aggregate, allocator).compileAggregate();
      case Relation.Window window -> compileWindow(window, required);
      case Relation.DistinctOn distinct ->
          compileOperator(OperatorLowering.lowerDistinctOn(distinct, allocator), required, false);
      case Relation.Sort sort -> compileSort(sort.input(), sort.order(), required, Long.MAX_VALUE);
      case Relation.Limit limit -> {
        long offset = parseCount(limit.offset(), 0);
        long count = parseCount(limit.count(), Long.MAX_VALUE);
        Rows rows =
            limit.order().isEmpty()
                ? compileOperator(limit.input(), required, true)
                : compileSort(
                    limit.input(), limit.order(), required, LongMath.saturatedAdd(offset, count));
        yield new Rows(new LimitOperator(rows.source(), offset, count), rows.layout());
      }
      case Relation.SetOperation operation ->
          operation.operator() == Relation.SetOperator.UNION_ALL
              ? compileUnion(operation, required)
              : compileOperator(
                  OperatorLowering.lowerSetOperation(operation, allocator), required, false);
      default -> throw new IllegalArgumentException("Java cannot evaluate " + relation);
    };
  }

  private Rows compileFilter(Relation.Filter filter, List<Variable> required, boolean isOrdered) {
    Rows rows =
        compileOperator(
            filter.input(), listVariables(required, List.of(filter.condition())), isOrdered);
    ExpressionCompiler compiler = createCompiler(rows.layout());
    RowFilter condition = compiler.compileFilter(Scalars.listConjuncts(filter.condition()));
    List<Integer> columns = required.stream().map(compiler::findColumn).toList();
    return new Rows(
        new MapOperator(
            rows.source(),
            batch -> {
              int[] selected = condition.selectRows(batch);
              return batch.selectColumns(columns).filterRows(selected, selected.length);
            }),
        required);
  }

  /** The consumer reads at most {@code maxRowCount} rows. */
  private Rows compileSort(
      Relation input, List<SortKey> order, List<Variable> required, long maxRowCount) {
    List<Variable> layout = listVariables(required, Lists.transform(order, SortKey::variable));
    RowSource rows = compileRelation(input, layout, false);
    boolean isTopN = maxRowCount <= TopN.MAX_COUNT;
    List<SortKey> knownOrder =
        order.stream().takeWhile(key -> collations.isOrderKnown(key.variable().type())).toList();
    if (isTopN && !knownOrder.isEmpty() && knownOrder.size() < order.size()) {
      rows =
          gate.holdUntilEnd(
              new TopN(
                  context,
                  rows,
                  rankText(new Rows(rows, layout), List.of(), knownOrder).keys(),
                  (int) maxRowCount,
                  true));
    }
    SortInput sortInput = rankText(new Rows(rows, layout), List.of(), order);
    RowSource unsorted = sortInput.rows().source();
    return new Rows(
        isTopN
            ? gate.holdUntilEnd(
                new TopN(context, unsorted, sortInput.keys(), (int) maxRowCount, false))
            : new SampleSort(context, unsorted, sortInput.keys()),
        sortInput.rows().layout());
  }

  private Rows compileWindow(Relation.Window window, List<Variable> required) {
    List<Variable> results = window.calls().stream().map(WindowCall::variable).toList();
    List<Variable> layout =
        listVariables(
            required.stream().filter(variable -> !results.contains(variable)).toList(),
            Relations.listUsedVariables(window));
    ExpressionCompiler compiler = createCompiler(layout);
    List<KeyColumn> partitionKeys =
        window.partitionKeys().stream()
            .map(key -> new KeyColumn(compiler.findColumn(key), VectorType.of(key.type())))
            .toList();
    SortInput input =
        rankText(
            new Rows(compileRelation(window.input(), layout, false), layout),
            partitionKeys,
            window.order().stream()
                .filter(key -> !window.partitionKeys().contains(key.variable()))
                .toList());
    return new Rows(
        new WindowOperator(
            context,
            input.rows().source(),
            partitionKeys,
            input.keys(),
            window.calls().stream()
                .map(call -> WindowFunctions.compileCall(call, window.getFrame(call), compiler))
                .toList(),
            gate.createHold()),
        listVariables(input.rows().layout(), results));
  }

  private Rows compileUnion(Relation.SetOperation union, List<Variable> required) {
    List<RowSource> sources =
        union.inputs().stream()
            .map(input ->
                compileRelation(
                    input,
                    required.stream()
                        .map(column -> input.columns().get(union.columns().indexOf(column)))
                        .toList(),
                    false))
            .toList();
    return new Rows(sink -> sources.forEach(source -> source.produceRows(sink)), required);
  }

  private void produceValues(Relation.Values values, Consumer<Batch> sink) {
    ExpressionCompiler compiler = createCompiler(List.of());
    for (List<List<Scalar>> rows :
        Lists.partition(values.rows(), BatchSizes.computeMaxRowCount(0))) {
      context.runTask(
          rows.size(),
          () ->
              sink.accept(
                  Batch.concatenate(
                      rows.stream()
                          .map(row -> evaluateExpressions(compiler.compileScalars(row), ONE_ROW))
                          .toList())));
    }
  }

  /** Replaces each key whose order only PostgreSQL knows by a further column of its ranks. */
  private SortInput rankText(Rows rows, List<KeyColumn> partitionKeys, List<SortKey> order) {
    List<KeyColumn> leadingKeys = new ArrayList<>(partitionKeys);
    List<Variable> layout = new ArrayList<>(rows.layout());
    List<KeyColumn> keys = new ArrayList<>();
    List<Integer> textColumns = new ArrayList<>();
    List<TextRanks> ranks = new ArrayList<>();
    for (SortKey key : order) {
      int column = createCompiler(layout).findColumn(key.variable());
      Optional<TextRanks> keyRanks = createRanks(key.variable().type());
      if (keyRanks.isPresent()) {
        textColumns.add(column);
        ranks.add(keyRanks.get());
        column = layout.size();
        layout.add(allocator.createVariable(ValueType.of("bigint")));
      }
      keys.add(
          new KeyColumn(
              column,
              VectorType.of(layout.get(column).type()),
              key.isDescending(),
              key.areNullsFirst()));
      if (ranks.isEmpty()) {
        leadingKeys.add(keys.getLast());
      }
    }
    return new SortInput(
        ranks.isEmpty()
            ? rows
            : new Rows(
                gate.holdUntilEnd(
                    new RankAppender(context, rows.source(), leadingKeys, textColumns, ranks)),
                layout),
        keys);
  }

  static RowSource projectRows(RowSource source, List<VectorExpression> expressions) {
    return new MapOperator(
        source,
        batch -> evaluateExpressions(expressions, batch),
        (int)
            expressions.stream()
                .filter(expression -> !(expression instanceof ColumnReference))
                .count());
  }

  static Batch evaluateExpressions(List<VectorExpression> expressions, Batch batch) {
    List<ColumnVector> vectors = new ArrayList<>(expressions.size());
    for (VectorExpression expression : expressions) {
      vectors.add(expression.evaluate(batch));
    }
    return new Batch(batch.rowCount(), vectors);
  }

  private static long parseCount(Scalar constant, long valueOfNull) {
    String text = JavaFunction.getConstantText(constant);
    return text.isEmpty() ? valueOfNull : Long.parseLong(text);
  }
}
