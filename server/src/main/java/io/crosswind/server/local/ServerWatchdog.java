package io.crosswind.server.local;

import io.crosswind.planner.error.QueryException;
import io.crosswind.server.concurrent.Watchdog;
import io.crosswind.server.local.process.LocalServer;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a private PostgreSQL that has stopped answering, and starts a new one. The statements that
 * waited for it fail with a transient error, and are retried.
 */
public final class ServerWatchdog implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerWatchdog.class);
  private static final Duration TIMEOUT = Duration.ofMillis(2_500);

  /** A server that cannot be replaced in this time stalls the node. */
  private static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(15);

  private final LocalDatabase database;
  private final Consumer<Boolean> stallListener;
  private final Watchdog watchdog;
  private volatile @Nullable LocalServer probedServer;

  /** {@code stallListener} is told repeatedly whether the replacement is overdue. */
  public ServerWatchdog(
      LocalDatabase database, BooleanSupplier isNodeBusy, Consumer<Boolean> stallListener) {
    this.database = database;
    this.stallListener = stallListener;
    watchdog = new Watchdog("postgres", isNodeBusy, this::probeServer, this::handleStall);
  }

  @Override
  public void close() {
    watchdog.close();
  }

  private void probeServer() {
    LocalServer server = database.findServer().orElse(null);
    if (server == null) {
      return;
    }
    probedServer = server;
    try {
      server.awaitAnswer();
    } catch (QueryException failure) {
      LOGGER.debug("the private PostgreSQL failed its probe", failure);
      server.awaitPossibleExit();
    } finally {
      probedServer = null;
    }
    var _ = database.getServer();
  }

  private void handleStall(Duration stall) {
    LocalServer server = probedServer;
    if (stall.compareTo(TIMEOUT) >= 0 && server != null) {
      probedServer = null;
      LOGGER.error(
          "the private PostgreSQL has not answered for {} ms; replacing it", stall.toMillis());
      Thread.ofPlatform().daemon().name("postgres-kill").start(server::kill);
    }
    database.setUnresponsive(stall.compareTo(TIMEOUT) >= 0);
    stallListener.accept(stall.compareTo(REPLACEMENT_TIMEOUT) >= 0);
  }
}
