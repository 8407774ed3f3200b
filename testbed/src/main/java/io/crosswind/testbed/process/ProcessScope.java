package io.crosswind.testbed.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Owns a temporary directory and the processes and cgroups of one testbed. A separate reaper
 * process removes them when its pipe from this JVM closes, so cleanup does not depend on a shutdown
 * hook.
 */
public final class ProcessScope implements AutoCloseable {
  private static final String DIRECTORY_PREFIX = "crosswind-testbed-";

  private final Path directory;
  private final Process reaper;
  private final PrintWriter reaperInput;
  private final Thread shutdownHook = new Thread(this::waitForCleanup);
  private boolean isClosed;

  public ProcessScope() {
    try {
      directory = Files.createTempDirectory(DIRECTORY_PREFIX);
      // PostgreSQL runs as another user when the testbed runs as root.
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
      String script =
          Resources.toString(Resources.getResource(ProcessScope.class, "reaper.sh"), UTF_8);
      Path scriptFile = Files.writeString(directory.resolve("reaper.sh"), script);
      reaper =
          new ProcessBuilder("setsid", "bash", scriptFile.toString(), directory.toString())
              .directory(new File("/"))
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start();
    } catch (IOException e) {
      throw new TestbedException("cannot create the testbed directory", e);
    }
    reaperInput = new PrintWriter(reaper.outputWriter(UTF_8), true);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns the directories of this user's open scopes, in all JVMs. */
  public static List<Path> listDirectoriesOfCurrentUser() throws IOException {
    var directories = new ArrayList<Path>();
    Path parent = Path.of(System.getProperty("java.io.tmpdir"));
    try (var candidates = Files.newDirectoryStream(parent, DIRECTORY_PREFIX + "*")) {
      for (Path candidate : candidates) {
        if (candidate.toFile().canWrite()) {
          directories.add(candidate);
        }
      }
    }
    return directories;
  }

  public Path getDirectory() {
    return directory;
  }

  /** Starts a process that appends both output streams to {@code logFile}. */
  public ManagedProcess startProcess(
      String name, List<String> command, Map<String, String> environment, Path logFile) {
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environment);
    return new ManagedProcess(name, startProcess(builder), logFile);
  }

  /** Starts a process. It and its descendants are killed when this scope ends. */
  public synchronized Process startProcess(ProcessBuilder builder) {
    if (isClosed) {
      throw new TestbedException("the testbed is closed");
    }
    try {
      Process process = builder.directory(directory.toFile()).start();
      reaperInput.println("add " + process.pid());
      var _ = process.onExit().thenRun(() -> reaperInput.println("remove " + process.pid()));
      return process;
    } catch (IOException e) {
      throw new TestbedException("cannot start " + builder.command().getFirst(), e);
    }
  }

  /** Creates a cgroup that is removed when this scope ends. */
  public void createCgroup(Path cgroup) throws IOException {
    Files.createDirectory(cgroup);
    reaperInput.println("cgroup " + cgroup);
  }

  /** Mounts ext4 on a sparse file, which is removed when this scope ends. Needs root. */
  public void mountLoopDisk(Path mountPoint, long byteCount) {
    String image = mountPoint + ".img";
    Commands.runCommand("mkdir", "-p", mountPoint.toString());
    Commands.runCommand("truncate", "--size=" + byteCount, image);
    Commands.runCommand("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init=1", image);
    Commands.runCommand("mount", "-o", "loop,noinit_itable", image, mountPoint.toString());
    reaperInput.println("mount " + mountPoint);
  }

  @Override
  public void close() {
    waitForCleanup();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is shutting down and runs the hook, which is idempotent.
    }
  }

  private synchronized void waitForCleanup() {
    isClosed = true;
    reaperInput.close();
    reaper.onExit().join();
  }
}
