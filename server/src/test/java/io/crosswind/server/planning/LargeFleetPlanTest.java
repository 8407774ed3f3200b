package io.crosswind.server.planning;

import io.crosswind.planner.plan.Stage;
import org.junit.jupiter.api.io.TempDir;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import io.crosswind.planner.schema.SessionSettings;
import org.junit.jupiter.api.BeforeAll;
import java.util.List;
import static org.assertj.core.api.Assertions.assertThat;
import io.crosswind.planner.plan.ExecutionProgress;
import java.util.Set;
import io.crosswind.server.local.process.LocalOptions;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.cost.CostModel;
import java.util.SplittableRandom;
import io.crosswind.planner.cost.WorkModel;
import java.nio.file.Path;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.server.local.LocalDatabase;
import org.junit.jupiter.api.Test;
import io.crosswind.planner.cost.ClusterState;

/** Plans over the stated statistics of sources of 20 and 200 GB. */
class LargeFleetPlanTest {
  private static final String MONTH = "o.order_date BETWEEN DATE '2022-03-01' AND DATE '2022-03-30'";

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
            "SELECT o.id, c.segment FROM orders o JOIN customers c ON c.id = o.customer_id WHERE o.branch = 0 AND " + MONTH,
            "SELECT c.id FROM customers c WHERE NOT EXISTS (SELECT FROM orders o WHERE o.amount = c.id AND o.branch = 0 AND " + MONTH + ")")) {
      assertThat(listStatements(createPlan(sql)))
          .as(sql)
          .anyMatch(each -> each.tables().size() == 2)
          .allMatch(each -> each.tables().size() == 1 || each.chunking() == null);
    }
  }

  @Test
  void dividesAScanWhoseOwnRowsAreLookedUpInAnIndex() {
    assertThat(listStatements(createPlan(
            "SELECT o.amount FROM customers c JOIN orders o ON o.id = c.id WHERE o.branch = 0 AND c.segment + c.id = 5")))
        .singleElement()
        .matches(each -> each.chunking() != null);
  }

  private static Plan createPlan(String sql) {
    return createPlan(LargeFleet.OF_20_GB, LargeFleet.createCluster(), sql);
  }

  private static Plan createPlan(LargeFleet fleet, ClusterState.Builder cluster, String sql) {
    return PlanFixtures.createPlanSpace(
            database, fleet.createCatalog(), SessionSettings.createDefault("UTC"), sql, Set.of())
        .choosePlan(createCostModel(cluster), ExecutionProgress.NOT_STARTED, new SplittableRandom(1));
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
