package io.crosswind.server.sql.temporary;

import com.google.common.collect.Sets;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.server.sql.parser.Statement;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * One version of a temporary table. It exists only in its session's memory.
 *
 * @param sequenceStates one for each sequence of {@code schema}
 */
public record TemporaryTable(
    TemporaryTableSchema schema,
    Statement.CommitAction onCommit,
    List<SequenceState> sequenceStates,
    ConstantRows rows) {
  public static TemporaryTable createUndefined(Statement.NewTable table) {
    return new TemporaryTable(
        TemporaryTableSchema.createUndefined(table.name().name()),
        table.onCommit(),
        List.of(),
        ConstantRows.EMPTY);
  }

  static String formatSqlName(String name) {
    return "pg_temp." + SqlText.quoteIdentifier(name);
  }

  public String name() {
    return schema.definition().name();
  }

  public List<String> columns() {
    return schema.definition().columns();
  }

  public String getSqlName() {
    return formatSqlName(name());
  }

  public TemporaryTable withRows(ConstantRows newRows) {
    return new TemporaryTable(schema, onCommit, sequenceStates, newRows);
  }

  /** Returns this version with the values of the sequences in {@code statesByStorageId}. */
  TemporaryTable advanceSequences(Map<UUID, SequenceState> statesByStorageId) {
    List<SequenceState> states =
        sequenceStates.stream()
            .map(state -> statesByStorageId.getOrDefault(state.storageId(), state))
            .toList();
    return states.equals(sequenceStates)
        ? this
        : new TemporaryTable(schema, onCommit, states, rows);
  }

  long countBytes() {
    return rows.byteCount() + schema.listStatements().stream().mapToLong(String::length).sum();
  }

  /** Versions of a table share the segments that no statement has rewritten. */
  public static long countSharedBytes(Collection<TemporaryTable> versions) {
    Set<String> texts = Sets.newIdentityHashSet();
    for (TemporaryTable version : versions) {
      texts.addAll(version.schema.listStatements());
      version.rows.segments().forEach(texts::addAll);
    }
    return texts.stream().mapToLong(String::length).sum();
  }
}
