package io.crosswind.testbed.mysql;

import static io.crosswind.testbed.mysql.MySqlFixture.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.fleet.ClusterSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.fleet.MySqlProduct;
import io.crosswind.testbed.process.Parallel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The promises of docs/mysql.md, through SQL at a real node. MariaDbSourceTest repeats them. */
@Timeout(240)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MySqlSourceTest {
  /** Compares 10^10 pairs at the source. */
  private static final String ENDLESS_SQL =
      "SELECT count(*) FROM my.large a JOIN my.large b ON a.zero = b.zero AND a.id::bigint + b.id = -1";

  private static final String POSTGRES_SCRIPT =
      """
      CREATE TABLE proven (region text NOT NULL CHECK (region = 'us'), id bigint); INSERT INTO proven VALUES ('us', 1);
      CREATE TABLE caseless (LIKE proven INCLUDING ALL); CREATE TABLE trusted (LIKE proven INCLUDING ALL);
      CREATE TABLE mapped (LIKE proven INCLUDING ALL); INSERT INTO mapped VALUES ('us', 1);
      CREATE TABLE shared (id integer PRIMARY KEY, name text, price numeric(6,2));
      INSERT INTO shared VALUES (1, 'a "b", c', 1.50), (2, NULL, 0), (3, '', 10);
      CREATE TABLE searched_ids AS SELECT generate_series(1, 30) * 7 AS id; ANALYZE searched_ids;
      CREATE TABLE years (region integer NOT NULL CHECK (region = 2023), id integer);
      CREATE TABLE flagged (LIKE proven INCLUDING ALL, is_urgent boolean, currency char(3)); INSERT INTO flagged VALUES ('us', 1, true, 'USD');
      CREATE TABLE gate AS SELECT 1 AS id; ANALYZE gate
      """;

  private static final String MYSQL_SCRIPT =
      """
      CREATE TABLE types (a TINYINT(1), b SMALLINT UNSIGNED, c INT(5) ZEROFILL, d BIGINT UNSIGNED, e DECIMAL(6,2) ZEROFILL,
        f FLOAT, g DOUBLE, h BIT(1), i BIT(64), j YEAR, k DATETIME(3), l TIMESTAMP NULL, m TIME(2), n CHAR(4) CHARSET latin1,
        o ENUM('z', 'a'), p SET('x', 'y'), q BINARY(2), r JSON, xmin INT, s POINT, `odd$keys(0 0)``` INT);
      INSERT INTO types VALUES (2, 65535, 42, 18446744073709551615, 1.5, 1.1, -1.2345678901234568e-300, 1, 18446744073709551614, 2024,
        '2024-01-02 03:04:05.600', '2024-06-01 12:00:00', '-838:59:58.50', '€ ', 'a', 'x,y', 'a', '[1, "é"]', 7, NULL, 8);
      SET sql_mode = 'ALLOW_INVALID_DATES';
      CREATE TABLE invalid (id INT PRIMARY KEY, day DATE NOT NULL, stamp TIMESTAMP NULL, note VARCHAR(5), KEY (day));
      INSERT INTO invalid VALUES (1, '2024-01-01', NULL, 'a'), (2, '0000-00-00', '0000-00-00 00:00:00', 'a\\0b'),
        (3, '2023-02-30', NULL, NULL), (4, '2023-00-10', NULL, NULL);
      CREATE TABLE legacy (id INT) ENGINE = MyISAM; CREATE VIEW some_view AS SELECT 1 AS id;
      CREATE TABLE digits (d INT); INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9);
      CREATE TABLE large (id INT PRIMARY KEY, code VARCHAR(20) COLLATE utf8mb4_general_ci, zero INT, KEY (code));
      INSERT INTO large SELECT id, CONCAT('c', id), 0 FROM (SELECT a.d + 10 * b.d + 100 * c.d + 1000 * d.d + 10000 * e.d AS id
        FROM digits a, digits b, digits c, digits d, digits e) ids;
      CREATE TABLE proven (region VARCHAR(5) NOT NULL, id INT, CHECK (CAST(region AS BINARY) IN ('eu')));
      ALTER TABLE proven ADD INDEX (id);
      CREATE TABLE caseless (region VARCHAR(5) COLLATE utf8mb4_general_ci NOT NULL, id INT PRIMARY KEY, CHECK (region IN ('eu')));
      CREATE TABLE trusted (region VARCHAR(5), id INT PRIMARY KEY); CREATE TABLE mapped (old_id INT);
      INSERT INTO proven VALUES ('eu', 2); INSERT INTO caseless VALUES ('EU', 2); INSERT INTO trusted VALUES ('eu', 2), ('us', 3);
      INSERT INTO mapped VALUES (2);
      CREATE TABLE shared (id INT PRIMARY KEY, name TEXT, price DECIMAL(6,2)); INSERT INTO shared VALUES (1, 'a "b", c', 1.5), (2, NULL, 0), (3, '', 10);
      CREATE TABLE first (id INT PRIMARY KEY); INSERT INTO first VALUES (1);
      CREATE TABLE second (id INT PRIMARY KEY, version INT); INSERT INTO second SELECT id, 1 FROM large WHERE id < 20000;
      CREATE TABLE changed (id INT); INSERT INTO changed VALUES (1);
      CREATE TABLE encoded (name VARCHAR(8) CHARSET utf16); INSERT INTO encoded VALUES ('a'), ('é99'), ('Z'), ('a');
      CREATE TABLE virtual_proof (created TIMESTAMP NOT NULL, id INT, region INT AS (YEAR(created)) VIRTUAL, CHECK (region IS NOT NULL AND region IN (2024)));
      SET time_zone = '+02:00'; INSERT INTO virtual_proof (created, id) VALUES ('2024-01-01 00:30', 1); SET time_zone = '+00:00';
      CREATE TABLE exchanged (region INT NOT NULL, id INT, CHECK (region IN (2024))) PARTITION BY HASH (id) PARTITIONS 1;
      CREATE TABLE misplaced (region INT NOT NULL, id INT); INSERT INTO misplaced VALUES (2023, 1), (2024, 2);
      CREATE TABLE flagged (region VARCHAR(5), id INT, is_urgent BOOLEAN, currency CHAR(3)); INSERT INTO flagged VALUES ('eu', 2, true, 'EUR');
      ANALYZE TABLE large, first, second
      """;

  @SuppressWarnings("NullAway.Init")
  private MySqlFixture fixture;

  MySqlProduct getProduct() {
    return MySqlProduct.MYSQL;
  }

  @BeforeAll
  void startFixture() {
    assumeTrue(
        MySqlProduct.listInstalled().contains(getProduct()), getProduct() + " is not installed");
    fixture =
        new MySqlFixture(
            getProduct(),
            POSTGRES_SCRIPT,
            MYSQL_SCRIPT,
            List.of(
                createTable("proven", false, Map.of()),
                createTable("caseless", false, Map.of()),
                createTable("trusted", true, Map.of()),
                createTable("flagged", false, Map.of()),
                createYearTable("virtual_proof"),
                createYearTable("exchanged"),
                createYearTable("misplaced"),
                createTable("mapped", false, Map.of("region", "'eu'", "id", "old_id"))));
  }

  @AfterAll
  void stopFixture() throws SQLException {
    if (fixture != null) {
      fixture.close();
    }
  }

  @Test
  void mapsEachTypeWithoutLoss() {
    assertThat(fixture.executeQuery("SELECT * FROM my.types"))
        .isEqualTo(
            "2|65535|42|18446744073709551615|1.50|1.1|-1.2345678901234568e-300|t|%s0|2024|2024-01-02 03:04:05.6|2024-06-01 12:00:00+00|-838:59:58.5|€|a|x,y|\\x6100|[1, \"é\"]|7|8",
            "1".repeat(63));
    assertThat(
            fixture.executeQuery(
                "SELECT xmin_ FROM my.types WHERE j <> 24 AND o < 'b' AND n = '€' AND h AND c::bigint - 50 < 0"))
        .isEqualTo("7");
  }

  @Test
  void computesTheExtremumOfAGroupKeyInAnotherCharacterSet() {
    assertThat(fixture.executeQuery("SELECT max(name) FROM my.encoded GROUP BY name").lines())
        .containsExactlyInAnyOrder("a", "é99", "Z");
  }

  @Test
  void namesTheColumnOfAValueThatCannotBeMapped() {
    for (String sql :
        List.of(
            "SELECT day FROM my.invalid WHERE id = 2",
            "SELECT day FROM my.invalid WHERE id = 3",
            "SELECT day FROM my.invalid WHERE id = 4",
            "SELECT min(day) FROM my.invalid",
            "SELECT count(*) FROM my.invalid WHERE day < '2000-01-01'",
            "SELECT count(*) FROM my.invalid WHERE day BETWEEN '2023-02-01' AND '2023-03-31'",
            "SELECT extract(year FROM day) FROM my.invalid")) {
      assertThat(fixture.executeQuery(sql))
          .as(sql)
          .startsWith("22008")
          .contains("source \"my\"", "\"invalid.day\"");
    }
    assertThat(fixture.executeQuery("SELECT count(*) FROM my.invalid WHERE stamp < now()"))
        .startsWith("22008")
        .contains("\"invalid.stamp\"");
    assertThat(fixture.executeQuery("SELECT note FROM my.invalid"))
        .startsWith("22021")
        .contains("source \"my\"", "\"invalid.note\"");
    assertThat(
            fixture.executeQuery(
                "SELECT id FROM my.invalid WHERE day > '2023-12-31' OR day IS NULL"))
        .isEqualTo("1");
  }

  @Test
  void refusesWhatItCannotReadExactly() {
    assertThat(fixture.executeQuery("SELECT * FROM my.legacy"))
        .startsWith("0A000")
        .contains("source \"my\"", "\"legacy\"", "MyISAM");
    assertThat(fixture.executeQuery("SELECT * FROM my.large TABLESAMPLE SYSTEM (1)"))
        .startsWith("0A000");
    assertThat(fixture.executeQuery("SELECT * FROM my.some_view")).startsWith("42P01");
  }

  @Test
  void findsKeysThroughAnIndex() {
    waitUntil(() ->
        fixture
            .executeQuery("EXPLAIN SELECT id FROM my.large WHERE code = 'c7'")
            .contains("`code` IN ('c7')"));
    long scannedRowCount = countScannedRows();
    assertThat(fixture.executeQuery("SELECT id FROM my.large WHERE code IN ('c7', 'C8', 'c9 ')"))
        .isEqualTo("7");
    assertThat(
            fixture.executeQuery(
                "SELECT count(*) FROM pg.searched_ids w JOIN my.large l ON l.code = 'c' || w.id"))
        .isEqualTo("30");
    assertThat(fixture.executeQuery("SELECT max(id) FROM my.large WHERE zero = 0"))
        .isEqualTo("99999");
    assertThat(countScannedRows() - scannedRowCount).isLessThan(50_000);
    assertThat(
            fixture.executeQuery(
                "SELECT id FROM my.large WHERE (id, zero) < (90000, 0) ORDER BY id DESC FETCH FIRST 2 ROWS WITH TIES"))
        .isEqualTo("89999\n89998");
    // MariaDB's WITH TIES reads the whole range; see docs/known-issues.md.
    if (getProduct() == MySqlProduct.MYSQL) {
      assertThat(countScannedRows() - scannedRowCount).isLessThan(50_000);
    }
  }

  @Test
  void boundsATimeThatDependsOnTheSessionZone() throws SQLException {
    String sql =
        "SELECT l FROM my.types WHERE l >= date_trunc('day', timestamptz '2024-06-09 03:00+00') - interval '7 days'";
    try (Connection connection = fixture.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("SET TimeZone = 'America/New_York'");
      assertThat(JdbcClient.readAnswer(statement.executeQuery(sql)).rows())
          .containsExactly(List.of("2024-06-01 08:00:00-04"));
      assertThat(JdbcClient.readAnswer(statement.executeQuery("EXPLAIN " + sql)).rows().toString())
          .contains("`l` >= TIMESTAMP '2024-05-2");
    }
  }

  @Test
  void skipsAPartitionOnlyOnProofOrTrust() {
    assertThat(fixture.executeQuery("SELECT id FROM proven ORDER BY 1")).isEqualTo("1\n2");
    assertThat(
            fixture
                .executeQuery("EXPLAIN SELECT id FROM proven WHERE region = 'us'")
                .contains("`proven`"))
        .isEqualTo(getProduct() == MySqlProduct.MARIADB);
    assertThat(fixture.executeQuery("SELECT id FROM caseless WHERE region = 'EU'"))
        .startsWith("23514")
        .contains("source \"my\"");
    assertThat(fixture.executeQuery("SELECT id FROM caseless WHERE region = 'other'")).isEmpty();
    assertThat(fixture.executeQuery("SELECT id FROM trusted WHERE region = 'us'")).isEmpty();
    assertThat(fixture.executeQuery("SELECT id FROM trusted")).startsWith("23514");
    for (String table : List.of("caseless", "trusted")) {
      assertThat(
              fixture.executeQuery(
                  "EXPLAIN ANALYZE SELECT region FROM %s WHERE id = 9".formatted(table)))
          .contains("plan_switches=0")
          .doesNotContain("restart");
    }
    assertThat(fixture.executeQuery("SELECT region, id FROM mapped ORDER BY 1"))
        .isEqualTo("eu|2\nus|1");
    assertThat(fixture.executeQuery("EXPLAIN SELECT id FROM mapped WHERE region = 'us'"))
        .doesNotContain("`mapped`");
  }

  @Test
  void acceptsNoConstraintThatRowsCanBypass() {
    for (String table : List.of("virtual_proof", "exchanged")) {
      assertThat(
              fixture.executeQuery(
                  "EXPLAIN SELECT id FROM %s WHERE region = 2023".formatted(table)))
          .contains("`" + table + "`");
    }
    for (String table : List.of("virtual_proof", "misplaced")) {
      assertThat(fixture.executeQuery("SELECT id FROM %s WHERE region = 2023".formatted(table)))
          .startsWith("23514");
    }
  }

  @Test
  void failsOnlyTheQueriesOfAColumnWithoutACommonType() {
    assertThat(fixture.executeQuery("SELECT id FROM flagged ORDER BY 1")).isEqualTo("1\n2");
    assertThat(fixture.executeQuery("SELECT is_urgent FROM flagged"))
        .startsWith("42703")
        .contains("is smallint here but boolean");
  }

  @Test
  void raisesNoErrorForAHiddenRowOutsideItsPartition() {
    for (String rowFilter : List.of("region = '%s'", "lower(region) = '%s'")) {
      String rows = "(SELECT * FROM caseless WHERE " + rowFilter + " OFFSET 0) visible";
      assertThat(fixture.executeQuery("SELECT id FROM " + rows.formatted("us") + " WHERE id = 2"))
          .isEmpty();
      assertThat(fixture.executeQuery("SELECT count(*) FROM " + rows.formatted("us")))
          .isEqualTo("0");
    }
    String rows = "(SELECT * FROM trusted WHERE lower(region) = '%s' OFFSET 0) visible";
    assertThat(fixture.executeQuery("SELECT id FROM " + rows.formatted("eu") + " WHERE id = 3"))
        .isEmpty();
    for (String sql :
        List.of(
            "SELECT id FROM " + rows.formatted("us"),
            "SELECT region, count(*) FROM (SELECT * FROM trusted WHERE id > 1 OFFSET 0) visible GROUP BY 1")) {
      assertThat(fixture.executeQuery(sql)).startsWith("23514").contains("source \"my\"");
    }
  }

  @Test
  void joinsOnANodeBeyondTheServersLimit() {
    String joins =
        IntStream.range(1, 64)
            .mapToObj(index -> " LEFT JOIN my.shared t%1$d ON t%1$d.id = t0.id".formatted(index))
            .collect(joining());
    assertThat(
            fixture
                .executeQuery("SELECT * FROM my.shared t0" + joins)
                .lines()
                .map(row -> row.charAt(0)))
        .containsExactlyInAnyOrder('1', '2', '3');
  }

  /** The query holds the lock on {@code first} while it waits for that on {@code shared}. */
  @Test
  void givesWayWhileItWaitsForAnotherLock() throws SQLException {
    String sql = "SELECT count(*) FROM my.first a JOIN my.shared b ON a.id = b.id";
    CompletableFuture<String> answer;
    try (Connection application = fixture.server.openAdminConnection();
        Statement statement = application.createStatement()) {
      statement.execute("LOCK TABLES shared WRITE");
      answer =
          CompletableFuture.supplyAsync(
              () -> fixture.executeQuery(sql), Thread::startVirtualThread);
      waitUntil(() -> fixture.countStatements("`shared` LIMIT 0") > 0);
      fixture.server.executeSql("SET lock_wait_timeout = 4; ALTER TABLE first COMMENT 'altered'");
    }
    assertThat(answer.join()).isEqualTo("1");
  }

  @Test
  void savedViewNeverReadsAnotherColumnOfTheSameName() throws SQLException {
    fixture.server.executeSql("CREATE TABLE prices AS SELECT 100 AS amount");
    waitUntil(() -> fixture.executeQuery("TABLE my.prices").equals("100"));
    try (Connection connection = fixture.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE VIEW amounts AS SELECT amount FROM my.prices");
    }
    fixture.server.executeSql("ALTER TABLE prices RENAME COLUMN amount TO net");
    fixture.server.executeSql("ALTER TABLE prices ADD amount INT DEFAULT 119");
    waitUntil(() -> fixture.executeQuery("SELECT net, amount FROM my.prices").equals("100|119"));
    assertThat(fixture.executeQuery("TABLE amounts")).startsWith("55000");
    try (Connection connection = fixture.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE OR REPLACE VIEW amounts AS SELECT amount FROM my.prices");
    }
    fixture.server.executeSql("ALTER TABLE prices ADD tax INT DEFAULT 19");
    waitUntil(() -> fixture.executeQuery("SELECT tax FROM my.prices").equals("19"));
    assertThat(fixture.executeQuery("TABLE amounts")).isEqualTo("119");
  }

  @Test
  void plansAgainAfterATableHasChanged() {
    assertThat(fixture.executeQuery("SELECT id FROM my.changed")).isEqualTo("1");
    fixture.server.executeSql("ALTER TABLE changed MODIFY id DECIMAL(3,1)");
    waitUntil(() -> !fixture.executeQuery("SELECT id::text FROM my.changed").startsWith("40001"));
    assertThat(fixture.executeQuery("SELECT id FROM my.changed")).isEqualTo("1.0");
  }

  /**
   * The second statement at the source waits for keys, which a lock at the other source withholds.
   */
  @Test
  void givesWayToASwapOfATableThatItHasNotReadYet() throws SQLException {
    String sql =
        "SELECT (SELECT max(id) FROM my.first), count(*), max(s.version) FROM pg.gate g JOIN my.second s ON s.id = g.id";
    assertThat(fixture.executeQuery(sql)).isEqualTo("1|1|1");
    CompletableFuture<String> answer;
    try (Connection blocker = fixture.fleet.getServer("pg").openAdminConnection();
        Statement statement = blocker.createStatement()) {
      statement.execute("BEGIN; LOCK TABLE gate");
      answer =
          CompletableFuture.supplyAsync(
              () -> fixture.executeQuery(sql), Thread::startVirtualThread);
      waitUntil(() ->
          fixture.server.queryLong(
                  "SELECT SLEEP(0.11) + COUNT(*) FROM information_schema.innodb_trx")
              > 0);
      fixture.server.executeSql(
          """
          CREATE TABLE copy LIKE second; INSERT INTO copy SELECT id, 2 FROM second;
          SET lock_wait_timeout = 3; RENAME TABLE second TO replaced, copy TO second\
          """);
    }
    assertThat(answer.join()).isEqualTo("1|1|2");
  }

  @Test
  void stopsACancelledStatementAndOneThatBlocksDdl() throws SQLException {
    try (Connection connection = fixture.openConnection();
        Statement statement = connection.createStatement()) {
      CompletableFuture<String> state =
          CompletableFuture.supplyAsync(
              () -> {
                try {
                  statement.execute(ENDLESS_SQL);
                  return "";
                } catch (SQLException failure) {
                  return failure.getSQLState();
                }
              },
              Thread::startVirtualThread);
      waitUntil(() -> fixture.countStatements("CROSS JOIN") > 0);
      fixture.server.executeSql("SET lock_wait_timeout = 3; ALTER TABLE large COMMENT 'altered'");
      waitUntil(() -> fixture.countStatements("CROSS JOIN") > 0);
      statement.cancel();
      assertThat(state.join()).isEqualTo("57014");
      waitUntil(() -> fixture.countStatements("CROSS JOIN") == 0);
    }
  }

  @Test
  void servesABurstWithinItsBudgetAndAfterLostConnections() {
    fixture.server.killReaderConnections();
    Parallel.runForEach(
        IntStream.range(0, 60).boxed().toList(),
        id -> {
          assertThat(
                  fixture.executeQuery(
                      "SELECT (SELECT md5(max(id)::text) <> '' FROM my.first), code FROM my.large WHERE id = "
                          + id))
              .isEqualTo("t|c" + id);
          assertThat(
                  fixture.server.queryLong(
                      "SELECT COUNT(*) FROM information_schema.processlist WHERE user = 'reader'"))
              .isLessThanOrEqualTo(20);
        });
  }

  @Test
  void advisesOnlyAConstraintThatProvesAGroupMembersValues(@TempDir Path directory)
      throws IOException {
    Files.writeString(directory.resolve("password"), "reader\n");
    Files.writeString(
        directory.resolve("crosswind.yaml"),
        """
        nodes: [{id: n1, region: eu, host: 127.0.0.1, sql_port: 5439, http_port: 8439, cluster_port: 9439}]
        source_groups: [{name: branches, region: eu, password_file: password}]
        sources: [{name: my, group: branches, url: "%s"}]
        tables: [{name: trusted, group: branches, partition_column: region}]
        """
            .formatted(fixture.server.getReaderUrl()));
    assertThat(runLauncher(directory, "check", "--config", "crosswind.yaml"))
        .contains(
            getProduct() == MySqlProduct.MYSQL
                ? "CAST(`region` AS BINARY) IN ('...')"
                : "No constraint can prove these values");
  }

  @Test
  void initializesAndChecksAConfiguration(@TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("password"), "reader\n");
    String url = fixture.server.getReaderUrl().replace("?sslmode=disable", "");
    assertThat(
            runLauncher(
                directory,
                "init",
                "--password-file",
                "password",
                "pg=" + fixture.fleet.getServer("pg").getReaderUrl(),
                url.replace("/freight", "/frei*")))
        .contains("\"shared\" has the same rows in each of its sources");
    assertThat(runLauncher(directory, "check", "--config", "crosswind.yaml"))
        .contains(
            "source \"freight\": version",
            "MyISAM",
            "view \"some_view\" is omitted",
            "column \"s\" of table \"types\" is omitted")
        .doesNotContain("error:");
    // MySQL generates a self-signed certificate, and MariaDB 10 has no TLS by default.
    assertThat(
            runLauncher(
                directory,
                "init",
                "--config",
                "verified.yaml",
                "--password-file",
                "password",
                url + "?sslmode=verify-full"))
        .contains("cannot connect");
    if (getProduct() == MySqlProduct.MYSQL) {
      String trustedUrl =
          url
              + "?sslmode=verify-ca&sslrootcert="
              + fixture.server.getDataDirectory().resolve("ca.pem");
      assertThat(
              runLauncher(
                  directory,
                  "init",
                  "--config",
                  "trusted.yaml",
                  "--password-file",
                  "password",
                  trustedUrl))
          .contains("Wrote trusted.yaml");
    }
  }

  private long countScannedRows() {
    try (Connection connection = fixture.server.openAdminConnection();
        Statement statement = connection.createStatement();
        var rows =
            statement.executeQuery(
                "SHOW GLOBAL STATUS WHERE variable_name IN ('Handler_read_rnd_next', 'Handler_read_next', 'Handler_read_prev')")) {
      long rowCount = 0;
      while (rows.next()) {
        rowCount += rows.getLong(2);
      }
      return rowCount;
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static String runLauncher(Path directory, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(
        new ClusterSpec(Layout.SINGLE_NODE, List.of()).launcher().toAbsolutePath().toString());
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private static Map<String, Object> createYearTable(String name) {
    return Map.of(
        "name",
        name,
        "partition_column",
        "region",
        "partitions",
        List.of(
            Map.of("source", "pg", "table", "years", "values", List.of(2023)),
            Map.of("source", "my", "values", List.of(2024))));
  }

  private static Map<String, Object> createTable(
      String name, boolean trustsValues, Map<String, String> columns) {
    return Map.of(
        "name",
        name,
        "partition_column",
        "region",
        "trust_values",
        trustsValues,
        "partitions",
        List.of(
            Map.of("source", "pg", "values", List.of("us")),
            Map.of("source", "my", "values", List.of("eu"), "columns", columns)));
  }
}
