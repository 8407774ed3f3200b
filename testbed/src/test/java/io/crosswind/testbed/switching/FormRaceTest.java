package io.crosswind.testbed.switching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.PostgresServer;
import io.crosswind.testbed.fleet.SourceSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A source scans a table that the plan expects it to search. The scan takes hours, because the
 * pattern backtracks on a row that no search visits.
 */
class FormRaceTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void searchOvertakesTheScanAndLaterQueriesStartWithIt() throws Exception {
    try (Fleet fleet =
        Fleet.start(
            FleetSpec.builder(List.of(new SourceSpec("shop", "us-east")))
                .setLogDirectory(Path.of("target", "form-race"))
                .build())) {
      PostgresServer server = fleet.getServer("shop");
      server.executeSql(
          """
          CREATE TABLE items AS SELECT id, md5(id::text) AS token FROM generate_series(1, 200000) id;
          ALTER TABLE items ADD PRIMARY KEY (id);
          ANALYZE items;
          UPDATE items SET token = repeat('a', 2001) || 'b' WHERE id = 150000;
          ALTER TABLESPACE pg_default SET (random_page_cost = 1000000)\
          """);
      fleet.startCluster(new ClusterSpec(Layout.SINGLE_NODE, List.of()));
      try (var client = new HttpQueryClient(fleet.getNodes().getFirst().getHttpUri(), TIMEOUT)) {
        assertThat(runQuery(client, 1, "201").path("switches").findValuesAsText("reason"))
            .anyMatch(reason -> reason.matches(".*without sequential scans.*which won"));
        await()
            .atMost(TIMEOUT)
            .until(() ->
                server.queryLong(
                        "SELECT count(*) FROM pg_stat_activity WHERE usename = 'reader' AND state = 'active' AND query LIKE '%(a*)%'")
                    == 0);

        // The work model learns after the answer has left.
        await()
            .atMost(TIMEOUT)
            .untilAsserted(() ->
                assertThat(runQuery(client, 2, "202").path("stages").findValuesAsText("sql"))
                    .filteredOn(sql -> sql.contains("items"))
                    .singleElement()
                    .asString()
                    .endsWith("/* form=indexed */"));
      }
    }
  }

  /** The scan sends 600 kB to the node's join before it stalls. */
  @Test
  void winningRivalReplacesTheRowsThatAJoinHasReceived() throws Exception {
    try (Fleet fleet =
        Fleet.start(
            FleetSpec.builder(
                    List.of(new SourceSpec("shop", "us-east"), new SourceSpec("crm", "us-east")))
                .setLogDirectory(Path.of("target", "form-race-join"))
                .build())) {
      fleet
          .getServer("shop")
          .executeSql(
              """
              CREATE TABLE items AS SELECT id, md5(id::text) AS token, repeat('x', CASE WHEN id <= 600 THEN 1000 END) AS note FROM generate_series(1, 400000) id;
              ALTER TABLE items ADD PRIMARY KEY (id);
              ANALYZE items;
              UPDATE items SET token = repeat('a', 2001) || 'b' WHERE id = 150000;
              ALTER TABLESPACE pg_default SET (random_page_cost = 1000000)\
              """);
      fleet
          .getServer("crm")
          .executeSql(
              "CREATE TABLE owners AS SELECT generate_series(1, 700) AS id; ANALYZE owners");
      fleet.startCluster(new ClusterSpec(Layout.SINGLE_NODE, List.of()));
      try (var client = new HttpQueryClient(fleet.getNodes().getFirst().getHttpUri(), TIMEOUT)) {
        String queryId =
            client.submitQuery(
                """
                SELECT count(*), count(DISTINCT i.note || o.id), sum(i.id) FROM crm.owners o FULL JOIN
                (SELECT * FROM shop.items WHERE token !~ '^(a*)(a*)(a*)(a*)\\1\\2\\3\\4b$' AND id IN (%s)) i USING (id)\
                """
                    .formatted(
                        IntStream.rangeClosed(1, 600)
                            .mapToObj(Integer::toString)
                            .collect(Collectors.joining(", "))));
        assertThat(client.collectOutcome(queryId, TIMEOUT))
            .isInstanceOfSatisfying(
                QueryOutcome.Succeeded.class,
                outcome ->
                    assertThat(outcome.answer().rows())
                        .containsExactly(List.of("700", "600", "180300")));
        assertThat(client.readReport(queryId).path("switches").findValuesAsText("reason"))
            .anyMatch(reason -> reason.endsWith("which won"));
      }
    }
  }

  /** The search is expected to take long enough that the gateway first asks for the plan. */
  @Test
  void longSearchNeverStartsAsAScan() throws Exception {
    try (Fleet fleet =
        Fleet.start(
            FleetSpec.builder(List.of(new SourceSpec("shop", "us-east")))
                .setLogDirectory(Path.of("target", "plan-check"))
                .build())) {
      fleet
          .getServer("shop")
          .executeSql(
              """
              CREATE TABLE items AS SELECT id, id::text AS token FROM generate_series(1, 1000000) id;
              ALTER TABLE items ADD PRIMARY KEY (id);
              ANALYZE items;
              UPDATE items SET token = repeat('a', 2001) || 'b' WHERE id = 900000;
              ALTER TABLESPACE pg_default SET (random_page_cost = 1000000)\
              """);
      fleet.startCluster(new ClusterSpec(Layout.SINGLE_NODE, List.of()));
      try (var client = new HttpQueryClient(fleet.getNodes().getFirst().getHttpUri(), TIMEOUT)) {
        String queryId =
            client.submitQuery(
                "SELECT count(*) FROM shop.items WHERE token !~ '^(a*)(a*)(a*)(a*)\\1\\2\\3\\4b$' AND (id + id%s) > 0 AND id <= 100000"
                    .formatted(" + abs(id)".repeat(100)));
        assertThat(client.collectOutcome(queryId, TIMEOUT))
            .isInstanceOfSatisfying(
                QueryOutcome.Succeeded.class,
                outcome -> assertThat(outcome.answer().rows()).containsExactly(List.of("100000")));
        assertThat(client.readReport(queryId).path("switches").findValuesAsText("reason"))
            .noneMatch(reason -> reason.endsWith("which won"));
      }
    }
  }

  @Test
  void lockWaitStartsNoRace() throws Exception {
    try (Fleet fleet =
        Fleet.start(
            FleetSpec.builder(List.of(new SourceSpec("shop", "us-east")))
                .setLogDirectory(Path.of("target", "form-race-lock"))
                .build())) {
      PostgresServer server = fleet.getServer("shop");
      server.executeSql(
          "CREATE TABLE items AS SELECT generate_series(1, 200000) AS id; ALTER TABLE items ADD PRIMARY KEY (id); ANALYZE items");
      fleet.startCluster(new ClusterSpec(Layout.SINGLE_NODE, List.of()));
      try (var client = new HttpQueryClient(fleet.getNodes().getFirst().getHttpUri(), TIMEOUT);
          var locker = server.openAdminConnection();
          var statement = locker.createStatement()) {
        String sql = "SELECT id FROM shop.items WHERE id = 7";
        client.collectOutcome(client.submitQuery(sql), TIMEOUT);
        statement.execute("BEGIN; LOCK items");
        String queryId = client.submitQuery(sql);
        statement.execute("SELECT pg_sleep(1.8); COMMIT");
        assertThat(client.collectOutcome(queryId, TIMEOUT))
            .isInstanceOf(QueryOutcome.Succeeded.class);
        assertThat(client.readReport(queryId).path("switches").findValuesAsText("kind"))
            .doesNotContain("hedge");
      }
    }
  }

  private static JsonNode runQuery(HttpQueryClient client, int firstId, String expectedSum)
      throws IOException, InterruptedException {
    String queryId =
        client.submitQuery(
            "SELECT sum(id) FROM shop.items WHERE token !~ '^(a*)(a*)(a*)(a*)\\1\\2\\3\\4b$' AND id IN (%d, 20, 30, 40, 50, 60)"
                .formatted(firstId));
    assertThat(client.collectOutcome(queryId, TIMEOUT))
        .isInstanceOfSatisfying(
            QueryOutcome.Succeeded.class,
            outcome -> assertThat(outcome.answer().rows()).containsExactly(List.of(expectedSum)));
    return client.readReport(queryId);
  }
}
