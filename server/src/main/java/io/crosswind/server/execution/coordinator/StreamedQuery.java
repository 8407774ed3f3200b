package io.crosswind.server.execution.coordinator;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.query.RunningQuery;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Delivers an attempt's rows to a connected client. */
final class StreamedQuery implements RunningQuery {
  /** A longer interval between two reads is the client's delay. */
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(200).toNanos();

  private static final int FIRST_USER_OID = 16_384;

  private final QueryAttempt attempt;
  private final CancellationToken cancellation;
  private final CancellationToken.Registration clientCancellation;
  private BatchSource rows;
  private boolean hasReturnedRows;
  private boolean allowsRestoredRowTypes;
  private boolean isCursor;
  private boolean isExhausted;
  private long returnNanos;

  StreamedQuery(QueryAttempt attempt, CancellationToken cancellation) {
    this.attempt = attempt;
    this.cancellation = cancellation;
    rows = attempt.openResult();
    clientCancellation =
        cancellation.onCancel(() ->
            Thread.startVirtualThread(() -> {
              try {
                cancellation.throwIfCancelled();
              } catch (QueryException reason) {
                attempt.fail(reason.getError());
              }
            }));
  }

  @Override
  public String getId() {
    return attempt.getSavedReport().id();
  }

  @Override
  public long getEstimatedMillis() {
    return attempt.getSavedReport().estimatedMs();
  }

  @Override
  public QueryReport getReport() {
    return attempt.getClientReport();
  }

  @Override
  public List<String> listWarnings() {
    return attempt.listWarnings();
  }

  @Override
  public void allowRestoredRowTypes() {
    allowsRestoredRowTypes = true;
  }

  @Override
  public void markAsCursor() {
    isCursor = true;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (isExhausted) {
      return null;
    }
    if (hasReturnedRows && System.nanoTime() - returnNanos > MIN_PAUSE_NANOS) {
      attempt.markClientPaused();
    }
    try {
      Batch batch = readOrRestart();
      returnNanos = System.nanoTime();
      hasReturnedRows = true;
      if (batch == null) {
        attempt.commitDelivery(cancellation);
        isExhausted = true;
        return null;
      }
      return batch.toText();
    } catch (RuntimeException | Error failure) {
      attempt.fail(QueryError.fromThrowable(failure));
      throw failure;
    }
  }

  @Override
  public void close() {
    clientCancellation.close();
    attempt.fail(QueryAttempt.CANCELLED);
  }

  private @Nullable Batch readOrRestart() {
    while (true) {
      try {
        return rows.readBatch();
      } catch (QueryException failure) {
        if (hasReturnedRows) {
          throw failure;
        }
        AnalyzedQuery previous = attempt.getAnalyzedQuery();
        attempt.restartExecution(failure);
        if (!attempt.getColumns().equals(previous.columns())) {
          checkChangedColumns(previous);
        }
        rows = attempt.openResult();
      }
    }
  }

  /** Throws SQLSTATE 40001 unless the new result fits the columns of {@code previous}. */
  private void checkChangedColumns(AnalyzedQuery previous) {
    AnalyzedQuery current = attempt.getAnalyzedQuery();
    boolean hasRestoredTable = hasRestoredTableType(current);
    if (!(hasRestoredTable || hasRestoredViewType(previous, current))
        || !differsOnlyInTypeOids(previous, current)) {
      throw new QueryException(
          QueryError.of(
                  SqlState.SERIALIZATION_FAILURE,
                  "a schema change at a source changed the columns of the result; run the query again")
              .withKind(QueryError.Kind.SCHEMA_CHANGED));
    }
    if (!allowsRestoredRowTypes) {
      // After SCHEMA_CHANGED, the session would repeat the statement with the new definition.
      // Only a cursor is opened again with the views of its submission.
      throw new QueryException(
          QueryError.of(
                  SqlState.SERIALIZATION_FAILURE,
                  "a change of a %s changed the row type of a result column; run the query again"
                      .formatted(hasRestoredTable ? "tables entry" : "view"))
              .withKind(
                  isCursor && !hasRestoredTable
                      ? QueryError.Kind.SCHEMA_CHANGED
                      : QueryError.Kind.PERMANENT));
    }
  }

  /** The analysis creates a restored table's row type in {@code pg_temp}, with a new OID. */
  private static boolean hasRestoredTableType(AnalyzedQuery query) {
    return query.catalog().viewColumns().keySet().stream()
        .anyMatch(name ->
            name.schema().equals("pg_temp")
                && query.catalog().tables().containsKey(new TableName("public", name.name())));
  }

  /** A result column with the row type of a restored view becomes {@code record}. */
  private static boolean hasRestoredViewType(AnalyzedQuery previous, AnalyzedQuery current) {
    return Streams.zip(
            previous.columns().stream(),
            current.columns().stream(),
            StreamedQuery::isReplacedByRecord)
        .anyMatch(Boolean::booleanValue);
  }

  private static boolean differsOnlyInTypeOids(AnalyzedQuery previous, AnalyzedQuery current) {
    return mapTableColumns(previous).equals(mapTableColumns(current))
        && previous.columns().size() == current.columns().size()
        && Streams.zip(
                previous.columns().stream(),
                current.columns().stream(),
                StreamedQuery::hasSameTextFormat)
            .allMatch(Boolean::booleanValue);
  }

  private static Map<TableName, List<Column>> mapTableColumns(AnalyzedQuery query) {
    return Maps.transformValues(
        Maps.filterKeys(query.catalog().tables(), query.tables()::contains), LogicalTable::columns);
  }

  private static boolean hasSameTextFormat(ResultColumn previous, ResultColumn current) {
    return previous.name().equals(current.name())
        && (previous.type().equals(current.type()) || isReplacedByRecord(previous, current));
  }

  private static boolean isReplacedByRecord(ResultColumn previous, ResultColumn current) {
    return Integer.toUnsignedLong(previous.typeOid()) >= FIRST_USER_OID
        && Set.of("record", "record[]").contains(current.type().name());
  }
}
