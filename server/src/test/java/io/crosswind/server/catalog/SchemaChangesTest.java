package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.source.SchemaReader.SchemaDigest;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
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
    ClusterConfig config =
        TestConfigs.createConfig(
            directory,
            1,
            "sources: [{name: s, region: r0, url: 'postgresql://reader@127.0.0.1:%d/postgres'}]\n"
                .formatted(server.getPort()));
    new PostgresDriver(_ -> null)
        .inspectServer(
            config.listServers().getFirst(),
            config.security(),
            reader -> {
              SchemaDigest previousDigest = reader.readDigest(false);
              SourceSchema previous = reader.importSchema(false);
              server.executeScript("postgres", change);
              var changes = new SchemaChanges(previous, previousDigest, reader.readDigest(false));
              if (changeAfterDigest != null) {
                server.executeScript("postgres", changeAfterDigest);
              }

              SourceSchema imported = changes.importChanges(reader, false);

              assertThat(imported).isEqualTo(reader.importSchema(false)).isNotEqualTo(previous);
              assertThat(imported.findTable(UNCHANGED))
                  .containsSame(previous.findTable(UNCHANGED).orElseThrow());
              return true;
            });
  }
}
