package io.crosswind.server.execution.stream;

import io.crosswind.server.config.PlannerConfig;
import io.crosswind.server.exchange.Exchange;
import org.jspecify.annotations.Nullable;

/**
 * The route of one stream. With {@code reoptimization} it is chosen for each chunk. Without, the
 * first chunk's route stays until it fails, and only {@code live_costs} lets that avoid a silent
 * link. Guarded by the {@link SendWindow}.
 */
final class StreamRoute implements SendWindow.Link {
  private static final int URGENT_CHUNK_COUNT = 4;

  private final Exchange exchange;
  private final String node;
  private final boolean hasLiveCosts;
  private boolean isFixed;
  private boolean isChosen;
  private @Nullable String fixedRelay;

  StreamRoute(Exchange exchange, String node, PlannerConfig config) {
    this.exchange = exchange;
    this.node = node;
    hasLiveCosts = config.liveCosts();
    isFixed = !config.reoptimization();
  }

  @Override
  public void sendChunk(StreamChunk chunk, @Nullable String relay) {
    // TCP repairs a loss in the middle of a long stream while it sends the rest.
    boolean isUrgent = chunk.sequence() < URGENT_CHUNK_COUNT || chunk.isLast();
    exchange.sendThrough(
        node, relay, chunk, isUrgent ? Exchange.Priority.URGENT_BULK : Exchange.Priority.BULK);
  }

  @Override
  public @Nullable String findRelay(long byteCount) {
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
    return exchange.isLinkSilent(relay == null ? node : relay);
  }

  @Override
  public void handleFailure() {
    isFixed = false;
  }
}
