package io.crosswind.server.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The private PostgreSQL of each node.
 *
 * @param binDirectory null to search the machine
 * @param locale null to use the sources' locale
 * @param timeZone the default time zone of sessions
 */
public record PostgresConfig(
    @Nullable Path binDirectory, @Nullable String locale, String timeZone) {}
