package io.crosswind.planner.physical;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Splits aggregate calls into partial calls, calls that merge those, and a final expression. */
final class AggregateSplitter {
  private static final Set<String> SELF_MERGING_AGGREGATES =
      Set.of("min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or");
  private static final Constant ZERO = new Constant("0", Types.NUMERIC);

  private final VariableAllocator allocator;
  private final List<AggregateCall> partialCalls = new ArrayList<>();
  private final List<AggregateCall> mergeCalls = new ArrayList<>();
  private final Map<List<Object>, Variable> mergedValues = new HashMap<>();

  AggregateSplitter(VariableAllocator allocator) {
    this.allocator = allocator;
  }

  List<AggregateCall> listPartialCalls() {
    return partialCalls;
  }

  List<AggregateCall> listMergeCalls() {
    return mergeCalls;
  }

  /**
   * Returns the value of {@code call} over the merge calls, or empty if it has no exact split. The
   * parts of a DISTINCT call must have disjoint arguments.
   */
  Optional<Scalar> splitCall(AggregateCall call) {
    if (call.routine().schema() != null || !call.order().isEmpty() || call.isWithinGroup()) {
      return Optional.empty();
    }
    String name = call.routine().name();
    ValueType type = call.variable().type();
    if (name.equals("count")) {
      return Optional.of(Scalars.createCast(mergeCount(call), type));
    }
    if (call.arguments().size() != 1 || !Types.isTransportable(type)) {
      return Optional.empty();
    }
    Scalar argument = call.arguments().getFirst();
    boolean isExact = Types.isExactNumber(argument.type());
    return Optional.ofNullable(
        switch (name) {
          case "sum" ->
              Types.isOrderedScalar(type)
                  ? Scalars.createCast(mergeSum(call, argument), type)
                  : null;
          case "avg" -> mergeAverage(call, argument);
          case "variance", "var_samp", "var_pop" -> isExact ? mergeVariance(call, argument) : null;
          case "stddev", "stddev_samp", "stddev_pop" ->
              isExact ? computeDeviation(mergeVariance(call, argument)) : null;
          default ->
              SELF_MERGING_AGGREGATES.contains(name)
                  ? addPartialCall(call, name, List.of(argument), type, name, type)
                  : null;
        });
  }

  private Scalar mergeCount(AggregateCall call) {
    return new Coalesce(
        List.of(
            addPartialCall(call, "count", call.arguments(), Types.BIGINT, "sum", Types.NUMERIC),
            ZERO),
        Types.NUMERIC);
  }

  private Scalar mergeSum(AggregateCall call, Scalar argument) {
    ValueType partialType = getSumType(argument.type());
    return addPartialCall(
        call, "sum", List.of(argument), partialType, "sum", getSumType(partialType));
  }

  static ValueType getSumType(ValueType type) {
    if (type.equals(Types.BIGINT)) {
      return Types.NUMERIC;
    }
    return Types.isInteger(type) ? Types.BIGINT : Types.removeModifier(type);
  }

  /** PostgreSQL's own final functions divide the same sum by the count. */
  private Scalar mergeAverage(AggregateCall call, Scalar argument) {
    ValueType type = call.variable().type();
    if (type.equals(Types.NUMERIC)) {
      return computeNumeric("/", mergeSum(call, argument), mergeCount(call));
    }
    boolean isFloat = type.equals(Types.DOUBLE);
    Scalar sum = mergeSum(call, isFloat ? Scalars.createCast(argument, type) : argument);
    if (isFloat) {
      // avg starts from 0, and sum from its first value, which may be -0.
      sum =
          new Call(
              Routine.ofOperator("+", "float8pl", type.name(), type.name()),
              List.of(sum, new Constant("0", type)),
              type);
    }
    Scalar average =
        new Call(
            Routine.ofOperator(
                "/", isFloat ? "float8div" : "interval_div", type.name(), Types.DOUBLE.name()),
            List.of(sum, Scalars.createCast(mergeCount(call), Types.DOUBLE)),
            type);
    if (!isFloat) {
      return average;
    }
    // PostgreSQL's avg fails if the variance overflows, and so does an avg of the parts' averages.
    Scalar check = addPartialCall(call, "avg", List.of(argument), type, "avg", type);
    return new Case(
        List.of(new Scalar.NullTest(check, true)),
        List.of(new Constant(null, type), average),
        type);
  }

  /**
   * Repeats the arithmetic of PostgreSQL's final function for exact types, with the same scales.
   */
  private Scalar mergeVariance(AggregateCall call, Scalar argument) {
    Scalar value = Scalars.createCast(argument, Types.NUMERIC);
    Scalar count = mergeCount(call);
    Scalar sum = mergeSum(call, value);
    Scalar squareSum = mergeSum(call, computeNumeric("*", value, value));
    Scalar numerator =
        computeNumeric("-", computeNumeric("*", count, squareSum), computeNumeric("*", sum, sum));
    Scalar freedom =
        call.routine().name().endsWith("_pop")
            ? count
            : computeNumeric("-", count, new Constant("1", Types.NUMERIC));
    return new Case(
        List.of(
            new Comparison(Comparator.LESS_OR_EQUAL, freedom, ZERO),
            new Comparison(Comparator.EQUAL, numerator, ZERO)),
        List.of(
            new Constant(null, Types.NUMERIC),
            ZERO,
            computeNumeric("/", numerator, computeNumeric("*", count, freedom))),
        Types.NUMERIC);
  }

  /** The aggregate rounds to the variance's scale. The extra digits rule out double rounding. */
  private static Scalar computeDeviation(Scalar variance) {
    Scalar scale =
        new Coalesce(
            List.of(createCall("scale", Types.INTEGER, variance), new Constant("0", Types.INTEGER)),
            Types.INTEGER);
    Scalar extendedScale =
        new Call(
            Routine.ofOperator("*", "int4mul", "integer", "integer"),
            List.of(
                new Constant("3", Types.INTEGER),
                createCall("length", Types.INTEGER, Scalars.createCast(variance, Types.TEXT))),
            Types.INTEGER);
    return createCall(
        "round",
        Types.NUMERIC,
        createCall(
            "sqrt", Types.NUMERIC, createCall("round", Types.NUMERIC, variance, extendedScale)),
        scale);
  }

  private static Scalar createCall(String name, ValueType type, Scalar... arguments) {
    return new Call(createRoutine(name, List.of(arguments)), List.of(arguments), type);
  }

  private static Routine createRoutine(String name, List<? extends Scalar> arguments) {
    return Routine.ofFunction(
        name,
        arguments.stream().map(each -> Types.getBaseName(each.type())).toArray(String[]::new));
  }

  static Scalar computeNumeric(String symbol, Scalar left, Scalar right) {
    String implementation =
        switch (symbol) {
          case "+" -> "numeric_add";
          case "*" -> "numeric_mul";
          case "-" -> "numeric_sub";
          default -> "numeric_div";
        };
    return new Call(
        Routine.ofOperator(symbol, implementation, "numeric", "numeric"),
        List.of(left, right),
        Types.NUMERIC);
  }

  /** Returns the merged value of a partial call with the filter of {@code call}. */
  private Variable addPartialCall(
      AggregateCall call,
      String name,
      List<Scalar> arguments,
      ValueType partialType,
      String mergeName,
      ValueType mergedType) {
    return mergedValues.computeIfAbsent(
        List.of(name, arguments, Optional.ofNullable(call.filter()), call.isDistinct()),
        _ -> {
          Variable partial = allocator.createVariable(partialType);
          Variable merged = allocator.createVariable(mergedType);
          partialCalls.add(
              new AggregateCall(
                  partial,
                  createRoutine(name, arguments),
                  arguments,
                  call.isDistinct(),
                  List.of(),
                  false,
                  call.filter()));
          mergeCalls.add(
              AggregateCall.of(merged, createRoutine(mergeName, List.of(partial)), partial));
          return merged;
        });
  }
}
