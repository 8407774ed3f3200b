package io.crosswind.planner.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.adaptive.Replanner;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.simulation.SimulatedCluster.Policy;
import io.crosswind.planner.simulation.SimulatedQuery.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shows the known issues of estimates and plan switches. */
class OpenPlannerBugsTest {
  @Test
  @ExpectedToFail(
      value = "the first queries of a burst are estimated before the others arrive",
      withExceptions = AssertionError.class)
  void estimatesTheMedianQueryOfABurstWithinThirtyPercent() {
    int queryCount = 1000;
    var cluster = new SimulatedCluster(1, Policy.DEFAULT);
    cluster.addServer("customers", "customers", "us-east", 1);
    cluster.addServer("orders", "orders", "eu", 1);
    cluster.runFor(SimulatedCluster.STARTUP_SECONDS);
    var template = new SyntheticTemplate(1, List.of("customers", "orders"), 0.008, 2000);
    List<Outcome> outcomes = new ArrayList<>();
    for (int index = 0; index < queryCount; index++) {
      String coordinator = SimulatedCluster.NODES.get(index % SimulatedCluster.NODES.size());
      cluster
          .getEvents()
          .scheduleAfter(
              cluster.getRandom().nextDouble(0.2),
              () -> {
                var _ =
                    new SimulatedQuery(
                        cluster,
                        coordinator,
                        template.createPlanSpace(1, 0),
                        stage -> SyntheticTemplate.drawTrueWork(stage, cluster.getRandom()),
                        outcomes::add);
              });
    }
    cluster.getEvents().runUntil(() -> outcomes.size() == queryCount);
    assertThat(
            SimulatedWorkload.computePercentile(
                outcomes,
                50,
                outcome -> Math.abs(outcome.estimate().seconds() / outcome.actualSeconds() - 1)))
        .isLessThan(0.3);
  }

  @Test
  @ExpectedToFail(
      value = "a scan that is dropped or moved to a replica loses its finished part",
      withExceptions = AssertionError.class)
  void switchHalfwayThroughAScanDiscardsAtMostFivePercentOfIt() {
    double scanSeconds = 20;
    var cluster = new SimulatedCluster(1, Policy.DEFAULT);
    cluster.addServer("orders", "primary", "us-east", 1);
    cluster.addServer("orders", "replica", "eu", 1);
    cluster.runFor(SimulatedCluster.STARTUP_SECONDS);
    List<Outcome> outcomes = new ArrayList<>();
    var query =
        new SimulatedQuery(
            cluster,
            "us-east",
            new SyntheticTemplate(1, List.of("orders"), scanSeconds, 2000).createPlanSpace(1, 0),
            stage -> stage.work().expected(),
            outcomes::add);
    query.startReviews();
    cluster.runFor(scanSeconds / 2);
    cluster.getSite(query.getPlan().stages().getFirst().site()).setSlowdown(16);
    cluster.getEvents().runUntil(() -> !outcomes.isEmpty());
    assertThat(outcomes.getFirst().abandonedSeconds()).isLessThan(0.05 * scanSeconds);
  }

  @Test
  void switchDoesNotRepeatAStatementThatEndsBeforeItsCancellationArrives() {
    var cluster = new SimulatedCluster(1, Policy.DEFAULT);
    Site.Server server = cluster.addServer("orders", "orders", "apac", 1);
    cluster.runFor(SimulatedCluster.STARTUP_SECONDS);
    Plan scan = createPlan(server, "scan", new WorkEstimate.Work(1e5, 1e9, 0.1));
    Plan lookup =
        createPlan(server.withGeneration(1), "lookup", new WorkEstimate.Work(1, 100, 0.001));
    ClusterCostModel model = cluster.getNode("us-east").getCostModel();
    var replanner = new Replanner((_, _, _) -> lookup, cluster.getRandom(), false);
    replanner
        .getSchedule()
        .expectRemainder(model.predictPlan(scan, ExecutionProgress.NOT_STARTED), 0);
    Stage stage = scan.stages().getFirst();
    // 10 ms of work remain, and the round trip takes 180 ms.
    StageProgress report =
        new StageProgress(StageProgress.State.RUNNING, 90_000, 900_000_000, 0, 0, 0.09, 0)
            .withAttainedSeconds(0.09);
    var progress =
        new ExecutionProgress(
            Map.of(stage.id(), new ExecutionProgress.DispatchedStage(stage, report, List.of())),
            Map.of(),
            Set.of(),
            Set.of());
    assertThat(replanner.reviewPlan(scan, progress, model, 5, _ -> false)).isEmpty();
  }

  private static Plan createPlan(Site site, String sql, WorkEstimate.Work work) {
    Stage stage =
        Stage.create(
            site,
            new Operation.SourceSql(sql, List.of(new TableName("public", "orders"))),
            List.of(),
            1,
            new WorkEstimate(sql.hashCode(), work, 0.15));
    return new Plan(
        List.of(stage),
        new Input(
            List.of(stage.id()),
            Projection.ofAllColumns(1),
            List.of(ValueType.of("text")),
            false,
            List.of()));
  }
}
