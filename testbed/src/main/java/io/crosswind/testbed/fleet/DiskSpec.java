package io.crosswind.testbed.fleet;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The read limits of a server's simulated disk.
 *
 * @param memoryPercent the server's memory in percent of its data; 0 keeps {@code shared_buffers}
 */
public record DiskSpec(double megabytesPerSecond, int readsPerSecond, int memoryPercent) {
  public DiskSpec {
    checkArgument(
        megabytesPerSecond >= 1, "a disk needs at least 1 MB/s, got %s", megabytesPerSecond);
    checkArgument(
        readsPerSecond >= 10, "a disk needs at least 10 reads a second, got %s", readsPerSecond);
    checkArgument(
        memoryPercent >= 0 && memoryPercent <= 100,
        "memoryPercent must be from 0 to 100, got %s",
        memoryPercent);
  }

  public DiskSpec(double megabytesPerSecond, int readsPerSecond) {
    this(megabytesPerSecond, readsPerSecond, 0);
  }
}
