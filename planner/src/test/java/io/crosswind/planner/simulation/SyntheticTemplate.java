package io.crosswind.planner.simulation;

import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.search.PlanSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * A query that sends the keys of one source to several others and joins the results. Its true work
 * differs from its estimate by noise.
 *
 * @param sources the first provides the keys
 */
record SyntheticTemplate(int id, List<String> sources, double idleSeconds, double byteCount) {

  private static final double WORK_LOG_NOISE = 0.15;

  static WorkEstimate.Work drawTrueWork(Stage stage, RandomGenerator random) {
    double noise = Math.exp(random.nextGaussian(0, WORK_LOG_NOISE));
    WorkEstimate.Work expected = stage.work().expected();
    return new WorkEstimate.Work(
        expected.rowCount() * noise, expected.byteCount() * noise, expected.cpuSeconds() * noise);
  }

  /** Returns the plans of one instance, whose constants multiply all work by {@code scale}. */
  PlanSpace createPlanSpace(double scale, double tieLogDeviation) {
    return (model, progress, random) -> {
      List<Stage> stages = new ArrayList<>();
      for (String source : sources) {
        WorkEstimate work =
            estimateWork(stages.size(), scale * (stages.isEmpty() && sources.size() > 1 ? 0.1 : 1));
        List<Input> inputs =
            stages.isEmpty() ? List.of() : List.of(createInput(stages.subList(0, 1)));
        String inputNode =
            stages.isEmpty() ? model.getCoordinatorNode() : stages.getFirst().site().node();
        Site site =
            chooseCheapest(
                model.listServers(source),
                server ->
                    Math.exp(random.nextGaussian(0, tieLogDeviation))
                        * (model.predictTransferSeconds(inputNode, server.node(), 0)
                            + model.predictStageSeconds(server, work.expected(), 0)
                            + model.predictTransferSeconds(
                                server.node(),
                                model.getCoordinatorNode(),
                                work.expected().byteCount())));
        stages.add(Stage.create(site, new Operation.SourceSql(source, List.of()), inputs, 1, work));
      }
      WorkEstimate joinWork = estimateWork(sources.size(), scale * 0.05);
      return chooseCheapest(
          model.listNodes().stream().map(node -> addJoin(stages, node, joinWork)).toList(),
          plan -> model.predictPlan(plan, progress).objectiveSeconds());
    };
  }

  private WorkEstimate estimateWork(int stageIndex, double scale) {
    long logicalKey = id * 100L + stageIndex;
    var work =
        new WorkEstimate.Work(byteCount * scale / 50, byteCount * scale, idleSeconds * scale);
    return new WorkEstimate(logicalKey, work, WORK_LOG_NOISE);
  }

  private static Plan addJoin(List<Stage> scans, String node, WorkEstimate work) {
    List<Stage> stages = new ArrayList<>(scans);
    stages.add(
        Stage.create(
            new Site.Node(node, 0),
            new Operation.LocalSql("join"),
            List.of(createInput(scans)),
            1,
            work));
    return new Plan(stages, createInput(List.of(stages.getLast())));
  }

  private static Input createInput(List<Stage> producers) {
    return new Input(
        producers.stream().map(Stage::id).toList(),
        Projection.ofAllColumns(1),
        List.of(ValueType.of("text")),
        false,
        List.of());
  }

  /** Evaluates each candidate's cost once, because the cost may be random. */
  private static <T> T chooseCheapest(List<T> candidates, ToDoubleFunction<T> cost) {
    return candidates.stream()
        .map(candidate -> Map.entry(candidate, cost.applyAsDouble(candidate)))
        .min(Map.Entry.comparingByValue())
        .orElseThrow()
        .getKey();
  }
}
