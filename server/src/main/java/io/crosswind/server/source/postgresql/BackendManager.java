package io.crosswind.server.source.postgresql;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Opens a session's connections after its first, and cancels or ends their backends. */
final class BackendManager {

  /** Beyond this round trip, opening a connection is so slow that the whole pool is kept warm. */
  static final double FAR_ROUND_TRIP_SECONDS = 0.01;

  private final Connector connector;
  private final Fence fence;
  private final ControlConnection monitorControl;
  private final LatenessPolicy latenessPolicy;
  private final LostWorkerDetector lostWorkerDetector;
  private final CancellationToken sessionToken;

  BackendManager(
      Connector connector,
      Fence fence,
      ControlConnection monitorControl,
      LatenessPolicy latenessPolicy,
      LostWorkerDetector lostWorkerDetector,
      CancellationToken sessionToken) {
    this.connector = connector;
    this.fence = fence;
    this.monitorControl = monitorControl;
    this.latenessPolicy = latenessPolicy;
    this.lostWorkerDetector = lostWorkerDetector;
    this.sessionToken = sessionToken;
  }

  /**
   * The heartbeat before proves that this gateway has not been fenced. The one after rules out a
   * crash recovery, which keeps the server instance but makes snapshot identifiers repeat.
   */
  PostgresConnection openWorker() {
    double heartbeatSeconds = sessionToken.await(monitorControl.sendHeartbeat());
    PostgresConnection connection = connector.openUnconfirmedWorker(fence.getWorkerName());
    lostWorkerDetector.addConnection(connection);
    if (heartbeatSeconds > FAR_ROUND_TRIP_SECONDS) {
      connection.enableTrailingSync();
    }
    try {
      CompletableFuture<Double> heartbeat = monitorControl.sendHeartbeat();
      List<Command> commands = new ArrayList<>(StatementPipeline.createWarmUpCommands());
      if (!connection.isPinned()) {
        commands.add(
            commands.size() - 1,
            Connector.createConfirmationCommand(monitorControl.getProcessId()));
      }
      connection.executePipeline(commands, sessionToken);
      sessionToken.await(heartbeat);
      return connection;
    } catch (QueryException failure) {
      connection.close();
      throw failure;
    }
  }

  /** Opens a connection that only has its {@link LoginState} verified. */
  PostgresConnection openLoginCheck() {
    sessionToken.await(monitorControl.sendHeartbeat());
    return connector.openUnconfirmedWorker(fence.getWorkerName());
  }

  /** The heartbeats prove what those of {@link #openWorker} do. */
  PostgresConnection openSecondControl() {
    sessionToken.await(monitorControl.sendHeartbeat());
    PostgresConnection connection = connector.openControl(fence.getControlName());
    connection.setTimeoutExtender(this::shouldExtendTimeout);
    try {
      sessionToken.await(monitorControl.sendHeartbeat());
      return connection;
    } catch (QueryException failure) {
      connection.close();
      throw failure;
    }
  }

  boolean shouldExtendTimeout() {
    return latenessPolicy.shouldExtendTimeout(monitorControl.getSilenceNanos());
  }

  CompletableFuture<CommandResult> cancelStatement(Worker worker) {
    return monitorControl.submitCommand(
        fence.createSignalCommand("pg_cancel_backend", worker.connection.getProcessId()));
  }

  /** The server may not have received the end of the connection. */
  void awaitBackendExit(int processId) {
    do {
      Uninterruptibles.sleepUninterruptibly(Connector.DISCONNECT_CHECK_INTERVAL);
    } while (monitorControl
        .submitCommand(fence.createSignalCommand("pg_terminate_backend", processId))
        .handle((result, failure) -> failure == null && !result.batches().isEmpty())
        .join());
  }
}
