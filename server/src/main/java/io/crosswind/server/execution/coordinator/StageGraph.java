package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.StageProgress.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The stages that an execution has dispatched, under any of its plans, and the streams between
 * them. Not thread-safe.
 *
 * <p>A stage is <em>live</em> while its rows are or will be available. Discarding a stage discards
 * its descendants, so no plan combines rows derived from two runs of one stage.
 */
final class StageGraph {
  private final String coordinatorNode;
  private final List<StageEntry> entries = new ArrayList<>();
  private final List<StreamEntry> streams = new ArrayList<>();

  /** Producers precede their consumers. */
  private final Map<Long, StageEntry> liveEntries = new LinkedHashMap<>();

  private final Map<Site, Integer> generations = new HashMap<>();
  private final Set<Site> openedSites = new HashSet<>();
  private final Set<Site> closedSites = new HashSet<>();
  private final Set<String> excludedServers = new HashSet<>();
  private List<StageEntry> planEntries = List.of();
  private List<StreamEntry> resultStreams = List.of();
  private List<StageEntry> hedgeEntries = List.of();
  private List<StreamEntry> hedgeResultStreams = List.of();

  StageGraph(String coordinatorNode) {
    this.coordinatorNode = coordinatorNode;
  }

  /** Makes a bound plan current. Unfinished stages that it does not contain are discarded. */
  void adoptPlan(Plan plan, Prediction prediction) {
    // Discarding a finished consumer makes its other cancelled producers needed too.
    for (Set<StageEntry> cancelled = findNeededCancelledStages(plan);
        !cancelled.isEmpty();
        cancelled = findNeededCancelledStages(plan)) {
      discardStages(cancelled::contains);
    }
    discardUnfinishedExcept(plan.stages().stream());
    planEntries = addStages(plan, prediction);
    resultStreams = getStreams(plan.result(), coordinatorNode);
  }

  /** Runs a bound plan beside the current one, and returns the stages that this adds. */
  List<StageEntry> addHedge(Plan plan, Prediction prediction) {
    int oldStageCount = entries.size();
    hedgeEntries = addStages(plan, prediction);
    hedgeResultStreams = getStreams(plan.result(), coordinatorNode);
    return List.copyOf(entries.subList(oldStageCount, entries.size()));
  }

  void removeHedge() {
    discardUnfinishedExcept(planEntries.stream().map(entry -> entry.stage));
  }

  /**
   * Cancels the unfinished stages of the current plan and its hedge whose consumers have all
   * finished, and returns whether there were any. They stay live, so that their consumers' rows do
   * too.
   */
  boolean cancelUnneededStages() {
    Set<StageEntry> needed = findNeededStages(resultStreams, planEntries);
    needed.addAll(findNeededStages(hedgeResultStreams, hedgeEntries));
    List<StageEntry> unneeded =
        listActiveStages().stream()
            .filter(entry -> !entry.isFinished() && !needed.contains(entry))
            .toList();
    unneeded.forEach(StageEntry::requestCancellation);
    return !unneeded.isEmpty();
  }

  /**
   * Discards a failed stage of a hedge, or cancels one whose consumers have finished without it,
   * and leaves the current plan's sites intact. Returns false if the current plan needs the stage.
   */
  boolean tryIgnoreFailure(StageEntry entry) {
    if (planEntries.stream().noneMatch(other -> other.stage.site().equals(entry.stage.site()))) {
      discardSite(entry.stage.site());
      return true;
    }
    if (!planEntries.contains(entry)) {
      discardStage(entry);
      return true;
    }
    if (entry.isFinished() || findNeededStages(resultStreams, planEntries).contains(entry)) {
      return false;
    }
    entry.requestCancellation();
    return true;
  }

  private static Set<StageEntry> findNeededStages(
      List<StreamEntry> results, List<StageEntry> stages) {
    Set<StageEntry> needed = new HashSet<>();
    results.forEach(stream -> needed.add(stream.producer));
    for (StageEntry entry : stages.reversed()) {
      if (needed.contains(entry) && !entry.isFinished()) {
        needed.addAll(entry.listProducers());
      }
    }
    return needed;
  }

  /**
   * Returns whether the current plan waits for rows from {@code site}, or for finished rows to
   * leave its node.
   */
  boolean isSiteAwaited(Site site) {
    return listNeededStreams(
            resultStreams, List.copyOf(findNeededStages(resultStreams, planEntries)))
        .stream()
        .filter(stream ->
            !stream.isComplete() && stream.producer.stage.site().node().equals(site.node()))
        .anyMatch(stream ->
            stream.producer.isFinished()
                ? stream.isRemote()
                : stream.producer.stage.site().equals(site));
  }

  /** Returns the cancelled stages that {@code plan} would have to run again. */
  Set<StageEntry> findNeededCancelledStages(Plan plan) {
    Set<Long> neededIds = findNeededStageIds(plan);
    return liveEntries.values().stream()
        .filter(entry -> entry.isCancelled() && neededIds.contains(entry.stage.id()))
        .collect(Collectors.toSet());
  }

  private Set<Long> findNeededStageIds(Plan plan) {
    Set<Long> neededIds = new HashSet<>(plan.result().producerIds());
    for (Stage stage : plan.stages().reversed()) {
      StageEntry entry = liveEntries.get(stage.id());
      if (neededIds.contains(stage.id()) && (entry == null || !entry.isFinished())) {
        stage.inputs().forEach(input -> neededIds.addAll(input.producerIds()));
      }
    }
    return neededIds;
  }

  private void discardUnfinishedExcept(Stream<Stage> keptStages) {
    Set<Long> keptIds = keptStages.map(Stage::id).collect(Collectors.toSet());
    discardStages(entry -> !entry.isFinished() && !keptIds.contains(entry.stage.id()));
    hedgeEntries = List.of();
    hedgeResultStreams = List.of();
  }

  /** Every plan that runs passes here, after all substitutions, and fails if it is invalid. */
  private List<StageEntry> addStages(Plan plan, Prediction prediction) {
    List<StageEntry> stageEntries = new ArrayList<>();
    for (Stage stage : plan.stages()) {
      stage.checkDivision();
      StageEntry entry = liveEntries.get(stage.id());
      if (entry == null) {
        List<List<StreamEntry>> inputs =
            stage.inputs().stream().map(input -> getStreams(input, stage.site().node())).toList();
        entry =
            new StageEntry(entries.size() + 1, stage, inputs, prediction.stages().get(stage.id()));
        entries.add(entry);
        liveEntries.put(stage.id(), entry);
      } else {
        stage.checkReuse(entry.stage);
      }
      stageEntries.add(entry);
    }
    // A worker exports no snapshot for a site that starts with a single stage.
    plan.stages().stream()
        .collect(Collectors.groupingBy(Stage::site, Collectors.counting()))
        .forEach((site, stageCount) -> {
          if (site instanceof Site.Server && openedSites.add(site) && stageCount == 1) {
            closedSites.add(site);
          }
        });
    return stageEntries;
  }

  /**
   * Marks the stages of the first plan that continue a run of an earlier attempt, and returns their
   * numbers. That plan must have been chosen from {@link AdoptableStages#toProgress}.
   */
  List<Integer> adoptRuns(AdoptableStages adoptable) {
    generations.putAll(adoptable.toProgress().generations());
    closedSites.addAll(adoptable.closedSites());
    for (StageEntry entry : planEntries) {
      AdoptableStages.Run run = adoptable.runs().get(entry.stage.id());
      if (run != null) {
        entry.stage.checkReuse(run.stage());
        entry.adoptRun(run);
      }
    }
    return planEntries.stream().filter(StageEntry::isAdopted).map(entry -> entry.number).toList();
  }

  /** Discards a stage and everything derived from it. */
  void discardStage(StageEntry entry) {
    discardStages(entry::equals);
  }

  /** Discards everything derived from a site, so that it runs again under a new generation. */
  void discardSite(Site site) {
    generations.merge(site.withGeneration(0), site.generation() + 1, Math::max);
    discardStages(entry -> entry.stage.site().equals(site));
  }

  /** Discards everything that a node held or was to receive. */
  void discardNode(String node) {
    entries.stream()
        .map(entry -> entry.stage.site())
        .filter(site -> site.node().equals(node))
        .distinct()
        .forEach(this::discardSite);
    entries.forEach(entry -> entry.outputs.removeIf(stream -> stream.targetNode.equals(node)));
  }

  void excludeServer(String server) {
    excludedServers.add(server);
  }

  void includeServer(String server) {
    excludedServers.remove(server);
  }

  /** Returns whether the current plan cannot finish without {@code node}. */
  boolean isNodeNeeded(String node) {
    return listNeededStreams(resultStreams, planEntries).stream()
        .anyMatch(
            stream -> !stream.isComplete() && stream.producer.stage.site().node().equals(node));
  }

  /**
   * Returns whether a bound {@code plan} would run a stage on {@code node}, or wait for rows from
   * it.
   */
  boolean isNodeNeeded(String node, Plan plan) {
    Set<Long> neededIds = findNeededStageIds(plan);
    for (Stage stage : plan.stages()) {
      StageEntry entry = liveEntries.get(stage.id());
      boolean willRun =
          entry == null
              || (!entry.isFinished() && (neededIds.contains(stage.id()) || !entry.isCancelled()));
      if (willRun
          && (stage.site().node().equals(node)
              || stage.inputs().stream()
                  .anyMatch(input -> awaitsNode(input, stage.site().node(), node)))) {
        return true;
      }
    }
    return awaitsNode(plan.result(), coordinatorNode, node);
  }

  private boolean awaitsNode(Input input, String targetNode, String node) {
    return input.producerIds().stream()
        .flatMap(id -> Stream.ofNullable(liveEntries.get(id)))
        .filter(producer -> producer.stage.site().node().equals(node))
        .anyMatch(producer ->
            producer.outputs.stream()
                .noneMatch(stream ->
                    stream.isComplete()
                        && stream.projection.equals(input.projection())
                        && stream.targetNode.equals(targetNode)));
  }

  /**
   * Returns whether the result is incomplete, although no stage that it needs is running or queued,
   * and no finished stage has rows to transfer.
   */
  boolean isIdle() {
    List<StageEntry> neededStages = List.copyOf(findNeededStages(resultStreams, planEntries));
    return !resultStreams.stream().allMatch(StreamEntry::isComplete)
        && neededStages.stream()
            .map(entry -> entry.getReportedProgress().state())
            .noneMatch(state -> state == State.RUNNING || state == State.QUEUED)
        && listNeededStreams(resultStreams, neededStages).stream()
            .noneMatch(stream -> stream.producer.isFinished() && !stream.isComplete());
  }

  /**
   * Returns the time by which the current plan had its snapshot of each source. Rows can overtake
   * their stage's report, so an unconfirmed snapshot counts as taken at {@code nowNanos}.
   */
  Map<String, Long> mapSnapshotNanos(long nowNanos) {
    Map<Site.Server, Long> nanosBySite = new HashMap<>();
    for (StageEntry entry : planEntries) {
      StageProgress progress = entry.getReportedProgress();
      // A stage that ends on an empty input takes no snapshot.
      boolean isSkipped =
          entry.isFinished() && progress.queueSeconds() + progress.executionSeconds() == 0;
      if (entry.stage.site() instanceof Site.Server server && !isSkipped) {
        nanosBySite.merge(server, entry.findSnapshotNanos().orElse(nowNanos), Math::min);
      }
    }
    Map<String, Long> nanosBySource = new HashMap<>();
    nanosBySite.forEach((server, nanos) -> nanosBySource.merge(server.source(), nanos, Math::max));
    return nanosBySource;
  }

  /** Returns a line for each stage of the current plan, without SQL text or values. */
  String formatPlan() {
    return planEntries.stream()
        .map(entry ->
            "stage %d at %s: %s, %s, %d rows, live=%b, cancelled=%b, inputs %s"
                .formatted(
                    entry.number,
                    entry.stage.site(),
                    entry.stage.operation().getClass().getSimpleName(),
                    entry.getReportedProgress().state(),
                    entry.getReportedProgress().rowCount(),
                    isLive(entry),
                    entry.isCancelled(),
                    entry.inputs.stream()
                        .flatMap(List::stream)
                        .map(stream ->
                            stream.producer.number + (stream.isComplete() ? " complete" : " open"))
                        .toList()))
        .collect(Collectors.joining("\n"));
  }

  /** Returns whether every stage of the current plan is still live. */
  boolean isPlanIntact() {
    return planEntries.stream().allMatch(this::isLive);
  }

  /** Returns whether the last reports on the current plan and its result have arrived. */
  boolean isPlanReported() {
    return planEntries.stream().allMatch(entry -> entry.getReportedProgress().state().isFinal())
        && resultStreams.stream().allMatch(StreamEntry::isComplete);
  }

  /** Returns whether a stage of the current plan that was not cancelled lacks its last report. */
  boolean hasUnreportedStage() {
    return planEntries.stream()
        .anyMatch(entry -> !entry.isCancelled() && !entry.getReportedProgress().state().isFinal());
  }

  boolean isLive(StageEntry entry) {
    return entry.equals(liveEntries.get(entry.stage.id()));
  }

  StageEntry getStage(int number) {
    return entries.get(number - 1);
  }

  StreamEntry getStream(int streamId) {
    return streams.get(streamId);
  }

  List<StageEntry> listAllStages() {
    return entries;
  }

  List<StageEntry> listPlanStages() {
    return planEntries;
  }

  /**
   * Returns the uncancelled stages of the current plan and of its hedge, each after its producers.
   */
  List<StageEntry> listActiveStages() {
    return Stream.concat(planEntries.stream(), hedgeEntries.stream())
        .distinct()
        .filter(entry -> !entry.isCancelled())
        .toList();
  }

  List<Integer> listPlanStageNumbers() {
    return planEntries.stream().map(entry -> entry.number).toList();
  }

  List<Integer> listResultStreamIds() {
    return resultStreams.stream().map(stream -> stream.id).toList();
  }

  /** Returns the result streams and the inputs of each stage that they still wait for. */
  Set<StreamEntry> listNeededStreams() {
    Set<StreamEntry> neededStreams = listNeededStreams(resultStreams, planEntries);
    neededStreams.addAll(listNeededStreams(hedgeResultStreams, hedgeEntries));
    return neededStreams;
  }

  private static Set<StreamEntry> listNeededStreams(
      List<StreamEntry> results, List<StageEntry> stages) {
    Set<StreamEntry> neededStreams = new LinkedHashSet<>(results);
    for (StageEntry entry : stages) {
      if (!entry.isFinished() && !entry.isCancelled()) {
        entry.inputs.forEach(neededStreams::addAll);
      }
    }
    return neededStreams;
  }

  ExecutionProgress getProgress(long nowNanos) {
    Map<Long, ExecutionProgress.DispatchedStage> stages = new HashMap<>();
    Set<Site> idleSites = new HashSet<>(openedSites);
    for (StageEntry entry : liveEntries.values()) {
      StageProgress progress = entry.getProgress(nowNanos);
      stages.put(
          entry.stage.id(),
          new ExecutionProgress.DispatchedStage(
              entry.stage, progress, entry.outputs.stream().map(StreamEntry::toTransfer).toList()));
      if (progress.state() != State.FINISHED && !entry.isCancelled()) {
        idleSites.remove(entry.stage.site());
      }
    }
    idleSites.addAll(closedSites);
    return new ExecutionProgress(
        stages, Map.copyOf(generations), idleSites, Set.copyOf(excludedServers));
  }

  private void discardStages(Predicate<StageEntry> isDiscarded) {
    Set<StageEntry> discarded = new HashSet<>();
    for (StageEntry entry : liveEntries.values()) {
      if (isDiscarded.test(entry) || entry.listProducers().stream().anyMatch(discarded::contains)) {
        discarded.add(entry);
      }
    }
    discarded.forEach(entry -> liveEntries.remove(entry.stage.id()));
  }

  private List<StreamEntry> getStreams(Input input, String targetNode) {
    return input.producerIds().stream()
        .map(producerId ->
            getStream(
                Objects.requireNonNull(
                    liveEntries.get(producerId), "a plan lists a consumer before its producer"),
                input.projection(),
                targetNode))
        .toList();
  }

  private StreamEntry getStream(StageEntry producer, Projection projection, String targetNode) {
    for (StreamEntry stream : producer.outputs) {
      if (stream.projection.equals(projection) && stream.targetNode.equals(targetNode)) {
        return stream;
      }
    }
    StreamEntry stream = new StreamEntry(streams.size(), producer, projection, targetNode);
    streams.add(stream);
    producer.outputs.add(stream);
    return stream;
  }
}
