package io.crosswind.server.session;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.session.TableEditor.Effect;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Executes one session's writes of temporary tables. */
final class TableWriter {
  private static final int MAX_TABLE_COUNT = 100;
  private static final String DUPLICATE_TABLE = "42P07";
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

  private final Transaction transaction;
  private final Supplier<TableEditor> editor;
  private final Supplier<MemoryAccount> memoryAccounts;
  private final Consumer<Notice> notices;

  TableWriter(
      Transaction transaction,
      Supplier<TableEditor> editor,
      Supplier<MemoryAccount> memoryAccounts,
      Consumer<Notice> notices) {
    this.transaction = transaction;
    this.editor = editor;
    this.memoryAccounts = memoryAccounts;
    this.notices = notices;
  }

  List<Integer> inferParameterTypes(Statement.ChangeTable change, List<Integer> declaredOids) {
    TemporaryTable table = getTable(change.table(), change);

    return change.text().sql().contains("$")
        ? relocateErrors(
            change.text(),
            () -> editor.get().inferParameterTypes(table, change.text().sql(), declaredOids))
        : declaredOids;
  }

  /** Returns the command tag. {@code queryRows} runs the statement's query, if it has one. */
  String executeWrite(
      Statement.TableWrite statement,
      Portal portal,
      Consumer<RowSink> queryRows,
      CopySource copySource) {
    return switch (statement) {
      case Statement.CreateTable create -> {
        if (shouldCreate(create.table(), create)) {
          applyText(
              TemporaryTable.createUndefined(create.table()),
              Effect.CHANGES_DEFINITION,
              create.text(),
              UnaryOperator.identity());
        }
        yield create.command();
      }
      case Statement.CreateTableAs create ->
          shouldCreate(create.table(), create)
              ? createFromQuery(create, portal, queryRows)
              : create.command();
      case Statement.InsertQuery insert ->
          insertQuery(getTable(insert.table(), insert), insert.columns(), portal, queryRows);
      case Statement.ChangeTable change -> changeTable(change, List.of(portal)).getFirst();
      case Statement.CopyFrom copy -> copyRows(copy, copySource);
      case Statement.DropTables drop -> dropTables(drop);
      case Statement.DiscardTables discard -> {
        transaction.changeTables(TemporaryTables.EMPTY);
        yield discard.command();
      }
    };
  }

  private boolean shouldCreate(Statement.NewTable table, Statement.Write statement) {
    String schema = table.name().schema();
    boolean isInTemporarySchema =
        schema.isEmpty()
            ? table.isTemporary()
                || transaction
                    .getParameters()
                    .toSettings()
                    .searchPath()
                    .matches("\"?pg_temp\"?\\s*(,.*)?")
            : schema.equals(TemporaryTables.SCHEMA);
    if (!isInTemporarySchema) {
      throw WriteParser.createReadOnlyError(statement.command());
    }
    if (transaction.getTables().findTable(table.name()).isPresent()) {
      String message = "relation \"%s\" already exists".formatted(table.name().name());
      if (!table.mayExist()) {
        throw new QueryException(DUPLICATE_TABLE, message);
      }
      notices.accept(new Notice("NOTICE", DUPLICATE_TABLE, message + ", skipping"));
      return false;
    }
    if (transaction.getTables().tablesByName().size() >= MAX_TABLE_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may have at most %d temporary tables".formatted(MAX_TABLE_COUNT));
    }
    return true;
  }

  private String createFromQuery(
      Statement.CreateTableAs create, Portal portal, Consumer<RowSink> queryRows) {
    List<ResultColumn> columns = portal.prepared.getQuery().columns();
    if (create.columns().size() > columns.size()) {
      throw new QueryException(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    var table = TemporaryTable.createUndefined(create.table());
    var definition = new StringJoiner(", ", "CREATE TABLE %s (".formatted(table.getSqlName()), ")");
    for (int index = 0; index < columns.size(); index++) {
      String name =
          index < create.columns().size() ? create.columns().get(index) : columns.get(index).name();
      ValueType type = columns.get(index).type();
      definition.add(
          SqlText.quoteIdentifier(name)
              + " "
              + type.name()
              + (type.collation() == null ? "" : " COLLATE " + type.collation()));
    }
    applyText(
        table,
        Effect.CHANGES_DEFINITION,
        new SqlFragment(definition.toString(), 0),
        UnaryOperator.identity());
    return insertQuery(getTable(create.table().name(), create), List.of(), portal, queryRows)
        .replace("INSERT 0", "SELECT");
  }

  private String insertQuery(
      TemporaryTable table, List<String> columns, Portal portal, Consumer<RowSink> queryRows) {
    if (!portal.getSettings().equals(portal.getSettings().toPortable())) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "storing the rows of a query requires DateStyle ISO and extra_float_digits of at least 1");
    }
    List<String> types =
        portal.prepared.getQuery().columns().stream().map(column -> column.type().name()).toList();
    var collector = new TableEditor.RowCollector();
    try (MemoryAccount memory = memoryAccounts.get()) {
      queryRows.accept((batch, _, _) -> {
        collector.accept(batch);
        memory.addBytes(batch.getByteCount());
      });
      return applyCommands(
              table,
              Effect.ADDS_ROWS,
              "",
              List.of(
                  TableEditor.createInsert(table, columns, types, collector.toRows(types.size()))))
          .getFirst();
    } catch (QueryException failure) {
      throw new QueryException(failure.getError().withoutPosition(), failure);
    }
  }

  List<String> changeTable(Statement.ChangeTable change, List<Portal> portals) {
    TemporaryTable table = getTable(change.table(), change);
    if (change.command().equals("ANALYZE")) {
      return List.of(change.command());
    }
    Effect effect =
        switch (change.command()) {
          case "INSERT" -> Effect.ADDS_ROWS;
          case "ALTER TABLE", "CREATE INDEX" -> Effect.CHANGES_DEFINITION;
          default -> Effect.CHANGES_ROWS;
        };
    List<Command> executions =
        portals.stream()
            .map(portal ->
                Command.of(change.text().sql(), portal.parameterValues.toArray(String[]::new))
                    .withParameterTypes(portal.prepared.parameterTypeOids()))
            .toList();
    return relocateErrors(
        change.text(), () -> applyCommands(table, effect, change.text().sql(), executions));
  }

  private String copyRows(Statement.CopyFrom copy, CopySource source) {
    TemporaryTable table = getTable(copy.table(), copy);
    InputStream input =
        source.openData(
            copy.columnCount() > 0 ? copy.columnCount() : table.columns().size(), copy.isBinary());
    try (MemoryAccount memory = memoryAccounts.get()) {
      byte[] data = memory.readBytes(input, TableEditor.MAX_BYTE_COUNT + 1);
      TableEditor.checkSize(data.length);
      // Spreadsheets save a byte order mark, which PostgreSQL would take for a part of the first
      // value.
      int start =
          Arrays.mismatch(data, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length
              ? BYTE_ORDER_MARK.length
              : 0;
      return applyText(
          table,
          Effect.ADDS_ROWS,
          copy.text(),
          command ->
              command.withCopyInput(writer -> writer.writeBytes(data, start, data.length - start)));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private String dropTables(Statement.DropTables drop) {
    for (Statement.RelationName name : drop.tables()) {
      if (drop.mayBeMissing() && transaction.getTables().findTable(name).isEmpty()) {
        notices.accept(
            new Notice(
                "NOTICE",
                SqlState.SUCCESSFUL_COMPLETION,
                "temporary table \"%s\" does not exist, skipping".formatted(name.name())));
      } else {
        transaction.changeTables(
            transaction.getTables().withTable(getTable(name, drop).name(), null));
      }
    }
    return drop.command();
  }

  private String applyText(
      TemporaryTable table, Effect effect, SqlFragment text, UnaryOperator<Command> options) {
    return relocateErrors(
            text,
            () ->
                applyCommands(
                    table, effect, text.sql(), List.of(options.apply(Command.of(text.sql())))))
        .getFirst();
  }

  private List<String> applyCommands(
      TemporaryTable table, Effect effect, String sql, List<Command> executions) {
    TableEditor.Outcome outcome = editor.get().applyCommands(table, effect, sql, executions);
    TemporaryTables tables = transaction.getTables().withTable(table.name(), outcome.table());
    TableEditor.checkSize(tables.countBytes());
    transaction.changeTables(tables);
    return outcome.commandTags();
  }

  private TemporaryTable getTable(Statement.RelationName name, Statement.Write statement) {
    return transaction
        .getTables()
        .findTable(name)
        .orElseThrow(() -> WriteParser.createReadOnlyError(statement.command()));
  }

  private static <T> T relocateErrors(SqlFragment text, Supplier<T> action) {
    try {
      return action.get();
    } catch (QueryException failure) {
      throw text.relocateError(failure);
    }
  }
}
