package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.SchemaReader.DigestedSchema;
import io.crosswind.server.source.SchemaReader.SchemaDigest;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.TableInspector;
import io.crosswind.server.source.TestGateway;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaChangesTest {
  private static final TableName UNCHANGED = new TableName("public", "unchanged");
  private static TestPostgres server;

  @BeforeAll
  static void startServer(@TempDir Path directory) {
    server = new TestPostgres(directory);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE a ADD note text |
          DROP TABLE b; CREATE TABLE "B" (id int) |
          ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b |
          ALTER TYPE state ADD VALUE 'done'; COMMENT ON TABLE a IS 'text' |
          CREATE INDEX ON a (id) | DROP TABLE b
          """)
  void incrementalImportEqualsAFullOne(
      String change, String changeAfterDigest, @TempDir Path directory) throws IOException {
    server.executeScript(
        "postgres",
        """
        DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TYPE state AS ENUM ('new');
        CREATE TABLE a (id int); CREATE TABLE b (state state); CREATE VIEW v AS TABLE a;
        CREATE TABLE unchanged (id int)\
        """);
    inspectServer(
        directory,
        reader -> {
          SchemaDigest previousDigest = reader.readDigest(false);
          SourceSchema previous = reader.importSchema(false);
          server.executeScript("postgres", change);
          var changes = new SchemaChanges(previous, previousDigest, reader.readDigest(false));
          if (changeAfterDigest != null) {
            server.executeScript("postgres", changeAfterDigest);
          }

          SourceSchema imported = changes.importChanges(reader, false).schema();

          assertThat(imported).isEqualTo(reader.importSchema(false)).isNotEqualTo(previous);
          assertThat(imported.findTable(UNCHANGED))
              .containsSame(previous.findTable(UNCHANGED).orElseThrow());
          return true;
        });
  }

  @Test
  void importHasTheDigestOfADefinitionThatIsLaterReverted(@TempDir Path directory)
      throws IOException {
    server.executeScript("postgres", "CREATE TABLE reverted (id int)");
    inspectServer(
        directory,
        reader -> {
          DigestedSchema first = reader.importWithDigest(false, null);
          server.executeScript("postgres", "ALTER TABLE reverted ADD note text");
          var changes = new SchemaChanges(first.schema(), first.digest(), reader.readDigest(false));
          server.executeScript(
              "postgres", "ALTER TABLE reverted ADD CONSTRAINT own CHECK (id > 0)");
          DigestedSchema second = changes.importChanges(reader, false);
          server.executeScript("postgres", "ALTER TABLE reverted DROP CONSTRAINT own");
          SchemaDigest digest = reader.readDigest(false);
          assertThat(second.digest().definitions()).isNotEqualTo(digest.definitions());
          assertThat(
                  new SchemaChanges(second.schema(), second.digest(), digest)
                      .importChanges(reader, false)
                      .schema())
              .isEqualTo(reader.importSchema(false));
          return true;
        });
  }

  /** The lock holds the import between its snapshot and its list of tables. */
  @Test
  void importThatOverlapsAReplacementHasOneOfTheTables(@TempDir Path directory) throws IOException {
    server.executeScript("postgres", "CREATE SCHEMA finance; CREATE TABLE finance.rates (id int)");
    inspectServer(
        directory,
        reader -> {
          try (PostgresConnection writer = server.openConnection("postgres")) {
            writer.executeScript(
                "BEGIN; DROP TABLE finance.rates; CREATE TABLE public.rates (id int); LOCK pg_description");
            CompletableFuture<SourceSchema> imported =
                CompletableFuture.supplyAsync(
                    () -> reader.importSchema(false), Thread::startVirtualThread);
            TestPostgres.waitUntil(() ->
                writer
                        .execute("SELECT count(*) FROM pg_locks WHERE NOT granted")
                        .getFirstRow()
                        .getLong(0)
                    > 0);
            writer.executeScript("COMMIT");
            assertThat(imported.join().tables())
                .filteredOn(table -> table.name().name().equals("rates"))
                .hasSize(1);
          }
          return true;
        });
  }

  /** The constraint exists only while the source is asked for the proof. */
  @Test
  void proofOfAnotherDefinitionIsDiscarded(@TempDir Path directory) throws IOException {
    server.executeScript("postgres", "CREATE TABLE loaded (region text NOT NULL)");
    inspectServer(
        directory,
        reader -> {
          SourceTable table =
              reader.importSchema(false).findTable(new TableName("public", "loaded")).orElseThrow();
          TableInspector inspector = reader.inspectTable(table);
          TableInspector racingInspector =
              Reflection.newProxy(
                  TableInspector.class,
                  (_, method, arguments) -> {
                    if (!method.getName().equals("hasProvenValues")) {
                      return method.invoke(inspector, arguments);
                    }
                    server.executeScript(
                        "postgres", "ALTER TABLE loaded ADD CONSTRAINT own CHECK (region = 'eu')");
                    try {
                      return inspector.hasProvenValues("region", List.of("eu"), "UTC");
                    } finally {
                      server.executeScript("postgres", "ALTER TABLE loaded DROP CONSTRAINT own");
                    }
                  });
          var declaration =
              new PartitionDeclaration(
                  table.name(),
                  table.definitionHash(),
                  Map.of(),
                  "region",
                  List.of("eu"),
                  List.of());
          assertThat(declaration.checkAtSource(racingInspector, "UTC")).isEmpty();
          assertThat(declaration.checkAtSource(inspector, "UTC").map(PartitionCheck::isProven))
              .contains(false);
          return true;
        });
  }

  private static void inspectServer(Path directory, Function<SchemaReader, Boolean> action)
      throws IOException {
    ClusterConfig config = TestGateway.createConfig(directory, server.getPort(), 10);
    new PostgresDriver(_ -> null)
        .inspectServer(config.listServers().getFirst(), config.security(), action);
  }
}
