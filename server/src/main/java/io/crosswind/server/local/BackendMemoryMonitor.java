package io.crosswind.server.local;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.postgres.PostgresConnection;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps the private memory of the busy backends within a budget. PostgreSQL bounds only sorts and
 * hash tables, and if the kernel ends one backend, all others restart with it. Ending the largest
 * spares the queries that did not cause the excess. See journal/clients-isolation.md.
 */
final class BackendMemoryMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Pattern PRIVATE_KILOBYTES = Pattern.compile("RssAnon:\\s*(\\d+) kB");

  private final long maxByteCount;
  private final Set<Backend> busyBackends = new HashSet<>();
  private boolean isChecking;

  private static final class Backend {
    final int processId;
    volatile boolean isTerminated;

    Backend(int processId) {
      this.processId = processId;
    }
  }

  BackendMemoryMonitor(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /** Returns half of the memory that the machine or container has beside the heap. */
  static long computeDefaultBudget() {
    long totalByteCount =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.max(1L << 30, (totalByteCount - Runtime.getRuntime().maxMemory()) / 2);
  }

  /** Runs {@code action}, and throws SQLSTATE 53200 if its backend had to be ended. */
  <T> T runMonitored(PostgresConnection connection, Function<PostgresConnection, T> action) {
    var backend = new Backend(connection.getProcessId());
    addBackend(backend);
    try {
      return action.apply(connection);
    } catch (QueryException failure) {
      if (!backend.isTerminated) {
        throw failure;
      }
      throw new QueryException(
          QueryError.of(
              SqlState.OUT_OF_MEMORY,
              "out of memory: the node's PostgreSQL exceeded its limit of %d MB, and this query used the most"
                  .formatted(maxByteCount >> 20)),
          failure);
    } finally {
      removeBackend(backend);
      if (backend.isTerminated) {
        connection.close();
      }
    }
  }

  private synchronized void addBackend(Backend backend) {
    busyBackends.add(backend);
    if (!isChecking) {
      isChecking = true;
      Thread.ofPlatform().daemon().name("postgres-memory").start(this::checkWhileBusy);
    }
  }

  private synchronized void removeBackend(Backend backend) {
    busyBackends.remove(backend);
  }

  private void checkWhileBusy() {
    while (true) {
      Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
      List<Backend> backends;
      synchronized (this) {
        isChecking = !busyBackends.isEmpty();
        if (!isChecking) {
          return;
        }
        backends = busyBackends.stream().filter(backend -> !backend.isTerminated).toList();
      }
      Map<Backend, Long> byteCounts = Maps.toMap(backends, BackendMemoryMonitor::readPrivateBytes);
      if (byteCounts.values().stream().mapToLong(Long::longValue).sum() > maxByteCount) {
        terminateBackend(
            Collections.max(byteCounts.entrySet(), Map.Entry.comparingByValue()).getKey());
      }
    }
  }

  /** SIGTERM ends one session cleanly. An idle backend may already serve another query. */
  private synchronized void terminateBackend(Backend backend) {
    if (busyBackends.contains(backend)) {
      backend.isTerminated = true;
      ProcessHandle.of(backend.processId).ifPresent(ProcessHandle::destroy);
    }
  }

  private static long readPrivateBytes(Backend backend) {
    Matcher kilobytes =
        PRIVATE_KILOBYTES.matcher(
            PostgresProcess.readProcessFile(
                Path.of("/proc", Integer.toString(backend.processId), "status")));
    return kilobytes.find() ? Long.parseLong(kilobytes.group(1)) << 10 : 0;
  }
}
