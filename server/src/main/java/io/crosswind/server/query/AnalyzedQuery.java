package io.crosswind.server.query;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.dialect.PostgresDialect;
import io.crosswind.planner.rules.Normalizer;
import io.crosswind.planner.rules.OutputFunctions;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.PartitionSummary;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableTraits;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One read-only SELECT, with names and types resolved by the private PostgreSQL.
 *
 * @param sql the client's text
 * @param relation its algebra, with views expanded; the columns are the result's
 * @param nextVariableId above the ID of every variable in {@code relation}
 * @param tables the logical tables that it reads; if empty, the query needs no source
 * @param relations the tables and views that its text names
 * @param views the views whose rows or row types it uses at any depth, each after those that it
 *     uses. Grants apply only to {@code relations}.
 * @param catalog the catalog version that it was analyzed against
 * @param temporaryTables the temporary tables that it reads; their columns are the last parameters
 */
public record AnalyzedQuery(
    String sql,
    Relation relation,
    int nextVariableId,
    List<ResultColumn> columns,
    List<Integer> parameterTypeOids,
    List<ValueType> parameterTypes,
    Set<TableName> tables,
    List<NamedRelation> relations,
    List<ViewDefinition> views,
    Catalog catalog,
    List<QueryContext.TableDefinition> temporaryTables) {
  private static final int NODE_BYTE_COUNT = 64;

  public AnalyzedQuery withCatalog(Catalog newCatalog) {
    return new AnalyzedQuery(
        sql,
        relation,
        nextVariableId,
        columns,
        parameterTypeOids,
        parameterTypes,
        tables,
        relations,
        views,
        newCatalog,
        temporaryTables);
  }

  /**
   * Returns the query {@code newSql}, whose literals were the parameters after the first {@code
   * parameterCount}, and are constants in {@code newRelation}.
   */
  public AnalyzedQuery withBoundLiterals(
      String newSql, Relation newRelation, int parameterCount, Catalog newCatalog) {
    return new AnalyzedQuery(
        newSql,
        newRelation,
        nextVariableId,
        columns,
        parameterTypeOids.subList(0, parameterCount),
        parameterTypes.subList(0, parameterCount),
        tables,
        relations,
        views,
        newCatalog,
        List.of());
  }

  /** {@code newRelation} must define no new variable. */
  public AnalyzedQuery withRelation(Relation newRelation) {
    return withRelation(newRelation, nextVariableId);
  }

  public AnalyzedQuery withRelation(Relation newRelation, int newNextVariableId) {
    return new AnalyzedQuery(
        sql,
        newRelation,
        newNextVariableId,
        columns,
        parameterTypeOids,
        parameterTypes,
        tables,
        relations,
        views,
        catalog,
        temporaryTables);
  }

  /** Returns {@code parameterTypeOids} without the columns of {@code temporaryTables}. */
  public List<Integer> listClientParameterTypeOids() {
    int columnCount = temporaryTables.stream().mapToInt(table -> table.columns().size()).sum();
    return List.copyOf(parameterTypeOids.subList(0, parameterTypeOids.size() - columnCount));
  }

  /** Returns the statement for the private PostgreSQL of a query that has no {@code tables}. */
  public String printDirectSql() {
    Relation flattened = Normalizer.flatten(relation, new VariableAllocator(nextVariableId));
    return OutputFunctions.hasExactOutput(relation)
        ? PostgresDialect.printLocalSql(flattened, catalog)
        : PostgresDialect.printDirectSql(flattened);
  }

  /** Returns about how much heap the algebra takes. */
  public long estimateByteCount() {
    long[] byteCount = {(long) NODE_BYTE_COUNT * nextVariableId};
    Relations.containsScalar(
        relation,
        node -> {
          byteCount[0] += NODE_BYTE_COUNT;
          if (node instanceof Constant(String text, var _) && text != null) {
            byteCount[0] += text.length();
          }
          return false;
        });
    return byteCount[0];
  }

  /** Returns whether ONLY would omit the rows of inheritance children from one of its tables. */
  public boolean readsInheritanceParent() {
    return tables.stream()
        .flatMap(name -> Stream.ofNullable(catalog.tables().get(name)))
        .flatMap(table -> PartitionSummary.of(table).traits().stream())
        .anyMatch(TableTraits::isInheritanceParent);
  }
}
