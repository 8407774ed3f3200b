package io.crosswind.server.sql.temporary;

import com.google.common.base.Ascii;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.dialect.ExactText;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.dependency.DependencyCheck;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalSettings;
import io.crosswind.server.local.process.PipelineExecutor;
import io.crosswind.server.local.querytree.SourceCastCheck;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.sql.evaluation.LocalEvaluator;
import io.crosswind.server.sql.parameter.SessionParameters;
import io.crosswind.server.sql.parser.Statement;
import io.crosswind.server.sql.parser.WriteParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next version of a temporary table. The private PostgreSQL runs the client's
 * statement on a copy, in a transaction that is rolled back, so types, defaults, constraints and
 * errors are its own. See journal/clients-temporary-tables.md.
 *
 * @param clock the times that a write sees; null for those of its private transaction
 * @param onFailedWrite receives the values that a failed write has left in the sequences
 */
public record TableEditor(
    LocalEvaluator evaluator,
    String user,
    SessionParameters parameters,
    @Nullable QueryClock clock,
    CancellationToken cancellation,
    Consumer<List<SequenceState>> onFailedWrite) {
  private static final Pattern CHECK_CONSTRAINT =
      Pattern.compile(
          "ALTER TABLE %1$s ADD CONSTRAINT %1$s CHECK ".formatted("(?:\"[^\"]*+\"|[^\" ])++"));

  /** The bytes of the constants in a table's definition whose output may be lossy. */
  private static final String CONSTANTS_SQL =
      """
      SELECT coalesce(string_agg(DISTINCT parts[1], ',' ORDER BY parts[1]), '') FROM (
        SELECT adbin::text FROM pg_attrdef WHERE adrelid = to_regclass($1)
        UNION ALL SELECT conbin::text FROM pg_constraint WHERE conrelid = to_regclass($1)
        UNION ALL SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid = to_regclass($1)) AS trees (tree),
        regexp_matches(tree, ' :consttype (?:14[23]|36[14]5|[0-9]{5,}) [^{}[]*([[][^]]*)', 'g') AS parts\
      """;

  /** What a statement may do. */
  public enum Effect {
    ADDS_ROWS,
    REMOVES_ROWS,
    CHANGES_ROWS
  }

  /**
   * An INSERT whose query has returned {@code rows}.
   *
   * @param inputTypes the types that parse the text of {@code rows}
   * @param queryTypes the types of the query's columns, which may be domains over {@code
   *     inputTypes}
   */
  public record QueryInsert(
      String prefix,
      String conflictClause,
      List<String> inputTypes,
      List<ValueType> queryTypes,
      ConstantRows rows) {}

  public record Outcome(TemporaryTable table, List<String> commandTags) {}

  public TableEditor withClock(@Nullable QueryClock newClock) {
    return new TableEditor(evaluator, user, parameters, newClock, cancellation, onFailedWrite);
  }

  /** Returns a client's {@code sql} with the times of this editor. */
  public String bindStatement(String sql) {
    return clock == null
        ? WriteParser.replaceStatementTimestamp(sql)
        : WriteParser.bindClock(sql, clock);
  }

  private String bindDefinition(String sql) {
    return clock == null ? WriteParser.replaceStatementTimestamp(sql) : clock.bindDefinition(sql);
  }

  public static boolean hasCheckConstraint(TemporaryTable table) {
    return table.schema().constraintStatements().stream()
        .anyMatch(sql -> CHECK_CONSTRAINT.matcher(sql).lookingAt());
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
  public boolean isShadowed(String name) {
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

  public List<Integer> inferParameterTypes(
      TemporaryTable table, String sql, List<Integer> declaredOids) {
    return retryOnTypeChange(() -> {
      List<Command> commands = loadTable(table.withRows(ConstantRows.EMPTY));
      commands.add(Command.describeStatement(sql).withParameterTypes(declaredOids));
      return executeCommands(commands).parameterTypeOids();
    });
  }

  /**
   * Runs {@code executions}, which change only the rows of {@code table}. If there are several, a
   * failure advances no sequence, so that the caller can repeat them one by one.
   */
  public Outcome changeRows(TemporaryTable table, Effect effect, List<Command> executions) {
    return retryOnTypeChange(() ->
        changeRows(
            table,
            effect,
            executions.size() == 1 && !mayFreezeRows(executions.getFirst().getSql()),
            pipeline -> executeCheckedCommands(table, this::bindDefinition, executions, pipeline)));
  }

  private Outcome changeRows(
      TemporaryTable table,
      Effect effect,
      boolean advancesSequencesOnFailure,
      Function<PipelineExecutor, List<String>> write) {
    boolean keepsRows = effect == Effect.ADDS_ROWS && !table.schema().hasUniqueKey();
    TemporaryTable loaded = keepsRows ? table.withRows(ConstantRows.EMPTY) : table;
    List<Command> commands =
        loadTable(loaded, TableEditor::formatUnvalidatedConstraint, this::bindDefinition);
    Catalog catalog = evaluator.getCatalog();
    return evaluator.runAndRollBack(
        null,
        user,
        parameters.getTimeoutMillis(),
        cancellation,
        pipeline -> {
          pipeline.executePipeline(commands);
          var sequences = new SequenceReader(pipeline, table);
          List<String> commandTags =
              advancesSequencesOnFailure && !table.sequenceStates().isEmpty()
                  ? writeWithSavepoint(table, sequences, write, pipeline)
                  : write.apply(pipeline);
          TemporaryTable changed =
              readTable(
                  table.schema().addEnumLabels(catalog),
                  table.onCommit(),
                  sequences,
                  pipeline,
                  catalog);
          return new Outcome(
              keepsRows ? changed.withRows(table.rows().append(changed.rows())) : changed,
              commandTags);
        });
  }

  /** PostgreSQL refuses COPY FREEZE after a savepoint. */
  private static boolean mayFreezeRows(String sql) {
    return Ascii.toLowerCase(sql).contains("freeze")
        && SqlLexer.tokenizeSql(sql).stream().anyMatch(token -> token.matches("freeze"));
  }

  /** Runs {@code write}, and reports the sequences to {@code onFailedWrite} if it fails. */
  private List<String> writeWithSavepoint(
      TemporaryTable table,
      SequenceReader sequences,
      Function<PipelineExecutor, List<String>> write,
      PipelineExecutor pipeline) {
    pipeline.executePipeline(List.of(Command.of("SAVEPOINT before_write")));
    try {
      return write.apply(pipeline);
    } catch (QueryException failure) {
      try {
        pipeline.executePipeline(List.of(Command.of("ROLLBACK TO before_write")));
        onFailedWrite.accept(sequences.readStates(table.schema()));
      } catch (QueryException readFailure) {
        // The write was cancelled, or its connection is closed.
        failure.addSuppressed(new QueryException(readFailure.getError()));
      }
      throw failure;
    }
  }

  public Outcome insertQueryRows(TemporaryTable table, QueryInsert insert) {
    String conflictClause = insert.conflictClause();
    boolean computesValues =
        !conflictClause.isBlank()
            || insert.inputTypes().size() < table.columns().size()
            || WriteParser.hasPartialAssignment(insert.prefix());
    return retryOnTypeChange(() ->
        changeRows(
            table,
            Effect.ADDS_ROWS,
            /* advancesSequencesOnFailure= */ true,
            pipeline -> {
              if (computesValues) {
                var domainCheck =
                    new DomainWriteCheck(pipeline, evaluator.getCatalog(), table, conflictClause);
                if (domainCheck.hasConstraints()) {
                  String sql =
                      String.join(
                          "\n", insert.prefix(), stageRows(insert, pipeline), conflictClause);
                  return domainCheck.runWrite(
                      this::bindDefinition,
                      createSessionSettings(),
                      () -> executeClientCommands(List.of(Command.of(sql)), pipeline));
                }
              }
              return executeClientCommands(
                  List.of(
                      createInsert(
                          insert.prefix(), insert.inputTypes(), insert.rows(), conflictClause)),
                  pipeline);
            }));
  }

  /**
   * Parses the rows of {@code insert} into a staging table, which {@link DomainWriteCheck} must not
   * check, and returns the query that reads them in order.
   */
  private static String stageRows(QueryInsert insert, PipelineExecutor pipeline) {
    String table = TemporaryTable.formatSqlName("staging_" + UUID.randomUUID());
    var columns = new StringJoiner(", ");
    var definition =
        new StringJoiner(", ", "CREATE TABLE " + table + " (", ", row_index pg_catalog.int8)");
    for (int index = 0; index < insert.inputTypes().size(); index++) {
      ValueType type = insert.queryTypes().get(index);
      columns.add("c" + index);
      definition.add(
          "c"
              + index
              + " "
              + (Types.isUserDefined(type) ? type.name() : insert.inputTypes().get(index)));
    }
    pipeline.executePipeline(
        List.of(
            Command.of(definition.toString()),
            createInsert(
                "INSERT INTO %s SELECT *, pg_catalog.row_number() OVER () FROM (".formatted(table),
                insert.inputTypes(),
                insert.rows(),
                ") AS parsed")));
    return "SELECT %s FROM %s ORDER BY row_index".formatted(columns, table);
  }

  /** All {@code executions} have the same text. */
  private List<String> executeCheckedCommands(
      TemporaryTable table,
      UnaryOperator<String> clockBinder,
      List<Command> executions,
      PipelineExecutor pipeline) {
    return new DomainWriteCheck(
            pipeline, evaluator.getCatalog(), table, executions.getFirst().getSql())
        .runWrite(
            clockBinder,
            createSessionSettings(),
            () -> executeClientCommands(executions, pipeline));
  }

  /**
   * Runs {@code sql}, which creates or alters {@code table}, and returns the table {@code newName}.
   *
   * @param otherTables the tables whose relation names are taken, and which LIKE may name
   * @param likeContext null, unless LIKE may name the tables and views that the user may read
   */
  public TemporaryTable changeDefinition(
      TemporaryTable table,
      String sql,
      String newName,
      TemporaryTables otherTables,
      @Nullable QueryContext likeContext) {
    return retryOnTypeChange(
        () -> executeDefinition(table, sql, newName, otherTables, likeContext));
  }

  /** See {@link LocalEvaluator#retryOnTypeChange}. */
  public <T> T retryOnTypeChange(Supplier<T> action) {
    return evaluator.retryOnTypeChange(parameters.getTimeoutMillis(), cancellation, action);
  }

  private TemporaryTable executeDefinition(
      TemporaryTable table,
      String sql,
      String newName,
      TemporaryTables otherTables,
      @Nullable QueryContext likeContext) {
    List<Command> commands = new ArrayList<>(List.of(createDefinitionSettings()));

    // Unlike a table without columns, a sequence is an error in LIKE and INHERIT.
    otherTables
        .listDefinitions("CREATE SEQUENCE %s"::formatted)
        .forEach(definition -> commands.add(Command.of(definition)));
    commands.addAll(
        loadTable(
            table, TableEditor::formatValidatedConstraint, WriteParser::markStatementTimestamp));
    Catalog catalog = evaluator.getCatalog();
    var constantBytes = new AtomicReference<String>();
    TemporaryTable changed =
        evaluator.runAndRollBack(
            likeContext,
            user,
            parameters.getTimeoutMillis(),
            cancellation,
            pipeline -> {
              pipeline.executePipeline(commands);
              var sequences = new SequenceReader(pipeline, table);
              List<Command> executions =
                  List.of(Command.of(WriteParser.markStatementTimestamp(sql)));
              evaluator
                  .getDatabase()
                  .checkSearchPath(
                      pipeline,
                      sql,
                      parameters.toSettings(),
                      user,
                      Objects.requireNonNullElse(likeContext, QueryContext.EMPTY),
                      () -> pipeline.executePipeline(executions));
              // CREATE TABLE stores no value, and must keep the role of likeContext.
              var _ =
                  table.columns().isEmpty()
                      ? executeClientCommands(executions, pipeline)
                      : executeCheckedCommands(
                          table, WriteParser::replaceStatementTimestamp, executions, pipeline);
              constantBytes.set(
                  pipeline
                      .executePipeline(List.of(createConstantsQuery(newName)))
                      .getFirst()
                      .getFirstRow()
                      .getString(0));
              return readTable(
                  TemporaryTableSchema.readSchema(newName, pipeline, catalog),
                  table.onCommit(),
                  sequences,
                  pipeline,
                  catalog);
            });
    checkRestorable(changed, Objects.requireNonNull(constantBytes.get()));
    checkExpressionCasts(table, UtilityExpressions.listColumnConversions(sql));
    checkCasts(changed, check -> check.checkTable(changed.getSqlName()));
    return changed;
  }

  /**
   * Throws SQLSTATE 0A000 if {@code sql} needs a cast that only a source can evaluate, or the error
   * of an unavailable relation whose row type it names.
   */
  public void checkStatementCasts(
      TemporaryTable table, String sql, List<Integer> parameterTypeOids) {
    LocalDatabase database = evaluator.getDatabase();
    if (database.hasIncompleteSchema(parameters.toSettings())) {
      runOnEmptyTable(
          table,
          pipeline ->
              database.checkSearchPath(
                  pipeline,
                  sql,
                  parameters.toSettings(),
                  user,
                  QueryContext.EMPTY,
                  () -> SourceCastCheck.createFunction(pipeline, sql, parameterTypeOids)));
    }
    checkCasts(table, check -> check.checkStatement(sql, parameterTypeOids));
  }

  /** Like {@link #checkStatementCasts}, for {@code expressions} over the columns of the table. */
  public void checkExpressionCasts(TemporaryTable table, List<String> expressions) {
    if (!expressions.isEmpty()) {
      checkStatementCasts(
          table,
          "SELECT %s FROM %s".formatted(String.join(", ", expressions), table.getSqlName()),
          List.of());
    }
  }

  private void checkCasts(TemporaryTable table, Consumer<SourceCastCheck> action) {
    Catalog catalog = evaluator.getCatalog();
    if (SourceCastCheck.hasSourceCasts(catalog)) {
      runOnEmptyTable(table, pipeline -> action.accept(new SourceCastCheck(pipeline, catalog)));
    }
  }

  private void runOnEmptyTable(TemporaryTable table, Consumer<PipelineExecutor> action) {
    var _ =
        retryOnTypeChange(() -> {
          List<Command> commands = loadTable(table.withRows(ConstantRows.EMPTY));
          return evaluator.runAndRollBack(
              null,
              user,
              parameters.getTimeoutMillis(),
              cancellation,
              pipeline -> {
                pipeline.executePipeline(commands);
                action.accept(pipeline);
                return table;
              });
        });
  }

  private static Command createConstantsQuery(String tableName) {
    return Command.of(CONSTANTS_SQL, TemporaryTable.formatSqlName(tableName));
  }

  /**
   * Each later write restores the table alone from its deparsed definition. So it must not depend
   * on another one, and its constants must parse back to {@code expectedConstantBytes}.
   */
  private void checkRestorable(TemporaryTable table, String expectedConstantBytes) {
    List<Command> commands = loadTable(table.withRows(ConstantRows.EMPTY));
    commands.add(createDefinitionSettings());
    commands.add(createConstantsQuery(table.name()));
    try {
      if (!executeCommands(commands).getFirstRow().getString(0).equals(expectedConstantBytes)) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "the definition of temporary table \"%s\" has a constant whose output text is another value; write it as a cast from text, such as 'a & (b & c)'::text::tsquery"
                .formatted(table.name()));
      }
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
    DependencyCheck.checkTable(schema.definition(), evaluator.getCatalog());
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
    for (int index = 0; index < schema.sequences().size(); index++) {
      SequenceState state = table.sequenceStates().get(index);
      commands.add(
          Command.of(
              "SELECT pg_catalog.setval($1, $2, $3)",
              schema.sequences().get(index),
              Long.toString(state.lastValue()),
              Boolean.toString(state.isCalled())));
    }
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
      SequenceReader sequences,
      PipelineExecutor pipeline,
      Catalog catalog) {
    QueryContext.TableDefinition definition = schema.definition();
    String select =
        ExactText.createLocal(catalog)
            .wrapStatement(
                "TABLE " + TemporaryTable.formatSqlName(definition.name()), schema.columnTypes());
    var collector = new TableRowCollector();
    pipeline.executePipeline(List.of(Command.of(select).withOutput(collector)));
    return new TemporaryTable(
        schema,
        onCommit,
        sequences.readStates(schema),
        collector.toRows(definition.columns().size()));
  }

  private static Command createDefinitionSettings() {
    return LocalSettings.createPortableOutputCommand(LocalSettings.DEFINITION_SEARCH_PATH);
  }
}
