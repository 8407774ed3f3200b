package io.crosswind.planner.dialect.mysql;

import io.crosswind.planner.schema.NativeColumn;
import org.jspecify.annotations.Nullable;

/**
 * The text of a value in the SELECT that currently supplies it.
 *
 * @param sql in the representation of {@code kind}
 * @param stored null unless it has the values of a column that an index can search
 * @param origin the table and column to name if a value cannot be mapped; empty if there is none
 * @param isColumn whether it becomes NULL when an outer join adds a row of NULLs
 * @param isShort see {@link StoredColumns#isShort}
 * @param defersErrors see {@link DeferredErrors}
 */
record Operand(
    String sql,
    ValueKind kind,
    @Nullable Stored stored,
    String origin,
    boolean isColumn,
    boolean isNotNull,
    boolean isShort,
    boolean defersErrors) {
  /**
   * @param sql the column's qualified name
   * @param isIndexed whether an index starts with the column
   */
  record Stored(String sql, NativeColumn column, Domain domain, boolean isIndexed) {}

  static Operand ofExpression(String sql, ValueKind kind) {
    return new Operand(sql, kind, null, "", false, false, true, false);
  }

  /** Returns a text that groups and sorts like {@link #sql}, and can use an index. */
  String getOrderSql() {
    return stored == null || kind.isString() ? sql : stored.sql();
  }

  Operand withNotNull(boolean isNowNotNull) {
    return new Operand(sql, kind, stored, origin, isColumn, isNowNotNull, isShort, defersErrors);
  }

  /** Returns the column of a UNION ALL of this operand and {@code other}. */
  Operand unite(Operand other) {
    Operand longer = other.isShort ? this : other;
    return new Operand(
        longer.sql,
        longer.kind,
        longer.stored,
        longer.origin.isEmpty() ? other.origin : longer.origin,
        longer.isColumn,
        longer.isNotNull,
        longer.isShort,
        defersErrors || other.defersErrors);
  }

  Operand withKind(String newSql, ValueKind newKind) {
    return new Operand(newSql, newKind, stored, origin, isColumn, isNotNull, isShort, defersErrors);
  }

  /** Returns an expression whose values are among those of this one. */
  Operand deriveExpression(String newSql) {
    return new Operand(newSql, kind, null, origin, false, false, isShort, defersErrors);
  }
}
