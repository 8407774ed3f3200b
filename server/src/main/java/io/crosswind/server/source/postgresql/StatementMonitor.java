package io.crosswind.server.source.postgresql;

import com.google.common.collect.Maps;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.Sleeper;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.source.SaturatedTransfer;
import io.crosswind.server.source.SourceErrors;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Watches statements that have run for a while. It aborts one whose lock blocks another session,
 * because a queued ALTER TABLE in turn blocks the source's own reads and writes, and it samples
 * whether each is waiting for the network or for I/O, so that neither looks like CPU load.
 */
final class StatementMonitor {
  private static final long MIN_AGE_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MAX_PENDING_SAMPLE_COUNT = 3;
  private static final long MAX_ANSWER_DELAY_NANOS = Duration.ofMillis(300).toNanos();

  /**
   * The backends that block another session. Concurrent DDL waits for the transactions that lock
   * its table, and blocks nobody itself, so short statements may finish. An index build waits for
   * all older snapshots instead, which the abort of a statement would not release.
   */
  private static final String BLOCKING_PIDS_SQL =
      """
      SELECT unnest(pg_blocking_pids(waiter.pid)) FROM pg_locks AS waiter
      WHERE NOT granted AND (locktype = 'relation'
        OR (locktype = 'virtualxid' AND waitstart < clock_timestamp() - interval '2 s'
          AND waiter.pid NOT IN (SELECT pid FROM pg_stat_progress_create_index)))\
      """;

  /** A function that sets its own {@code lock_timeout} may wait longer for an advisory lock. */
  private static final String SAMPLE_SQL =
      """
      SELECT pid, wait_event IS NOT DISTINCT FROM 'ClientWrite',
             pid IN (%s),
             wait_event_type IS NOT DISTINCT FROM 'IO' OR wait_event IS NOT DISTINCT FROM 'BufferIO',
             wait_event_type IS NOT DISTINCT FROM 'Lock' AND pid IN (SELECT pid FROM pg_locks
               WHERE waitstart < clock_timestamp() - $2::interval
                 AND NOT (locktype = 'advisory' AND EXISTS (SELECT FROM pg_proc
                   WHERE oid >= 16384 AND proconfig::text ~ '[{,"]lock_timeout='))),
             wait_event_type IS NOT DISTINCT FROM 'Lock'
      FROM pg_stat_get_activity(NULL) WHERE pid = ANY ($1::int[]) AND state <> 'idle'
        AND wait_event IS DISTINCT FROM 'ClientRead'\
      """
          .formatted(BLOCKING_PIDS_SQL);

  private static final String BLOCKERS_SQL =
      "SELECT pid FROM pg_stat_get_activity(NULL) WHERE state <> 'active' AND pid IN (%s)"
          .formatted(BLOCKING_PIDS_SQL);

  private final ControlConnection control;
  private final BackendSampler sampler;
  private final Counter abortCounter;
  private final Set<WorkerLease> leases = ConcurrentHashMap.newKeySet();

  /** The workers that may keep locks between statements. */
  private final Set<Worker> heldWorkers = ConcurrentHashMap.newKeySet();

  private final AtomicInteger pendingSampleCount = new AtomicInteger();
  private final Sleeper sleeper = new Sleeper();

  /** The bytes of the current interval that were received by leases that have since closed. */
  private final AtomicLong closedLeaseByteCount = new AtomicLong();

  private SaturatedTransfer saturatedTransfer = SaturatedTransfer.NONE;
  private List<WorkerLease> lastBlocked = List.of();
  private long lastSampleNanos;

  /** {@code sharingKey} is null if the session sends its own samples. */
  StatementMonitor(
      ControlConnection control, String server, BackendSampler.@Nullable SharingKey sharingKey) {
    sampler =
        new BackendSampler(control, sharingKey, SAMPLE_SQL, Connector.LOCK_TIMEOUT.toString());
    this.control = control;
    abortCounter = Metrics.counter("crosswind.source.lock.aborts", "server", server);
  }

  /** Waits up to {@code timeout} for a statement to monitor, and returns whether one has begun. */
  boolean awaitWork(Duration timeout) {
    return !leases.isEmpty() || !heldWorkers.isEmpty() || sleeper.sleep(timeout);
  }

  void addLease(WorkerLease lease) {
    leases.add(lease);
    sleeper.wakeUp();
  }

  void removeLease(WorkerLease lease) {
    leases.remove(lease);
    closedLeaseByteCount.addAndGet(lease.takeReceivedByteCount());
  }

  void addHeldWorker(Worker worker) {
    heldWorkers.add(worker);
  }

  void removeHeldWorker(Worker worker) {
    heldWorkers.remove(worker);
  }

  /**
   * Closes each idle held worker whose lock blocks another session, without waiting for the answer.
   */
  void checkHeldWorkers() {
    if (!heldWorkers.isEmpty()) {
      var _ =
          control
              .submitCommand(Command.of(BLOCKERS_SQL).withCaching())
              .thenAccept(result -> {
                for (Worker worker : heldWorkers) {
                  if (result.getRows().stream()
                      .anyMatch(row -> row.getLong(0) == worker.connection.getProcessId())) {
                    abortCounter.increment();
                    worker.connection.close();
                  }
                }
              });
    }
  }

  /** Sends one sample query if any statement is old enough, without waiting for the answer. */
  void sampleStatements(double roundTripSeconds) {
    Map<String, WorkerLease> leasesByProcessId = new HashMap<>();
    for (WorkerLease lease : leases) {
      if (lease.getTurnNanos() > MIN_AGE_NANOS + roundTripSeconds / 2 * 1e9) {
        leasesByProcessId.put(Integer.toString(lease.getProcessId()), lease);
      }
    }
    if (control.getWaitNanos() > MAX_ANSWER_DELAY_NANOS + roundTripSeconds * 1e9) {
      // Answers share the path with the rows, so those are stalled too.
      leasesByProcessId.values().forEach(lease -> lease.getListener().recordSample(true));
    }
    // On a slow server, queued samples would delay the statements further.
    if (!leasesByProcessId.isEmpty() && pendingSampleCount.get() < MAX_PENDING_SAMPLE_COUNT) {
      pendingSampleCount.incrementAndGet();
      var _ =
          readRows(leasesByProcessId.keySet())
              .whenComplete((_, _) -> pendingSampleCount.decrementAndGet())
              .thenAccept(rows -> applySamples(leasesByProcessId, rows));
    }
  }

  /** Whether a lock wait has timed out depends on the functions of the statement's own database. */
  private CompletableFuture<List<CommandResult.Row>> readRows(Set<String> processIds) {
    return sampler
        .readRows(processIds)
        .thenCompose(rows ->
            sampler.isShared()
                    && rows.stream()
                        .anyMatch(row -> row.getBoolean(5) && processIds.contains(row.getString(0)))
                ? sampler.readOwnRows(processIds)
                : CompletableFuture.completedFuture(rows));
  }

  /** A backend without a row is idle: its statement or the rest of its result is on the path. */
  private void applySamples(Map<String, WorkerLease> sampledLeases, List<CommandResult.Row> rows) {
    Map<String, CommandResult.Row> rowsByProcessId =
        Maps.uniqueIndex(rows, row -> row.getString(0));
    List<WorkerLease> blocked = new ArrayList<>();
    sampledLeases.forEach((processId, lease) -> {
      CommandResult.Row row = rowsByProcessId.get(processId);
      if (row != null) {
        lease.getListener().setSnapshotTaken(true);
        applySample(lease, row);
      } else {
        lease.recordIdleBackend();
      }
      lease.getListener().recordSample(row == null || row.getBoolean(1));
      if (row != null && row.getBoolean(5)) {
        lease.getListener().recordLockWait();
      }
      if (row == null ? lease.isReceivingRows() : row.getBoolean(1)) {
        blocked.add(lease);
      }
    });
    recordInterval(blocked);
  }

  synchronized SaturatedTransfer getSaturatedTransfer() {
    return saturatedTransfer;
  }

  /** An interval measures the path if one statement was blocked at both of its ends. */
  private synchronized void recordInterval(List<WorkerLease> blocked) {
    long nowNanos = System.nanoTime();
    long byteCount =
        closedLeaseByteCount.getAndSet(0)
            + leases.stream().mapToLong(WorkerLease::takeReceivedByteCount).sum();
    if (!Collections.disjoint(blocked, lastBlocked)) {
      saturatedTransfer =
          new SaturatedTransfer(
              saturatedTransfer.byteCount() + byteCount,
              saturatedTransfer.seconds() + (double) (nowNanos - lastSampleNanos) / 1e9);
    }
    lastBlocked = blocked;
    lastSampleNanos = nowNanos;
  }

  private void applySample(WorkerLease lease, CommandResult.Row row) {
    lease.recordSample(row.getBoolean(1), row.getBoolean(3), row.getBoolean(5));
    if (row.getBoolean(2)) {
      abortCounter.increment();
      lease.abortStatement(
          SourceErrors.createTransientError(
              SqlState.LOCK_NOT_AVAILABLE,
              "the statement was stopped because its lock blocked another session"));
    } else if (row.getBoolean(4)) {
      lease.abortStatement(
          SourceErrors.createTransientError(
              SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout"));
    }
  }
}
