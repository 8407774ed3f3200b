package io.crosswind.testbed.fleet;

import static com.google.common.base.Preconditions.checkArgument;

/** The read limits of a server's simulated disk. */
public record DiskSpec(double megabytesPerSecond, int readsPerSecond) {
  public DiskSpec {
    checkArgument(
        megabytesPerSecond >= 1, "a disk needs at least 1 MB/s, got %s", megabytesPerSecond);
    checkArgument(
        readsPerSecond >= 10, "a disk needs at least 10 reads a second, got %s", readsPerSecond);
  }
}
