package io.crosswind.server.cluster.querylog;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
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
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The logged queries by ID, in the order of their saves. Of a finished query only what finds and
 * expires it stays on the heap. A user is identified by {@code QueryReport.formatOwnerKey}. Only
 * {@link #findQuery} and {@link #findByKey} are thread-safe.
 */
final class QueryTable {
  /** A user's {@code Idempotency-Key}. */
  record IdempotencyKey(String user, String key) {
    static Optional<IdempotencyKey> findKey(SavedQuery query) {
      return Optional.ofNullable(query.idempotencyKey())
          .map(key -> new IdempotencyKey(query.report().formatOwnerKey(), key));
    }
  }

  /** The encoded queries at one instant. Any thread may read them until it closes this. */
  interface Capture extends Iterable<byte[]>, AutoCloseable {
    @Override
    void close();
  }

  private sealed interface Row {
    String user();

    LogUsage.ByteCounts countBytes();
  }

  private record Unfinished(LoggedQuery query) implements Row {
    @Override
    public String user() {
      return query.getReport().formatOwnerKey();
    }

    @Override
    public LogUsage.ByteCounts countBytes() {
      long characterCount = query.summary().countCharacters();
      return new LogUsage.ByteCounts(
          ROW_HEAP_BYTE_COUNT + Character.BYTES * characterCount, characterCount);
    }
  }

  private record Finished(
      String user,
      ReportArchive.Location location,
      long finishedClockMillis,
      @Nullable IdempotencyKey key)
      implements Row {
    @Override
    public LogUsage.ByteCounts countBytes() {
      return new LogUsage.ByteCounts(
          ROW_HEAP_BYTE_COUNT + (key == null ? 0 : key.key().length()), location.byteCount());
    }
  }

  /** The heap that finds, orders and expires one query. */
  private static final int ROW_HEAP_BYTE_COUNT = 500;

  private static final Interner<String> USER_NAMES = Interners.newWeakInterner();

  private final ReportArchive archive;
  private final Map<String, Row> rows = new ConcurrentHashMap<>();
  private final Deque<String> orderedIds = new ArrayDeque<>();
  private final SequencedMap<String, LoggedQuery> unfinishedQueries = new LinkedHashMap<>();

  /** When this process first stored each unfinished query. It is not replicated. */
  private final Map<String, Long> firstSeenNanos = new HashMap<>();

  /** The finished queries whose statistics are pending. */
  private final Set<String> pendingIds = new TreeSet<>();

  private final Map<IdempotencyKey, String> idsByKey = new ConcurrentHashMap<>();
  private final Map<String, Deque<String>> orderedIdsByUser = new HashMap<>();
  private LogUsage usage = new LogUsage();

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

  Optional<LoggedQuery> findByKey(IdempotencyKey key) {
    return findIdByKey(key).flatMap(this::findQuery);
  }

  Optional<String> findIdByKey(IdempotencyKey key) {
    return Optional.ofNullable(idsByKey.get(key));
  }

  Optional<LoggedQuery> findUnfinishedQuery(String id) {
    return Optional.ofNullable(unfinishedQueries.get(id));
  }

  Optional<Long> findFirstSeenNanos(String id) {
    return Optional.ofNullable(firstSeenNanos.get(id));
  }

  LogUsage getUsage() {
    return usage;
  }

  List<LoggedQuery> listUnfinishedQueries() {
    return List.copyOf(unfinishedQueries.values());
  }

  /** See {@link QueryLog#listRecentReports}. A null {@code user} selects every user's queries. */
  List<String> listRecentIds(@Nullable String user, int maxCount) {
    Deque<String> ids = user == null ? orderedIds : orderedIdsByUser.get(user);
    if (ids == null) {
      return List.of();
    }
    Stream<String> unfinishedIds =
        unfinishedQueries.reversed().keySet().stream()
            .filter(id -> user == null || getRow(id).user().equals(user));
    return Stream.concat(ids.reversed().stream().limit(maxCount), unfinishedIds.limit(maxCount))
        .distinct()
        .toList();
  }

  void putQuery(LoggedQuery query) {
    String id = query.getReport().id();
    Optional<IdempotencyKey> key = IdempotencyKey.findKey(query.summary());
    key.ifPresent(present -> idsByKey.put(present, id));
    if (query.summary().hasPendingStatistics()) {
      pendingIds.add(id);
    } else {
      pendingIds.remove(id);
    }
    Row row;
    if (query.isFinished()) {
      unfinishedQueries.remove(id);
      firstSeenNanos.remove(id);
      row =
          new Finished(
              USER_NAMES.intern(query.getReport().formatOwnerKey()),
              archive.addRecord(encodeQuery(query)),
              query.finishedClockMillis(),
              key.orElse(null));
    } else {
      unfinishedQueries.put(id, query);
      firstSeenNanos.putIfAbsent(id, System.nanoTime());
      row = new Unfinished(query);
    }
    Row replaced = rows.put(id, row);
    usage.addBytes(row.user(), row.countBytes());
    if (replaced == null) {
      orderedIds.add(id);
      orderedIdsByUser.computeIfAbsent(row.user(), _ -> new ArrayDeque<>()).add(id);
    } else {
      releaseRow(replaced);
    }
  }

  /** Returns the queries that finished before {@code clockMillis}, and still lack statistics. */
  List<LoggedQuery> listPendingStatistics(long clockMillis) {
    return pendingIds.stream()
        .map(this::getRow)
        .filter(
            row -> row instanceof Finished finished && finished.finishedClockMillis() < clockMillis)
        .map(this::readQuery)
        .toList();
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
        pendingIds.remove(id);
        if (finished.key() != null) {
          idsByKey.remove(finished.key());
        }
        releaseRow(finished);
      }
    }
    orderedIds.removeIf(id -> !rows.containsKey(id));
    orderedIdsByUser.values().forEach(ids -> ids.removeIf(id -> !rows.containsKey(id)));
    orderedIdsByUser.values().removeIf(Deque::isEmpty);
  }

  void clear() {
    removeFinishedBefore(Long.MAX_VALUE);
    rows.clear();
    orderedIds.clear();
    orderedIdsByUser.clear();
    usage = new LogUsage();
    unfinishedQueries.clear();
    firstSeenNanos.clear();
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

  private void releaseRow(Row row) {
    usage.addBytes(row.user(), row.countBytes().negate());
    if (row instanceof Finished finished) {
      archive.removeRecord(finished.location());
    }
  }

  private Row getRow(String id) {
    return Objects.requireNonNull(rows.get(id));
  }

  private LoggedQuery readQuery(Row row) {
    return row instanceof Unfinished(LoggedQuery query)
        ? query
        : RecordCodec.decodeStored(LoggedQuery.class, readBytes(row));
  }

  private byte[] readBytes(Row row) {
    return switch (row) {
      case Unfinished unfinished -> encodeQuery(unfinished.query());
      case Finished finished -> archive.readRecord(finished.location());
    };
  }

  private static byte[] encodeQuery(LoggedQuery query) {
    return RecordCodec.encodeStored(LoggedQuery.class, query);
  }
}
