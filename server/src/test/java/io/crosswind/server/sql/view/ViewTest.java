package io.crosswind.server.sql.view;

import static io.crosswind.server.node.TestCluster.PASSWORD;
import static io.crosswind.server.node.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.server.http.ApiClient;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ViewTest {
  private static final TestCluster CLUSTER = TestCluster.getSecured();

  @BeforeAll
  static void grantViewToGroup() {
    assertThat(CLUSTER.runCommand("", "add-group", "gold", "--grant", "gold_orders,team_secrets"))
        .contains("grant public.team_secrets")
        .doesNotContain("grant public.gold");
    CLUSTER.runCommand(PASSWORD, "add-user", "member", "--group", "gold");
  }

  @Test
  void readsGrantedViewWithoutItsTables() throws SQLException {
    try (Connection member = CLUSTER.connect(1, "member");
        Connection analyst = CLUSTER.connect(1, "analyst")) {
      assertThat(
              queryRows(
                  member,
                  "SELECT table_name FROM information_schema.tables WHERE table_name LIKE '%orders'"))
          .containsExactly("gold_orders");
      assertThat(queryRows(member, "SELECT name FROM gold_orders WHERE id IN (1, 2)"))
          .containsExactly("customer 3");
      assertThatThrownBy(() -> queryRows(member, "SELECT FROM gold_orders JOIN orders USING (id)"))
          .hasMessageContaining("permission denied for table public.orders");
      assertThatThrownBy(() -> queryRows(analyst, "TABLE gold_orders"))
          .hasMessageContaining("permission denied for table crm.customers");
    }
  }

  /** Customer 1 is hidden, and so is order 1. Each query fails if it evaluates one of them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FROM gold_orders WHERE 1 / (id - 1) > 5",
        "SELECT FROM gold_orders WHERE CASE WHEN name = 'customer 1' THEN name::int END = 0",
        "SELECT FROM gold_orders a JOIN gold_orders b ON b.id = 1 / (a.id - 1) - 9 WHERE a.id < 30",
        "SELECT FROM (SELECT max(CASE WHEN name = 'customer 1' THEN name::int END) m FROM gold_orders) t WHERE m > 0",
        "SELECT FROM gold_orders g WHERE EXISTS (SELECT FROM generate_series(5, 6) n WHERE n = 1 / (g.id - 1))"
      })
  void evaluatesNoConditionOnHiddenRows(String sql) throws SQLException {
    try (Connection member = CLUSTER.connect(0, "member")) {
      assertThat(queryRows(member, sql)).isEmpty();
    }
  }

  @Test
  void savesViewForEveryoneWhoMayReadItsTables() throws SQLException {
    try (Connection analyst = CLUSTER.connect(0, "analyst");
        Connection root = CLUSTER.connect(1, "root");
        Connection member = CLUSTER.connect(0, "member")) {
      executeSql(analyst, "SET search_path = sales, public; SET TIME ZONE 'Asia/Tokyo'");
      executeSql(
          analyst,
          "CREATE VIEW team_early (n) AS SELECT id, current_user FROM orders WHERE ordered_at < '2024-03-01 11:30'");
      executeSql(analyst, "CREATE VIEW team_total AS SELECT sum(n) FROM team_early");
      TestPostgres.waitUntil(() -> describeFailure(root, "TABLE team_total").isEmpty());
      assertThat(queryRows(root, "SELECT * FROM team_early ORDER BY n"))
          .containsExactly("1|root", "2|root");
      assertThat(describeFailure(member, "TABLE team_total")).contains("permission denied");
      assertThat(describeFailure(member, "DROP VIEW team_total")).contains("must be owner");
      assertThat(describeFailure(analyst, "DROP VIEW team_early"))
          .contains("\"team_total\" depends on it");
      assertThat(describeFailure(analyst, "CREATE OR REPLACE VIEW team_early AS TABLE team_total"))
          .contains("cannot read itself");
      assertThat(describeFailure(analyst, "CREATE OR REPLACE VIEW payroll AS SELECT 1"))
          .contains("already exists");
      assertThat(describeFailure(analyst, "CREATE VIEW team_pay AS TABLE salaries"))
          .contains("permission denied");

      executeSql(analyst, "CREATE VIEW team_later AS SELECT id FROM customers");
      executeSql(
          analyst,
          "CREATE OR REPLACE VIEW team_early AS SELECT id::bigint AS n, current_user FROM team_later");
      executeSql(analyst, "BEGIN; DROP VIEW team_later CASCADE");
      executeSql(analyst, "ROLLBACK");
      assertThat(queryRows(analyst, "TABLE team_total")).containsExactly("210");
      executeSql(analyst, "DROP VIEW team_later, team_early, team_total");
      TestPostgres.waitUntil(
          () -> describeFailure(root, "TABLE team_total").contains("does not exist"));
    }
  }

  @Test
  void neverGrantsSavedViewByNameAndKeepsBarrierInsideIt() throws SQLException {
    try (Connection root = CLUSTER.connect(0, "root");
        Connection member = CLUSTER.connect(0, "member")) {
      executeSql(root, "CREATE VIEW team_secrets AS SELECT * FROM salaries OFFSET 0");
      assertThat(describeFailure(member, "TABLE team_secrets")).contains("permission denied");
      executeSql(
          member, "CREATE VIEW team_probe AS SELECT id FROM gold_orders WHERE 1 / (id - 1) > 5");
      assertThat(queryRows(member, "TABLE team_probe")).isEmpty();
      executeSql(root, "DROP VIEW team_secrets, team_probe");
    }
  }

  @Test
  void explainsAnUnavailableSavedViewToTheReadersOfItsTables() throws SQLException {
    CLUSTER.getSource().executeScript("sales", "CREATE TABLE returns (id integer)");
    try (Connection analyst = CLUSTER.connect(0, "analyst");
        Connection member = CLUSTER.connect(0, "member")) {
      executeSql(analyst, "CREATE VIEW team_returns AS SELECT id FROM sales.returns");
      executeSql(analyst, "CREATE VIEW team_return_count AS SELECT count(*) FROM team_returns");
      try {
        CLUSTER.getSource().executeScript("sales", "DROP TABLE returns");
        TestPostgres.waitUntil(
            () -> describeFailure(analyst, "TABLE sales.returns").contains("does not exist"));
        for (String view : new String[] {"team_returns", "team_return_count"}) {
          assertThat(describeFailure(analyst, "TABLE " + view)).contains("is unavailable");
          assertThat(describeFailure(member, "TABLE " + view)).contains("permission denied");
        }
      } finally {
        executeSql(analyst, "DROP VIEW team_return_count, team_returns");
      }
    }
  }

  @Test
  void appliesChangeOfGroupToItsMembers() throws SQLException {
    assertThat(CLUSTER.runCommand(PASSWORD, "add-user", "clerk", "--group", "clerks"))
        .contains("does not exist");
    CLUSTER.runCommand("", "add-group", "clerks", "--grant", "salaries");
    CLUSTER.runCommand(PASSWORD, "add-user", "clerk", "--group", "clerks", "--grant", "customers");
    try (Connection clerk = CLUSTER.connect(0, "clerk")) {
      assertThat(queryRows(clerk, "SELECT FROM salaries, customers")).hasSize(20);
      CLUSTER.runCommand("", "remove-group", "clerks");
      assertThat(describeFailure(clerk, "TABLE salaries")).contains("permission denied");
      assertThat(queryRows(clerk, "TABLE customers")).hasSize(20);
    }
  }

  @Test
  void listsViewInFirstRequestAfterItIsGranted() throws Exception {
    CLUSTER.runCommand(PASSWORD, "add-user", "auditor", "--grant", "payroll");
    try (var client = new ApiClient(CLUSTER, 1, "auditor", PASSWORD)) {
      assertThat(client.getPath("/v1/tables").body())
          .contains("payroll")
          .doesNotContain("salaries");
    }
  }

  @Test
  void dropsViewThatLongCatalogQueryHasLockedWithoutFailingOthers() throws Exception {
    try (Connection owner = CLUSTER.connect(0, "analyst");
        Connection browser = CLUSTER.connect(0, "analyst")) {
      executeSql(owner, "CREATE VIEW team_locked AS SELECT 1 AS n");
      String serverStartSql = "SELECT pg_postmaster_start_time()";
      List<String> serverStart = queryRows(owner, serverStartSql);
      var failure =
          CompletableFuture.supplyAsync(
              () -> describeFailure(browser, "SELECT pg_get_viewdef('team_locked'), pg_sleep(60)"));
      String locksSql = "SELECT FROM pg_locks WHERE relation = 'team_locked'::regclass";
      while (!failure.isDone() && queryRows(owner, locksSql).isEmpty()) {
        Thread.sleep(10);
      }
      executeSql(owner, "DROP VIEW team_locked");
      assertThat(failure.join()).contains("canceling statement");
      assertThat(queryRows(owner, serverStartSql)).isEqualTo(serverStart);
    }
  }

  @Test
  void keepsCommittedViewWhileOtherTransactionsChangeItAndRollBack() throws SQLException {
    try (Connection first = CLUSTER.connect(0, "root");
        Connection second = CLUSTER.connect(0, "root");
        Connection reader = CLUSTER.connect(0, "root")) {
      executeSql(reader, "CREATE VIEW team_kept AS SELECT 10 AS n");
      executeSql(first, "BEGIN; CREATE OR REPLACE VIEW team_kept AS SELECT 111 AS n");
      executeSql(second, "BEGIN; DROP VIEW team_kept");

      assertThat(queryRows(first, "TABLE team_kept")).containsExactly("111");
      assertThat(queryRows(reader, "TABLE team_kept")).containsExactly("10");
      executeSql(first, "ROLLBACK");
      executeSql(second, "ROLLBACK");
      assertThat(queryRows(reader, "TABLE team_kept")).containsExactly("10");
      executeSql(reader, "DROP VIEW team_kept");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OR REPLACE VIEW team_contended AS SELECT 2 AS n",
        "CREATE VIEW team_dependent AS TABLE team_contended"
      })
  void rollsBackAllChangesIfCommitConflicts(String concurrentSql) throws SQLException {
    try (Connection first = CLUSTER.connect(0, "root");
        Connection second = CLUSTER.connect(1, "root")) {
      executeSql(first, "CREATE VIEW team_contended AS SELECT 1 AS n");
      executeSql(first, "BEGIN; CREATE VIEW team_lost AS SELECT 1; DROP VIEW team_contended");
      executeSql(second, concurrentSql);

      assertThat(describeFailure(first, "COMMIT")).contains("another session has changed");
      assertThat(describeFailure(first, "TABLE team_lost")).contains("does not exist");
      executeSql(first, "DROP VIEW team_contended CASCADE");
    }
  }

  @Test
  void showsCommittedChangeOnOtherNodeAtOnce() throws SQLException {
    try (Connection first = CLUSTER.connect(0, "root");
        Connection second = CLUSTER.connect(1, "root")) {
      for (int round = 0; round < 10; round++) {
        Connection writer = round % 2 == 0 ? first : second;
        Connection reader = round % 2 == 0 ? second : first;
        executeSql(writer, "CREATE VIEW team_fresh AS SELECT 1 AS n");
        assertThat(queryRows(reader, "SELECT FROM pg_views WHERE viewname = 'team_fresh'"))
            .hasSize(1);
        executeSql(writer, "CREATE OR REPLACE VIEW team_fresh AS SELECT 2 AS n, 3 AS m");
        assertThat(queryRows(reader, "TABLE team_fresh")).containsExactly("2|3");
        executeSql(writer, "CREATE VIEW team_newest AS SELECT 1");
        executeSql(reader, "DROP VIEW IF EXISTS team_fresh, team_newest");
        assertThat(describeFailure(writer, "TABLE team_newest")).contains("does not exist");
      }
    }
  }

  @Test
  void listsCommittedViewOverHttpOnOtherNodeAtOnce() throws Exception {
    try (Connection writer = CLUSTER.connect(0, "root");
        var reader = new ApiClient(CLUSTER, 1, "root", TestCluster.PASSWORD)) {
      for (int round = 0; round < 10; round++) {
        executeSql(writer, "CREATE VIEW team_listed AS SELECT 1");
        assertThat(reader.getPath("/v1/tables").body()).contains("team_listed");
        executeSql(writer, "DROP VIEW team_listed");
        assertThat(reader.getPath("/v1/tables").body()).doesNotContain("team_listed");
      }
    }
  }

  @Test
  void keepsRowTypeOfViewWhenAnotherIsReplaced() throws SQLException {
    try (Connection root = CLUSTER.connect(0, "root")) {
      executeSql(root, "CREATE VIEW team_older AS SELECT 1 AS n");
      executeSql(root, "CREATE VIEW team_newer AS SELECT 1 AS n");
      String sql = "SELECT 'team_newer'::regtype::oid";
      List<String> expectedOid = queryRows(root, sql);

      executeSql(root, "CREATE OR REPLACE VIEW team_older AS SELECT 2 AS n");
      executeSql(root, "DROP VIEW team_older");

      assertThat(queryRows(root, sql)).isEqualTo(expectedOid);
      executeSql(root, "DROP VIEW team_newer");
    }
  }

  @Test
  void analyzesUncommittedViewsWithoutFailingCatalogQueries() throws Exception {
    try (Connection writer = CLUSTER.connect(0, "root");
        Connection browser = CLUSTER.connect(0, "root")) {
      executeSql(writer, "CREATE VIEW team_a AS SELECT 1 AS n; CREATE VIEW team_b AS TABLE team_a");
      executeSql(writer, "BEGIN; CREATE OR REPLACE VIEW team_a AS SELECT 2 AS n");
      // It locks the views in the reverse of the writer's order.
      var failure =
          CompletableFuture.supplyAsync(() ->
              describeFailure(
                  browser,
                  "SELECT pg_get_viewdef('team_b'), pg_sleep(0.5), pg_get_viewdef('team_a')"));

      while (!failure.isDone()) {
        assertThat(queryRows(writer, "TABLE team_b")).containsExactly("2");
      }

      executeSql(writer, "ROLLBACK");
      executeSql(writer, "DROP VIEW team_a CASCADE");
      assertThat(failure.join()).isEmpty();
    }
  }

  private static void executeSql(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static String describeFailure(Connection connection, String sql) {
    try {
      executeSql(connection, sql);
      return "";
    } catch (SQLException failure) {
      return failure.toString();
    }
  }
}
