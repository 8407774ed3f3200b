package io.crosswind.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Queries over 38 MB of compressed rows in each of two sources, on nodes that hold far less. */
class SpillLimitTest {
  private static final int ROW_COUNT = 800_000;

  /** A user may spill 22.5% of it. */
  private static final long FREE_BYTE_COUNT = 64 << 20;

  private static final String JOIN =
      "SELECT count(*), count(a.id), count(b.id), sum(a.id - b.id) FROM crm.tokens a FULL JOIN sales.tokens b USING (token)";
  private static final String JOIN_RESULT = "800010|800000|800000|7999900";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = TestCluster.startWithMemory(3, 16);
    for (String source : List.of("crm", "sales")) {
      cluster
          .getSource()
          .executeScript(
              source,
              """
              CREATE TABLE tokens AS SELECT id, encode(sha384((id + %d)::text::bytea), 'base64') AS token FROM generate_series(1, %d) id;
              SELECT pg_stat_force_next_flush()\
              """
                  .formatted(source.equals("crm") ? 0 : 10, ROW_COUNT));
      // Otherwise the inserts count as changes after ANALYZE, and a sample replaces the statistics.
      cluster.getSource().executeScript(source, "ANALYZE tokens");
    }
    for (int index = 0; index < 3; index++) {
      cluster.restartNodeWithFreeSpace(index, () -> FREE_BYTE_COUNT);
      cluster.waitUntilReady(index);
    }
    cluster.waitForGateways();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void joinsInPassesWhatExceedsTheSpillSpaceOfAllNodes() {
    long startCount = countScannedRows();

    assertThat(cluster.runQuery(0, JOIN)).isEqualTo(JOIN_RESULT);

    TestPostgres.waitUntil(() -> countScannedRows() - startCount >= 2 * ROW_COUNT);
  }

  @Test
  void pausesAScanAtAnotherNodeForASlowClient() throws Exception {
    var ids = new BitSet();
    try (Connection connection = cluster.connect(0, "root");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(1_000);
      try (ResultSet rows = statement.executeQuery("SELECT id, token FROM sales.tokens")) {
        while (rows.next()) {
          if (ids.isEmpty()) {
            Thread.sleep(3_000);
          }
          int id = rows.getInt(1);
          assertThat(ids.get(id)).isFalse();
          ids.set(id);
          assertThat(rows.getString(2))
              .isEqualTo(
                  Base64.getEncoder()
                      .encodeToString(
                          Hashing.sha384()
                              .hashString("" + (id + 10), StandardCharsets.UTF_8)
                              .asBytes()));
        }
      }
    }
    assertThat(ids.cardinality()).isEqualTo(ROW_COUNT);
  }

  @Test
  void repeatsAJoinInPassesAfterTheLossOfANode() throws Exception {
    var result =
        CompletableFuture.supplyAsync(() -> cluster.runQuery(0, JOIN), Thread::startVirtualThread);
    long startCount = countScannedRows();
    TestPostgres.waitUntil(
        () -> result.isDone() || countScannedRows() - startCount > 2 * ROW_COUNT);

    cluster.stopBusyNode(2);
    try {
      assertThat(result.join()).isEqualTo(JOIN_RESULT);
    } finally {
      cluster.startNodeWithFreeSpace(2, () -> FREE_BYTE_COUNT);
      cluster.waitUntilReady(2);
    }
  }

  private static long countScannedRows() {
    try (var connection = cluster.getSource().openConnection("sales")) {
      return Long.parseLong(
          connection
              .execute("SELECT pg_stat_get_tuples_returned('tokens'::regclass)")
              .getFirstRow()
              .getString(0));
    }
  }
}
