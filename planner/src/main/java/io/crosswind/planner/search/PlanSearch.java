package io.crosswind.planner.search;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Multiset;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.RemainingWork;
import io.crosswind.planner.cost.SpoolDemand;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.dataflow.EmittedPlan;
import io.crosswind.planner.dataflow.Observations;
import io.crosswind.planner.dataflow.Timeline;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.physical.Chooser;
import io.crosswind.planner.physical.LogicalQuery;
import io.crosswind.planner.physical.PlanBuilder;
import io.crosswind.planner.physical.UnpushedCondition;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.plan.WorkEstimate.Work;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the plan in which every decision takes its cheapest option, and then changes one close
 * decision at a time. The cost model's simulation compares whole plans. The number of plans grows
 * with the work that is at stake, so a lookup builds one.
 */
public final class PlanSearch implements PlanSpace {
  /** One more plan is tried for each such amount of predicted work. */
  private static final double SECONDS_PER_TRIAL = 0.3;

  private static final int MAX_TRIAL_COUNT = 16;

  /** Bounds the stages of all trials, because a simulation is quadratic in the partitions. */
  private static final int MAX_TRIED_STAGE_COUNT = 1_500;

  /** A tried stage takes about 70 microseconds, so trials add at most 6% to a query's time. */
  private static final double TRIED_STAGES_PER_SECOND = 800;

  /** Trials also end after this many estimates of operators for each second of predicted work. */
  private static final double ESTIMATES_PER_SECOND = 4_000;

  /** A trial must beat the local decision by this fraction of its time: the noise of the models. */
  private static final double MIN_GAIN_FRACTION = 0.05;

  /**
   * A plan's work is priced at no more than this many times its duration. Otherwise a query over 60
   * sources would take twice as long to save 5% of its work.
   */
  private static final double MAX_WORK_PRICE_RATIO = 2;

  /** What a stage's ID, dispatch and reports cost the coordinator, which no simulation shows. */
  private static final double STAGE_SECONDS = 0.0005;

  /** Corrected rows change the expected times, which the next round then corrects. */
  private static final int MAX_CORRECTION_ROUND_COUNT = 3;

  /** Beyond this much work at the sources, learning from a query costs little next to it. */
  private static final double MIN_ALWAYS_MEASURED_SECONDS = 0.1;

  /** The most plans that are built to find one without a certain statement. */
  private static final int MAX_REPLACEMENT_COUNT = 32;

  /** The decision whether the sources join their own tables, and its option that they do not. */
  private static final long SOURCE_JOINS_KEY = 0;

  private static final int NO_SOURCE_JOINS = 1;

  /** Fewer rows arrive before another plan could start. */
  private static final double MIN_SURPLUS_ROW_COUNT = 50_000;

  private final LogicalQuery query;
  private final StatementForms forms;

  /** The options of the plans that were returned, by their stages' logical keys. */
  private final Map<Set<Long>, Map<Long, Integer>> optionsByPlan = new HashMap<>();

  private Map<Long, Integer> runningOptions = Map.of();

  /** The running plan as {@link #reestimatePlan} built it for the search that follows. */
  private @Nullable Candidate reviewed;

  private @Nullable ExecutionProgress reviewedProgress;

  private int sampleCount;

  private record Candidate(
      Plan plan, EmittedPlan emitted, Decisions decisions, Map<String, Site.Server> servers) {}

  public PlanSearch(LogicalQuery query) {
    this.query = query;
    forms = new StatementForms(query.getEstimator().getCorrections());
  }

  @Override
  public synchronized Plan choosePlan(
      CostModel costModel, ExecutionProgress progress, RandomGenerator random) {
    var selector = new ServerSelector(query.listSources(), costModel, progress, random);
    var search = new Search(costModel, progress);
    Map<String, Site.Server> servers = selector.chooseInitialServers();
    // The running plan comes first, because its stages correct the estimates of the others.
    if (reviewed != null
        && reviewedProgress != null
        && progress.stages().equals(reviewedProgress.stages())) {
      search.offer(reviewed);
    } else if (!runningOptions.isEmpty()) {
      search.offer(search.build(runningOptions, servers));
    }
    reviewed = null;
    Candidate running = search.best;
    Candidate greedy = search.build(Map.of(), servers);
    search.offer(greedy);
    if (running != null && search.repeatsWork(greedy.plan())) {
      search.keepFirstDecisions(running);
    }
    Map<String, Site.Server> betterServers = selector.chooseServersForPlan(greedy.plan());
    if (!betterServers.equals(servers)) {
      greedy = search.build(Map.of(), betterServers);
      if (selector.hasDrawn()) {
        search = new Search(costModel, progress);
      }
      search.offer(greedy);
    }
    search.tryAlternatives(greedy);
    if (hasJoinWithSurplus(progress) && query.hasSourceJoin()) {
      search
          .tryBuild(Map.of(SOURCE_JOINS_KEY, NO_SOURCE_JOINS), greedy.servers())
          .ifPresent(search::offer);
    }
    search.avoidRefutedStatement();
    Candidate best = requireNonNull(search.best);
    runningOptions = best.decisions().getTakenOptions();
    sampleCount = best.emitted().countSamples();
    optionsByPlan.put(listLogicalKeys(best.plan()), runningOptions);
    return best.plan();
  }

  @Override
  public synchronized Plan reestimatePlan(
      Plan plan, CostModel costModel, ExecutionProgress progress) {
    Map<Long, Integer> options = optionsByPlan.get(listLogicalKeys(plan));
    Map<String, Site.Server> servers = mapServers(plan, costModel, progress);
    if (options == null) {
      return plan;
    }
    runningOptions = options;
    Map<List<Object>, WorkEstimate> estimates = new HashMap<>();
    reviewed = new Search(costModel, progress).buildCorrected(options, servers);
    reviewedProgress = progress;
    for (Stage stage : reviewed.plan().stages()) {
      estimates.put(List.of(stage.work().logicalKey(), stage.site().getName()), stage.work());
    }
    return new Plan(
        plan.stages().stream()
            .map(stage ->
                stage.withWork(
                    estimates.getOrDefault(
                        List.of(stage.work().logicalKey(), stage.site().getName()), stage.work())))
            .toList(),
        plan.result());
  }

  @Override
  public synchronized List<WorkModel.Sample> measureWork(
      Plan plan, CostModel costModel, ExecutionProgress progress, RandomGenerator random) {
    double sourceSeconds =
        progress.stages().values().stream()
            .filter(each -> each.stage().site() instanceof Site.Server)
            .mapToDouble(
                each -> RemainingWork.getAttainedSeconds(costModel, each.stage(), each.progress()))
            .sum();
    // The n-th sample moves a mean by 1/n.
    if (sourceSeconds < MIN_ALWAYS_MEASURED_SECONDS
        && forms.listSamples().isEmpty()
        && random.nextDouble() * sampleCount > 2) {
      return List.of();
    }
    var _ = reestimatePlan(plan, costModel, progress);
    return Stream.concat(
            query.getEstimator().getCorrections().listSamples().stream(),
            forms.listSamples().stream())
        .toList();
  }

  @Override
  public synchronized List<Plan> listRivals(
      Plan plan, Stage late, boolean keepsShape, CostModel costModel, ExecutionProgress progress) {
    List<Plan> rivals = new ArrayList<>(forms.listOtherForms(plan, late, costModel, progress));
    Map<Long, Integer> options = optionsByPlan.get(listLogicalKeys(plan));
    if (options != null && !keepsShape) {
      var search = new Search(costModel, progress);
      Candidate running = search.build(options, mapServers(plan, costModel, progress));
      for (Candidate other : search.listReplacements(running, late)) {
        optionsByPlan.putIfAbsent(
            listLogicalKeys(other.plan()), other.decisions().getTakenOptions());
        rivals.add(other.plan());
      }
    }
    return rivals;
  }

  @Override
  public List<UnpushedCondition> listUnpushedConditions() {
    return UnpushedCondition.listConditions(query);
  }

  @Override
  public synchronized void recordRace(Stage loser, double overrunFactor, Plan winner) {
    forms.recordRace(loser, overrunFactor, winner);
  }

  @Override
  public synchronized void recordGuardFailure(long guardId) {
    query.recordGuardFailure(guardId);
    reviewed = null;
    runningOptions = Map.of();
  }

  /** Returns the servers of {@code plan}, and one for each source that it does not read. */
  private Map<String, Site.Server> mapServers(
      Plan plan, CostModel costModel, ExecutionProgress progress) {
    Map<String, Site.Server> servers =
        new ServerSelector(query.listSources(), costModel, progress, () -> 0)
            .chooseInitialServers();
    plan.listServers()
        .forEach(site -> servers.put(site.source(), (Site.Server) site.withGeneration(0)));
    return servers;
  }

  /** Returns what decides how a server finds a statement's rows: its reads and its keys. */
  private static List<Object> classifyAccess(Stage stage) {
    return List.of(
        stage.site().getName(),
        stage.work().expected().pageReads().stream()
            .map(reads -> List.of(reads.table(), reads.access() == PageReads.Access.INDEX))
            .collect(Collectors.toSet()),
        stage.inputs().stream().map(Input::types).toList());
  }

  /** Returns whether a statement that joins tables has far more rows than it was sent for. */
  private static boolean hasJoinWithSurplus(ExecutionProgress progress) {
    return progress.stages().values().stream()
        .anyMatch(each ->
            each.stage().work().expected().pageReads().size() > 1
                && RemainingWork.projectRowCount(each.progress())
                    > MIN_SURPLUS_ROW_COUNT + 3 * each.stage().work().expected().rowCount());
  }

  private static boolean isJavaPartition(Stage stage) {
    return stage.operation() instanceof Operation.Evaluate
        && stage.inputs().stream().anyMatch(input -> input.projection().partitioning() != null);
  }

  private static Set<Long> listLogicalKeys(Plan plan) {
    return plan.stages().stream()
        .map(stage -> stage.work().logicalKey())
        .collect(Collectors.toSet());
  }

  /** One search under fixed conditions. */
  private final class Search {
    private final CostModel costModel;
    private final ExecutionProgress progress;
    private final Observations observations;
    private @Nullable Candidate best;
    private double bestObjective = Double.NaN;
    private Set<Long> endingIds = Set.of();
    private double firstSeconds;
    private double workWeight;

    Search(CostModel costModel, ExecutionProgress progress) {
      this.costModel = costModel;
      this.progress = progress;
      observations = new Observations(progress);
    }

    Candidate build(Map<Long, Integer> pinnedOptions, Map<String, Site.Server> servers) {
      var decisions = new Decisions(pinnedOptions);
      LogicalQuery variant =
          query.hasSourceJoin()
                  && decisions.chooseOption(SOURCE_JOINS_KEY, new double[] {0, Chooser.UNCOSTED})
                      == NO_SOURCE_JOINS
              ? query.withoutSourceJoins()
              : query;
      EmittedPlan emitted =
          new PlanBuilder(variant, costModel, servers, observations, decisions).buildPlan();
      return new Candidate(
          progress.bindPlan(forms.applyForms(emitted, progress)), emitted, decisions, servers);
    }

    /** Returns empty if {@code pinnedOptions} leave a node an operator that only a source has. */
    Optional<Candidate> tryBuild(
        Map<Long, Integer> pinnedOptions, Map<String, Site.Server> servers) {
      try {
        return Optional.of(build(pinnedOptions, servers));
      } catch (QueryException failure) {
        if (failure.getError().sqlState().equals(SqlState.FEATURE_NOT_SUPPORTED)) {
          return Optional.empty();
        }
        throw failure;
      }
    }

    /**
     * Offers the plan that keeps just as many of the first decisions of {@code running} as its
     * started statements need, and takes the cheapest option of each later one.
     */
    void keepFirstDecisions(Candidate running) {
      var options = List.copyOf(running.decisions().getTakenOptions().entrySet());
      int repeatingCount = 0;
      int sufficientCount = options.size();
      Candidate kept = running;
      for (int buildCount = MAX_TRIED_STAGE_COUNT / running.plan().stages().size();
          buildCount > 0 && repeatingCount + 1 < sufficientCount;
          buildCount--) {
        int count = (repeatingCount + sufficientCount) / 2;
        Candidate candidate =
            build(ImmutableMap.copyOf(options.subList(0, count)), running.servers());
        if (repeatsWork(candidate.plan())) {
          repeatingCount = count;
        } else {
          sufficientCount = count;
          kept = candidate;
        }
      }
      offer(kept);
    }

    /** Builds the running plan, and corrects the estimates of all plans by what it has shown. */
    Candidate buildCorrected(Map<Long, Integer> options, Map<String, Site.Server> servers) {
      for (int round = 1; ; round++) {
        Candidate candidate = build(options, servers);
        if (!query
                .getEstimator()
                .applyMeasurements(candidate.emitted().listMeasurements(costModel, observations))
            || round == MAX_CORRECTION_ROUND_COUNT) {
          return candidate;
        }
      }
    }

    /** Keeps {@code candidate} if it is the best so far, and returns whether it is. */
    boolean offer(Candidate candidate) {
      if (best == null) {
        best = candidate;
        endingIds = RemainingWork.findEndingStages(candidate.plan(), progress, costModel);
        return true;
      }
      if (candidate.plan().result().equals(best.plan().result())) {
        return false;
      }
      priceBestPlan();
      Prediction prediction = costModel.predictPlan(candidate.plan(), progress);
      double objective = computeObjective(candidate.plan(), prediction);
      // Two plans of a query err alike in their work, which may be nearly all of the objective.
      if (objective + MIN_GAIN_FRACTION * prediction.seconds() >= bestObjective) {
        return false;
      }
      best = candidate;
      bestObjective = objective;
      return true;
    }

    /** The first plan that is compared with another sets the price of work for all. */
    private void priceBestPlan() {
      if (Double.isNaN(bestObjective)) {
        Plan plan = requireNonNull(best).plan();
        Prediction prediction = costModel.predictPlan(plan, progress);
        firstSeconds = prediction.seconds();
        workWeight =
            Math.min(
                Timeline.WORK_WEIGHT,
                MAX_WORK_PRICE_RATIO * firstSeconds / (1e-9 + sumRemainingWork(plan.stages())));
        bestObjective = computeObjective(plan, prediction);
      }
    }

    void tryAlternatives(Candidate start) {
      double workSeconds = sumRemainingWork(start.plan().stages());

      if (workSeconds < 2 * SECONDS_PER_TRIAL) {
        return;
      }
      priceBestPlan();
      double maxStageCount =
          Math.min(MAX_TRIED_STAGE_COUNT, TRIED_STAGES_PER_SECOND * firstSeconds);
      int trialCount =
          (int)
              Math.min(
                  workSeconds / SECONDS_PER_TRIAL - 1,
                  Math.min(MAX_TRIAL_COUNT, maxStageCount / start.plan().stages().size()));
      Candidate current = start;
      Set<List<Long>> tried = new HashSet<>();
      double maxEstimateCount =
          query.getEstimator().getEstimateCount() + ESTIMATES_PER_SECOND * workSeconds;
      for (int trial = 0;
          trial < trialCount && query.getEstimator().getEstimateCount() < maxEstimateCount;
          trial++) {
        Decisions.Alternative alternative =
            current.decisions().listAlternatives(workSeconds / 20).stream()
                .filter(each -> tried.add(List.of(each.key(), (long) each.option())))
                .findFirst()
                .orElse(null);
        if (alternative == null) {
          return;
        }
        Map<Long, Integer> options = new HashMap<>(current.decisions().getPinnedOptions());
        options.put(alternative.key(), alternative.option());
        Candidate candidate = build(options, current.servers());
        current = offer(candidate) ? candidate : current;
      }
    }

    /** A decision sees only a part of a statement, and so not that it has lost a race. */
    void avoidRefutedStatement() {
      Candidate current = requireNonNull(best);
      forms
          .findRefutedStage(current.plan())
          .filter(stage -> !progress.stages().containsKey(stage.id()))
          .ifPresent(stage -> listReplacements(current, stage).forEach(this::offer));
    }

    /** Returns the plans that change one decision of {@code start}, and have no such access. */
    List<Candidate> listReplacements(Candidate start, Stage statement) {
      List<Object> access = classifyAccess(statement);
      return start.decisions().listOtherOptions().stream()
          .limit(
              Math.min(MAX_REPLACEMENT_COUNT, MAX_TRIED_STAGE_COUNT / start.plan().stages().size()))
          .flatMap(options -> tryBuild(options, start.servers()).stream())
          .filter(other ->
              other.plan().stages().stream()
                  .noneMatch(stage ->
                      stage.work().logicalKey() == statement.work().logicalKey()
                          || classifyAccess(stage).equals(access)))
          .toList();
    }

    private double sumRemainingWork(List<Stage> stages) {
      Multiset<List<Object>> partitions = HashMultiset.create();
      stages.stream()
          .filter(PlanSearch::isJavaPartition)
          .forEach(each -> partitions.add(List.of(each.work().logicalKey(), each.site())));
      double seconds = 0;
      for (Stage stage : stages) {
        // The partitions of a Java operator at one node share its cores for the same seconds.
        double timeWeight =
            Timeline.weighSiteTime(costModel, stage.site())
                / Math.max(1, partitions.count(List.of(stage.work().logicalKey(), stage.site())));
        Work work = stage.work().expected();
        seconds +=
            (timeWeight * work.cpuSeconds()
                    + WorkFormulas.estimateTransferSeconds(work.byteCount()))
                * observations.getRemainingFraction(stage.work().logicalKey());
      }
      return seconds;
    }

    private double computeObjective(Plan plan, Prediction prediction) {
      double seconds =
          prediction.objectiveSeconds()
              + workWeight * sumRemainingWork(plan.stages())
              + STAGE_SECONDS * plan.stages().size()
              + SpoolDemand.computePenaltySeconds(costModel, plan);
      return repeatsWork(plan) ? seconds + Chooser.UNCOSTED : seconds;
    }

    boolean repeatsWork(Plan plan) {
      return progress.repeatsFinishedWork(plan, endingIds) || progress.restartsStatement(plan);
    }
  }
}
