package io.crosswind.planner.physical;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.cardinality.RelationEstimator;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.dataflow.ChunkingPolicy;
import io.crosswind.planner.dataflow.Dataflow;
import io.crosswind.planner.dataflow.Dataset;
import io.crosswind.planner.dataflow.EmittedPlan;
import io.crosswind.planner.dataflow.Observations;
import io.crosswind.planner.dataflow.PlanEmitter;
import io.crosswind.planner.error.PlanningCancellation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.request.ForcedMechanism;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.transfer.Renaming;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Builds one plan. It hands each operator to the planner for its kind. */
public final class PlanBuilder {
  final LogicalQuery query;
  final CostModel costModel;
  final Observations observations;
  final Dataflow dataflow;
  final RelationEstimator estimator;
  final Chooser chooser;
  final SourcePlanner sourcePlanner;
  final GroupPlanner groupPlanner;
  final Guards guards;
  final KeyLineage lineage = new KeyLineage();
  private final CommonTablePlanner commonTables;

  /** {@code servers} has the server to read for each source. */
  public PlanBuilder(
      LogicalQuery query,
      CostModel costModel,
      Map<String, Site.Server> servers,
      Observations observations,
      Chooser chooser) {
    this.query = query;
    this.costModel = costModel;
    this.observations = observations;
    this.chooser = chooser;
    estimator = query.estimator;
    estimator.getCorrections().attachModel(costModel.getWorkModel(), query.constantsHash);
    estimator.startPlan(
        costModel,
        (table, reads) ->
            servers.containsKey(table.source())
                ? costModel.predictReadSeconds(servers.get(table.source()), reads)
                : 0);
    dataflow =
        new Dataflow(
            query.request.catalog(), query, costModel, observations, estimator.getCorrections());
    sourcePlanner = new SourcePlanner(this, servers);
    groupPlanner = new GroupPlanner(this);
    guards = new Guards(dataflow);
    commonTables = new CommonTablePlanner(this);
  }

  public EmittedPlan buildPlan() {
    Relation root = query.root;
    Dataset result =
        query.allowsNodeStages()
            ? new KeyForwarder(this)
                .forwardKeys(guards.holdResult(root, planRelation(root, Demand.ALL_ROWS)))
            : new PostgresPlanner(this).planRoot(root);
    ChunkingPolicy chunking = ChunkingPolicy.NEVER;
    if (query.isEnabled(Rewrite.CHUNKING)) {
      chunking =
          chooseFlag(
                  query.getKey(root, "chunking"),
                  query.request.options().isForced(ForcedMechanism.DIVIDED_STATEMENTS))
              ? ChunkingPolicy.ALWAYS
              : ChunkingPolicy.IF_LARGE;
    }
    int spillSeed =
        chooseFlag(query.getKey(root, "spills"), false)
            ? Long.hashCode(query.request.options().randomPlanSeed())
            : 0;
    return new PlanEmitter(
            query.request.catalog(),
            query.dialect,
            dataflow,
            costModel,
            observations,
            query.allocator,
            chunking,
            spillSeed,
            result,
            root.columns())
        .emitPlan();
  }

  /**
   * The dataset has the relation's columns in any order, and may have more. With {@link
   * Demand#distinctColumns}, it may lack the others.
   */
  Dataset planRelation(Relation relation, Demand demand) {
    PlanningCancellation.throwIfCancelled();
    Dataset concatenated = new OrderedUnionPlanner(this).planOperator(relation);
    if (concatenated != null) {
      return concatenated;
    }
    if (query.locator.isLocal(relation) && !isWorthDividing(relation, demand)) {
      return sourcePlanner.planStatement(relation, demand.filters());
    }
    if (PostgresPlanner.isRequired(relation)) {
      return new PostgresPlanner(this).planOperator(relation, demand.filters());
    }
    return switch (relation) {
      case Scan _ -> sourcePlanner.planStatement(relation, demand.filters());
      case Values _, TableFunction _ -> new PostgresPlanner(this).planOperator(relation, List.of());
      case Relation.Input _ -> throw new IllegalArgumentException("a query has no stage inputs");
      case Filter(Window window, var _) when PartialSteps.isRankLimit(relation) ->
          applyRowwise(groupPlanner.planRankLimit((Filter) relation, window, demand), relation);
      case Filter filter ->
          applyRowwise(planRelation(filter.input(), demand.pushThrough(filter, 0)), filter);
      case Project project ->
          applyRowwise(planRelation(project.input(), demand.pushThrough(project, 0)), project);
      case Join join -> new JoinPlanner(this, join, demand).planJoin();
      case Aggregate aggregate -> groupPlanner.planAggregate(aggregate, demand);
      case Limit limit when !limit.isBarrier() -> new RowGoalPlanner(this, limit).planLimit();
      case Limit _, Window _, DistinctOn _, Sort _ -> groupPlanner.planOperator(relation, demand);
      case SetOperation operation -> new SetOperationPlanner(this).planOperation(operation, demand);
      case With with -> commonTables.planWith(with, demand);
      case CommonTableScan scan -> commonTables.planScan(scan);
      case Recursion recursion -> commonTables.planRecursion(recursion);
    };
  }

  /**
   * Returns a dataset whose columns are exactly those of {@code relation}, named {@code columns}.
   * It records no lineage, because a branch lacks values that the columns of its union have.
   */
  Dataset planRenamed(Relation relation, Demand demand, List<Variable> columns) {
    Dataset dataset = planRelation(relation, demand);
    return dataset.columns().equals(columns) && relation.columns().equals(columns)
        ? dataset
        : dataflow.applyRowwise(dataset, Renaming.renameColumns(relation, columns));
  }

  Dataset applyRowwise(Dataset input, Relation operator) {
    if (operator instanceof Project project) {
      lineage.recordProjection(project);
    }
    return dataflow.applyRowwise(input, operator);
  }

  boolean hasCommonTable(int tableId) {
    return commonTables.isDefined(tableId);
  }

  CommonTablePlanner getCommonTables() {
    return commonTables;
  }

  int choose(long key, double... costs) {
    return chooser.chooseOption(key, costs);
  }

  /** Returns {@code isPreferred}, unless the chooser overrides it. Both values must be valid. */
  boolean chooseFlag(long key, boolean isPreferred) {
    return choose(key, isPreferred ? Chooser.UNCOSTED : 0, isPreferred ? 0 : Chooser.UNCOSTED) == 1;
  }

  /**
   * Builds the options that {@code isCosted} accepts, and returns the chosen one.
   *
   * @param options each returns null if it is invalid; the first is always valid and costed
   */
  Dataset chooseDataset(
      long key,
      List<Supplier<@Nullable Dataset>> options,
      IntPredicate isCosted,
      ToDoubleFunction<Dataset> scorer) {
    Map<Integer, Dataset> datasets = new HashMap<>();
    double[] costs = new double[options.size()];
    for (int index = 0; index < costs.length; index++) {
      costs[index] = Chooser.UNCOSTED;
      if (index == 0 || isCosted.test(index)) {
        Dataset dataset = options.get(index).get();
        costs[index] = dataset == null ? Chooser.INVALID : scorer.applyAsDouble(dataset);
        if (dataset != null) {
          datasets.put(index, dataset);
        }
      }
    }
    int index = choose(key, costs);
    Dataset chosen = datasets.containsKey(index) ? datasets.get(index) : options.get(index).get();
    return chosen != null ? chosen : requireNonNull(datasets.get(0));
  }

  /** Returns whether a long scan would not be divisible if the whole subtree were one statement. */
  private boolean isWorthDividing(Relation relation, Demand demand) {
    if (relation instanceof Join
        || relation instanceof Scan
        || relation instanceof With
        || relation instanceof Recursion
        || Relations.hasSubquery(relation)
        || !query.allowsNodeStages()) {
      return false;
    }
    List<Scan> divisibleScans = query.locator.listDivisibleScans(relation);
    return estimator.estimateRows(relation, demand.filters()).cost().reads().stream()
        .anyMatch(read ->
            (read.isLongScan()
                    || query.request.options().isForced(ForcedMechanism.DIVIDED_STATEMENTS))
                && !divisibleScans.contains(read.scan()));
  }
}
