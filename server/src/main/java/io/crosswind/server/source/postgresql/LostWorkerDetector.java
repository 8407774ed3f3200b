package io.crosswind.server.source.postgresql;

import com.google.common.collect.Maps;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.postgres.SocketWait;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Closes a worker connection whose two ends wait for each other while no byte arrives, although the
 * control connection answers. A long statement keeps its backend busy, a slow link delivers bytes,
 * and a consumer's backpressure keeps this end from reading, so none of them looks like that. See
 * journal/source-lost-connections.md.
 */
final class LostWorkerDetector {
  /** Socket buffers and proxies hide an upload's progress, so it is taken to be at least this. */
  private static final double MIN_UPLOAD_BYTES_PER_SECOND = 4_000;

  /** {@code state} stays active from a pipeline's first message to its last. */
  private static final String SAMPLE_SQL =
      """
      SELECT pid, coalesce(wait_event, ''), coalesce(state NOT LIKE 'idle%', true)
      FROM pg_stat_get_activity(NULL) WHERE pid = ANY ($1::int[])\
      """;

  private final BackendSampler sampler;
  private final long timeoutNanos;
  private final Runnable onLoss;
  private final Map<PostgresConnection, Stall> stalls = new ConcurrentHashMap<>();
  private CompletableFuture<?> lastSample = CompletableFuture.completedFuture(true);
  private long lastSampleNanos = System.nanoTime();

  /** What is known of a connection since its last progress. */
  private static final class Stall {
    final @Nullable SocketWait wait;
    final long startNanos = System.nanoTime();

    // Accessed only while a sample is applied.
    @Nullable Long lastConfirmationNanos;
    long confirmedNanos;

    Stall(@Nullable SocketWait wait) {
      this.wait = wait;
    }
  }

  /**
   * @param sharingKey null if the session sends its own samples
   * @param timeout how long a connection may stall. The server is asked from its first fifth on.
   * @param onLoss runs before a lost connection is closed, and must not block
   */
  LostWorkerDetector(
      ControlConnection control,
      BackendSampler.@Nullable SharingKey sharingKey,
      Duration timeout,
      Runnable onLoss) {
    sampler = new BackendSampler(control, sharingKey, SAMPLE_SQL);
    this.timeoutNanos = timeout.toNanos();
    this.onLoss = onLoss;
  }

  /** Watches {@code connection} until it closes. */
  void addConnection(PostgresConnection connection) {
    stalls.put(connection, new Stall(null));
  }

  /** Samples the backends of stalled connections, without waiting. For one thread. */
  void checkConnections() {
    stalls.keySet().removeIf(connection -> !connection.isOpen());
    stalls.replaceAll((connection, stall) -> {
      SocketWait wait = connection.findSocketWait().orElse(null);
      return Objects.equals(wait, stall.wait) ? stall : new Stall(wait);
    });
    long nowNanos = System.nanoTime();
    if (!lastSample.isDone() || nowNanos - lastSampleNanos < timeoutNanos / 10) {
      return;
    }
    Map<PostgresConnection, Stall> sampled =
        new HashMap<>(
            Maps.filterValues(
                stalls,
                stall -> stall.wait != null && nowNanos - stall.startNanos > timeoutNanos / 5));
    if (!sampled.isEmpty()) {
      Set<String> processIds =
          sampled.keySet().stream()
              .map(each -> Integer.toString(each.getProcessId()))
              .collect(Collectors.toSet());
      lastSampleNanos = nowNanos;
      lastSample = sampler.readRows(processIds).thenAccept(rows -> applySample(sampled, rows));
    }
  }

  private void applySample(Map<PostgresConnection, Stall> sampled, List<CommandResult.Row> rows) {
    Map<Long, CommandResult.Row> rowsByProcessId = Maps.uniqueIndex(rows, row -> row.getLong(0));
    sampled.forEach((connection, stall) -> {
      SocketWait wait = connection.findSocketWait().orElse(null);
      if (wait == null || !wait.equals(stall.wait)) {
        return;
      }
      CommandResult.Row row = rowsByProcessId.get((long) connection.getProcessId());
      if (row == null || confirmStall(stall, wait, row)) {
        onLoss.run();
        connection.closeAsLost(
            row == null
                ? "its backend has exited"
                : "no data has arrived for %d s, while its backend waited for the network"
                    .formatted(Duration.ofNanos(System.nanoTime() - stall.startNanos).toSeconds()));
      }
    });
  }

  /** Adds the backend's {@code row} to {@code stall}, and returns whether that has timed out. */
  private boolean confirmStall(Stall stall, SocketWait wait, CommandResult.Row row) {
    boolean isBackendReading = row.getString(1).equals("ClientRead");
    if (!isBackendReading && !(wait.isRead() && row.getString(1).equals("ClientWrite"))) {
      stall.lastConfirmationNanos = null;
      stall.confirmedNanos = 0;
      return false;
    }
    long nowNanos = System.nanoTime();
    if (stall.lastConfirmationNanos != null) {
      // A longer gap is a delay of the whole path or a pause of this process.
      stall.confirmedNanos += Math.min(nowNanos - stall.lastConfirmationNanos, timeoutNanos / 5);
    }
    stall.lastConfirmationNanos = nowNanos;
    double uploadSeconds =
        isBackendReading && row.getBoolean(2)
            ? Math.min(
                (double) wait.requestByteCount() / MIN_UPLOAD_BYTES_PER_SECOND,
                (double) Connector.STATEMENT_TIMEOUT.toSeconds())
            : 0;
    return stall.confirmedNanos > timeoutNanos - timeoutNanos / 5 + (long) (uploadSeconds * 1e9);
  }
}
