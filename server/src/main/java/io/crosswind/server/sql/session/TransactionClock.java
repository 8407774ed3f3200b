package io.crosswind.server.sql.session;

import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.rules.ClockBinder;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.PartitionSummary;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.schema.SourceTable;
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

  /**
   * @param ownClockReader describes the write that has its own clock
   * @param storedSourceClock describes the write that may have stored a source's time
   */
  private record Reads(
      boolean hasReadNow,
      boolean hasStoredNow,
      @Nullable String ownClockReader,
      @Nullable String storedSourceClock) {
    static final Reads NONE = new Reads(false, false, null, null);
  }

  /** Returns a table of {@code query} that reads the clock of its statement at a source. */
  static Optional<TableName> findSourceClockTable(AnalyzedQuery query, Catalog catalog) {
    return findTable(query, catalog, table -> table.traits().readsClock());
  }

  /** A policy only filters stored rows, so only a view can have the source's time in a column. */
  private static boolean mayReturnSourceTime(SourceTable table) {
    TableTraits traits = table.traits();
    return traits.readsClock()
        && !(table.isHeap() || traits.isPartitioned() || traits.isInheritanceParent());
  }

  /** {@code condition} must imply that the table calls {@code now()}. */
  private static Optional<TableName> findTable(
      AnalyzedQuery query, Catalog catalog, Predicate<SourceTable> condition) {
    return query.tables().stream()
        .filter(name ->
            Optional.ofNullable(catalog.tables().get(name)).stream()
                .filter(table ->
                    PartitionSummary.of(table).traits().stream()
                        .anyMatch(
                            traits -> traits.readsClock() || traits.clockDefinition() != null))
                .flatMap(table -> table.partitions().stream())
                .anyMatch(partition -> condition.test(partition.table())))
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
   * table with its source's clock has that time throughout. Two times can meet only in temporary
   * tables, so a statement that uses those must have the time that the transaction has stored.
   */
  void recordQuery(AnalyzedQuery query, boolean isStored) {
    Catalog catalog = query.catalog();
    boolean usesTemporaryTables = isStored || !query.temporaryTables().isEmpty();
    boolean callsNow = Relations.containsScalar(query.relation(), ClockBinder::isNowCall);
    Optional<TableName> clockTable = findSourceClockTable(query, catalog);
    Optional<TableName> timeTable =
        callsNow ? clockTable : findTable(query, catalog, TransactionClock::mayReturnSourceTime);
    if (timeTable.isPresent() && usesTemporaryTables) {
      String reader =
          "a statement that uses temporary tables and %s, which reads its source's now(),"
              .formatted(timeTable.get().name());
      checkNoStoredSourceTime();
      if (finishedReads.hasStoredNow()) {
        throw createError(reader);
      }
      if (isStored && callsNow) {
        recordOwnClock(reader);
      } else if (isStored) {
        currentReads =
            new Reads(
                currentReads.hasReadNow(),
                currentReads.hasStoredNow(),
                currentReads.ownClockReader(),
                reader);
      }
    }
    boolean readsBoundView =
        findTable(query, catalog, table -> table.traits().clockDefinition() != null).isPresent();
    if (clockTable.isEmpty() && (callsNow || readsBoundView)) {
      if (usesTemporaryTables) {
        checkNoStoredSourceTime();
      }
      recordNow(isStored);
    }
  }

  /** Throws SQLSTATE 0A000 if an earlier statement had its own clock. */
  void recordNow(boolean isStored) {
    if (finishedReads.ownClockReader() != null) {
      throw createError(finishedReads.ownClockReader());
    }
    if (isStored) {
      checkNoStoredSourceTime();
    }
    currentReads =
        new Reads(
            true,
            isStored || currentReads.hasStoredNow(),
            currentReads.ownClockReader(),
            currentReads.storedSourceClock());
  }

  /** Throws SQLSTATE 0A000 if an earlier statement has read {@code now()}. */
  void recordOwnClock(String reader) {
    checkNoStoredSourceTime();
    if (finishedReads.hasReadNow()) {
      throw createError(reader);
    }
    currentReads = new Reads(true, true, reader, null);
  }

  private void checkNoStoredSourceTime() {
    if (finishedReads.storedSourceClock() != null) {
      throw createError(finishedReads.storedSourceClock());
    }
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
