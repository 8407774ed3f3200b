package io.crosswind.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The disk space for spools, and the same again for temporary tables. */
final class ScratchLimit {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScratchLimit.class);
  private static final double SCRATCH_DISK_FRACTION = 0.3;

  /** Exceeds the private PostgreSQL's initial files, which a shutdown frees on a full disk. */
  private static final long MIN_FREE_BYTE_COUNT = 256 << 20;

  private ScratchLimit() {}

  /**
   * Returns and stores a share of {@code freeByteCount}. On a full disk, returns the stored limit,
   * so that the node needs no restart once the disk is freed.
   */
  static long resolveByteCount(Path dataDirectory, long freeByteCount) {
    Path file = dataDirectory.resolve("scratch-limit-v1");
    long byteCount = (long) (SCRATCH_DISK_FRACTION * (double) freeByteCount);
    try {
      if (freeByteCount >= MIN_FREE_BYTE_COUNT) {
        Files.writeString(file, Long.toString(byteCount));
      } else if (Files.exists(file)) {
        return Math.max(byteCount, Long.parseLong(Files.readString(file)));
      }
    } catch (IOException | NumberFormatException failure) {
      LOGGER.warn("ignoring {}: {}", file, failure.toString());
    }
    return byteCount;
  }
}
