package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.execution.worker.StageAssumptions;
import io.crosswind.server.execution.worker.StageOffer;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.PartitionProof;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The runs of an earlier attempt that a new execution may continue.
 *
 * <p>A stage ID says what is computed, but two runs of it may differ: they may read different
 * snapshots, or break ties differently. A run is therefore adoptable only together with the very
 * runs that it has read. A plan contains every producer of its stages, so it never combines an
 * adopted run with a second run of one of its ancestors.
 *
 * @param runs by stage ID
 * @param closedSites the offered server sites whose snapshot can serve no further stage
 */
record AdoptableStages(Map<Long, Run> runs, Set<Site> closedSites) {
  static final AdoptableStages NONE = new AdoptableStages(Map.of(), Set.of());

  /** {@code snapshot} is null at a node site, and before the site's first stage has finished. */
  record Run(
      Assignment.RunId id,
      Stage stage,
      StageProgress progress,
      @Nullable SnapshotReport snapshot) {}

  /**
   * Selects from the execution with the most work done, under the definitions in {@code catalog}.
   */
  static AdoptableStages selectFromOffers(
      Collection<StageOffer> offers,
      Catalog catalog,
      Map<String, List<PartitionProof>> proofsBySource) {
    Map<Long, Run> runs =
        offers.stream().collect(Collectors.groupingBy(StageOffer::executionId)).values().stream()
            .map(executionOffers -> selectRuns(executionOffers, catalog, proofsBySource))
            .max(Comparator.comparingDouble(AdoptableStages::sumExecutionSeconds))
            .orElse(Map.of());
    return new AdoptableStages(
        runs,
        offers.stream().flatMap(offer -> offer.closedSites().stream()).collect(Collectors.toSet()));
  }

  /** Returns the progress from which the first plan is chosen. */
  ExecutionProgress toProgress() {
    Map<Long, ExecutionProgress.DispatchedStage> stages = new HashMap<>();
    Map<Site, Integer> generations = new HashMap<>();
    runs.forEach((stageId, run) ->
        stages.put(
            stageId,
            new ExecutionProgress.DispatchedStage(run.stage(), run.progress(), List.of())));
    Stream.concat(closedSites.stream(), runs.values().stream().map(run -> run.stage().site()))
        .forEach(site -> generations.merge(site.withGeneration(0), site.generation(), Math::max));
    return new ExecutionProgress(stages, generations, closedSites, Set.of());
  }

  private static Map<Long, Run> selectRuns(
      List<StageOffer> executionOffers,
      Catalog catalog,
      Map<String, List<PartitionProof>> proofsBySource) {
    // A producer's number is lower than its consumer's.
    Map<Integer, StageOffer.OfferedStage> offeredStages = new TreeMap<>();
    Map<Site, SnapshotReport> snapshots = new HashMap<>();
    for (StageOffer offer : executionOffers) {
      offer.stages().forEach(offered -> offeredStages.put(offered.task().number(), offered));
      snapshots.putAll(offer.snapshots());
    }
    Map<Long, Run> runs = new HashMap<>();
    Set<Integer> finishedNumbers = new HashSet<>();
    offeredStages.forEach((number, offered) -> {
      Assignment.StageTask task = offered.task();
      Stage stage = task.stage();
      if (finishedNumbers.containsAll(task.producerNumbers())
          && task.assumptions().equals(StageAssumptions.create(stage, catalog))
          && task.proofs().containsAll(StageEntry.listProofs(stage, proofsBySource))
          && task.tableVersions().equals(StageEntry.listTableVersions(stage, catalog))) {
        var id = new Assignment.RunId(executionOffers.getFirst().executionId(), number);
        runs.put(stage.id(), new Run(id, stage, offered.progress(), snapshots.get(stage.site())));
        if (offered.progress().state() == StageProgress.State.FINISHED) {
          finishedNumbers.add(number);
        }
      }
    });
    return runs;
  }

  private static double sumExecutionSeconds(Map<Long, Run> runs) {
    return runs.values().stream().mapToDouble(run -> run.progress().executionSeconds()).sum();
  }
}
