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
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A gateway's connections under errors, wide rows and changes of the server. The last tests replace
 * the server. MariaDbConnectionTest repeats the tests.
 */
@Timeout(240)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class MySqlConnectionTest {
  private static final String ROLE_SQL = "SELECT role FROM my.servers";

  /** The import meets an error for {@code staff} after it has read other definitions. */
  private static final String FORMER_SCRIPT =
      """
      CREATE TABLE servers AS SELECT 'former' AS role; CREATE TABLE renamed AS SELECT 1 AS amount;
      CREATE TABLE staff (id INT, salary INT); SET GLOBAL max_allowed_packet = 268435456;
      CREATE TABLE scans (id INT PRIMARY KEY, size INT, content LONGBLOB AS (REPEAT('x', size)) VIRTUAL);
      INSERT INTO scans (id, size) VALUES (1, 3); REVOKE SELECT ON freight.* FROM reader;
      GRANT SELECT ON servers TO reader; GRANT SELECT ON renamed TO reader; GRANT SELECT ON scans TO reader;
      GRANT SELECT (id) ON staff TO reader\
      """;

  private Fleet fleet;
  private MySqlServer former;
  private MySqlServer current;
  private MySqlRelay relay;
  private JdbcClient client;
  private int renameCount;

  MySqlProduct getProduct() {
    return MySqlProduct.MYSQL;
  }

  @BeforeAll
  void startFleet(@TempDir Path directory) throws IOException {
    assumeTrue(
        MySqlProduct.listInstalled().contains(getProduct()), getProduct() + " is not installed");
    fleet =
        Fleet.start(
            FleetSpec.builder(
                    List.of(new SourceSpec("my", "us-east"), new SourceSpec("spare", "us-east")))
                .build());
    former = fleet.convertToMySql("my", getProduct(), List.of(), null);
    current = fleet.convertToMySql("spare", getProduct(), List.of(), null);
    former.executeSql(FORMER_SCRIPT);
    current.executeSql("CREATE TABLE servers AS SELECT 'current' AS role");
    relay = new MySqlRelay(former.getReaderUrl(), this::renameColumnDuringImport);
    Path passwordFile = Files.writeString(directory.resolve("password"), "reader\n");
    fleet.startCluster(
        new ClusterSpec(Layout.SINGLE_NODE, List.of())
            .withEnvironmentVariable("JAVA_OPTS", "-Xmx768m")
            .withConfiguration(
                "sources",
                List.of(
                    Map.of(
                        "name",
                        "my",
                        "region",
                        "us-east",
                        "url",
                        relay.getUrl(),
                        "password_file",
                        passwordFile.toString())))
            .withConfiguration("limits", Map.of("max_queue_ms", Integer.MAX_VALUE)));
    client = new JdbcClient(fleet.getNodes().getFirst()::openConnection, 1, Duration.ofSeconds(90));
  }

  @AfterAll
  void stopFleet() throws Exception {
    try (var _ = fleet;
        var _ = relay;
        var _ = client) {}
  }

  @Test
  @Order(1)
  void importsTheOtherTablesAfterAnErrorInAScript() {
    waitUntil(() -> executeQuery(ROLE_SQL).equals("former"));
    assertThat(executeQuery("SELECT id FROM my.staff")).startsWith("42P01");
  }

  @Test
  @Order(2)
  void importsTheColumnsOfTheDefinitionThatGuardsThem() {
    waitUntil(() -> executeQuery("SELECT amount FROM my.renamed").equals("1"));
    synchronized (this) {
      assertThat(renameCount).isEqualTo(2);
    }
  }

  @Test
  @Order(3)
  void failsOnlyTheQueryOfAnOversizedRow() {
    former.executeSql("INSERT INTO scans (id, size) VALUES (2, 70000000), (3, 250000000)");
    for (int id : List.of(2, 3)) {
      assertThat(executeQuery("SELECT content FROM my.scans WHERE id = " + id))
          .matches("(?s)(54000 .*exceeds the limit|53200 .*no memory).*");
      assertThat(executeQuery("SELECT content FROM my.scans WHERE id = 1")).isEqualTo("\\x787878");
    }
  }

  @Test
  @Order(3)
  void importsBesideLockedTablesAndAfterAChangeOfPrivileges() throws SQLException {
    former.executeSql(
        "CREATE TABLE granted AS SELECT 3 AS id; GRANT SHOW VIEW ON freight.* TO reader; ALTER TABLE servers ADD first_id INT DEFAULT 1");
    waitUntil(() -> executeQuery("SELECT first_id FROM my.servers").equals("1"));
    try (Connection application = former.openAdminConnection();
        Statement statement = application.createStatement()) {
      statement.execute("LOCK TABLES renamed WRITE");
      former.executeSql("ALTER TABLE servers ADD second_id INT DEFAULT 2");
      waitUntil(() -> executeQuery("SELECT second_id FROM my.servers").equals("2"));
    }
    former.executeSql("GRANT SELECT ON freight.* TO reader");
    waitUntil(() -> executeQuery("SELECT id FROM my.granted").equals("3"));
    former.executeSql("REVOKE SELECT ON freight.* FROM reader");
    assertThat(executeQuery("SELECT id FROM my.granted")).startsWith("42");
  }

  @Test
  @Order(4)
  void leavesAServerWhoseAddressHasMoved() {
    relay.setTarget(current.getReaderUrl());
    waitUntil(() -> executeQuery(ROLE_SQL).equals("current"));
  }

  @Test
  @Order(4)
  void leavesAServerOnlyIfAnotherOneRejectsItsLogins() {
    relay.setTarget(current.getReaderUrl());
    waitUntil(() -> executeQuery(ROLE_SQL).equals("current"));
    try {
      former.executeSql("ALTER USER reader ACCOUNT LOCK");
      current.executeSql("ALTER USER reader ACCOUNT LOCK");
      int connectionCount = relay.getConnectionCount();
      waitUntil(() -> relay.getConnectionCount() >= connectionCount + 3);
      // No login can succeed, so only the open session can answer.
      waitUntil(() -> executeQuery(ROLE_SQL).equals("current"));

      relay.setTarget(former.getReaderUrl());
      waitUntil(() -> !executeQuery(ROLE_SQL).equals("current"));
    } finally {
      former.executeSql("ALTER USER reader ACCOUNT UNLOCK");
      current.executeSql("ALTER USER reader ACCOUNT UNLOCK");
    }
  }

  @Test
  @Order(5)
  void refusesAReplicaWhoseLagIsUnknown() {
    String privilege = getPrivilege();
    relay.setTarget(current.getReaderUrl());
    current.executeSql("SET GLOBAL read_only = 1");
    waitUntil(() -> executeQuery(ROLE_SQL).contains("grant the account " + privilege));
    current.executeSql("GRANT %s ON *.* TO reader".formatted(privilege));
    waitUntil(() -> executeQuery(ROLE_SQL).equals("current"));
    configureReplication();
    waitUntil(() -> executeQuery(ROLE_SQL).contains("replication is not running"));
    current.executeSql("RESET REPLICA ALL");
    waitUntil(() -> executeQuery(ROLE_SQL).equals("current"));
  }

  @Test
  @Order(6)
  void refusesAStoppedWritableReplicaWithoutThePrivilege() {
    current.executeSql(
        "SET GLOBAL read_only = 0; REVOKE %s ON *.* FROM reader".formatted(getPrivilege()));
    current.killReaderConnections();
    configureReplication();
    current.killReaderConnections();
    assertPrivilegeIsRequested();
  }

  @Test
  @Order(7)
  void refusesAWritableReplicaThatIsStoppedAfterARestart() {
    current.crash();
    current.start();
    current.executeSql("STOP REPLICA");
    current.killReaderConnections();
    assertPrivilegeIsRequested();
  }

  @Test
  @Order(8)
  void refusesAWritableMySqlReplicaAfterARestart() {
    assumeTrue(getProduct() == MySqlProduct.MYSQL);
    current.crash();
    current.start();
    assertPrivilegeIsRequested();
  }

  @Test
  @Order(9)
  @ExpectedToFail(
      value = "without the privilege, such a replica shows the status of a primary",
      withExceptions = AssertionError.class)
  void refusesAWritableMySqlReplicaWhoseApplierHasNotStarted() {
    assumeTrue(getProduct() == MySqlProduct.MYSQL);
    // The applier cannot start without its account.
    current.executeSql(
        """
        STOP REPLICA; CREATE USER applier;
        CHANGE REPLICATION SOURCE TO PRIVILEGE_CHECKS_USER = applier, REQUIRE_ROW_FORMAT = 1;
        DROP USER applier\
        """);
    current.crash();
    current.start();
    // The first refusals may be those of the previous run.
    long endNanos = System.nanoTime() + Duration.ofSeconds(80).toNanos();
    waitUntil(() -> executeQuery(ROLE_SQL).equals("current") || System.nanoTime() > endNanos);
    assertPrivilegeIsRequested();
  }

  private void assertPrivilegeIsRequested() {
    var outcome = new AtomicReference<String>();
    waitUntil(() ->
        outcome
            .updateAndGet(_ -> executeQuery(ROLE_SQL))
            .matches("(?s)current|.*grant the account.*"));
    assertThat(outcome.get()).isNotEqualTo("current");
  }

  private String getPrivilege() {
    return getProduct() == MySqlProduct.MYSQL ? "REPLICATION CLIENT" : "REPLICA MONITOR";
  }

  /** Only a restart starts it, and {@code former} then rejects its login. */
  private void configureReplication() {
    URI peer = URI.create(former.getReaderUrl());
    current.executeSql(
        (getProduct() == MySqlProduct.MYSQL
                ? "CHANGE REPLICATION SOURCE TO SOURCE_HOST = '%s', SOURCE_PORT = %d"
                : "CHANGE MASTER TO MASTER_HOST = '%s', MASTER_PORT = %d")
            .formatted(peer.getHost(), peer.getPort()));
  }

  /** The column has another name only while the first import reads the columns. */
  private synchronized void renameColumnDuringImport(String request) {
    if (renameCount == 0 && request.contains("information_schema.columns")) {
      former.executeSql("ALTER TABLE renamed RENAME COLUMN amount TO total");
      renameCount++;
    } else if (renameCount == 1 && request.startsWith("SHOW CREATE TABLE", 5)) {
      former.executeSql("ALTER TABLE renamed RENAME COLUMN total TO amount");
      renameCount++;
    }
  }

  private String executeQuery(String sql) {
    return MySqlFixture.executeQuery(client, sql);
  }
}
