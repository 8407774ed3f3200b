package io.crosswind.planner.optimizer;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.optimizer.ReductionSearch.Candidate;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Shippability;
import io.crosswind.planner.optimizer.emission.PlanEmitter;
import io.crosswind.planner.optimizer.emission.StepParallelism;
import io.crosswind.planner.optimizer.fragment.Colocation;
import io.crosswind.planner.optimizer.fragment.Decomposer;
import io.crosswind.planner.optimizer.step.FragmentGraph;
import io.crosswind.planner.optimizer.step.ObservationHistory;
import io.crosswind.planner.optimizer.step.Observations;
import io.crosswind.planner.optimizer.step.QueryEstimator;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.sql.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntBiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Searches decompositions greedily, one decision at a time, and the reductions of each. The full
 * simulation of the cost model then decides among the few best.
 */
final class SearchedPlanSpace implements PlanSpace {
  /** Bounds the fragments of all the decompositions that one search tries. */
  private static final int MAX_TOTAL_FRAGMENT_COUNT = 80;

  private static final int MAX_FINALIST_COUNT = 3;

  /** With fewer rows in all its steps, no other decomposition repays the time to build it. */
  private static final double MIN_SEARCHED_ROW_COUNT = 1_000;

  /** A simulation takes time quadratic in the partitions, so larger plans skip the comparison. */
  private static final int MAX_SIMULATED_SOURCE_COUNT = 64;

  /** A candidate is a finalist if its objective is within this factor of the best. */
  private static final double FINALIST_RATIO = 1.15;

  /** A longer query is searched again on its best servers, where another split may win. */
  private static final double MIN_FULL_SEARCH_SECONDS = 0.5;

  private final QueryContext context;
  private final Query query;
  private final Shippability shippability;
  private final Colocation colocation;
  private final QueryEstimator estimator;
  private final Map<Map<String, Integer>, FragmentGraph> graphsByChoices = new HashMap<>();
  private final Set<String> sources = new LinkedHashSet<>();
  private final ObservationHistory history = new ObservationHistory();
  private final Map<Set<Long>, Candidate> choicesByStepKeys = new HashMap<>();
  private @Nullable Candidate previousChoice;

  private record Finalist(Candidate candidate, Plan plan) {}

  SearchedPlanSpace(QueryContext context, Query query, Shippability shippability) {
    this.context = context;
    this.query = query;
    this.shippability = shippability;
    this.colocation = new Colocation(context, shippability);
    this.estimator = new QueryEstimator(context);
    getGraph(Map.of())
        .decomposition
        .fragments()
        .forEach(fragment -> sources.addAll(fragment.sources()));
  }

  private FragmentGraph getGraph(Map<String, Integer> choices) {
    return graphsByChoices.computeIfAbsent(
        choices, _ -> createGraph((name, _) -> choices.getOrDefault(name, 0)));
  }

  private FragmentGraph createGraph(ToIntBiFunction<String, Integer> choices) {
    return new FragmentGraph(
        context,
        new Decomposer(context, shippability, colocation, choices).decomposeQuery(query),
        estimator);
  }

  @Override
  public synchronized Plan choosePlan(
      CostModel costModel, ExecutionProgress progress, RandomGenerator random) {
    int knownCount = history.learnedExcessSeconds.size();
    Plan plan = searchPlan(costModel, progress, random);
    // The steps that were evaluated before an excess was found did not take it.
    return history.learnedExcessSeconds.size() == knownCount
        ? plan
        : searchPlan(costModel, progress, random);
  }

  private Plan searchPlan(CostModel costModel, ExecutionProgress progress, RandomGenerator random) {
    ServerSelector selector = new ServerSelector(sources, costModel, progress, random);
    Observations observations = new Observations(progress, history, costModel);
    if (context.isRandom()) {
      StepEvaluator evaluator =
          new StepEvaluator(
              context, estimator, costModel, observations, selector.chooseRandomServers(), random);
      FragmentGraph graph = createGraph((_, optionCount) -> random.nextInt(optionCount));
      return progress.bindPlan(
          emitPlan(
              new ReductionSearch(graph, evaluator).createRandomPlan(random), costModel, true));
    }
    StepEvaluator evaluator =
        new StepEvaluator(
            context, estimator, costModel, observations, selector.chooseInitialServers(), null);
    // The running plan comes first, because what its stages have shown informs the other plans.
    List<Candidate> candidates = new ArrayList<>();
    if (previousChoice != null) {
      ReductionSearch search = new ReductionSearch(previousChoice.graph(), evaluator);
      Candidate unchanged = search.evaluatePlan(previousChoice.reducers());
      candidates.add(search.improvePlan(unchanged));
      // Every better plan may repeat finished work.
      candidates.add(unchanged);
    }
    // Another decomposition abandons most of what runs, which a short remainder cannot repay.
    if (candidates.isEmpty()
        || progress.stages().isEmpty()
        || candidates.getFirst().objective() > MIN_FULL_SEARCH_SECONDS) {
      candidates.addAll(searchGraphs(evaluator));
    }
    Candidate best = Collections.min(candidates, Comparator.comparingDouble(Candidate::objective));
    Map<String, Site.Server> servers = selector.chooseServersForPlan(best.getRoot());
    if (!servers.equals(evaluator.servers)) {
      StepEvaluator other =
          new StepEvaluator(context, estimator, costModel, observations, servers, null);
      if (best.objective() > MIN_FULL_SEARCH_SECONDS) {
        candidates.addAll(searchGraphs(other));
      } else {
        candidates.add(new ReductionSearch(best.graph(), other).findBestPlan());
      }
    }
    return chooseFinalist(candidates, costModel, progress);
  }

  @Override
  public synchronized Plan reestimatePlan(
      Plan plan, CostModel costModel, ExecutionProgress progress) {
    Candidate choice = choicesByStepKeys.get(plan.listSourceStepKeys());
    if (choice == null) {
      return plan;
    }
    previousChoice = choice;
    Map<String, Site.Server> servers = new HashMap<>(choice.evaluator().servers);
    plan.listServers()
        .forEach(site -> servers.put(site.source(), (Site.Server) site.withGeneration(0)));
    StepEvaluator evaluator =
        new StepEvaluator(
            context,
            estimator,
            costModel,
            new Observations(progress, history, costModel),
            servers,
            null);
    Plan emitted =
        progress.bindPlan(
            emitPlan(
                new ReductionSearch(choice.graph(), evaluator).evaluatePlan(choice.reducers()),
                costModel,
                false));
    // New estimates may move or split a node stage, which keeps its logical key but not its ID.
    Map<Long, WorkEstimate> estimates = new HashMap<>();
    emitted
        .stages()
        .forEach(stage ->
            estimates.put(
                stage.site() instanceof Site.Node ? stage.work().logicalKey() : stage.id(),
                stage.work()));
    return new Plan(
        plan.stages().stream()
            .map(stage ->
                stage.withWork(
                    estimates.getOrDefault(
                        stage.site() instanceof Site.Node ? stage.work().logicalKey() : stage.id(),
                        stage.work())))
            .toList(),
        plan.result());
  }

  private List<Candidate> searchGraphs(StepEvaluator evaluator) {
    Map<String, Integer> bestChoices = Map.of();
    Candidate best = new ReductionSearch(getGraph(bestChoices), evaluator).findBestPlan();
    List<Candidate> candidates = new ArrayList<>(List.of(best));
    if (Arrays.stream(best.steps()).mapToDouble(step -> step.rows().rowCount()).sum()
        < MIN_SEARCHED_ROW_COUNT) {
      return candidates;
    }
    for (Map.Entry<String, Integer> decision :
        getGraph(Map.of()).decomposition.optionCounts().entrySet()) {
      Map<String, Integer> baseChoices = bestChoices;
      for (int option = 1;
          option < decision.getValue()
              && candidates.size() * best.steps().length < MAX_TOTAL_FRAGMENT_COUNT;
          option++) {
        Map<String, Integer> choices = new HashMap<>(baseChoices);
        choices.put(decision.getKey(), option);
        Candidate candidate = new ReductionSearch(getGraph(choices), evaluator).findBestPlan();
        candidates.add(candidate);
        if (candidate.objective() < best.objective()) {
          best = candidate;
          bestChoices = choices;
        }
      }
    }
    return candidates;
  }

  private Plan chooseFinalist(
      List<Candidate> candidates, CostModel costModel, ExecutionProgress progress) {
    List<Finalist> finalists = listFinalists(candidates, costModel, progress);
    Finalist best = finalists.getFirst();
    double bestObjective = Double.POSITIVE_INFINITY;
    for (Finalist finalist : finalists) {
      double objective =
          finalists.size() == 1
              ? 0
              : costModel.predictPlan(finalist.plan(), progress).objectiveSeconds();
      if (objective < bestObjective) {
        best = finalist;
        bestObjective = objective;
      }
    }
    previousChoice = best.candidate();
    choicesByStepKeys.put(best.plan().listSourceStepKeys(), best.candidate());
    return best.plan();
  }

  /**
   * Returns the best plans that repeat no finished work, or the best one if all that were tried do.
   */
  private List<Finalist> listFinalists(
      List<Candidate> candidates, CostModel costModel, ExecutionProgress progress) {
    candidates.sort(Comparator.comparingDouble(Candidate::objective));
    int maxCount = sources.size() > MAX_SIMULATED_SOURCE_COUNT ? 1 : MAX_FINALIST_COUNT;
    Set<List<Object>> seen = new HashSet<>();
    List<Finalist> finalists = new ArrayList<>();
    List<Finalist> repeating = new ArrayList<>();
    for (Candidate each : candidates) {
      if (finalists.size() == maxCount
          || (!finalists.isEmpty()
              && each.objective()
                  > FINALIST_RATIO * finalists.getFirst().candidate().objective())) {
        break;
      }
      if ((repeating.size() <= MAX_FINALIST_COUNT
              || (previousChoice != null && each.graph().equals(previousChoice.graph())))
          && seen.add(List.of(each.getRoot().key(), each.evaluator().servers))) {
        Plan plan = progress.bindPlan(emitPlan(each, costModel, true));
        (progress.repeatsFinishedWork(plan) ? repeating : finalists).add(new Finalist(each, plan));
      }
    }
    return finalists.isEmpty() ? repeating.subList(0, 1) : finalists;
  }

  private Plan emitPlan(Candidate candidate, CostModel costModel, boolean allowsNewSplits) {
    Observations observations = candidate.evaluator().observations;
    return new PlanEmitter(
            context,
            shippability,
            candidate.evaluator().servers,
            observations,
            new StepParallelism(context, observations, costModel, allowsNewSplits))
        .emitPlan(candidate.getRoot(), candidate.evaluator().getCoordinatorNode());
  }
}
