package io.crosswind.server.exchange;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends records to other nodes. {@link RecordCodec} lists the supported component types. A handler
 * is chosen by the message's exact class, or by a sealed interface that permits it.
 */
public interface Exchange {
  /**
   * Which connections carry a message, and what is spent on its latency. The exchange compresses a
   * control message; above 64 KiB it travels as bulk. A link copies up to 1 MiB of them a second.
   * The caller compresses bulk data.
   */
  enum Priority {
    /** A control message that a query waits for. On a long link it is always sent twice. */
    URGENT,
    /** A control message that is sent twice while a long link loses packets. */
    CONTROL,
    /** A control message that is sent once, because its sender also sends it to other nodes. */
    REPLICATED,
    /** A control message that is sent once, and may wait 30 ms to share a packet. */
    BACKGROUND,
    /** A control message that is sent once, and may wait for the link's next heartbeat. */
    PERIODIC,
    /** Data. Up to 12 KiB it skips the bulk queue. */
    BULK,
    /**
     * Data that a query waits for, which goes ahead of other data. On a long link it is sent twice:
     * up to two packets always, and up to 48 KiB while the link loses packets.
     */
    URGENT_BULK,
    /** Padding that travels like data, and is acknowledged however small it is. */
    PROBE;

    boolean isDeferrable() {
      return this == BACKGROUND || this == PERIODIC;
    }

    boolean isQueryTraffic() {
      return this == URGENT || this == BULK || this == URGENT_BULK;
    }

    boolean isBulk() {
      return this == BULK || this == URGENT_BULK || this == PROBE;
    }
  }

  /**
   * Marks a request that is answered on a platform thread. Virtual threads are not preempted, so on
   * a saturated node they wait for seconds, and so does every thread behind them in a lock's queue.
   */
  interface UrgentRequest {}

  /**
   * Marks a small request that many queries wait for. On a long link, it and its response also take
   * the route of the {@link CopyRouter}, because congestion is measured only after it has delayed
   * them. The first copy counts. See journal/catalog-proof-bursts.md.
   */
  interface RedundantRequest extends UrgentRequest {}

  /** Chooses a second route for a {@link RedundantRequest}. */
  interface CopyRouter {
    /**
     * Returns a relay, or {@code targetNode} for the direct link. {@code usedRelay} is that of the
     * first route, or null for the direct link. Must not block.
     */
    Optional<String> findCopyHop(String targetNode, @Nullable String usedRelay);
  }

  /** Chooses the path of each message. A silent link is bypassed whatever the router says. */
  interface Router {
    /** Returns the node to relay through, or null for the direct link. Must not block. */
    @Nullable String chooseRelay(String targetNode, long byteCount);
  }

  /**
   * {@code handler} gets the sender and the message on an event loop, or on a local sender's
   * thread, and must not block.
   */
  <M> void registerHandler(Class<M> type, BiConsumer<String, M> handler);

  /**
   * Sends without blocking: best effort, at most once and in no guaranteed order. A message to the
   * local node is not serialized. The serialized size is limited to 256 MiB.
   */
  Transmission send(String node, Object message, Priority priority);

  /** Like {@link #send}, but through {@code relay} or, if it is null, on the direct link. */
  Transmission sendThrough(String node, @Nullable String relay, Object message, Priority priority);

  /** Like {@link #send}, but never through a relay. */
  default void sendDirect(String node, Object message, Priority priority) {
    sendThrough(node, null, message, priority);
  }

  /**
   * {@code handler} gets the sender and the request on its own thread and returns a non-null record
   * or scalar. Its exception reaches the caller as a QueryException.
   */
  <Q, R> void registerCallHandler(Class<Q> type, BiFunction<String, Q, R> handler);

  /**
   * Sends a request once. On timeout, or once the node is unreachable or the request's transmission
   * is lost, the future fails with a transient QueryException (08006), although the handler may
   * have run. The future never completes on the event loop.
   */
  <R> CompletableFuture<R> call(String node, Object request, Class<R> type, Duration timeout);

  /** Returns the relay that a message of this size would take now, or null for the direct link. */
  @Nullable String findRelay(String node, long byteCount);

  /** Like {@link #findRelay}, but from the router alone, even if its choice is silent. */
  @Nullable String findRouterRelay(String node, long byteCount);

  /** Returns whether a heartbeat is overdue on either link of the route through {@code relay}. */
  boolean isRouteSilent(String node, @Nullable String relay);

  /** Returns the last known round trip of the direct link without queueing, or 0. */
  int getBaseRttMillis(String node);

  /** Returns whether a heartbeat on the direct link to {@code node} is overdue. */
  boolean isLinkSilent(String node);

  /** Returns the time since the last frame on the direct link to {@code node}; 0 for this node. */
  long getLinkSilenceNanos(String node);

  /**
   * Makes TCP search for the rate of the direct link again. After congestion has ended, BBR would
   * otherwise raise its rate by only a quarter in every eight busy round trips.
   */
  void restartRateSearch(String node);

  void setRouter(Router router);

  void setCopyRouter(CopyRouter router);

  void setLinkObserver(LinkObserver observer);

  /** Returns the state of the direct link to {@code node}, at most one heartbeat interval old. */
  LinkCounters getLinkCounters(String node);

  /** Returns the time since {@code node} last acknowledged any byte of a bulk message. */
  long getBulkSilenceNanos(String node);
}
