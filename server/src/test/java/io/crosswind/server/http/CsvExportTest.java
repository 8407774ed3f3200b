package io.crosswind.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import io.crosswind.server.node.TestCluster;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class CsvExportTest {
  private static final String SQL =
      """
      SELECT v AS "=v", -id AS n, CASE WHEN id = 1 THEN '-Infinity'::float8 END AS f
      FROM customers JOIN unnest(ARRAY['=1+1', ' @a', E'\\t1', '007', 'é,"x"', '', NULL]) WITH ORDINALITY t(v, id) USING (id) ORDER BY id\
      """;

  @Test
  void keepsTextFromBeingEvaluatedUnlessRawIsRequested() throws Exception {
    try (var client = new ApiClient(TestCluster.getOpen(), 0, "ana", "")) {
      String path = client.waitForQuery(client.postSql(SQL)) + "/results";
      String expectedCsv =
          """
          "'=v","n","f"
          "'=1+1",-1,"'-Infinity"
          "' @a",-2,
          "'\t1",-3,
          "007",-4,
          "é,""x""\",-5,
          "",-6,
          ,-7,
          """
              .replace("\n", "\r\n");
      assertThat(client.getPath(path + "?format=csv").body()).isEqualTo("\uFEFF" + expectedCsv);
      assertThat(client.sendRequest("GET", path, "", "Accept", "text/csv").body())
          .isEqualTo("\uFEFF" + expectedCsv);
      assertThat(client.getPath(path + "?format=csv_raw").body())
          .isEqualTo(expectedCsv.replace("'", ""));
      assertThat(client.getPath(path + "?format=xls").status()).isEqualTo(400);
    }
  }

  @Test
  void escapesFormulaAfterSemicolonOrLineBreakUnlessRawIsRequested() throws Exception {
    try (var client = new ApiClient(TestCluster.getOpen(), 0, "ana", "")) {
      String sql =
          "SELECT E'a;=1+1;b-c;\"@d\\r\\n \uFF1D2\\n\\ne;' AS v FROM customers WHERE id = 1";
      String path = client.waitForQuery(client.postSql(sql)) + "/results";
      String expectedCsv = "\"v\"\r\n\"a;'=1+1;b-c;'\"\"@d\r\n' \uFF1D2\n\ne;\"\r\n";
      assertThat(client.getPath(path + "?format=csv").body()).isEqualTo("\uFEFF" + expectedCsv);
      assertThat(client.getPath(path + "?format=csv_raw").body())
          .isEqualTo(expectedCsv.replace("'", ""));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          9007199254741033::bigint | "'9007199254741033"
          -999999999999999 | -999999999999999
          -1000000000000000 | "'-1000000000000000"
          12345678901234.56 | "'12345678901234.56"
          12345678901234.50 | 12345678901234.50
          10 / 3.0 | 3.3333333333333333
          123456789012.34567::float8 | 123456789012.34567
          '4111111111111111' | "'4111111111111111"
          '4111111111111111x' | "4111111111111111x"
          """)
  void writesNumberAsTextIfASpreadsheetWouldRoundIt(String expression, String expectedField)
      throws Exception {
    try (var client = new ApiClient(TestCluster.getOpen(), 0, "ana", "")) {
      String sql = "SELECT %s AS v FROM customers WHERE id = 1".formatted(expression);
      String path = client.waitForQuery(client.postSql(sql)) + "/results";
      assertThat(client.getPath(path + "?format=csv").body().lines()).endsWith(expectedField);
      assertThat(client.getPath(path + "?format=csv_raw").body()).doesNotContain("'");
    }
  }

  @Test
  void sendsAllPagesInOneResponse() throws Exception {
    try (var client = new ApiClient(TestCluster.getOpen(), 0, "ana", "")) {
      String path =
          client.waitForQuery(client.postSql("SELECT *, md5(id::text) FROM orders")) + "/results";
      assertThat(client.getPath(path).parseJson().hasNonNull("next_cursor")).isTrue();
      assertThat(client.getPath(path + "?format=csv").body().lines().distinct().count())
          .isEqualTo(40_001);
    }
  }

  @ParameterizedTest
  @CsvSource({"HTTP/1.1, transfer-encoding: chunked", "HTTP/1.0, content-length: 1440007"})
  void delimitsTheBodyForAClientThatClosesTheConnection(String protocol, String expectedHeader)
      throws Exception {
    TestCluster cluster = TestCluster.getOpen();
    try (var client = new ApiClient(cluster, 0, "ana", "");
        var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getNode(0).httpPort())) {
      String path = client.waitForQuery(client.postSql("SELECT md5(id::text) FROM orders"));
      String request =
          "GET %s/results?format=csv_raw %s\r\nHost: localhost\r\nConnection: close\r\n\r\n"
              .formatted(path, protocol);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      var response = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

      assertThat(response.lines().takeWhile(line -> !line.isEmpty()).map(Ascii::toLowerCase))
          .contains(expectedHeader);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM orders, generate_series(1, 10)",
        "SELECT repeat(chr(1), 200) FROM orders"
      })
  void limitsJsonPagesByTheirEscapedSize(String sql) throws Exception {
    try (var client = new ApiClient(TestCluster.getOpen(), 0, "ana", "")) {
      String path = client.waitForQuery(client.postSql(sql)) + "/results?cursor=";
      for (String cursor = "0"; cursor != null; ) {
        ApiClient.Response page = client.getPath(path + cursor);
        cursor = page.parseJson().path("next_cursor").textValue();
        assertThat(page.status()).isEqualTo(200);
        assertThat(page.body().length()).isBetween(cursor == null ? 0 : 1_000_000, 16_001_000);
      }
    }
  }

  @Test
  void completesADownloadWhoseClientPausesBeyondTheConnectionsIdleTimeout() throws Exception {
    TestCluster cluster = TestCluster.getOpen();
    try (var client = new ApiClient(cluster, 0, "ana", "");
        var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getNode(0).httpPort())) {
      String path = client.waitForQuery(client.postSql("SELECT repeat('x', 1000) FROM orders"));
      String request =
          "GET %s/results?format=csv HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
              .formatted(path);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      Thread.sleep(Duration.ofSeconds(35));

      assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
          .isGreaterThan(40_000L * 1004);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/results", "/results?format=csv"})
  void answersHeadWithTheStatusOfGet(String suffix) throws Exception {
    try (var client = new ApiClient(TestCluster.getOpen(), 0, "ana", "")) {
      String path = client.waitForQuery(client.postSql("TABLE customers"));

      assertThat(client.sendRequest("HEAD", path + suffix, "").status()).isEqualTo(200);
      assertThat(client.sendRequest("HEAD", "/v1/queries/unknown" + suffix, "").status())
          .isEqualTo(404);
    }
  }
}
