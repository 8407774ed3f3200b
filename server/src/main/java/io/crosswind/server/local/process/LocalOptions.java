package io.crosswind.server.local.process;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where and within which limits the private PostgreSQL runs.
 *
 * @param binaryDirectory holds {@code initdb} and {@code postgres}; null to search the machine
 * @param slotCount how many stages run at once
 * @param maxTempBytes limits all stages' input tables together, and each stage's temporary files
 * @param timeZone the time zone of the constants in views
 */
public record LocalOptions(
    Path directory,
    @Nullable Path binaryDirectory,
    int slotCount,
    long maxTempBytes,
    String timeZone) {}
