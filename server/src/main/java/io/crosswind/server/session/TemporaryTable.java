package io.crosswind.server.session;

import com.google.common.base.Equivalence;
import com.google.common.collect.Sets;
import io.crosswind.planner.schema.SqlText;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * One version of a temporary table. It exists only in its session's memory.
 *
 * @param sequenceStatements the statements that restore the values of its sequences
 */
record TemporaryTable(
    TemporaryTableSchema schema,
    Statement.CommitAction onCommit,
    List<String> sequenceStatements,
    ConstantRows rows) {
  static TemporaryTable createUndefined(Statement.NewTable table) {
    return new TemporaryTable(
        TemporaryTableSchema.createUndefined(table.name().name()),
        table.onCommit(),
        List.of(),
        ConstantRows.EMPTY);
  }

  static String formatSqlName(String name) {
    return "pg_temp." + SqlText.quoteIdentifier(name);
  }

  String name() {
    return schema.definition().name();
  }

  List<String> columns() {
    return schema.definition().columns();
  }

  String getSqlName() {
    return formatSqlName(name());
  }

  TemporaryTable withRows(ConstantRows newRows) {
    return new TemporaryTable(schema, onCommit, sequenceStatements, newRows);
  }

  /**
   * Returns whether this version has the sequences of {@code previous}, at most advanced. DDL
   * creates a new list of sequences.
   */
  boolean continuesSequences(TemporaryTable previous) {
    return !sequenceStatements.isEmpty()
        && Equivalence.identity().equivalent(schema.sequences(), previous.schema.sequences());
  }

  long countBytes() {
    return rows.byteCount() + schema.listStatements().stream().mapToLong(String::length).sum();
  }

  /** Versions of a table share the segments that no statement has rewritten. */
  static long countSharedBytes(Collection<TemporaryTable> versions) {
    Set<String> texts = Sets.newIdentityHashSet();
    for (TemporaryTable version : versions) {
      texts.addAll(version.schema.listStatements());
      version.rows.segments().forEach(texts::addAll);
    }
    return texts.stream().mapToLong(String::length).sum();
  }
}
