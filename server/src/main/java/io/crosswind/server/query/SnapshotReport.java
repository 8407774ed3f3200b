package io.crosswind.server.query;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot that an attempt read from one source, or the last proof of the partition values of a
 * source that it could not reach.
 *
 * @param snapshot the text of {@code pg_current_snapshot()}; empty for a proof
 * @param takenAt the server's clock, in ISO 8601. For a proof it is a node's clock, or empty if the
 *     time is unknown.
 * @param replayLsn the replay position if the server is a replica
 */
public record SnapshotReport(
    String source, String server, String snapshot, String takenAt, @Nullable String replayLsn) {
  public static SnapshotReport ofProof(String source, @Nullable Instant proofTime) {
    return new SnapshotReport(
        source, source, "", proofTime == null ? "" : proofTime.toString(), null);
  }

  /** Returns one warning for each proof among {@code snapshots}. */
  public static List<String> listWarnings(List<SnapshotReport> snapshots) {
    return snapshots.stream()
        .filter(SnapshotReport::isProof)
        .map(proof ->
            "source \"%s\" is unreachable, so its partitions were skipped by constraints that were last confirmed at %s"
                .formatted(
                    proof.source, proof.takenAt.isEmpty() ? "an unknown time" : proof.takenAt))
        .toList();
  }

  @JsonIgnore
  public boolean isProof() {
    return snapshot.isEmpty();
  }
}
