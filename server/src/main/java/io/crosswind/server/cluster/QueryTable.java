package io.crosswind.server.cluster;

import io.crosswind.server.exchange.RecordCodec;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The logged queries by ID, in the order of their saves. Of a finished query only what finds and
 * expires it stays on the heap. Only {@link #findQuery} is thread-safe.
 */
final class QueryTable {
  /** A user's {@code Idempotency-Key}. */
  record IdempotencyKey(String user, String key) {
    static Optional<IdempotencyKey> findKey(SavedQuery query) {
      return Optional.ofNullable(query.idempotencyKey())
          .map(key -> new IdempotencyKey(query.report().user(), key));
    }
  }

  /** The encoded queries at one instant. Any thread may read them until it closes this. */
  interface Capture extends Iterable<byte[]>, AutoCloseable {
    @Override
    void close();
  }

  private sealed interface Row {}

  private record Unfinished(LoggedQuery query) implements Row {}

  private record Finished(
      ReportArchive.Location location, long finishedClockMillis, @Nullable IdempotencyKey key)
      implements Row {}

  private final ReportArchive archive;
  private final Map<String, Row> rows = new ConcurrentHashMap<>();
  private final Deque<String> orderedIds = new ArrayDeque<>();
  private final Map<String, LoggedQuery> unfinishedQueries = new LinkedHashMap<>();
  private final Map<IdempotencyKey, String> idsByKey = new HashMap<>();

  QueryTable(ReportArchive archive) {
    this.archive = archive;
  }

  int countQueries() {
    return rows.size();
  }

  boolean containsQuery(String id) {
    return rows.containsKey(id);
  }

  Optional<LoggedQuery> findQuery(String id) {
    Row row = rows.get(id);
    try {
      return Optional.ofNullable(row).map(this::readQuery);
    } catch (UncheckedIOException failure) {
      if (Objects.equals(rows.get(id), row)) {
        throw failure;
      }
      // The row was replaced or has expired meanwhile, and its file was deleted.
      return findQuery(id);
    }
  }

  /** Returns the query that has the idempotency key of {@code query}. */
  Optional<LoggedQuery> findByKey(SavedQuery query) {
    return IdempotencyKey.findKey(query).map(idsByKey::get).flatMap(this::findQuery);
  }

  List<LoggedQuery> listUnfinishedQueries() {
    return List.copyOf(unfinishedQueries.values());
  }

  List<LoggedQuery> listRecentQueries(int maxCount) {
    return orderedIds.reversed().stream()
        .limit(maxCount)
        .map(this::getRow)
        .map(this::readQuery)
        .toList();
  }

  void putQuery(LoggedQuery query) {
    String id = query.getReport().id();
    Optional<IdempotencyKey> key = IdempotencyKey.findKey(query.summary());
    key.ifPresent(present -> idsByKey.put(present, id));
    Row row;
    if (query.isFinished()) {
      unfinishedQueries.remove(id);
      row =
          new Finished(
              archive.addRecord(encodeQuery(query)), query.finishedClockMillis(), key.orElse(null));
    } else {
      unfinishedQueries.put(id, query);
      row = new Unfinished(query);
    }
    Row replaced = rows.put(id, row);
    if (replaced == null) {
      orderedIds.add(id);
    } else if (replaced instanceof Finished finished) {
      archive.removeRecord(finished.location());
    }
  }

  /** Lets another query take the idempotency key of {@code query}. */
  void releaseKey(SavedQuery query) {
    IdempotencyKey.findKey(query).ifPresent(key -> idsByKey.remove(key, query.report().id()));
  }

  void removeFinishedBefore(long clockMillis) {
    for (String id : orderedIds) {
      if (rows.get(id) instanceof Finished finished
          && finished.finishedClockMillis() < clockMillis) {
        rows.remove(id);
        idsByKey.remove(finished.key());
        archive.removeRecord(finished.location());
      }
    }
    orderedIds.removeIf(id -> !rows.containsKey(id));
  }

  void clear() {
    removeFinishedBefore(Long.MAX_VALUE);
    rows.clear();
    orderedIds.clear();
    unfinishedQueries.clear();
    idsByKey.clear();
  }

  /** Copies one reference for each query. */
  Capture captureQueries() {
    List<Row> capturedRows = orderedIds.stream().map(this::getRow).toList();
    archive.pinRecords();
    return new Capture() {
      @Override
      public Iterator<byte[]> iterator() {
        return capturedRows.stream().map(QueryTable.this::readBytes).iterator();
      }

      @Override
      public void close() {
        archive.unpinRecords();
      }
    };
  }

  private Row getRow(String id) {
    return Objects.requireNonNull(rows.get(id));
  }

  private LoggedQuery readQuery(Row row) {
    return row instanceof Unfinished(LoggedQuery query)
        ? query
        : RecordCodec.decodeValue(LoggedQuery.class, readBytes(row));
  }

  private byte[] readBytes(Row row) {
    return switch (row) {
      case Unfinished unfinished -> encodeQuery(unfinished.query());
      case Finished finished -> archive.readRecord(finished.location());
    };
  }

  private static byte[] encodeQuery(LoggedQuery query) {
    return RecordCodec.encodeValue(LoggedQuery.class, query);
  }
}
