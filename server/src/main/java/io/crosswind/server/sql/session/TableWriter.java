package io.crosswind.server.sql.session;

import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.sql.evaluation.RowSink;
import io.crosswind.server.sql.parser.Statement;
import io.crosswind.server.sql.parser.WriteParser;
import io.crosswind.server.sql.temporary.ConstantRows;
import io.crosswind.server.sql.temporary.ImportedTypeOids;
import io.crosswind.server.sql.temporary.OpaqueValueCheck;
import io.crosswind.server.sql.temporary.OpaqueValueCheck.TrustedRows;
import io.crosswind.server.sql.temporary.ParsedColumns;
import io.crosswind.server.sql.temporary.TableEditor;
import io.crosswind.server.sql.temporary.TableEditor.Effect;
import io.crosswind.server.sql.temporary.TableRowCollector;
import io.crosswind.server.sql.temporary.TemporaryTable;
import io.crosswind.server.sql.temporary.TemporaryTables;
import io.crosswind.server.sql.temporary.UtilityExpressions;
import io.crosswind.server.sql.temporary.WriteClock;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes one session's writes of temporary tables. */
final class TableWriter {
  private static final int MAX_TABLE_COUNT = 100;
  private static final String DUPLICATE_TABLE = "42P07";
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

  private final Transaction transaction;
  private final boolean canChangeRole;
  private final ImportedTypeOids importedTypeOids;
  private final Supplier<TableEditor> editor;
  private final Runnable viewInstaller;
  private final Supplier<MemoryAccount> memoryAccounts;
  private final Consumer<Notice> notices;

  TableWriter(
      Transaction transaction,
      boolean canChangeRole,
      ImportedTypeOids importedTypeOids,
      Supplier<TableEditor> editor,
      Runnable viewInstaller,
      Supplier<MemoryAccount> memoryAccounts,
      Consumer<Notice> notices) {
    this.transaction = transaction;
    this.canChangeRole = canChangeRole;
    this.importedTypeOids = importedTypeOids;
    this.editor = editor;
    this.viewInstaller = viewInstaller;
    this.memoryAccounts = memoryAccounts;
    this.notices = notices;
  }

  List<Integer> inferParameterTypes(Statement.ChangeTable change, List<Integer> declaredOids) {
    TemporaryTable table = getTable(change.table(), change);

    return change.text().sql().contains("$")
        ? relocateErrors(
            change.text(),
            () ->
                editor
                    .get()
                    .retryOnTypeChange(() -> {
                      List<Integer> typeOids =
                          editor
                              .get()
                              .inferParameterTypes(table, change.text().sql(), declaredOids);
                      importedTypeOids.recordNames(typeOids);
                      return typeOids;
                    }))
        : declaredOids;
  }

  /** Returns the command tag. {@code queryRows} runs the statement's query, if it has one. */
  String executeWrite(
      Statement.TableWrite statement,
      Portal portal,
      Consumer<RowSink> queryRows,
      CopySource copySource,
      CancellationToken cancellation) {
    return switch (statement) {
      case Statement.CreateTable create -> {
        if (shouldCreate(create.table(), create)) {
          createTable(create);
        }
        yield create.command();
      }
      case Statement.CreateTableAs create ->
          shouldCreate(create.table(), create)
              ? createFromQuery(create, portal, queryRows)
              : create.command();
      case Statement.InsertQuery insert ->
          insertQuery(
              getTable(insert.table(), insert),
              insert.prefix(),
              insert.conflictClause(),
              portal,
              queryRows);
      case Statement.RenameTable rename -> {
        changeDefinition(getTable(rename.table(), rename), rename.text(), rename.newName(), null);
        yield rename.command();
      }
      case Statement.TruncateTables truncate -> truncateTables(truncate);
      case Statement.ChangeTable change -> changeTable(change, List.of(portal)).getFirst();
      case Statement.CopyFrom copy -> copyRows(copy, portal, copySource, cancellation);
      case Statement.DropIndexes drop -> dropIndexes(drop);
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

  /**
   * The logical tables lack their sources' defaults and constraints, so LIKE cannot include them.
   */
  private void createTable(Statement.CreateTable create) {
    String sql = WriteParser.bindCurrentUser(create.text().sql(), editor.get().user());
    if (canChangeRole && !sql.equals(create.text().sql())) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a service account's temporary table cannot have current_user in its definition, because the role can change; insert it as a value");
    }
    List<SqlToken> tokens = SqlLexer.tokenizeSql(sql);
    QueryContext likeContext = null;
    if (tokens.stream().anyMatch(token -> token.matches("like"))
        && tokens.stream().noneMatch(token -> token.matches("including"))) {
      viewInstaller.run();
      likeContext = transaction.createContext("", /* isInsert= */ false);
    }
    var table = TemporaryTable.createUndefined(create.table());
    changeDefinition(
        table, new SqlFragment(sql, create.text().characterOffset()), table.name(), likeContext);
  }

  private String truncateTables(Statement.TruncateTables truncate) {
    for (Statement.RelationName name : truncate.tables()) {
      TemporaryTable table = getTable(name, truncate);
      String sql =
          "TRUNCATE "
              + table.getSqlName()
              + (truncate.restartsIdentity() ? " RESTART IDENTITY" : "");
      TableEditor.Outcome outcome =
          editor
              .get()
              .changeRows(
                  table.withRows(ConstantRows.EMPTY),
                  Effect.REMOVES_ROWS,
                  List.of(Command.of(sql)));
      storeTable(transaction.getTables(), outcome.table());
    }
    return truncate.command();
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
      // A result column has the type modifier, but neither a domain nor a collation.
      ValueType type = portal.prepared.getQuery().relation().columns().get(index).type();
      boolean isUserType = type.name().contains(".");
      definition.add(
          SqlText.quoteIdentifier(name)
              + " "
              + (isUserType ? type : columns.get(index).type()).name()
              + (type.collation() == null ? "" : " COLLATE " + type.collation()));
    }
    // The table is stored only with its rows, so that the statement can be repeated after a
    // failure.
    TemporaryTable defined =
        editor
            .get()
            .changeDefinition(
                table,
                definition + create.storageClause(),
                table.name(),
                transaction.getTables(),
                null);
    if (!create.hasData()) {
      storeTable(transaction.getTables(), defined);
      return create.command();
    }
    return insertQuery(defined, "INSERT INTO " + table.getSqlName(), "", portal, queryRows)
        .replace("INSERT 0", "SELECT");
  }

  private String insertQuery(
      TemporaryTable table,
      String prefix,
      String conflictClause,
      Portal portal,
      Consumer<RowSink> queryRows) {
    List<String> types =
        portal.prepared.getQuery().columns().stream().map(column -> column.type().name()).toList();
    var collector = new TableRowCollector();
    try (MemoryAccount memory = memoryAccounts.get()) {
      AnalyzedQuery query = portal.prepared.getQuery();
      String boundClause = conflictClause;
      if (!conflictClause.isBlank()) {
        String row = "SELECT " + String.join(", ", Collections.nCopies(types.size(), "NULL"));
        String head = prefix + "\n" + row + "\n";
        editor.get().checkStatementCasts(table, head + conflictClause, List.of());
        boundClause =
            createRelativeDays()
                .replaceInSql(
                    conflictClause,
                    clause -> editor.get().inferParameterTypes(table, head + clause, List.of()));
      }
      checkSourceClock(
          table,
          query,
          !boundClause.equals(conflictClause)
              || !editor.get().bindStatement(boundClause).equals(boundClause));
      TableEditor writer =
          selectEditor(
              portal, table, conflictClause, boundClause, WriteClock.hasCastOfNow(boundClause));
      queryRows.accept((batch, _, _) -> {
        collector.accept(batch);
        memory.addBytes(batch.getByteCount());
      });
      var insert =
          new TableEditor.QueryInsert(
              prefix,
              writer.bindStatement(boundClause),
              types,
              query.relation().columns().stream().map(Scalar::type).toList(),
              collector.toRows(types.size()));
      checkParsedColumns(table, query, insert.rows());
      return storeInsert(
          writer.insertQueryRows(table, insert),
          memory,
          new TrustedRows(
              query.relation().columns().stream().map(Scalar::type).toList(), insert.rows()));
    } catch (QueryException failure) {
      throw new QueryException(failure.getError().withoutPosition(), failure);
    }
  }

  private boolean hasOmittedConstraints() {
    return editor.get().evaluator().getCatalog().userTypes().stream()
        .anyMatch(UserType::hasOmittedConstraint);
  }

  /** Parses the {@link ParsedColumns} of {@code rows} again, with their domains' constraints. */
  private void checkParsedColumns(TemporaryTable table, AnalyzedQuery query, ConstantRows rows) {
    if (!hasOmittedConstraints()) {
      return;
    }
    for (int index : ParsedColumns.listIndexes(query, editor.get().evaluator().getCatalog())) {
      String type = query.relation().columns().get(index).type().name();
      Command cast =
          Command.of(
              "SELECT pg_catalog.count(c0::%s) FROM pg_catalog.unnest($1::pg_catalog.text[]) AS c0"
                  .formatted(type),
              rows.formatArray(index));
      var _ =
          editor
              .get()
              .changeRows(table.withRows(ConstantRows.EMPTY), Effect.ADDS_ROWS, List.of(cast));
    }
  }

  /** Refuses a write that could compare a source's time in its rows with the transaction's. */
  private void checkSourceClock(
      TemporaryTable table, AnalyzedQuery query, boolean clauseReadsClock) {
    // A prepared query does not retain its catalog.
    Optional<TableName> clockTable =
        TransactionClock.findSourceClockTable(query, editor.get().evaluator().getCatalog());
    if (clockTable.isPresent()
        && (clauseReadsClock
            || (TableEditor.hasCheckConstraint(table) && WriteClock.isReadByDefinition(table)))) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s reads its source's now(), and the write of temporary table \"%s\" reads the clock too, so the statement would see two times; store the rows with CREATE TEMPORARY TABLE AS first, and insert them in a later transaction"
              .formatted(clockTable.get().name(), table.name()));
    }
  }

  private RelativeDays createRelativeDays() {
    TableEditor current = editor.get();
    return new RelativeDays(
        current.evaluator().getDatabase(),
        current.parameters().toSettings(),
        transaction.getClock().getTimes().transactionTime(),
        /* replacesNow= */ true);
  }

  /**
   * Returns the editor for a write, and records which clock it reads.
   *
   * @param datedSql {@code sql} after {@link RelativeDays}
   * @param parsesNow whether the write may convert the text "now" to a time as it runs
   */
  private TableEditor selectEditor(
      Portal portal, TemporaryTable table, String sql, String datedSql, boolean parsesNow) {
    TableEditor current = editor.get().withClock(portal.clock);
    if (parsesNow) {
      transaction.getClock().recordOwnClock("a write that converts the text 'now' to a time");
      return current.withClock(null);
    }
    if (!current.bindStatement(datedSql).equals(sql) || WriteClock.isReadByDefinition(table)) {
      transaction.getClock().recordNow(/* isStored= */ true);
    }
    return current;
  }

  List<String> changeTable(Statement.ChangeTable change, List<Portal> portals) {
    TemporaryTable table = getTable(change.table(), change);
    if (change.command().equals("ANALYZE")) {
      return List.of(change.command());
    }
    if (Set.of("ALTER TABLE", "CREATE INDEX").contains(change.command())) {
      changeDefinition(table, change.text(), table.name(), null);
      return List.of(change.command());
    }
    TableEditor.Outcome outcome =
        relocateErrors(
            change.text(),
            () -> editor.get().retryOnTypeChange(() -> changeRows(table, change, portals)));
    storeTable(transaction.getTables(), outcome.table());
    return outcome.commandTags();
  }

  private String copyRows(
      Statement.CopyFrom copy, Portal portal, CopySource source, CancellationToken cancellation) {
    TemporaryTable table = getTable(copy.table(), copy);
    int columnCount =
        copy.columnCount() > 0
            ? copy.columnCount()
            : table.columns().size() - table.schema().generatedColumns().size();
    try (MemoryAccount memory = memoryAccounts.get()) {
      byte[] data =
          cancellation.runWithStatementTimeout(
              transaction.getParameters().getTimeoutMillis(),
              token -> readCopyData(source.openData(columnCount, copy.isBinary(), token), memory));
      TableRowCollector.checkSize(data.length);
      // Spreadsheets save a byte order mark, which PostgreSQL would take for a part of the first
      // value.
      int start =
          Arrays.mismatch(data, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length && isUtf8(copy)
              ? BYTE_ORDER_MARK.length
              : 0;
      String sql = copy.text().sql();
      TableEditor current =
          selectEditor(
              portal,
              table,
              sql,
              sql,
              WriteClock.hasNowField(data, table) || WriteClock.hasNowLiteral(sql));
      Command command =
          Command.of(current.bindStatement(sql))
              .withCopyInput(writer -> writer.writeBytes(data, start, data.length - start));
      return relocateErrors(
          copy.text(),
          () -> {
            TableEditor.Outcome outcome =
                WriteClock.restorePositions(
                    sql,
                    command.getSql(),
                    () -> current.changeRows(table, Effect.ADDS_ROWS, List.of(command)));
            editor
                .get()
                .checkExpressionCasts(
                    table, UtilityExpressions.listCopyConditions(copy.text().sql()));
            return storeInsert(outcome, memory);
          });
    }
  }

  private static byte[] readCopyData(InputStream input, MemoryAccount memory) {
    try {
      return memory.readBytes(input, TableRowCollector.MAX_BYTE_COUNT + 1);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns whether the option ENCODING is absent or names UTF-8. */
  private static boolean isUtf8(Statement.CopyFrom copy) {
    List<SqlToken> options =
        SqlLexer.tokenizeSql(copy.text().sql()).stream()
            .dropWhile(token -> !token.matches("stdin"))
            .takeWhile(token -> !token.matches("where"))
            .toList();
    // A column list has a symbol after each name.
    return IntStream.range(1, options.size())
        .filter(index ->
            options.get(index - 1).isIdentifier()
                && options.get(index - 1).value().equals("encoding"))
        .mapToObj(options::get)
        .filter(name -> name.kind() != SqlToken.Kind.SYMBOL)
        .allMatch(name -> name.value().replaceAll("[^\\p{Alnum}]", "").matches("(?i)utf8|unicode"));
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

  private String dropIndexes(Statement.DropIndexes drop) {
    for (Statement.RelationName name : drop.indexes()) {
      TemporaryTable table = transaction.getTables().findIndexedTable(name).orElse(null);
      if (table != null) {
        String sql = "DROP INDEX pg_temp." + SqlText.quoteIdentifier(name.name());
        changeDefinition(table, new SqlFragment(sql, 0), table.name(), null);
      } else if (drop.mayBeMissing()) {
        notices.accept(
            new Notice(
                "NOTICE",
                SqlState.SUCCESSFUL_COMPLETION,
                "index \"%s\" does not exist, skipping".formatted(name.name())));
      } else {
        throw WriteParser.createReadOnlyError(drop.command());
      }
    }
    return drop.command();
  }

  private void changeDefinition(
      TemporaryTable table, SqlFragment text, String newName, @Nullable QueryContext likeContext) {
    // A definition keeps its calls, so they cannot be replaced with the transaction's time.
    if (WriteClock.hasNowLiteral(text.sql())
        || (table.rows().byteCount() > 0
            && !editor.get().bindStatement(text.sql()).equals(text.sql()))) {
      transaction
          .getClock()
          .recordOwnClock("a change of a temporary table's definition that reads the clock");
    }
    TemporaryTables otherTables = transaction.getTables().withTable(table.name(), null);
    storeTable(
        otherTables,
        relocateErrors(
            text,
            () ->
                editor
                    .get()
                    .changeDefinition(table, text.sql(), newName, otherTables, likeContext)));
  }

  private TableEditor.Outcome changeRows(
      TemporaryTable table, Statement.ChangeTable change, List<Portal> portals) {
    Effect effect =
        switch (change.command()) {
          case "INSERT" -> Effect.ADDS_ROWS;
          case "DELETE" -> Effect.REMOVES_ROWS;
          default -> Effect.CHANGES_ROWS;
        };
    RelativeDays days = createRelativeDays();
    String datedSql =
        days.replaceInSql(
            change.text().sql(),
            text ->
                editor
                    .get()
                    .inferParameterTypes(table, text, resolveParameterTypes(portals.getFirst())));
    TableEditor current =
        selectEditor(
            portals.getFirst(),
            table,
            change.text().sql(),
            datedSql,
            WriteClock.hasCastOfNow(datedSql));
    String sql = current.bindStatement(datedSql);
    List<List<@Nullable String>> values =
        portals.stream()
            .map(portal ->
                days.replaceInParameters(portal.parameterValues, resolveParameterTypes(portal)))
            .toList();
    List<Command> executions =
        IntStream.range(0, portals.size())
            .mapToObj(index ->
                Command.of(sql, values.get(index).toArray(String[]::new))
                    .withParameterTypes(resolveParameterTypes(portals.get(index))))
            .toList();
    portals.stream()
        .map(this::resolveParameterTypes)
        .distinct()
        .forEach(
            typeOids -> editor.get().checkStatementCasts(table, change.text().sql(), typeOids));
    return WriteClock.restorePositions(
        change.text().sql(), sql, () -> current.changeRows(table, effect, executions));
  }

  private List<Integer> resolveParameterTypes(Portal portal) {
    TableEditor current = editor.get();
    return importedTypeOids.resolveOids(
        portal.prepared.parameterTypeOids(),
        current.parameters().getTimeoutMillis(),
        current.cancellation());
  }

  /** Closes {@code inputMemory} before the table is charged, so that no row counts twice. */
  private String storeInsert(
      TableEditor.Outcome outcome, MemoryAccount inputMemory, TrustedRows... queryRows) {
    inputMemory.close();
    storeTable(transaction.getTables(), outcome.table(), queryRows);
    return outcome.commandTags().getFirst();
  }

  private void storeTable(
      TemporaryTables previous, TemporaryTable table, TrustedRows... queryRows) {
    new OpaqueValueCheck(editor.get().evaluator().getCatalog())
        .checkValues(
            table,
            Stream.concat(
                    Stream.of(queryRows),
                    transaction.getTables().tablesByName().values().stream().map(TrustedRows::of))
                .toList());
    TemporaryTables tables = previous.withTable(table.name(), table);
    TableRowCollector.checkSize(tables.countBytes());
    transaction.changeTables(tables);
    transaction.advanceSequences(table.sequenceStates());
  }

  /** Throws SQLSTATE 25006 unless {@code name} resolves to a temporary table. */
  TemporaryTable getTable(Statement.RelationName name, Statement.Write statement) {
    return transaction
        .getTables()
        .findTable(name)
        .filter(_ -> !name.schema().isEmpty() || !editor.get().isShadowed(name.name()))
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
