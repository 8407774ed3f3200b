package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.adaptive.SwitchKind;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.Route;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.execution.stream.RouteChange;
import io.crosswind.server.execution.stream.StreamStatus;
import io.crosswind.server.telemetry.Telemetry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Records as switches the first change of route between each two nodes, and each later one that
 * follows the failure or return of their link. Not thread-safe.
 */
final class RouteChanges {
  private final RunningPlan runningPlan;
  private final Telemetry telemetry;
  private final Set<List<String>> recordedPairs = new HashSet<>();
  private final Map<List<String>, LinkOutageTracker> trackersByPair = new HashMap<>();

  /** The pairs whose last recorded change was to a relay. */
  private final Set<List<String>> relayedPairs = new HashSet<>();

  RouteChanges(RunningPlan runningPlan, Telemetry telemetry) {
    this.runningPlan = runningPlan;
    this.telemetry = telemetry;
  }

  void observeStream(StreamEntry stream) {
    boolean isFirstChange = tryRecordFirstChange(stream);
    StreamStatus status = stream.getStatus();
    if (!stream.isRemote() || status.wireByteCount() == 0 || status.isComplete()) {
      return;
    }
    String fromNode = stream.producer.stage.site().node();
    List<String> pair = List.of(fromNode, stream.targetNode);
    String relay = status.lastRelay();
    boolean isChange =
        trackersByPair
            .computeIfAbsent(pair, _ -> new LinkOutageTracker())
            .observeRoute(
                relay != null,
                () ->
                    telemetry
                        .getCostModel()
                        .getState()
                        .getLink(fromNode, stream.targetNode)
                        .isUp());
    if (!isChange || isFirstChange || (relay != null && !relayedPairs.add(pair))) {
      return;
    }
    if (relay == null) {
      relayedPairs.remove(pair);
    }
    recordedPairs.add(pair);
    runningPlan.recordSwitch(
        SwitchKind.RELAY,
        "rows from %s to %s: %s"
            .formatted(
                fromNode,
                stream.targetNode,
                relay == null
                    ? "the link has returned; now sent directly"
                    : "the link is down; now sent through " + relay),
        List.of(stream.producer.number),
        List.of(),
        0);
  }

  private boolean tryRecordFirstChange(StreamEntry stream) {
    RouteChange change = stream.getStatus().routeChange();
    String fromNode = stream.producer.stage.site().node();
    if (change == null
        || !(change.isResend() || avoidsDegradedLink(fromNode, stream, change))
        || !recordedPairs.add(List.of(fromNode, stream.targetNode))) {
      return false;
    }
    if (change.relay() != null) {
      relayedPairs.add(List.of(fromNode, stream.targetNode));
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
    return true;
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
