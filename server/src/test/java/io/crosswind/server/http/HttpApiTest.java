package io.crosswind.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.server.http.ApiClient.Response;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpApiTest {
  private final TestCluster cluster = TestCluster.getSecured();
  private ApiClient first;
  private ApiClient second;

  @BeforeEach
  void createClients() throws Exception {
    first = new ApiClient(cluster, 0, "analyst", TestCluster.PASSWORD);
    second = new ApiClient(cluster, 1, "analyst", TestCluster.PASSWORD);
  }

  @AfterEach
  void closeClients() {
    first.close();
    second.close();
  }

  @Test
  void servesReportAndEveryPageThroughAnotherNode() throws IOException {
    Response submission =
        first.postSql(
            "SELECT o.id, c.tier, repeat(E'\"é\\n😀', 20) FROM orders o JOIN customers c ON c.id = o.customer_id ORDER BY 1;");
    assertThat(submission.status()).isEqualTo(202);
    assertThat(submission.parseJson().fieldNames())
        .toIterable()
        .containsExactly("id", "estimated_ms");
    String path = second.waitForQuery(submission);

    JsonNode report = second.getPath(path).parseJson();
    assertThat(report.fieldNames())
        .toIterable()
        .contains(
            "id",
            "state",
            "node",
            "attempt",
            "estimated_ms",
            "actual_ms",
            "row_count",
            "plan_switches",
            "error");
    assertThat(report.get("state").asText()).isEqualTo("succeeded");
    assertThat(report.at("/snapshots/1").fieldNames())
        .toIterable()
        .contains("source", "server", "snapshot", "taken_at");
    assertThat(report.get("remaining_ms").asLong(-1)).isZero();
    assertThat(report.get("progress").asDouble()).isOne();
    assertThat(report.at("/stages/0").fieldNames())
        .toIterable()
        .contains(
            "id",
            "site",
            "sql",
            "state",
            "estimated_rows",
            "actual_rows",
            "estimated_ms",
            "actual_ms",
            "queue_ms",
            "source_ms",
            "network_ms",
            "bytes");

    JsonNode page = second.getPath(path + "/results").parseJson();
    assertThat(page.at("/columns/0")).hasToString("{\"name\":\"id\",\"type\":\"bigint\"}");
    assertThat(page.at("/rows/0/1").isNull()).isTrue();
    assertThat(page.at("/rows/0/2").asText()).isEqualTo("\"é\n😀".repeat(20));
    List<Integer> ids = new ArrayList<>();
    page.get("rows").forEach(row -> ids.add(row.get(0).asInt()));
    while (!page.get("next_cursor").isNull()) {
      page =
          first.getPath(path + "/results?cursor=" + page.get("next_cursor").asText()).parseJson();
      page.get("rows").forEach(row -> ids.add(row.get(0).asInt()));
    }
    assertThat(ids).isEqualTo(IntStream.rangeClosed(1, 40_000).boxed().toList());
    assertThat(first.getPath(path + "/results?cursor=x").status()).isEqualTo(400);
    assertThat(first.getPath(path + "?wait_ms=soon").status()).isEqualTo(400);
  }

  @Test
  void appliesParametersAndSettings() throws IOException {
    String body =
        """
        \uFEFF{"sql": "SELECT ordered_at, $2::text FROM orders WHERE id = $1", "parameters": [3, null],
         "settings": {"TimeZone": "Asia/Tokyo"}}
        """;
    String path = first.waitForQuery(first.sendRequest("POST", "/v1/queries", body));
    assertThat(first.getPath(path + "/results").parseJson().get("rows"))
        .hasToString("[[\"2024-03-01 12:00:00+09\",null]]");
  }

  @Test
  void returnsTheBranchesOfAUnionInOrder() throws IOException {
    String body =
        """
        {"sql": "(SELECT id FROM orders WHERE id <= 4 ORDER BY id DESC) UNION ALL SELECT 0 UNION ALL (SELECT id FROM orders WHERE id <= 3 ORDER BY id % 3)"}
        """;
    String path = first.waitForQuery(first.sendRequest("POST", "/v1/queries", body));
    assertThat(first.getPath(path + "/results").parseJson().get("rows"))
        .extracting(row -> row.get(0).asInt())
        .containsExactly(4, 3, 2, 1, 0, 3, 1, 2);
  }

  @Test
  void bindsNumbersAsTheyAreWritten() throws IOException {
    String body = "{\"sql\": \"SELECT $1::text, $2::float8\", \"parameters\": [0.00000025, -0.0]}";
    String path = first.waitForQuery(first.sendRequest("POST", "/v1/queries", body));
    assertThat(first.getPath(path + "/results").parseJson().get("rows"))
        .hasToString("[[\"0.00000025\",\"-0\"]]");
  }

  @Test
  void answersOversizedHeadersWithJson() throws IOException {
    ApiClient.Response response =
        first.sendRequest("GET", "/v1/cluster", "", "Cookie", "x".repeat(9_000));
    assertThat(response.status()).isEqualTo(431);
    assertThat(response.parseJson().at("/error/sqlstate").asText()).isEqualTo("08P01");
  }

  @Test
  void returnsSameQueryForRepeatedIdempotencyKey() {
    String sql = "SELECT count(*) FROM orders";
    assertThat(second.postSql(sql, "Idempotency-Key", "k").body())
        .isEqualTo(first.postSql(sql, "Idempotency-Key", "k").body());
  }

  @Test
  void cancelsAtSourceThroughAnotherNode() throws IOException {
    Response submission = first.postSql("SELECT * FROM sales.slow_rows");
    String path = "/v1/queries/" + submission.parseJson().get("id").asText();
    TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 1);
    assertThat(second.getPath(path + "/results").status()).isEqualTo(409);
    assertThat(second.sendRequest("DELETE", path, "").status()).isEqualTo(200);
    assertThat(first.getPath(first.waitForQuery(submission)).parseJson().get("state").asText())
        .isEqualTo("cancelled");
    TestPostgres.waitUntil(() -> cluster.countSlowStatements() == 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                                   | 22023
          {"sql": 1}                           | 22023
          {"sql": "SELECT 1"} x                | 22023
          {"sql": "SELECT 1", "timeout": 1}    | 22023
          {"sql": "SELECT \\u0000"}            | 22023
          {"sql": "SELECT 1; SELECT 2"}        | 42601
          {"sql": "SELECT $1::int"}            | 42P02
          {"sql": "TABLE missing"}             | 42P01
          {"sql": "DROP TABLE orders"}         | 25006
          {"sql": "BEGIN"}                     | 0A000
          """)
  void refusesBadSubmission(String body, String expectedSqlState) throws IOException {
    Response response = first.sendRequest("POST", "/v1/queries", body);
    assertThat(response.status()).isEqualTo(400);
    assertThat(response.parseJson().at("/error/sqlstate").asText()).isEqualTo(expectedSqlState);
  }

  @Test
  void refusesOversizedBody() {
    assertThat(first.postSql(" ".repeat(8 << 20)).status()).isEqualTo(413);
  }

  @Test
  void refusesCrossSiteRequests() {
    assertThat(first.postSql("SELECT 1", "Origin", "https://other.example").status())
        .isEqualTo(403);
    assertThat(first.postSql("SELECT 1", "Origin", "null").status()).isEqualTo(403);
    assertThat(first.sendRequest("GET", "/v1/queries", "", "Sec-Fetch-Site", "same-site").status())
        .isEqualTo(403);
    assertThat(first.getPath("/").headers().firstValue("Content-Security-Policy").orElseThrow())
        .contains("default-src 'self'", "frame-ancestors 'none'");
  }

  @Test
  void refusesForeignHostNameWithoutPasswords() throws IOException {
    try (var socket =
        new Socket(InetAddress.getLoopbackAddress(), TestCluster.getOpen().getNode(0).httpPort())) {
      socket
          .getOutputStream()
          .write(
              "GET /v1/cluster HTTP/1.0\r\nHost: other.example\r\n\r\n"
                  .getBytes(StandardCharsets.UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains(" 403 ");
    }
  }

  @Test
  void servesClusterStatusAndMetrics() throws IOException {
    JsonNode status = first.getPath("/v1/cluster").parseJson();
    assertThat(status.at("/nodes/1").fieldNames()).toIterable().contains("id", "region", "state");
    assertThat(status.at("/links/0").fieldNames())
        .toIterable()
        .contains("from_region", "to_region", "rtt_ms", "mbit_s", "age_ms");
    assertThat(status.at("/servers/0").fieldNames())
        .toIterable()
        .contains("name", "source", "slowdown", "running", "queued", "age_ms");
    assertThat(first.getPath("/metrics").body()).contains("crosswind_sql_connections");
    assertThat(first.getPath("/v1/queries/unknown").status()).isEqualTo(404);
    assertThat(first.getPath("/v2").parseJson().at("/error/message").asText()).contains("/v2");
  }
}
