package io.crosswind.server.local.process;

import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where and within which limits the private PostgreSQL runs.
 *
 * @param binaryDirectory holds {@code initdb} and {@code postgres}; null to search the machine
 * @param slotCount how many stages run at once
 * @param maxTempBytes limits all stages' input tables together, and all their temporary files; it
 *     may rise
 * @param maxProcessTempBytes PostgreSQL's own {@code temp_file_limit}, which is fixed at its start
 * @param timeZone the time zone of the constants in views
 */
public record LocalOptions(
    Path directory,
    @Nullable Path binaryDirectory,
    int slotCount,
    LongSupplier maxTempBytes,
    long maxProcessTempBytes,
    String timeZone) {
  /** Creates options with a fixed limit. */
  public LocalOptions(
      Path directory,
      @Nullable Path binaryDirectory,
      int slotCount,
      long maxTempBytes,
      String timeZone) {
    this(directory, binaryDirectory, slotCount, () -> maxTempBytes, maxTempBytes, timeZone);
  }
}
