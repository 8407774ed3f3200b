package io.crosswind.server.engine;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.plan.JavaAggregate;
import io.crosswind.planner.plan.JavaFunction;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.engine.aggregate.Accumulator;
import io.crosswind.server.engine.aggregate.Accumulators;
import io.crosswind.server.engine.aggregate.AggregateInput;
import io.crosswind.server.engine.expression.ExpressionCompiler;
import io.crosswind.server.engine.expression.RowFilter;
import io.crosswind.server.engine.expression.VectorExpression;
import io.crosswind.server.engine.operator.HashAggregation;
import io.crosswind.server.engine.operator.TextRanks;
import io.crosswind.server.engine.runtime.RowSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles one aggregate. With grouping sets, each row is repeated for each set, with NULL in the
 * keys that the set lacks and with the set's index as a further key.
 */
final class AggregateCompiler {
  private final RelationCompiler compiler;
  private final Relation.Aggregate aggregate;
  private final VariableAllocator allocator;
  private final List<Supplier<Accumulator>> factories = new ArrayList<>();
  private final List<AggregateInput> plainInputs = new ArrayList<>();
  private final Map<DistinctKey, HashAggregation.DistinctArgument> distinctArguments =
      new LinkedHashMap<>();

  private record DistinctKey(Scalar argument, @Nullable Scalar filter, boolean isRanked) {}

  AggregateCompiler(
      RelationCompiler compiler, Relation.Aggregate aggregate, VariableAllocator allocator) {
    this.compiler = compiler;
    this.aggregate = aggregate;
    this.allocator = allocator;
  }

  /** Returns whether a group's state grows with its values, and so can exceed the memory. */
  static boolean hasUnboundedStates(Relation.Aggregate aggregate) {
    return aggregate.calls().stream()
        .anyMatch(
            call -> call.isWithinGroup() || VectorType.of(call.variable().type()).isTextual());
  }

  RelationCompiler.Rows compileAggregate() {
    List<List<Variable>> sets =
        aggregate.groupingSets().isEmpty() ? List.of(aggregate.keys()) : aggregate.groupingSets();
    Variable setIndex = allocator.createVariable(ValueType.of("bigint"));
    List<Variable> keys = new ArrayList<>(aggregate.keys());
    List<Variable> inputLayout =
        RelationCompiler.listVariables(keys, Relations.listUsedVariables(aggregate));
    RowSource input = compiler.compileRelation(aggregate.input(), inputLayout, false);
    if (!aggregate.groupingSets().isEmpty()) {
      keys.add(setIndex);
      input = repeatRows(input, inputLayout, sets);
      // Arguments read the keys as they were, in the columns after the keys.
      inputLayout =
          Stream.concat(
                  keys.stream().map(key -> allocator.createVariable(key.type())),
                  inputLayout.stream())
              .toList();
    }

    List<Variable> layout = new ArrayList<>(keys);
    List<Assignment> groupingCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      JavaAggregate function = JavaAggregate.resolveRoutine(call.routine()).orElseThrow();
      if (function == JavaAggregate.GROUPING) {
        groupingCalls.add(new Assignment(call.variable(), computeGrouping(call, sets, setIndex)));
      } else {
        addCall(function, call, compiler.createCompiler(inputLayout));
        layout.add(call.variable());
      }
    }
    RowSource groups =
        new HashAggregation(
            compiler.getContext(),
            input,
            keys.stream().map(key -> VectorType.of(key.type())).toList(),
            factories,
            plainInputs,
            List.copyOf(distinctArguments.values()),
            createRequiredGroups(sets));
    if (hasUnboundedStates(aggregate)) {
      groups = compiler.getGate().holdUntilEnd(groups);
    }
    if (groupingCalls.isEmpty()) {
      return new RelationCompiler.Rows(groups, layout);
    }
    List<Scalar> columns =
        Stream.<Scalar>concat(layout.stream(), groupingCalls.stream().map(Assignment::value))
            .toList();
    return new RelationCompiler.Rows(
        RelationCompiler.projectRows(
            groups, compiler.createCompiler(layout).compileScalars(columns)),
        Stream.concat(layout.stream(), groupingCalls.stream().map(Assignment::variable)).toList());
  }

  private void addCall(JavaAggregate function, AggregateCall call, ExpressionCompiler expressions) {
    int index = factories.size();
    Scalar argument;
    TextRanks ranks = null;
    if (call.isWithinGroup()) {
      argument = call.order().getFirst().variable();
      double fraction =
          Double.parseDouble(JavaFunction.getConstantText(call.arguments().getFirst()));
      factories.add(
          Accumulators.createPercentileFactory(
              function == JavaAggregate.PERCENTILE_CONT, fraction, call.order().getFirst()));
    } else {
      argument = call.arguments().isEmpty() ? Scalar.Constant.TRUE : call.arguments().getFirst();
      if (function == JavaAggregate.MIN || function == JavaAggregate.MAX) {
        ranks = compiler.createRanks(argument.type()).orElse(null);
      }
      factories.add(
          Accumulators.createFactory(
              function,
              ranks == null ? argument.type() : ValueType.of("bigint"),
              call.variable().type(),
              compiler.getSettings()));
    }

    RowFilter filter =
        call.filter() == null
            ? null
            : expressions.compileFilter(Scalars.listConjuncts(call.filter()));
    if (call.isDistinct() || ranks != null) {
      var distinct =
          new HashAggregation.DistinctArgument(
              expressions.compileScalar(argument),
              VectorType.of(argument.type()),
              filter,
              ranks,
              new ArrayList<>());
      distinctArguments
          .computeIfAbsent(new DistinctKey(argument, call.filter(), ranks != null), _ -> distinct)
          .accumulatorIndexes()
          .add(index);
    } else {
      plainInputs.add(new AggregateInput(index, expressions.compileScalar(argument), filter));
    }
  }

  private RowSource repeatRows(RowSource input, List<Variable> layout, List<List<Variable>> sets) {
    List<List<VectorExpression>> keysBySet =
        IntStream.range(0, sets.size())
            .mapToObj(
                index -> compiler.createCompiler(layout).compileScalars(listKeyValues(sets, index)))
            .toList();
    return sink ->
        input.produceRows(batch -> {
          for (List<VectorExpression> keys : keysBySet) {
            compiler.getContext().checkProgress();
            sink.accept(
                RelationCompiler.evaluateExpressions(keys, batch).appendColumns(batch.vectors()));
          }
        });
  }

  private List<Scalar> listKeyValues(List<List<Variable>> sets, int index) {
    List<Scalar> values = new ArrayList<>();
    aggregate
        .keys()
        .forEach(key ->
            values.add(
                sets.get(index).contains(key) ? key : new Scalar.Constant(null, key.type())));
    if (!aggregate.groupingSets().isEmpty()) {
      values.add(Scalar.Constant.ofBigint(index));
    }
    return values;
  }

  /** An empty grouping set yields a row even without input. */
  private @Nullable Batch createRequiredGroups(List<List<Variable>> sets) {
    List<Batch> groups =
        IntStream.range(0, sets.size())
            .filter(index -> sets.get(index).isEmpty())
            .mapToObj(index ->
                RelationCompiler.evaluateExpressions(
                    compiler.createCompiler(List.of()).compileScalars(listKeyValues(sets, index)),
                    RelationCompiler.ONE_ROW))
            .toList();
    return groups.isEmpty() ? null : Batch.concatenate(groups);
  }

  /** Returns one bit for each argument, which is set if the row's grouping set lacks it. */
  private static Scalar computeGrouping(
      AggregateCall call, List<List<Variable>> sets, Variable setIndex) {
    List<Scalar> conditions = new ArrayList<>();
    List<Scalar> results = new ArrayList<>();
    for (List<Variable> set : sets) {
      long bits = 0;
      for (Scalar argument : call.arguments()) {
        bits = 2 * bits + (set.contains(argument) ? 0 : 1);
      }
      conditions.add(
          new Scalar.Comparison(
              Scalar.Comparator.EQUAL, setIndex, Scalar.Constant.ofBigint(results.size())));
      results.add(Scalar.Constant.ofBigint(bits));
    }
    return new Scalar.Case(conditions.subList(0, sets.size() - 1), results, call.variable().type());
  }
}
