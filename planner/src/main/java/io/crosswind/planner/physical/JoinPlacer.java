package io.crosswind.planner.physical;

import static java.util.Comparator.comparingDouble;

import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.ArrayComparison;
import io.crosswind.planner.algebra.Scalar.InputArray;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cardinality.Cost;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.Engine;
import io.crosswind.planner.dataflow.Fragment;
import io.crosswind.planner.dataflow.FragmentInput;
import io.crosswind.planner.dataflow.Placement;
import io.crosswind.planner.dataflow.Routing;
import io.crosswind.planner.dataflow.Task;
import io.crosswind.planner.dataflow.Timeline;
import io.crosswind.planner.dialect.Dialect.ParameterUse;
import io.crosswind.planner.plan.JoinKeys;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.request.ForcedMechanism;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.transfer.KeyFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses where the join of two datasets runs, and which rows move there. */
final class JoinPlacer {
  /** Below this, moving everything to one node costs less than any further stage. */
  static final double MAX_GATHERED_BYTES = 100e3;

  private static final int GATHER_OPTION_COUNT = 3;

  /** Reducing fewer rows takes about a millisecond anywhere. */
  private static final double MIN_REDUCED_ROW_COUNT = 10_000;

  /** A source compares this many pairs of rows in about a second. */
  private static final double MAX_SHIPPED_PAIR_COUNT = 1e7;

  /** A smaller join ends before a difference between its nodes matters. */
  private static final double MIN_WEIGHTED_ROW_COUNT = 10e6;

  /** A result whose first rows come at once may take this much longer to its last row. */
  private static final double MAX_STREAMING_SLOWDOWN = 1.25;

  /** An input below both of these fractions is copied to the nodes even in a plan with passes. */
  private static final double MAX_COPIED_FRACTION_OF_OTHER_INPUT = 1.0 / 8;

  private static final double MAX_COPIED_FRACTION_OF_SPOOLS = 1.0 / 32;

  private final PlanBuilder builder;
  private final LogicalQuery query;
  private final Dataflow dataflow;

  /** The inputs whose duplicates are removed where a node joins them. */
  private final List<Dataset> distinctInputs;

  JoinPlacer(PlanBuilder builder, List<Dataset> distinctInputs) {
    this.builder = builder;
    this.distinctInputs = distinctInputs;
    query = builder.query;
    dataflow = builder.dataflow;
  }

  Dataset placeJoin(
      long key,
      JoinKind kind,
      Dataset first,
      Dataset second,
      List<Scalar> conditions,
      double outputFraction) {
    double firstBytes = first.getEstimate().getByteCount();
    double secondBytes = second.getEstimate().getByteCount();
    // The larger input is the left one, which stays where it is and is not hashed.
    boolean isSwapped =
        kind == JoinKind.INNER
            && builder.chooseFlag(Fingerprints.mix(key, 1), firstBytes < secondBytes);

    Dataset left = isSwapped ? second : first;
    Dataset right = isSwapped ? first : second;
    var join =
        new Join(
            kind,
            Dataflow.createPlaceholder(left),
            Dataflow.createPlaceholder(right),
            Scalars.conjoin(conditions));
    Dataset hashed = placeWithComputedKeys(key, join, left, right, outputFraction);
    if (hashed != null) {
      return hashed;
    }
    builder.lineage.recordJoin(kind, left, right, conditions);
    Dataset divisible = partitionForPasses(key, join, left, right);
    if (divisible != null) {
      return divisible;
    }
    // Only a shipped join leaves a statement with keys open for an aggregate.
    if (query.request.options().isForced(ForcedMechanism.DIVIDED_STATEMENTS)
        && builder.chooseFlag(Fingerprints.mix(key, 2), true)) {
      Dataset shipped = shipRight(join, left, right);
      if (shipped != null) {
        return shipped;
      }
    }

    String coordinator = builder.costModel.getCoordinatorNode();
    String leftNode = left.findMainNode();
    String rightNode = right.findMainNode();
    List<Supplier<@Nullable Dataset>> options =
        List.of(
            () -> gatherInputs(join, left, right, coordinator),
            () -> leftNode.equals(coordinator) ? null : gatherInputs(join, left, right, leftNode),
            () ->
                rightNode.equals(coordinator) || rightNode.equals(leftNode)
                    ? null
                    : gatherInputs(join, left, right, rightNode),
            () -> broadcastRight(join, left, right),
            () -> partitionInputs(key, join, left, right, dataflow.placeOnAllNodes(join)),
            () -> trackMatches(join, left, right),
            () -> shipRight(join, left, right),
            () -> partitionBySpeed(key, join, left, right));
    boolean isLarge = firstBytes + secondBytes > MAX_GATHERED_BYTES;
    boolean isInOneRegion =
        left.getNodeShares().size() == 1
            && left.getNodeShares().keySet().equals(right.getNodeShares().keySet());
    int firstSequenceNumber = Math.min(left.getSequenceNumber(), right.getSequenceNumber());
    return builder.chooseDataset(
        key,
        options,
        index -> isLarge || (isInOneRegion && index < GATHER_OPTION_COUNT),
        dataset ->
            dataflow
                .getTimeline()
                .scoreDataset(
                    addPartialStep(dataset, outputFraction), outputFraction, firstSequenceNumber));
  }

  /**
   * PostgreSQL cannot hash a disjunction, so the keys that Java cannot evaluate become columns of
   * the inputs. Returns null if {@code join} has none, or Java still could not evaluate it.
   */
  private @Nullable Dataset placeWithComputedKeys(
      long key, Join join, Dataset left, Dataset right, double outputFraction) {
    List<List<Scalar.Comparison>> alternatives = JoinKeys.listAlternatives(join);
    if (alternatives.isEmpty() || query.canEvaluateInJava(join)) {
      return null;
    }
    Map<Scalar, Variable> columnsByKey = new LinkedHashMap<>();
    alternatives.stream()
        .flatMap(List::stream)
        .flatMap(equality -> Stream.of(equality.left(), equality.right()))
        .filter(each ->
            !(each instanceof Variable)
                && !Scalars.isVolatile(each)
                && !Scalars.contains(each, Scalar.Subquery.class::isInstance)
                && query.canEvaluateEarly(each))
        .forEach(each -> columnsByKey.computeIfAbsent(each, this::toVariable));
    Scalar condition = replaceKeys(join.condition(), columnsByKey);
    if (columnsByKey.isEmpty()
        || !query.canEvaluateInJava(new Join(join.kind(), join.left(), join.right(), condition))) {
      return null;
    }
    Dataset joined =
        placeJoin(
            Fingerprints.mix(key, 3),
            join.kind(),
            addKeyColumns(left, columnsByKey),
            addKeyColumns(right, columnsByKey),
            Scalars.listConjuncts(condition),
            outputFraction);
    Relation projection = Relations.project(Dataflow.createPlaceholder(joined), join.columns());
    return projection instanceof Project ? builder.applyRowwise(joined, projection) : joined;
  }

  private static Scalar replaceKeys(Scalar scalar, Map<Scalar, Variable> columnsByKey) {
    Variable column = columnsByKey.get(scalar);
    return column != null
        ? column
        : Scalars.mapOperands(scalar, operand -> replaceKeys(operand, columnsByKey));
  }

  private Dataset addKeyColumns(Dataset input, Map<Scalar, Variable> columnsByKey) {
    List<Assignment> assignments =
        columnsByKey.entrySet().stream()
            .filter(entry -> input.columns().containsAll(Scalars.listVariables(entry.getKey())))
            .map(entry -> new Assignment(entry.getValue(), entry.getKey()))
            .toList();
    return assignments.isEmpty()
        ? input
        : builder.applyRowwise(
            input, Relations.extend(Dataflow.createPlaceholder(input), assignments));
  }

  /** Only a partitioned join can run in passes. Returns null if the join needs none. */
  private @Nullable Dataset partitionForPasses(long key, Join join, Dataset left, Dataset right) {
    if (query.request.options().passCount() == 1) {
      return null;
    }
    double spoolByteCount =
        builder.costModel.getSpoolByteCount(builder.costModel.getCoordinatorNode());
    double leftBytes = left.getEstimate().getByteCount();
    double rightBytes = right.getEstimate().getByteCount();
    if (leftBytes + rightBytes <= MAX_GATHERED_BYTES
        || (join.kind() != JoinKind.FULL
            && rightBytes
                < Math.min(
                    MAX_COPIED_FRACTION_OF_OTHER_INPUT * leftBytes,
                    MAX_COPIED_FRACTION_OF_SPOOLS * spoolByteCount))) {
      return null;
    }
    List<Placement> placements = dataflow.placeOnAllNodes(join);
    if (placements.size() == 1) {
      placements = Collections.nCopies(2, Placement.ofNode(placements.getFirst().node(), 0.5));
    }
    return partitionInputs(key, join, left, right, placements);
  }

  /** The step that reduces a join's rows runs where the join does, and often takes longer. */
  private Dataset addPartialStep(Dataset joined, double outputFraction) {
    return outputFraction == 1 || joined.rowCount() < MIN_REDUCED_ROW_COUNT
        ? joined
        : dataflow.reviseEstimate(
            joined,
            each ->
                each.addSeconds(
                    WorkFormulas.estimateAggregateSeconds(
                        each.rowCount(), each.rowCount() * outputFraction, 2)));
  }

  private Dataset gatherInputs(Join join, Dataset left, Dataset right, String node) {
    return evaluateJoin(
        join,
        List.of(new Dataflow.Read(left, Routing.ALL), new Dataflow.Read(right, Routing.ALL)),
        List.of(Placement.ofNode(node, 1)));
  }

  private Dataset evaluateJoin(Join join, List<Dataflow.Read> reads, List<Placement> placements) {
    return dataflow.evaluate(
        join,
        reads.stream()
            .map(read ->
                distinctInputs.contains(read.dataset())
                    ? new DuplicateRemover(builder).removeDuplicates(read, placements)
                    : read)
            .toList(),
        placements,
        false);
  }

  private @Nullable Dataset broadcastRight(Join join, Dataset left, Dataset right) {
    List<Placement> placements = left.listNodePlacements();
    if (join.kind() == JoinKind.FULL || placements.size() == 1) {
      return null;
    }
    return evaluateJoin(
        join,
        List.of(new Dataflow.Read(left, Routing.SAME_NODE), new Dataflow.Read(right, Routing.ALL)),
        placements);
  }

  /**
   * A query keeps its first weights while they name the live nodes, so that stages keep their IDs.
   */
  private @Nullable Dataset partitionBySpeed(long key, Join join, Dataset left, Dataset right) {
    if (left.rowCount() + right.rowCount() < MIN_WEIGHTED_ROW_COUNT
        || !query.canEvaluateInJava(join)) {
      return null;
    }
    List<String> nodes = builder.costModel.listNodes();
    List<Placement> placements =
        query.derive(query.root, List.of("speeds", nodes), dataflow::placeBySpeed);
    return placements.size() == nodes.size()
        ? null
        : partitionInputs(key, join, left, right, placements);
  }

  private @Nullable Dataset partitionInputs(
      long key, Join join, Dataset left, Dataset right, List<Placement> placements) {
    KeyedInputs inputs = placements.size() == 1 ? null : findKeys(join, left, right);
    return inputs == null
        ? null
        : evaluateJoin(
            join,
            HotKeys.partitionInputs(builder, key, join.kind(), inputs, placements.size()),
            placements);
  }

  private @Nullable Dataset trackMatches(Join join, Dataset left, Dataset right) {
    KeyedInputs inputs =
        join.kind() == JoinKind.FULL || !query.isEnabled(Rewrite.GATEWAY_FILTER)
            ? null
            : findKeys(join, left, right);
    if (inputs == null) {
      return null;
    }
    Dataset joined = new TrackJoin(dataflow, query.allocator, inputs).placeJoin(join);
    if (!canStream(join, inputs, joined)) {
      return joined;
    }
    // No row passes a summary before the last left row has arrived.
    Timeline timeline = dataflow.getTimeline();
    Dataset streamed = gatherInputs(join, left, right, builder.costModel.getCoordinatorNode());
    return timeline.predictDeliverySeconds(streamed)
            < MAX_STREAMING_SLOWDOWN * timeline.predictDeliverySeconds(joined)
        ? null
        : joined;
  }

  /** Returns whether a join is the query's large result, and both inputs arrive in key order. */
  private boolean canStream(Join join, KeyedInputs inputs, Dataset joined) {
    return join.kind() == JoinKind.INNER
        && joined.rowCount() >= Operation.Evaluate.MIN_STREAMED_ROW_COUNT
        && Relations.skipRowwiseOperators(query.root) instanceof Join
        && Relations.listScans(query.root).size() == 2
        && KeyRangePrediction.isInStorageOrder(inputs.left(), inputs.leftKeys().getFirst())
        && KeyRangePrediction.isInStorageOrder(inputs.right(), inputs.rightKeys().getFirst());
  }

  /** Sends the right rows to the sources of the left ones, which join them. */
  private @Nullable Dataset shipRight(Join join, Dataset left, Dataset right) {
    if (join.kind() == JoinKind.FULL
        || !query.isEnabled(Rewrite.JOIN_SHIPPING)
        || left.getFragments().size() > 1
        || right.columns().isEmpty()
        || isQuadraticAtSources(join, left, right)
        || !dataflow.canApplyAtSources(left, join)
        || right.getEstimate().getByteCount()
            > query.getMaxParameterBytes(left.getFragments().getFirst().listSources())) {
      return null;
    }
    Fragment statement = left.getFragments().getFirst();
    // A join above an aggregate spares it no row, as the same keys in a filter below it would.
    // A statement that has started would have to start again.
    if (statement.fragmentInputs().isEmpty()
        && (blocksJoinKeys(statement)
            || builder.observations.isDispatched(statement.logicalKey()))) {
      return null;
    }
    if (!right.columns().stream()
        .allMatch(column ->
            !Types.isArray(column.type())
                && query.canSendValues(
                    column.type(), ParameterUse.ROWS, statement.listSources()))) {
      return null;
    }
    Fragment joined =
        dataflow.extendStatement(
            removeKeysOf(statement, right),
            join,
            List.of(dataflow.createFragmentInput(right, Routing.ALL)),
            true);
    return dataflow.createDataset(
        joined, new Dataset.Properties(false, left.getProperties().partitionKeys(), List.of()));
  }

  /** Shipped rows have no index, and PostgreSQL hashes only on an equality. */
  private static boolean isQuadraticAtSources(Join join, Dataset left, Dataset right) {
    return left.rowCount() * right.rowCount() > MAX_SHIPPED_PAIR_COUNT
        && KeyFilter.deriveFilters(
                Scalars.listConjuncts(join.condition()), left.columns(), right, true)
            .stream()
            .noneMatch(key -> key.isEquality() && !key.keepsNulls());
  }

  /**
   * PostgreSQL would count the selectivity of a key filter and of its join twice. A scan keeps the
   * filter, without which PostgreSQL sorts or hashes all its rows.
   */
  private static Fragment removeKeysOf(Fragment statement, Dataset shipped) {
    var task = (Task.Evaluation) statement.task();
    if (blocksJoinKeys(statement)
        || statement.estimate().cost().reads().stream().anyMatch(Cost.TableRead::isLongScan)) {
      return statement;
    }
    List<FragmentInput> fragmentInputs = new ArrayList<>(statement.fragmentInputs());
    IntPredicate removeKeyInput =
        id ->
            fragmentInputs.removeIf(fragmentInput ->
                fragmentInput.id() == id
                    && fragmentInput.isKeySet()
                    && (fragmentInput.producer().equals(shipped)
                        || shipped.getProperties().origins().contains(fragmentInput.producer())));
    Predicate<Scalar> removeFragmentInput =
        conjunct ->
            conjunct instanceof ArrayComparison(var _, var _, var _, InputArray keys)
                && removeKeyInput.test(keys.inputIndex());
    Relation relation =
        Relations.rewrite(
            task.relation(),
            operator ->
                switch (operator) {
                  case Filter(var input, var condition) ->
                      Relations.filter(
                          input,
                          Scalars.listConjuncts(condition).stream()
                              .filter(removeFragmentInput.negate())
                              .toList());
                  case Join(var kind, var scan, Relation.Input tuples, _)
                      when kind == JoinKind.SEMI ->
                      removeKeyInput.test(tuples.index()) ? scan : operator;
                  default -> operator;
                });
    return new Fragment(
        new Task.Evaluation(Engine.SOURCE, relation, task.divisibleScans()),
        fragmentInputs,
        statement.placements(),
        statement.estimate(),
        statement.priorRowCount(),
        statement.shape(),
        statement.logicalKey());
  }

  /** Returns null if the join has no equality that Java can hash. */
  private @Nullable KeyedInputs findKeys(Join join, Dataset left, Dataset right) {
    List<KeyFilter> keys =
        KeyFilter.deriveFilters(
            Scalars.listConjuncts(join.condition()), left.columns(), right, true);
    keys.removeIf(each ->
        !each.isEquality()
            || each.keepsNulls()
            || !query.canEvaluateEarly(each.target())
            || !query.canEvaluateEarly(each.key())
            || !query.javaSupport.canHashAlike(each.target().type(), each.key().type()));
    if (keys.isEmpty()) {
      return null;
    }
    KeyFilter best =
        Collections.max(
            keys, comparingDouble(each -> right.countValues(each.key()).distinctCount()));
    Variable leftKey = toVariable(best.target());
    Variable rightKey = toVariable(best.key());
    return new KeyedInputs(
        addColumn(left, leftKey, best.target()),
        addColumn(right, rightKey, best.key()),
        List.of(leftKey),
        List.of(rightKey));
  }

  private Variable toVariable(Scalar key) {
    return key instanceof Variable variable ? variable : query.allocator.createVariable(key.type());
  }

  private Dataset addColumn(Dataset dataset, Variable column, Scalar value) {
    return column.equals(value)
        ? dataset
        : dataflow.applyAtNodes(
            dataset,
            Relations.extend(
                Dataflow.createPlaceholder(dataset), List.of(new Assignment(column, value))));
  }

  private static boolean blocksJoinKeys(Fragment statement) {
    return KeyPredicates.blocksJoinKeys(((Task.Evaluation) statement.task()).relation());
  }
}
