package io.crosswind.server.cluster.membership;

import io.crosswind.server.exchange.Exchange;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;

/**
 * A node's copy of a versioned part of the replicated state. Nodes announce their versions in their
 * status, and one with an older version fetches the newer one. Thread-safe.
 */
public final class GossipedTable<T> {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);

  private final Exchange exchange;
  private final Object request;
  private final Class<T> type;
  private final ToLongFunction<T> versionReader;
  private final Runnable onChange;
  private final T initial;
  private volatile T current;
  private long logId;
  private final Set<String> fetchedNodes = ConcurrentHashMap.newKeySet();

  /** {@code request} is a message whose class identifies this table. */
  GossipedTable(
      Exchange exchange,
      Object request,
      Class<T> type,
      T initial,
      ToLongFunction<T> versionReader,
      Runnable onChange) {
    this.exchange = exchange;
    this.request = request;
    this.type = type;
    this.versionReader = versionReader;
    this.onChange = onChange;
    this.initial = initial;
    current = initial;
    exchange.registerCallHandler(request.getClass(), (_, _) -> getTable());
  }

  public T getTable() {
    return current;
  }

  public long getVersion() {
    return versionReader.applyAsLong(getTable());
  }

  /** Discards the table, because the versions of different logs are not comparable. */
  void switchLog(long newLogId) {
    synchronized (this) {
      logId = newLogId;
      if (current.equals(initial)) {
        return;
      }
      current = initial;
    }
    onChange.run();
  }

  /** Keeps {@code table} if it is a newer version from the current log. */
  public void offerTable(long tableLogId, T table) {
    synchronized (this) {
      if (tableLogId != logId || versionReader.applyAsLong(table) <= getVersion()) {
        return;
      }
      current = table;
    }
    onChange.run();
  }

  /** Does not block. One fetch from each node runs at a time, so a paused node delays no other. */
  void observeVersion(String node, long tableLogId, long version) {
    if (version > getVersion() && fetchedNodes.add(node)) {
      var _ =
          exchange
              .call(node, request, type, FETCH_TIMEOUT)
              .thenAccept(table -> offerTable(tableLogId, table))
              .whenComplete((_, _) -> fetchedNodes.remove(node));
    }
  }
}
