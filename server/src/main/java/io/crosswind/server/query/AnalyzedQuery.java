package io.crosswind.server.query;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One read-only SELECT, with names and types resolved by the private PostgreSQL.
 *
 * @param sql the client's text
 * @param canonicalSql see {@link io.crosswind.planner.optimizer.context.PlanningRequest}
 * @param relation its algebra, with views expanded; the columns are the result's
 * @param nextVariableId above the ID of every variable in {@code relation}
 * @param tables the logical tables that it reads; if empty, the query needs no source
 * @param relations the tables and views that its text names
 * @param catalog the catalog version that it was analyzed against
 */
public record AnalyzedQuery(
    String sql,
    String canonicalSql,
    Relation relation,
    int nextVariableId,
    List<ResultColumn> columns,
    List<Integer> parameterTypeOids,
    List<ValueType> parameterTypes,
    Set<TableName> tables,
    List<NamedRelation> relations,
    Catalog catalog) {
  public AnalyzedQuery withCatalog(Catalog newCatalog) {
    return new AnalyzedQuery(
        sql,
        canonicalSql,
        relation,
        nextVariableId,
        columns,
        parameterTypeOids,
        parameterTypes,
        tables,
        relations,
        newCatalog);
  }

  /** Returns whether ONLY would omit the rows of inheritance children from one of its tables. */
  public boolean readsInheritanceParent() {
    return tables.stream()
        .flatMap(name -> Stream.ofNullable(catalog.tables().get(name)))
        .flatMap(table -> table.partitions().stream())
        .anyMatch(partition -> partition.table().traits().isInheritanceParent());
  }
}
