package io.crosswind.planner.physical;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.cardinality.Estimate;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Engine;
import io.crosswind.planner.dataflow.Fragment;
import io.crosswind.planner.dataflow.FragmentInput;
import io.crosswind.planner.dataflow.FragmentInputAnalysis;
import io.crosswind.planner.dataflow.Placement;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.dataflow.Task;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.request.Rewrite;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * Rewrites a finished plan so that a statement gets its keys by the shortest path. See
 * journal/planner-key-forwarding.md.
 *
 * <ul>
 *   <li>A small deterministic stage between two statements is <b>replicated</b> in each region that
 *       needs its rows, so keys pass from gateway to gateway. Each replica has the original's rows.
 *   <li>A lookup of one key in many partitions forwards its <b>first row</b> without waiting for
 *       the other partitions. A guard withholds the result until they have all ended, and fails if
 *       one of them had a further row. If it passes, the first row was the whole dataset.
 * </ul>
 */
final class KeyForwarder {
  /** Each replica receives up to this much input. */
  private static final double MAX_REPLICATED_INPUT_BYTES = JoinPlacer.MAX_GATHERED_BYTES;

  /** The guard withholds the whole result, so a larger one would no longer be streamed. */
  private static final double MAX_GUARDED_RESULT_BYTES = 1e6;

  /** Earlier queries of the shape raise the estimate above this if the key is not unique. */
  private static final double MAX_SINGLE_ROW_ESTIMATE = 1.2;

  /** If all partitions answer within this time of each other, the first row gains too little. */
  private static final double MIN_ARRIVAL_SPREAD_SECONDS = 0.01;

  private static final String REPLICA = "replica";
  private static final String SURPLUS = "surplus";

  private final PlanBuilder builder;
  private final Dataflow dataflow;
  private final SingleRows singleRows;
  private final Replication replication;
  private final long guardId;

  /** Each after its inputs. */
  private final TreeSet<Dataset> datasets = new TreeSet<>(comparingInt(Dataset::getSequenceNumber));

  private final Set<Dataset> replicableStages = new HashSet<>();
  private final Set<Dataset> singleRowLookups = new HashSet<>();

  /** For each dataset that gets replicas, their nodes by region. */
  private final Map<Dataset, Map<String, String>> replicaNodes = new HashMap<>();

  /** The members of {@code singleRowLookups} whose first row is forwarded. */
  private final Set<Dataset> guardedLookups = new HashSet<>();

  private final Map<Dataset, Dataset> rewrittenDatasets = new HashMap<>();
  private final Map<Dataset, Dataset> replicas = new HashMap<>();

  KeyForwarder(PlanBuilder builder) {
    this.builder = builder;
    dataflow = builder.dataflow;
    singleRows = new SingleRows(builder.query.request.catalog());
    replication = new Replication(builder.query);
    guardId = builder.query.getKey(builder.query.root, "first rows");
  }

  /** Returns a dataset with the rows of {@code result}. */
  Dataset forwardKeys(Dataset result) {
    if (!builder.query.isEnabled(Rewrite.KEY_FORWARDING)
        || !builder.query.isEnabled(Rewrite.JAVA_OPERATORS)) {
      return result;
    }
    datasets.add(result);
    for (Dataset dataset = result; dataset != null; dataset = datasets.lower(dataset)) {
      listInputs(dataset).forEach(input -> datasets.add(input.producer()));
    }
    // A stage may raise a data error on the rows of a part of its keys, before the guard fails.
    boolean canGuard =
        builder.query.allowsEarlyErrors()
            && builder.query.countGuardFailures(guardId) == 0
            && result.getEstimate().getByteCount() <= MAX_GUARDED_RESULT_BYTES;
    for (Dataset dataset : datasets) {
      if (canGuard && chooseFirstRow(dataset)) {
        singleRowLookups.add(dataset);
      } else if (chooseReplication(dataset)) {
        replicableStages.add(dataset);
      }
    }
    datasets.descendingSet().forEach(this::placeInputReplicas);
    if (replicaNodes.isEmpty()) {
      return result;
    }
    List<Dataset> witnesses = new ArrayList<>();
    for (Dataset dataset : datasets) {
      rewrittenDatasets.put(dataset, rewriteDataset(dataset));
      if (replicaNodes.containsKey(dataset)) {
        replicas.put(dataset, createReplicas(dataset));
      }
      if (guardedLookups.contains(dataset)) {
        witnesses.add(createSurplus(dataset));
      }
    }
    Dataset rewritten = getRewritten(result);
    return witnesses.isEmpty()
        ? rewritten
        : builder.guards.requireAllEmpty(guardId, rewritten, witnesses);
  }

  private boolean chooseFirstRow(Dataset dataset) {
    if (dataset.countParts() == 1 || !singleRows.isLikelySingleRow(dataset)) {
      return false;
    }
    String coordinator = builder.costModel.getCoordinatorNode();
    DoubleSummaryStatistics arrivalSeconds =
        dataset.listPlacements().stream()
            .mapToDouble(each ->
                2 * builder.costModel.predictTransferSeconds(coordinator, each.node(), 0)
                    + builder.costModel.predictStageSeconds(each.site(), new Work(0, 0, 0), 0))
            .summaryStatistics();
    return builder.chooseFlag(
        deriveKey(dataset, SURPLUS),
        dataset.rowCount() <= MAX_SINGLE_ROW_ESTIMATE
            && arrivalSeconds.getMax() - arrivalSeconds.getMin() >= MIN_ARRIVAL_SPREAD_SECONDS);
  }

  private boolean chooseReplication(Dataset dataset) {
    if (dataset.countParts() > dataset.getFragments().size()
        || !dataset.getFragments().stream().allMatch(replication::canReplicate)) {
      return false;
    }
    List<FragmentInput> inputs = listInputs(dataset);
    return inputs.stream().anyMatch(input -> isSoonerByReplica(input, getRegion(dataset)))
        && builder.chooseFlag(
            deriveKey(dataset, REPLICA),
            inputs.stream().mapToDouble(FragmentInput::countBytes).sum()
                <= MAX_REPLICATED_INPUT_BYTES);
  }

  /** Returns false if the rows of {@code input} all come from {@code region} in any case. */
  private boolean isSoonerByReplica(FragmentInput input, String region) {
    return singleRowLookups.contains(input.producer())
        || replicableStages.contains(input.producer())
        || input.producer().listPlacements().stream()
            .anyMatch(each -> !builder.costModel.getRegion(each.node()).equals(region));
  }

  /** The consumers of {@code dataset} have been visited, so its own replicas are known. */
  private void placeInputReplicas(Dataset dataset) {
    for (Fragment fragment : dataset.getFragments()) {
      if (fragment.engine() == Engine.SOURCE) {
        List<String> nodes = fragment.placements().stream().map(Placement::node).toList();
        fragment.fragmentInputs().stream()
            .filter(input -> input.routing() == Routing.ALL)
            .forEach(input -> requestReplicas(input.producer(), nodes));
      }
    }
    List<String> nodes = new ArrayList<>(replicaNodes.getOrDefault(dataset, Map.of()).values());
    if (guardedLookups.contains(dataset)) {
      nodes.add(builder.costModel.getCoordinatorNode());
      listRequiredKeys(dataset).forEach(input -> requestReplicas(input.producer(), nodes));
    } else if (!nodes.isEmpty()) {
      for (Fragment fragment : dataset.getFragments()) {
        for (FragmentInput input : fragment.fragmentInputs()) {
          if (isFirstRowInlined(fragment, input)) {
            guardedLookups.add(input.producer());
          } else {
            requestReplicas(input.producer(), nodes);
          }
        }
      }
    }
  }

  private void requestReplicas(Dataset dataset, List<String> nodes) {
    if (singleRowLookups.contains(dataset)) {
      guardedLookups.add(dataset);
    } else if (!replicableStages.contains(dataset)
        || (nodes.stream().map(builder.costModel::getRegion).allMatch(getRegion(dataset)::equals)
            && !readsSingleRowLookup(dataset))) {
      return;
    }
    Map<String, String> nodesByRegion = replicaNodes.computeIfAbsent(dataset, _ -> new TreeMap<>());
    nodes.forEach(node -> nodesByRegion.putIfAbsent(builder.costModel.getRegion(node), node));
  }

  private boolean readsSingleRowLookup(Dataset dataset) {
    Set<Dataset> upstream = new HashSet<>(Set.of(dataset));
    for (Dataset each : datasets.headSet(dataset, true).descendingSet()) {
      if (upstream.contains(each) && replicableStages.contains(each)) {
        listInputs(each).forEach(input -> upstream.add(input.producer()));
      }
    }
    return upstream.stream().anyMatch(singleRowLookups::contains);
  }

  /** A replica takes the first row itself, which saves a stage. */
  private boolean isFirstRowInlined(Fragment consumer, FragmentInput input) {
    return singleRowLookups.contains(input.producer())
        && consumer.task() instanceof Task.Evaluation task
        && task.engine() == Engine.JAVA;
  }

  /** Returns {@code dataset} with its statements reading replicas. */
  private Dataset rewriteDataset(Dataset dataset) {
    if (listInputs(dataset).isEmpty()) {
      return dataset;
    }
    List<Fragment> fragments = new ArrayList<>();
    boolean isReplicated = replicableStages.contains(dataset) && replicaNodes.containsKey(dataset);
    for (Fragment fragment : dataset.getFragments()) {
      fragments.add(
          fragment.withTask(
              isReplicated ? replication.breakTies(fragment.task()) : fragment.task(),
              fragment.fragmentInputs().stream()
                  .map(input ->
                      fragment.engine() == Engine.SOURCE && input.routing() == Routing.ALL
                          ? readNearest(input)
                          : input.withProducer(getRewritten(input.producer()), input.routing()))
                  .toList()));
    }
    return dataflow.createDataset(fragments, dataset.getEstimate(), dataset.getProperties());
  }

  /** Returns an input of all rows, from a replica if there are any. */
  private FragmentInput readNearest(FragmentInput input) {
    Dataset replica = replicas.get(input.producer());
    return replica == null
        ? input.withProducer(getRewritten(input.producer()), Routing.ALL)
        : input.withProducer(replica, Routing.REPLICA);
  }

  private Dataset createReplicas(Dataset dataset) {
    List<Placement> placements =
        requireNonNull(replicaNodes.get(dataset)).values().stream()
            .map(node -> Placement.ofNode(node, 1))
            .toList();
    if (singleRowLookups.contains(dataset)) {
      return limitLookup(
          dataset, RowGoalPlanner::takeFirstRow, placements, dataset.rowCount(), REPLICA);
    }
    List<Fragment> fragments =
        dataset.getFragments().stream().map(each -> replicateFragment(each, placements)).toList();
    return dataflow.createDataset(fragments, dataset.getEstimate(), Dataset.Properties.NONE);
  }

  private Fragment replicateFragment(Fragment fragment, List<Placement> placements) {
    List<FragmentInput> inputs = new ArrayList<>();
    Set<Integer> inlinedIds = new HashSet<>();
    for (FragmentInput input : fragment.fragmentInputs()) {
      if (isFirstRowInlined(fragment, input) && !replicas.containsKey(input.producer())) {
        inlinedIds.add(input.id());
      }
      inputs.add(readNearest(input));
    }
    Task task = replication.breakTies(fragment.task());
    if (task instanceof Task.Evaluation(var engine, var relation, var scans)) {
      UnaryOperator<Relation> limitInput =
          operator ->
              operator instanceof Relation.Input input && inlinedIds.contains(input.index())
                  ? RowGoalPlanner.takeFirstRow(input)
                  : operator;
      task = new Task.Evaluation(engine, Relations.rewrite(relation, limitInput), scans);
    }
    return createFragment(
        task,
        inputs,
        placements,
        fragment.estimate(),
        Fingerprints.mix(fragment.logicalKey(), REPLICA.hashCode()));
  }

  /** Returns, at the coordinator, the rows of {@code lookup} after its first. */
  private Dataset createSurplus(Dataset lookup) {
    return limitLookup(
        lookup,
        rows -> new Limit(rows, List.of(), Constant.ofBigint(1), Limit.NO_COUNT, false),
        dataflow.placeAtCoordinator(),
        0,
        SURPLUS);
  }

  /**
   * Returns {@code limiter} applied to the rows of {@code lookup}, at {@code placements}. If the
   * lookup's keys are empty, it ends a hop before the lookup's streams do.
   */
  private Dataset limitLookup(
      Dataset lookup,
      UnaryOperator<Relation> limiter,
      List<Placement> placements,
      double rowCount,
      String purpose) {
    FragmentInput rows = dataflow.createFragmentInput(getRewritten(lookup), Routing.ALL);
    List<FragmentInput> inputs = new ArrayList<>(List.of(rows));
    listRequiredKeys(lookup).forEach(keys -> inputs.add(readNearest(keys).toPrerequisite()));
    return dataflow.createDataset(
        createFragment(
            new Task.Evaluation(Engine.JAVA, limiter.apply(rows.toRelation()), List.of()),
            inputs,
            placements,
            lookup.getEstimate().withCost(Cost.ZERO).withRowCount(rowCount),
            deriveKey(lookup, purpose)),
        Dataset.Properties.NONE);
  }

  private static List<FragmentInput> listRequiredKeys(Dataset lookup) {
    Fragment fragment = getFragment(lookup);
    Set<Integer> requiredIds =
        FragmentInputAnalysis.listRequiredInputs(((Task.Evaluation) fragment.task()).relation());
    return fragment.fragmentInputs().stream()
        .filter(input -> input.isKeySet() && requiredIds.contains(input.id()))
        .toList();
  }

  private static Fragment createFragment(
      Task task,
      List<FragmentInput> inputs,
      List<Placement> placements,
      Estimate estimate,
      long key) {
    return new Fragment(
        task, inputs, placements, estimate, estimate.rowCount(), Fragment.UNLEARNED_SHAPE, key);
  }

  private Dataset getRewritten(Dataset dataset) {
    return requireNonNull(rewrittenDatasets.get(dataset));
  }

  private String getRegion(Dataset dataset) {
    return builder.costModel.getRegion(dataset.listPlacements().getFirst().node());
  }

  private static Fragment getFragment(Dataset dataset) {
    return dataset.getFragments().getFirst();
  }

  private static List<FragmentInput> listInputs(Dataset dataset) {
    return dataset.getFragments().stream().flatMap(each -> each.fragmentInputs().stream()).toList();
  }

  private static long deriveKey(Dataset dataset, String purpose) {
    return Fingerprints.mix(dataset.getLogicalKey(), purpose.hashCode());
  }
}
