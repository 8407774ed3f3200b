package io.crosswind.server.planning;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.plan.DenseKeyRead;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks where plans run and how they divide their work. Other tests check the rows. */
class PlanChoiceTest {
  private static final Catalog CATALOG = PlanFixtures.createCatalog();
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
  void readsALongScanInPageRangesUnlessAnIndexFindsItsRows() {
    String sql = "SELECT page, count(*) FROM visits WHERE %s GROUP BY 1";
    assertThat(listStatements(createPlan(sql.formatted("page < 5"))))
        .allMatch(each -> each.chunking() != null);
    assertThat(listStatements(createPlan(sql.formatted("page < 5"), "chunking")))
        .allMatch(each -> each.chunking() == null);
    assertThat(listStatements(createPlan(sql.formatted("entry_id = 1"))))
        .allMatch(each -> each.chunking() == null);
  }

  @Test
  void dividesALongScanAlsoIfOneSourceCouldRunTheWholeQuery() {
    assertThat(
            listStatements(
                createPlan(
                    "SELECT page, count(*) FROM visits WHERE shop = 'near' GROUP BY 1 ORDER BY 1")))
        .allMatch(each -> each.chunking() != null);
  }

  @Test
  void takesKeysFromTheLeftInputOfAnExceptWithoutWaitingForTheRightOne() {
    Plan plan =
        createPlan(
            "SELECT b.amount FROM (SELECT team FROM users WHERE id IN (7, 8) EXCEPT SELECT user_id FROM sales) k JOIN bills b ON b.user_id = k.team");

    assertThat(listKeyProducers(plan, "replica"))
        .extracting(each -> each.site().getName())
        .containsExactly("crm");
  }

  @Test
  void joinsEachBranchOfAUnionInTheRegionThatNeedsItsKeys() {
    String branch =
        "SELECT b.user_id + s.item AS id FROM bills b JOIN sales s ON s.user_id = b.user_id AND s.shop <> 'far2' WHERE b.user_id = %d";
    Plan plan =
        createPlan(
            "SELECT l.quantity FROM (%s UNION ALL %s) k JOIN lines l ON l.sale_id = k.id WHERE l.shop = 'far2'"
                .formatted(branch.formatted(1), branch.formatted(2)));

    assertThat(listKeyProducers(plan, "far2"))
        .hasSize(2)
        .allMatch(each -> each.site().node().equals("far"));
  }

  @Test
  void looksUpEachRangeOfSeveralRowsInsteadOfAllBetweenTheirExtremes() {
    Plan plan =
        createPlan(
            "SELECT s.price FROM users u JOIN sales s ON s.id BETWEEN u.team AND u.team + 5 WHERE u.id IN (7, 8)");

    assertThat(plan.stages()).noneMatch(stage -> evaluates(stage, Relation.Aggregate.class));
  }

  @Test
  void predictsAKeyRangeFromComputedBoundsToo() {
    String sql =
        "SELECT a.page, b.page FROM visits a JOIN visits b USING (entry_id) WHERE a.day_id >= length(md5('x')) AND a.day_id < 40";

    assertThat(listStatements(createPlan(sql)))
        .filteredOn(each -> each.sql().contains("LIMIT 1"))
        .isNotEmpty()
        .allMatch(each -> each.sql().contains("md5"));
  }

  @Test
  void readsNoRangeAcrossTheBranchesOfAUnion() {
    String branch = "SELECT entry_id FROM visits WHERE day_id BETWEEN %1$d AND %1$d + 1";
    String sql =
        "SELECT b.page FROM (%s UNION %s) a JOIN visits b USING (entry_id)"
            .formatted(branch.formatted(1), branch.formatted(900));

    assertThat(listStatements(createPlan(sql))).noneMatch(each -> each.sql().contains("[])[1]"));
  }

  @Test
  void offersToReadDenseKeysAsRangesUnlessAnotherConditionCanFail() {
    String sql =
        "SELECT r.total FROM users u JOIN receipts r ON r.serial_id = u.team WHERE u.tier = 'a' AND %s";

    assertThat(listStatements(createPlan(sql.formatted("r.total > 5"))))
        .filteredOn(each -> each.denseKeyRead() != null)
        .singleElement()
        .satisfies(statement -> {
          DenseKeyRead read = requireNonNull(statement.denseKeyRead());
          assertThat((read.prefixSql() + read.matchSql() + read.suffixSql()).replaceAll("[()]", ""))
              .isEqualTo(statement.sql().replaceAll("[()]", ""));
          assertThat(read.columnSql()).contains("serial_id");
          assertThat(read.maxSpanPerKey()).isBetween(2.0, 5.0);
        });
    assertThat(listStatements(createPlan(sql.formatted("9 / r.total > 5"))))
        .allMatch(each -> each.denseKeyRead() == null);
  }

  @Test
  void offersNoRangesToAHashIndex() {
    String sql =
        "SELECT r.total FROM users u JOIN receipts r ON r.hashed_id = u.team WHERE u.tier = 'a'";

    assertThat(listStatements(createPlan(sql)))
        .anyMatch(each -> each.sql().contains("ANY"))
        .allMatch(each -> each.denseKeyRead() == null);
  }

  @Test
  void findsAnIndexedMaximumWithoutAScan() {
    assertThat(listStatements(createPlan("SELECT max(entry_id) FROM visits")))
        .allMatch(each -> each.chunking() == null && each.sql().contains("max"));
  }

  @Test
  void skipsPartitionsThatConstantsExclude() {
    assertThat(listServers(createPlan("SELECT id FROM sales WHERE shop IN ('near', 'far2')")))
        .containsExactly("near", "far2");
  }

  @Test
  void waitsOnlyForPartitionsThatKeysSelect() {
    assertThat(
            createPlan(
                    "SELECT s.id FROM users u JOIN sales s ON s.user_id = u.id AND s.shop = u.home WHERE u.id = 7")
                .stages())
        .filteredOn(stage -> stage.operation() instanceof Operation.PartitionUnion)
        .isNotEmpty()
        .as("an empty partition must not end the union")
        .allMatch(
            stage -> IntStream.range(0, stage.inputs().size()).noneMatch(stage::isInputRequired));
  }

  @Test
  void mergesPartialAggregatesBeforeTheLink() {
    assertThat(
            createPlan("SELECT user_id, sum(price) FROM sales GROUP BY 1 ORDER BY 2 LIMIT 5")
                .stages())
        .anyMatch(stage ->
            stage.site().equals(new Site.Node("far", 0))
                && evaluates(stage, Relation.Aggregate.class));
  }

  @Test
  void spreadsALargeJoinOverTheNodes() {
    String sql = "SELECT sum(s.price * l.quantity) FROM sales s JOIN lines l ON l.sale_id = s.id";
    assertThat(createPlan(sql).stages())
        .filteredOn(stage -> evaluates(stage, Relation.Join.class))
        .extracting(stage -> stage.site().node())
        .contains("far");
    assertThat(createPlan(sql, "java_operators").stages())
        .noneMatch(stage -> stage.operation() instanceof Operation.Evaluate);
  }

  @Test
  void aggregatesAJoinInTheStageThatComputesIt() {
    String sql =
        "SELECT count(*), sum(s.id + l.sale_id) FROM sales s JOIN lines l ON l.quantity = s.item % 9 WHERE s.id < 9 AND l.sale_id < 9";

    assertThat(createPlan(sql).stages())
        .filteredOn(stage -> evaluates(stage, Relation.Join.class))
        .isNotEmpty()
        .allMatch(stage -> evaluates(stage, Relation.Aggregate.class));
  }

  @Test
  void dividesOnlyALargeWindowWithFewPartitionsIntoRanges() {
    String sql =
        "SELECT sum(n) FROM (SELECT rank() OVER (%s ORDER BY price, item, id) n FROM sales %s) t";
    Predicate<Stage> assignsRanges =
        stage -> stage.operation() instanceof Operation.RangeAssignment;

    assertThat(createPlan(sql.formatted("", "")).stages()).anyMatch(assignsRanges);
    assertThat(createPlan(sql.formatted("PARTITION BY user_id", "")).stages())
        .noneMatch(assignsRanges);
    assertThat(createPlan(sql.formatted("", "WHERE user_id = 1")).stages())
        .noneMatch(assignsRanges);
  }

  @Test
  void givesEachVolatileBranchItsOwnStages() {
    Plan plan =
        createPlan(
            "SELECT r FROM (SELECT random(), 1 FROM users UNION ALL SELECT random(), 1 FROM users) u (r, n) WHERE r >= 0");
    assertThat(plan.result().producerIds()).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void returnsTheFirstRowsOfAUnionWithoutWaitingForLaterBranches() {
    for (String sql :
        List.of(
            "SELECT id FROM sales UNION ALL SELECT id FROM users",
            "SELECT id FROM users UNION ALL SELECT id FROM users",
            "SELECT id FROM sales UNION ALL SELECT id FROM users UNION ALL SELECT 0.5",
            "WITH s AS MATERIALIZED (SELECT id FROM sales) SELECT id FROM s UNION ALL SELECT count(*) FROM s",
            "SELECT id FROM sales UNION ALL SELECT count(*) FROM visits LIMIT 10",
            "SELECT id FROM users UNION ALL SELECT count(*) FROM tariffs LIMIT 10")) {
      Plan plan = createPlan(sql);
      assertThat(plan.stages())
          .as(sql)
          .anyMatch(stage ->
              stage.operation() instanceof Operation.Concatenation && stage.inputs().size() == 2)
          .noneMatch(stage -> evaluates(stage, Relation.Sort.class));
      assertThat(listStatements(plan)).as(sql).noneMatch(each -> each.sql().contains("ORDER BY"));
    }
  }

  @Test
  void runsASmallUnionAtOneSourceAsOneStatement() {
    String sql = "SELECT id FROM users WHERE id = 1 UNION ALL SELECT id FROM users WHERE id = 2";
    assertThat(createPlan(sql).stages()).hasSize(1);
    assertThat(createPlan(sql + " LIMIT 1000").stages()).hasSize(1);
  }

  @Test
  void choosesNearReplicaUnlessItIsBusy() {
    String sql = "SELECT sum(amount) FROM bills";
    assertThat(listServers(createPlan(sql, 1, Set.of()))).containsExactly("replica");
    assertThat(listServers(createPlan(sql, 8, Set.of()))).containsExactly("billing");
  }

  @Test
  void passesTheKeysOfARecursionBetweenGateways() {
    String sql =
        """
        WITH RECURSIVE walk(id) AS (SELECT user_id::bigint FROM sales WHERE id IN (7, 8) UNION ALL
        SELECT s.user_id FROM walk w JOIN sales s ON s.id = w.id) TABLE walk\
        """;
    assertThat(listKeyProducers(createPlan(sql), "far1"))
        .filteredOn(stage -> stage.site() instanceof Site.Node)
        .isNotEmpty()
        .allMatch(stage -> stage.site().node().equals("far"));
    assertThat(listKeyProducers(createPlan(sql, "key_forwarding"), "far1"))
        .anyMatch(stage -> stage.site().equals(new Site.Node("home", 0)));
  }

  @Test
  void forwardsTheFirstRowOnlyOfAUniqueKey() {
    String sql =
        "SELECT v.page FROM users u JOIN sales s ON s.id = u.team JOIN visits v ON v.key = s.item WHERE %s";
    Plan plan = createPlan(sql.formatted("u.id = 7"));
    assertThat(listKeyProducers(plan, "far1"))
        .filteredOn(stage -> stage.site() instanceof Site.Node)
        .singleElement()
        .matches(stage -> evaluates(stage, Relation.Limit.class));
    assertThat(plan.stages().getLast().operation()).isInstanceOf(Operation.Guard.class);
    assertThat(createPlan(sql.formatted("u.id IN (7, 8)")).stages())
        .noneMatch(stage -> stage.operation() instanceof Operation.Guard);
    assertThat(createPlan(sql.formatted("u.id = 7"), "fallible_pushdown").stages())
        .as("the plan after a data error")
        .noneMatch(stage -> stage.operation() instanceof Operation.Guard);
  }

  @Test
  void replicatesATopNOnlyInATotalOrder() {
    String sql =
        """
        SELECT page, extra_count FROM (SELECT max(item) AS item, count(extra) AS extra_count FROM
        (SELECT item, %s AS extra FROM sales ORDER BY user_id LIMIT 20 OFFSET 5) t) s JOIN visits v ON v.key = s.item\
        """;
    List<Stage> topNStages =
        createPlan(sql.formatted("id")).stages().stream()
            .filter(stage -> evaluates(stage, Relation.Limit.class))
            .toList();
    assertThat(topNStages).extracting(stage -> stage.site().node()).contains("home", "far");
    assertThat(topNStages)
        .extracting(stage -> ((Operation.Evaluate) stage.operation()).relation())
        .noneMatch(relation ->
            Relations.contains(
                relation,
                each ->
                    each instanceof Relation.Limit limit
                        && !limit.offset().equals(Relation.Limit.NO_OFFSET)
                        && limit.order().size() < limit.columns().size()));
    assertThat(createPlan(sql.formatted("price")).stages())
        .as("no order separates 1.0 from 1.00")
        .filteredOn(stage ->
            stage.operation() instanceof Operation.Evaluate evaluation
                && Relations.contains(
                    evaluation.relation(),
                    each ->
                        each instanceof Relation.Limit limit
                            && !limit.offset().equals(Relation.Limit.NO_OFFSET)))
        .hasSize(1);
  }

  @Test
  void estimatesAJoinOnAnIntervalOrADisjunctionAsLinear() {
    String sql = "SELECT count(*), sum(t.code_id) FROM bills b LEFT JOIN tariffs t ON t.code_id ";
    for (String condition :
        List.of("BETWEEN b.amount AND b.amount + 1", "IN (b.amount, b.amount + 1)")) {
      assertThat(createPlan(sql + condition).stages())
          .as(condition)
          .allMatch(stage -> stage.work().expected().cpuSeconds() < 30);
    }
  }

  private static List<Stage> listKeyProducers(Plan plan, String server) {
    List<Long> producerIds =
        plan.stages().stream()
            .filter(stage -> stage.site().getName().equals(server))
            .flatMap(stage -> stage.inputs().stream())
            .flatMap(input -> input.producerIds().stream())
            .toList();
    return plan.stages().stream().filter(stage -> producerIds.contains(stage.id())).toList();
  }

  private static Plan createPlan(String sql, String... disabledRewrites) {
    return createPlan(sql, 1, Set.of(disabledRewrites));
  }

  private static Plan createPlan(String sql, double replicaSlowdown, Set<String> disabledRewrites) {
    return PlanFixtures.createPlanSpace(
            database, CATALOG, SessionSettings.createDefault("UTC"), sql, disabledRewrites)
        .choosePlan(
            PlanFixtures.createCostModel(replicaSlowdown),
            ExecutionProgress.NOT_STARTED,
            new SplittableRandom(1));
  }

  private static boolean evaluates(Stage stage, Class<? extends Relation> operator) {
    return stage.operation() instanceof Operation.Evaluate evaluation
        && Relations.contains(evaluation.relation(), operator::isInstance);
  }

  private static List<String> listServers(Plan plan) {
    return plan.listServers().stream().map(Site::getName).toList();
  }

  private static List<Operation.SourceSql> listStatements(Plan plan) {
    List<Operation.SourceSql> statements =
        plan.stages().stream()
            .map(Stage::operation)
            .filter(Operation.SourceSql.class::isInstance)
            .map(Operation.SourceSql.class::cast)
            .toList();
    assertThat(statements).isNotEmpty();
    return statements;
  }
}
