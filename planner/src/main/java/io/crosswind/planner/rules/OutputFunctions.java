package io.crosswind.planner.rules;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.schema.Catalog;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Has the private PostgreSQL print the result columns whose text from a stage may not be their
 * output: {@code xml}, which travels as its stored text, and values whose form depends on a
 * source's encoding.
 */
final class OutputFunctions {
  /** No source evaluates a function with this prefix. */
  private static final Routine PRIVATE_OUTPUT = Routine.ofFunction("pg_output");

  private OutputFunctions() {}

  static Relation formatResult(Relation query, Catalog catalog, VariableAllocator allocator) {
    boolean readsOtherEncoding = readsOtherEncoding(query, catalog);
    Predicate<Variable> needsFormatting =
        column ->
            Types.isXml(column.type())
                || (readsOtherEncoding
                    && (Types.dependsOnEncoding(column.type())
                        || Types.isUserDefined(column.type())));
    if (query.columns().stream().noneMatch(needsFormatting)) {
      return query;
    }
    return new Relation.Project(
        query,
        query.columns().stream()
            .map(column ->
                new Assignment(
                    allocator.createVariable(column.type()),
                    needsFormatting.test(column) ? formatColumn(column) : column))
            .toList(),
        false);
  }

  private static boolean readsOtherEncoding(Relation query, Catalog catalog) {
    return Relations.listScans(query).stream()
        .flatMap(scan -> Stream.ofNullable(catalog.tables().get(scan.table())))
        .flatMap(table -> table.partitions().stream())
        .flatMap(partition -> Stream.ofNullable(catalog.sources().get(partition.table().source())))
        .anyMatch(source -> !source.encoding().equals("UTF8"));
  }

  private static Scalar formatColumn(Variable column) {
    if (!Types.isXml(column.type())) {
      return new Scalar.Template(
          List.of("(", ")"), List.of(column), List.of(PRIVATE_OUTPUT), column.type());
    }
    String function = Types.isArray(column.type()) ? "array_out" : "xml_out";
    return new Scalar.Template(
        List.of("pg_catalog.textin(pg_catalog." + function + "(", "))"),
        List.of(column),
        List.of(),
        column.type());
  }
}
