package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Queries whose state exceeds a node's {@code memory_mb} return PostgreSQL's rows. */
class SmallMemoryTest {
  private static final String PAIRS = "orders o JOIN customers c ON c.id <> o.customer_id";

  @Test
  void raisesTheSpillLimitAfterDiskSpaceIsFreed() throws Exception {
    try (TestCluster cluster = TestCluster.startWithMemory(16)) {
      var freeByteCount = new AtomicLong(4 << 20);
      cluster.restartNodeWithFreeSpace(0, freeByteCount::get);
      cluster.waitUntilReady(0);

      freeByteCount.set(2L << 30);

      assertThat(
              cluster.runQuery(
                  0,
                  "SELECT sum(n * id) > 0 FROM (SELECT c.id, rank() OVER (ORDER BY o.amount * c.id) n FROM "
                      + PAIRS
                      + ") t"))
          .isEqualTo("t");
    }
  }

  @Test
  void failsASortThatCannotFitUntilDiskSpaceIsFreedAndJoinsInPasses() throws Exception {
    try (TestCluster cluster = TestCluster.startWithMemory(16)) {
      for (String source : List.of("crm", "sales")) {
        cluster
            .getSource()
            .executeScript(
                source,
                """
                CREATE TABLE tokens AS SELECT md5(id::text) || md5('a' || id) || md5('b' || id) AS token FROM generate_series(1, 300000) id;
                SELECT pg_stat_force_next_flush()\
                """);
        // Otherwise the inserts count as changes after ANALYZE, and a sample replaces the
        // statistics.
        cluster.getSource().executeScript(source, "ANALYZE tokens");
      }
      var freeByteCount = new AtomicLong(4 << 20);
      cluster.restartNodeWithFreeSpace(0, freeByteCount::get);
      cluster.waitUntilReady(0);
      String sql =
          "SELECT count(*) FROM (SELECT token FROM crm.tokens UNION ALL SELECT token FROM sales.tokens ORDER BY 1 OFFSET 300000) t";

      String plan = cluster.runQuery(0, "EXPLAIN " + sql);
      assertThat(plan).contains("Federated plan");
      assertThat(cluster.runQuery(0, sql)).as(plan).startsWith("53100");

      // A pass needs space for the batches in transit. The inputs still have five times as much.
      freeByteCount.set(24 << 20);
      assertThat(
              cluster.runQuery(
                  0, "SELECT count(*) FROM crm.tokens FULL JOIN sales.tokens USING (token)"))
          .isEqualTo("300000");

      freeByteCount.set(2L << 30);
      TestPostgres.waitUntil(() -> cluster.runQuery(0, sql).equals("300000"));
    }
  }

  /** Adjacent rows share a prefix, so batches compress far better than a histogram's values do. */
  @Test
  void runsAJoinThatFitsOnlyAfterCompression() throws Exception {
    try (TestCluster cluster = TestCluster.startWithMemory(16)) {
      TestPostgres source = cluster.getSource();
      source.executeScript(
          "crm",
          "CREATE TABLE bookmarks AS SELECT md5(id::text) AS path FROM generate_series(1, 10) id; SELECT pg_stat_force_next_flush()");
      source.executeScript(
          "sales",
          """
          CREATE TABLE files AS SELECT md5((id / 100)::text) || '/' || md5('a' || id / 100) || '/' || id % 100 AS path
          FROM generate_series(1, 1000000) id;
          SELECT pg_stat_force_next_flush()\
          """);
      // Otherwise the inserts count as changes after ANALYZE, and a sample replaces the statistics.
      source.executeScript("crm", "ANALYZE bookmarks");
      source.executeScript("sales", "ANALYZE files");
      cluster.restartNodeWithFreeSpace(0, () -> 50 << 20);
      cluster.waitUntilReady(0);

      assertThat(
              cluster.runQuery(
                  0, "SELECT count(path) FROM crm.bookmarks FULL JOIN sales.files USING (path)"))
          .isEqualTo("1000010");
    }
  }

  @Test
  void spillsOperatorsAndMovesOneHugeWindowToPostgres() throws Exception {
    try (TestCluster cluster = TestCluster.startWithMemory(16);
        Connection connection = cluster.connect(0, "root");
        PostgresConnection reference = cluster.getSource().openConnection("postgres")) {
      for (String sql :
          List.of(
              "SELECT count(DISTINCT o.id * 100 + c.id) FROM " + PAIRS,
              "SELECT o.id * 100 + c.id FROM "
                  + PAIRS
                  + " ORDER BY o.amount * c.id, 1 OFFSET 700000 LIMIT 1",
              "SELECT sum(n * id) FROM (SELECT c.id, rank() OVER (PARTITION BY o.id / 7 ORDER BY o.amount * c.id) n FROM "
                  + PAIRS
                  + ") t",
              "SELECT sum(n * id) FROM (SELECT c.id, rank() OVER (ORDER BY o.amount * c.id) n FROM "
                  + PAIRS
                  + ") t",
              "SELECT sum(n * id) FROM (SELECT c.id, ntile(7) OVER (ORDER BY o.amount * c.id, o.id, c.id) n FROM "
                  + PAIRS
                  + ") t")) {
        assertThat(TestCluster.queryRows(connection, sql))
            .as(sql)
            .containsExactly(reference.execute(sql).getFirstRow().getString(0));
      }
    }
  }
}
