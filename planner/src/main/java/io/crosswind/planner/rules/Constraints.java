package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Derives unique keys and non-null columns from constraints. Statistics play no part. */
record Constraints(Catalog catalog) {
  /** Returns whether {@code relation} always has exactly one row. */
  static boolean hasOneRow(Relation relation) {
    return switch (relation) {
      case Aggregate aggregate -> aggregate.keys().isEmpty() && aggregate.groupingSets().isEmpty();
      case Project project -> !project.returnsSets() && hasOneRow(project.input());
      case Values values -> values.rows().size() == 1;
      default -> false;
    };
  }

  /**
   * Returns whether no two rows have equal, non-null values in all of {@code columns}. A primary
   * key is no proof, because nothing verifies the definition of a table that a plan does not read.
   */
  static boolean isUnique(Relation relation, Set<Variable> columns) {
    return switch (relation) {
      case Aggregate aggregate ->
          aggregate.groupingSets().isEmpty() && columns.containsAll(aggregate.keys());
      case DistinctOn distinct -> columns.containsAll(distinct.keys());
      case Project project -> !project.returnsSets() && isUnique(project.input(), columns);
      case Filter _, Sort _, Limit _, Window _ ->
          isUnique(Relations.listInputs(relation).getFirst(), columns);
      default -> false;
    };
  }

  /**
   * Returns the columns of the primary key if {@code relation} only filters, sorts and projects one
   * table, and otherwise an empty list. A plan may not assume that they are unique.
   */
  List<Variable> findPrimaryKey(Relation relation) {
    List<Variable> key =
        switch (relation) {
          case Scan scan -> {
            List<String> names = getTable(scan).findCommonKey();
            yield scan.columnNames().containsAll(names)
                ? names.stream()
                    .map(name -> scan.columns().get(scan.columnNames().indexOf(name)))
                    .toList()
                : List.of();
          }
          case Sort sort -> findPrimaryKey(sort.input());
          case Filter filter -> findPrimaryKey(filter.input());
          case Project project when !project.returnsSets() -> findPrimaryKey(project.input());
          default -> List.of();
        };
    return relation.columns().containsAll(key) ? key : List.of();
  }

  /** Returns columns that are never NULL. */
  Set<Variable> listNonNullColumns(Relation relation) {
    Set<Variable> columns = new HashSet<>();
    switch (relation) {
      case Scan scan -> {
        for (Column column : getTable(scan).columns()) {
          int index = scan.columnNames().indexOf(column.name());
          if (column.isNotNull() && index >= 0) {
            columns.add(scan.columns().get(index));
          }
        }
      }
      case Filter(var input, var condition) -> {
        columns.addAll(listNonNullColumns(input));
        columns.addAll(listNullRejectedVariables(condition));
      }
      case Join(var kind, var left, var right, var condition) when kind != JoinKind.FULL -> {
        columns.addAll(listNonNullColumns(left));
        if (kind == JoinKind.INNER || kind == JoinKind.SEMI) {
          columns.addAll(listNonNullColumns(right));
          columns.addAll(listNullRejectedVariables(condition));
        }
      }
      case Aggregate aggregate when aggregate.groupingSets().isEmpty() ->
          columns.addAll(listNonNullColumns(aggregate.input()));
      case Project _, Sort _, Limit _, Window _, DistinctOn _ ->
          columns.addAll(listNonNullColumns(Relations.listInputs(relation).getFirst()));
      default -> {}
    }
    // A condition on an outer variable says nothing about it if no row passes.
    columns.retainAll(new HashSet<>(relation.columns()));
    return columns;
  }

  /** Returns the variables for whose NULL {@code condition} is not true. */
  static List<Variable> listNullRejectedVariables(Scalar condition) {
    List<Variable> variables = new ArrayList<>();
    for (Scalar conjunct : Scalars.listConjuncts(condition)) {
      for (Variable variable : Scalars.listVariables(conjunct)) {
        if (Scalars.rejectsNulls(conjunct, Set.of(variable))) {
          variables.add(variable);
        }
      }
    }
    return variables;
  }

  /** Returns whether the subtree has several scans, which no one source can serve. */
  boolean joinsSources(Relation relation) {
    List<Scan> scans = Relations.listScans(relation);
    String firstSource = null;
    for (Scan scan : scans.size() > 1 ? scans : List.<Scan>of()) {
      for (int index : scan.partitionIndexes()) {
        String source = getTable(scan).partitions().get(index).table().source();
        if (firstSource != null && !firstSource.equals(source)) {
          return true;
        }
        firstSource = source;
      }
    }
    return false;
  }

  private LogicalTable getTable(Scan scan) {
    return requireNonNull(catalog.tables().get(scan.table()));
  }
}
