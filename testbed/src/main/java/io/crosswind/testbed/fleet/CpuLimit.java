package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.TestbedException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A set of cores and, optionally, a cgroup with a CPU quota. */
record CpuLimit(@Nullable Path cgroup, List<Integer> cores) {
  /** Limits a process and its current descendants. Later descendants inherit the limit. */
  void applyTo(ProcessHandle root) {
    limitProcess(root);
    root.descendants().forEach(this::limitProcess);
  }

  private void limitProcess(ProcessHandle process) {
    String processId = String.valueOf(process.pid());
    if (cgroup != null) {
      Cgroups.addProcess(cgroup, process);
    }
    try {
      Commands.runCommand(
          "taskset", "--all-tasks", "--cpu-list", "--pid", CoreList.format(cores), processId);
    } catch (TestbedException e) {
      if (Cgroups.isRunning(process)) {
        throw new TestbedException("cannot limit the CPU of process " + processId, e);
      }
    }
  }
}
