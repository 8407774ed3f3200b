package io.crosswind.server.http;

import static io.crosswind.server.node.TestCluster.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.server.node.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuerySharingTest {
  private final TestCluster cluster = TestCluster.getSecured();

  @Test
  void showsQueryOnlyWhileItIsShared() throws Exception {
    try (var root = new ApiClient(cluster, 0, "root", PASSWORD);
        var analyst = new ApiClient(cluster, 1, "analyst", PASSWORD)) {
      String path = root.waitForQuery(root.postSql("SELECT * FROM orders WHERE id <= 1000"));
      assertThat(analyst.getPath(path).status()).isEqualTo(404);
      assertThat(analyst.sendRequest("PUT", path + "/share", "").status()).isEqualTo(404);

      JsonNode annotations = root.sendRequest("PUT", path + "/share", "").parseJson();

      assertThat(annotations.get("is_shared").asBoolean()).isTrue();
      assertThat(annotations.get("result_nodes"))
          .extracting(JsonNode::asText)
          .containsExactlyInAnyOrder("n0", "n1");
      assertThat(analyst.getPath(path + "/results").parseJson().get("rows")).isNotEmpty();
      assertThat(analyst.getPath(path + "/annotations").body()).contains("\"can_share\":false");
      assertThat(analyst.sendRequest("DELETE", path, "").body()).contains("42501");
      assertThat(analyst.sendRequest("DELETE", path + "/share", "").body()).contains("42501");

      assertThat(root.sendRequest("DELETE", path + "/share", "").status()).isEqualTo(200);
      assertThat(analyst.getPath(path + "/results").status()).isEqualTo(404);
    }
  }

  @Test
  void hidesSharedQueryFromUserWithoutItsGrants() throws Exception {
    try (var root = new ApiClient(cluster, 0, "root", PASSWORD);
        var analyst = new ApiClient(cluster, 0, "analyst", PASSWORD)) {
      String path = root.waitForQuery(root.postSql("SELECT amount FROM salaries, customers"));

      assertThat(root.sendRequest("PUT", path + "/share", "").status()).isEqualTo(200);

      for (String suffix : List.of("", "/results", "/annotations")) {
        assertThat(analyst.getPath(path + suffix).status()).isEqualTo(404);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"crosswind.query_history", "crosswind.queries", "pg_stat_activity", "pg_class"})
  void refusesToShareRowsThatDependOnTheUser(String relation) throws Exception {
    try (var root = new ApiClient(cluster, 0, "root", PASSWORD)) {
      String path = root.waitForQuery(root.postSql("SELECT count(*) FROM " + relation));

      assertThat(root.getPath(path + "/results").status()).isEqualTo(200);
      assertThat(root.sendRequest("PUT", path + "/share", "").body()).contains("0A000");
    }
  }
}
