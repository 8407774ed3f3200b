package io.crosswind.planner.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.schema.ValueType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewayUnionsTest {
  private static final long DATASET_KEY = 7;
  private static final List<Stage> SMALL = createStatements(100);
  private static final List<Stage> LARGE = createStatements(1e6);

  @Test
  void unitesSmallResultsAtAGatewayWithManyStatements() {
    List<Stage> producers = uniteStages(SMALL, List.of());
    assertThat(producers).hasSize(3).endsWith(SMALL.get(4), SMALL.get(5));
    assertThat(producers.getFirst().site()).isEqualTo(new Site.Node("east", 0));
    assertThat(producers.getFirst().inputs().getFirst().producerIds())
        .isEqualTo(listIds(SMALL.subList(0, 4)));
    assertThat(uniteStages(LARGE, List.of())).isEqualTo(LARGE);
  }

  @Test
  void keepsTheFormOfDispatchedStatementsWhenTheirEstimateChanges() {
    List<Stage> united = uniteStages(SMALL, List.of());
    List<Stage> dispatched = Stream.concat(SMALL.stream(), united.stream()).distinct().toList();
    assertThat(listIds(uniteStages(LARGE, dispatched))).isEqualTo(listIds(united));
    assertThat(uniteStages(SMALL, LARGE)).isEqualTo(SMALL);
  }

  private static List<Stage> uniteStages(List<Stage> stages, List<Stage> dispatched) {
    Map<Long, DispatchedStage> stagesById =
        dispatched.stream()
            .collect(
                Collectors.toMap(
                    Stage::id,
                    each -> new DispatchedStage(each, StageProgress.DISPATCHED, List.of())));
    return GatewayUnions.uniteStages(
        DATASET_KEY,
        stages,
        List.of(ValueType.of("bigint")),
        new Observations(new ExecutionProgress(stagesById, Map.of(), Set.of(), Set.of())));
  }

  /** Returns four statements behind the gateway "east" and two behind "west". */
  private static List<Stage> createStatements(double byteCount) {
    var work = new Work(10, byteCount, 0.001);
    return IntStream.range(0, 6)
        .mapToObj(index ->
            Stage.create(
                new Site.Server("s" + index, "s" + index, index < 4 ? "east" : "west", 0),
                new Operation.SourceSql("SELECT 1", List.of()),
                List.of(),
                1,
                new WorkEstimate(2, work, 0)))
        .toList();
  }

  private static List<Long> listIds(List<Stage> stages) {
    return stages.stream().map(Stage::id).toList();
  }
}
