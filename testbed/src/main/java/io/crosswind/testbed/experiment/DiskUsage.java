package io.crosswind.testbed.experiment;

import com.google.common.io.Files;
import io.crosswind.testbed.fleet.CrosswindNode;
import java.io.File;
import java.io.IOException;
import java.util.Objects;

/** Measures the disk space that a running node holds. */
final class DiskUsage {
  private DiskUsage() {}

  /** Returns the size of the data directory and of the unlinked files that the node has open. */
  static long readMegabytes(CrosswindNode node) {
    long byteCount = 0;
    for (File file : Files.fileTraverser().breadthFirst(node.getDataDirectory().toFile())) {
      byteCount += file.length();
    }
    var descriptorDirectory = new File("/proc/%d/fd".formatted(node.getProcessId()));
    for (File descriptor : Objects.requireNonNull(descriptorDirectory.listFiles())) {
      byteCount += isUnlinked(descriptor) ? descriptor.length() : 0;
    }
    return byteCount >> 20;
  }

  private static boolean isUnlinked(File descriptor) {
    try {
      return java.nio.file.Files.readSymbolicLink(descriptor.toPath())
          .toString()
          .endsWith("(deleted)");
    } catch (IOException _) {
      return false; // The descriptor has been closed.
    }
  }
}
