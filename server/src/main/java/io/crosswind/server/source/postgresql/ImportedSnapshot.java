package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.source.ServerSession.ExportedSnapshot;
import io.crosswind.server.source.postgresql.SnapshotExporter.Export;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Another gateway's snapshot, which a {@link HeldTransaction} has imported and exported again, so
 * that it outlives that gateway. {@link ExporterPool} holds its lock during every call.
 */
final class ImportedSnapshot implements LeaseCounter {
  private final Runnable onRelease;
  private int leaseCount = 1;

  private ImportedSnapshot(Runnable onRelease) {
    this.onRelease = onRelease;
  }

  /**
   * Returns an export with one lease, whose release also releases {@code transaction}. Requires a
   * server that can share snapshots; see journal/bugs/bug-sources-1.md.
   */
  static Export importSnapshot(
      ExportedSnapshot original,
      HeldTransactionPool pool,
      HeldTransaction transaction,
      CancellationToken cancellation) {
    List<CommandResult.Row> rows = new ArrayList<>();
    try (WorkerLease worker = transaction.leaseWorker("", cancellation)) {
      worker.executePipeline(
          List.of(
              Command.of("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"),
              Command.of("SET TRANSACTION SNAPSHOT " + SqlText.quoteLiteral(original.identifier())),
              Command.of("SELECT pg_current_snapshot(), pg_export_snapshot()")
                  .withResultListener(result -> rows.add(result.getFirstRow()))));
      // Identifiers repeat after a restart of the server.
      if (!rows.getFirst().getString(0).equals(original.report().snapshot())) {
        throw new QueryException(
            SqlState.SERIALIZATION_FAILURE,
            "snapshot %s is %s instead of %s"
                .formatted(
                    original.identifier(),
                    rows.getFirst().getString(0),
                    original.report().snapshot()));
      }
      transaction.markBegun(original.report());
    } catch (RuntimeException failure) {
      pool.releaseTransaction(transaction);
      throw failure;
    }
    return new Export(
        new ImportedSnapshot(() -> pool.releaseTransaction(transaction)),
        System.nanoTime(),
        null,
        "",
        0,
        CompletableFuture.completedFuture(
            new ExportedSnapshot(rows.getFirst().getString(1), original.report())));
  }

  @Override
  public void addLease() {
    leaseCount++;
  }

  @Override
  public void removeLease() {
    if (--leaseCount == 0) {
      onRelease.run();
    }
  }

  @Override
  public boolean hasLeases() {
    return leaseCount > 0;
  }
}
