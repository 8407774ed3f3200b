package io.crosswind.planner.search;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.physical.UnpushedCondition;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.request.PlanningRequest;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Reads each table that has copies at several sources from one of them: one that the query reads
 * anyway, or else the quickest. The choice lasts while that source has a usable server.
 */
public final class CopySelector implements PlanSpace {
  private final PlanningRequest request;
  private final Function<PlanningRequest, PlanSpace> planSpaces;
  private final List<LogicalTable> tables = new ArrayList<>();
  private final Map<TableName, SourceTable> copies = new HashMap<>();
  private @Nullable PlanSpace planSpace;

  public CopySelector(PlanningRequest request, Function<PlanningRequest, PlanSpace> planSpaces) {
    this.request = request;
    this.planSpaces = planSpaces;
    for (Scan scan : Relations.listScans(request.relation())) {
      tables.add(requireNonNull(request.catalog().tables().get(scan.table())));
    }
  }

  @Override
  public synchronized Plan choosePlan(
      CostModel costModel, ExecutionProgress progress, RandomGenerator random) {
    ToDoubleFunction<SourceTable> seconds = copy -> predictSeconds(copy, costModel, progress);
    for (LogicalTable table : tables) {
      SourceTable current = copies.get(table.name());
      if (!table.copies().isEmpty()
          && (current == null || Double.isInfinite(seconds.applyAsDouble(current)))) {
        SourceTable best =
            Collections.min(
                table.copies(),
                comparingDouble(seconds)
                    .thenComparing(copy ->
                        costModel.listServers(copy.source()).stream()
                            .noneMatch(costModel::isReachable)));
        copies.put(table.name(), best);
        planSpace = current != null && current.source().equals(best.source()) ? planSpace : null;
      }
    }
    if (planSpace == null) {
      planSpace =
          planSpaces.apply(copies.isEmpty() ? request : request.withCatalog(createCatalog()));
    }
    return planSpace.choosePlan(costModel, progress, random);
  }

  @Override
  public synchronized Plan reestimatePlan(
      Plan plan, CostModel costModel, ExecutionProgress progress) {
    return planSpace == null ? plan : planSpace.reestimatePlan(plan, costModel, progress);
  }

  @Override
  public synchronized List<WorkModel.Sample> measureWork(
      Plan plan, CostModel costModel, ExecutionProgress progress, RandomGenerator random) {
    return planSpace == null ? List.of() : planSpace.measureWork(plan, costModel, progress, random);
  }

  @Override
  public synchronized List<Plan> listRivals(
      Plan plan, Stage late, boolean keepsShape, CostModel costModel, ExecutionProgress progress) {
    return requireNonNull(planSpace).listRivals(plan, late, keepsShape, costModel, progress);
  }

  @Override
  public synchronized List<UnpushedCondition> listUnpushedConditions() {
    return requireNonNull(planSpace).listUnpushedConditions();
  }

  @Override
  public synchronized void recordRace(Stage loser, double overrunFactor, Plan winner) {
    requireNonNull(planSpace).recordRace(loser, overrunFactor, winner);
  }

  @Override
  public synchronized void recordGuardFailure(long guardId) {
    requireNonNull(planSpace).recordGuardFailure(guardId);
  }

  private double predictSeconds(SourceTable copy, CostModel costModel, ExecutionProgress progress) {
    boolean isReadAnyway =
        tables.stream()
            .filter(table -> table.copies().isEmpty() && table.partitions().size() == 1)
            .anyMatch(
                table -> table.partitions().getFirst().table().source().equals(copy.source()));
    var work =
        new Work(
            0, 0, WorkFormulas.estimateScanSeconds(copy.rowCount(), (double) copy.pageCount(), 1));
    return costModel.listServers(copy.source()).stream()
        .filter(server ->
            costModel.isReachable(server) && !progress.excludedServers().contains(server.server()))
        .mapToDouble(server ->
            isReadAnyway ? 0 : ServerSelector.predictRoundTripSeconds(costModel, server, work))
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private Catalog createCatalog() {
    Catalog catalog = request.catalog();
    Map<TableName, LogicalTable> bound = new HashMap<>(catalog.tables());
    copies.forEach(
        (name, copy) -> bound.computeIfPresent(name, (_, table) -> table.withCopy(copy)));
    return catalog.withTables(bound);
  }
}
