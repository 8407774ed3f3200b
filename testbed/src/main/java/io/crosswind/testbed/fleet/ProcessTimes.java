package io.crosswind.testbed.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** Reads CPU time from {@code /proc}. */
final class ProcessTimes {
  private static final double TICKS_PER_SECOND = 100;

  /** Index of utime, which stime, cutime and cstime follow, among the fields after the name. */
  private static final int USER_TIME_INDEX = 11;

  private ProcessTimes() {}

  /** Returns the CPU time of a process and of its live and reaped descendants. */
  static double readTreeCpuSeconds(ProcessHandle root) {
    return Stream.concat(Stream.of(root), root.descendants())
            .mapToLong(ProcessTimes::readTicks)
            .sum()
        / TICKS_PER_SECOND;
  }

  private static long readTicks(ProcessHandle process) {
    try {
      String line = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
      String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
      return Arrays.stream(fields, USER_TIME_INDEX, USER_TIME_INDEX + 4)
          .mapToLong(Long::parseLong)
          .sum();
    } catch (IOException _) {
      return 0; // The process has exited.
    }
  }
}
