package io.crosswind.server.planning;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.dialect.PostgresDialect;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.batch.TestBatches;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.local.process.LocalOptions;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.TestPostgres;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plans over the stated statistics of sources of 20 and 200 GB. */
class LargeFleetPlanTest {
  private static final String MONTH =
      "o.order_date BETWEEN DATE '2022-03-01' AND DATE '2022-03-30'";

  private static LocalDatabase database;

  @BeforeAll
  static void startDatabase(@TempDir Path directory) {
    database = LocalDatabase.start(new LocalOptions(directory, null, 2, 1L << 30, "UTC"));
    database.installCatalog(LargeFleet.OF_20_GB.createCatalog(), Map.of());
  }

  @AfterAll
  static void stopDatabase() {
    database.close();
  }

  @Test
  void doesNotRepeatAnIndexReadForEachChunkOfAnotherTable() {
    for (String sql :
        List.of(
            "SELECT o.id, c.segment FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.branch = 0 AND "
                + MONTH,
            "SELECT c.id FROM customers c WHERE NOT EXISTS (SELECT FROM orders o WHERE o.amount = c.id AND o.branch = 0 AND "
                + MONTH
                + ")")) {
      assertThat(listStatements(createPlan(sql)))
          .as(sql)
          .anyMatch(each -> each.tables().size() == 2)
          .allMatch(each -> each.tables().size() == 1 || each.chunking() == null);
    }
  }

  @Test
  void dividesAScanWhoseOwnRowsAreLookedUpInAnIndex() {
    assertThat(
            listStatements(
                createPlan(
                    "SELECT o.amount FROM customers c JOIN orders o ON o.id = c.id WHERE o.branch = 0 AND c.segment + c.id = 5")))
        .singleElement()
        .matches(each -> each.chunking() != null);
  }

  @Test
  void mergesOverlappingKeyRangesAtEachGateway(@TempDir Path directory) throws Exception {
    Plan plan =
        createPlan(
            "SELECT sum(s.weight * o.amount) FROM orders o JOIN shipments s ON s.order_id = o.id WHERE "
                + MONTH);
    Map<Long, Stage> stages = Maps.uniqueIndex(plan.stages(), Stage::id);
    List<Stage> rangeReads =
        plan.stages().stream()
            .filter(each ->
                each.operation() instanceof Operation.SourceSql sql && sql.sql().contains("[30]"))
            .toList();
    Function<Stage, Stage> findProducer =
        stage ->
            requireNonNull(
                stages.get(Iterables.getOnlyElement(stage.inputs().getFirst().producerIds())));
    assertThat(rangeReads)
        .hasSize(30)
        .allMatch(each -> findProducer.apply(each).site().node().equals(each.site().node()));

    var merge = (Operation.Evaluate) findProducer.apply(rangeReads.getFirst()).operation();
    String ranges =
        "(SELECT * FROM (VALUES (40, 50), (1, 20), (NULL, NULL), (2, 3), (1, 5), (20, 25), (26, 26), (45, 46)) v (c0, c1))";
    String sql =
        PostgresDialect.printLocalSql(merge.relation(), database.getCatalog())
            .replace(Operation.LocalSql.formatInputPlaceholder(0), ranges);
    try (var postgres = new TestPostgres(directory);
        PostgresConnection connection = postgres.openConnection("postgres")) {
      assertThat(TestBatches.listRows(connection.execute(sql).batches()))
          .containsExactlyInAnyOrder(List.of("1", "25"), List.of("26", "26"), List.of("40", "50"));
    }
  }

  private static Plan createPlan(String sql) {
    return createPlan(LargeFleet.OF_20_GB, LargeFleet.createCluster(), sql);
  }

  private static Plan createPlan(LargeFleet fleet, ClusterState.Builder cluster, String sql) {
    return PlanFixtures.createPlanSpace(
            database, fleet.createCatalog(), SessionSettings.createDefault("UTC"), sql, Set.of())
        .choosePlan(
            createCostModel(cluster), ExecutionProgress.NOT_STARTED, new SplittableRandom(1));
  }

  private static CostModel createCostModel(ClusterState.Builder cluster) {
    return new ClusterCostModel("n0", cluster.build(), new WorkModel());
  }

  private static List<Operation.SourceSql> listStatements(Plan plan) {
    return plan.stages().stream()
        .map(Stage::operation)
        .filter(Operation.SourceSql.class::isInstance)
        .map(Operation.SourceSql.class::cast)
        .toList();
  }
}
