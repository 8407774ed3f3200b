package io.crosswind.server.security;

import static io.crosswind.server.node.TestCluster.PASSWORD;
import static io.crosswind.server.node.TestCluster.queryRows;
import static io.crosswind.server.node.TestCluster.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.http.ApiClient;
import io.crosswind.server.node.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessControlTest {
  private final TestCluster cluster = TestCluster.getSecured();

  @Test
  void acceptsDirectTls() throws SQLException {
    try (Connection connection =
        cluster.connect(0, "analyst", "sslNegotiation=direct", "channelBinding=require")) {
      assertThat(queryRows(connection, "SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void requiresTlsAndPassword() throws Exception {
    try (var client = new ApiClient(cluster, 0, "analyst", PASSWORD)) {
      assertThat(client.getPath("/v1/cluster").status()).isEqualTo(200);
    }
    cluster.connect(0, "analyst", "channelBinding=require").close();
    cluster.connect(0, "analyst", "channelBinding=disable").close();
    assertThatThrownBy(() -> cluster.connect(0, "analyst", "sslmode=disable"))
        .hasMessageContaining("requires TLS");
    for (String user : List.of("analyst", "unknown")) {
      assertThatThrownBy(() -> cluster.connect(0, user, "password=incorrect"))
          .hasMessageEndingWith("password authentication failed for user \"%s\"", user);
      try (var client = new ApiClient(cluster, 0, user, "incorrect")) {
        for (String path : List.of("/", "/metrics", "/v1/cluster", "/v1/queries")) {
          assertThat(client.getPath(path).status()).isEqualTo(401);
        }
        assertThat(client.sendRequest("GET", "/", "", "Authorization", "Basic !").status())
            .isEqualTo(401);
        assertThat(client.getPath("/v1/health").status()).isEqualTo(200);
      }
    }
    assertThat(readAuditLog())
        .contains("\"event\":\"login_failed\",\"user\":\"unknown\"")
        .doesNotContain("incorrect", PASSWORD);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE salaries",
        "TABLE crm.salaries",
        "TABLE crm.customers",
        "TABLE payroll",
        "SELECT FROM orders WHERE id IN (SELECT amount FROM salaries)",
        "SELECT (SELECT max(amount) FROM salaries) FROM crosswind.links",
        "EXPLAIN TABLE salaries",
        "COPY salaries TO STDOUT",
        "DECLARE c CURSOR WITH HOLD FOR TABLE salaries"
      })
  void refusesTableWithoutGrant(String sql) throws Exception {
    try (Connection connection = cluster.connect(0, "analyst")) {
      assertThatThrownBy(() -> queryRows(connection, sql))
          .hasMessageContaining("permission denied for table");
    }
    assertThat(readAuditLog()).contains("\"event\":\"permission_denied\",\"user\":\"analyst\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT FROM salaries WHERE amount = 1", "SELECT FROM payroll LIMIT 1"})
  void refusesQueryWhoseAnalysisAnotherUserHasCached(String sql) throws SQLException {
    try (Connection analyst = cluster.connect(0, "analyst");
        Connection root = cluster.connect(0, "root")) {
      for (int round = 0; round < 3; round++) {
        assertThat(queryRows(root, sql)).hasSize(1);
      }
      assertThatThrownBy(() -> queryRows(analyst, sql))
          .hasMessageContaining("permission denied for table");
    }
  }

  @Test
  void listsOnlyGrantedTablesInCatalog() throws SQLException {
    try (Connection analyst = cluster.connect(0, "analyst");
        Connection root = cluster.connect(0, "root")) {
      assertThat(readRows(analyst.getMetaData().getTables(null, "public", "%", null), "TABLE_NAME"))
          .contains("customers", "orders")
          .noneMatch(name -> name.contains("salaries") || name.contains("payroll"));
      for (String sql :
          List.of(
              "SELECT FROM pg_class WHERE relname LIKE 'salaries%'",
              "SELECT FROM pg_catalog.pg_attribute AS \"A\" WHERE attname = 'employee'",
              "SELECT FROM pg_tables WHERE tablename = 'salaries'",
              "SELECT FROM information_schema.columns WHERE table_name = 'salaries'")) {
        assertThat(queryRows(analyst, sql)).as(sql).isEmpty();
        assertThat(queryRows(root, sql)).as(sql).isNotEmpty();
      }
    }
  }

  @Test
  void appliesGrantsToCatalogQueryOverHttp() throws Exception {
    try (var analyst = new ApiClient(cluster, 0, "analyst", PASSWORD)) {
      String path =
          analyst.waitForQuery(
              analyst.postSql(
                  "SELECT table_name, NULL::int FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1"));
      assertThat(analyst.getPath(path + "/results").parseJson().get("rows"))
          .hasToString("[[\"customers\",null],[\"orders\",null]]");
    }
  }

  @Test
  void hidesOtherSessionsInPrivatePostgres() throws SQLException {
    try (Connection connection = cluster.connect(0, "analyst")) {
      assertThat(
              queryRows(
                  connection,
                  "SELECT query FROM pg_stat_get_activity(NULL) WHERE query ILIKE '%select%'"))
          .isEmpty();
    }
  }

  @Test
  void showsUsersOnlyTheirOwnQueries() throws Exception {
    try (var root = new ApiClient(cluster, 0, "root", PASSWORD);
        var analyst = new ApiClient(cluster, 1, "analyst", PASSWORD);
        Connection connection = cluster.connect(0, "analyst")) {
      String rootPath = root.waitForQuery(root.postSql("TABLE payroll"));
      assertThat(root.getPath(rootPath + "/results").status()).isEqualTo(200);
      assertThat(analyst.getPath(rootPath).status()).isEqualTo(404);
      assertThat(analyst.getPath(rootPath + "/results").status()).isEqualTo(404);
      assertThat(analyst.sendRequest("DELETE", rootPath, "").status()).isEqualTo(404);
      assertThat(analyst.postSql("TABLE payroll").body()).contains("42501");

      String ownPath = analyst.waitForQuery(analyst.postSql("TABLE customers"));
      assertThat(root.getPath(ownPath).status()).isEqualTo(200);
      assertThat(analyst.getPath("/v1/queries").parseJson().findValuesAsText("user"))
          .containsOnly("analyst");
      assertThat(queryRows(connection, "SELECT DISTINCT user_name FROM crosswind.queries"))
          .containsExactly("analyst");
      assertThat(readAuditLog())
          .contains(
              rootPath.substring(rootPath.lastIndexOf('/') + 1) + "\",\"sql\":\"TABLE payroll\"");
    }
  }

  @Test
  void appliesUserChangesToOpenSessions() throws Exception {
    assertThat(cluster.runCommand("first\r", "add-user", "temporary", "--grant", "salaries,Orders"))
        .contains("warning: grant public.Orders")
        .doesNotContain("grant public.salaries");
    try (Connection connection =
            cluster.connect(1, "temporary", "password=first", "prepareThreshold=1");
        var statement = connection.prepareStatement("TABLE salaries")) {
      assertThat(readRows(statement.executeQuery())).hasSize(1);
      cluster.runCommand("", "add-user", "temporary", "--keep-password", "--grant", "orders");
      assertThatThrownBy(statement::executeQuery).hasMessageContaining("permission denied");
      cluster.connect(1, "temporary", "password=first").close();
      cluster.runCommand("", "remove-user", "temporary");
      assertThatThrownBy(() -> queryRows(connection, "TABLE orders"))
          .hasMessageContaining("does not exist");
    }
  }

  private String readAuditLog() throws IOException {
    return Files.readString(cluster.getDirectory().resolve("n0/audit.log"));
  }
}
