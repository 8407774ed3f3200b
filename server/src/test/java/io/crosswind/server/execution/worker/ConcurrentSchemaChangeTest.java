package io.crosswind.server.execution.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalOptions;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.query.ViewDefinition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs stages of the previous catalog while a partly committed schema change is paused. */
class ConcurrentSchemaChangeTest {
  private static final Site NODE = new Site.Node("n1", 0);

  /** Sets {@code pause_state} to 2 at the creation of the view {@code pause}, and waits for 3. */
  private static final String PAUSE_TRIGGER_SQL =
      """
      CREATE SEQUENCE public.pause_state;
      GRANT SELECT ON public.pause_state TO PUBLIC;
      CREATE FUNCTION public.resume_installation() RETURNS bigint STABLE SECURITY DEFINER
        RETURN setval('public.pause_state', 3);
      CREATE FUNCTION public.pause_installation() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql AS $$
      BEGIN
        IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_identity = 'public.pause') THEN
          PERFORM setval('public.pause_state', 2);
          WHILE (SELECT last_value FROM public.pause_state) = 2 LOOP PERFORM pg_sleep(0.01); END LOOP;
        END IF;
      END $$;
      CREATE EVENT TRIGGER pause ON ddl_command_end WHEN TAG IN ('CREATE VIEW')
        EXECUTE FUNCTION public.pause_installation()
      """;

  private static LocalDatabase database;
  private static Catalog previousCatalog;
  private static CompletableFuture<Void> installation;

  @BeforeAll
  static void startSchemaChange(@TempDir Path directory) {
    database = LocalDatabase.start(new LocalOptions(directory, null, 2, 1L << 30, "UTC"));
    var unchanged = new ViewDefinition("unchanged", "TABLE crm.unchanged");
    var dependent = new ViewDefinition("dependent", "SELECT a, b FROM crm.changed");
    database.installCatalog(
        createCatalog(1, "a", "b", "en"),
        List.of(new ViewDefinition("changed", "SELECT 1 AS a, 2 AS b"), unchanged, dependent));
    previousCatalog = database.getCatalog();
    database.addSetupStatement(PAUSE_TRIGGER_SQL);
    List<ViewDefinition> views =
        List.of(
            new ViewDefinition("changed", "SELECT 2 AS b, 1 AS a"),
            unchanged,
            new ViewDefinition("pause", "SELECT 1"),
            dependent);
    installation =
        CompletableFuture.runAsync(
            () -> database.installCatalog(createCatalog(2, "b", "a", "sv"), views),
            Thread::startVirtualThread);
    TestPostgres.waitUntil(() -> queryLong("SELECT last_value FROM public.pause_state") == 2);
  }

  @AfterAll
  static void finishSchemaChange() {
    try {
      queryLong("SELECT public.resume_installation()");
      installation.join();
      assertThat(executeStage("SELECT to_json(ROW(2, 1)::crm.changed)", database.getCatalog()))
          .isEqualTo("{\"b\":2,\"a\":1}");
    } finally {
      database.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT to_json(ROW(1, 2)::crm.changed)",
        "SELECT to_json(ROW(1, 2)::public.changed)",
        "SELECT to_json(ROW(1, 2)::public.dependent)",
        "SELECT to_json(ROW(1, 2)::crm.changed_type)",
        "SELECT 'ä' < 'z' COLLATE crm.changed_collation"
      })
  void stageThatUsesAChangedObjectIsPlannedAgain(String sql) {
    assertThatThrownBy(() -> executeStage(sql, previousCatalog))
        .isInstanceOfSatisfying(
            QueryException.class,
            failure ->
                assertThat(failure.getError().kind()).isEqualTo(QueryError.Kind.SCHEMA_CHANGED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"crm.unchanged", "public.unchanged", "crm.unchanged_type"})
  void stageThatUsesAnUnchangedTypeRunsWithoutWaiting(String type) {
    assertThat(executeStage("SELECT to_json(ROW(1, 2)::%s)".formatted(type), previousCatalog))
        .isEqualTo("{\"a\":1,\"b\":2}");
  }

  private static String executeStage(String sql, Catalog catalog) {
    var operation = new Operation.LocalSql(sql);
    var work = new WorkEstimate(0, new WorkEstimate.Work(1, 1, 1), 0.7);
    StageAssumptions.create(Stage.create(NODE, operation, List.of(), 1, work), catalog)
        .checkDatabase(NODE, database);
    List<Batch> output = new ArrayList<>();
    database.executeStage(
        operation,
        List.of(),
        List.of(),
        List.of(),
        SessionSettings.createDefault("UTC"),
        () -> {},
        output::add,
        new CancellationToken());
    return TestBatches.listRows(output).getFirst().getFirst();
  }

  private static long queryLong(String sql) {
    return database.runAndRollBack(
        new CancellationToken(),
        pipeline ->
            pipeline
                .executePipeline(List.of(Command.of(sql)))
                .getFirst()
                .getRows()
                .getFirst()
                .getLong(0));
  }

  private static Catalog createCatalog(
      int version, String firstColumn, String secondColumn, String locale) {
    LogicalTable changed = createTable("changed", List.of(firstColumn, secondColumn));
    LogicalTable unchanged = createTable("unchanged", List.of("a", "b"));
    return new Catalog(
        version,
        new DatabaseLocale("C", "C", null),
        Map.of(changed.name(), changed, unchanged.name(), unchanged),
        Map.of(),
        List.of(
            createType("crm.changed_type", firstColumn, secondColumn),
            createType("crm.unchanged_type", "a", "b")),
        List.of(
            "CREATE COLLATION crm.changed_collation (provider = icu, locale = '%s')"
                .formatted(locale)),
        Map.of());
  }

  private static UserType createType(String name, String firstColumn, String secondColumn) {
    return new UserType(
        name,
        "CREATE TYPE %s AS (%s integer, %s integer)".formatted(name, firstColumn, secondColumn),
        Map.of());
  }

  private static LogicalTable createTable(String name, List<String> columnNames) {
    List<Column> columns =
        columnNames.stream()
            .map(column -> new Column(column, new ValueType("integer", null), false))
            .toList();
    return new LogicalTable(new TableName("crm", name), columns, List.of(), null, List.of());
  }
}
