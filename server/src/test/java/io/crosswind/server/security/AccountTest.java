package io.crosswind.server.security;

import static io.crosswind.server.node.TestCluster.PASSWORD;
import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.server.http.ApiClient;
import io.crosswind.server.node.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What belongs to an account, and what is audited of it. */
@Tag("slow")
class AccountTest {
  private final TestCluster cluster = TestCluster.getSecured();

  @Test
  void givesANewAccountNothingOfARemovedOneWithTheSameName() throws Exception {
    cluster.runCommand(PASSWORD, "add-user", "reused", "--grant", "customers");
    try (Connection oldConnection = cluster.connect(0, "reused");
        Connection root = cluster.connect(0, "root");
        var client = new ApiClient(cluster, 1, "reused", PASSWORD)) {
      String path = client.waitForQuery(client.postSql("TABLE customers", "Idempotency-Key", "k"));
      oldConnection.createStatement().execute("CREATE VIEW reused_view AS SELECT 1");
      try {
        assertThat(client.getPath("/v1/queries").parseJson().path("queries")).hasSize(1);
        cluster.runCommand("", "remove-user", "reused");
        cluster.runCommand(PASSWORD, "add-user", "reused", "--grant", "customers,salaries");

        assertThatThrownBy(() -> queryRows(oldConnection, "TABLE salaries"))
            .hasMessageContaining("was removed");
        assertThat(client.getPath(path).status()).isEqualTo(404);
        assertThat(client.getPath("/v1/queries").parseJson().path("queries")).isEmpty();
        assertThat(client.waitForQuery(client.postSql("TABLE salaries", "Idempotency-Key", "k")))
            .isNotEqualTo(path);
        try (Connection newConnection = cluster.connect(0, "reused")) {
          assertThatThrownBy(() -> queryRows(newConnection, "DROP VIEW reused_view"))
              .hasMessageContaining("must be owner");
        }
      } finally {
        root.createStatement().execute("DROP VIEW IF EXISTS reused_view");
      }
    }
  }

  @Test
  void refusesAStoredResultAfterItsGrantIsRevoked() throws Exception {
    cluster.runCommand(PASSWORD, "add-user", "revoked", "--grant", "customers,salaries");
    try (var client = new ApiClient(cluster, 0, "revoked", PASSWORD)) {
      String keptPath = client.waitForQuery(client.postSql("TABLE customers"));
      String revokedPath = client.waitForQuery(client.postSql("TABLE payroll"));
      cluster.runCommand(PASSWORD, "add-user", "revoked", "--grant", "customers");

      assertThat(client.getPath(keptPath + "/results").status()).isEqualTo(200);
      assertThat(client.getPath(revokedPath + "/results").body()).contains("42501");
    }
  }

  @Test
  void hidesTheCountsOfStagesBehindAGrantedView() throws Exception {
    cluster.runCommand(PASSWORD, "add-user", "restricted", "--grant", "gold_orders");
    String sql = "SELECT count(*) FROM gold_orders";
    try (Connection connection = cluster.connect(0, "restricted");
        var client = new ApiClient(cluster, 0, "restricted", PASSWORD);
        var root = new ApiClient(cluster, 0, "root", PASSWORD)) {
      String path = client.waitForQuery(client.postSql(sql));

      for (String field : List.of("estimated_rows", "actual_rows", "bytes")) {
        assertThat(client.getPath(path).parseJson().findValues(field))
            .isNotEmpty()
            .allMatch(JsonNode::isNull);
        assertThat(root.getPath(path).parseJson().findValues(field)).allMatch(JsonNode::isNumber);
      }
      assertThat(client.getPath(path).parseJson().path("stages").findValuesAsText("state"))
          .containsOnly("hidden");
      for (String prefix : List.of("EXPLAIN ", "EXPLAIN ANALYZE ")) {
        assertThat(queryRows(connection, prefix + sql).toString())
            .contains("rows=hidden")
            .doesNotContain("state=finished")
            .doesNotContainPattern(": +rows=\\d");
      }
    } finally {
      cluster.runCommand("", "remove-user", "restricted");
    }
  }

  @Test
  void auditsEachStatementUnderItsOwnIdAndEachRead() throws Exception {
    try (Connection connection = cluster.connect(0, "root");
        var client = new ApiClient(cluster, 0, "root", PASSWORD)) {
      String path =
          client.waitForQuery(client.postSql("TABLE salaries", "Idempotency-Key", "audited"));
      client.postSql("SELECT 'repeated key'", "Idempotency-Key", "audited");
      client.getPath(path + "/results?cursor=0");
      queryRows(connection, "EXPLAIN ANALYZE SELECT 'analyzed' FROM salaries");

      List<String> lines = Files.readAllLines(cluster.getDirectory().resolve("n0/audit.log"));
      assertThat(lines)
          .filteredOn(line -> line.contains(Path.of(path).getFileName().toString()))
          .satisfiesExactly(
              line -> assertThat(line).contains("TABLE salaries"),
              line -> assertThat(line).contains("read_result"));
      assertThat(lines)
          .filteredOn(line -> line.contains("'analyzed'"))
          .singleElement()
          .asString()
          .containsPattern("\"query_id\":\"\\w+");
    }
  }

  @Test
  void savesNoQueryThatItCannotAudit() throws Exception {
    Path file = cluster.getDirectory().resolve("n0/audit.log");
    Path movedFile = Files.move(file, file.resolveSibling("moved-audit.log"));
    try (var client = new ApiClient(cluster, 0, "root", PASSWORD)) {
      Files.createDirectory(file);

      assertThat(client.postSql("SELECT 'unaudited' FROM salaries").status()).isEqualTo(503);
      assertThat(client.getPath("/v1/queries").body())
          .contains("queries")
          .doesNotContain("unaudited");
      assertThat(client.getPath("/v1/health").body()).contains("audit log");
    } finally {
      Files.delete(file);
      Files.move(movedFile, file);
    }
  }

  @Test
  void comparesCredentialsWithCaseOnOneConnection() throws Exception {
    cluster.runCommand("change-me", "add-user", "casing");
    try (var client = new ApiClient(cluster, 0, "casing", "change-me")) {
      String encoded =
          Base64.getEncoder().encodeToString("casing:chanMe-me".getBytes(StandardCharsets.UTF_8));
      for (int index = 0; index < 3; index++) {
        assertThat(client.getPath("/v1/cluster").status()).isEqualTo(200);
        assertThat(
                client
                    .sendRequest("GET", "/v1/cluster", "", "Authorization", "Basic " + encoded)
                    .status())
            .isEqualTo(401);
      }
    }
  }

  @Test
  void refusesAUserNameThatTheLocaleCannotDecode() {
    var process =
        new ProcessBuilder(
            "sh",
            "-c",
            "\"$@\" \"$(printf 'ren\\303\\251')\"",
            "sh",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            "io.crosswind.server.cli.Main",
            "add-user",
            "--config",
            cluster.getDirectory().resolve("crosswind.yaml").toString());
    process.environment().put("LC_ALL", "POSIX");

    assertThat(TestCluster.runProcess(process, "secret\n")).contains("not valid in this locale");
  }

  @Test
  void refusesAPasswordThatSaslPrepEmpties() {
    assertThat(cluster.runCommand("\u00AD", "add-user", "emptied"))
        .contains("SASLprep removes")
        .doesNotContain("Exception");
  }
}
