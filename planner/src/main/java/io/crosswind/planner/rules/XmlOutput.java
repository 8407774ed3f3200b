package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import java.util.List;

/** Stages return {@code xml} as its stored text, so the result must call its output function. */
final class XmlOutput {
  private XmlOutput() {}

  static Relation formatResult(Relation query, VariableAllocator allocator) {
    if (query.columns().stream().noneMatch(column -> Types.isXml(column.type()))) {
      return query;
    }
    return new Relation.Project(
        query,
        query.columns().stream()
            .map(column ->
                new Assignment(allocator.createVariable(column.type()), formatColumn(column)))
            .toList(),
        false);
  }

  private static Scalar formatColumn(Variable column) {
    if (!Types.isXml(column.type())) {
      return column;
    }
    String function = Types.isArray(column.type()) ? "array_out" : "xml_out";
    return new Scalar.Template(
        List.of("pg_catalog.textin(pg_catalog." + function + "(", "))"),
        List.of(column),
        List.of(),
        column.type());
  }
}
