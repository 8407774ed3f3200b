package io.crosswind.server.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosswind.planner.schema.ColumnStatistics;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.source.SchemaReader;
import io.crosswind.server.source.SourceSchema;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each bound on an estimate lies at least five standard deviations from the true value. */
class StatisticsSamplerTest {
  private static final int ROW_COUNT = 100_000;
  private static final String COLUMNS =
      "(id int, parent_id int, customer_id int, status text, note text)";
  private static TestPostgres server;
  private static ClusterConfig config;

  private final StatisticsSampler sampler = new StatisticsSampler(this::readSchema, () -> 0);
  private List<SampledStatistics> samples = List.of();
  private int readCount;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory, @TempDir Path directory)
      throws IOException {
    server = new TestPostgres(serverDirectory);
    config =
        TestConfigs.createConfig(directory, 1, TestNode.formatSources(server, List.of("postgres")));
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void createTable() {
    executeSql("DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE t " + COLUMNS);
  }

  @Test
  void estimatesColumnsOfTableThatWasNeverAnalyzed() {
    insertRows(1, ROW_COUNT);
    assertEstimates(importTable());
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT", "SELECT pg_stat_reset()", "VACUUM t"})
  void replacesStatisticsOfGrownTable(String laterSql) {
    insertRows(1, ROW_COUNT / 100);
    analyzeTable("t");
    String digest = readDigest();
    insertRows(ROW_COUNT / 100 + 1, ROW_COUNT);
    executeSql(laterSql);
    assertThat(readDigest()).isNotEqualTo(digest);
    assertThat(findTable(importSchema(false)).rowCount())
        .isCloseTo(ROW_COUNT, withinPercentage(25));
    assertEstimates(importTable());
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT", "SELECT pg_stat_reset()"})
  void replacesStatisticsOfShrunkTable(String laterSql) {
    insertRows(1, ROW_COUNT);
    analyzeTable("t");
    executeSql("DELETE FROM t WHERE id <= 99000");
    executeSql(laterSql);
    SourceTable table = importTable();
    assertThat(table.rowCount()).isEqualTo(1000);
    assertThat(getStatistics(table, "id").histogramBounds()).startsWith("99001").endsWith("100000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"* 100", "/ 100", "* 100 FROM pg_stat_reset()"})
  void correctsFalsifiedRowCountUnlessTrusted(String change) {
    insertRows(1, ROW_COUNT);
    analyzeTable("t");
    executeSql("UPDATE pg_class SET reltuples = reltuples " + change + " WHERE relname = 't'");
    assertEstimates(importTable());
    assertThat(findTable(importSchema(true)).rowCount()).isIn(ROW_COUNT * 100.0, ROW_COUNT / 100.0);
  }

  @Test
  void samplesAllPartitionsOfParentWithoutStatistics() {
    executeSql(
        """
        DROP TABLE t; CREATE TABLE t %s PARTITION BY RANGE (id);
        CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (55000);
        CREATE TABLE t2 PARTITION OF t DEFAULT\
        """
            .formatted(COLUMNS));
    insertRows(1, ROW_COUNT);
    analyzeTable("t1, t2");
    assertEstimates(importTable());
    assertThat(samples).hasSize(1);
  }

  @Test
  void samplesOnceAndYieldsToAnalyze() {
    insertRows(1, ROW_COUNT);
    SourceSchema schema = importSchema(false);
    List<SampledStatistics> first = sampler.updateSamples(schema, List.of());
    readCount = 0;
    samples = sampler.updateSamples(schema, first);
    assertThat(readCount).isZero();
    assertThat(new StatisticsSampler(this::readSchema, () -> 0).updateSamples(schema, first))
        .isEqualTo(first);
    assertThat(readCount).isOne();

    analyzeTable("t");
    assertThat(importTable().rowCount()).isEqualTo(ROW_COUNT);
    assertThat(samples).isEmpty();
  }

  @Test
  void skipsLockedTableAndTableWithRowSecurity() {
    insertRows(1, 100);
    executeSql("CREATE TABLE secrets AS TABLE t; ALTER TABLE secrets ENABLE ROW LEVEL SECURITY");
    String digest;
    try (PostgresConnection holder = server.openConnection("postgres")) {
      holder.execute("BEGIN");
      holder.execute("LOCK t");
      digest = readDigest();
      assertThat(importTable().columnStatistics()).isEmpty();
      assertThat(samples).isEmpty();
      holder.execute("ROLLBACK");
    }
    assertThat(readDigest()).isNotEqualTo(digest);
    assertThat(importTable().rowCount()).isEqualTo(100);
    assertThat(samples).hasSize(1);
  }

  @Test
  void samplesUnorderedWideAndNullColumns() {
    executeSql(
        """
        DROP TABLE t; CREATE TYPE mood AS ENUM ('sad', 'it''s');
        CREATE TABLE t AS SELECT '{}'::json AS "a ""{n}%s", point(n % 2, 0) AS location, 'it''s'::mood AS sample,
          n > 5 AS page, NULL::timestamptz(3) AS empty, ARRAY[n] AS list, 'NaN'::numeric(5, 1) AS value,
          (SELECT string_agg(md5((n * m)::text), '') FROM generate_series(1, 200) AS m) AS wide
        FROM generate_series(1, 20) AS n\
        """);
    SourceTable table = importTable();
    assertThat(table.columnStatistics()).hasSize(8);
    assertThat(getStatistics(table, "location").distinctCount()).isEqualTo(2);
    assertThat(getStatistics(table, "sample").mostCommonValues()).containsExactly("it's");
    assertThat(getStatistics(table, "page").mostCommonValues()).containsExactly("t", "f");
    assertThat(getStatistics(table, "empty").nullFraction()).isOne();
    assertThat(getStatistics(table, "wide").distinctCount()).isEqualTo(20);
    assertThat(getStatistics(table, "wide").histogramBounds()).isEmpty();
  }

  @Test
  void runningNodeNoticesGrowth(@TempDir Path directory) throws IOException {
    insertRows(1, 100);
    analyzeTable("t");
    try (var node =
        new TestNode(TestNode.openDirectory(directory), server, List.of("postgres"), "")) {
      node.awaitTable("postgres.t");
      insertRows(101, 10_000);
      TestPostgres.waitUntil(() ->
          node.query("EXPLAIN SELECT id FROM postgres.t WHERE id > 5000")
              .matches("(?s).*rows=(49|50)\\d\\d .*"));
    }
  }

  @Test
  void sourceWithoutStatisticsSearchesByKey(@TempDir Path directory) throws IOException {
    insertRows(1, ROW_COUNT);
    executeSql("CREATE INDEX by_id ON t (id); CREATE INDEX by_parent ON t (parent_id)");
    try (var node =
        new TestNode(TestNode.openDirectory(directory), server, List.of("postgres"), "")) {
      TestPostgres.waitUntil(() ->
          node.query("EXPLAIN SELECT id FROM postgres.t WHERE status = 'x'").contains("rows=1 "));
      assertThat(
              node.query("SELECT id FROM postgres.t WHERE parent_id = 7 ORDER BY id DESC LIMIT 1"))
          .isEqualTo("39");
    }
    // By itself, the source would walk all of by_id from its end.
    String readCountSql = "SELECT pg_stat_get_tuples_returned('%s'::regclass)";
    TestPostgres.waitUntil(() -> server.queryLong(readCountSql.formatted("by_parent")) >= 5);
    assertThat(server.queryLong(readCountSql.formatted("by_id"))).isLessThan(ROW_COUNT / 2);
  }

  private static void assertEstimates(SourceTable table) {
    assertThat(table.rowCount()).isCloseTo(ROW_COUNT, withinPercentage(40));
    ColumnStatistics id = getStatistics(table, "id");
    assertThat(id.distinctCount()).isCloseTo(table.rowCount(), within(1.0));
    assertThat(id.correlation()).isGreaterThan(0.99);
    assertThat(Integer.parseInt(id.histogramBounds().getLast())).isGreaterThan(ROW_COUNT * 9 / 10);
    assertThat(getStatistics(table, "parent_id").distinctCount())
        .isCloseTo(table.rowCount() / 5, withinPercentage(25));
    ColumnStatistics customer = getStatistics(table, "customer_id");
    assertThat(customer.distinctCount()).isCloseTo(1000, withinPercentage(10));
    assertThat(customer.correlation()).isCloseTo(0, within(0.2));
    ColumnStatistics status = getStatistics(table, "status");
    assertThat(status.mostCommonValues()).containsExactly("done", "open");
    assertThat(status.mostCommonFrequencies().getFirst()).isCloseTo(0.8, within(0.02));
    assertThat(status.nullFraction()).isCloseTo(0.1, within(0.02));
  }

  private static ColumnStatistics getStatistics(SourceTable table, String column) {
    return requireNonNull(table.columnStatistics().get(column));
  }

  private static void insertRows(int firstId, int lastId) {
    executeSql(
        """
        INSERT INTO t SELECT n, n / 5, abs(hashint4(n) %% 1000),
          CASE n %% 10 WHEN 0 THEN NULL WHEN 1 THEN 'open' ELSE 'done' END, md5(n::text)
        FROM generate_series(%d, %d) AS n\
        """
            .formatted(firstId, lastId));
  }

  private static void analyzeTable(String table) {
    executeSql("ANALYZE " + table);
  }

  /** Returns once the backend has exited, and so has reported its counters. */
  private static void executeSql(String sql) {
    server.executeScript("postgres", sql);
    TestPostgres.waitUntil(() ->
        server.queryLong(
                "SELECT count(*) FROM pg_stat_activity WHERE usename = user AND backend_type = 'client backend' AND state NOT LIKE '%transaction'")
            == 1);
  }

  private SourceTable importTable() {
    SourceSchema schema = importSchema(false);
    samples = sampler.updateSamples(schema, samples);
    var state = SourceState.create(schema, TableBindings.EMPTY, List.of(), null, samples);
    return findTable(requireNonNull(state.applySamples().schema()));
  }

  private static SourceTable findTable(SourceSchema schema) {
    return schema.findTable(new TableName("public", "t")).orElseThrow();
  }

  private SourceSchema importSchema(boolean trustsStatistics) {
    return readSchema(reader -> reader.importSchema(trustsStatistics));
  }

  private String readDigest() {
    return readSchema(reader -> reader.readDigest(false)).statistics();
  }

  private <T> T readSchema(Function<SchemaReader, T> action) {
    readCount++;
    return new PostgresDriver(_ -> null)
        .inspectServer(config.listServers().getFirst(), config.security(), action);
  }
}
