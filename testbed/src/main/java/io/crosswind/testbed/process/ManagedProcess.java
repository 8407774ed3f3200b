package io.crosswind.testbed.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** A long-running process whose output goes to {@code logFile}. */
public record ManagedProcess(String name, Process process, Path logFile) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(90);
  private static final int LOG_TAIL_BYTES = 4000;

  /** Polls {@code isReady}. Throws with the end of the log on exit or timeout. */
  public void waitUntilReady(BooleanSupplier isReady, Duration timeout) {
    long startNanos = System.nanoTime();
    while (!isReady.getAsBoolean()) {
      if (!process.isAlive()) {
        throw createFailure("exited with status " + process.exitValue());
      }
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        throw createFailure("is not ready after " + timeout.toSeconds() + " s");
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  /** Sends a signal and waits for the process to exit. Does nothing if it has exited already. */
  public void stopWithSignal(String signalName) {
    if (!process.isAlive()) {
      return;
    }
    try {
      Commands.sendSignal(signalName, process.pid());
    } catch (TestbedException failure) {
      // Another thread may have stopped the process.
      if (process.toHandle().isAlive()) {
        throw failure;
      }
    }
    try {
      if (!process.waitFor(EXIT_TIMEOUT)) {
        throw createFailure(
            "still runs %d s after SIG%s".formatted(EXIT_TIMEOUT.toSeconds(), signalName));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TestbedException("interrupted while stopping " + name, e);
    }
  }

  private TestbedException createFailure(String problem) {
    try (var log = Files.newInputStream(logFile)) {
      log.skipNBytes(Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES));
      return new TestbedException(
          "%s %s. End of %s:%n%s"
              .formatted(name, problem, logFile, new String(log.readAllBytes(), UTF_8)));
    } catch (IOException e) {
      return new TestbedException(name + " " + problem, e);
    }
  }
}
