package io.crosswind.server.session;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.local.LocalSettings;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Computes the next version of a temporary table. The private PostgreSQL runs the client's
 * statement on a copy, in a transaction that is rolled back, so types, defaults, constraints and
 * errors are its own. See journal/clients-temporary-tables.md.
 */
record TableEditor(
    LocalEvaluator evaluator,
    String user,
    SessionSettings settings,
    CancellationToken cancellation) {
  static final int MAX_BYTE_COUNT = 32 << 20;

  private static final String COLUMNS_SQL =
      """
      SELECT attname, format_type(atttypid, atttypmod)
          || CASE WHEN attcollation <> typcollation THEN ' COLLATE ' || attcollation::regcollation ELSE '' END,
        EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND (indisunique OR indisexclusion))
      FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
      WHERE attrelid = $1::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum\
      """;

  /** What a statement may do. */
  enum Effect {
    ADDS_ROWS,
    CHANGES_ROWS,
    CHANGES_DEFINITION
  }

  record Outcome(TemporaryTable table, List<String> commandTags) {}

  /** Collects the rows of a table, up to the limit. */
  static final class RowCollector implements Consumer<Batch> {
    private final List<Batch> batches = new ArrayList<>();
    private long byteCount;

    @Override
    public void accept(Batch batch) {
      byteCount += batch.getByteCount();
      checkSize(byteCount);
      batches.add(batch);
    }

    ConstantRows toRows(int columnCount) {
      return ConstantRows.of(batches, columnCount);
    }
  }

  static void checkSize(long byteCount) {
    if (byteCount > MAX_BYTE_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the temporary tables of a session are limited to %d MiB"
              .formatted(MAX_BYTE_COUNT >> 20));
    }
  }

  static Command createInsert(
      TemporaryTable table, List<String> columns, List<String> types, ConstantRows rows) {
    return Command.of(
        "INSERT INTO %s %s %s"
            .formatted(
                table.getSqlName(),
                columns.isEmpty() ? "" : "(" + CopyParser.joinQuoted(columns, ", ") + ")",
                ConstantRows.formatSelect(types, 1)),
        rows.formatArrays(types.size()).toArray(String[]::new));
  }

  List<Integer> inferParameterTypes(TemporaryTable table, String sql, List<Integer> declaredOids) {
    List<Command> commands = defineTable(table);
    commands.add(Command.describeStatement(sql).withParameterTypes(declaredOids));
    return evaluator.executeAndRollBack(commands, user, cancellation).getLast().parameterTypeOids();
  }

  /** Runs {@code executions} of the statement whose text is {@code sql}. */
  Outcome applyCommands(TemporaryTable table, Effect effect, String sql, List<Command> executions) {
    boolean keepsRows = effect == Effect.ADDS_ROWS && !table.hasUniqueKey();
    List<Command> commands = defineTable(table);
    if (!keepsRows && table.rows().byteCount() > 0) {
      commands.add(createInsert(table, List.of(), table.types(), table.rows()));
    }
    int commandIndex = commands.size();
    commands.addAll(executions);
    commands.add(LocalSettings.createPortableOutputCommand());
    var collector = new RowCollector();
    commands.add(Command.of("TABLE " + table.getSqlName()).withOutput(collector));
    if (effect == Effect.CHANGES_DEFINITION) {
      commands.add(Command.of(COLUMNS_SQL, table.getSqlName()));
    }
    List<CommandResult> results = evaluator.executeAndRollBack(commands, user, cancellation);
    TemporaryTable changed =
        effect == Effect.CHANGES_DEFINITION
            ? redefineTable(table, sql, results.getLast().getRows())
            : table;
    ConstantRows rows = collector.toRows(changed.columns().size());
    return new Outcome(
        changed.withRows(keepsRows ? table.rows().append(rows) : rows),
        results.subList(commandIndex, commandIndex + executions.size()).stream()
            .map(CommandResult::tag)
            .toList());
  }

  private List<Command> defineTable(TemporaryTable table) {
    Map<String, String> parameters = LocalSettings.toParameters(settings);
    parameters.put(
        "search_path",
        TemporaryTables.SCHEMA
            + (settings.searchPath().isBlank() ? "" : ", " + settings.searchPath()));
    List<Command> commands = new ArrayList<>(List.of(LocalSettings.createCommand(parameters)));
    table.definitions().forEach(definition -> commands.add(Command.of(definition)));
    return commands;
  }

  private static TemporaryTable redefineTable(
      TemporaryTable table, String sql, List<CommandResult.Row> columns) {
    if (columns.isEmpty()) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED, "a temporary table must have a column");
    }
    return new TemporaryTable(
        table.name(),
        Stream.concat(table.definitions().stream(), Stream.of(sql)).toList(),
        columns.stream().map(column -> column.getString(0)).toList(),
        columns.stream().map(column -> column.getString(1)).toList(),
        columns.getFirst().getBoolean(2),
        table.onCommit(),
        table.rows());
  }
}
