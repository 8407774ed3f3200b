package io.crosswind.server.execution.worker;

import io.crosswind.planner.plan.StageProgress;
import io.crosswind.server.batch.SpoolScope;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.PollRateLimiter;
import io.crosswind.server.concurrent.QueryThreads;
import io.crosswind.server.concurrent.Sleeper;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.execution.stream.InboundStream;
import io.crosswind.server.execution.stream.OutboundStream;
import io.crosswind.server.execution.stream.StreamStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells an execution's coordinator what changed: at once when a stage ends or leaves a validity
 * range, and on a timer.
 */
final class Reporter {
  private static final PollRateLimiter PROGRESS_CHECKS =
      new PollRateLimiter(Duration.ofMillis(200), Duration.ofMillis(800));
  private static final double MIN_REPORTED_RUNNING_SECONDS = 0.15;
  private static final long FULL_REPORT_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  /** What there is to report on. */
  record State(
      int version,
      List<StageRun> runs,
      List<InboundStream> inboundStreams,
      List<OutboundStream> outboundStreams,
      SpoolScope scope) {}

  private final long executionId;
  private final String coordinator;
  private final long coordinatorIncarnation;
  private final WorkerServices services;
  private final Supplier<State> stateSupplier;
  private final long assignmentNanos = System.nanoTime();
  private final Sleeper sleeper = new Sleeper();
  private final Map<Integer, WorkerReport.StageStatus> reportedStages = new HashMap<>();
  private final Set<StreamStatus> reportedStreams = new HashSet<>();
  private int reportedVersion;
  private volatile long nextFullReportNanos = assignmentNanos + FULL_REPORT_INTERVAL_NANOS;
  private volatile boolean isStopped;

  Reporter(
      long executionId,
      String coordinator,
      long coordinatorIncarnation,
      WorkerServices services,
      Supplier<State> stateSupplier) {
    this.executionId = executionId;
    this.coordinator = coordinator;
    this.coordinatorIncarnation = coordinatorIncarnation;
    this.services = services;
    this.stateSupplier = stateSupplier;
  }

  void start(Consumer<Throwable> failureHandler) {
    QueryThreads.startThread(this::reportUntilStopped, failureHandler);
  }

  String getCoordinator() {
    return coordinator;
  }

  void requestReport() {
    sleeper.wakeUp();
  }

  void requestFullReport() {
    nextFullReportNanos = System.nanoTime();
    requestReport();
  }

  /** Sends one last report of whatever has not been reported. */
  void stop() {
    isStopped = true;
    requestReport();
  }

  boolean isCoordinatorAlive() {
    Membership membership = services.membership();
    return coordinator.equals(membership.getLocalNode())
        || (membership.isAlive(coordinator)
            && membership.getIncarnation(coordinator) == coordinatorIncarnation);
  }

  private void reportUntilStopped() {
    boolean isLastReport;
    do {
      PROGRESS_CHECKS.awaitNextPoll(sleeper);
      isLastReport = isStopped;
      sendReport(stateSupplier.get(), isLastReport);
    } while (!isLastReport);
  }

  private void sendReport(State state, boolean isLastReport) {
    long nowNanos = System.nanoTime();
    boolean isFull = nowNanos - nextFullReportNanos >= 0;
    if (isFull) {
      nextFullReportNanos = nowNanos + FULL_REPORT_INTERVAL_NANOS;
      reportedStages.clear();
      reportedStreams.clear();
    }
    List<WorkerReport.StageStatus> stages = new ArrayList<>();
    for (StageRun run : state.runs()) {
      WorkerReport.StageStatus status = run.getStatus();
      if (hasChanged(reportedStages.get(status.number()), status)) {
        reportedStages.put(status.number(), status);
        stages.add(status);
      }
    }
    List<StreamStatus> streams =
        state.inboundStreams().stream()
            .map(InboundStream::getStatus)
            .filter(status ->
                (status.isComplete() || status.textByteCount() > 0) && reportedStreams.add(status))
            .toList();
    boolean isNewVersion = state.version() != reportedVersion && !isLastReport;
    if (stages.isEmpty() && streams.isEmpty() && !isFull && !isNewVersion) {
      return;
    }
    reportedVersion = state.version();
    Set<String> unreachableNodes =
        state.outboundStreams().stream()
            .filter(OutboundStream::isStalled)
            .map(OutboundStream::getTargetNode)
            .collect(Collectors.toSet());
    services
        .exchange()
        .send(
            coordinator,
            new WorkerReport(
                executionId,
                state.version(),
                assignmentNanos,
                nowNanos,
                stages,
                streams,
                unreachableNodes,
                state.scope().isReleasing(),
                state.scope().getCompressionRatio(),
                state.runs().stream().anyMatch(StageRun::isStarting),
                null),
            Exchange.Priority.CONTROL);
  }

  /** The coordinator extrapolates waiting times, but not the service that a stage receives. */
  private static boolean hasChanged(
      WorkerReport.@Nullable StageStatus previous, WorkerReport.StageStatus current) {
    if (previous == null) {
      return current.progress().state() != StageProgress.State.WAITING;
    }
    return previous.progress().state() != current.progress().state()
        || current.progress().executionSeconds() - previous.progress().executionSeconds()
            > MIN_REPORTED_RUNNING_SECONDS
        || previous.progress().rowCount() != current.progress().rowCount();
  }
}
