package io.crosswind.server.engine;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.SortKey;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.schema.VectorType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Random operator trees whose rows are fully determined, over inputs with {@link #COLUMN_TYPES}.
 */
final class RandomRelations {
  /** The first column is the join key, whose values grow with the input. */
  static final List<String> COLUMN_TYPES =
      List.of(
          "integer",
          "smallint",
          "bigint",
          "numeric",
          "text",
          "character(3)",
          "date",
          "timestamp with time zone",
          "interval",
          "double precision",
          "boolean");

  private static final ValueType BIGINT = ValueType.of("bigint");
  private static final Map<String, String> SUM_TYPES =
      Map.of(
          "smallint",
          "bigint",
          "integer",
          "bigint",
          "bigint",
          "numeric",
          "numeric",
          "numeric",
          "interval",
          "interval");

  private final Random random;
  private final RandomValues values;
  private final boolean isLarge;
  private final VariableAllocator allocator = new VariableAllocator(1);

  /** If {@code isLarge}, every join and window has the first column as a key. */
  RandomRelations(Random random, boolean isLarge) {
    this.random = random;
    values = new RandomValues(random);
    this.isLarge = isLarge;
  }

  /** The first column of the result is an integer. */
  Relation createRelation(int depth) {
    if (depth == 0) {
      return new Relation.Input(
          random.nextInt(3),
          COLUMN_TYPES.stream().map(type -> allocator.createVariable(ValueType.of(type))).toList());
    }
    Relation input = createRelation(depth - 1);
    List<Variable> columns = input.columns();
    return switch (random.nextInt(11)) {
      case 0 -> new Relation.Filter(input, createCondition(columns, columns, 2));
      case 1 ->
          Relations.extend(input, List.of(createAssignment(columns), createAssignment(columns)));
      case 2, 3, 4 -> createJoin(input, createRelation(random.nextInt(depth)));
      case 5, 6 -> createAggregate(input);
      case 7 -> createWindow(input);
      case 8 -> createSetOperation(input, createRelation(0));
      case 9 -> createDistinctOn(input);
      default ->
          new Relation.Limit(
              input,
              createTotalOrder(columns),
              Scalar.Constant.ofBigint(random.nextInt(3)),
              Scalar.Constant.ofBigint(random.nextInt(isLarge ? 40_000 : 30)),
              false);
    };
  }

  List<SortKey> createTotalOrder(List<Variable> columns) {
    List<Variable> shuffled = new ArrayList<>(columns);
    Collections.shuffle(shuffled, random);
    return shuffled.stream()
        .map(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
        .toList();
  }

  private Relation createJoin(Relation left, Relation right) {
    Relation.JoinKind kind = values.pickElement(List.of(Relation.JoinKind.values()));
    List<Scalar> conjuncts = new ArrayList<>();
    if (isLarge || kind == Relation.JoinKind.FULL || random.nextInt(4) > 0) {
      conjuncts.add(
          new Scalar.Comparison(
              Scalar.Comparator.EQUAL, left.columns().getFirst(), right.columns().getFirst()));
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      conjuncts.add(createCondition(right.columns(), left.columns(), random.nextInt(2)));
    }
    Relation join = new Relation.Join(kind, left, right, Scalars.conjoin(conjuncts));
    return Relations.project(join, pickColumns(join.columns(), 8, true));
  }

  private Relation createAggregate(Relation input) {
    List<Variable> columns = input.columns();
    List<Variable> keys = pickColumns(columns, 3, random.nextBoolean());
    List<List<Variable>> sets = new ArrayList<>();
    List<AggregateCall> calls = new ArrayList<>();
    if (!keys.isEmpty() && random.nextInt(4) == 0) {
      sets.addAll(List.of(keys, pickColumns(keys, 2, false), List.of()));
      calls.add(
          AggregateCall.of(
              createVariable("integer"), Routine.GROUPING, keys.toArray(Scalar[]::new)));
    }
    for (int count = random.nextInt(keys.isEmpty() ? 1 : 0, 5); count > 0; count--) {
      calls.add(
          random.nextInt(6) == 0
              ? createPercentile(columns)
              : createAggregateCall(columns, random.nextInt(4) == 0));
    }
    Relation aggregate = new Relation.Aggregate(input, keys, sets, calls);
    if (aggregate.columns().getFirst().equals(columns.getFirst())) {
      return aggregate;
    }
    List<Assignment> assignments =
        new ArrayList<>(
            List.of(
                new Assignment(
                    createVariable("integer"),
                    new Scalar.Constant(isLarge ? null : "1", ValueType.of("integer")))));
    aggregate.columns().forEach(column -> assignments.add(new Assignment(column, column)));
    return new Relation.Project(aggregate, assignments, false);
  }

  private AggregateCall createAggregateCall(List<Variable> columns, boolean isDistinct) {
    Variable argument = values.pickElement(columns);
    String type = VectorType.removeModifier(argument.type().name());
    String name =
        values.pickElement(
            SUM_TYPES.containsKey(type)
                ? List.of("sum", "sum", "count", "min", "max")
                : List.of("count", "min", "max"));
    // Averages can be equal and differ in their text, so they stay out of further operators' keys.
    ValueType resultType =
        name.equals("count")
            ? BIGINT
            : name.equals("sum") ? ValueType.of(SUM_TYPES.get(type)) : argument.type();
    if (type.equals("boolean") && !name.equals("count")) {
      name = name.equals("min") ? "bool_and" : "bool_or";
    }
    boolean countsRows = name.equals("count") && !isDistinct && random.nextBoolean();
    return new AggregateCall(
        allocator.createVariable(resultType),
        Routine.ofFunction(name, type),
        countsRows ? List.of() : List.of(argument),
        isDistinct,
        List.of(),
        false,
        random.nextInt(4) == 0 ? createCondition(columns, columns, 0) : null);
  }

  private AggregateCall createPercentile(List<Variable> columns) {
    Variable argument = values.pickElement(columns);
    boolean isContinuous = argument.type().name().equals("double precision");
    return new AggregateCall(
        allocator.createVariable(argument.type()),
        Routine.ofFunction(isContinuous ? "percentile_cont" : "percentile_disc"),
        List.of(
            Scalars.createCast(
                new Scalar.Constant(
                    values.pickElement(List.of("0", "0.5", "0.95", "1")), ValueType.of("numeric")),
                ValueType.of("double precision"))),
        false,
        List.of(new SortKey(argument, random.nextBoolean(), random.nextBoolean())),
        true,
        null);
  }

  private Relation createWindow(Relation input) {
    List<Variable> columns = input.columns();
    boolean isTotalOrder = random.nextBoolean();
    List<WindowCall> calls = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      Variable value = values.pickElement(columns);
      String name =
          values.pickElement(
              isTotalOrder
                  ? List.of(
                      "row_number", "ntile", "lag", "lead", "first_value", "last_value", "", "")
                  : List.of("rank", "dense_rank", "percent_rank", "cume_dist", ""));
      var number =
          new Scalar.Constant(Integer.toString(random.nextInt(1, 4)), ValueType.of("integer"));
      calls.add(
          switch (name) {
            case "" -> {
              AggregateCall call = createAggregateCall(columns, false);
              yield new WindowCall(
                  call.variable(),
                  call.routine(),
                  call.arguments(),
                  Relations.contains(input, Relation.Aggregate.class::isInstance)
                      ? null
                      : call.filter());
            }
            case "ntile" ->
                new WindowCall(
                    createVariable("integer"), Routine.ofFunction(name), List.of(number), null);
            case "lag", "lead", "first_value", "last_value" ->
                new WindowCall(
                    allocator.createVariable(value.type()),
                    Routine.ofFunction(name),
                    List.<Scalar>of(value, number, value)
                        .subList(0, name.contains("_") ? 1 : random.nextInt(1, 4)),
                    null);
            default ->
                new WindowCall(
                    createVariable(
                        name.equals("percent_rank") || name.equals("cume_dist")
                            ? "double precision"
                            : "bigint"),
                    Routine.ofFunction(name),
                    List.of(),
                    null);
          });
    }
    return new Relation.Window(
        input,
        pickColumns(columns, 2, isLarge),
        createTotalOrder(isTotalOrder ? columns : pickColumns(columns, 2, false)),
        createFrame(isTotalOrder && random.nextBoolean()),
        calls);
  }

  private WindowFrame createFrame(boolean countsRows) {
    List<WindowFrame.BoundKind> kinds =
        Stream.of(WindowFrame.BoundKind.values())
            .filter(kind -> countsRows || !hasOffset(kind))
            .toList();
    int start = random.nextInt(kinds.size() - 1);
    return new WindowFrame(
        countsRows ? WindowFrame.Unit.ROWS : WindowFrame.Unit.RANGE,
        createBound(kinds.get(start)),
        createBound(kinds.get(random.nextInt(Math.max(1, start), kinds.size()))),
        WindowFrame.Exclusion.NO_OTHERS);
  }

  private WindowFrame.Bound createBound(WindowFrame.BoundKind kind) {
    return new WindowFrame.Bound(
        kind, hasOffset(kind) ? Scalar.Constant.ofBigint(random.nextInt(5)) : null);
  }

  private static boolean hasOffset(WindowFrame.BoundKind kind) {
    return kind == WindowFrame.BoundKind.PRECEDING || kind == WindowFrame.BoundKind.FOLLOWING;
  }

  private Relation createDistinctOn(Relation input) {
    List<SortKey> order =
        new ArrayList<>(createTotalOrder(input.columns().subList(1, input.columns().size())));
    order.addFirst(new SortKey(input.columns().getFirst(), false, false));
    return new Relation.DistinctOn(
        input, order.stream().limit(random.nextInt(1, 3)).map(SortKey::variable).toList(), order);
  }

  private Relation createSetOperation(Relation left, Relation right) {
    List<Variable> leftColumns = pickColumns(left.columns(), 2, true);
    List<Assignment> rightColumns =
        leftColumns.stream()
            .map(column ->
                new Assignment(
                    allocator.createVariable(column.type()),
                    findColumn(right.columns(), column.type())
                        .orElse(new Scalar.Constant(null, column.type()))))
            .toList();
    return new Relation.SetOperation(
        values.pickElement(List.of(Relation.SetOperator.values())),
        List.of(
            Relations.project(left, leftColumns), new Relation.Project(right, rightColumns, false)),
        leftColumns.stream().map(column -> allocator.createVariable(column.type())).toList());
  }

  private Assignment createAssignment(List<Variable> columns) {
    Variable column = values.pickElement(columns);
    var nothing = new Scalar.Constant(null, column.type());
    Scalar other = findColumn(columns.reversed(), column.type()).orElseThrow();
    Scalar value =
        switch (random.nextInt(3)) {
          case 0 -> createCondition(columns, columns, 2);
          case 1 -> new Scalar.Coalesce(List.of(nothing, column, other), column.type());
          default ->
              new Scalar.Case(
                  List.of(
                      createCondition(columns, columns, 0), createCondition(columns, columns, 1)),
                  List.of(column, nothing, other),
                  column.type());
        };
    return new Assignment(allocator.createVariable(value.type()), value);
  }

  private Scalar createCondition(List<Variable> first, List<Variable> second, int depth) {
    if (depth > 0) {
      List<Scalar> operands =
          List.of(createCondition(first, second, depth - 1), createCondition(second, first, 0));
      return values.pickElement(
          List.of(
              new Scalar.And(operands),
              new Scalar.Or(operands),
              new Scalar.Not(operands.getFirst())));
    }
    Variable column = values.pickElement(first);
    Optional<Scalar> other =
        findColumn(second.reversed(), column.type()).filter(candidate -> !candidate.equals(column));
    if (other.isEmpty()) {
      return new Scalar.NullTest(column, random.nextInt(4) == 0);
    }
    return new Scalar.Comparison(
        values.pickElement(List.of(Scalar.Comparator.values())), column, other.get());
  }

  private static Optional<Scalar> findColumn(List<Variable> columns, ValueType type) {
    return columns.stream()
        .filter(column -> column.type().equals(type))
        .map(Scalar.class::cast)
        .findFirst();
  }

  private List<Variable> pickColumns(
      List<Variable> columns, int maxCount, boolean startsWithFirst) {
    Set<Variable> picked = new LinkedHashSet<>(columns.subList(0, startsWithFirst ? 1 : 0));
    for (int count = random.nextInt(maxCount + 1); count > 0; count--) {
      picked.add(values.pickElement(columns));
    }
    return List.copyOf(picked);
  }

  private Variable createVariable(String type) {
    return allocator.createVariable(ValueType.of(type));
  }
}
