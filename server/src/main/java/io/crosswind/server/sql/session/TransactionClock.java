package io.crosswind.server.sql.session;

import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.rules.ClockBinder;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableTraits;
import io.crosswind.server.query.AnalyzedQuery;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The times of a session's transaction and statement. A write whose {@code now()} cannot be set has
 * its own clock, and must be the only statement of its transaction that reads {@code now()}. See
 * journal/clients-transaction-time.md.
 */
final class TransactionClock {
  private Instant statementTime = readSystemTime();
  private @Nullable Instant transactionTime;

  /** What the transaction's finished statements have read. */
  private Reads finishedReads = Reads.NONE;

  /** The same with the current statement, which may be repeated after a schema change. */
  private Reads currentReads = Reads.NONE;

  /** {@code ownClockReader} describes the statement that has its own clock. */
  private record Reads(boolean hasReadNow, boolean hasStoredNow, @Nullable String ownClockReader) {
    static final Reads NONE = new Reads(false, false, null);
  }

  /** Returns a table of {@code query} that reads the clock of its statement at a source. */
  static Optional<TableName> findSourceClockTable(AnalyzedQuery query, Catalog catalog) {
    return findTable(query, catalog, TableTraits::readsClock);
  }

  private static Optional<TableName> findTable(
      AnalyzedQuery query, Catalog catalog, Predicate<TableTraits> condition) {
    return query.tables().stream()
        .filter(name ->
            Optional.ofNullable(catalog.tables().get(name)).stream()
                .flatMap(table -> table.partitions().stream())
                .anyMatch(partition -> condition.test(partition.table().traits())))
        .findFirst();
  }

  /** Called when a client's message begins a statement, and with it any implicit transaction. */
  void startStatement() {
    statementTime = readSystemTime();
    startTransaction();
  }

  void finishStatement() {
    finishedReads = currentReads;
  }

  /** Has no effect within a transaction. */
  void startTransaction() {
    var _ = getTimes();
  }

  void endTransaction() {
    transactionTime = null;
    finishedReads = Reads.NONE;
    currentReads = Reads.NONE;
  }

  /** Starts a transaction if the current message has ended the previous one. */
  QueryClock getTimes() {
    if (transactionTime == null) {
      transactionTime = statementTime;
    }
    return new QueryClock(transactionTime, statementTime);
  }

  /**
   * Throws SQLSTATE 0A000 if {@code query} would see a second value of {@code now()}. A query of a
   * table with its source's clock has that time throughout, which conflicts only if it is stored,
   * or if the query reads a temporary table after the transaction has stored its own time.
   */
  void recordQuery(AnalyzedQuery query, boolean isStored) {
    boolean callsNow = Relations.containsScalar(query.relation(), ClockBinder::isNowCall);
    Optional<String> ownClockReader =
        findSourceClockTable(query, query.catalog())
            .map(table ->
                "a query that calls now() beside %s, which reads its source's now(),"
                    .formatted(table.name()));
    if (!isStored && ownClockReader.isPresent()) {
      if (callsNow && finishedReads.hasStoredNow() && !query.temporaryTables().isEmpty()) {
        throw createError(ownClockReader.get());
      }
    } else if (callsNow && ownClockReader.isPresent()) {
      recordOwnClock(ownClockReader.get());
    } else if (callsNow
        || findTable(query, query.catalog(), traits -> traits.clockDefinition() != null)
            .isPresent()) {
      recordNow(isStored);
    }
  }

  /** Throws SQLSTATE 0A000 if an earlier statement had its own clock. */
  void recordNow(boolean isStored) {
    if (finishedReads.ownClockReader() != null) {
      throw createError(finishedReads.ownClockReader());
    }
    currentReads =
        new Reads(true, isStored || currentReads.hasStoredNow(), currentReads.ownClockReader());
  }

  /** Throws SQLSTATE 0A000 if an earlier statement has read {@code now()}. */
  void recordOwnClock(String reader) {
    if (finishedReads.hasReadNow()) {
      throw createError(reader);
    }
    currentReads = new Reads(true, true, reader);
  }

  private static QueryException createError(String reader) {
    return new QueryException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "%s cannot use the transaction's time, so the transaction would see two times; run that statement in a transaction of its own, or write its time as a constant"
            .formatted(reader));
  }

  private static Instant readSystemTime() {
    return Instant.now().truncatedTo(ChronoUnit.MICROS);
  }
}
