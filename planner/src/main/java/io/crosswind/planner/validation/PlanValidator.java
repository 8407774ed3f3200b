package io.crosswind.planner.validation;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.FormatMethod;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Input;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.And;
import io.crosswind.planner.algebra.Scalar.Case;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Not;
import io.crosswind.planner.algebra.Scalar.Or;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.ValueType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that each operator of a plan reads only the columns and common tables in its scope, and
 * that its expressions have the types that it requires.
 */
public final class PlanValidator {
  /**
   * Off by default, because it traverses the plan after each rule. The tests and the differential
   * runs turn it on to find a wrong rewrite before its plan runs. See
   * journal/planner-plan-validation.md.
   */
  public static final boolean IS_ENABLED = "true".equals(System.getenv("CROSSWIND_VALIDATE_PLANS"));

  private final Map<Integer, List<Variable>> columnsByTableId = new HashMap<>();

  /** The columns of the enclosing queries and of the left inputs of enclosing joins. */
  private final Set<Variable> outerVariables = new HashSet<>();

  private static final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    Violation(String message) {
      super(message);
    }
  }

  private PlanValidator() {}

  /**
   * Throws {@link IllegalStateException} unless {@code output} is valid and has the columns of
   * {@code input}. It may read the outer variables and common tables that {@code input} reads.
   */
  public static void validateRewrite(String ruleName, Relation input, Relation output) {
    try {
      require(
          output.columns().equals(input.columns()),
          "the columns changed from %s to %s",
          input.columns(),
          output.columns());
      var validator = new PlanValidator();
      validator.outerVariables.addAll(Relations.listFreeVariables(input));
      validator.declareFreeTables(input);
      validator.checkOperator(output);
    } catch (Violation violation) {
      throw new IllegalStateException(
          "invalid plan after rule %s: %s%nBefore:%n%sAfter:%n%s"
              .formatted(
                  ruleName,
                  violation.getMessage(),
                  Relations.formatTree(input),
                  Relations.formatTree(output)),
          violation);
    }
  }

  /**
   * Throws {@link IllegalStateException} unless {@code plan} is valid and reads no outer variable
   * or common table. {@code stepName} names what produced it.
   */
  public static void validatePlan(String stepName, Relation plan) {
    try {
      new PlanValidator().checkOperator(plan);
    } catch (Violation violation) {
      throw new IllegalStateException(
          "invalid plan after %s: %s%n%s"
              .formatted(stepName, violation.getMessage(), Relations.formatTree(plan)),
          violation);
    }
  }

  private void declareFreeTables(Relation plan) {
    Set<Integer> definedIds = new HashSet<>();
    Relations.visit(
        plan,
        operator -> {
          switch (operator) {
            case With with -> definedIds.add(with.tableId());
            case Recursion recursion -> definedIds.add(recursion.tableId());
            case CommonTableScan(int id, var columns) when !definedIds.contains(id) ->
                columnsByTableId.put(id, columns);
            default -> {}
          }
        });
  }

  private void checkOperator(Relation operator) {
    checkInputs(operator);
    Set<Variable> inputColumns = new HashSet<>();
    if (!(operator instanceof SetOperation
        || operator instanceof With
        || operator instanceof Recursion)) {
      for (Relation input : Relations.listInputs(operator)) {
        for (Variable column : input.columns()) {
          require(inputColumns.add(column), "the inputs of an operator have %s twice", column);
        }
      }
    }
    List<Variable> columns = operator.columns();
    require(Set.copyOf(columns).size() == columns.size(), "duplicate column in %s", columns);
    for (Variable variable : Relations.listDefinedVariables(operator)) {
      require(
          !inputColumns.contains(variable) && !outerVariables.contains(variable),
          "%s is defined again in its scope",
          variable);
    }
    for (Variable key : Relations.listKeyVariables(operator)) {
      require(inputColumns.contains(key), "the key %s is not a column of the input", key);
    }
    // The counts of a limit are evaluated before its input.
    Set<Variable> visibleColumns = operator instanceof Limit ? Set.of() : inputColumns;
    Relations.listScalars(operator).forEach(scalar -> checkScalar(scalar, visibleColumns));
    checkOperatorTypes(operator);
  }

  private void checkInputs(Relation operator) {
    switch (operator) {
      case Join join when join.kind() != JoinKind.FULL -> {
        checkOperator(join.left());
        checkNestedPlan(join.right(), Set.copyOf(join.left().columns()));
      }
      case With(int id, var definition, var body) -> {
        checkOperator(definition);
        checkTableReader(body, id, definition.columns());
      }
      case Recursion(int id, var base, var step, _, var columns) -> {
        checkOperator(base);
        checkTableReader(step, id, columns);
      }
      default -> Relations.listInputs(operator).forEach(this::checkOperator);
    }
  }

  private void checkNestedPlan(Relation plan, Set<Variable> visibleColumns) {
    Set<Variable> added = Sets.difference(visibleColumns, outerVariables).immutableCopy();
    outerVariables.addAll(added);
    checkOperator(plan);
    outerVariables.removeAll(added);
  }

  private void checkTableReader(Relation reader, int tableId, List<Variable> columns) {
    require(
        columnsByTableId.put(tableId, columns) == null,
        "the common table %d is defined again in its scope",
        tableId);
    checkOperator(reader);
    columnsByTableId.remove(tableId);
  }

  private void checkOperatorTypes(Relation operator) {
    switch (operator) {
      case Scan scan ->
          require(
              scan.columnNames().size() == scan.columns().size(),
              "the scan of %s has not one name for each column",
              scan.table());
      case Values(var columns, var rows) -> rows.forEach(row -> checkColumnTypes(row, columns));
      case Filter filter -> checkType(filter.condition(), Types.BOOLEAN);
      case Join join -> checkType(join.condition(), Types.BOOLEAN);
      case Project project -> {
        List<Scalar> values = Lists.transform(project.assignments(), Assignment::value);
        checkColumnTypes(values, project.columns());
        require(
            project.returnsSets() || values.stream().noneMatch(Scalars::returnsSet),
            "a projection without returnsSets has a set-returning call");
      }
      case Aggregate aggregate ->
          require(
              aggregate.groupingSets().stream().allMatch(aggregate.keys()::containsAll),
              "a grouping set is not a subset of the keys %s",
              aggregate.keys());
      case Limit limit -> {
        checkType(limit.offset(), Types.BIGINT);
        checkType(limit.count(), Types.BIGINT);
      }
      case SetOperation(var kind, var inputs, var columns) -> {
        require(
            kind == SetOperator.UNION_ALL ? !inputs.isEmpty() : inputs.size() == 2,
            "%s has %d inputs",
            kind,
            inputs.size());
        inputs.forEach(input -> checkColumnTypes(input.columns(), columns));
      }
      case Recursion recursion -> {
        checkColumnTypes(recursion.base().columns(), recursion.columns());
        checkColumnTypes(recursion.step().columns(), recursion.columns());
      }
      case CommonTableScan(int id, var columns) -> {
        require(columnsByTableId.containsKey(id), "the common table %d is not in scope", id);
        checkColumnTypes(columnsByTableId.getOrDefault(id, List.of()), columns);
      }
      case TableFunction _, Input _, Window _, DistinctOn _, Sort _, With _ -> {}
    }
  }

  private void checkScalar(Scalar scalar, Set<Variable> visibleColumns) {
    switch (scalar) {
      case Variable variable ->
          require(
              visibleColumns.contains(variable) || outerVariables.contains(variable),
              "%s is not in scope",
              variable);
      case Subquery subquery -> {
        checkSubquery(subquery, visibleColumns);
        return;
      }
      case And _, Or _, Not _ ->
          Scalars.listOperands(scalar).forEach(operand -> checkType(operand, Types.BOOLEAN));
      case Case(var conditions, var results, var type) -> {
        require(
            results.size() == conditions.size() + 1, "a CASE has not one result for each branch");
        conditions.forEach(condition -> checkType(condition, Types.BOOLEAN));
        results.forEach(result -> checkType(result, type));
      }
      case Coalesce(var operands, var type) ->
          operands.forEach(operand -> checkType(operand, type));
      default -> {}
    }
    Scalars.listOperands(scalar).forEach(operand -> checkScalar(operand, visibleColumns));
  }

  private void checkSubquery(Subquery subquery, Set<Variable> visibleColumns) {
    checkNestedPlan(subquery.relation(), visibleColumns);
    List<Variable> columns = subquery.relation().columns();
    if (subquery.kind() == SubqueryKind.SCALAR) {
      checkColumnTypes(columns, List.of(subquery));
    }
    Scalar test = subquery.test();
    if (test != null) {
      checkType(test, Types.BOOLEAN);
      checkScalar(test, Sets.union(visibleColumns, Set.copyOf(columns)));
    }
  }

  private static void checkColumnTypes(
      List<? extends Scalar> values, List<? extends Scalar> columns) {
    require(
        values.size() == columns.size(), "%d values for the columns %s", values.size(), columns);
    for (int index = 0; index < values.size(); index++) {
      checkType(values.get(index), columns.get(index).type());
    }
  }

  /** Ignores modifiers, and collations, which an operator may derive from another operand. */
  private static void checkType(Scalar value, ValueType expectedType) {
    require(
        value.type().equals(expectedType)
            || Types.getBaseName(value.type()).equals(Types.getBaseName(expectedType)),
        "expected type %s, got %s for %s",
        expectedType.name(),
        value.type().name(),
        value);
  }

  @FormatMethod
  private static void require(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new Violation(format.formatted(arguments));
    }
  }
}
