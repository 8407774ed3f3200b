package io.crosswind.server.session;

import com.google.common.collect.Sets;
import io.crosswind.planner.schema.SqlText;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * One version of a temporary table. It exists only in its session's memory.
 *
 * @param definitions the statements that create it empty in the private PostgreSQL
 * @param types each column's type, with its COLLATE clause
 * @param hasUniqueKey whether a new row must be checked against the others
 */
record TemporaryTable(
    String name,
    List<String> definitions,
    List<String> columns,
    List<String> types,
    boolean hasUniqueKey,
    Statement.CommitAction onCommit,
    ConstantRows rows) {
  static TemporaryTable createUndefined(Statement.NewTable table) {
    return new TemporaryTable(
        table.name().name(),
        List.of(),
        List.of(),
        List.of(),
        false,
        table.onCommit(),
        ConstantRows.EMPTY);
  }

  String getSqlName() {
    return "pg_temp." + SqlText.quoteIdentifier(name);
  }

  TemporaryTable withRows(ConstantRows newRows) {
    return new TemporaryTable(name, definitions, columns, types, hasUniqueKey, onCommit, newRows);
  }

  long countBytes() {
    return rows.byteCount() + definitions.stream().mapToLong(String::length).sum();
  }

  /** Versions of a table share the segments that no statement has rewritten. */
  static long countSharedBytes(Collection<TemporaryTable> versions) {
    Set<String> texts = Sets.newIdentityHashSet();
    for (TemporaryTable version : versions) {
      texts.addAll(version.definitions);
      version.rows.segments().forEach(texts::addAll);
    }
    return texts.stream().mapToLong(String::length).sum();
  }
}
