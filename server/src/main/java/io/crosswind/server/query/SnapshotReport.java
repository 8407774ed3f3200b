package io.crosswind.server.query;

import org.jspecify.annotations.Nullable;

/**
 * The snapshot that an attempt read from one source.
 *
 * @param snapshot the text of {@code pg_current_snapshot()}
 * @param takenAt the server's clock, in ISO 8601
 * @param replayLsn the replay position if the server is a replica
 */
public record SnapshotReport(
    String source, String server, String snapshot, String takenAt, @Nullable String replayLsn) {}
