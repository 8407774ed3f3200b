package io.crosswind.server.execution.stream;

import io.crosswind.server.config.PlannerConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.exchange.Transmission;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The route of one stream. With {@code reoptimization} it is chosen for each chunk. Without, the
 * first chunk's route stays until it fails, and only {@code live_costs} lets that avoid a silent
 * link. Guarded by the {@link SendWindow}.
 */
final class StreamRoute implements SendWindow.Link {

  private final Exchange exchange;
  private final String node;
  private final BackupRouter backupRouter;
  private final boolean hasLiveCosts;
  private Exchange.@Nullable Router assumedRouter;
  private boolean isFixed;
  private boolean isChosen;
  private @Nullable String fixedRelay;

  /** {@code assumedRouter} replaces the node's own router until its route fails. */
  StreamRoute(
      Exchange exchange,
      String node,
      PlannerConfig config,
      BackupRouter backupRouter,
      Exchange.@Nullable Router assumedRouter) {
    this.assumedRouter = assumedRouter;
    this.exchange = exchange;
    this.node = node;
    this.backupRouter = backupRouter;
    hasLiveCosts = config.liveCosts();
    isFixed = !config.reoptimization();
  }

  @Override
  public Transmission sendChunk(StreamChunk chunk, @Nullable String relay, boolean isShortStream) {
    // TCP repairs a loss in the middle of a long stream while it sends the rest.
    boolean isUrgent = isShortStream || chunk.isLast();
    return exchange.sendThrough(
        node, relay, chunk, isUrgent ? Exchange.Priority.URGENT_BULK : Exchange.Priority.BULK);
  }

  @Override
  public Transmission sendBackup(StreamChunk chunk, @Nullable String relay) {
    return exchange.sendThrough(node, relay, chunk, Exchange.Priority.BULK);
  }

  @Override
  public Optional<BackupRouter.Backup> findBackup(
      @Nullable String relay, long byteCount, long backlogByteCount, boolean isLast) {
    return isFixed || !hasLiveCosts
        ? Optional.empty()
        : backupRouter
            .findBackup(relay, byteCount, backlogByteCount, isLast)
            .filter(backup -> !isSilent(backup.relay()));
  }

  /** The direct link's round trip stands for that of a relay's second link. */
  @Override
  public long getRoundTripNanos(@Nullable String relay) {
    return TimeUnit.MILLISECONDS.toNanos(
        (long) exchange.getBaseRttMillis(node)
            + (relay == null ? 0 : exchange.getBaseRttMillis(relay)));
  }

  @Override
  public @Nullable String findRelay(long byteCount) {
    if (assumedRouter != null) {
      return assumedRouter.chooseRelay(node, byteCount);
    }
    if (!isFixed) {
      return exchange.findRelay(node, byteCount);
    }
    if (!isChosen) {
      isChosen = true;
      fixedRelay =
          hasLiveCosts
              ? exchange.findRelay(node, byteCount)
              : exchange.findRouterRelay(node, byteCount);
    }
    return fixedRelay;
  }

  @Override
  public boolean isSilent(@Nullable String relay) {
    return exchange.isRouteSilent(node, relay);
  }

  @Override
  public long getSilenceNanos(@Nullable String relay) {
    return exchange.getBulkSilenceNanos(relay == null ? node : relay);
  }

  @Override
  public void handleFailure() {
    isFixed = false;
    assumedRouter = null;
  }
}
