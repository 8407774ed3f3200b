package io.crosswind.server.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.rules.Barriers;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that rewrites apply where they are exact, and not elsewhere. */
class RewriteConditionTest {
  private static final Catalog CATALOG = PlanFixtures.createCatalog();
  private static final SessionSettings SETTINGS = SessionSettings.createDefault("UTC");

  private static LocalDatabase database;

  @BeforeAll
  static void startDatabase(@TempDir Path directory) {
    database = LocalDatabase.start(new LocalOptions(directory, null, 2, 1L << 30, "UTC"));
    database.installCatalog(CATALOG, Map.of());
  }

  @AfterAll
  static void stopDatabase() {
    database.close();
  }

  @Test
  void splitsKeysAmongStatementsOnlyIfEqualKeysHaveEqualTexts() {
    String sql =
        "SELECT 1 FROM bills b JOIN tariffs ON code_id = b.amount%s WHERE user_id < 3 AND user_id > 1";
    assertThat(findStatement(sql.formatted("::numeric(10,2)"), "tariffs").splittableInput())
        .isZero();
    Operation.SourceSql statement = findStatement(sql.formatted(""), "tariffs");
    assertThat(statement.sql()).contains("$1");
    assertThat(statement.splittableInput()).isNegative();
  }

  @Test
  void passesKeysAndOuterColumnsIntoABarrier() {
    String view = "(SELECT * FROM %s WHERE %s > 1 OFFSET 0) v";
    assertThat(
            findStatement(
                    "SELECT v.* FROM users u, %s WHERE user_id = u.id AND u.id IN (SELECT owner FROM tokens LIMIT 1)"
                        .formatted(view.formatted("bills", "item")),
                    "bills")
                .sql())
        .containsSubsequence("$1", "OFFSET 0");
    assertThat(
            findStatement(
                    "SELECT v.tier FROM users u JOIN %s ON v.id = u.team WHERE u.id = 7"
                        .formatted(view.formatted("users", "team")),
                    "users")
                .sql())
        .containsSubsequence("LATERAL", "\"id\" = t1.\"team\"", "OFFSET 0");
    assertThat(
            findStatement(
                    "SELECT (SELECT tier FROM %s WHERE v.id = u.team) FROM users u WHERE id = 7"
                        .formatted(view.formatted("users", "team")),
                    "users")
                .sql())
        .containsSubsequence("\"id\" = t1.\"team\"", "OFFSET 0");
  }

  @Test
  void listsTheTablesThatHideRowsOfABarrier() {
    assertThat(
            listNonMonotonicTables("SELECT item FROM sales JOIN users USING (id) WHERE price > 1"))
        .isEmpty();
    for (String view :
        List.of(
            "SELECT id FROM users u WHERE NOT EXISTS (SELECT FROM sales WHERE user_id = u.id)",
            "SELECT id FROM users LEFT JOIN sales USING (id) WHERE item IS NULL",
            "SELECT id FROM users EXCEPT SELECT id FROM sales",
            "SELECT item FROM sales GROUP BY 1 HAVING count(*) < 5",
            "WITH s AS (TABLE sales) SELECT id FROM users WHERE id NOT IN (SELECT id FROM s)")) {
      assertThat(listNonMonotonicTables(view)).as(view).containsExactly("sales");
    }
  }

  private static List<String> listNonMonotonicTables(String view) {
    String sql = "SELECT * FROM (SELECT * FROM (%s) v OFFSET 0) v".formatted(view);
    return Barriers.listNonMonotonicTables(
            database.analyzeQuery(sql, List.of(), SETTINGS, "analyst").relation())
        .stream()
        .map(TableName::name)
        .toList();
  }

  private static Operation.SourceSql findStatement(String sql, String tableName) {
    return PlanFixtures.createPlanSpace(database, CATALOG, SETTINGS, sql, Set.of("join_shipping"))
        .choosePlan(
            PlanFixtures.createCostModel(1), ExecutionProgress.NOT_STARTED, new SplittableRandom(1))
        .stages()
        .stream()
        .map(Stage::operation)
        .filter(Operation.SourceSql.class::isInstance)
        .map(Operation.SourceSql.class::cast)
        .filter(statement -> statement.tables().contains(new TableName("public", tableName)))
        .findFirst()
        .orElseThrow();
  }
}
