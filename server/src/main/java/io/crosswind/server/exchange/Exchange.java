package io.crosswind.server.exchange;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends records to other nodes. Components may be primitives, strings, enums, byte arrays,
 * collections, Optionals, records and sealed interfaces of records; no annotation is needed. A
 * handler is chosen by the message's exact class, or by a sealed interface that permits it.
 */
public interface Exchange {
  /** Which connections carry a message. */
  enum Priority {
    /** Small and latency-sensitive; compressed if large. */
    CONTROL,
    /** Data that the caller has already compressed. */
    BULK
  }

  /** Chooses the path of bulk messages. */
  interface Router {
    /** Returns the node to relay through, or null for the direct link. Must not block. */
    @Nullable String chooseRelay(String targetNode, long byteCount);
  }

  /** {@code handler} gets the sender and the message on an event loop, and must not block. */
  <M> void registerHandler(Class<M> type, BiConsumer<String, M> handler);

  /**
   * Sends without blocking: best effort, at most once and in no guaranteed order. A message to the
   * local node is not serialized. The serialized size is limited to 256 MiB.
   */
  void send(String node, Object message, Priority priority);

  /**
   * {@code handler} gets the sender and the request on a new virtual thread and returns a non-null
   * record or scalar. Its exception reaches the caller as a QueryException.
   */
  <Q, R> void registerCallHandler(Class<Q> type, BiFunction<String, Q, R> handler);

  /**
   * Sends a request once. On timeout the future fails with a transient QueryException (08006). A
   * request or response above 64 KiB after compression travels as bulk.
   */
  <R> CompletableFuture<R> call(String node, Object request, Class<R> type, Duration timeout);

  void setRouter(Router router);

  /** Returns the state of the direct link to each other node. */
  List<LinkSample> listLinkSamples();
}
