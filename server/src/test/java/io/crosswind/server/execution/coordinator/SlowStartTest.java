package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.server.execution.coordinator.SlowStart.Permit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowStartTest {
  private static final Site NODE = new Site.Node("us", 0);
  private static final Plan UNMEASURED = createPlan(NODE, 0.1, 0.75);
  private static final Plan MEASURED = createPlan(NODE, 0.1, 0.2);

  private final SlowStart slowStart = new SlowStart(2);
  private final List<Permit> permits =
      Stream.generate(() -> requestPermit(UNMEASURED, 1)).limit(6).toList();

  @Test
  void successGrantsTwoPermitsAndFailureOne() {
    assertThat(countGrants()).isEqualTo(2);
    permits.get(0).release(true);
    assertThat(countGrants()).isEqualTo(4);
    permits.get(1).release(false);
    assertThat(countGrants()).isEqualTo(5);
  }

  @Test
  void withdrawnRequestNeitherTakesNorAddsAPermit() {
    permits.get(2).release(false);
    permits.get(0).release(false);
    assertThat(permits)
        .extracting(permit -> permit.getGrant().isDone())
        .containsExactly(true, true, false, true, false, false);
  }

  @Test
  void timeoutRemovesTheLimit() {
    permits.get(0).endSlowStartIfWaiting();
    assertThat(countGrants()).isEqualTo(2);
    permits.get(2).endSlowStartIfWaiting();
    assertThat(requestPermit(UNMEASURED, 1).getGrant()).isDone();
  }

  @Test
  void measuredQueryWaitsOnlyBehindQueriesOfItsShape() {
    assertThat(requestPermit(MEASURED, 1).getGrant()).isNotDone();
    assertThat(slowStart.requestPermit(MEASURED, () -> 2)).isEmpty();
    assertThat(requestPermit(UNMEASURED, 2).getGrant()).isDone();
  }

  @Test
  void shortQueriesAndWorkAtSourcesNeedNoPermit() {
    var server = new Site.Server("orders", "orders", "us", 0);
    assertThat(slowStart.requestPermit(createPlan(NODE, 0.001, 0.75), () -> 1)).isEmpty();
    assertThat(slowStart.requestPermit(createPlan(server, 1, 0.75), () -> 1)).isEmpty();
  }

  private Permit requestPermit(Plan plan, long shape) {
    return slowStart.requestPermit(plan, () -> shape).orElseThrow();
  }

  private long countGrants() {
    return permits.stream().filter(permit -> permit.getGrant().isDone()).count();
  }

  private static Plan createPlan(Site site, double idleSeconds, double logDeviation) {
    Stage stage =
        Stage.create(
            site,
            new Operation.LocalSql("SELECT 1"),
            List.of(),
            1,
            new WorkEstimate(0, new WorkEstimate.Work(1, 8, idleSeconds), logDeviation));
    return new Plan(
        List.of(stage),
        new Input(List.of(stage.id()), Projection.ofAllColumns(1), List.of(), false, List.of()));
  }
}
