package io.crosswind.server.local.process;

import com.google.common.base.Preconditions;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A disposable PostgreSQL server that starts with a new, empty cluster and exits with this JVM.
 *
 * <p>It trusts every connection to its Unix socket, whose directory only its own account can open.
 * PostgreSQL refuses to run as root, so under root it runs as the account {@code postgres}.
 */
public final class PostgresProcess implements AutoCloseable {
  public static final String SUPERUSER = "postgres";

  private static final String ACCOUNT = "postgres";
  private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  /** An inherited descriptor of the data directory, whose ancestors may be closed to ACCOUNT. */
  private static final String DATA_DIRECTORY_ALIAS = "/proc/self/fd/9";

  /** A socket path holds at most 107 bytes, so it cannot depend on a configured directory. */
  private static final Path SOCKET_PARENT_DIRECTORY = Path.of("/tmp");

  private static final String SOCKET_DIRECTORY_PREFIX = "crosswind-postgres-";

  /** Beyond this much private memory, a backend fails its statement with SQLSTATE 53200. */
  private static final long MAX_PROCESS_BYTE_COUNT = 2L << 30;

  private static final int PID_FILE_SOCKET_LINE = 4;
  private static final int PID_FILE_STATUS_LINE = 7;
  private static final Map<String, String> DEFAULT_SETTINGS =
      Map.of(
          "listen_addresses", "",
          "port", "5432",
          "fsync", "off",
          "synchronous_commit", "off",
          "full_page_writes", "off",
          // The default, posix, leaves files in /dev/shm after a crash.
          "dynamic_shared_memory_type", "mmap");

  private final Path binaryDirectory;
  private final Path dataDirectory;
  private final Path logFile;
  private final Path socketDirectory;
  private final Map<String, String> settings = new TreeMap<>(DEFAULT_SETTINGS);
  private final Process server;

  /**
   * Ends any server that an earlier process left in {@code directory}, and starts a new one there.
   *
   * @param settings server parameters, which override the defaults
   */
  public static PostgresProcess start(
      Path binaryDirectory, Path directory, Map<String, String> settings) {
    Preconditions.checkArgument(
        PostgresInstallation.hasServerPrograms(binaryDirectory),
        "%s does not contain the PostgreSQL programs initdb and postgres",
        binaryDirectory);
    try {
      return new PostgresProcess(
          binaryDirectory.toAbsolutePath(), directory.toAbsolutePath(), settings);
    } catch (IOException failure) {
      throw new UncheckedIOException(
          "cannot start PostgreSQL in %s: %s".formatted(directory, failure.getMessage()), failure);
    }
  }

  private PostgresProcess(Path binaryDirectory, Path directory, Map<String, String> overrides)
      throws IOException {
    this.binaryDirectory = binaryDirectory;
    dataDirectory = directory.resolve("data");
    logFile = directory.resolve("postgres.log");
    removeOrphan();
    removeAbandonedSocketDirectories();
    Files.createDirectories(dataDirectory);
    restrictToAccount(dataDirectory);
    Files.deleteIfExists(logFile);
    initializeCluster();
    socketDirectory = Files.createTempDirectory(SOCKET_PARENT_DIRECTORY, SOCKET_DIRECTORY_PREFIX);
    restrictToAccount(socketDirectory);
    settings.putAll(overrides);
    settings.put("unix_socket_directories", socketDirectory.toString());
    List<String> arguments = new ArrayList<>(List.of(formatDirectoryArgument()));
    settings.forEach((name, value) -> arguments.add("--" + name + "=" + value));
    server = startProgram("postgres", arguments);
    try {
      awaitReady();
    } catch (IOException failure) {
      close();
      throw failure;
    }
  }

  /** Returns the path of the socket file. */
  public Path getSocketPath() {
    return socketDirectory.resolve(".s.PGSQL." + settings.get("port"));
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public ProcessHandle getHandle() {
    return server.toHandle();
  }

  public boolean isAlive() {
    return server.isAlive();
  }

  /** Waits until the server has exited or {@code timeout} has passed. */
  void awaitExit(Duration timeout) {
    awaitCondition(() -> !server.isAlive(), timeout);
  }

  /** Waits while the postmaster is stopped by a signal, in which state it accepts no connection. */
  void awaitResumed() {
    Path statusFile = Path.of("/proc", Long.toString(server.pid()), "stat");
    awaitCondition(() -> !readProcessFile(statusFile).contains(") T "), START_TIMEOUT);
  }

  /** Ends the server without waiting for its backends to react. */
  void kill() {
    server.descendants().forEach(ProcessHandle::destroyForcibly);
    try {
      killServer(server.toHandle());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Ends the server and deletes its data. */
  @Override
  public void close() {
    try {
      killServer(server.toHandle());
      awaitExit(STOP_TIMEOUT);
      deleteDirectory(socketDirectory);
      deleteDirectory(dataDirectory);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void removeOrphan() throws IOException {
    List<String> pidFile = readPidFile();
    if (pidFile.size() > PID_FILE_SOCKET_LINE) {
      String orphanSocketDirectory = pidFile.get(PID_FILE_SOCKET_LINE);
      // The process ID may have been reused; the random directory name identifies the server.
      if (orphanSocketDirectory.matches(
          SOCKET_PARENT_DIRECTORY.resolve(SOCKET_DIRECTORY_PREFIX) + "\\d+")) {
        Optional<ProcessHandle> orphan = ProcessHandle.of(Long.parseLong(pidFile.getFirst()));
        if (orphan.isPresent() && readCommandLine(orphan.get()).contains(orphanSocketDirectory)) {
          if (!readCommandLine(orphan.get()).contains(formatDirectoryArgument())) {
            // The PID file was copied from the data directory of a running server.
            deleteDirectory(dataDirectory);
            return;
          }
          killServer(orphan.get());
        }
        deleteDirectory(Path.of(orphanSocketDirectory));
      }
    }
    deleteDirectory(dataDirectory);
  }

  /** Returns a server argument with the data directory's device and inode, which no copy shares. */
  private String formatDirectoryArgument() throws IOException {
    return "--crosswind_process.directory_key="
        + Files.readAttributes(dataDirectory, BasicFileAttributes.class).fileKey();
  }

  /** A server that exits with its JVM removes its socket, but not the directory. */
  private static void removeAbandonedSocketDirectories() throws IOException {
    long cutoffMillis = System.currentTimeMillis() - START_TIMEOUT.toMillis();
    try (var directories =
        Files.newDirectoryStream(SOCKET_PARENT_DIRECTORY, SOCKET_DIRECTORY_PREFIX + "[0-9]*")) {
      for (Path directory : directories) {
        File file = directory.toFile();
        if (file.isDirectory() && file.lastModified() < cutoffMillis) {
          // This fails, as intended, if the directory holds a socket or belongs to another user.
          file.delete();
        }
      }
    }
  }

  private void initializeCluster() throws IOException {
    Process initdb =
        startProgram(
            "initdb",
            List.of(
                "--no-sync",
                "--auth=trust",
                "--encoding=UTF8",
                "--locale=C",
                "--wal-segsize=1",
                "--username=" + SUPERUSER));
    awaitCondition(() -> !initdb.isAlive(), START_TIMEOUT);
    if (initdb.isAlive() || initdb.exitValue() != 0) {
      String outcome = initdb.isAlive() ? "a timeout" : "exit status " + initdb.exitValue();
      killServer(initdb.toHandle());
      // On a full disk, initdb cannot write its error to logFile.
      throw new IOException(
          "initdb failed with %s, and its disk now has %d MB free: %s"
              .formatted(
                  outcome,
                  Files.getFileStore(logFile).getUsableSpace() >> 20,
                  Files.readString(logFile)));
    }
  }

  private Process startProgram(String program, List<String> arguments) {
    // ulimit fails if the inherited hard limit is lower, which then stays in force.
    String script =
        "ulimit -S -d %d 2>/dev/null; exec \"$@\" 9<\"$0\"".formatted(MAX_PROCESS_BYTE_COUNT >> 10);
    List<String> command =
        new ArrayList<>(List.of("/bin/sh", "-c", script, dataDirectory.toString(), "setpriv"));
    if (IS_ROOT) {
      command.addAll(List.of("--reuid=" + ACCOUNT, "--regid=" + ACCOUNT, "--clear-groups"));
    }
    command.addAll(
        List.of(
            "--pdeathsig=QUIT",
            binaryDirectory.resolve(program).toString(),
            "-D",
            DATA_DIRECTORY_ALIAS));
    command.addAll(arguments);
    var builder =
        new ProcessBuilder(command)
            .directory(new File("/"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    // The environment holds the sources' passwords, and PG* variables would change the server.
    builder.environment().keySet().retainAll(Set.of("PATH", "LD_LIBRARY_PATH"));
    var started = new CompletableFuture<Process>();
    // The kernel sends the parent-death signal when the starting thread ends, so it has to stay.
    Thread.ofPlatform()
        .daemon()
        .name("postgres-parent")
        .start(() -> {
          try {
            Process process = builder.start();
            started.complete(process);
            process.waitFor();
          } catch (IOException | InterruptedException failure) {
            started.completeExceptionally(failure);
          }
        });
    return started.join();
  }

  private void awaitReady() throws IOException {
    awaitCondition(() -> !server.isAlive() || isReady(), START_TIMEOUT);
    if (!isReady()) {
      throw new IOException("postgres did not start: " + Files.readString(logFile));
    }
  }

  private boolean isReady() {
    List<String> pidFile = readPidFile();
    return pidFile.size() > PID_FILE_STATUS_LINE
        && pidFile.get(PID_FILE_STATUS_LINE).startsWith("ready");
  }

  private List<String> readPidFile() {
    return readProcessFile(dataDirectory.resolve("postmaster.pid")).lines().toList();
  }

  private static String readCommandLine(ProcessHandle process) {
    return readProcessFile(Path.of("/proc", Long.toString(process.pid()), "cmdline"));
  }

  /** Returns the contents of a file that exists only while a process runs, or an empty string. */
  static String readProcessFile(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }

  /** Requests an immediate shutdown, which frees the System V memory segment, then uses SIGKILL. */
  private static void killServer(ProcessHandle process) throws IOException {
    if (!process.isAlive()) {
      return;
    }
    List<ProcessHandle> children = process.descendants().toList();
    String pid = Long.toString(process.pid());
    new ProcessBuilder("/bin/sh", "-c", "kill -QUIT $0; kill -CONT $0", pid).start();
    // A zombie has an empty command line.
    awaitCondition(() -> readCommandLine(process).isEmpty(), STOP_TIMEOUT);
    process.destroyForcibly();
    children.forEach(ProcessHandle::destroyForcibly);
  }

  private static void awaitCondition(BooleanSupplier condition, Duration timeout) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean() && System.nanoTime() - startNanos < timeout.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private static void restrictToAccount(Path directory) throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    if (IS_ROOT) {
      try {
        var accounts = directory.getFileSystem().getUserPrincipalLookupService();
        Files.setOwner(directory, accounts.lookupPrincipalByName(ACCOUNT));
      } catch (IOException failure) {
        throw new IOException(
            "running as root requires the system account %s to own %s: %s"
                .formatted(ACCOUNT, directory, failure),
            failure);
      }
    }
  }

  private static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
