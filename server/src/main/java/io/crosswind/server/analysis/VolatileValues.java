package io.crosswind.server.analysis;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Adds column references to volatile values that would otherwise be evaluated once for the query:
 * those of a correlated VALUES list or UNION ALL, and those that {@link RowValues} puts in a scalar
 * subquery.
 */
record VolatileValues(TreeTranslator translator) {
  private static final Routine VOLATILE_NULL_COUNT =
      createVolatileRoutine("num_nulls", "pg_num_nulls");

  /** Has no side effect, and PostgreSQL does not replace a column of it with a constant. */
  private static final Call ROW_MARKER =
      new Call(
          createVolatileRoutine("clock_timestamp", "row_marker"), List.of(), Types.TIMESTAMPTZ);

  private static Routine createVolatileRoutine(String name, String implementation) {
    return new Routine(
        Routine.Syntax.FUNCTION, name, implementation, List.of(), Volatility.VOLATILE, false);
  }

  /** Returns conditions that read {@code variables}, are always true, and that no rule moves. */
  static List<Scalar> createCorrelationConditions(Collection<Variable> variables) {
    return variables.stream()
        .<Scalar>map(variable ->
            new TemplateBuilder("(pg_catalog.num_nulls(")
                .addOperand(variable)
                .addText(") IS NOT NULL)")
                .addRoutine(VOLATILE_NULL_COUNT)
                .build(Scalar.BOOLEAN))
        .toList();
  }

  Relation correlateQuery(Relation query) {
    if (!Relations.isVolatile(query)) {
      return query;
    }
    Relation result = Relations.rewrite(query, this::correlateOperator);
    Relations.visit(result, VolatileValues::checkInputs);
    return result;
  }

  /**
   * Refuses an uncorrelated volatile input of a correlated operator. PostgreSQL evaluates it once
   * or for each outer row, depending on its plan.
   */
  private static void checkInputs(Relation operator) {
    if (operator instanceof With || Relations.listFreeVariables(operator).isEmpty()) {
      return;
    }
    for (Relation input : Relations.listInputs(operator)) {
      if (Relations.listFreeVariables(input).isEmpty()
          && Relations.containsScalar(input, VolatileValues::isVolatileCall)) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a correlated subquery cannot read an uncorrelated subquery, view or set operation"
                + " branch that calls a volatile function; move that part to WITH to evaluate it"
                + " once, or make it read an outer column to evaluate it for each outer row");
      }
    }
  }

  private static boolean isVolatileCall(Scalar node) {
    List<Routine> routines =
        switch (node) {
          case Call call when !call.equals(ROW_MARKER) -> List.of(call.routine());
          case Template template -> template.routines();
          default -> List.of();
        };
    return routines.stream().anyMatch(routine -> routine.volatility() == Volatility.VOLATILE);
  }

  private Relation correlateOperator(Relation operator) {
    Relation result =
        Relations.listScalars(operator).stream()
                .anyMatch(each -> Scalars.contains(each, VolatileValues::isVolatileRow))
            ? correlateRowSubqueries(operator)
            : operator;
    return (result instanceof Values || isUnionAll(result)) && Relations.isVolatile(result)
        ? correlateOutputs(result, Relations.listFreeVariables(result))
        : result;
  }

  private static boolean isUnionAll(Relation operator) {
    return operator instanceof SetOperation operation
        && operation.operator() == SetOperator.UNION_ALL;
  }

  /** Descends through the operators that PostgreSQL evaluates again in each rescan. */
  private static Relation correlateOutputs(Relation operator, Set<Variable> outerVariables) {
    if (outerVariables.isEmpty()
        || !(operator instanceof Values || operator instanceof Project || isUnionAll(operator))) {
      return operator;
    }
    return Relations.mapScalars(
        Relations.mapInputs(operator, input -> correlateOutputs(input, outerVariables)),
        value -> correlateValue(value, outerVariables));
  }

  private Relation correlateRowSubqueries(Relation operator) {
    if (operator instanceof TableFunction) {
      // PostgreSQL evaluates each function of ROWS FROM again only if its own arguments change.
      return Relations.mapScalars(
          operator,
          item ->
              Scalars.mapOperands(item, call -> correlateRows(call, Scalars.listVariables(call))));
    }
    if (operator instanceof Limit || Relations.listInputs(operator).isEmpty()) {
      Set<Variable> outerVariables = Relations.listFreeVariables(operator);
      return Relations.mapScalars(operator, scalar -> correlateRows(scalar, outerVariables));
    }
    // With a marker of only one input, PostgreSQL would evaluate a join's condition in its scan.
    Set<Variable> markers = new LinkedHashSet<>();
    Relation marked =
        Relations.mapInputs(
            operator,
            input -> {
              Assignment marker = translator.createAssignment(ROW_MARKER);
              markers.add(marker.variable());
              return Relations.extend(input, List.of(marker));
            });
    Relation correlated =
        Relations.mapScalars(
            marked,
            scalar -> isFrameOffset(scalar, operator) ? scalar : correlateRows(scalar, markers));
    return translator.createProjection(correlated, operator.columns());
  }

  /** A frame offset may not read a column of the window's input. */
  private static boolean isFrameOffset(Scalar scalar, Relation operator) {
    return operator instanceof Window window
        && window.listFrames().stream()
            .flatMap(frame -> Stream.of(frame.start(), frame.end()))
            .anyMatch(bound -> scalar.equals(bound.offset()));
  }

  private static boolean isVolatileRow(Scalar node) {
    return RowValues.isRowSubquery(node) && Scalars.isVolatile(node);
  }

  /** Skips the relations of subqueries, whose operators have their own correlation. */
  private static Scalar correlateRows(Scalar scalar, Set<Variable> variables) {
    if (scalar instanceof Subquery(var kind, var relation, var test, var type) && test != null) {
      return new Subquery(kind, relation, correlateRows(test, variables), type);
    }
    return Scalars.mapOperands(
        scalar,
        operand -> {
          Scalar result = correlateRows(operand, variables);
          return RowValues.isRowSubquery(scalar) ? correlateValue(result, variables) : result;
        });
  }

  /**
   * Returns an equal expression that reads {@code variables}, if {@code value} is volatile and
   * returns no set.
   */
  private static Scalar correlateValue(Scalar value, Set<Variable> variables) {
    return variables.isEmpty() || !Scalars.isVolatile(value) || Scalars.returnsSet(value)
        ? value
        : new Case(
            List.of(Scalars.conjoin(createCorrelationConditions(variables))),
            List.of(value, new Constant(null, value.type())),
            value.type());
  }
}
