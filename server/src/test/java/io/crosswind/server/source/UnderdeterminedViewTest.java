package io.crosswind.server.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Source views whose rows depend on the order in which the source's plan reads its tables. */
class UnderdeterminedViewTest {
  private static TestPostgres server;
  private static TestGateway gateway;

  @BeforeAll
  static void startServer(@TempDir Path directory, @TempDir Path serverDirectory)
      throws IOException {
    server = new TestPostgres(serverDirectory);
    // An index scan reads the rows of a sensor in the reverse order of a sequential scan.
    server.executeScript(
        "postgres",
        """
        ALTER ROLE reader SET enable_bitmapscan = off;
        CREATE TABLE readings AS SELECT i % 5000 AS sensor, i FROM generate_series(1, 200000) i;
        CREATE INDEX ON readings (sensor, i DESC);
        CREATE VIEW sums AS SELECT sensor, sum(sqrt(i)) AS total FROM readings GROUP BY sensor;
        CREATE FUNCTION read_sums() RETURNS SETOF sums STABLE LANGUAGE sql AS 'TABLE public.sums'
        """);
    server.executeScript("postgres", "VACUUM ANALYZE");
    server.executeScript("postgres", "CREATE DATABASE keys");
    server.executeScript(
        "keys", "CREATE TABLE sensors AS SELECT generate_series(1, 20) AS sensor; ANALYZE");
    gateway = new TestGateway(TestGateway.createConfig(directory, server.getPort(), 10), 1);
  }

  @AfterAll
  static void stopServer() {
    gateway.close();
    server.close();
  }

  @Test
  void materializedSumsEqualThemselves() throws Exception {
    String sources =
        """
        sources:
          - {name: s, region: r0, url: 'postgresql://reader@127.0.0.1:%1$d/postgres'}
          - {name: k, region: r0, url: 'postgresql://reader@127.0.0.1:%1$d/keys'}
        """
            .formatted(server.getPort());
    try (var cluster = TestCluster.startWithConfig(text -> text.replace("sources:\n", sources));
        Connection connection = cluster.connect(0, "root")) {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(
              () -> TestCluster.queryRows(connection, "SELECT FROM s.sums, k.sensors LIMIT 0"),
              List::isEmpty);

      assertThat(
              TestCluster.queryRows(
                  connection,
                  """
                  WITH c AS MATERIALIZED (TABLE s.sums)
                  SELECT count(*) FROM c a JOIN k.sensors USING (sensor) JOIN c b USING (total)
                  """))
          .containsExactly("20");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | SELECT sensor, count(*), sum(i), avg(i / 2.0), max(i::text) FROM readings GROUP BY 1
          true  | SELECT DISTINCT sensor::text, i / 2.0, current_date FROM readings
          true  | SELECT sqrt(i) FROM readings WHERE i IN (SELECT sensor FROM readings)
          false | SELECT avg(sqrt(i)) FROM readings
          false | SELECT array_agg(i) FROM readings
          false | SELECT ARRAY(SELECT i FROM readings)
          false | SELECT DISTINCT make_interval(days => sensor, hours => i) FROM readings
          false | SELECT * FROM read_sums()
          false | TABLE sums
          """)
  void classifiesTheView(boolean isDeterministic, String definition) {
    server.executeScript("postgres", "DROP VIEW IF EXISTS v; CREATE VIEW v AS " + definition);

    assertThat(gateway.readVersion("v").traits().isDeterministic()).isEqualTo(isDeterministic);
  }
}
