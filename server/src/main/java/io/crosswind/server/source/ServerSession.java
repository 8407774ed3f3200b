package io.crosswind.server.source;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.scheduling.ConnectionBudget;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's connections to one run of one server. When the server restarts, falls silent or gets
 * a new gateway, the session closes itself and its snapshots are lost.
 */
public interface ServerSession extends AutoCloseable {
  /**
   * What a standby itself knows of its primary.
   *
   * @param receivedOffset the end of the log that it has received or been told of; null unless it
   *     is streaming
   * @param commitAgeSeconds the age of the last replayed commit by the standby's clock; infinite if
   *     there is none
   * @param commitEpochSeconds the time of that commit by the primary's clock; 0 if there is none
   * @param transferSeconds how long ago the primary's log can have ended at {@code receivedOffset};
   *     0 if nothing shows a delay
   */
  record RecoveryProgress(
      @Nullable Long receivedOffset,
      double commitAgeSeconds,
      double commitEpochSeconds,
      double transferSeconds) {}

  /** A snapshot that other sessions can import under {@code identifier}, while it is open. */
  record ExportedSnapshot(String identifier, SnapshotReport report) {}

  /** A consistent view of the server's data. */
  interface Snapshot extends AutoCloseable {
    /**
     * Streams the statement's rows, and fails if a table differs from the statement's version of it
     * or can no longer be read as of this snapshot. May be called concurrently.
     */
    SourceTiming executeStatement(
        SourceStatement statement,
        StatementListener listener,
        Consumer<Batch> output,
        CancellationToken cancellation);

    /** Returns the report, which is present once a statement has produced a row or finished. */
    Optional<SnapshotReport> findReport();

    /**
     * Returns another reference to this snapshot, which must be closed too. The snapshot must be
     * open, and not for a single statement.
     */
    Snapshot addReference();

    /** Returns empty unless the snapshot is open, and the server has confirmed its export. */
    Optional<ExportedSnapshot> findExport();

    /**
     * Returns whether the rows that {@code statement} has returned depend on this snapshot alone,
     * and not on a foreign table or on its transaction's time.
     */
    boolean isReproducible(SourceStatement statement);

    @Override
    void close();
  }

  /**
   * Returns, without waiting for the server, a snapshot that is taken after {@code notBeforeNanos}.
   *
   * @param isSingleStatement whether only one statement will use it; must be true unless {@link
   *     #canShareSnapshots}
   */
  Snapshot acquireSnapshot(long notBeforeNanos, boolean isSingleStatement);

  /**
   * Returns whether several connections can read one snapshot. Otherwise, a snapshot for several
   * statements occupies a connection, on which they run one after the other.
   */
  boolean canShareSnapshots();

  /**
   * Waits for a connection to occupy, and returns a snapshot that is taken on it after {@code
   * notBeforeNanos}. The caller must hold no slot. {@code firstStatement} will run in it.
   */
  Snapshot reserveSnapshot(
      long notBeforeNanos, SourceStatement firstStatement, CancellationToken cancellation);

  /** Like {@link #reserveSnapshot}, but returns empty unless connections are to spare. */
  Optional<Snapshot> tryReserveSnapshot();

  /**
   * Keeps another gateway's snapshot open, on a connection that it occupies. Returns empty if no
   * connection is to spare, or unless {@link #canShareSnapshots}. Throws if the snapshot is gone.
   */
  Optional<Snapshot> tryImportSnapshot(ExportedSnapshot original);

  /** Returns for how long {@link #reserveSnapshot} has had no connection to offer. */
  double getReservationStallSeconds();

  /** Runs {@code action} on a connection that counts as one running statement. */
  <T> T readSchema(Function<SchemaReader, T> action, CancellationToken cancellation);

  /** Like {@link #readSchema}. */
  <T> T readStorage(Function<StorageReader, T> action, CancellationToken cancellation);

  /**
   * Returns the partitions of {@code parent} that {@code statement} reads, or none unless each can
   * be read in page ranges under its own name.
   *
   * @param executor runs a statement in the snapshot of {@code statement}, and returns its rows
   */
  List<ScannedPartition> listPartitions(
      SourceStatement statement, TableName parent, Function<SourceStatement, List<Batch>> executor);

  /**
   * Returns the names of the tables that the server would read in full for {@code statement}, or
   * none if it cannot tell.
   *
   * @param executor as for {@link #listPartitions}
   */
  default Set<String> listScannedTables(
      SourceStatement statement, Function<SourceStatement, List<Batch>> executor) {
    return Set.of();
  }

  ProbeSample probeLoad(int clockReadCount, int paddingByteCount);

  /** Returns the server instance that every connection of this session reaches. */
  ServerInstance getInstance();

  LogPosition readLogPosition();

  boolean isInRecovery();

  /** Requires {@link #isInRecovery}. */
  RecoveryProgress readRecoveryProgress();

  /** Returns the server's wall clock. */
  long readClockMillis();

  /**
   * Returns each table's current definition hash, or 0 if it is missing. See also {@link
   * PartitionProof#UNREADABLE_TABLE_HASH}. Needs no slot.
   */
  List<Long> readDefinitionHashes(List<TableVersion> tables);

  /** See {@link TableInspector#readDependencyHash}. */
  long readDependencyHash(TableName table, List<String> columnNames);

  /** Returns the time since the server last answered. */
  long getSilenceNanos();

  /** Returns true if the server is known to have sent a response that this node has yet to read. */
  default boolean hasUnreadResponse() {
    return false;
  }

  /** Returns how many connections are available to statements now. */
  int getConnectionLimit();

  /** Returns by how much {@link #getConnectionLimit} would rise if statements were queued. */
  int getBorrowableConnectionCount();

  /** Does not block. The connection limit follows within a few round trips. */
  void updateBudgetSettings(ConnectionBudget.Settings settings);

  /**
   * Notes that queries use the server, with {@code statementCount} statements running or queued.
   * Without such calls, the session returns what it has borrowed and releases idle connections.
   */
  void recordDemand(int statementCount);

  /**
   * Lowers the connection limit to those in use and a few spares, and closes the others. Returns
   * the most connections that the session can have from now on.
   */
  int shrinkConnectionLimit();

  /** Promotes or demotes the session, and fences the nodes that are no longer protected. */
  default void updateOwnership(SourceDriver.Ownership ownership) {}

  /**
   * Has the server end this session when a later gateway connects as {@code successorRole}, which
   * cannot terminate it. Does not block.
   */
  void startWatchdog(String successorRole);

  /** Returns 1, or a fraction if the statement can share a connection with others. */
  double getConnectionShare(SourceStatement statement);

  double getRoundTripSeconds();

  SaturatedTransfer getSaturatedTransfer();

  /** Returns false while the server is late in answering, and after the session has closed. */
  boolean isResponsive();

  /** Runs {@code action}, which must not block, once the session has closed. */
  void onClose(Runnable action);

  /** Returns why the session closed, or empty while it is open. */
  Optional<QueryError> findFailure();

  @Override
  void close();
}
