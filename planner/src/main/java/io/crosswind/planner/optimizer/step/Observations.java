package io.crosswind.planner.optimizer.step;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.optimizer.step.ObservationHistory.RowFamily;
import io.crosswind.planner.optimizer.step.ObservationHistory.RowSurplus;
import io.crosswind.planner.optimizer.step.ObservationHistory.StepSite;
import io.crosswind.planner.optimizer.step.ObservationHistory.WorkFamily;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.ExecutionProgress.DispatchedStage;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.plan.WorkEstimate.Work;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The progress of an attempt, by the logical key of its stages. */
public final class Observations {
  private static final double MIN_SURPLUS_FACTOR = 3;
  private static final double MIN_SHARED_EXCESS_SECONDS = 1;

  private final Map<RowFamily, RowSurplus> surpluses;
  private final Map<RowFamily, Double> learnedExcessSeconds;
  private final Map<Set<Long>, Double> joinSurpluses;
  private final ObservedWork work;
  private final CostModel costModel;

  /** The stages of each step at each site, where the step still has all of them. */
  private final Map<Long, Map<Site, List<DispatchedStage>>> stagesByKey = new HashMap<>();

  public Observations(ExecutionProgress progress, ObservationHistory history, CostModel costModel) {

    this.costModel = costModel;
    surpluses = history.surpluses;
    joinSurpluses = history.joinSurpluses;
    learnedExcessSeconds = history.learnedExcessSeconds;
    work = new ObservedWork(history, costModel);
    progress.stages().values().stream()
        .collect(
            Collectors.groupingBy(
                each -> new StepSite(each.stage().work().logicalKey(), each.stage().site())))
        .forEach((step, stages) -> {
          if (history.stageCounts.merge(step, stages.size(), Math::max) == stages.size()) {
            stagesByKey
                .computeIfAbsent(step.key(), _ -> new HashMap<>())
                .merge(step.site().withGeneration(0), stages, Observations::chooseNewer);
          }
        });
  }

  private static List<DispatchedStage> chooseNewer(
      List<DispatchedStage> first, List<DispatchedStage> second) {
    return first.getFirst().stage().site().generation()
            > second.getFirst().stage().site().generation()
        ? first
        : second;
  }

  /** Returns the idle seconds of a step, given those from statistics and from the work model. */
  public double findIdleSeconds(Step step, double priorSeconds, double learnedSeconds) {
    TableModel largest = step.vertex().largestTable();
    WorkFamily family =
        largest == null || step.filtering() != null
            ? null
            : new WorkFamily.TableRead(largest.table.name());
    return work.findIdleSeconds(
        step.key(),
        family,
        priorSeconds,
        family == null ? learnedSeconds : shareLearnedExcess(step, priorSeconds, learnedSeconds),
        stagesByKey.getOrDefault(step.key(), Map.of()));
  }

  /**
   * Statistics assume cached pages. A shape that has never run would therefore beat every shape
   * that has read the same rows from disk, so it takes their excess.
   */
  private double shareLearnedExcess(Step step, double priorSeconds, double learnedSeconds) {
    RowFamily family = getRowFamily(step);
    if (learnedSeconds == priorSeconds) {
      return priorSeconds + learnedExcessSeconds.getOrDefault(family, 0.0);
    }
    if (learnedSeconds - priorSeconds > MIN_SHARED_EXCESS_SECONDS) {
      learnedExcessSeconds.merge(family, learnedSeconds - priorSeconds, Math::max);
    }
    return learnedSeconds;
  }

  private static RowFamily getRowFamily(Step step) {
    long tablesHash = step.vertex().tablesHash();
    return new RowFamily(tablesHash == 0 ? step.key() : tablesHash, step.keys().keySet());
  }

  /**
   * Returns the work of a Java operator, with the time that this and earlier queries have shown.
   */
  public WorkEstimate estimateOperatorWork(long shape, long key, Operation operation, Work prior) {
    double idleSeconds =
        work.findIdleSeconds(
            key,
            new WorkFamily.JavaOperator(operation.getClass()),
            prior.idleSeconds(),
            costModel.correctWork(shape, prior).idleSeconds(),
            stagesByKey.getOrDefault(key, Map.of()));
    return new WorkEstimate(
        shape, key, prior, new Work(prior.rowCount(), prior.byteCount(), idleSeconds));
  }

  /** Returns the part of the work of an evaluated step at {@code site} that is left. */
  public double getRemainingFraction(long key, Site site) {
    return work.getRemainingFraction(key, site);
  }

  /**
   * Returns the ratio of a step's rows to {@code priorRowCount}, its estimate from statistics for
   * all partitions. A step that has not run takes the surplus of one that read the same rows, or
   * the same tables without key filters.
   */
  public double findRowRatio(Step step, double priorRowCount, double expectedRatio) {
    RowFamily family = getRowFamily(step);
    List<DispatchedStage> stages = listStagesOnce(step.key());
    double totalWeight =
        stages.stream().mapToDouble(each -> each.stage().work().prior().rowCount()).sum();
    double assumedRatio = inheritSurplus(family, expectedRatio);
    if (!joinSurpluses.isEmpty()) {
      assumedRatio = Math.max(assumedRatio, joinSurpluses.getOrDefault(getJoinSides(step), 0.0));
    }
    if (totalWeight == 0) {
      return assumedRatio;
    }
    double totalRowCount = 0;
    for (DispatchedStage stage : stages) {
      double rowCount = (double) stage.progress().rowCount();
      double assumedRowCount =
          assumedRatio * priorRowCount * stage.stage().work().prior().rowCount() / totalWeight;
      if (stage.progress().state() == StageProgress.State.FINISHED) {
        totalRowCount += rowCount;
      } else {
        // A stage that has passed its estimate is taken to be half done.
        totalRowCount += rowCount > assumedRowCount ? 2 * rowCount : assumedRowCount;
      }
    }
    double ratio = Math.max(0.5, totalRowCount) / priorRowCount;
    if (ratio > MIN_SURPLUS_FACTOR) {
      // The work model may have learned from these very stages, so it cannot show a surprise.
      double plannedRowCount =
          stages.stream().mapToDouble(each -> each.stage().work().expected().rowCount()).sum();
      if (getJoinSides(step).size() > 1 && totalRowCount > MIN_SURPLUS_FACTOR * plannedRowCount) {
        joinSurpluses.put(getJoinSides(step), ratio);
      }
      surpluses.merge(
          family,
          new RowSurplus(ratio, totalRowCount > MIN_SURPLUS_FACTOR * plannedRowCount),
          (old, current) -> new RowSurplus(ratio, old.isSurprise() || current.isSurprise()));
    }
    return ratio;
  }

  /** Keys that overlap more than expected do so whichever side filters the other. */
  private static Set<Long> getJoinSides(Step step) {
    return Stream.concat(Stream.of(step), step.keys().values().stream().map(Step.Keys::step))
        .map(side -> getRowFamily(side).tablesHash())
        .collect(Collectors.toSet());
  }

  /** A learned shape already knows the surplus that earlier queries had too. */
  private double inheritSurplus(RowFamily family, double expectedRatio) {
    if (surpluses.isEmpty()) {
      return expectedRatio;
    }
    RowSurplus surplus = surpluses.get(family);
    if (surplus == null) {
      surplus = surpluses.get(new RowFamily(family.tablesHash(), Set.of()));
    }
    return surplus != null && (surplus.isSurprise() || expectedRatio == 1)
        ? Math.max(expectedRatio, surplus.ratio())
        : expectedRatio;
  }

  /** Returns the dispatched stages of a step at {@code site}. */
  public List<DispatchedStage> listStages(long key, Site site) {
    return stagesByKey.getOrDefault(key, Map.of()).getOrDefault(site, List.of());
  }

  /** Returns the dispatched stages of a step, on only one copy of each source. */
  private List<DispatchedStage> listStagesOnce(long key) {
    Map<Site, List<DispatchedStage>> stagesBySite = stagesByKey.get(key);
    if (stagesBySite == null) {
      return List.of();
    }
    Map<String, List<DispatchedStage>> stagesBySource = new HashMap<>();
    stagesBySite.forEach((site, stages) ->
        stagesBySource.merge(
            site instanceof Site.Server server ? server.source() : site.node(),
            stages,
            (first, second) -> countRows(first) > countRows(second) ? first : second));
    return stagesBySource.values().stream().flatMap(List::stream).toList();
  }

  private static long countRows(List<DispatchedStage> stages) {
    return stages.stream().mapToLong(stage -> stage.progress().rowCount()).sum();
  }

  /** Returns the nodes that have received the complete output of each of {@code stages}. */
  public static Set<String> listDeliveredNodes(List<DispatchedStage> stages) {
    Set<String> nodes = null;
    for (DispatchedStage stage : stages) {
      Set<String> own = new HashSet<>();
      stage.transfers().stream()
          .filter(ExecutionProgress.Transfer::isComplete)
          .forEach(each -> own.add(each.targetNode()));
      if (nodes != null) {
        own.retainAll(nodes);
      }
      nodes = own;
    }
    return nodes == null ? Set.of() : nodes;
  }
}
