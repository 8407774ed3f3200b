package io.crosswind.server.execution.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.SnapshotReport;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Small results of the queries that set {@code crosswind.max_staleness_ms}. No other query reads or
 * fills it. Grants are checked before a query gets here. Thread-safe.
 */
final class ResultCache {
  /** Covers the objects of an entry, and those of one snapshot or stored table. */
  private static final int OVERHEAD_BYTE_COUNT = 512;

  private final Cache<SharingKey, Entry> entries;

  /**
   * A whole result.
   *
   * @param currentNanos a {@code System.nanoTime()} before which every commit is in the snapshots
   */
  record Entry(
      List<Batch> batches, List<SnapshotReport> snapshots, long currentNanos, long byteCount) {
    long countTextBytes() {
      return batches.stream().mapToLong(Batch::getByteCount).sum();
    }

    List<Spool.Morsel> listMorsels() {
      return batches.stream()
          .map(
              batch -> new Spool.Morsel(batch.rowCount(), batch.getByteCount(), () -> batch, false))
          .toList();
    }
  }

  ResultCache(long maxByteCount) {
    entries =
        Caffeine.newBuilder()
            .maximumWeight(maxByteCount)
            .weigher((SharingKey _, Entry entry) -> Ints.saturatedCast(entry.byteCount()))
            .executor(Runnable::run)
            .build();
  }

  /** Returns the result of {@code key} if it is recent enough for {@code request}. */
  Optional<Entry> findEntry(SharingKey key, QueryRequest request) {
    long maxAgeNanos = TimeUnit.MILLISECONDS.toNanos(request.submitter().maxStalenessMillis());
    return maxAgeNanos == 0
        ? Optional.empty()
        : Optional.ofNullable(entries.getIfPresent(key))
            .filter(entry -> request.receivedNanos() - entry.currentNanos() <= maxAgeNanos);
  }

  /** Keeps the newer of this result and the one that {@code key} has. */
  void addEntry(
      SharingKey key,
      QueryRequest request,
      List<Batch> batches,
      List<SnapshotReport> snapshots,
      long currentNanos) {
    long objectCount =
        1L + snapshots.size() + key.storedTables().values().stream().mapToLong(List::size).sum();
    long byteCount =
        OVERHEAD_BYTE_COUNT * objectCount
            + request.query().estimateByteCount()
            + key.parameterValues().stream()
                .filter(Objects::nonNull)
                .mapToLong(String::length)
                .sum()
            + snapshots.stream().mapToLong(snapshot -> snapshot.snapshot().length()).sum()
            + batches.stream().mapToLong(Batch::getHeapByteCount).sum();
    entries
        .asMap()
        .merge(
            key,
            new Entry(batches, snapshots, currentNanos, byteCount),
            (old, added) -> added.currentNanos() - old.currentNanos() > 0 ? added : old);
  }
}
