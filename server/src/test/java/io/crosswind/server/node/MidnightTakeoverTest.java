package io.crosswind.server.node;

import static io.crosswind.server.node.RecoveryFixtures.createGatedView;
import static io.crosswind.server.node.RecoveryFixtures.describeOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.http.ApiClient;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another node takes a query over on the day after its submission. */
class MidnightTakeoverTest {
  /** With 24 more hours, the zone's offset exceeds a literal's limit at any time of day. */
  @ParameterizedTest
  @ValueSource(ints = {0, 24})
  void takeoverAfterMidnightKeepsRelativeDays(int extraOffsetHours) throws Exception {
    try (TestCluster cluster = TestCluster.startUnshared(3);
        var coordinator = new ApiClient(cluster, 2, "root", "");
        var survivor = new ApiClient(cluster, 0, "root", "");
        PostgresConnection gate = cluster.getSource().openConnection("sales")) {
      createGatedView(gate);
      TestPostgres.waitUntil(
          () -> describeOutcome(cluster, "EXPLAIN TABLE sales.gated").contains("gated"));
      TestPostgres.waitUntil(() -> coordinator.getPath("/v1/tables").body().contains("gated"));
      Instant midnight = Instant.now().plusSeconds(65).truncatedTo(ChronoUnit.MINUTES);
      LocalTime utcTime = LocalTime.ofInstant(midnight, ZoneOffset.UTC);
      String timeZone =
          "ZONE+%02d:%02d:00".formatted(utcTime.getHour() + extraOffsetHours, utcTime.getMinute());
      String sql =
          "SELECT concat_ws(' ', 'today', n, 'Today'::date - current_date, $1::date - current_date,"
              + " lower('[yesterday,)'::daterange) - current_date, $2::varchar,"
              + " 'now'::date - current_date, 'now'::timestamptz = now(), 'now'::time = localtime) FROM sales.gated";
      ApiClient.Response submission =
          coordinator.sendRequest(
              "POST",
              "/v1/queries",
              """
              {"sql": "%s", "parameters": ["tomorrow", "tomorrow"], "settings": {"TimeZone": "%s"}}\
              """
                  .formatted(sql, timeZone),
              "Content-Type",
              "application/json");
      Thread.sleep(Duration.between(Instant.now(), midnight));

      cluster.stopBusyNode(2);
      gate.executeScript("SELECT pg_advisory_unlock(42)");

      assertThat(survivor.getPath(survivor.waitForQuery(submission) + "/results").body())
          .contains("today 10 0 1 -1 tomorrow 0 t t");
    }
  }
}
