package io.crosswind.testbed.mysql;

import static io.crosswind.testbed.mysql.MySqlFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.MySqlProduct;
import io.crosswind.testbed.fleet.MySqlServer;
import io.crosswind.testbed.fleet.SourceSpec;
import io.crosswind.testbed.process.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Policies guard the rows of a MariaDB source, whose tables and columns have no identity. */
@Timeout(240)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class MySqlPolicyTest {
  private static final List<String> MASKED_TABLES =
      List.of("cards", "badges", "pins", "keycodes", "moved", "swapped", "reused", "altered");

  private Fleet fleet;
  private MySqlServer server;
  private JdbcClient client;

  @BeforeAll
  void startFleet(@TempDir Path directory) throws IOException {
    assumeTrue(
        MySqlProduct.listInstalled().contains(MySqlProduct.MARIADB), "MariaDB is not installed");
    fleet = Fleet.start(FleetSpec.builder(List.of(new SourceSpec("my", "us-east"))).build());
    server = fleet.convertToMySql("my", MySqlProduct.MARIADB, List.of(), null);
    server.executeSql("CREATE TABLE notes AS SELECT 'public' AS note");
    for (String table : MASKED_TABLES) {
      server.executeSql(
          "CREATE TABLE %1$s (number TEXT, %1$s_id INT); INSERT INTO %1$s VALUES ('secret', 1)"
              .formatted(table));
    }
    server.executeSql(
        "ALTER TABLE moved ADD note INT; CREATE TABLE standby LIKE swapped; CREATE TABLE leftover LIKE reused");
    String passwordFile = Files.writeString(directory.resolve("password"), "reader\n").toString();
    Map<String, String> urls =
        Map.of(
            "my", server.getReaderUrl(),
            "twin", server.getReaderUrl().replace("127.0.0.1", "localhost"));
    ClusterSpec cluster =
        new ClusterSpec(Layout.SINGLE_NODE, List.of())
            .withSecurity()
            .withConfiguration("limits", Map.of("max_queue_ms", Integer.MAX_VALUE))
            .withConfiguration(
                "sources",
                Stream.of("my", "twin")
                    .map(name ->
                        Map.of(
                            "name",
                            name,
                            "region",
                            "us-east",
                            "url",
                            urls.get(name),
                            "password_file",
                            passwordFile))
                    .toList())
            .withConfiguration(
                "tables",
                MASKED_TABLES.stream().map(name -> Map.of("name", name, "source", "my")).toList())
            .withConfiguration(
                "policies",
                MASKED_TABLES.stream()
                    .map(name ->
                        Map.of("table", name, "group", "staff", "masks", Map.of("number", "'x'")))
                    .toList());
    fleet.startCluster(cluster);
    String launcher = cluster.launcher().toAbsolutePath().toString();
    String option = "--config=" + fleet.getConfigurationFile();
    Commands.runCommand(launcher, "add-group", "staff", "--grant=*", option);
    Commands.runCommand(
        launcher, "add-user", "analyst", "--keep-password", "--group=staff", option);
    client = new JdbcClient(fleet.getNodes().getFirst()::openConnection, 1, Duration.ofSeconds(90));
    waitUntil(() -> executeQuery("TABLE cards").equals("x|1"));
  }

  @AfterAll
  void stopFleet() throws SQLException {
    if (fleet != null) {
      try (var _ = fleet) {
        if (client != null) {
          client.close();
        }
      }
    }
  }

  @Test
  void renamedColumnKeepsItsMaskWhenItsNameIsUsedAgain() {
    server.executeSql("ALTER TABLE badges RENAME COLUMN number TO old_number, ADD number TEXT");

    assertThat(waitForImport("SELECT old_number FROM badges"))
        .contains("55000", "needs a mask too");
  }

  @Test
  void addedColumnNeedsNoMask() {
    server.executeSql("ALTER TABLE keycodes ADD note TEXT DEFAULT 'new'");

    assertThat(waitForImport("SELECT number, note FROM keycodes")).isEqualTo("x|new");
  }

  @Test
  void renamedColumnKeepsItsMaskWhenItIsMovedAndItsPositionIsUsedAgain() {
    server.executeSql(
        "ALTER TABLE moved CHANGE number old_number VARCHAR(9) AFTER note, ADD number TEXT FIRST");

    assertThat(waitForImport("SELECT old_number FROM moved")).contains("55000", "needs a mask too");
    for (String sql :
        List.of(
            "TABLE moved",
            "SELECT to_json(m) FROM moved m",
            "SELECT count(*) FROM moved WHERE old_number = 'secret'",
            "WITH w AS MATERIALIZED (TABLE moved) SELECT (SELECT max(old_number) FROM w)")) {
      assertThat(executeQuery(sql)).as(sql).contains("55000");
    }
    assertThat(executeQuery("SELECT number, moved_id FROM moved")).isEqualTo("x|1");
  }

  @Test
  void tableStaysHiddenAfterASwap() {
    server.executeSql("RENAME TABLE swapped TO swap, standby TO swapped, swap TO standby");
    assertThat(executeQuery("TABLE my.standby")).contains("42501", "no wildcard grants it");

    server.executeSql("ALTER TABLE swapped ADD note INT");
    assertThat(waitForImport("SELECT note FROM swapped")).isEmpty();
    assertThat(executeQuery("TABLE my.standby")).contains("42501", "no wildcard grants it");
  }

  @Test
  void renamedTableStaysHiddenIfItIsAlteredOrHasTheNameOfADroppedOne() {
    server.executeSql("DROP TABLE leftover");
    waitUntil(() -> executeQuery("TABLE my.leftover").startsWith("42P01"));
    server.executeSql(
        """
        CREATE TABLE next_reused LIKE reused; ALTER TABLE next_reused ADD note INT; CREATE TABLE next_altered LIKE altered;
        RENAME TABLE reused TO leftover, next_reused TO reused, altered TO archive, next_altered TO altered;
        ALTER TABLE archive ADD archived_on DATE\
        """);

    assertThat(waitForImport("TABLE my.leftover")).contains("42501", "no wildcard grants it");
    assertThat(waitForImport("TABLE my.archive")).contains("42501", "no wildcard grants it");
  }

  @Test
  void renamedTableStaysHiddenWhenItsNameIsUsedAgain() {
    server.executeSql("CREATE TABLE fresh LIKE pins; RENAME TABLE pins TO retired, fresh TO pins");

    assertThat(waitForImport("TABLE my.retired")).contains("42501", "no wildcard grants it");
    assertThat(waitForImport("TABLE twin.retired")).contains("42501", "no wildcard grants it");
  }

  @Test
  void anotherNameOfTheServerHasTheSameGuard() {
    waitUntil(() -> executeQuery("TABLE twin.notes").equals("public"));

    assertThat(executeQuery("TABLE twin.cards")).contains("42501", "no wildcard grants it");
  }

  /** Returns the first outcome of {@code sql} once its tables and columns exist. */
  private String waitForImport(String sql) {
    waitUntil(() -> !executeQuery(sql).matches("(?s)(42P01|42703|40001).*"));
    return executeQuery(sql);
  }

  private String executeQuery(String sql) {
    return MySqlFixture.executeQuery(client, sql);
  }
}
