package io.crosswind.server.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.local.LocalDatabase;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks which rewrites the planner applies to real canonical SQL. Other tests check the rows. */
class PlanChoiceTest {
  private static final Catalog CATALOG = PlanFixtures.createCatalog();
  private static final SessionSettings SETTINGS = SessionSettings.createDefault("UTC");
  private static LocalDatabase database;

  @BeforeAll
  static void startDatabase(@TempDir Path directory) {
    database = LocalDatabase.start(new LocalDatabase.Options(directory, null, 2, 1L << 30, "UTC"));
    database.installCatalog(CATALOG, Map.of());
  }

  @AfterAll
  static void stopDatabase() {
    database.close();
  }

  /** The expected text must be in the SQL of source {@code far1}, unless its rewrite is off. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          all                 | '2027-01-02 03:04:05 | SELECT id FROM sales WHERE now() > to_date(shop, 'YYYY')
          filter_propagation  | s.user_id = 7        | SELECT s.id FROM users u JOIN sales s ON s.user_id = u.id WHERE u.id = 7
          join_pushdown       | l.sale_id = s.id     | SELECT l.quantity FROM sales s JOIN lines l ON l.sale_id = s.id AND l.shop = s.shop WHERE s.item = 1
          subtree_pushdown    | lag(                 | SELECT lag(id) OVER (ORDER BY price) FROM sales WHERE shop = 'far1'
          semi_join_reduction | ANY ($1::integer[])  | SELECT s.id FROM users u JOIN sales s ON s.user_id = u.id WHERE u.team = 7
          semi_join_reduction | (s.user_id, s.item)  | SELECT s.id FROM bills b JOIN sales s ON s.user_id = b.user_id AND s.item = b.item WHERE b.amount < 0 AND b.item < 9
          semi_join_reduction | user_id IS NULL      | SELECT id FROM users WHERE team = 7 AND id NOT IN (SELECT user_id FROM sales)
          semi_join_reduction | ANY ($1::integer[])  | SELECT t.n FROM users u LEFT JOIN (SELECT user_id, count(*) n FROM sales GROUP BY 1) t ON t.user_id = u.id WHERE u.team = 7
          subquery_flattening | ANY ($1::integer[])  | WITH t AS (SELECT user_id, id FROM sales) SELECT a.id, b.id FROM users u JOIN t a ON a.user_id = u.id JOIN t b ON b.user_id = u.id WHERE u.team = 7
          partial_aggregation | sum(sales.price)     | SELECT item, avg(price) FROM sales GROUP BY 1
          partial_aggregation | sum(sales.price)     | SELECT sum(x) FROM (SELECT price x FROM sales UNION ALL SELECT amount FROM bills) t
          join_shipping       | unnest(              | SELECT u.tier, s.item % 2, count(*) FROM users u JOIN sales s ON s.user_id = u.id GROUP BY 1, 2
          top_n_pushdown      | LIMIT '15'           | SELECT id FROM sales ORDER BY price OFFSET 5 LIMIT 10
          top_n_pushdown      | DISTINCT ON          | SELECT DISTINCT ON (item) id FROM sales ORDER BY item, price
          top_n_pushdown      | rank()               | SELECT * FROM (SELECT id, rank() OVER (PARTITION BY item ORDER BY price) r FROM sales) t WHERE r < 3
          """)
  void appliesRewrite(String rewrite, String expectedText, String sql) {
    assertThat(formatSourceSql(createPlan(sql, Set.of(), 1))).contains(expectedText);
    assertThat(formatSourceSql(createPlan(sql, Set.of(rewrite), 1))).doesNotContain(expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ANY       | SELECT t.id FROM users u JOIN (SELECT id, user_id FROM sales ORDER BY price LIMIT 900000) t ON t.user_id = u.id WHERE u.team = 7
          ANY       | SELECT s.id, u.tier FROM sales s LEFT JOIN users u ON s.user_id = u.id AND u.team = 7
          l.sale_id = s.id | SELECT l.quantity FROM sales s JOIN lines l ON l.sale_id = s.id WHERE s.item = 1
          random    | SELECT id FROM sales WHERE price < random()
          version   | SELECT id FROM sales WHERE shop <> version()
          LIMIT     | SELECT s.id FROM sales s JOIN lines l ON l.sale_id = s.id WHERE random() < 1 ORDER BY s.price LIMIT 3
          """)
  void omitsUnsafeRewrite(String unexpectedText, String sql) {
    assertThat(formatSourceSql(createPlan(sql, Set.of(), 1)))
        .isNotEmpty()
        .doesNotContain(unexpectedText);
  }

  @Test
  void splitsLongScanUnlessEachChunkWouldRepeatMostGroups() {
    String sqlPattern = "SELECT %s, count(*) FROM visits GROUP BY 1";
    assertThat(formatSourceSql(createPlan(sqlPattern.formatted("page"), Set.of(), 1)))
        .contains("ctid");
    assertThat(formatSourceSql(createPlan(sqlPattern.formatted("visitor"), Set.of(), 1)))
        .contains("GROUP BY")
        .doesNotContain("ctid");
  }

  @Test
  void splitsLongScanUnlessItsRowsAreClustered() {
    String sqlPattern = "SELECT page FROM visits WHERE %s = 1";
    assertThat(formatSourceSql(createPlan(sqlPattern.formatted("zone_id"), Set.of(), 1)))
        .contains("ctid");
    assertThat(formatSourceSql(createPlan(sqlPattern.formatted("day_id"), Set.of(), 1)))
        .contains("day_id")
        .doesNotContain("ctid");
  }

  @Test
  void letsSourceReadManyKeysAsARangeOnlyIfTheyAreClustered() {
    String sqlPattern =
        "SELECT v.page FROM users u JOIN visits v ON v.%s = u.id WHERE u.tier = 'a'";
    assertThat(formatSourceSql(createPlan(sqlPattern.formatted("entry_id"), Set.of(), 1)))
        .contains("cardinality($1::bigint[]) < 25000", "v.entry_id BETWEEN");
    assertThat(formatSourceSql(createPlan(sqlPattern.formatted("hash_id"), Set.of(), 1)))
        .contains("v.hash_id = ANY")
        .doesNotContain("BETWEEN");
  }

  @Test
  void expectsEveryFormOfAScanToReadAsSlowlyAsTheOneThatRan() {
    String sql =
        "SELECT count(*) FROM visits v JOIN users u ON u.team = v.visitor WHERE v.page = 1";
    Set<String> disabledRewrites = Set.of("semi_join_reduction", "chunking");
    var workModel = new WorkModel();
    for (int run = 0; run < 3; run++) {
      Plan plan =
          PlanFixtures.createPlanSpace(database, CATALOG, SETTINGS, sql, disabledRewrites)
              .choosePlan(
                  PlanFixtures.createCostModel(1, workModel),
                  ExecutionProgress.NOT_STARTED,
                  new SplittableRandom(1));
      WorkEstimate work =
          plan.stages().stream()
              .filter(stage -> stage.site().getName().equals("far1"))
              .findFirst()
              .orElseThrow()
              .work();
      assertThat(work.expected().idleSeconds() > 50)
          .as("run %d is expected to be slow", run)
          .isEqualTo(run > 0);
      var actual = new WorkEstimate.Work(work.prior().rowCount(), work.prior().byteCount(), 100);
      for (int sample = 0; sample < 5; sample++) {
        workModel.recordWork(work.shape(), work.prior(), actual, 1);
      }
    }
  }

  @Test
  void skipsPartitionsThatConstantsExclude() {
    assertThat(
            listSites(
                createPlan("SELECT id FROM sales WHERE shop IN ('near', 'far2')", Set.of(), 1)))
        .containsExactly("near", "far2");
  }

  @Test
  void waitsOnlyForPartitionsThatKeysSelect() {
    String sql =
        "SELECT s.id FROM users u JOIN sales s ON s.user_id = u.id AND s.shop = u.home WHERE u.id = 7";
    assertThat(createPlan(sql, Set.of(), 1).stages())
        .filteredOn(stage -> stage.operation() instanceof Operation.PartitionUnion)
        .isNotEmpty()
        .as("an empty partition must not end the union")
        .allMatch(
            stage -> IntStream.range(0, stage.inputs().size()).noneMatch(stage::isInputRequired));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Arithmetic[  | SELECT s.item, sum(s.price * (1 - b.amount)) FROM sales s JOIN bills b ON b.user_id = s.id GROUP BY 1
          RangeFilter[ | SELECT id FROM sales GROUP BY 1 HAVING sum(price) > 9
          Inequality[  | SELECT id FROM sales s WHERE EXISTS (SELECT FROM bills b WHERE b.user_id = s.id AND b.item <> s.item)
          """)
  void runsLargeNodeWorkInJava(String expectedOperation, String sql) {
    assertThat(createPlan(sql, Set.of("join_shipping", "semi_join_reduction"), 1).stages())
        .anyMatch(stage -> stage.operation().toString().contains(expectedOperation));
  }

  @Test
  void runsEachBranchOfAUnionInJava() {
    String branch =
        "SELECT s.item, sum(s.price %s b.amount) FROM sales s JOIN bills b ON b.user_id = s.id GROUP BY 1";
    String sql = branch.formatted("*") + " UNION ALL " + branch.formatted("-");
    assertThat(createPlan(sql, Set.of("join_shipping", "semi_join_reduction"), 1).stages())
        .filteredOn(stage -> stage.operation() instanceof Operation.Compute)
        .hasSize(2);
  }

  @Test
  void mergesPartialAggregatesBeforeTheLink() {
    assertThat(createPlan("SELECT item, sum(price) FROM sales GROUP BY 1", Set.of(), 1).stages())
        .anyMatch(stage ->
            stage.operation() instanceof Operation.Aggregate && stage.site().node().equals("far"));
  }

  @Test
  void keepsAColumnAtItsSourceIfBothSidesOfAJoinEqualOneConstant() {
    String sql =
        "SELECT s.price, b.amount FROM bills b JOIN sales s ON s.item = b.item%s WHERE b.item = 7";
    assertThat(
            formatSourceSql(createPlan(sql.formatted(" AND s.user_id = b.user_id"), Set.of(), 1)))
        .doesNotContainPattern("SELECT[^(]*s.item");
    assertThat(formatSourceSql(createPlan(sql.formatted(""), Set.of(), 1)))
        .containsPattern("SELECT[^(]*s.item");
  }

  @Test
  void joinsInJavaIfOnlyTheNullableSideIsLarge() {
    String sql =
        "SELECT u.tier, s.price FROM users u LEFT JOIN sales s ON s.id = u.id WHERE u.id = 9";
    assertThat(
            createPlan(sql, Set.of("semi_join_reduction", "filter_propagation", "join_shipping"), 1)
                .stages())
        .anyMatch(stage ->
            stage.operation() instanceof Operation.HashJoin join
                && join.type() == Operation.JoinType.LEFT);
  }

  @Test
  void fetchesWideColumnsAfterTheFirstRowsAreKnown() {
    String sql =
        "SELECT n.body FROM notes n JOIN notes s ON s.key = n.score WHERE n.topic = 5 ORDER BY s.score LIMIT 10";
    assertThat(formatSourceSql(createPlan(sql, Set.of(), 1))).contains("n_2.key");
    assertThat(formatSourceSql(createPlan(sql, Set.of("late_fetch"), 1))).doesNotContain("n_2");
  }

  @Test
  void fetchesWideColumnsAtOnceIfEachSourceSendsFewRows() {
    assertThat(
            formatSourceSql(
                createPlan("SELECT body FROM notes ORDER BY score LIMIT 3", Set.of(), 1)))
        .doesNotContain("ANY");
  }

  @Test
  void sendsABloomFilterInsteadOfManyWideKeys() {
    String sql =
        "SELECT n.score FROM tokens t JOIN notes n ON n.token = t.token WHERE t.kind = 1 AND n.topic = 5";
    assertThat(createPlan(sql, Set.of(), 1).stages())
        .anyMatch(stage ->
            stage.operation() instanceof Operation.BloomProbe && stage.site().node().equals("far"));
    assertThat(createPlan(sql, Set.of("gateway_filter"), 1).stages())
        .noneMatch(stage -> stage.operation() instanceof Operation.BloomProbe);
  }

  @Test
  void filtersAtTheGatewayWhileTheKeysAreOnTheirWay() {
    String sql =
        "SELECT n.key FROM bills b JOIN notes n ON n.score = b.item WHERE b.amount = 1 AND n.topic = 5";
    assertThat(createPlan(sql, Set.of(), 1).stages())
        .anyMatch(stage ->
            stage.operation() instanceof Operation.HashJoin join
                && join.type() == Operation.JoinType.SEMI
                && stage.site().node().equals("far"));
  }

  @Test
  void choosesNearReplicaUnlessItIsBusy() {
    String sql = "SELECT sum(amount) FROM bills";
    assertThat(listSites(createPlan(sql, Set.of(), 1))).containsExactly("replica");
    assertThat(listSites(createPlan(sql, Set.of(), 8))).containsExactly("billing");
  }

  private static Plan createPlan(String sql, Set<String> disabledRewrites, double replicaSlowdown) {
    return PlanFixtures.createPlanSpace(database, CATALOG, SETTINGS, sql, disabledRewrites)
        .choosePlan(
            PlanFixtures.createCostModel(replicaSlowdown),
            ExecutionProgress.NOT_STARTED,
            new SplittableRandom(1));
  }

  private static List<String> listSites(Plan plan) {
    return plan.stages().stream().map(stage -> stage.site().getName()).toList();
  }

  private static String formatSourceSql(Plan plan) {
    var text = new StringBuilder();
    for (var stage : plan.stages()) {
      if (stage.site().getName().equals("far1")
          && stage.operation() instanceof Operation.SourceSql sql) {
        text.append(sql.sql().replace("\"", "")).append('\n');
      }
    }
    return text.toString();
  }
}
