package io.crosswind.planner.dataflow;

import io.crosswind.planner.algebra.AggregateCall;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Comparator;
import io.crosswind.planner.algebra.Scalar.Comparison;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.WindowCall;
import io.crosswind.planner.algebra.WindowFrame;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.plan.JavaFunction;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Raises the error of a row only after the row has left every barrier. A flag is an integer column
 * that holds the number of the row's error, or 0 or NULL. It passes through the operators of a
 * normalized query, as its maximum through aggregates, up to a check at a node. See
 * journal/errors-of-hidden-rows.md.
 */
public final class ErrorFlags {
  private static final Constant NO_ERROR = createNumber(0);
  private static final Routine MAXIMUM = Routine.ofFunction("max", Types.INTEGER.name());
  private static final WindowFrame WHOLE_PARTITION =
      new WindowFrame(
          WindowFrame.Unit.ROWS,
          new WindowFrame.Bound(WindowFrame.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowFrame.Bound(WindowFrame.BoundKind.UNBOUNDED_FOLLOWING, null),
          WindowFrame.Exclusion.NO_OTHERS);

  /**
   * @param errors by their numbers
   * @param isRequired whether a flagged row holds a substitute value. Any other flag reports a row
   *     whose values are exact, so it is omitted where it would prevent an index search.
   */
  private record Flag(Variable column, SortedMap<Integer, QueryError> errors, boolean isRequired) {}

  /** A subtree whose columns are the original ones and those of {@code flags}. */
  private record Flagged(Relation relation, List<Flag> flags) {}

  private final VariableAllocator allocator;
  private final GuardFlags guards;
  private final Map<Variable, Flag> projectedFlags = new HashMap<>();
  private int errorCount;

  public ErrorFlags(GuardFlags guards, VariableAllocator allocator) {
    this.guards = guards;
    this.allocator = allocator;
    errorCount = guards.getErrorCount();
  }

  /** Returns a call that raises {@code error} if {@code violation} is true, and is else false. */
  public static Scalar createCheck(Scalar violation, QueryError error) {
    return new Call(
        JavaFunction.CHECK_ROUTINE,
        List.of(
            new Scalar.Coalesce(List.of(violation, Constant.FALSE), Types.BOOLEAN),
            new Constant(error.sqlState() + error.message(), Types.TEXT)),
        Types.BOOLEAN);
  }

  /**
   * The barriers keep {@code checks} after the conditions of {@code input}, and before those of its
   * consumers. IS NOT NULL leaves the estimated row count unchanged.
   */
  public static Relation applyChecks(Relation input, List<Scalar> checks) {
    return checks.isEmpty()
        ? input
        : Limit.createBarrier(
            Relations.filter(
                input instanceof Scan || Relations.isBarrier(input)
                    ? input
                    : Limit.createBarrier(input),
                checks.stream().map(check -> new Scalar.NullTest(check, false)).toList()));
  }

  /** Returns a flag that only a node can evaluate. The caller adds it to a projection. */
  public Assignment createFlag(Map<Scalar, QueryError> errorsByViolation) {
    List<Scalar> conditions = new ArrayList<>(errorsByViolation.keySet());
    List<Scalar> numbers = new ArrayList<>();
    SortedMap<Integer, QueryError> errors = new TreeMap<>();
    for (QueryError error : errorsByViolation.values()) {
      errors.put(++errorCount, error);
      numbers.add(createNumber(errorCount));
    }
    // No source has the routine, and this call never raises its error.
    conditions.add(createCheck(conditions.getLast(), errors.lastEntry().getValue()));
    numbers.addAll(List.of(NO_ERROR, NO_ERROR));
    var flag = new Flag(createColumn(), errors, /* isRequired= */ true);
    projectedFlags.put(flag.column(), flag);
    return new Assignment(flag.column(), new Scalar.Case(conditions, numbers, Types.INTEGER));
  }

  public Variable createVariable(ValueType type) {
    return allocator.createVariable(type);
  }

  /** Checks the flags of {@link #createFlag} and those of the guards. */
  public Relation addChecks(Relation query) {
    return errorCount == 0
        ? query
        : checkResult(query, /* isInBarrier= */ false, /* readsGuards= */ true);
  }

  /** Returns {@code relation} with its own columns and order, after the checks of its flags. */
  private Relation checkResult(Relation relation, boolean isInBarrier, boolean readsGuards) {
    boolean inheritsOrder =
        switch (relation) {
          case Project _, Filter _, With _ -> Orderings.isOrdered(relation);
          case Limit limit ->
              limit.order().isEmpty() && !limit.isBarrier() && Orderings.isOrdered(limit);
          default -> false;
        };
    if (inheritsOrder || relation instanceof Sort) {
      return checkSubqueries(
          Relations.mapInputs(relation, input -> checkResult(input, isInBarrier, readsGuards)),
          isInBarrier,
          readsGuards);
    }
    return checkFlags(passFlags(relation, isInBarrier, readsGuards), relation);
  }

  /** A check would move a correlated subquery from its source to a node. */
  private Relation checkSubqueries(Relation operator, boolean isInBarrier, boolean readsGuards) {
    return Relations.mapSubqueries(
        operator,
        subquery ->
            checkResult(
                subquery,
                isInBarrier,
                readsGuards && !isInBarrier && Relations.listFreeVariables(subquery).isEmpty()));
  }

  private Flagged passFlags(Relation operator, boolean isInBarrier, boolean readsGuards) {
    boolean hasHiddenInput = isInBarrier || Relations.isBarrier(operator);
    List<Flagged> inputs = new ArrayList<>();
    List<Flag> flags = new ArrayList<>();
    for (Relation input : Relations.listInputs(operator)) {
      if (!inputs.isEmpty() && operator instanceof Join join && isExistenceTest(join)) {
        // The flags of a row that is never returned could only reveal it.
        Flagged tested = passFlags(input, hasHiddenInput, /* readsGuards= */ false);
        inputs.add(new Flagged(tested.relation(), List.of()));
      } else if (passesFlags(operator, inputs.size())) {
        inputs.add(passFlags(input, hasHiddenInput, readsGuards && !findsExtremes(operator)));
      } else {
        inputs.add(
            new Flagged(
                checkResult(input, hasHiddenInput, readsGuards && !hasHiddenInput), List.of()));
      }
      flags.addAll(inputs.getLast().flags());
    }
    Relation rewritten =
        checkSubqueries(
            Relations.withInputs(operator, inputs.stream().map(Flagged::relation).toList()),
            hasHiddenInput,
            readsGuards);
    Flagged result =
        switch (rewritten) {
          case Scan scan when readsGuards -> addGuardFlag(scan);
          case Project project -> passProject(project, flags);
          case Aggregate aggregate -> passAggregate(aggregate, flags);
          case Window window -> passWindow(window, flags);
          case SetOperation _ when !flags.isEmpty() -> passUnion((SetOperation) operator, inputs);
          default -> new Flagged(rewritten, flags);
        };
    return !isInBarrier && result.flags().stream().anyMatch(Flag::isRequired)
        ? new Flagged(checkFlags(result, operator), List.of())
        : result;
  }

  private static boolean passesFlags(Relation operator, int inputIndex) {
    return switch (operator) {
      case Filter _, Project _, Join _, Aggregate _, Window _, DistinctOn _, Sort _, Limit _ ->
          true;
      case SetOperation union -> union.operator() == SetOperator.UNION_ALL;
      case With _ -> inputIndex == 1;
      default -> false;
    };
  }

  private static boolean isExistenceTest(Join join) {
    return join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI;
  }

  /** An index serves such an aggregate, unless it has a further call. */
  private static boolean findsExtremes(Relation operator) {
    return operator instanceof Aggregate aggregate
        && aggregate.keys().isEmpty()
        && aggregate.calls().stream().allMatch(call -> call.routine().name().matches("min|max"));
  }

  private Flagged addGuardFlag(Scan scan) {
    SortedMap<Integer, QueryError> errors = guards.mapErrors(scan);
    if (errors.isEmpty()) {
      return new Flagged(scan, List.of());
    }
    var flag = new Flag(createColumn(), errors, /* isRequired= */ false);
    return new Flagged(GuardFlags.addColumn(scan, flag.column()), List.of(flag));
  }

  private Flagged passProject(Project project, List<Flag> inputFlags) {
    List<Assignment> assignments = new ArrayList<>(project.assignments());
    inputFlags.forEach(flag -> assignments.add(Assignment.ofIdentity(flag.column())));
    return new Flagged(
        new Project(project.input(), assignments, project.returnsSets()),
        Stream.concat(
                inputFlags.stream(),
                project.columns().stream()
                    .flatMap(column -> Stream.ofNullable(projectedFlags.get(column))))
            .toList());
  }

  private Flagged passAggregate(Aggregate aggregate, List<Flag> inputFlags) {
    List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
    List<Flag> flags = new ArrayList<>();
    for (Flag flag : inputFlags) {
      flags.add(new Flag(createColumn(), flag.errors(), flag.isRequired()));
      calls.add(AggregateCall.of(flags.getLast().column(), MAXIMUM, flag.column()));
    }
    return new Flagged(
        new Aggregate(aggregate.input(), aggregate.keys(), aggregate.groupingSets(), calls), flags);
  }

  /** A call with arguments can copy a substitute value to any row of its partition. */
  private Flagged passWindow(Window window, List<Flag> inputFlags) {
    boolean readsValues =
        window.calls().stream()
            .anyMatch(call -> !call.arguments().isEmpty() || call.filter() != null);
    List<WindowCall> calls = new ArrayList<>(window.calls());
    List<Flag> flags = new ArrayList<>();
    for (Flag flag : inputFlags) {
      if (readsValues && flag.isRequired()) {
        flags.add(new Flag(createColumn(), flag.errors(), /* isRequired= */ true));
        calls.add(
            new WindowCall(
                flags.getLast().column(), MAXIMUM, List.of(flag.column()), null, WHOLE_PARTITION));
      } else {
        flags.add(flag);
      }
    }
    return new Flagged(
        new Window(window.input(), window.partitionKeys(), window.order(), window.frame(), calls),
        flags);
  }

  /** The result has one flag. */
  private Flagged passUnion(SetOperation union, List<Flagged> inputs) {
    SortedMap<Integer, QueryError> errors = new TreeMap<>();
    boolean isRequired = false;
    List<Relation> branches = new ArrayList<>();
    for (Flagged input : inputs) {
      List<Variable> columns = union.inputs().get(branches.size()).columns();
      Scalar number = NO_ERROR;
      for (Flag flag : input.flags()) {
        errors.putAll(flag.errors());
        isRequired |= flag.isRequired();
        number =
            new Scalar.Case(
                List.of(new Comparison(Comparator.GREATER, flag.column(), NO_ERROR)),
                List.of(flag.column(), number),
                Types.INTEGER);
      }
      Stream<Assignment> originals = columns.stream().map(Assignment::ofIdentity);
      branches.add(
          new Project(
              input.relation(),
              Stream.concat(originals, Stream.of(new Assignment(createColumn(), number))).toList(),
              false));
    }
    var flag = new Flag(createColumn(), errors, isRequired);
    return new Flagged(
        new SetOperation(
            union.operator(),
            branches,
            Stream.concat(union.columns().stream(), Stream.of(flag.column())).toList()),
        List.of(flag));
  }

  /** Returns the columns of {@code original}, in its order. */
  private static Relation checkFlags(Flagged subtree, Relation original) {
    Relation checked =
        applyChecks(
            subtree.relation(), subtree.flags().stream().map(ErrorFlags::createCheck).toList());
    return Relations.project(
        !subtree.flags().isEmpty() && original instanceof Limit limit && !limit.order().isEmpty()
            ? new Sort(checked, limit.order())
            : checked,
        original.columns());
  }

  /** A row without an error costs one comparison. */
  private static Scalar createCheck(Flag flag) {
    List<Scalar> checks = new ArrayList<>();
    flag.errors()
        .forEach((number, error) ->
            checks.add(
                createCheck(
                    new Comparison(Comparator.EQUAL, flag.column(), createNumber(number)), error)));
    return new Scalar.Case(
        List.of(new Comparison(Comparator.GREATER, flag.column(), NO_ERROR)),
        List.of(checks.size() == 1 ? checks.getFirst() : new Scalar.Or(checks), Constant.FALSE),
        Types.BOOLEAN);
  }

  private Variable createColumn() {
    return createVariable(Types.INTEGER);
  }

  private static Constant createNumber(int number) {
    return new Constant(Integer.toString(number), Types.INTEGER);
  }
}
