package io.crosswind.testbed.fleet;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.testbed.process.Commands;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/** A node's data directory on a file system of its own, which can run out of space or hang. */
public final class NodeDisk {
  /** Only the files take space on the machine's disk. */
  static final long CAPACITY_BYTE_COUNT = 4L << 30;

  /** What the node may write between measuring the free space and allocating it. */
  private static final long ALLOCATION_MARGIN_BYTE_COUNT = 48 << 20;

  private static final int BLOCK_BYTE_COUNT = 64 << 10;
  private static final Duration REFILL_INTERVAL = Duration.ofMillis(10);

  private final Path mountPoint;

  NodeDisk(Path mountPoint) {
    this.mountPoint = mountPoint;
  }

  /** While frozen, every write blocks in the kernel, as on a device that has stopped answering. */
  public void setFrozen(boolean isFrozen) {
    Commands.runCommand("fsfreeze", isFrozen ? "--freeze" : "--unfreeze", mountPoint.toString());
  }

  /** Takes all free space, and any that is freed, for {@code duration}. */
  public void keepFull(Duration duration) {
    long startNanos = System.nanoTime();
    Path fillerFile = mountPoint.resolve("filler");
    try {
      long byteCount =
          Files.getFileStore(mountPoint).getUsableSpace() - ALLOCATION_MARGIN_BYTE_COUNT;
      Commands.runCommand("fallocate", "--length", Long.toString(byteCount), fillerFile.toString());
      try (OutputStream filler = Files.newOutputStream(fillerFile, StandardOpenOption.APPEND)) {
        while (System.nanoTime() - startNanos < duration.toNanos()) {
          if (!tryWriteBlock(filler)) {
            Uninterruptibles.sleepUninterruptibly(REFILL_INTERVAL);
          }
        }
      } finally {
        Files.delete(fillerFile);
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
}
