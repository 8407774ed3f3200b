package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.adaptive.SwitchKind;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.query.StageReport;
import io.crosswind.server.query.SwitchReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The reportable state of an execution. */
record ExecutionSummary(
    List<StageReport> stages, List<SnapshotReport> snapshots, List<SwitchReport> switches) {

  static final ExecutionSummary EMPTY = new ExecutionSummary(List.of(), List.of(), List.of());

  /** A smaller difference may be due to the ages of the sender's and the receiver's reports. */
  private static final long MIN_BACKLOG_BYTE_COUNT = 4 << 20;

  /** Returns this summary with a last switch that abandons every stage. */
  ExecutionSummary addRestart(double atMillis, String reason) {
    var restart =
        new SwitchReport(
            atMillis,
            reason,
            List.of(),
            stages.stream().filter(StageReport::isInFinalPlan).map(StageReport::id).toList(),
            0,
            SwitchKind.RECOVERY);
    return new ExecutionSummary(
        stages, snapshots, Stream.concat(switches.stream(), Stream.of(restart)).toList());
  }

  /** Puts the stages and switches of {@code earlier} executions first, and renumbers its own. */
  ExecutionSummary addAbandoned(ExecutionSummary earlier) {
    if (earlier.switches.isEmpty()) {
      return this;
    }
    int offset = earlier.stages.size();
    return new ExecutionSummary(
        Stream.concat(
                earlier.stages.stream().map(stage -> renumberStage(stage, 0, false)),
                stages.stream().map(stage -> renumberStage(stage, offset, stage.isInFinalPlan())))
            .toList(),
        snapshots,
        Stream.concat(
                earlier.switches.stream(),
                switches.stream()
                    .map(each ->
                        new SwitchReport(
                            each.atMs(),
                            each.reason(),
                            addOffset(each.keptStages(), offset),
                            addOffset(each.abandonedStages(), offset),
                            each.predictedGainMs(),
                            each.kind())))
            .toList());
  }

  private static StageReport renumberStage(StageReport stage, int offset, boolean isInFinalPlan) {
    return stage.withDefinition(
        stage.id() + offset, stage.sql(), addOffset(stage.inputs(), offset), isInFinalPlan);
  }

  private static List<Integer> addOffset(List<Integer> numbers, int offset) {
    return numbers.stream().map(number -> number + offset).toList();
  }

  /** Stage start times count from {@code submittedNanos}. */
  static ExecutionSummary create(
      StageGraph graph,
      Map<Site, SnapshotReport> snapshotsBySite,
      List<SwitchReport> switches,
      long submittedNanos,
      boolean isStopped) {
    Set<StageEntry> planEntries = new HashSet<>(graph.listPlanStages());
    Set<StreamEntry> abandonedStreams = new HashSet<>();
    graph.listAllStages().forEach(entry -> entry.inputs.forEach(abandonedStreams::addAll));
    planEntries.forEach(
        entry -> entry.inputs.forEach(input -> input.forEach(abandonedStreams::remove)));
    long nowNanos = System.nanoTime();
    List<StageReport> stages = new ArrayList<>();
    for (StageEntry entry : graph.listAllStages()) {
      boolean isActive = !isStopped && graph.isLive(entry);
      stages.add(
          createStageReport(
              entry,
              isActive ? entry.getProgress(nowNanos) : entry.getReportedProgress(),
              isActive,
              planEntries.contains(entry),
              planEntries.contains(entry) ? abandonedStreams : Set.of(),
              submittedNanos));
    }
    List<SnapshotReport> snapshots =
        graph.listPlanStages().stream()
            .map(entry ->
                snapshotsBySite.getOrDefault(entry.stage.site(), entry.getAdoptedSnapshot()))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    return new ExecutionSummary(stages, snapshots, List.copyOf(switches));
  }

  /** The time of {@code untimedStreams} is no part of the stage's. */
  private static StageReport createStageReport(
      StageEntry entry,
      StageProgress progress,
      boolean isActive,
      boolean isInPlan,
      Set<StreamEntry> untimedStreams,
      long submittedNanos) {
    double endNanos =
        (double) (entry.getReadyNanos() - submittedNanos)
            + (progress.queueSeconds() + progress.executionSeconds()) * 1e9;
    double transferMillis = 0;
    long wireByteCount = 0;
    for (StreamEntry stream : entry.outputs) {
      if (stream.isRemote()) {
        wireByteCount += stream.getStatus().wireByteCount();
        if ((stream.isComplete() || stream.getStatus().wireByteCount() > 0)
            && !untimedStreams.contains(stream)) {
          transferMillis =
              Math.max(
                  transferMillis,
                  ((double) (stream.getStatus().lastChunkNanos() - submittedNanos) - endNanos)
                      / 1e6);
        }
      }
    }
    double sourceMillis = (progress.executionSeconds() - progress.networkSeconds()) * 1e3;
    Prediction.StagePrediction prediction = entry.prediction;
    double estimatedSeconds =
        prediction == null
            ? 0
            : prediction.queueSeconds()
                + prediction.executionSeconds()
                + prediction.transferSeconds();
    StageProgress.State state =
        isActive || progress.state().isFinal() ? progress.state() : StageProgress.State.CANCELLED;
    return new StageReport(
        entry.number,
        entry.stage.site().getName(),
        entry.stage.site().node(),
        entry.describeOperation(),
        entry.listProducers().stream().map(producer -> producer.number).distinct().toList(),
        state.name().toLowerCase(Locale.ROOT),
        Math.round(entry.stage.work().expected().rowCount()),
        progress.rowCount(),
        roundMillis(estimatedSeconds * 1e3),
        roundMillis((progress.queueSeconds() + progress.executionSeconds()) * 1e3 + transferMillis),
        roundMillis((entry.getReadyNanos() - submittedNanos) / 1e6),
        roundMillis(progress.queueSeconds() * 1e3),
        roundMillis(sourceMillis),
        roundMillis(progress.networkSeconds() * 1e3 + transferMillis),
        wireByteCount,
        isInPlan,
        roundMillis((entry.createdNanos - submittedNanos) / 1e6),
        entry.outputs.stream()
            .map(stream -> stream.getStatus().lastRelay())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null),
        progress.byteCount(),
        /* workShare= */ 1,
        entry.stage.site() instanceof Site.Server server ? server.source() : null,
        roundMillis(sourceMillis * computeBacklogFraction(entry, progress)));
  }

  /** Returns the fraction of an unfinished stage's output that has yet to reach another node. */
  private static double computeBacklogFraction(StageEntry entry, StageProgress progress) {
    // The stream of any other projection has an unknown size.
    Projection wholeOutput = Projection.ofAllColumns(entry.stage.columnCount());
    long backlogByteCount =
        entry.outputs.stream()
            .filter(stream -> stream.isRemote() && stream.projection.equals(wholeOutput))
            .mapToLong(stream -> progress.byteCount() - stream.getStatus().textByteCount())
            .min()
            .orElse(0);
    return entry.isFinished() || backlogByteCount < MIN_BACKLOG_BYTE_COUNT
        ? 0
        : (double) backlogByteCount / (double) progress.byteCount();
  }

  private static double roundMillis(double millis) {
    return (double) Math.round(Math.max(0, millis) * 10) / 10;
  }
}
