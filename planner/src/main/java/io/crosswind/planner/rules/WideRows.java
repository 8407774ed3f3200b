package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Coalesce;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.VariableAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Builds the whole rows of tables below a join that would otherwise have more columns than
 * PostgreSQL allows, so that each passes as one column. Building a row cannot fail. Where an outer
 * join makes that column NULL, it would have made each field NULL, and a row of NULLs replaces it.
 */
final class WideRows {
  /** PostgreSQL's limit for a table, into which a stage may load an input. */
  private static final int MAX_COLUMN_COUNT = 1600;

  private final VariableAllocator allocator;
  private final Map<Scalar, Scalar> replacements = new HashMap<>();
  private Relation input;

  private WideRows(Relation input, VariableAllocator allocator) {
    this.input = input;
    this.allocator = allocator;
  }

  static boolean isTooWide(Relation operator) {
    return operator.columns().size() > MAX_COLUMN_COUNT;
  }

  /** The unused fields remain until columns are pruned. */
  static Relation packRows(Relation operator, VariableAllocator allocator) {
    List<Relation> inputs = Relations.listInputs(operator);
    if (inputs.size() != 1 || !isTooWide(inputs.getFirst())) {
      return operator;
    }
    var packer = new WideRows(inputs.getFirst(), allocator);
    Relation packed = Relations.mapScalars(operator, packer::replaceRows);
    return packer.replacements.isEmpty()
        ? operator
        : Relations.project(
            Relations.withInputs(packed, List.of(packer.input)), operator.columns());
  }

  private Scalar replaceRows(Scalar scalar) {
    if (!isWholeRow(scalar)) {
      return Scalars.mapOperands(scalar, this::replaceRows);
    }
    if (!replacements.containsKey(scalar)) {
      Set<Variable> fields = Scalars.listVariables(scalar);
      var assignment = new Assignment(allocator.createVariable(scalar.type()), scalar);
      addRow(input, assignment, fields)
          .ifPresent(extended -> {
            input = extended;
            replacements.put(scalar, createReplacement(assignment, fields));
          });
    }
    return replacements.getOrDefault(scalar, scalar);
  }

  private Scalar createReplacement(Assignment row, Set<Variable> fields) {
    if (!Relations.contains(
        input, each -> each instanceof Join join && join.kind() != JoinKind.INNER)) {
      return row.variable();
    }
    Map<Variable, Scalar> nulls = new HashMap<>();
    fields.forEach(field -> nulls.put(field, new Constant(null, field.type())));
    return new Coalesce(
        List.of(row.variable(), Scalars.substitute(row.value(), nulls)), row.value().type());
  }

  private static boolean isWholeRow(Scalar scalar) {
    return scalar instanceof Call call
        && call.routine().name().equals(Routine.BINARY_CAST)
        && call.arguments().getFirst() instanceof Template row
        && row.texts().getFirst().equals("ROW(")
        && row.operands().size() > 1
        && row.operands().stream().allMatch(Variable.class::isInstance);
  }

  /** Returns {@code relation} with {@code row}, computed below its joins; empty if it cannot be. */
  private static Optional<Relation> addRow(
      Relation relation, Assignment row, Set<Variable> fields) {
    if (!Set.copyOf(relation.columns()).containsAll(fields)) {
      return Optional.empty();
    }
    boolean passesColumns =
        switch (relation) {
          case Join _ -> true;
          case Filter _, Sort _, Limit _, Window _, DistinctOn _, Project _ -> isTooWide(relation);
          default -> false;
        };
    List<Relation> inputs = new ArrayList<>(Relations.listInputs(relation));
    for (int index = 0; passesColumns && index < inputs.size(); index++) {
      Optional<Relation> extended = addRow(inputs.get(index), row, fields);
      if (extended.isPresent()) {
        inputs.set(index, extended.get());
        if (relation instanceof Project project) {
          List<Assignment> assignments = new ArrayList<>(project.assignments());
          assignments.add(Assignment.ofIdentity(row.variable()));
          return Optional.of(new Project(extended.get(), assignments, project.returnsSets()));
        }
        return Optional.of(Relations.withInputs(relation, inputs));
      }
    }
    return isTooWide(relation)
        ? Optional.empty()
        : Optional.of(Relations.extend(relation, List.of(row)));
  }
}
