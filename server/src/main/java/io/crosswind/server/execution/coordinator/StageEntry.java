package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.StageProgress.State;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.execution.worker.WorkerReport;
import io.crosswind.server.query.SnapshotReport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The coordinator's record of one run of a stage. Instants are on the coordinator's clock. */
final class StageEntry {
  final int number;
  final Stage stage;
  final List<List<StreamEntry>> inputs;
  final List<StreamEntry> outputs = new ArrayList<>();
  final Prediction.@Nullable StagePrediction prediction;
  private AdoptableStages.@Nullable Run adoptedRun;
  private StageProgress progress = StageProgress.DISPATCHED;
  private long reportedNanos = System.nanoTime();
  private long readyNanos = reportedNanos;

  StageEntry(
      int number,
      Stage stage,
      List<List<StreamEntry>> inputs,
      Prediction.@Nullable StagePrediction prediction) {
    this.number = number;
    this.stage = stage;
    this.inputs = inputs;
    this.prediction = prediction;
  }

  /** {@code clockOffsetNanos} is the worker's clock minus the coordinator's. */
  void applyStatus(WorkerReport.StageStatus status, long clockOffsetNanos) {
    // Reports are unordered, and an older one must not undo a final state.
    if (!progress.state().isFinal()) {
      progress = status.progress();
      reportedNanos = System.nanoTime();
      readyNanos = status.readyNanos() - clockOffsetNanos;
    }
  }

  void adoptRun(AdoptableStages.Run run) {
    adoptedRun = run;
    progress = run.progress();
  }

  boolean isAdopted() {
    return adoptedRun != null;
  }

  /** Returns the snapshot that an adopted stage has read, which no stream may have to carry. */
  @Nullable SnapshotReport getAdoptedSnapshot() {
    return adoptedRun == null ? null : adoptedRun.snapshot();
  }

  boolean isFinished() {
    return progress.state() == State.FINISHED;
  }

  long getReadyNanos() {
    return readyNanos;
  }

  StageProgress getReportedProgress() {
    return progress;
  }

  /** Returns the last report, with the time since then added to the state that it showed. */
  StageProgress getProgress(long nowNanos) {
    double ageSeconds = (nowNanos - reportedNanos) / 1e9;
    State state = progress.state();
    return new StageProgress(
        state,
        progress.rowCount(),
        progress.byteCount(),
        progress.inputWaitSeconds() + (state == State.WAITING ? ageSeconds : 0),
        progress.queueSeconds() + (state == State.QUEUED ? ageSeconds : 0),
        progress.executionSeconds() + (state == State.RUNNING ? ageSeconds : 0),
        progress.networkSeconds());
  }

  List<StageEntry> listProducers() {
    return inputs.stream().flatMap(List::stream).map(stream -> stream.producer).toList();
  }

  static List<TableVersion> listTableVersions(Stage stage, Catalog catalog) {
    return stage.site() instanceof Site.Server server
            && stage.operation() instanceof Operation.SourceSql sql
        ? catalog.listTableVersions(server.source(), sql.tables())
        : List.of();
  }

  Assignment.StageTask toTask(Catalog catalog) {
    return new Assignment.StageTask(
        number,
        stage,
        inputs.stream().map(input -> input.stream().map(stream -> stream.id).toList()).toList(),
        listTableVersions(stage, catalog),
        listProducers().stream().map(producer -> producer.number).toList(),
        adoptedRun == null ? null : adoptedRun.id());
  }
}
