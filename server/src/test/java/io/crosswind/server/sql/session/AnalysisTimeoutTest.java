package io.crosswind.server.sql.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.cluster.view.ViewSnapshot;
import io.crosswind.server.cluster.view.ViewStore;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.SecurityConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalOptions;
import io.crosswind.server.query.AnalysisServices;
import io.crosswind.server.query.QueryService;
import io.crosswind.server.security.AccessControl;
import io.crosswind.server.sql.evaluation.RowSink;
import io.crosswind.server.sql.parser.StatementParser;
import io.crosswind.server.sql.view.ViewCatalog;
import io.crosswind.server.telemetry.ClusterStatus;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs statements while one method of the view store or of the analysis services blocks. */
class AnalysisTimeoutTest {
  private LocalDatabase database;

  @BeforeEach
  void startDatabase(@TempDir Path directory) {
    database =
        LocalDatabase.start(
            new LocalOptions(directory.resolve("postgres"), null, 1, 1 << 20, "UTC"));
  }

  @AfterEach
  void stopDatabase() {
    database.close();
  }

  @ParameterizedTest
  @CsvSource({
    "readLatestSnapshot, TABLE missing",
    "readLatestSnapshot, SELECT to_regclass('missing')",
    "readLatestSnapshot, DROP VIEW missing",
    "readLatestSnapshot, CREATE TEMP TABLE copied (LIKE missing)",
    "refreshSchema, TABLE missing"
  })
  void statementTimeoutEndsTheWait(String blockedMethod, String sql, @TempDir Path directory)
      throws IOException {
    var release = new CountDownLatch(1);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals(blockedMethod) && !release.await(10, TimeUnit.SECONDS)) {
            throw new IllegalStateException("the statement has waited 10 s for " + blockedMethod);
          }
          return method.getName().equals("admitAnalysis")
              ? ((Supplier<?>) arguments[1]).get()
              : new ViewSnapshot(0, List.of());
        };
    try (Session session = openSession(directory, handler)) {
      session.startRequest();

      assertThatThrownBy(() -> executeStatement(session, sql))
          .hasMessageContaining("statement timeout");
    } finally {
      release.countDown();
    }
  }

  private Session openSession(Path directory, InvocationHandler handler) throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 1, "sources: []");
    var accessControl =
        new AccessControl(
            new SecurityConfig(true, null, null), directory.resolve("audit.log"), Set::of);
    var views =
        new ViewCatalog(
            () -> config, database, Reflection.newProxy(ViewStore.class, handler), accessControl);
    views.installCatalog(
        new Catalog(
            1,
            new DatabaseLocale("C", "C", null),
            Map.of(),
            Map.of(),
            List.of(),
            List.of(),
            Map.of()));
    Supplier<ClusterStatus> status = () -> new ClusterStatus(List.of(), List.of(), List.of());
    var dispatcher =
        new QueryDispatcher(
            () -> config,
            Reflection.newProxy(QueryService.class, handler),
            database,
            views,
            new RequestFactory(
                () -> config,
                Reflection.newProxy(AnalysisServices.class, handler),
                database,
                views,
                accessControl,
                new SpoolFactory(directory.resolve("spill"), 1 << 20, 1 << 20),
                status),
            accessControl,
            status);
    return new Session(
        dispatcher,
        accessControl.createClient("ana", "sql", "127.0.0.1"),
        /* processId= */ 1,
        List.of(Map.entry("statement_timeout", "500")),
        _ -> {});
  }

  private static void executeStatement(Session session, String sql) {
    PreparedStatement prepared =
        session.prepareStatement(StatementParser.parseSingleStatement(sql), List.of());
    var _ =
        session.executePortal(
            session.bindPortal("", prepared, List.of(), null),
            Long.MAX_VALUE,
            /* isFinalRead= */ true,
            Reflection.newProxy(RowSink.class, (_, _, _) -> null),
            Reflection.newProxy(CopySource.class, (_, _, _) -> null));
  }
}
