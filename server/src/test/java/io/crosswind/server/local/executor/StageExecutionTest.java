package io.crosswind.server.local.executor;

import static io.crosswind.server.local.LocalFixtures.SETTINGS;
import static io.crosswind.server.local.LocalFixtures.createCatalog;
import static io.crosswind.server.local.LocalFixtures.createInput;
import static io.crosswind.server.local.LocalFixtures.createSpool;
import static io.crosswind.server.local.LocalFixtures.createTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.LocalFixtures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StageExecutionTest {
  @TempDir static Path directory;
  private static LocalDatabase database;

  @BeforeAll
  static void startDatabase() {
    database = LocalFixtures.startDatabase(directory);
    database.installCatalog(createCatalog(List.of()), Map.of());
  }

  @AfterAll
  static void stopDatabase() {
    database.close();
  }

  private static List<List<String>> executeStage(String sql, List<Input> inputs, Spool... spools) {
    return LocalFixtures.executeStage(
        database, sql, inputs, List.of(spools), new CancellationToken());
  }

  @Test
  void unwritableDataDirectoryIsATransientIoError() throws IOException {
    Spool rows = createSpool(directory, 1, Collections.nCopies(100_000, List.of("x".repeat(100))));
    List<Input> inputs = List.of(createInput(List.of(), "text"));
    String databaseOid =
        executeStage("SELECT oid FROM pg_database WHERE datname = current_database()", List.of())
            .getFirst()
            .getFirst();
    Path databaseDirectory =
        Path.of("/proc/%d/cwd/base".formatted(database.getServer().getHandle().pid()), databaseOid);
    Files.setPosixFilePermissions(databaseDirectory, PosixFilePermissions.fromString("r-x------"));
    try {
      assertThatThrownBy(() -> executeStage("SELECT count(*) FROM @0 t", inputs, rows))
          .isInstanceOfSatisfying(
              QueryException.class,
              failure -> {
                assertThat(failure.getError().sqlState()).isEqualTo("58030");
                assertThat(failure.getError().kind()).isEqualTo(QueryError.Kind.TRANSIENT);
              });
    } finally {
      Files.setPosixFilePermissions(
          databaseDirectory, PosixFilePermissions.fromString("rwx------"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 30_000})
  void valuesAndOrderSurviveArraysAndTables(int copyCount) {
    Input input =
        createInput(
            List.of(), "text", "character(3)", "integer[]", "box", "numeric", "jsonb", "bytea");
    List<List<String>> distinctRows =
        List.of(
            List.of(
                "a\t\\N\r\n\"{,}é", "x  ", "{{1,NULL}}", "(1,1),(0,0)", "1.00", "null", "\\x5c"),
            List.of("NULL", "   ", "{}", "(0,0),(0,0)", "NaN", "{\"a\": \"\\\\\"}", "\\x"),
            Arrays.asList("\\.", null, null, null, null, null, null),
            Arrays.asList("", null, "[0:0]={1}", null, null, null, null));
    List<List<String>> rows =
        Collections.nCopies(copyCount, distinctRows).stream().flatMap(List::stream).toList();
    assertThat(executeStage("SELECT * FROM @0 t", List.of(input), createSpool(directory, 7, rows)))
        .isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 20_000})
  void correlatedLookupUsesInputCollation(int rowCount) {
    Input input = createInput(List.of(List.of(0), List.of(1)), "text COLLATE crm.ci", "json");
    Spool lower =
        createSpool(
            directory,
            2,
            IntStream.range(0, rowCount).mapToObj(i -> List.of("k" + i, "1")).toList());
    Spool upper =
        createSpool(
            directory,
            2,
            IntStream.range(5, rowCount).mapToObj(i -> List.of("K" + i, "1")).toList());
    String sql = "SELECT sum((SELECT count(*) FROM @1 b WHERE b.c0 = a.c0)) FROM @0 a";
    assertThat(executeStage(sql, List.of(input, input), lower, upper))
        .containsExactly(List.of(Integer.toString(rowCount - 5)));
    assertThat(executeStage("SELECT 1 FROM pg_class WHERE relname ~ '^input_'", List.of()))
        .isEmpty();
  }

  @Test
  void rowsWiderThanAPageSurviveTables() {
    List<String> types = List.of("text", "character(3)", "integer[]", "name", "uuid");
    List<String> values = Arrays.asList("a\t\\N\r\n\"{,}é", "x  ", "{{1,NULL}}", "NULL", null);
    Input input =
        createInput(
            List.of(),
            Collections.nCopies(200, types).stream().flatMap(List::stream).toArray(String[]::new));
    List<List<String>> rows =
        Collections.nCopies(
            1_000, Collections.nCopies(200, values).stream().flatMap(List::stream).toList());

    assertThat(
            executeStage("SELECT * FROM @0 t", List.of(input), createSpool(directory, 1_000, rows)))
        .isEqualTo(rows);
  }

  @Test
  void countsRowsWithoutColumns() {
    Spool spool = createSpool(directory, 0, Collections.nCopies(7, List.of()));
    assertThat(executeStage("SELECT count(*) FROM @0 t", List.of(createInput(List.of())), spool))
        .containsExactly(List.of("7"));
  }

  @Test
  void cancellationFreesRunningAndQueuedSlots() {
    var cancellation = new CancellationToken();
    var startedStages = new CountDownLatch(2);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Callable<LocalTiming> stage =
          () ->
              database.executeStage(
                  new Operation.LocalSql("SELECT pg_sleep(600)"),
                  List.of(),
                  List.of(),
                  List.of(),
                  SETTINGS,
                  startedStages::countDown,
                  _ -> {},
                  cancellation);
      var stages = IntStream.range(0, 5).mapToObj(_ -> executor.submit(stage)).toList();
      Uninterruptibles.awaitUninterruptibly(startedStages);
      cancellation.cancel(QueryError.of(SqlState.QUERY_CANCELED, "cancelled by test"));
      stages.forEach(future -> assertThatThrownBy(future::get).hasMessageContaining("by test"));
    }
    assertThatThrownBy(() -> executeStage("SELECT 1 / 0", List.of()))
        .hasMessage("division by zero");
    assertThat(executeStage("SELECT 1", List.of())).containsExactly(List.of("1"));
  }

  @Test
  void followsSchemaChangesAndRestartsAfterKill() {
    for (String labels : List.of("'a'", "'a', 'b'")) {
      var type = new UserType("s.e", "CREATE TYPE s.e AS ENUM (" + labels + ")", Map.of());
      database.installCatalog(
          createCatalog(
              List.of(type), createTable("s", "t", "e s.e"), createTable("s", "u", "a date")),
          Map.of("v", "SELECT * FROM s.t"));
    }
    String sql = "SELECT * FROM v, s.u WHERE e = 'b'";
    assertThat(database.analyzeQuery(sql, List.of(), SETTINGS, "ann").tables()).hasSize(2);
    database.getServer().getHandle().children().forEach(ProcessHandle::destroyForcibly);
    database.getServer().getHandle().destroyForcibly();
    assertThat(database.analyzeQuery(sql, List.of(), SETTINGS, "ann").tables()).hasSize(2);
    assertThat(executeStage("SELECT 'b'::s.e", List.of())).containsExactly(List.of("b"));

    database.installCatalog(createCatalog(List.of()), Map.of());
    assertThatThrownBy(() -> database.analyzeQuery("TABLE s.u", List.of(), SETTINGS, "ann"))
        .hasMessageContaining("does not exist");
  }
}
