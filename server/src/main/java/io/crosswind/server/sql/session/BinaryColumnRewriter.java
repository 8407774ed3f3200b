package io.crosswind.server.sql.session;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.dialect.ExactText;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.ResultColumn;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Makes a query compute the binary format of the result columns whose text cannot be parsed back.
 * All other columns are converted from their text.
 */
final class BinaryColumnRewriter {
  static final ResultColumn BYTEA_COLUMN =
      new ResultColumn("?column?", ValueType.of("bytea"), 17, (short) -1, -1);

  private static final Map<String, String> SEND_FUNCTIONS =
      Map.of(
          "record",
          "record_send",
          "record[]",
          "array_send",
          "regproc",
          "regprocsend",
          "regproc[]",
          "array_send",
          "regoper",
          "regopersend",
          "regoper[]",
          "array_send");

  private BinaryColumnRewriter() {}

  /** Returns the indexes among {@code binaryColumns} that need the rewrite. */
  static List<Integer> selectColumns(
      List<ResultColumn> columns, BitSet binaryColumns, Catalog catalog) {
    return binaryColumns.stream()
        .filter(index -> findSendFunction(columns.get(index), catalog).isPresent())
        .boxed()
        .toList();
  }

  private static Optional<String> findSendFunction(ResultColumn column, Catalog catalog) {
    return Optional.ofNullable(SEND_FUNCTIONS.get(column.type().name()))
        .or(() -> ExactText.createLocal(catalog).findSendFunction(column.type()));
  }

  /** Returns false if a record of {@code query} may have a field without a binary format. */
  static boolean canSendAllTypes(AnalyzedQuery query) {
    Set<String> names = new HashSet<>(Set.of("aclitem", "gtsvector"));
    query.catalog().userTypes().stream()
        .filter(type -> type.labels().isEmpty())
        .forEach(type -> names.add(type.name()));
    return !Relations.containsScalar(
        query.relation(),
        node ->
            names.contains(Types.getElementType(node.type()).name())
                || node.type().name().matches("(pg_|any).*"));
  }

  static AnalyzedQuery rewriteQuery(AnalyzedQuery query, QueryContext context) {
    List<Integer> columnIndexes = context.binaryColumns();
    if (columnIndexes.isEmpty()) {
      return query;
    }
    var allocator = new VariableAllocator(query.nextVariableId());
    List<ResultColumn> columns = new ArrayList<>(query.columns());
    List<Assignment> assignments = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      Variable column = query.relation().columns().get(index);
      String function = findSendFunction(columns.get(index), query.catalog()).orElse(null);
      if (function == null || !columnIndexes.contains(index)) {
        assignments.add(Assignment.ofIdentity(column));
      } else {
        var routine =
            new Routine(
                Routine.Syntax.FUNCTION,
                function,
                function,
                List.of(column.type().name()),
                Volatility.STABLE,
                true);
        Scalar value = new Call(routine, List.of(column), BYTEA_COLUMN.type());
        if (context.includesText()) {
          value =
              new Scalar.Template(
                  List.of("(pg_catalog.encode(", ", 'hex') || pg_catalog.concat(' ', ", "))"),
                  List.of(value, column),
                  List.of(),
                  Types.TEXT);
        }
        assignments.add(new Assignment(allocator.createVariable(value.type()), value));
        columns.set(
            index,
            context.includesText() ? ResultColumn.ofText(BYTEA_COLUMN.name()) : BYTEA_COLUMN);
      }
    }
    return replaceColumns(query, columns, assignments, allocator);
  }

  /**
   * Returns {@code query} with {@code assignments}, which {@code columns} describe, as its result.
   */
  static AnalyzedQuery replaceColumns(
      AnalyzedQuery query,
      List<ResultColumn> columns,
      List<Assignment> assignments,
      VariableAllocator allocator) {
    return new AnalyzedQuery(
        query.sql(),
        addProjection(query.relation(), assignments),
        allocator.getNextId(),
        columns,
        query.parameterTypeOids(),
        query.parameterTypes(),
        query.tables(),
        query.relations(),
        query.views(),
        query.catalog(),
        query.temporaryTables());
  }

  private static Relation addProjection(Relation relation, List<Assignment> assignments) {
    return relation instanceof Relation.With with
        ? new Relation.With(
            with.tableId(), with.definition(), addProjection(with.body(), assignments))
        : new Relation.Project(relation, assignments, false);
  }
}
