package io.crosswind.server.source.postgresql;

import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.ServerSession.ExportedSnapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Exports any number of snapshots from one control connection, and predicts their identifiers.
 *
 * <p>A READ COMMITTED transaction takes a new snapshot for each statement and keeps every exported
 * one importable until it ends, so a snapshot needs no connection of its own.
 *
 * <p>An identifier is {@code BACKEND-TRANSACTION-INDEX}, and the last two are counters. A worker
 * can therefore send its import together with the export instead of one round trip later. To run
 * second, it first waits for an advisory lock, the <em>gate</em>, which the export releases. The
 * prediction only saves time: a worker's rows count only if the real identifier is the one that it
 * imported. See journal/source-snapshots.md.
 *
 * <p>Thread safety: {@link ExporterPool} holds its lock during every call.
 */
final class SnapshotExporter implements LeaseCounter {
  private static final int GATE_COUNT = 16;

  /** Each gate is a row of {@code pg_locks}, which all sessions of the server read. */
  private static final int SHARED_SERVER_GATE_COUNT = 4;

  /** The columns of a {@link SnapshotReport}. */
  static final String REPORT_COLUMNS =
      """
      pg_current_snapshot(), to_json(clock_timestamp() AT TIME ZONE 'UTC') #>> '{}' || 'Z',
      CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() END\
      """;

  private static final String EXPORT_SQL =
      "SELECT "
          + REPORT_COLUMNS
          + ", pg_export_snapshot(), pg_try_advisory_lock($1::int, $2::int), pg_advisory_unlock($1::int, $3::int)";
  private static final Pattern IDENTIFIER_PATTERN =
      Pattern.compile("([0-9A-F]{8})-([0-9A-F]{8})-\\d+");

  /** The gates of this many future exports are always locked. */
  private final int gateCount;

  private final ControlConnection control;
  private final ServerConfig server;
  private final String gateKey = Integer.toString(ThreadLocalRandom.current().nextInt());
  private volatile @Nullable Counters counters;
  private int nextGate;
  private int exportCountInTransaction;
  private int leaseCount;
  private long transactionStartNanos;

  /** {@code transactionOffset} is the backend's transaction number minus the connection's count. */
  private record Counters(String backend, long transactionOffset) {}

  /**
   * An export that may still be in flight.
   *
   * @param gateKey with {@code gate}, the key of the advisory lock that the export releases
   */
  record Export(
      LeaseCounter exporter,
      long requestNanos,
      @Nullable String predictedIdentifier,
      String gateKey,
      int gate,
      CompletableFuture<ExportedSnapshot> confirmation) {}

  /** Locks the first gates, and learns the counters from a first export. */
  SnapshotExporter(ControlConnection control, ServerConfig server, boolean hasManySessions) {
    gateCount = hasManySessions ? SHARED_SERVER_GATE_COUNT : GATE_COUNT;
    this.control = control;
    this.server = server;
    var _ =
        control.submitCommand(
            Command.of(
                "SELECT count(pg_try_advisory_lock($1::int, generate_series)) FROM generate_series(0, $2::int)",
                gateKey,
                Integer.toString(gateCount - 1)));
    exportSnapshot();
    removeLease();
  }

  static SnapshotReport createReport(ServerConfig server, CommandResult.Row row) {
    return new SnapshotReport(
        server.source(),
        server.name(),
        row.getString(0),
        row.getString(1),
        row.getNullableString(2));
  }

  /** Sends an export, which has one lease. */
  Export exportSnapshot() {
    long requestNanos = System.nanoTime();
    if (leaseCount++ == 0) {
      transactionStartNanos = requestNanos;
      exportCountInTransaction = 0;
    }
    exportCountInTransaction++;
    int gate = nextGate++;
    CompletableFuture<CommandResult> result =
        control.submitInTransaction(
            Command.of(
                    EXPORT_SQL, gateKey, Integer.toString(gate + gateCount), Integer.toString(gate))
                .withCaching());
    long transactionCount = control.getTransactionCount();
    Counters known = counters;
    String predictedIdentifier =
        known == null
            ? null
            : "%s-%08X-%d"
                .formatted(
                    known.backend(),
                    known.transactionOffset() + transactionCount,
                    exportCountInTransaction);
    return new Export(
        this,
        requestNanos,
        predictedIdentifier,
        gateKey,
        gate,
        result.thenApply(rows -> confirmExport(rows.getFirstRow(), transactionCount)));
  }

  @Override
  public void addLease() {
    leaseCount++;
  }

  /** Ends the transaction, and with it all its snapshots, if this was the last lease. */
  @Override
  public void removeLease() {
    if (--leaseCount == 0) {
      control.commitTransaction();
    }
  }

  /** Returns how long the open transaction has held back the server's vacuum, or 0. */
  long getTransactionAgeNanos() {
    return leaseCount == 0 ? 0 : System.nanoTime() - transactionStartNanos;
  }

  @Override
  public boolean hasLeases() {
    return leaseCount > 0;
  }

  private ExportedSnapshot confirmExport(CommandResult.Row row, long transactionCount) {
    String identifier = row.getString(3);
    Matcher matcher = IDENTIFIER_PATTERN.matcher(identifier);
    counters =
        matcher.matches() && control.hasExactTransactionCount()
            ? new Counters(
                matcher.group(1), Long.parseLong(matcher.group(2), 16) - transactionCount)
            : null;
    return new ExportedSnapshot(identifier, createReport(server, row));
  }
}
