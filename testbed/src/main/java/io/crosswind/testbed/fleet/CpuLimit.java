package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A set of cores and, optionally, a cgroup with a CPU quota. */
record CpuLimit(@Nullable Path cgroup, List<Integer> cores) {
  /** Limits a process and its current descendants. Later descendants inherit the limit. */
  void applyTo(ProcessHandle root) {
    Commands.runForProcessTree(root, this::limitProcess);
  }

  private void limitProcess(long processId) throws IOException {
    String idText = String.valueOf(processId);
    if (cgroup != null) {
      Files.writeString(cgroup.resolve("cgroup.procs"), idText);
    }
    Commands.runCommand("taskset", "--cpu-list", "--pid", CoreList.format(cores), idText);
  }
}
