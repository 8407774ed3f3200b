package io.crosswind.server.local.process;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.io.Files;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.postgres.PostgresConnection;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the private memory of the busy backends within a budget. PostgreSQL bounds only sorts and
 * hash tables, and if the kernel ends one backend, all others restart with it. Ending the largest
 * spares the queries that did not cause the excess. See journal/clients-isolation.md.
 *
 * <p>It does the same for temporary files, which {@code temp_file_limit} bounds only for each
 * process.
 */
final class BackendMemoryMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Pattern PRIVATE_KILOBYTES = Pattern.compile("RssAnon:\\s*(\\d+) kB");
  private static final Pattern WORKER_TITLE = Pattern.compile("parallel worker for PID (\\d+)");

  /** A file, or a directory that parallel workers share, has the ID of the leading backend. */
  private static final Pattern TEMPORARY_FILE_NAME = Pattern.compile("pgsql_tmp(\\d+)\\..*");

  private final long maxByteCount;
  private final Set<Backend> busyBackends = new HashSet<>();
  private boolean isChecking;
  private volatile @Nullable TemporaryFileLimit temporaryFileLimit;

  private record TemporaryFileLimit(File directory, LongSupplier maxByteCount) {}

  private static final class Backend {
    final int processId;
    volatile @Nullable QueryError terminationError;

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

  void limitTemporaryFiles(Path dataDirectory, LongSupplier maxTemporaryByteCount) {
    temporaryFileLimit =
        new TemporaryFileLimit(
            dataDirectory.resolve("base", "pgsql_tmp").toFile(), maxTemporaryByteCount);
  }

  /** Runs {@code action}, and throws SQLSTATE 53200 or 53100 if its backend had to be ended. */
  <T> T runMonitored(PostgresConnection connection, Function<PostgresConnection, T> action) {
    var backend = new Backend(connection.getProcessId());
    addBackend(backend);
    try {
      return action.apply(connection);
    } catch (QueryException failure) {
      QueryError error = backend.terminationError;
      throw error == null ? failure : new QueryException(error, failure);
    } finally {
      removeBackend(backend);
      if (backend.terminationError != null) {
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
        backends =
            busyBackends.stream().filter(backend -> backend.terminationError == null).toList();
      }
      enforceLimit(measureMemory(backends), maxByteCount, SqlState.OUT_OF_MEMORY, "out of memory");
      TemporaryFileLimit limit = temporaryFileLimit;
      if (limit != null) {
        Map<Integer, Long> byteCounts = readTemporaryBytes(limit.directory());
        enforceLimit(
            Maps.toMap(backends, backend -> byteCounts.getOrDefault(backend.processId, 0L)),
            limit.maxByteCount().getAsLong(),
            SqlState.DISK_FULL,
            "no space for temporary files");
      }
    }
  }

  private void enforceLimit(
      Map<Backend, Long> byteCounts, long limitByteCount, String sqlState, String problem) {
    if (byteCounts.values().stream().mapToLong(Long::longValue).sum() > limitByteCount) {
      terminateBackend(
          Collections.max(byteCounts.entrySet(), Map.Entry.comparingByValue()).getKey(),
          QueryError.of(
              sqlState,
              "%s: the node's PostgreSQL exceeded its limit of %d MB, and this query used the most"
                  .formatted(problem, limitByteCount >> 20)));
    }
  }

  /** SIGTERM ends one session cleanly. An idle backend may already serve another query. */
  private synchronized void terminateBackend(Backend backend, QueryError error) {
    if (busyBackends.contains(backend)) {
      backend.terminationError = error;
      ProcessHandle.of(backend.processId).ifPresent(ProcessHandle::destroy);
    }
  }

  /** Returns the private bytes of each backend and its parallel workers. */
  private static Map<Backend, Long> measureMemory(List<Backend> backends) {
    Map<Integer, Long> workerByteCounts = new HashMap<>();
    backends.stream()
        .flatMap(
            backend -> ProcessHandle.of(backend.processId).flatMap(ProcessHandle::parent).stream())
        .findFirst()
        .stream()
        .flatMap(server -> listChildIds(server.pid()))
        .forEach(processId -> {
          Matcher title = WORKER_TITLE.matcher(readProcessFile(processId, "cmdline"));
          if (title.find()) {
            workerByteCounts.merge(
                Integer.parseInt(title.group(1)), readPrivateBytes(processId), Long::sum);
          }
        });
    return Maps.toMap(
        backends,
        backend ->
            readPrivateBytes(backend.processId)
                + workerByteCounts.getOrDefault(backend.processId, 0L));
  }

  /** {@link ProcessHandle#children} would read every process of the machine at each check. */
  private static Stream<Long> listChildIds(long processId) {
    return Splitter.on(' ')
        .trimResults()
        .omitEmptyStrings()
        .splitToStream(readProcessFile(processId, "task/" + processId + "/children"))
        .map(Long::valueOf);
  }

  private static long readPrivateBytes(long processId) {
    Matcher kilobytes = PRIVATE_KILOBYTES.matcher(readProcessFile(processId, "status"));
    return kilobytes.find() ? Long.parseLong(kilobytes.group(1)) << 10 : 0;
  }

  private static String readProcessFile(long processId, String name) {
    return PostgresProcess.readProcessFile(Path.of("/proc", Long.toString(processId), name));
  }

  private static Map<Integer, Long> readTemporaryBytes(File directory) {
    Map<Integer, Long> byteCountsByProcessId = new HashMap<>();
    // Unlike Files.walk, this traversal tolerates files that vanish.
    for (File file : Files.fileTraverser().breadthFirst(directory)) {
      Matcher name =
          TEMPORARY_FILE_NAME.matcher(directory.toPath().relativize(file.toPath()).toString());
      if (name.matches()) {
        byteCountsByProcessId.merge(Integer.parseInt(name.group(1)), file.length(), Long::sum);
      }
    }
    return byteCountsByProcessId;
  }
}
