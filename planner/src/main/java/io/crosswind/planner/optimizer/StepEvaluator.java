package io.crosswind.planner.optimizer;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.emission.OperatorPipeline;
import io.crosswind.planner.optimizer.emission.PlanEmitter;
import io.crosswind.planner.optimizer.fragment.Decomposition;
import io.crosswind.planner.optimizer.fragment.Fragment;
import io.crosswind.planner.optimizer.step.FragmentGraph;
import io.crosswind.planner.optimizer.step.GatewayFilter;
import io.crosswind.planner.optimizer.step.Observations;
import io.crosswind.planner.optimizer.step.PartitionSelector;
import io.crosswind.planner.optimizer.step.PartitionSkew;
import io.crosswind.planner.optimizer.step.QueryEstimator;
import io.crosswind.planner.optimizer.step.RowEstimate;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.optimizer.step.StepInputs;
import io.crosswind.planner.optimizer.step.TableModel;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.sql.Expressions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Predicts candidate plans quickly, for one choice of servers. It treats the partitions behind one
 * gateway as their slowest member, so its time grows with regions, and it caches each step, so a
 * change to one reduction recomputes only the steps that depend on it.
 */
final class StepEvaluator {
  /** How much a second of a server's time counts, because it delays other queries. */
  private static final double WORK_WEIGHT = 0.25;

  /** Prefers steps that finish early, which also leads the search off a plateau. */
  private static final double SLACK_WEIGHT = 0.003;

  /** A node stage with less input than this runs at the coordinator. */
  private static final double MIN_REMOTE_STAGE_BYTES = 200_000;

  /**
   * A source holds array parameters in memory. This many bytes cost a second, and twice as many
   * eight.
   */
  private static final double COSTLY_PARAMETER_BYTES = 16e6;

  private static final double MAX_RATIO_AFTER_SURPLUS = 5;
  private static final double MIN_INHERITED_TIME_RATIO = 3;

  /** A source step that is shorter than this cannot repay the stages of a gateway filter. */
  private static final double MIN_GATEWAY_FILTER_SECONDS = 0.005;

  final Map<String, Site.Server> servers;

  private final QueryContext context;
  private final QueryEstimator estimator;
  private final CostModel costModel;
  private final ServerGroups serverGroups;
  private final StepTransfers transfers;
  final Observations observations;
  private final @Nullable RandomGenerator siteRandom;
  private final Map<Long, Step> steps = new HashMap<>();

  /** {@code siteRandom} places each node stage on a random node unless it is null. */
  StepEvaluator(
      QueryContext context,
      QueryEstimator estimator,
      CostModel costModel,
      Observations observations,
      Map<String, Site.Server> servers,
      @Nullable RandomGenerator siteRandom) {
    this.context = context;
    this.estimator = estimator;
    this.costModel = costModel;
    this.observations = observations;
    this.servers = servers;
    this.serverGroups = new ServerGroups(costModel, servers);
    this.transfers = new StepTransfers(costModel);
    this.siteRandom = siteRandom;
  }

  String getCoordinatorNode() {
    return costModel.getCoordinatorNode();
  }

  /** Returns the step of each fragment; {@code reducers} has a bit mask for each and no cycle. */
  Step[] evaluateSteps(FragmentGraph graph, long[] reducers) {
    Step[] result = new Step[reducers.length];
    for (int id = 0; id < result.length; id++) {
      evaluateStep(graph, id, reducers, result);
    }
    return result;
  }

  /** Returns the time until the result is at the coordinator, plus the cost to other queries. */
  double computeObjective(Step[] planSteps) {
    Step root = planSteps[planSteps.length - 1];
    double objective =
        transfers.predictArrival(root, root.getByteCount(), costModel.getCoordinatorNode());
    for (Step step : planSteps) {
      objective += step.costSeconds();
    }
    return objective;
  }

  private Step evaluateStep(FragmentGraph graph, int id, long[] reducers, Step[] result) {
    if (result[id] != null) {
      return result[id];
    }
    FragmentGraph.Vertex vertex = graph.vertices.get(id);
    for (int inputId : vertex.fragment().inputIds()) {
      evaluateStep(graph, inputId, reducers, result);
    }
    for (long mask = reducers[id]; mask != 0; mask &= mask - 1) {
      evaluateStep(graph, Long.numberOfTrailingZeros(mask), reducers, result);
    }
    result[id] = getStep(graph, vertex, reducers[id], result);
    return result[id];
  }

  /** {@code known} has the steps of the fragment's inputs and of its {@code reducers}. */
  private Step getStep(
      FragmentGraph graph, FragmentGraph.Vertex vertex, long reducers, Step[] known) {
    long key = vertex.textHash();
    for (int inputId : vertex.fragment().inputIds()) {
      key = FragmentGraph.mixHashes(key, known[inputId].key());
    }
    long keysHash = 0;
    for (long mask = reducers; mask != 0; mask &= mask - 1) {
      keysHash += known[Long.numberOfTrailingZeros(mask)].key();
    }
    key = FragmentGraph.mixHashes(key, keysHash);
    // A cached step of another graph has the same rows but numbers its inputs differently.
    long cacheKey = FragmentGraph.mixHashes(key, System.identityHashCode(vertex));
    Step step = steps.get(cacheKey);
    if (step == null) {
      step =
          chooseFilterSite(graph, createStep(graph, vertex, key, reducers, known), reducers, known);
      steps.put(cacheKey, step);
    }
    return step;
  }

  /** Returns {@code step}, or a cheaper one whose largest key set the gateways apply. */
  private Step chooseFilterSite(FragmentGraph graph, Step step, long reducers, Step[] known) {
    boolean isWorthTrying =
        reducers != 0
            && (siteRandom != null
                || (step.expected().idleSeconds() > MIN_GATEWAY_FILTER_SECONDS
                    && PartitionSelector.findSelectiveFilter(step) == null));
    GatewayFilter exact =
        isWorthTrying ? GatewayFilter.findFilter(context, step).orElse(null) : null;
    if (exact == null) {
      return step;
    }
    int reducerId = graph.getKeyColumn(exact.getFirstKeySourceId()).fragmentId();
    Step scan = getStep(graph, step.vertex(), reducers & ~(1L << reducerId), known);
    Map<Integer, Step.Keys> keys = new LinkedHashMap<>(step.keys());
    keys.keySet()
        .removeIf(id ->
            graph.getKeyColumn(id).fragmentId() == reducerId
                && !exact.columnsByKeySource().containsKey(id));
    RowEstimate estimate =
        estimator.estimateQuery(
            step.getFragment().body(), new StepInputs(context, step.inputs(), keys), 1);
    List<Step> options =
        List.of(
            step,
            createFilterStep(step, keys, estimate, new Step.Filtering(scan, exact)),
            createFilterStep(step, keys, estimate, new Step.Filtering(scan, exact.asBloom())));
    return siteRandom != null
        ? options.get(siteRandom.nextInt(options.size()))
        : Collections.min(
            options,
            Comparator.comparingDouble(each -> each.getFinishSeconds() + each.costSeconds()));
  }

  /** {@code exactRows} is the estimate for one partition after all of {@code keys}. */
  private Step createFilterStep(
      Step step, Map<Integer, Step.Keys> keys, RowEstimate exactRows, Step.Filtering filtering) {
    GatewayFilter filter = filtering.filter();
    Work scanned = filtering.scan().prior();
    double falseRowCount = filter.computeFalsePositiveRate(step) * scanned.rowCount();
    RowEstimate rows = exactRows.scaleRows(1 + falseRowCount / exactRows.rowCount());
    Work prior =
        new Work(
            rows.rowCount(),
            rows.rowCount() * rows.getRowWidth(),
            WorkFormulas.estimateOperatorSeconds(
                filter.isBloom() ? 0 : filter.countKeys(step),
                scanned.rowCount(),
                rows.rowCount(),
                rows.columns().size()));
    int variant = filter.isBloom() ? 2 : 1;
    return placeAtGateways(
        correctWork(
            new Step(
                FragmentGraph.mixHashes(step.key() + variant, filtering.scan().key()),
                FragmentGraph.mixHashes(step.shape() + variant, filtering.scan().shape()),
                step.vertex(),
                step.inputs(),
                keys,
                rows,
                prior,
                prior,
                List.of(),
                0,
                filtering),
            prior),
        filtering);
  }

  private Step placeAtGateways(Step step, Step.Filtering filtering) {
    GatewayFilter filter = filtering.filter();
    Step keyStep = filter.getKeyStep(step);
    double keyByteCount = filter.computeSentByteCount(step);
    double buildSeconds =
        filter.isBloom()
            ? WorkFormulas.STATEMENT_SECONDS
                + WorkFormulas.estimateOperatorSeconds(0, keyStep.rows().rowCount(), 0, 0)
            : 0;
    double costSeconds = filtering.scan().costSeconds() + WORK_WEIGHT * buildSeconds;
    List<Step.Location> locations = new ArrayList<>();
    for (Step.Location scanned : filtering.scan().locations()) {
      Site site = new Site.Node(scanned.node(), 0);
      List<DispatchedStage> dispatched = observations.listStages(step.key(), site);
      double runSeconds =
          WorkFormulas.STATEMENT_SECONDS + costModel.predictStageSeconds(site, step.expected(), 0);
      double remaining = observations.getRemainingFraction(step.key(), site);
      double startSeconds =
          Math.max(
              scanned.finishSeconds(),
              buildSeconds + transfers.predictArrival(keyStep, keyByteCount, scanned.node()));
      locations.add(
          new Step.Location(
              scanned.node(),
              scanned.share(),
              scanned.nodeShare(),
              remaining == 0 ? 0 : startSeconds + remaining * runSeconds,
              Observations.listDeliveredNodes(dispatched)));
      costSeconds +=
          remaining
              * (transfers.computeLinkCost(keyStep, keyByteCount, scanned.node())
                  + WORK_WEIGHT * runSeconds);
    }
    return finishStep(step, locations, costSeconds);
  }

  private Step createStep(
      FragmentGraph graph, FragmentGraph.Vertex vertex, long key, long reducers, Step[] known) {
    Fragment fragment = vertex.fragment();
    // The errors of the statistics differ between frequent and rare values.
    long shape =
        vertex.findSkew() == null ? vertex.shape() : PartitionSkew.deriveShape(vertex.shape());
    Map<Integer, Step> inputs = new LinkedHashMap<>();
    double inputSeconds = 0;
    for (int inputId : fragment.inputIds()) {
      Step input = known[inputId];
      inputs.put(inputId, input);
      shape = FragmentGraph.mixHashes(shape, input.vertex().shape());
      inputSeconds +=
          WorkFormulas.estimateInputSeconds(input.rows().rowCount(), input.rows().columns().size());
    }
    Map<Integer, Step.Keys> keys = new LinkedHashMap<>();
    for (int keySourceId : vertex.keySourceIds()) {
      Decomposition.KeyColumn column = graph.getKeyColumn(keySourceId);
      if ((reducers & (1L << column.fragmentId())) != 0) {
        keys.put(keySourceId, new Step.Keys(known[column.fragmentId()], column.columnIndex()));
        shape = FragmentGraph.mixHashes(shape, known[column.fragmentId()].shape());
      }
    }
    var stepInputs = new StepInputs(context, inputs, keys);
    RowEstimate estimate = estimator.estimateQuery(fragment.body(), stepInputs, 1);
    double seconds =
        PlanEmitter.isPassThrough(context, fragment)
            ? 0
            : WorkFormulas.STATEMENT_SECONDS
                + inputSeconds
                + estimate.seconds()
                + WorkFormulas.estimateOutputSeconds(
                    estimate.rowCount(), estimate.columns().size());
    Work prior =
        new Work(
            estimate.rowCount(),
            estimate.rowCount() * estimate.getRowWidth(),
            seconds,
            List.copyOf(stepInputs.pageReads()));
    Step step =
        new Step(key, shape, vertex, inputs, keys, estimate, prior, prior, List.of(), 0, null);
    if (fragment.isAtSources()) {
      Work learned = costModel.correctWork(shape, prior);
      if (reducers != 0 && learned.equals(prior)) {
        learned = inheritTimeRatio(prior, getStep(graph, vertex, 0, known));
      }
      return placeAtSources(correctWork(step, prior, learned));
    }
    OperatorPipeline pipeline = OperatorPipeline.findPipeline(context, step).orElse(null);
    if (pipeline == null || seconds == 0) {
      return placeAtNode(correctWork(step, prior), 0);
    }
    // The step's own work is what is left for PostgreSQL, which the work model observes.
    double residualSeconds =
        Math.max(
            WorkFormulas.STATEMENT_SECONDS,
            seconds - pipeline.savedSeconds() - pipeline.getOperatorSeconds());
    return placeAtNode(
        correctWork(step, new Work(prior.rowCount(), prior.byteCount(), residualSeconds)),
        pipeline.getOperatorSeconds());
  }

  /**
   * Gives a reduced step that has never run the excess time that is known for {@code unreduced}. A
   * costly filter is in both, and the untried one would otherwise always look faster.
   */
  private Work inheritTimeRatio(Work prior, Step unreduced) {
    double ratio =
        costModel.correctWork(unreduced.shape(), unreduced.prior()).idleSeconds()
            / unreduced.prior().idleSeconds();
    return ratio > MIN_INHERITED_TIME_RATIO
        ? new Work(prior.rowCount(), prior.byteCount(), prior.idleSeconds() * ratio)
        : prior;
  }

  private Step correctWork(Step step, Work prior) {
    return correctWork(step, prior, costModel.correctWork(step.shape(), prior));
  }

  /**
   * A shape that has met an input's surplus before has learned it as a correction of its own. Once
   * this query has seen that surplus, {@code prior} includes it, and it must not count twice.
   */
  private Work limitCorrection(Step step, Work prior, Work learned) {
    if (learned.idleSeconds() <= MAX_RATIO_AFTER_SURPLUS * prior.idleSeconds()
        || Stream.concat(
                step.inputs().values().stream(), step.keys().values().stream().map(Step.Keys::step))
            .noneMatch(input ->
                input.expected().rowCount()
                    > MAX_RATIO_AFTER_SURPLUS
                        * costModel.correctWork(input.shape(), input.prior()).rowCount())) {
      return learned;
    }
    return new Work(
        prior.rowCount(), prior.byteCount(), MAX_RATIO_AFTER_SURPLUS * prior.idleSeconds());
  }

  /** Applies what earlier queries and the finished stages of this one have shown. */
  private Step correctWork(Step step, Work prior, Work modelled) {
    Work learned = limitCorrection(step, prior, modelled);
    double learnedRowCount = Math.max(0.01, learned.rowCount());
    double rowRatio =
        observations.findRowRatio(
            step,
            prior.rowCount() * getPartitionFactor(step.vertex()),
            learnedRowCount / prior.rowCount());
    double rowCount = prior.rowCount() * rowRatio;
    // Rows beyond the learned count explain some of the time, which other steps need not inherit.
    double surplusSeconds =
        step.getFragment().isAtSources()
            ? WorkFormulas.estimateOutputSeconds(
                Math.max(0, rowCount - learnedRowCount), step.rows().columns().size())
            : 0;
    return step.withWork(
        step.rows().scaleRows(rowRatio * getPartitionFactor(step.vertex())),
        prior,
        new Work(
            rowCount,
            learned.byteCount() * rowCount / learnedRowCount,
            observations.findIdleSeconds(
                step, prior.idleSeconds() + surplusSeconds, learned.idleSeconds() + surplusSeconds),
            prior.pageReads()));
  }

  private static double getPartitionFactor(FragmentGraph.Vertex vertex) {
    TableModel table = vertex.largestTable();
    if (table == null) {
      return 1;
    }
    return Math.min(
        table.skew == null ? table.partitionFactor : table.skew.sumShares(),
        vertex.fragment().sources().size());
  }

  private Step placeAtSources(Step step) {
    List<Step.Location> locations = new ArrayList<>();
    double costSeconds = 0;
    for (ServerGroups.Group group : serverGroups.listGroups(step.vertex())) {
      Placement placement =
          predictPlacement(step, group.slowestServer(), group.share(), group.nodeShare(), 0);
      locations.add(placement.location());
      costSeconds +=
          placement.transferCost()
              + placement.workCost() * group.share() * getPartitionFactor(step.vertex());
    }
    double parameterBytes =
        step.inputs().values().stream().mapToDouble(Step::getByteCount).sum()
            + step.listSentKeys().stream().mapToDouble(Step.Keys::getByteCount).sum();
    return finishStep(
        step, locations, costSeconds + Math.pow(parameterBytes / COSTLY_PARAMETER_BYTES, 3));
  }

  private Step placeAtNode(Step step, double operatorSeconds) {
    String coordinator = costModel.getCoordinatorNode();
    Step largest =
        Collections.max(
            Expressions.concat(List.copyOf(step.inputs().values()), List.of(step)),
            Comparator.comparingDouble(Step::getByteCount));
    Set<String> nodes = new LinkedHashSet<>(List.of(coordinator));
    if (isMovable(step) && siteRandom != null) {
      nodes = Set.of(costModel.listNodes().get(siteRandom.nextInt(costModel.listNodes().size())));
    } else if (isMovable(step) && largest.getByteCount() > MIN_REMOTE_STAGE_BYTES) {
      for (Step.Location location : largest.locations()) {
        nodes.add(location.node());
      }
    }
    Placement best = null;
    double bestScore = 0;
    for (String node : nodes) {
      Placement placement = predictPlacement(step, new Site.Node(node, 0), 1, 1, operatorSeconds);
      double score =
          placement.location().finishSeconds()
              + placement.transferCost()
              + costModel.predictTransferSeconds(node, coordinator, step.getByteCount());
      if (best == null || score < bestScore) {
        best = placement;
        bestScore = score;
      }
    }
    Objects.requireNonNull(best);
    return finishStep(step, List.of(best.location()), best.transferCost() + best.workCost());
  }

  /** A stage that describes its session or server runs where the client is connected. */
  private boolean isMovable(Step step) {
    return !context.dependsOnNode() && !PlanEmitter.isPassThrough(context, step.getFragment());
  }

  private static Step finishStep(Step step, List<Step.Location> locations, double costSeconds) {
    double finishSeconds =
        locations.stream().mapToDouble(Step.Location::finishSeconds).max().orElse(0);
    return step.withLocations(locations, costSeconds + SLACK_WEIGHT * finishSeconds);
  }

  private record Placement(Step.Location location, double transferCost, double workCost) {}

  private Placement predictPlacement(
      Step step, Site site, double share, double nodeShare, double operatorSeconds) {
    String node = site.node();
    double serverCount = share * getPartitionFactor(step.vertex());
    List<DispatchedStage> dispatched = observations.listStages(step.key(), site);
    double startSeconds =
        dispatched.isEmpty()
            ? costModel.predictTransferSeconds(
                costModel.getCoordinatorNode(), node, StepTransfers.MESSAGE_BYTES)
            : 0;
    double inputByteCount = 0;
    double linkCost = 0;
    for (Step input : step.inputs().values()) {
      startSeconds =
          Math.max(startSeconds, transfers.predictArrival(input, input.getByteCount(), node));
      linkCost += transfers.computeLinkCost(input, input.getByteCount(), node);
      inputByteCount += input.getByteCount();
    }
    for (Step.Keys keys : step.listSentKeys()) {
      startSeconds =
          Math.max(startSeconds, transfers.predictArrival(keys.step(), keys.getByteCount(), node));
      linkCost += transfers.computeLinkCost(keys.step(), keys.getByteCount(), node);
      inputByteCount += keys.getByteCount();
    }
    double runSeconds =
        step.prior().idleSeconds() == 0
            ? 0
            : operatorSeconds
                + costModel.predictStageSeconds(site, step.expected(), inputByteCount);
    if (site instanceof Site.Server
        && inputByteCount + step.expected().byteCount() > StepTransfers.MESSAGE_BYTES) {
      // The path from a gateway to its servers may be a WAN link too.
      Work withoutRows = new Work(0, 0, step.expected().idleSeconds(), step.expected().pageReads());
      linkCost +=
          StepTransfers.LINK_WEIGHT
              * serverCount
              * Math.max(0, runSeconds - costModel.predictStageSeconds(site, withoutRows, 0));
    }
    double remaining = runSeconds == 0 ? 1 : observations.getRemainingFraction(step.key(), site);
    double finishSeconds = remaining == 0 ? 0 : startSeconds + remaining * runSeconds;
    return new Placement(
        new Step.Location(
            node, share, nodeShare, finishSeconds, Observations.listDeliveredNodes(dispatched)),
        remaining * linkCost,
        WORK_WEIGHT * remaining * step.expected().idleSeconds());
  }
}
