package io.crosswind.testbed.fleet;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A node's data directory on a file system of its own, which can run out of space. */
public final class MemoryDisk {
  /** Only the files take memory. */
  static final long CAPACITY_BYTE_COUNT = 4L << 30;

  /** What the node may write between measuring the disk's use and shrinking it. */
  private static final long SHRINK_MARGIN_BYTE_COUNT = 48 << 20;

  private static final int BLOCK_BYTE_COUNT = 64 << 10;
  private static final Duration REFILL_INTERVAL = Duration.ofMillis(10);

  private final Path mountPoint;

  MemoryDisk(Path mountPoint) {
    this.mountPoint = mountPoint;
  }

  /** Takes all free space, and any that is freed, for {@code duration}. */
  public void keepFull(Duration duration) {
    long startNanos = System.nanoTime();
    Path fillerFile = mountPoint.resolve("filler");
    try {
      FileStore store = Files.getFileStore(mountPoint);
      try (OutputStream filler = Files.newOutputStream(fillerFile)) {
        resizeDisk(store.getTotalSpace() - store.getUnallocatedSpace() + SHRINK_MARGIN_BYTE_COUNT);
        while (System.nanoTime() - startNanos < duration.toNanos()) {
          if (!tryWriteBlock(filler)) {
            Uninterruptibles.sleepUninterruptibly(REFILL_INTERVAL);
          }
        }
      } finally {
        Files.delete(fillerFile);
        resizeDisk(CAPACITY_BYTE_COUNT);
      }
    } catch (IOException e) {
      throw new TestbedException("cannot fill " + mountPoint, e);
    }
  }

  private static boolean tryWriteBlock(OutputStream filler) {
    try {
      filler.write(new byte[BLOCK_BYTE_COUNT]);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private void resizeDisk(long byteCount) {
    Commands.runCommand("mount", "-o", "remount,size=" + byteCount, mountPoint.toString());
  }
}
