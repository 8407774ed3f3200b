package io.crosswind.server.session;

import io.crosswind.planner.dialect.ExactText;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.local.AttributeBindings;
import io.crosswind.server.local.EnumLabelBindings;
import io.crosswind.server.local.LocalSettings;
import io.crosswind.server.local.PipelineExecutor;
import io.crosswind.server.local.SourceCastCheck;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.query.QueryContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next version of a temporary table. The private PostgreSQL runs the client's
 * statement on a copy, in a transaction that is rolled back, so types, defaults, constraints and
 * errors are its own. See journal/clients-temporary-tables.md.
 */
record TableEditor(
    LocalEvaluator evaluator,
    String user,
    SessionParameters parameters,
    CancellationToken cancellation) {
  static final int MAX_BYTE_COUNT = 32 << 20;
  private static final Pattern CHECK_CONSTRAINT =
      Pattern.compile(
          "ALTER TABLE %1$s ADD CONSTRAINT %1$s CHECK ".formatted("(?:\"[^\"]*+\"|[^\" ])++"));

  /** What a statement may do. */
  enum Effect {
    /** Its rows are a query's, in which an outer join may give NULL for a NOT NULL domain. */
    ADDS_QUERY_ROWS,
    ADDS_ROWS,
    CHANGES_ROWS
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

  /**
   * Returns a command that has {@code rows} as the query between {@code prefix} and {@code suffix}.
   */
  static Command createInsert(String prefix, List<String> types, ConstantRows rows, String suffix) {
    return Command.of(
        String.join("\n", prefix, QueryContext.TableDefinition.formatSelect(types), suffix),
        rows.formatArrays(types.size()).toArray(String[]::new));
  }

  /**
   * Returns whether a schema that precedes pg_temp on the search path has a relation {@code name}.
   */
  boolean isShadowed(String name) {
    List<String> path = parameters.listSearchPath();
    int index = path.indexOf(TemporaryTables.SCHEMA);
    return index > 0
        && !executeCommands(
                List.of(
                    Command.of(
                        "SELECT FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE relname = $1 AND nspname = ANY ($2::name[])",
                        name,
                        ArrayLiterals.encodeStrings(path.subList(0, index)))))
            .batches()
            .isEmpty();
  }

  List<Integer> inferParameterTypes(TemporaryTable table, String sql, List<Integer> declaredOids) {
    List<Command> commands = loadTable(table.withRows(ConstantRows.EMPTY));
    commands.add(Command.describeStatement(sql).withParameterTypes(declaredOids));
    return executeCommands(commands).parameterTypeOids();
  }

  /** Runs {@code executions}, which change only the rows of {@code table}. */
  Outcome changeRows(TemporaryTable table, Effect effect, List<Command> executions) {
    return changeRows(table, effect, executions, UnaryOperator.identity());
  }

  private Outcome changeRows(
      TemporaryTable table,
      Effect effect,
      List<Command> executions,
      UnaryOperator<String> clockBinder) {
    boolean keepsRows = effect != Effect.CHANGES_ROWS && !table.schema().hasUniqueKey();
    TemporaryTable loaded = keepsRows ? table.withRows(ConstantRows.EMPTY) : table;
    List<Command> commands =
        loadTable(loaded, TableEditor::formatUnvalidatedConstraint, clockBinder);
    Catalog catalog = evaluator.getCatalog();
    if (effect != Effect.ADDS_QUERY_ROWS) {
      commands.addAll(listDomainChecks(table, catalog));
    }
    return evaluator.runAndRollBack(
        null,
        user,
        parameters.getTimeoutMillis(),
        cancellation,
        pipeline -> {
          AttributeBindings.checkAttributes(pipeline, table.schema().definition());
          pipeline.executePipeline(commands);
          DomainWriteCheck domainCheck =
              effect == Effect.ADDS_QUERY_ROWS
                  ? null
                  : new DomainWriteCheck(pipeline, catalog, loaded, createSessionSettings());
          List<String> commandTags = executeClientCommands(executions, pipeline);
          if (domainCheck != null) {
            domainCheck.checkTable(table);
          }
          TemporaryTable changed =
              readTable(
                  table.schema().addEnumLabels(pipeline, catalog),
                  table.onCommit(),
                  pipeline,
                  catalog);
          return new Outcome(
              keepsRows ? changed.withRows(table.rows().append(changed.rows())) : changed,
              commandTags);
        });
  }

  /**
   * Inserts a query's rows with {@code queryTime} as the clock of the defaults, the constraints and
   * {@code conflictClause}, from which {@code insertFactory} creates the statement.
   */
  Outcome insertQueryRows(
      TemporaryTable table,
      Function<String, Command> insertFactory,
      String conflictClause,
      Instant queryTime) {
    UnaryOperator<String> clockBinder = sql -> QueryClock.bindDefinition(sql, queryTime);
    String boundClause = WriteParser.bindClock(conflictClause, queryTime);
    try {
      return changeRows(
          table, Effect.ADDS_QUERY_ROWS, List.of(insertFactory.apply(boundClause)), clockBinder);
    } catch (QueryException failure) {
      boolean readsClock =
          !boundClause.equals(conflictClause)
              || table.schema().listStatements().stream()
                  .anyMatch(sql -> !clockBinder.apply(sql).equals(sql));
      if (!readsClock || !failure.getError().sqlState().equals(SqlState.CHECK_VIOLATION)) {
        throw failure;
      }
      // A source's now(), statement_timestamp() and the literal 'now' are later than queryTime.
      return changeRows(
          table, Effect.ADDS_QUERY_ROWS, List.of(insertFactory.apply(conflictClause)));
    }
  }

  /**
   * Runs {@code sql}, which creates or alters {@code table}, and returns the table {@code newName}.
   *
   * @param otherTables the tables whose relation names are taken, and which LIKE may name
   * @param likeContext null, unless LIKE may name the tables and views that the user may read
   */
  TemporaryTable changeDefinition(
      TemporaryTable table,
      String sql,
      String newName,
      TemporaryTables otherTables,
      @Nullable QueryContext likeContext) {
    List<Command> commands = new ArrayList<>(List.of(createDefinitionSettings()));

    // Unlike a table without columns, a sequence is an error in LIKE and INHERIT.
    otherTables
        .listDefinitions(
            evaluator.listMissingTypes(otherTables.listColumnTypes(), user, cancellation),
            "CREATE SEQUENCE %s"::formatted)
        .forEach(definition -> commands.add(Command.of(definition)));
    commands.addAll(
        loadTable(table, TableEditor::formatValidatedConstraint, UnaryOperator.identity()));
    Catalog catalog = evaluator.getCatalog();
    TemporaryTable changed =
        evaluator.runAndRollBack(
            likeContext,
            user,
            parameters.getTimeoutMillis(),
            cancellation,
            pipeline -> {
              AttributeBindings.checkAttributes(pipeline, table.schema().definition());
              pipeline.executePipeline(commands);
              var domainCheck =
                  new DomainWriteCheck(pipeline, catalog, table, createSessionSettings());
              executeClientCommands(List.of(Command.of(sql)), pipeline);
              TemporaryTable result =
                  readTable(
                      TemporaryTableSchema.readSchema(newName, pipeline, catalog),
                      table.onCommit(),
                      pipeline,
                      catalog);
              domainCheck.checkTable(result);
              return result;
            });
    checkRestorable(changed);
    checkExpressionCasts(table, UtilityExpressions.listColumnConversions(sql));
    checkCasts(changed, check -> check.checkTable(changed.getSqlName()));
    return changed;
  }

  /** Throws SQLSTATE 0A000 if {@code sql} needs a cast that only a source can evaluate. */
  void checkStatementCasts(TemporaryTable table, String sql, List<Integer> parameterTypeOids) {
    checkCasts(table, check -> check.checkStatement(sql, parameterTypeOids));
  }

  /** Like {@link #checkStatementCasts}, for {@code expressions} over the columns of the table. */
  void checkExpressionCasts(TemporaryTable table, List<String> expressions) {
    if (!expressions.isEmpty()) {
      checkStatementCasts(
          table,
          "SELECT %s FROM %s".formatted(String.join(", ", expressions), table.getSqlName()),
          List.of());
    }
  }

  private void checkCasts(TemporaryTable table, Consumer<SourceCastCheck> action) {
    Catalog catalog = evaluator.getCatalog();
    if (!SourceCastCheck.hasSourceCasts(catalog)) {
      return;
    }
    List<Command> commands = loadTable(table.withRows(ConstantRows.EMPTY));
    var _ =
        evaluator.runAndRollBack(
            null,
            user,
            parameters.getTimeoutMillis(),
            cancellation,
            pipeline -> {
              AttributeBindings.checkAttributes(pipeline, table.schema().definition());
              pipeline.executePipeline(commands);
              action.accept(new SourceCastCheck(pipeline, catalog));
              return table;
            });
  }

  /** An imported domain lacks its NOT NULL, so a column gets it unless it already holds a NULL. */
  private static List<Command> listDomainChecks(TemporaryTable table, Catalog catalog) {
    List<Command> commands = new ArrayList<>();
    for (int index = 0; index < table.columns().size(); index++) {
      if (isNotNullDomain(table.schema().columnTypes().get(index), catalog)) {
        String body =
            "BEGIN ALTER TABLE %s ALTER %s SET NOT NULL; EXCEPTION WHEN not_null_violation THEN NULL; END"
                .formatted(table.getSqlName(), SqlText.quoteIdentifier(table.columns().get(index)));
        commands.add(Command.of("DO " + SqlText.quoteLiteral(body)));
      }
    }
    return commands;
  }

  private static boolean isNotNullDomain(ValueType type, Catalog catalog) {
    return catalog.userTypes().stream()
        .filter(userType -> userType.name().equals(type.name()))
        .anyMatch(userType ->
            userType.isNotNull()
                || userType.members().stream()
                    .anyMatch(
                        base -> base.name().isEmpty() && isNotNullDomain(base.type(), catalog)));
  }

  /** Each later write restores the table alone, so it must not depend on another one. */
  private void checkRestorable(TemporaryTable table) {
    try {
      executeCommands(loadTable(table.withRows(ConstantRows.EMPTY)));
    } catch (QueryException failure) {
      if (!failure.getError().sqlState().startsWith("42")) {
        throw failure;
      }
      throw new QueryException(
          QueryError.of(
              SqlState.FEATURE_NOT_SUPPORTED,
              "the definition of temporary table \"%s\" must not depend on other temporary objects: %s"
                  .formatted(table.name(), failure.getMessage())),
          failure);
    }
  }

  private CommandResult executeCommands(List<Command> commands) {
    return evaluator.runAndRollBack(
        null,
        user,
        parameters.getTimeoutMillis(),
        cancellation,
        pipeline -> pipeline.executePipeline(commands).getLast());
  }

  /** Returns the tags of {@code executions}. Deferred constraints are checked at their end. */
  private static List<String> executeClientCommands(
      List<Command> executions, PipelineExecutor pipeline) {
    List<Command> commands = new ArrayList<>(executions);
    commands.add(Command.of("SET CONSTRAINTS ALL IMMEDIATE"));

    commands.add(createDefinitionSettings());
    return pipeline.executePipeline(commands).subList(0, executions.size()).stream()
        .map(CommandResult::tag)
        .toList();
  }

  /** Adds a CHECK constraint as valid if the rows pass it, since a rewrite verifies only those. */
  private static String formatValidatedConstraint(String sql) {
    return "DO "
        + SqlText.quoteLiteral(
            "BEGIN EXECUTE %1$s; EXCEPTION WHEN check_violation OR data_exception THEN EXECUTE %1$s || ' NOT VALID'; END"
                .formatted(SqlText.quoteLiteral(sql)));
  }

  private static String formatUnvalidatedConstraint(String sql) {
    return sql + " NOT VALID";
  }

  private List<Command> loadTable(TemporaryTable table) {
    return loadTable(table, TableEditor::formatUnvalidatedConstraint, UnaryOperator.identity());
  }

  /** Returns the commands that restore {@code table}, and then apply the session's settings. */
  private List<Command> loadTable(
      TemporaryTable table,
      UnaryOperator<String> checkFormatter,
      UnaryOperator<String> clockBinder) {
    TemporaryTableSchema schema = table.schema();
    EnumLabelBindings.checkLabels(schema.definition(), evaluator.getCatalog());
    List<Command> commands = new ArrayList<>(List.of(createDefinitionSettings()));
    schema.creationStatements().forEach(sql -> commands.add(Command.of(clockBinder.apply(sql))));
    if (table.rows().byteCount() > 0) {
      var targets = new StringJoiner(", ", "(", ")").setEmptyValue("");
      var values = new StringJoiner(", ");
      for (int index = 0; index < table.columns().size(); index++) {
        if (!schema.generatedColumns().contains(table.columns().get(index))) {
          targets.add(SqlText.quoteIdentifier(table.columns().get(index)));
          values.add("c" + index);
        }
      }
      commands.add(
          createInsert(
              "INSERT INTO %s %s OVERRIDING SYSTEM VALUE SELECT %s FROM ("
                  .formatted(table.getSqlName(), targets, values),
              schema.definition().types(),
              table.rows(),
              ") AS stored"));
    }
    // A stored row need not pass its CHECK constraints at another time or under other settings.
    schema.constraintStatements().stream()
        .map(clockBinder)
        .forEach(sql ->
            commands.add(
                Command.of(
                    table.rows().byteCount() > 0 && CHECK_CONSTRAINT.matcher(sql).lookingAt()
                        ? checkFormatter.apply(sql)
                        : sql)));
    table.sequenceStatements().forEach(sql -> commands.add(Command.of(sql)));
    commands.add(createSessionSettings());
    return commands;
  }

  private Command createSessionSettings() {
    SessionSettings settings = parameters.toSettings();
    Map<String, String> values = LocalSettings.toParameters(settings);

    values.put("application_name", parameters.values().getOrDefault("application_name", ""));
    return LocalSettings.createCommand(values);
  }

  private static TemporaryTable readTable(
      TemporaryTableSchema schema,
      Statement.CommitAction onCommit,
      PipelineExecutor pipeline,
      Catalog catalog) {
    QueryContext.TableDefinition definition = schema.definition();
    String select =
        ExactText.createLocal(catalog)
            .wrapStatement(
                "TABLE " + TemporaryTable.formatSqlName(definition.name()), schema.columnTypes());
    var collector = new RowCollector();
    List<Command> commands = new ArrayList<>(List.of(Command.of(select).withOutput(collector)));
    schema
        .sequences()
        .forEach(sequence ->
            commands.add(
                Command.of(
                    "SELECT format('SELECT setval(%L, %L, %L)', $1::text, last_value, is_called) FROM "
                        + sequence,
                    sequence)));
    List<String> sequenceStatements =
        pipeline.executePipeline(commands).stream()
            .skip(1)
            .map(result -> result.getFirstRow().getString(0))
            .toList();
    return new TemporaryTable(
        schema, onCommit, sequenceStatements, collector.toRows(definition.columns().size()));
  }

  private static Command createDefinitionSettings() {
    return LocalSettings.createPortableOutputCommand(LocalSettings.DEFINITION_SEARCH_PATH);
  }
}
