package io.crosswind.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.node.TestCluster;
import org.junit.jupiter.api.Test;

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
  void sendsAllPagesInOneResponse() throws Exception {
    try (var client = new ApiClient(TestCluster.getOpen(), 0, "ana", "")) {
      String path =
          client.waitForQuery(client.postSql("SELECT *, md5(id::text) FROM orders")) + "/results";
      assertThat(client.getPath(path).parseJson().hasNonNull("next_cursor")).isTrue();
      assertThat(client.getPath(path + "?format=csv").body().lines().distinct().count())
          .isEqualTo(40_001);
    }
  }
}
