package io.crosswind.planner.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.schema.ValueType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

/** Nodes are named by their region and a digit. */
class GatewayUnionsTest {
  private static final List<ValueType> TYPES =
      List.of(ValueType.of("bigint"), ValueType.of("text"));
  private static final List<String> NODES =
      Stream.of("a", "b", "c", "d", "e")
          .flatMap(region -> Stream.of(region + 1, region + 2, region + 3))
          .toList();
  private static final List<Stage> SMALL = createStatements(60, 100);
  private static final List<Stage> LARGE = createStatements(60, 1e6);

  private final Map<Long, Stage> unions = new LinkedHashMap<>();

  @Property(tries = 200, seed = "1")
  void deliversEachStatementOnceToEachConsumer(
      @ForAll @IntRange(min = 1, max = 100) int statementCount,
      @ForAll @IntRange(min = 1, max = 15) int consumerCount) {
    List<Stage> statements = createStatements(statementCount, 100);
    for (Input input : routeKeys(statements, NODES.subList(0, consumerCount), List.of())) {
      assertThat(listStatementIds(input)).containsExactlyInAnyOrderElementsOf(listIds(statements));
    }
  }

  @Test
  void sendsOneStreamOfKeysFromEachRegionToEachOther() {
    List<Long> producerIds =
        routeKeys(SMALL, NODES, List.of()).stream()
            .flatMap(input -> input.producerIds().stream())
            .distinct()
            .toList();
    assertThat(producerIds)
        .hasSize(5)
        .map(id -> unions.get(id).inputs().getFirst())
        .allMatch(input -> input.producerIds().size() == 5)
        .allMatch(input -> input.projection().equals(new Projection(List.of(1), true)));
  }

  @Test
  void leavesLargeResultsAlone() {
    assertThat(routeKeys(LARGE, NODES, List.of())).containsOnly(createKeyInput(LARGE));
  }

  @Test
  void keepsTheFormOfDispatchedStatementsWhenTheirEstimateChanges() {
    List<Input> inputs = routeKeys(SMALL, NODES, List.of());
    List<Stage> dispatched = Stream.concat(SMALL.stream(), unions.values().stream()).toList();
    assertThat(routeKeys(LARGE, NODES, dispatched)).isEqualTo(inputs);
    assertThat(routeKeys(SMALL, NODES, LARGE)).containsOnly(createKeyInput(SMALL));
  }

  private List<Input> routeKeys(
      List<Stage> statements, List<String> nodes, List<Stage> dispatched) {
    Map<Long, DispatchedStage> stagesById =
        dispatched.stream()
            .collect(
                Collectors.toMap(
                    Stage::id,
                    each -> new DispatchedStage(each, StageProgress.DISPATCHED, List.of())));
    var router =
        new GatewayUnions(
            7,
            statements,
            TYPES,
            new Observations(new ExecutionProgress(stagesById, Map.of(), Set.of(), Set.of())),
            node -> node.substring(0, 1),
            union -> unions.put(union.id(), union));
    return nodes.stream()
        .map(node -> router.routeInput(createKeyInput(statements), nodes, node))
        .toList();
  }

  private List<Long> listStatementIds(Input input) {
    return input.producerIds().stream()
        .flatMap(id ->
            unions.containsKey(id)
                ? listStatementIds(unions.get(id).inputs().getFirst()).stream()
                : Stream.of(id))
        .toList();
  }

  private static Input createKeyInput(List<Stage> statements) {
    return new Input(
        listIds(statements),
        new Projection(List.of(1), true),
        TYPES.subList(1, 2),
        true,
        List.of());
  }

  private static List<Stage> createStatements(int count, double byteCount) {
    var work = new Work(10, byteCount, 0.001);
    return IntStream.range(0, count)
        .mapToObj(index ->
            Stage.create(
                new Site.Server("s" + index, "s" + index, NODES.get(index % NODES.size()), 0),
                new Operation.SourceSql("SELECT 1, 'a'", List.of()),
                List.of(),
                TYPES.size(),
                new WorkEstimate(2, work, 0)))
        .toList();
  }

  private static List<Long> listIds(List<Stage> stages) {
    return stages.stream().map(Stage::id).toList();
  }
}
