package io.crosswind.testbed.fleet;

import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.ProcessScope;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Makes a server I/O-bound: a cgroup throttles its reads, and its tables are evicted from the page
 * cache every second, so that its memory is only {@code shared_buffers}.
 */
final class DiskLimit {
  private static final Path CGROUP_V1_ROOT = Path.of("/sys/fs/cgroup/blkio");

  /** {@code dd} advises the kernel to drop a file's pages. Smaller files stay cached. */
  private static final String EVICTION_SCRIPT =
      """
      sync --file-system "$0"
      mapfile -t files < <(find "$0" "$1" -type f -size +4M)
      while sleep 1; do
        for file in "${files[@]}"; do dd if="$file" iflag=nocache count=0 status=none; done
      done\
      """;

  /** Much more than the servers read between two evictions. */
  private static final int LOAD_FILE_MEGABYTES = 512;

  private final Path loadFile;
  private final Path cgroup;

  DiskLimit(FleetContext context, String serverName, Path dataDirectory, DiskSpec spec) {
    ProcessScope scope = context.scope();
    if (!Files.isWritable(CGROUP_V1_ROOT)) {
      throw new TestbedException("a disk limit needs write access to " + CGROUP_V1_ROOT);
    }
    cgroup = CGROUP_V1_ROOT.resolve(scope.getDirectory().getFileName() + "-" + serverName);
    String device =
        Commands.runCommand("stat", "--format=%Hd:%Ld", dataDirectory.toString()).strip();
    try {
      scope.createCgroup(cgroup);
      Files.writeString(
          cgroup.resolve("blkio.throttle.read_bps_device"),
          device + " " + Math.round(spec.megabytesPerSecond() * 1e6));
      Files.writeString(
          cgroup.resolve("blkio.throttle.read_iops_device"), device + " " + spec.readsPerSecond());
    } catch (IOException e) {
      throw new TestbedException(
          "cannot throttle block device %s in %s".formatted(device, cgroup), e);
    }
    loadFile = scope.getDirectory().resolve("disk-load");
    if (!Files.exists(loadFile)) {
      Commands.runCommand(
          "dd",
          "if=/dev/zero",
          "of=" + loadFile,
          "bs=1M",
          "count=" + LOAD_FILE_MEGABYTES,
          "oflag=direct");
    }
    scope.startProcess(
        serverName + "-eviction",
        List.of(
            "bash",
            "-c",
            EVICTION_SCRIPT,
            dataDirectory.resolve("base").toString(),
            loadFile.toString()),
        Map.of(),
        context.getLogFile(serverName));
  }

  /** Returns a statement that reads 1 MB from the disk. */
  String getLoadSql() {
    return "SELECT length(pg_read_binary_file('%s', floor(random() * %d)::bigint << 20, 1 << 20))"
        .formatted(loadFile, LOAD_FILE_MEGABYTES);
  }

  /** Limits a process and its current descendants. Later descendants inherit the limit. */
  void applyTo(ProcessHandle root) {
    Cgroups.addProcess(cgroup, root);
    root.descendants().forEach(process -> Cgroups.addProcess(cgroup, process));
  }
}
