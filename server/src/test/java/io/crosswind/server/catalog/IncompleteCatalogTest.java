package io.crosswind.server.catalog;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shows the known issues of what a node cannot learn from a source. */
class IncompleteCatalogTest {
  private static final String PARTITIONED_TABLE =
      "tables: [{name: parcels, partition_column: region, partitions: [{source: eu, values: [eu]}, {source: us, values: [us]}]}]\n";

  private static final String LAST_PROOF_TABLE =
      PARTITIONED_TABLE.replace("region, ", "region, keep_last_proof: true, ");

  @TempDir Path directory;
  private TestPostgres server;
  private TestNode node;

  @BeforeEach
  void startServer() {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    for (String source : List.of("eu", "us")) {
      server.executeScript("postgres", "CREATE DATABASE " + source);
      server.executeScript(
          source,
          "CREATE TABLE parcels (region text NOT NULL CONSTRAINT own CHECK (region = '%1$s'), weight int); INSERT INTO parcels VALUES ('%1$s', 1500)"
              .formatted(source));
    }
  }

  @AfterEach
  void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void queryThatSkipsAnUnreachableSourceNamesItsLastProof() throws Exception {
    String sql = "SELECT count(*) FROM parcels WHERE region = 'eu'";
    startNode(LAST_PROOF_TABLE);
    awaitAnswer("SELECT count(*) FROM parcels", "2");
    Instant confirmationTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    assertThat(listWarnings(sql)).isEmpty();
    disconnectSource("us");
    Instant outageTime = Instant.now();
    awaitAnswer("TABLE us.parcels", "(?s)\\w{5} .*");

    List<String> warnings = listWarnings(sql);
    JsonNode report = node.submitQuery(sql);

    assertThat(report.path("snapshots").findValuesAsText("source")).containsExactly("eu", "us");
    JsonNode proof = report.path("snapshots").get(1);
    assertThat(proof.path("snapshot").isNull()).isTrue();
    String proofTime = proof.path("taken_at").asText();
    assertThat(Instant.parse(proofTime)).isBetween(confirmationTime, outageTime);
    assertThat(warnings).singleElement().asString().contains("\"us\" is unreachable", proofTime);
    assertThat(report.path("warnings")).map(JsonNode::asText).isEqualTo(warnings);
    assertThat(listWarnings(sql + " GROUP BY weight HAVING weight < 0")).isEqualTo(warnings);

    // After a restart, the node knows only the time of the import.
    node.close();
    startNode(LAST_PROOF_TABLE);
    awaitAnswer(sql, "1");
    assertThat(Instant.parse(node.submitQuery(sql).at("/snapshots/1/taken_at").asText()))
        .isBefore(outageTime);
  }

  @Test
  void queryFailsWithoutTheProofOfASourceThatIsDown() throws Exception {
    String sql = "SELECT count(*) FROM parcels WHERE region = 'eu'";
    startNode(PARTITIONED_TABLE);
    awaitAnswer("SELECT count(*) FROM parcels", "2");
    assertThat(node.query(sql)).isEqualTo("1");
    disconnectSource("us");
    awaitAnswer("TABLE us.parcels", "(?s)\\w{5} .*");

    assertThat(node.query(sql)).startsWith("08001").contains("source \"us\"", "keep_last_proof");
    assertThat(node.query("TABLE parcels LIMIT 0")).isEmpty();
    assertThat(node.query("SELECT count(*) FROM parcels WHERE 1 = 0")).isEqualTo("0");
    for (String setting :
        List.of("skip_unreachable_partitions = on", "max_staleness_ms = 3600000")) {
      try (Connection connection = node.connect("");
          var statement = connection.createStatement()) {
        statement.execute("SET crosswind." + setting);
        assertThat(TestCluster.queryRows(connection, sql)).containsExactly("1");
      }
    }
    server.executeScript("postgres", "ALTER DATABASE us ALLOW_CONNECTIONS true");
    assertThat(node.query(sql)).isEqualTo("1");
  }

  @Test
  void newPartitionIsFoundAtOnceBesideOneInAnotherSchema() throws Exception {
    server.executeScript("eu", "CREATE SCHEMA depot; ALTER TABLE parcels SET SCHEMA depot");
    server.executeScript("us", "ALTER TABLE parcels RENAME TO pending");
    startNode(PARTITIONED_TABLE.replace("source: eu,", "source: eu, schema: depot,"));
    awaitAnswer("SELECT count(*) FROM parcels", "(?s)42P01 .*");
    server.executeScript("us", "ALTER TABLE pending RENAME TO parcels");
    assertThat(node.query("SELECT count(*) FROM parcels")).isEqualTo("2");
  }

  @Test
  void partitionThatIsMappedToAConstantNeedsNoProof() throws Exception {
    startNode(
        PARTITIONED_TABLE.replace("values: [us]", "values: [us], columns: {region: \"'us'\"}"));
    awaitAnswer("SELECT count(*) FROM parcels", "2");
    disconnectSource("us");
    awaitAnswer("TABLE us.parcels", "(?s)\\w{5} .*");
    assertThat(node.query("SELECT count(*) FROM parcels WHERE region = 'eu'")).isEqualTo("1");
  }

  @Test
  void emptyTableDoesNotServeAsACopy() throws Exception {
    server.executeScript("eu", "CREATE TABLE carriers (id int)");
    server.executeScript("us", "CREATE TABLE carriers AS SELECT 7 AS id");
    startNode("tables: [{name: carriers, copies: [{source: eu}, {source: us}]}]\n");
    awaitAnswer("TABLE us.carriers", "7");
    assertThat(node.query("SELECT sum(id) FROM carriers, eu.parcels")).isEqualTo("7");

    server.executeScript("eu", "INSERT INTO carriers VALUES (7)");
    disconnectSource("us");
    awaitAnswer("TABLE carriers", "7");
  }

  @Test
  @ExpectedToFail(
      value = "only the operator knows whether an unlisted table of the same name is a partition",
      withExceptions = AssertionError.class)
  void totalDoesNotSilentlyOmitAnUnlistedPartition() throws Exception {
    startNode(PARTITIONED_TABLE.replace(", {source: us, values: [us]}", ""));
    awaitAnswer("SELECT count(*) FROM us.parcels", "1");
    assertThat(node.query("SELECT count(*) FROM parcels")).isNotEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "nothing shows that a copy's load is incomplete",
      withExceptions = AssertionError.class)
  void partlyLoadedTableDoesNotServeAsACopy() throws Exception {
    server.executeScript("eu", "CREATE TABLE carriers AS SELECT 1 AS id");
    server.executeScript("us", "CREATE TABLE carriers AS SELECT generate_series(1, 2) AS id");
    startNode("tables: [{name: carriers, copies: [{source: eu}, {source: us}]}]\n");
    awaitAnswer("SELECT count(*) FROM us.carriers", "2");
    assertThat(node.query("SELECT count(*) FROM carriers, eu.parcels")).isNotEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "a rebuilt table has no record of a dropped column",
      withExceptions = AssertionError.class)
  void starKeepsAColumnThatARebuildRemovedBeforeTheFirstImport() throws Exception {
    server.executeScript("us", "DROP TABLE parcels; CREATE TABLE parcels AS SELECT 'us' AS region");
    startNode(PARTITIONED_TABLE);
    awaitAnswer("SELECT count(*) FROM parcels", "2");
    assertThat(node.query("SELECT * FROM parcels WHERE region = 'eu'")).isNotEqualTo("eu");
  }

  @Test
  void starKeepsAColumnThatWasDroppedBeforeTheFirstImport() throws Exception {
    server.executeScript("us", "ALTER TABLE parcels DROP weight");
    startNode(PARTITIONED_TABLE);
    awaitAnswer("SELECT count(*) FROM parcels", "2");
    assertThat(node.query("SELECT * FROM parcels WHERE region = 'eu'")).isEqualTo("eu|1500");
    assertThat(node.query("TABLE parcels")).matches("(?s)42703 .*source \"us\".*\"weight\".*");
  }

  @Test
  void starOmitsAColumnThatASourceHasYetToAddAtTheFirstImport() throws Exception {
    server.executeScript("us", "ALTER TABLE parcels ADD note text");
    startNode(PARTITIONED_TABLE);
    awaitAnswer("SELECT count(*) FROM parcels", "2");
    assertThat(node.query("SELECT * FROM parcels WHERE region = 'us'")).isEqualTo("us|1500");
  }

  @Test
  void starDoesNotSilentlyOmitAColumnThatWasRenamedBeforeTheFirstImport() throws Exception {
    server.executeScript("us", "ALTER TABLE parcels RENAME weight TO grams");
    startNode(PARTITIONED_TABLE);
    awaitAnswer("SELECT count(*) FROM parcels", "2");
    assertThat(node.query("SELECT * FROM parcels WHERE region = 'eu'"))
        .matches("(?s)eu\\|1500.*|42703 .*");
  }

  @Test
  void queryThatWaitsForAnUnreachableSourceIsNotWarnedOfSkippingIt() throws Exception {
    startNode(PARTITIONED_TABLE);
    server.executeScript("eu", "INSERT INTO parcels SELECT 'eu', generate_series(1, 50000)");
    awaitAnswer("SELECT count(*) FROM parcels", "50002");
    disconnectSource("us");
    CompletableFuture<Void> recovery =
        CompletableFuture.runAsync(
            () -> server.executeScript("postgres", "ALTER DATABASE us ALLOW_CONNECTIONS true"),
            CompletableFuture.delayedExecutor(1_500, TimeUnit.MILLISECONDS));

    assertThat(listWarnings("TABLE parcels")).isEmpty();
    recovery.join();
  }

  private List<String> listWarnings(String sql) throws SQLException {
    try (Connection connection = node.connect("options=-c%20crosswind.notices%3Doff");
        var statement = connection.createStatement()) {
      statement.execute(sql);
      return Stream.iterate(statement.getWarnings(), Objects::nonNull, SQLWarning::getNextWarning)
          .map(SQLWarning::getMessage)
          .toList();
    }
  }

  @Test
  void columnHasItsWidestTypeBeforeEveryPartitionIsImported() throws IOException {
    server.executeScript("us", "ALTER TABLE parcels ALTER weight TYPE numeric");
    disconnectSource("us");
    startNode(PARTITIONED_TABLE.replace("parcels,", "parcels, trust_values: true,"));
    assertThat(node.query("SELECT (weight / 1000)::float8 FROM parcels WHERE region = 'eu'"))
        .isNotEqualTo("1");
  }

  @Test
  void functionThatBuildsItsClockCallHasNoSecondClock() throws IOException {
    server.executeScript(
        "eu",
        """
        CREATE FUNCTION read_clock(OUT result timestamptz) LANGUAGE plpgsql STABLE AS
          $$ BEGIN EXECUTE 'SELECT no' || 'w()' INTO result; END $$;
        CREATE VIEW clock AS SELECT read_clock() AS value
        """);
    startNode("");
    assertThat(node.query("SELECT value = now() FROM eu.clock")).matches("(?s)t|0A000 .*");
  }

  @Test
  @ExpectedToFail(value = "a view has no row addresses", withExceptions = AssertionError.class)
  void canScanAViewInPageRanges() throws IOException {
    server.executeScript("eu", "CREATE VIEW all_parcels AS TABLE parcels");
    startNode("");
    Predicate<String> hasChunkedPlan =
        table ->
            IntStream.rangeClosed(1, 30)
                .anyMatch(seed -> node.query("EXPLAIN TABLE " + table, seed).contains("ctid"));
    checkState(hasChunkedPlan.test("eu.parcels"), "no random plan scans eu.parcels in page ranges");
    assertThat(hasChunkedPlan).accepts("eu.all_parcels");
  }

  @Test
  void joinWithoutEqualityFinishesUnderStaleRowCounts() throws IOException {
    server.executeScript(
        "eu",
        """
        CREATE TABLE nations AS SELECT id, 'nation ' || id AS name FROM generate_series(0, 24) id;
        CREATE TABLE suppliers AS SELECT id, id % 25 AS nation_id FROM generate_series(0, 1999) id;
        CREATE TABLE stocks AS SELECT id / 4 AS part_id, id % 2000 AS supplier_id, (id % 997)::numeric AS value
          FROM generate_series(1, 160000) id;
        ALTER TABLE nations ADD PRIMARY KEY (id); ALTER TABLE suppliers ADD PRIMARY KEY (id);
        CREATE INDEX ON stocks (supplier_id); ANALYZE;
        UPDATE pg_class SET reltuples = reltuples / 100 WHERE relname IN ('suppliers', 'stocks')
        """);
    startNode("limits: {query_timeout_ms: 8000}\n");
    String rows =
        "FROM eu.stocks JOIN eu.suppliers s ON s.id = supplier_id JOIN eu.nations n ON n.id = nation_id WHERE name = 'nation 7'";
    String sql =
        "SELECT part_id, sum(value) %1$s GROUP BY 1 HAVING sum(value) > (SELECT sum(value) * 0.0001 %1$s) ORDER BY 2 DESC, 1"
            .formatted(rows);
    assertThat(node.query(sql)).matches("[\\d|; ]+");
  }

  @Test
  void keepsTheDeclarationOfAnXmlField() throws IOException {
    String document = "<?xml version=\"1.0\" encoding=\"UTF-8\"?><a/>";
    server.executeScript(
        "eu",
        "CREATE TYPE message AS (body xml); CREATE TABLE messages AS SELECT ROW('%s')::message AS message"
            .formatted(document));
    startNode("");
    String expected;
    try (PostgresConnection connection = server.openConnection("eu")) {
      expected =
          connection
              .execute("SELECT (message).body::text FROM messages")
              .getFirstRow()
              .getString(0);
    }
    assertThat(node.query("SELECT (message).body::text FROM eu.messages")).isEqualTo(expected);
  }

  @Test
  void returnedPartitionIsNotSkippedByADroppedConstraint() throws IOException {
    startNode(PARTITIONED_TABLE);
    awaitAnswer("SELECT count(*) FROM parcels", "2");
    disconnectSource("us");
    awaitAnswer("TABLE us.parcels", "(?s)\\w{5} .*");
    server.executeScript("postgres", "ALTER DATABASE us ALLOW_CONNECTIONS true");
    server.executeScript(
        "us", "ALTER TABLE parcels DROP CONSTRAINT own; INSERT INTO parcels VALUES ('eu')");
    assertThat(node.query("SELECT count(*) FROM parcels WHERE region = 'eu'")).isNotEqualTo("1");
  }

  @Test
  void lockedPartitionIsSkippedAfterUnrelatedDdl() throws IOException {
    startNode(PARTITIONED_TABLE + "limits: {query_timeout_ms: 5000}\n");
    awaitAnswer("SELECT count(*) FROM parcels", "2");
    try (PostgresConnection migration = server.openConnection("us")) {
      migration.executeScript(
          "BEGIN; ALTER TABLE parcels ADD note text; COMMIT; BEGIN; LOCK parcels");
      assertThat(node.query("SELECT count(*) FROM parcels WHERE region = 'eu'")).isEqualTo("1");
    }
  }

  @Test
  @ExpectedToFail(
      value = "PostgreSQL needs the table's lock to prove its values again",
      withExceptions = AssertionError.class)
  void lockedPartitionIsSkippedAfterDdlOnItsConstraints() throws IOException {
    startNode(PARTITIONED_TABLE + "limits: {query_timeout_ms: 3000}\n");
    awaitAnswer("SELECT count(*) FROM parcels", "2");
    try (PostgresConnection migration = server.openConnection("us")) {
      migration.executeScript(
          "BEGIN; ALTER TABLE parcels ADD CHECK (region <> ''); COMMIT; BEGIN; LOCK parcels");
      assertThat(node.query("SELECT count(*) FROM parcels WHERE region = 'eu'")).isEqualTo("1");
    }
  }

  private void startNode(String sections) throws IOException {
    node = new TestNode(directory.resolve("node"), server, List.of("eu", "us"), sections);
    awaitAnswer("SELECT count(*) FROM eu.parcels", "1");
  }

  /** A timeout is no {@link AssertionError}, so it cannot pass for the expected failure. */
  private void awaitAnswer(String sql, String pattern) {
    await()
        .atMost(Duration.ofSeconds(90))
        .until(() -> node.query(sql), answer -> answer.matches(pattern));
  }

  private void disconnectSource(String source) {
    server.executeScript("postgres", "ALTER DATABASE %s ALLOW_CONNECTIONS false".formatted(source));
    server.executeScript(
        "postgres",
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'reader' AND datname = '%s'"
            .formatted(source));
  }
}
