package io.crosswind.server.sql.systemcatalog;

import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.node.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogQueryTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT datname, c.name FROM pg_database, customers c WHERE c.id = 1 # crosswind|customer 1
          SELECT id AS xmin, (SELECT count(*) FROM pg_database) FROM orders WHERE id = 2 # 2|1
          SELECT d.tableoid::regclass, d.xmax, d.ctid IS NULL FROM pg_database d # pg_database|0|f
          SELECT to_jsonb(d) ? 'xmin' FROM pg_database d # f
          SELECT to_jsonb(c) ? 'tableoid' FROM pg_class c WHERE c.oid = 'orders'::regclass # f
          """)
  void addsOnlyReferencedSystemColumnsToFilteredCatalog(String sql, String expectedRow)
      throws SQLException {
    try (Connection connection = TestCluster.getSecured().connect(0, "analyst")) {
      assertThat(queryRows(connection, sql)).containsExactly(expectedRow);
    }
  }

  @Test
  void hidesCommentsLabelsAndStatisticsOfUngrantedTables() throws Exception {
    TestCluster cluster = TestCluster.getSecured();
    cluster
        .getSource()
        .executeScript(
            "crm",
            "CREATE TYPE grade AS ENUM ('secret label'); CREATE TABLE reviews (grade grade); COMMENT ON TABLE reviews IS 'secret comment'");
    try (Connection root = cluster.connect(0, "root");
        Connection analyst = cluster.connect(0, "analyst")) {
      assertThat(queryRows(root, "TABLE crm.reviews")).isEmpty();
      for (String sql :
          List.of(
              "SELECT FROM pg_description WHERE description = 'secret comment'",
              "SELECT WHERE obj_description('crm.reviews'::regclass, 'pg_class') = 'secret comment'",
              "SELECT FROM pg_enum WHERE enumlabel = 'secret label'",
              "SELECT FROM pg_stat_user_tables WHERE relname = 'reviews'")) {
        assertThat(queryRows(root, sql)).as(sql).isNotEmpty();
        assertThat(queryRows(analyst, sql)).as(sql).isEmpty();
      }
      assertThat(queryRows(analyst, "SELECT enumlabel FROM pg_enum")).contains("gold");
    } finally {
      cluster.getSource().executeScript("crm", "DROP TABLE reviews; DROP TYPE grade");
    }
  }

  @Test
  void keepsGrantsOfRunningListingWhileViewIsSaved() throws Exception {
    try (Connection browser = TestCluster.getSecured().connect(0, "analyst");
        Connection writer = TestCluster.getSecured().connect(0, "root");
        var statement = writer.createStatement()) {
      var listing =
          new FutureTask<>(() ->
              queryRows(
                  browser,
                  "SELECT has_table_privilege('orders' || pg_sleep(3)::text, 'SELECT') FROM pg_am LIMIT 1"));
      Thread.startVirtualThread(listing);
      while (!listing.isDone()
          && queryRows(writer, "SELECT FROM pg_locks WHERE relation = 'pg_am'::regclass")
              .isEmpty()) {
        Thread.sleep(10);
      }

      statement.execute("CREATE VIEW unrelated AS SELECT 1");

      assertThat(listing.get()).containsExactly("t");
      statement.execute("DROP VIEW unrelated");
    }
  }
}
