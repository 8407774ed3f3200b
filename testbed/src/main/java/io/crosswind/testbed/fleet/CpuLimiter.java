package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.ProcessScope;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Gives each source server its CPU share: cores assigned in rotation and, where cgroups are
 * writable, a quota. A quota alone is divided unevenly among backends that run on different cores.
 */
final class CpuLimiter {
  private static final Path CGROUP_V1_ROOT = Path.of("/sys/fs/cgroup/cpu");
  private static final Path CGROUP_V2_ROOT = Path.of("/sys/fs/cgroup");

  /** The default period of 100 ms would pause a throttled server for longer than most queries. */
  private static final long PERIOD_MICROS = 10_000;

  private final ProcessScope scope;
  private final @Nullable Path cgroupRoot;
  private final List<Integer> cores;
  private int nextCoreIndex;

  CpuLimiter(ProcessScope scope, List<Integer> sourceCores) {
    this.scope = scope;
    try {
      cgroupRoot = findCgroupRoot();
      cores = sourceCores.isEmpty() ? CoreList.readAllowedCores() : sourceCores;
    } catch (IOException e) {
      throw new TestbedException("cannot read the machine's CPU configuration", e);
    }
    // Concurrent fleets should not all start at the same core.
    nextCoreIndex = ThreadLocalRandom.current().nextInt(cores.size());
  }

  synchronized CpuLimit createLimit(String serverName, double cpuShare) {
    var assignedCores = new ArrayList<Integer>();
    while (assignedCores.size() < Math.min(cpuShare, cores.size())) {
      assignedCores.add(cores.get(nextCoreIndex++ % cores.size()));
    }
    if (cgroupRoot == null) {
      return new CpuLimit(null, assignedCores);
    }
    Path cgroup = cgroupRoot.resolve(scope.getDirectory().getFileName() + "-" + serverName);
    long quotaMicros = Math.round(cpuShare * PERIOD_MICROS);
    try {
      scope.createCgroup(cgroup);
      if (cgroupRoot.equals(CGROUP_V1_ROOT)) {
        Files.writeString(cgroup.resolve("cpu.cfs_period_us"), String.valueOf(PERIOD_MICROS));
        Files.writeString(cgroup.resolve("cpu.cfs_quota_us"), String.valueOf(quotaMicros));
      } else {
        Files.writeString(cgroup.resolve("cpu.max"), quotaMicros + " " + PERIOD_MICROS);
      }
    } catch (IOException e) {
      throw new TestbedException("cannot set the CPU quota in " + cgroup, e);
    }
    return new CpuLimit(cgroup, assignedCores);
  }

  private static @Nullable Path findCgroupRoot() throws IOException {
    if (Files.isWritable(CGROUP_V1_ROOT.resolve("cpu.cfs_quota_us"))) {
      return CGROUP_V1_ROOT;
    }
    Path controllers = CGROUP_V2_ROOT.resolve("cgroup.subtree_control");
    boolean hasCpuController =
        Files.isWritable(controllers) && Files.readString(controllers).matches("(?s).*\\bcpu\\b.*");
    return hasCpuController ? CGROUP_V2_ROOT : null;
  }
}
