package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.adaptive.ValidityRanges;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.plan.StageProgress.State;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.execution.worker.StageAssumptions;
import io.crosswind.server.execution.worker.WorkerReport;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.PartitionProof;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The coordinator's record of one run of a stage. Instants are on the coordinator's clock. */
final class StageEntry {
  private static final double MIN_RATE_SAMPLE_SECONDS = 0.02;

  final int number;
  final Stage stage;

  /** When the stage was planned, just before it was sent to its node. */
  final long createdNanos = System.nanoTime();

  final List<List<StreamEntry>> inputs;
  final List<StreamEntry> outputs = new ArrayList<>();
  final Prediction.@Nullable StagePrediction prediction;
  private final List<StageEntry> producers;
  private AdoptableStages.@Nullable Run adoptedRun;
  private long maxInputRowCount = Long.MAX_VALUE;
  private boolean isCancelRequested;
  private @Nullable String description;
  private @Nullable StageAssumptions assumptions;
  private StageProgress progress = StageProgress.DISPATCHED;
  private long reportedNanos = System.nanoTime();
  private long readyNanos = reportedNanos;
  private long advanceNanos = reportedNanos;
  private @Nullable Long snapshotNanos;
  private boolean isInputActive;

  /**
   * The idle seconds that the stage attained per second between its last two reports; before them,
   * the predicted rate.
   */
  private double serviceRate;

  StageEntry(
      int number,
      Stage stage,
      List<List<StreamEntry>> inputs,
      Prediction.@Nullable StagePrediction prediction) {
    this.number = number;
    this.stage = stage;
    this.inputs = inputs;
    producers = inputs.stream().flatMap(List::stream).map(stream -> stream.producer).toList();
    this.prediction = prediction;
    serviceRate =
        prediction == null || prediction.executionSeconds() == 0
            ? 0
            : Math.min(1, stage.work().expected().cpuSeconds() / prediction.executionSeconds());
  }

  /** {@code clockOffsetNanos} is the worker's clock minus the coordinator's. */
  void applyStatus(WorkerReport.StageStatus status, long clockOffsetNanos) {
    // Reports are unordered, and an older one must not undo a final state.
    if (!progress.state().isFinal()) {
      double seconds = status.progress().executionSeconds() - progress.executionSeconds();
      if (seconds > MIN_RATE_SAMPLE_SECONDS) {
        serviceRate =
            Math.clamp(
                (status.progress().attainedSeconds() - progress.attainedSeconds()) / seconds, 0, 1);
      }
      reportedNanos = System.nanoTime();
      if (status.progress().state() != progress.state()
          || status.progress().rowCount() > progress.rowCount()
          || getScanFraction(status.progress()) > getScanFraction(progress)) {
        advanceNanos = reportedNanos;
      }
      progress = status.progress();
      readyNanos = status.readyNanos() - clockOffsetNanos;
      Long workerNanos = status.snapshotNanos();
      snapshotNanos = workerNanos == null ? null : workerNanos - clockOffsetNanos;
    }
  }

  private static double getScanFraction(StageProgress stageProgress) {
    StageProgress.ScanProgress scan = stageProgress.scan();
    return scan == null ? 0 : scan.fraction();
  }

  /** Returns when a report last showed another state, more rows or more scanned pages. */
  long getAdvanceNanos() {
    return advanceNanos;
  }

  /** Returns whether that is a change. See {@link UnionMonitor}. */
  boolean setInputActive(boolean isActive) {
    boolean isChange = isActive != isInputActive;
    isInputActive = isActive;
    return isChange;
  }

  void adoptRun(AdoptableStages.Run run) {
    adoptedRun = run;
    progress = run.progress();
  }

  /** Each query is reported three times, so the text is kept. */
  String describeOperation() {
    if (description == null) {
      description =
          switch (stage.operation()) {
            case Operation.SourceSql source -> source.sql();
            case Operation.LocalSql local -> nameInputs(local.sql());
            case Operation.Evaluate evaluation -> Relations.formatTree(evaluation.relation());
            default -> stage.operation().toString();
          };
    }
    return description;
  }

  private String nameInputs(String template) {
    String sql = template;
    for (int index = 0; index < inputs.size(); index++) {
      sql = sql.replace(Operation.LocalSql.formatInputPlaceholder(index), "input_" + index);
    }
    return sql;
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

  void requestCancellation() {
    isCancelRequested = true;
  }

  /** Returns whether the stage was left out of its assignment before it finished. */
  boolean isCancelled() {
    return isCancelRequested && !isFinished();
  }

  long getReadyNanos() {
    return readyNanos;
  }

  /** See {@link WorkerReport.StageStatus#snapshotNanos}. */
  Optional<Long> findSnapshotNanos() {
    return Optional.ofNullable(snapshotNanos);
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
        progress.networkSeconds(),
        progress.storageSeconds(),
        progress.attainedSeconds()
            + (state == State.RUNNING && progress.scan() == null ? ageSeconds * serviceRate : 0),
        progress.scan());
  }

  /** Makes a statement wait at its worker if its keys are far more than expected. */
  void limitInputs() {
    if (stage.operation() instanceof Operation.SourceSql && !inputs.isEmpty()) {
      double expectedRowCount =
          listProducers().stream()
              .mapToDouble(producer ->
                  Math.max(
                      producer.stage.work().expected().rowCount(),
                      (double) producer.progress.rowCount()))
              .sum();
      maxInputRowCount = (long) ValidityRanges.computeMaxInputRowCount(expectedRowCount);
    }
  }

  /** Lifts the limit if the inputs are complete and above it. Returns whether it did. */
  boolean liftInputLimit() {
    if (maxInputRowCount == Long.MAX_VALUE || progress.state() != State.WAITING) {
      return false;
    }
    if (!producers.stream().allMatch(StageEntry::isFinished)
        || producers.stream().mapToLong(producer -> producer.progress.rowCount()).sum()
            <= maxInputRowCount) {
      return false;
    }
    maxInputRowCount = Long.MAX_VALUE;
    return true;
  }

  List<StageEntry> listProducers() {
    return producers;
  }

  static List<TableVersion> listTableVersions(Stage stage, Catalog catalog) {
    return stage.site() instanceof Site.Server server
            && stage.operation() instanceof Operation.SourceSql sql
        ? catalog.listTableVersions(server.source(), sql.tables())
        : List.of();
  }

  /** Returns the proofs at the source of {@code stage} that its table versions do not imply. */
  static List<PartitionProof> listProofs(
      Stage stage, Map<String, List<PartitionProof>> proofsBySource) {
    return stage.site() instanceof Site.Server server
            && stage.operation() instanceof Operation.SourceSql sql
        ? proofsBySource.getOrDefault(server.source(), List.of()).stream()
            .filter(proof -> !sql.tables().contains(proof.table().name()))
            .toList()
        : List.of();
  }

  Assignment.StageTask toTask(
      Catalog catalog, Map<String, List<PartitionProof>> proofsBySource, boolean allowsLearning) {
    return new Assignment.StageTask(
        number,
        allowsLearning ? stage : stage.withWork(stage.work().withoutLearning()),
        inputs.stream().map(input -> input.stream().map(stream -> stream.id).toList()).toList(),
        listTableVersions(stage, catalog),
        listProducers().stream().map(producer -> producer.number).toList(),
        adoptedRun == null ? null : adoptedRun.id(),
        maxInputRowCount,
        getAssumptions(catalog),
        listProofs(stage, proofsBySource),
        IndependentStreams.listStreamIds(this),
        isInputActive);
  }

  /** {@code catalog} is the same throughout an execution. */
  StageAssumptions getAssumptions(Catalog catalog) {
    if (assumptions == null) {
      assumptions = StageAssumptions.create(stage, catalog);
    }
    return assumptions;
  }
}
