package io.crosswind.planner.cost;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The way from one node to another: the direct link, or two links through {@code relayNode}.
 *
 * @param link the end-to-end state; a relay forwards frames as they arrive, so delays add up and
 *     the slower hop sets the rate
 */
public record Route(@Nullable String relayNode, LinkState link) {
  /** The time charged for a transfer between nodes that no route connects. */
  private static final double UNREACHABLE_SECONDS = 30;

  /** A relay doubles the bytes on the WAN, so it must save this fraction of the transfer time. */
  private static final double MIN_RELAY_GAIN_RATIO = 0.25;

  /** It must also save this fraction of the one-way delay, and this many seconds. */
  private static final double MIN_RELAY_DELAY_GAIN_RATIO = 0.05;

  private static final double MIN_RELAY_GAIN_SECONDS = 0.008;

  /** Returns the fastest route for a transfer of {@code byteCount} bytes on the wire. */
  public static Route chooseRoute(
      ClusterState state, String fromNode, String toNode, double byteCount) {
    LinkState direct = state.getLink(fromNode, toNode);
    Route best =
        new Route(
            null,
            direct.isUp()
                ? direct
                : LinkState.of(2 * UNREACHABLE_SECONDS, direct.bytesPerSecond()));
    double delaySeconds = best.link.roundTripSeconds() / 2;
    double maxSeconds =
        delaySeconds * (1 - MIN_RELAY_DELAY_GAIN_RATIO)
            + (best.link.predictSeconds(byteCount) - delaySeconds) * (1 - MIN_RELAY_GAIN_RATIO)
            - MIN_RELAY_GAIN_SECONDS;
    ClusterState.NodeState from = state.nodes().get(fromNode);
    ClusterState.NodeState to = state.nodes().get(toNode);
    for (Map.Entry<String, ClusterState.NodeState> relay : state.nodes().entrySet()) {
      String relayNode = relay.getKey();
      // A relay in either end's region would use the same WAN link, whatever its own samples say.
      boolean sharesLink =
          isInRegionOf(relay.getValue(), from) || isInRegionOf(relay.getValue(), to);
      if (relayNode.equals(fromNode) || relayNode.equals(toNode) || (sharesLink && direct.isUp())) {
        continue;
      }
      LinkState first = state.getLink(fromNode, relayNode);
      if (!first.isUp() || first.roundTripSeconds() / 2 >= maxSeconds) {
        continue;
      }
      LinkState second = state.getLink(relayNode, toNode);
      if (!isUsable(first) || !isUsable(second)) {
        continue;
      }
      LinkState relayed = concatenateLinks(first, second);
      double seconds = relayed.predictSeconds(byteCount);
      if (seconds < maxSeconds) {
        maxSeconds = seconds;
        best = new Route(relayNode, relayed);
      }
    }
    return best;
  }

  /**
   * Returns the fastest route between two regions that shares no link with the route through {@code
   * usedRelay}, which is null for the direct link.
   */
  public static Optional<Route> findDisjointRoute(
      ClusterState state,
      String fromNode,
      String toNode,
      @Nullable String usedRelay,
      double byteCount) {
    ClusterState.NodeState from = state.nodes().get(fromNode);
    ClusterState.NodeState to = state.nodes().get(toNode);
    if (from == null || to == null || isInRegionOf(from, to)) {
      return Optional.empty();
    }
    ClusterState.NodeState used = usedRelay == null ? null : state.nodes().get(usedRelay);
    List<Route> routes = new ArrayList<>();
    LinkState direct = state.getLink(fromNode, toNode);
    if (usedRelay != null && direct.isUp()) {
      routes.add(new Route(null, direct));
    }
    state
        .nodes()
        .forEach((relayNode, relay) -> {
          if (!isInRegionOf(relay, from)
              && !isInRegionOf(relay, to)
              && !isInRegionOf(relay, used)) {
            LinkState first = state.getLink(fromNode, relayNode);
            LinkState second = state.getLink(relayNode, toNode);
            if (isUsable(first) && isUsable(second)) {
              routes.add(new Route(relayNode, concatenateLinks(first, second)));
            }
          }
        });
    return routes.stream()
        .min(Comparator.comparingDouble(route -> route.link.predictSeconds(byteCount)));
  }

  private static boolean isUsable(LinkState link) {
    return link.isUp() && !link.equals(LinkState.UNMEASURED);
  }

  /** A link with a queue has a transfer of its own, from which a detour takes half of the rate. */
  private static double computeSharedRate(LinkState link) {
    return link.bytesPerSecond()
        / (link.queuedByteCount() > LinkState.FIRST_FLIGHT_BYTE_COUNT ? 2 : 1);
  }

  private static boolean isInRegionOf(
      ClusterState.NodeState node, ClusterState.@Nullable NodeState other) {
    return other != null && node.region().equals(other.region());
  }

  private static LinkState concatenateLinks(LinkState first, LinkState second) {
    double bytesPerSecond = Math.min(computeSharedRate(first), computeSharedRate(second));
    double queuedSeconds =
        first.queuedByteCount() / first.bytesPerSecond()
            + second.queuedByteCount() / second.bytesPerSecond();
    return new LinkState(
        true,
        first.roundTripSeconds() + second.roundTripSeconds(),
        bytesPerSecond,
        Math.min(first.initialBytesPerSecond(), second.initialBytesPerSecond()),
        Math.max(first.lossRate(), second.lossRate()),
        queuedSeconds * bytesPerSecond,
        Math.max(first.logDeviation(), second.logDeviation()));
  }
}
