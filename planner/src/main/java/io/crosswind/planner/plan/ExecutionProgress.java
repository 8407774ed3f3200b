package io.crosswind.planner.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.crosswind.planner.schema.TableName;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The state of an attempt, as replanning sees it.
 *
 * @param stages the stages whose rows are or will be available, from any plan of this attempt
 * @param generations the current generation of each site, keyed by the site at generation 0
 * @param closedSites server sites whose snapshot can serve no stage beyond those in {@code stages}
 * @param excludedServers servers that failed in this attempt; a plan uses another copy if it can
 */
public record ExecutionProgress(
    Map<Long, DispatchedStage> stages,
    Map<Site, Integer> generations,
    Set<Site> closedSites,
    Set<String> excludedServers) {
  /** A scan's first chunks test its estimates, and may be given up for another statement. */
  private static final double MAX_TRIAL_FRACTION = 0.05;

  /** With other keys that leave at most this fraction of its rows, a statement is a new one. */
  private static final double MAX_REDUCED_FRACTION = 0.5;

  public static final ExecutionProgress NOT_STARTED =
      new ExecutionProgress(Map.of(), Map.of(), Set.of(), Set.of());

  /**
   * A stage that a node has been told to run.
   *
   * @param transfers the transfers of its output that have been requested
   */
  public record DispatchedStage(Stage stage, StageProgress progress, List<Transfer> transfers) {}

  /** {@code deliveredByteCount} counts uncompressed text that has reached {@code targetNode}. */
  public record Transfer(
      Projection projection, String targetNode, long deliveredByteCount, boolean isComplete) {}

  /**
   * Returns whether a bound {@code plan} drops a statement that has finished, and reads one of its
   * tables again at the same server; or drops a scan after its first chunks, and scans that table
   * again there.
   */
  public boolean repeatsFinishedWork(Plan plan) {
    return repeatsFinishedWork(plan, Set.of());
  }

  /** The statements of {@code endingIds} count as finished. */
  public boolean repeatsFinishedWork(Plan plan, Set<Long> endingIds) {
    Set<Long> keptIds = plan.stages().stream().map(Stage::id).collect(Collectors.toSet());
    SetMultimap<String, TableName> readTables = HashMultimap.create();
    SetMultimap<String, TableName> scannedTables = HashMultimap.create();
    for (DispatchedStage dispatched : stages.values()) {
      Stage stage = dispatched.stage();
      StageProgress progress = dispatched.progress();
      StageProgress.ScanProgress scan = progress.scan();
      if (keptIds.contains(stage.id()) || !(stage.operation() instanceof Operation.SourceSql sql)) {
        continue;
      }
      if (endingIds.contains(stage.id())
          || (progress.state() == StageProgress.State.FINISHED
              && progress.executionSeconds() > 0)) {
        readTables.putAll(stage.site().getName(), sql.tables());
      } else if (scan != null && scan.fraction() > MAX_TRIAL_FRACTION) {
        scannedTables.putAll(stage.site().getName(), listScannedTables(stage));
      }
    }
    return plan.stages().stream()
        .anyMatch(stage ->
            !stages.containsKey(stage.id())
                && stage.operation() instanceof Operation.SourceSql sql
                && !(Collections.disjoint(readTables.get(stage.site().getName()), sql.tables())
                    && Collections.disjoint(
                        scannedTables.get(stage.site().getName()), listScannedTables(stage))));
  }

  /**
   * Returns whether a bound {@code plan} cancels a running statement, and sends the same one to the
   * same server for about as many rows.
   */
  public boolean restartsStatement(Plan plan) {
    Set<Long> keptIds = plan.stages().stream().map(Stage::id).collect(Collectors.toSet());
    Map<List<String>, Stage> cancelled = new HashMap<>();
    for (DispatchedStage dispatched : stages.values()) {
      Stage stage = dispatched.stage();
      if (!keptIds.contains(stage.id())
          && dispatched.progress().state() == StageProgress.State.RUNNING
          && stage.operation() instanceof Operation.SourceSql sql) {
        cancelled.put(List.of(stage.site().getName(), sql.sql()), stage);
      }
    }
    for (Stage stage : plan.stages()) {
      if (!stages.containsKey(stage.id()) && stage.operation() instanceof Operation.SourceSql sql) {
        Stage old = cancelled.get(List.of(stage.site().getName(), sql.sql()));
        if (old != null
            && (stage.inputs().isEmpty()
                || old.work().logicalKey() == stage.work().logicalKey()
                || stage.work().expected().rowCount()
                    > MAX_REDUCED_FRACTION * old.work().expected().rowCount())) {
          return true;
        }
      }
    }
    return false;
  }

  private static List<TableName> listScannedTables(Stage stage) {
    return stage.work().expected().pageReads().stream()
        .filter(reads -> reads.access() != PageReads.Access.INDEX)
        .map(PageReads::table)
        .toList();
  }

  /**
   * Assigns generations to the sites of a candidate plan. A candidate that needs a new stage on a
   * closed site moves to the next generation there, which is a new snapshot, and so reuses nothing
   * derived from the old one. Only bound plans are costed and executed.
   */
  public Plan bindPlan(Plan candidate) {
    if (generations.isEmpty() && closedSites.isEmpty()) {
      return candidate;
    }
    Map<Site, Integer> boundGenerations = new HashMap<>(generations);
    while (true) {
      Plan bound =
          candidate.mapSites(site ->
              site.withGeneration(boundGenerations.getOrDefault(site.withGeneration(0), 0)));
      List<Site> reopenedSites =
          bound.stages().stream()
              .filter(
                  stage -> closedSites.contains(stage.site()) && !stages.containsKey(stage.id()))
              .map(Stage::site)
              .toList();
      if (reopenedSites.isEmpty()) {
        return bound;
      }
      reopenedSites.forEach(
          site -> boundGenerations.put(site.withGeneration(0), site.generation() + 1));
    }
  }
}
