package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Moves processes that may exit at any moment into cgroups. */
final class Cgroups {
  private Cgroups() {}

  static void addProcess(Path cgroup, ProcessHandle process) {
    try {
      Files.writeString(cgroup.resolve("cgroup.procs"), String.valueOf(process.pid()));
    } catch (IOException e) {
      if (isRunning(process)) {
        throw new TestbedException(
            "cannot move process %d to %s".formatted(process.pid(), cgroup), e);
      }
    }
  }

  /** Unlike {@link ProcessHandle#isAlive}, returns false for a zombie. */
  static boolean isRunning(ProcessHandle process) {
    return Files.exists(Path.of("/proc", String.valueOf(process.pid()), "cwd"));
  }
}
