package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.adaptive.SwitchKind;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.Route;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.execution.stream.RouteChange;
import io.crosswind.server.telemetry.Telemetry;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Records the first change of route between each two nodes as a switch. Not thread-safe. */
final class RouteChanges {
  private final RunningPlan runningPlan;
  private final Telemetry telemetry;
  private final Set<List<String>> recordedPairs = new HashSet<>();

  RouteChanges(RunningPlan runningPlan, Telemetry telemetry) {
    this.runningPlan = runningPlan;
    this.telemetry = telemetry;
  }

  void observeStream(StreamEntry stream) {
    RouteChange change = stream.getStatus().routeChange();
    String fromNode = stream.producer.stage.site().node();
    if (change == null
        || !(change.isResend() || avoidsDegradedLink(fromNode, stream, change))
        || !recordedPairs.add(List.of(fromNode, stream.targetNode))) {
      return;
    }
    String reason =
        String.format(
            Locale.ROOT,
            "rows from %s to %s: %s, expected an acknowledgement in %.0f ms, waited %.0f ms; now sent %s",
            fromNode,
            stream.targetNode,
            change.isResend() ? "late" : "link estimate changed",
            change.expectedNanos() / 1e6,
            change.observedNanos() / 1e6,
            change.relay() == null ? "directly" : "through " + change.relay());
    runningPlan.recordSwitch(
        SwitchKind.RELAY,
        reason,
        List.of(stream.producer.number),
        List.of(),
        predictGainSeconds(fromNode, stream));
  }

  /**
   * A stream also overflows to a relay when its own bytes fill a healthy link, which is no switch.
   */
  private boolean avoidsDegradedLink(String fromNode, StreamEntry stream, RouteChange change) {
    if (change.relay() == null || recordedPairs.contains(List.of(fromNode, stream.targetNode))) {
      return false;
    }
    ClusterState state = telemetry.getCostModel().getState();
    LinkState direct = state.getLink(fromNode, stream.targetNode);
    return !direct.isUp()
        || (2 * direct.bytesPerSecond() < state.getLink(fromNode, change.relay()).bytesPerSecond()
            && predictGainSeconds(fromNode, stream) > 0);
  }

  private static double estimateByteCount(StreamEntry stream) {
    Stage producer = stream.producer.stage;
    double byteCount =
        stream.producer.isFinished()
            ? (double) stream.producer.getReportedProgress().byteCount()
            : producer.work().expected().byteCount();
    return byteCount * stream.projection.estimateByteFraction(producer.columnCount());
  }

  /** Returns 0 if the link model has not seen the change yet. */
  private double predictGainSeconds(String fromNode, StreamEntry stream) {
    ClusterState state = telemetry.getCostModel().getState();
    double byteCount =
        state.compressionRatio()
            * Math.max(0, estimateByteCount(stream) - (double) stream.getStatus().textByteCount());
    Route route = Route.chooseRoute(state, fromNode, stream.targetNode, byteCount);
    return Math.max(
        0,
        state.getLink(fromNode, stream.targetNode).predictSeconds(byteCount)
            - route.link().predictSeconds(byteCount));
  }
}
