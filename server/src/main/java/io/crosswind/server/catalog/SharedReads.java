package io.crosswind.server.catalog;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives each caller the result of a read that starts after its call. For each key at most one read
 * runs, and all callers in the meantime share the next, so that no backlog can grow.
 */
final class SharedReads<K, V> {
  private final Function<K, V> reader;
  private final Set<K> activeKeys = new HashSet<>();
  private final Map<K, CompletableFuture<V>> nextReads = new HashMap<>();

  SharedReads(Function<K, V> reader) {
    this.reader = reader;
  }

  synchronized CompletableFuture<V> requestRead(K key) {
    CompletableFuture<V> next = nextReads.computeIfAbsent(key, _ -> new CompletableFuture<>());
    if (activeKeys.add(key)) {
      Thread.startVirtualThread(() -> runReads(key));
    }
    return next;
  }

  private void runReads(K key) {
    for (CompletableFuture<V> next = takeNextRead(key); next != null; next = takeNextRead(key)) {
      var _ = next.completeAsync(() -> reader.apply(key), Runnable::run);
    }
  }

  private synchronized @Nullable CompletableFuture<V> takeNextRead(K key) {
    CompletableFuture<V> next = nextReads.remove(key);
    if (next == null) {
      activeKeys.remove(key);
    }
    return next;
  }
}
