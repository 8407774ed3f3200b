package io.crosswind.planner.dataflow;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.crosswind.planner.algebra.Fingerprints;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Passes the small results of one dataset's statements through unions, so that the streams between
 * regions do not multiply with the partitions and the nodes. See journal/scale-fan-out.md.
 */
final class GatewayUnions {
  /** A union costs about as much as two streams. */
  private static final int MIN_STREAM_COUNT = 3;

  /** A larger result is several messages anyway, and its copy would cost more than they do. */
  private static final double MAX_STATEMENT_BYTE_COUNT = 32e3;

  /** What a union combines. */
  private enum Level {
    /** The statements of one gateway. */
    GATEWAY,
    /** The results of the gateways of one region. */
    SENDING_REGION,
    /** The results of all regions, for the nodes of one. */
    RECEIVING_REGION
  }

  private final long datasetKey;
  private final List<ValueType> types;
  private final UnaryOperator<String> regionFinder;
  private final Consumer<Stage> unionListener;
  private final boolean isUnited;
  private final List<Stage> producers;
  private final Map<List<Object>, Stage> unions = new HashMap<>();

  /**
   * @param statements the stages of the dataset {@code datasetKey}, with columns of {@code types}
   * @param regionFinder returns a node's region
   * @param unionListener receives each new stage, after those that it reads
   */
  GatewayUnions(
      long datasetKey,
      List<Stage> statements,
      List<ValueType> types,
      Observations observations,
      UnaryOperator<String> regionFinder,
      Consumer<Stage> unionListener) {
    this.datasetKey = datasetKey;
    this.types = types;
    this.regionFinder = regionFinder;
    this.unionListener = unionListener;
    isUnited = isWorthUniting(statements, observations);
    producers = isUnited ? uniteInRegions(statements) : statements;
  }

  /**
   * Returns for {@code node}, which is one of {@code consumerNodes}, an input with the rows of
   * {@code direct}, which reads the statements themselves.
   */
  Input routeInput(Input direct, List<String> consumerNodes, String node) {
    if (!isUnited) {
      return direct;
    }
    String region = regionFinder.apply(node);
    List<String> regionNodes =
        consumerNodes.stream().filter(each -> regionFinder.apply(each).equals(region)).toList();
    if (regionNodes.size() == 1 || producers.size() < MIN_STREAM_COUNT) {
      return replaceProducers(direct, producers, direct.projection());
    }
    Stage union =
        getUnion(
            Level.RECEIVING_REGION, regionNodes, producers, direct.projection(), direct.types());
    List<Integer> columns = Projection.ofAllColumns(direct.types().size()).columns();
    return replaceProducers(
        direct, List.of(union), new Projection(columns, direct.projection().isKeySet()));
  }

  /** Dispatched statements keep their form, because the IDs of their consumers depend on it. */
  private boolean isWorthUniting(List<Stage> statements, Observations observations) {
    if (statements.size() < MIN_STREAM_COUNT
        || !statements.stream().allMatch(each -> each.site() instanceof Site.Server)) {
      return false;
    }
    if (observations.isDispatched(statements.getFirst().work().logicalKey())) {
      return Stream.of(Level.values())
          .map(this::getLogicalKey)
          .anyMatch(observations::isDispatched);
    }
    return sumWork(statements, 1).byteCount() <= MAX_STATEMENT_BYTE_COUNT * statements.size();
  }

  private List<Stage> uniteInRegions(List<Stage> statements) {
    List<Stage> gatewayResults = uniteGroups(Level.GATEWAY, statements, each -> each.site().node());
    return uniteGroups(
        Level.SENDING_REGION, gatewayResults, each -> regionFinder.apply(each.site().node()));
  }

  private List<Stage> uniteGroups(
      Level level, List<Stage> stages, Function<Stage, String> groupFinder) {
    List<Stage> results = new ArrayList<>();
    for (List<Stage> group :
        stages.stream().collect(groupingBy(groupFinder, LinkedHashMap::new, toList())).values()) {
      if (group.size() < MIN_STREAM_COUNT) {
        results.addAll(group);
      } else {
        List<String> nodes = group.stream().map(each -> each.site().node()).distinct().toList();
        results.add(getUnion(level, nodes, group, Projection.ofAllColumns(types.size()), types));
      }
    }
    return results;
  }

  /** The members' IDs select one of {@code nodes}, which spreads the queries over them. */
  private Stage getUnion(
      Level level,
      List<String> nodes,
      List<Stage> members,
      Projection projection,
      List<ValueType> outputTypes) {
    String node = nodes.get(Math.floorMod(members.getFirst().id(), nodes.size()));
    var input = new Input(listIds(members), projection, outputTypes, false, List.of());
    return unions.computeIfAbsent(
        List.of(node, input),
        _ -> {
          List<Variable> columns =
              IntStream.range(0, outputTypes.size())
                  .mapToObj(index -> new Variable(index, outputTypes.get(index)))
                  .toList();
          Work work = sumWork(members, (double) columns.size() / Math.max(1, types.size()));
          Stage union =
              Stage.create(
                  new Site.Node(node, 0),
                  new Operation.Evaluate(new Relation.Input(0, columns)),
                  List.of(input),
                  Math.max(1, columns.size()),
                  new WorkEstimate(getLogicalKey(level), work, 0));
          unionListener.accept(union);
          return union;
        });
  }

  private long getLogicalKey(Level level) {
    return Fingerprints.mix(datasetKey, level.name().hashCode());
  }

  private static Input replaceProducers(Input input, List<Stage> members, Projection projection) {
    return new Input(
        listIds(members), projection, input.types(), input.isRequired(), input.lookupColumns());
  }

  private static List<Long> listIds(List<Stage> stages) {
    return stages.stream().map(Stage::id).toList();
  }

  private static Work sumWork(List<Stage> stages, double columnFraction) {
    return new Work(
        stages.stream().mapToDouble(each -> each.work().expected().rowCount()).sum(),
        stages.stream().mapToDouble(each -> each.work().expected().byteCount()).sum()
            * columnFraction,
        WorkFormulas.OPERATOR_SECONDS);
  }
}
