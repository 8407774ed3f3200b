package io.crosswind.server.source.postgresql;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.source.postgresql.SnapshotExporter.Export;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares exports between leases, and alternates between exporters so that overlapping leases do not
 * keep one transaction open, and vacuum held back, forever. The first exporter uses the session's
 * own control connection. The second has one that the {@link PoolSizer} opens and closes.
 */
final class ExporterPool {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExporterPool.class);
  private static final long ROTATION_NANOS = Duration.ofSeconds(5).toNanos();

  /** Cancelling {@code token} closes {@code control}. */
  private record SecondControl(
      ControlConnection control,
      int processId,
      SnapshotExporter exporter,
      CancellationToken token,
      List<CancellationToken.Registration> registrations) {}

  private final PostgresSession session;
  private final CancellationToken sessionToken;

  /** Null if the server cannot share snapshots. */
  private final @Nullable SnapshotExporter firstExporter;

  private @Nullable SecondControl second;

  /** Whether {@code second} gets no further export, and closes after its last lease. */
  private boolean isSecondDraining;

  /** Includes a second control connection that is opening, or whose backend has not exited yet. */
  private volatile int controlCount = 1;

  private final Counter exportCounter;
  private final Counter shareCounter;
  private @Nullable Export latestExport;

  ExporterPool(PostgresSession session, ControlConnection control, CancellationToken sessionToken) {
    this.session = session;
    this.sessionToken = sessionToken;
    ServerConfig server = session.getServer();
    firstExporter =
        session.canShareSnapshots()
            ? new SnapshotExporter(control, server, session.hasManySessions())
            : null;
    exportCounter =
        Metrics.counter("crosswind.source.snapshots", "server", server.name(), "kind", "exported");
    shareCounter =
        Metrics.counter("crosswind.source.snapshots", "server", server.name(), "kind", "shared");
  }

  /**
   * Returns an export that was sent after {@code notBeforeNanos}, which the caller must release.
   */
  synchronized Export acquireExport(long notBeforeNanos) {
    if (latestExport != null && latestExport.requestNanos() - notBeforeNanos > 0) {
      latestExport.exporter().addLease();
      shareCounter.increment();
    } else {
      latestExport = chooseExporter().exportSnapshot();
      exportCounter.increment();
    }
    return latestExport;
  }

  synchronized void retainExport(Export export) {
    export.exporter().addLease();
    shareCounter.increment();
  }

  synchronized void releaseExport(Export export) {
    export.exporter().removeLease();
    if (latestExport != null && !latestExport.exporter().hasLeases()) {
      latestExport = null;
    }
  }

  /** Returns whether an open transaction is so old that new exports should avoid it. */
  synchronized boolean isRotationDue() {
    return (firstExporter != null && firstExporter.getTransactionAgeNanos() >= ROTATION_NANOS)
        || (second != null && second.exporter().getTransactionAgeNanos() >= ROTATION_NANOS);
  }

  int countControls() {
    return controlCount;
  }

  synchronized Optional<ControlConnection> findSecondControl() {
    return Optional.ofNullable(second).map(SecondControl::control);
  }

  /** Does nothing if it is open or the server refuses it. Its later failure closes the session. */
  void openSecondControl() {
    synchronized (this) {
      isSecondDraining = false;
      if (second != null) {
        return;
      }
    }
    controlCount = 2;
    PostgresConnection connection;
    try {
      connection = session.openSecondControl();
    } catch (QueryException failure) {
      controlCount = 1;
      LOGGER.debug(
          "cannot open a second control connection to server {}",
          session.getServer().name(),
          failure);
      return;
    }
    var token = new CancellationToken();
    var control = new ControlConnection(connection, token);
    var opened =
        new SecondControl(
            control,
            connection.getProcessId(),
            new SnapshotExporter(control, session.getServer(), session.hasManySessions()),
            token,
            List.of(
                token.onCancel(() -> sessionToken.cancel(token.findReason().orElseThrow())),
                sessionToken.onCancel(
                    () -> token.cancel(sessionToken.findReason().orElseThrow()))));
    synchronized (this) {
      second = opened;
    }
  }

  /** While the second control connection has leases, this only keeps new ones away from it. */
  void closeSecondControl() {
    SecondControl closed;
    synchronized (this) {
      isSecondDraining = true;
      if (second == null || second.exporter().hasLeases()) {
        return;
      }
      closed = second;
      second = null;
    }
    closed.registrations().forEach(CancellationToken.Registration::close);
    closed
        .token()
        .cancel(QueryError.of(SqlState.CONNECTION_FAILURE, "the connection was released"));
    session.awaitBackendExit(closed.processId());
    controlCount = 1;
  }

  /** The first connection also carries the monitoring, which a transaction makes more expensive. */
  private SnapshotExporter chooseExporter() {
    SnapshotExporter first = requireNonNull(firstExporter);
    if (second == null || isSecondDraining) {
      return first;
    }
    long ageNanos = second.exporter().getTransactionAgeNanos();
    return ageNanos < ROTATION_NANOS || ageNanos <= first.getTransactionAgeNanos()
        ? second.exporter()
        : first;
  }
}
