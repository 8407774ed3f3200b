package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.source.PartitionProof;
import io.crosswind.server.source.ScannedPartition;
import io.crosswind.server.source.SourceErrors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Detects DDL between a snapshot and the end of one statement.
 *
 * <p>A snapshot does not protect against DDL: after TRUNCATE or a table rewrite it silently reads
 * no rows, it reads partitions that were attached later, and its plan relies on constraints that
 * its rows do not satisfy. So catalog rows are read twice, in the snapshot and after the statement
 * in a new one. If they are equal, no such change lies between. The catalogs do not say which
 * tables a function reads, or which partitions a statement prunes, but the transaction's locks do.
 */
final class TableCheck {
  /** The hash of the names, files, children and definitions of the relations {@code ids}. */
  private static final String RELATIONS_HASH_SQL =
      """
      (SELECT hashtextextended(concat(string_agg(concat(%s,
        (SELECT sum(hashtextextended(xmin::text, inhrelid::bigint)) FROM pg_inherits
          WHERE inhparent = c.oid)),
        ',' ORDER BY c.oid)), 0)
      FROM pg_class c WHERE c.oid = ANY (ids) AND c.relkind NOT IN ('i', 'I'))\
      """
          .formatted(TableState.RELATION_SQL);

  /** The setting carries the IDs past COMMIT, which saves a round trip. */
  private static final String LOCKED_RELATIONS_SQL =
      """
      SELECT %s, set_config('crosswind.relations', ids::text, false),
             EXISTS (SELECT FROM pg_foreign_table WHERE ftrelid = ANY (ids))
      FROM (SELECT %s AS ids OFFSET 0) AS locked\
      """
          .formatted(RELATIONS_HASH_SQL, TransientConstraintCheck.LOCKED_IDS_SQL);

  private static final String CURRENT_RELATIONS_SQL =
      "SELECT %s FROM (SELECT coalesce($1, current_setting('crosswind.relations', true))::oid[] AS ids) AS locked"
          .formatted(RELATIONS_HASH_SQL);

  private final List<TableVersion> tables;
  private final Set<TableVersion> onlyTables;
  private final Map<TableName, TableAccess> accessByTable;
  private final boolean omitsPartitions;
  private final boolean checksLocks;
  private final Map<TableVersion, TableState> statesInSnapshot = new HashMap<>();
  private final TransientConstraintCheck constraintCheck = new TransientConstraintCheck();
  private long relationsHash;
  private @Nullable String relationIds;
  private boolean hasReadForeignTable;
  private boolean hasLockedInputs;
  private @Nullable QueryError error;

  /**
   * @param partitions those of {@code tables} that are among these are read with {@code ONLY}
   * @param accessByTable the session's knowledge, which the check updates
   * @param isResultSmall whether the rows may wait for the end of the statement, when its locks
   *     tell which partitions to check
   */
  TableCheck(
      List<TableVersion> tables,
      List<ScannedPartition> partitions,
      Map<TableName, TableAccess> accessByTable,
      boolean isResultSmall) {
    this.tables = tables;
    onlyTables =
        partitions.stream()
            .map(ScannedPartition::table)
            .filter(tables::contains)
            .collect(Collectors.toSet());
    this.accessByTable = accessByTable;
    omitsPartitions = isResultSmall && tables.stream().anyMatch(TableState::isPlainParent);
    checksLocks =
        tables.stream()
                .anyMatch(
                    table -> table.traits().isPartitioned() || table.traits().isInheritanceParent())
            || tables.stream()
                .anyMatch(table ->
                    !onlyTables.contains(table)
                        && accessByTable.get(table.name()) != TableAccess.DIRECT);
  }

  private Command createStateCommand(TableVersion table) {
    return onlyTables.contains(table)
        ? TableState.createOnlyTableCommand(table.name())
        : TableState.createCommand(table, omitsPartitions);
  }

  /** Returns the commands to run in the snapshot, before the statement. */
  List<Command> createCommandsBefore() {
    return tables.stream()
        .map(table ->
            createStateCommand(table)
                .withResultListener(
                    result -> checkDefinition(table, TableState.parseResult(result))))
        .toList();
  }

  /**
   * Returns the command that verifies {@code proof} in the snapshot. It does not lock the table.
   */
  Command createProofCommand(PartitionProof proof) {
    TableVersion table = proof.table();
    boolean hasDependencyHash = proof.dependencyHash() != 0;
    long expectedHash = hasDependencyHash ? proof.dependencyHash() : table.definitionHash();
    Command command =
        hasDependencyHash
            ? DefinitionHash.createDependencyCommand(
                table.name(), proof.columnNames(), expectedHash)
            : TableState.createProofCommand(table);
    return command.withResultListener(result -> {
      long hash = result.batches().isEmpty() ? 0 : result.getFirstRow().getLong(0);
      if (hash != expectedHash) {
        error =
            hash == PartitionProof.UNREADABLE_TABLE_HASH
                ? PartitionProof.createMissingTableError(table.name())
                : createDefinitionError(table.name());
      }
    });
  }

  /** Returns the commands to run in the snapshot, after the statement. */
  List<Command> createCommandsAfter() {
    return checksLocks
        ? List.of(
            Command.of(LOCKED_RELATIONS_SQL)
                .withCaching()
                .withResultListener(result -> recordLockedRelations(result.getFirstRow())),
            constraintCheck.createLocksCommand())
        : tables.isEmpty() ? List.of() : List.of(constraintCheck.createTablesCommand(tables));
  }

  /**
   * Returns the commands to run in a new snapshot: on the same connection after COMMIT or, once the
   * earlier commands have been answered, on any connection.
   */
  List<Command> createFinalCommands() {
    List<Command> commands = new ArrayList<>(createComparisonCommands());
    if (checksLocks) {
      commands.add(
          Command.of(CURRENT_RELATIONS_SQL, relationIds)
              .withCaching()
              .withResultListener(result -> {
                if (error == null
                    && !hasLockedInputs
                    && result.getFirstRow().getLong(0) != relationsHash) {
                  error = createChangeError("a partition, or a table that a view or policy reads,");
                }
              }));
    }
    commands.addAll(createRecheckCommands());
    return commands;
  }

  /**
   * Returns the last of the {@link #createFinalCommands}, which are known only once the {@link
   * #createCommandsAfter} have been answered. Normally there are none.
   */
  List<Command> createRecheckCommands() {
    return constraintCheck.createRecheckCommands(() -> {
      if (error == null) {
        error = createChangeError("a table that the statement reads");
      }
    });
  }

  /**
   * Returns whether {@link #createComparisonCommands} are the whole check once the statement has
   * returned a row. It then holds a lock on every relation that it reads.
   */
  boolean hasKnownInputs() {
    return statesInSnapshot.values().stream().allMatch(TableState::hasKnownInputs);
  }

  /** Returns the commands that compare the named tables in a new snapshot. */
  List<Command> createComparisonCommands() {
    return createComparisonCommands(Runnable::run);
  }

  /** Like {@link #createComparisonCommands()}, but {@code executor} runs each comparison. */
  List<Command> createComparisonCommands(Executor executor) {
    return tables.stream()
        .map(table ->
            createStateCommand(table)
                .withResultListener(result ->
                    executor.execute(() -> checkUnchanged(table, TableState.parseResult(result)))))
        .toList();
  }

  /**
   * Notes that the {@link #createComparisonCommands} have passed while the statement holds its
   * locks. It reads the same files from then on, so a partition that is attached later is harmless.
   */
  void markInputsLocked() {
    hasLockedInputs = true;
  }

  boolean hasReadForeignTable() {
    return hasReadForeignTable;
  }

  void throwIfFailed() {
    if (error != null) {
      throw new QueryException(error);
    }
  }

  private void recordLockedRelations(CommandResult.Row row) {
    relationsHash = row.getLong(0);
    relationIds = row.getString(1);
    hasReadForeignTable = row.getBoolean(2);
    if (hasReadForeignTable) {
      tables.forEach(
          table -> accessByTable.replace(table.name(), TableAccess.INDIRECT, TableAccess.FOREIGN));
    }
  }

  private void checkDefinition(TableVersion table, @Nullable TableState state) {
    String name = SqlText.quoteTableName(table.name());
    if (state == null || state.definitionHash() != table.definitionHash()) {
      accessByTable.remove(table.name());
      error =
          state == null && table.expectsMissingTable()
              ? PartitionProof.createMissingTableError(table.name())
              : createDefinitionError(table.name());
      return;
    }
    statesInSnapshot.put(table, state);
    if (onlyTables.contains(table)) {
      return;
    }
    accessByTable.merge(
        table.name(),
        state.isDirect() ? TableAccess.DIRECT : TableAccess.INDIRECT,
        (known, seen) -> known == TableAccess.FOREIGN && !state.isDirect() ? known : seen);
    if (error == null && !state.isDirect() && !checksLocks) {
      error =
          SourceErrors.createTransientError(
              SqlState.SERIALIZATION_FAILURE,
              "table %s has a new row security policy or foreign partition".formatted(name));
    }
  }

  private void checkUnchanged(TableVersion table, @Nullable TableState state) {
    if (hasLockedInputs) {
      checkDefinition(table, state);
    } else if (error == null && !Objects.equals(state, statesInSnapshot.get(table))) {
      error = createChangeError("table " + SqlText.quoteTableName(table.name()));
      checkDefinition(table, state);
    }
  }

  static QueryError createDefinitionError(TableName table) {
    return QueryError.of(
            SqlState.SERIALIZATION_FAILURE,
            "table %s was altered or dropped".formatted(SqlText.quoteTableName(table)))
        .withKind(QueryError.Kind.SCHEMA_CHANGED);
  }

  private static QueryError createChangeError(String subject) {
    return SourceErrors.createTransientError(
        SqlState.SERIALIZATION_FAILURE,
        subject
            + " was truncated, rewritten, repartitioned, reindexed or redefined after the snapshot was taken");
  }
}
