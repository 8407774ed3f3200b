package io.crosswind.server.source.mysql;

import io.crosswind.server.concurrent.Timeouts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Stops one script at the server, and keeps its transaction if it can. Thread-safe. */
final class StatementInterrupter implements AutoCloseable {
  /** A short statement ends by itself, and a request that overtakes its statement has no effect. */
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  /** After this long the connection is closed instead. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final MySqlConnection worker;
  private final ControlConnection control;
  private final CompletableFuture<Boolean> scriptEnd = new CompletableFuture<>();
  private @Nullable CompletableFuture<Boolean> interruption;

  StatementInterrupter(MySqlConnection worker, ControlConnection control) {
    this.worker = worker;
    this.control = control;
  }

  /** Does not block. */
  synchronized void interruptStatement() {
    if (interruption == null && !scriptEnd.isDone()) {
      interruption =
          Timeouts.completeOnTimeout(
                  CompletableFuture.supplyAsync(this::killStatement, Thread::startVirtualThread),
                  false,
                  TIMEOUT)
              .whenComplete((hasEnded, _) -> {
                if (!Boolean.TRUE.equals(hasEnded)) {
                  worker.close();
                }
              });
    }
  }

  /** Follows the script's end. Returns once no request can stop a later statement. */
  @Override
  public void close() {
    CompletableFuture<Boolean> pending;
    synchronized (this) {
      scriptEnd.complete(true);
      pending = interruption;
    }
    if (pending != null && !worker.isClosed()) {
      pending.join();
    }
  }

  private boolean killStatement() {
    while (!Timeouts.completeOnTimeout(scriptEnd.copy(), false, RETRY_INTERVAL).join()) {
      control.killWorker(worker.getId(), /* keepsConnection= */ true);
    }
    return true;
  }
}
