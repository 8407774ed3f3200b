package io.crosswind.server.cluster;

import io.crosswind.server.exchange.RecordCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The logged queries by ID, in the order of their saves. Of a finished query only what finds and
 * expires it stays on the heap. Not thread-safe.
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
  private final LinkedHashMap<String, Row> rows = new LinkedHashMap<>();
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
    return Optional.ofNullable(rows.get(id)).map(this::readQuery);
  }

  /** Returns the query that has the idempotency key of {@code query}. */
  Optional<LoggedQuery> findByKey(SavedQuery query) {
    return IdempotencyKey.findKey(query).map(idsByKey::get).flatMap(this::findQuery);
  }

  List<LoggedQuery> listUnfinishedQueries() {
    return List.copyOf(unfinishedQueries.values());
  }

  List<LoggedQuery> listRecentQueries(int maxCount) {
    return rows.sequencedValues().reversed().stream().limit(maxCount).map(this::readQuery).toList();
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
    if (rows.put(id, row) instanceof Finished replaced) {
      archive.removeRecord(replaced.location());
    }
  }

  /** Lets another query take the idempotency key of {@code query}. */
  void releaseKey(SavedQuery query) {
    IdempotencyKey.findKey(query).ifPresent(key -> idsByKey.remove(key, query.report().id()));
  }

  void removeFinishedBefore(long clockMillis) {
    for (Iterator<Row> iterator = rows.values().iterator(); iterator.hasNext(); ) {
      if (iterator.next() instanceof Finished finished
          && finished.finishedClockMillis() < clockMillis) {
        iterator.remove();
        idsByKey.remove(finished.key());
        archive.removeRecord(finished.location());
      }
    }
  }

  void clear() {
    removeFinishedBefore(Long.MAX_VALUE);
    rows.clear();
    unfinishedQueries.clear();
    idsByKey.clear();
  }

  /** Copies one reference for each query. */
  Capture captureQueries() {
    List<Row> capturedRows = new ArrayList<>(rows.values());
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
