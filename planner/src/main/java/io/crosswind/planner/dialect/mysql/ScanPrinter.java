package io.crosswind.planner.dialect.mysql;

import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.NativeColumn;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.SqlDialect;
import io.crosswind.planner.schema.TableMapping;
import io.crosswind.planner.schema.ValueType;
import java.util.List;

/** Prints the mapped rows of one table. */
record ScanPrinter(SourceTable table, String alias, SqlDialect dialect, boolean defersErrors) {
  SelectBlock printScan(SelectBlock block, List<String> columnNames, List<Variable> variables) {
    block.fromItems.add(MySqlText.quoteTableName(table.name()) + " " + alias);
    for (int index = 0; index < variables.size(); index++) {
      block.columns.put(
          variables.get(index), printColumn(columnNames.get(index), variables.get(index).type()));
    }
    TableMapping.Guard guard = table.mapping().guard();
    if (guard != null && !table.mapping().hasGuardFlag()) {
      block.guards.add(printGuard(guard));
    }
    int flagIndex = columnNames.indexOf(TableMapping.GUARD_FLAG.name());
    if (guard != null && flagIndex >= 0) {
      Variable flag = variables.get(flagIndex);
      block.columns.put(
          flag,
          Operand.ofExpression(
              "IF(%s, 0, %s)".formatted(printMembership(guard), block.getColumn(flag).sql()),
              ValueKind.INTEGER));
    }
    return block;
  }

  private Operand printColumn(String name, ValueType type) {
    NativeColumn column = StoredColumns.findColumn(table, name).orElse(null);
    if (column == null) {
      return ExpressionPrinter.printConstant(findConstant(name, type), dialect);
    }
    ValueKind kind = ValueKind.of(type);
    String storedSql = alias + "." + MySqlText.quoteIdentifier(column.name());
    Domain domain = Domain.find(column, dialect).orElse(null);
    boolean isRepresentation =
        kind == ValueKind.INTERVAL
            || (domain != null
                && switch (kind) {
                  // The server sorts and indexes a CHAR with its padding.
                  case TEXT ->
                      column.collation().equals(MySqlText.getExactCollation(dialect))
                          && !column.type().equals("char");
                  case TIMESTAMP, TIMESTAMPTZ -> false;
                  default -> true;
                });
    String valueSql =
        !column.type().equals("bit")
            ? formatConvertibleValue(storedSql, column)
            : kind == ValueKind.BOOLEAN
                ? storedSql + " + 0"
                : "LPAD(BIN(%s + 0), %d, '0')".formatted(storedSql, column.precision());
    return new Operand(
        isRepresentation
            ? storedSql
            : MySqlText.formatCast(
                valueSql, kind == ValueKind.DECIMAL ? ValueKind.INTEGER : kind, dialect),
        kind,
        domain == null
            ? null
            : new Operand.Stored(
                storedSql,
                column,
                domain,
                table.indexes().stream()
                    .anyMatch(index -> index.columns().getFirst().equals(name))),
        table.name().name() + "." + column.name(),
        true,
        table.columns().stream().anyMatch(each -> each.name().equals(name) && each.isNotNull()),
        StoredColumns.isShortColumn(column),
        defersErrors);
  }

  /**
   * Appends a NUL to a text whose conversion adds a question mark. It then equals no literal, and
   * fails if it leaves the source.
   */
  private static String formatConvertibleValue(String sql, NativeColumn column) {
    return StoredColumns.hasUnconvertibleBytes(column)
        ? ("CONCAT(CONVERT(%1$s USING utf8mb4), IF(CHAR_LENGTH(REPLACE(CONVERT(%1$s USING utf8mb4), '?', ''))"
                + " < CHAR_LENGTH(REPLACE(%1$s, '?', '')), _utf8mb4 X'00', ''))")
            .formatted(sql)
        : sql;
  }

  private Constant findConstant(String name, ValueType type) {
    String expression = table.mapping().expressions().get(name);
    TableMapping.Origin origin = table.mapping().origins().get(name);
    if (origin != null && origin.lossMessage() != null) {
      throw createError(SqlState.UNDEFINED_COLUMN, origin.lossMessage());
    }
    // A placeholder for a missing table has no stored columns, and the gateway refuses it.
    if (expression == null || origin != null) {
      return new Constant(null, type);
    }
    return MySqlDialect.parseMappedConstant(expression)
        .map(constant -> new Constant(constant.text(), type))
        .orElseThrow(() ->
            createError(
                SqlState.FEATURE_NOT_SUPPORTED, "a MySQL source cannot evaluate " + expression));
  }

  private ValueType getGuardedType(TableMapping.Guard guard) {
    return table.columns().stream()
        .filter(column -> column.name().equals(guard.column()))
        .map(Column::type)
        .findFirst()
        .orElseThrow();
  }

  /** Returns a condition that is true for a row with a declared value. */
  private String printMembership(TableMapping.Guard guard) {
    ValueType type = getGuardedType(guard);
    Operand operand = printColumn(guard.column(), type);
    return new ComparisonPrinter(dialect)
        .printMembership(
            operand.deriveExpression(operand.sql()),
            guard.values().stream().map(value -> new Constant(value, type)).toList());
  }

  private String printGuard(TableMapping.Guard guard) {
    Operand operand = printColumn(guard.column(), getGuardedType(guard));
    String isDeclared = printMembership(guard);
    // While it optimizes, the server evaluates a condition for the constant of an equality, and for
    // the row of NULLs that stands for a missing primary key.
    return StatementTemplate.formatGuard(
        operand.isNotNull() ? "NOT " + isDeclared : isDeclared + " IS NOT TRUE",
        TableMapping.Guard.createError(guard.message()),
        !new ComparisonPrinter(dialect).needsRecheck(operand) || !operand.isNotNull());
  }

  private QueryException createError(String sqlState, String message) {
    return new QueryException(sqlState, "source \"%s\": %s".formatted(table.source(), message));
  }
}
