package io.crosswind.server.execution.stream;

import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.Route;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses when a chunk is copied to a second route, and to which. The link model lags seconds
 * behind congestion and cannot foresee a lost packet. See journal/exchange-backup-routes.md.
 */
record BackupRouter(Supplier<ClusterState> stateSupplier, String fromNode, String toNode) {
  /** A chunk up to this size costs less to copy at once than its lost packet costs to repair. */
  private static final long MAX_EAGER_BYTE_COUNT = 48 << 10;

  /** One retransmission keeps a quiet link's estimate above this for about 40 s. */
  private static final double MIN_LOSS_RATE = 1e-5;

  /** Covers the receiver's decoding and the 30 ms for which it defers an acknowledgement. */
  private static final double ACK_MARGIN_SECONDS = 0.04;

  /** A copy through {@code relay}, due once the chunk is unacknowledged for {@code delayNanos}. */
  record Backup(@Nullable String relay, long delayNanos) {}

  /**
   * A copy is due when the second route would already have delivered the chunk, so a slow first
   * route at most doubles the time, and one that is as fast causes no copy.
   *
   * @param backlogByteCount the chunk and the bytes ahead of it on the route through {@code relay}
   * @param isLast whether the chunk ends its stream
   */
  Optional<Backup> findBackup(
      @Nullable String relay, long byteCount, long backlogByteCount, boolean isLast) {
    ClusterState state = stateSupplier.get();
    LinkState direct = state.getLink(fromNode, toNode);
    return Route.findDisjointRoute(state, fromNode, toNode, relay, (double) backlogByteCount)
        .map(route -> {
          // A relay is used only while the direct link is degraded.
          boolean isEager =
              isLast && byteCount <= MAX_EAGER_BYTE_COUNT && (relay != null || isDisturbed(direct));
          double delaySeconds =
              route.link().predictSeconds((double) backlogByteCount)
                  + direct.roundTripSeconds() / 2
                  + ACK_MARGIN_SECONDS;
          return new Backup(route.relayNode(), isEager ? 0 : (long) (delaySeconds * 1e9));
        });
  }

  private static boolean isDisturbed(LinkState link) {
    return link.lossRate() >= MIN_LOSS_RATE
        || link.queuedByteCount() > LinkState.FIRST_FLIGHT_BYTE_COUNT;
  }
}
