package io.crosswind.server.source.postgresql;

import com.google.common.hash.Hashing;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.scheduling.ConnectionBudget.Claim;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges claims on a server's connection budget through the server itself. A session publishes
 * {@code CLUSTER:RESERVED:DEMAND:MAX_CONNECTIONS} in the {@code application_name} of its first
 * control connection, which every role can read from every database, and which disappears with the
 * session.
 *
 * <p>A claim is published before the others are read. Of two sessions that raise their reservations
 * at once, at least one therefore sees the other's.
 *
 * <p>Thread safety: used by one thread at a time.
 */
final class BudgetLedger {
  private static final String PUBLISH_SQL = "SELECT set_config('application_name', $1, false)";

  /**
   * The default budget is half of the first column. It stays within the connection limit of a role
   * that several sessions, and all of them, have: the first ones could leave the last no worker.
   */
  private static final String READ_SQL =
      """
      SELECT least(current_setting('max_connections')::bigint,
          CASE WHEN count(*) OVER () > 1 AND min(usesysid) OVER () = max(usesysid) OVER () THEN (
            SELECT 2 * rolconnlimit::bigint FROM pg_roles
            WHERE rolname = session_user AND rolconnlimit >= 0 AND NOT rolsuper) END),
        sign(pid - pg_backend_pid()), split_part(application_name, ' ', 4)
      FROM pg_stat_get_activity(NULL)
      WHERE pid = pg_backend_pid() OR application_name ~ $1\
      """;

  /**
   * @param serverMaxConnections see {@link io.crosswind.server.scheduling.ConnectionBudget}
   * @param rank how many sessions precede this one: admitted ones first, then by process ID
   */
  record Reading(int serverMaxConnections, List<Claim> otherClaims, int rank) {}

  private final ControlConnection control;
  private final Fence fence;
  private final String clusterTag;
  private @Nullable Claim publishedClaim;

  BudgetLedger(ControlConnection control, Fence fence, long clusterId) {
    this.control = control;
    this.fence = fence;
    clusterTag = Hashing.murmur3_32_fixed().hashLong(clusterId).toString();
  }

  /** Publishes {@code claim} and reads the others, in one round trip. */
  CompletableFuture<Reading> exchangeClaims(Claim claim) {
    if (!claim.equals(publishedClaim)) {
      publishedClaim = claim;
      String entry =
          "%s:%d:%d:%d"
              .formatted(
                  clusterTag,
                  claim.reservedCount(),
                  claim.demandCount(),
                  Objects.requireNonNullElse(claim.maxConnections(), 0));
      // A failure closes the session, and so fails the next command too.
      var _ =
          control.submitSetting(
              Command.of(PUBLISH_SQL, fence.formatControlName(entry)).withCaching());
    }
    return control
        .submitCommand(
            Command.of(
                    READ_SQL,
                    "^crosswind [0-9a-f]+ [0-9]+ %s(:[0-9]{1,5}){3} control$".formatted(clusterTag))
                .withCaching())
        .thenApply(result -> parseReading(result, claim.isAdmitted()));
  }

  private static Reading parseReading(CommandResult result, boolean isAdmitted) {
    List<Claim> otherClaims = new ArrayList<>();
    int rank = 0;
    for (CommandResult.Row row : result.getRows()) {
      double order = row.getDouble(1);
      if (order != 0) {
        Claim claim = parseClaim(row.getString(2));
        otherClaims.add(claim);
        boolean precedes = claim.isAdmitted() == isAdmitted ? order < 0 : claim.isAdmitted();
        rank += precedes ? 1 : 0;
      }
    }
    return new Reading(Math.toIntExact(result.getFirstRow().getLong(0)), otherClaims, rank);
  }

  private static Claim parseClaim(String entry) {
    String[] fields = entry.split(":", -1);
    int maxConnections = Integer.parseInt(fields[3]);
    return new Claim(
        Integer.parseInt(fields[1]),
        Integer.parseInt(fields[2]),
        maxConnections < ConnectionBudget.MIN_SESSION_CONNECTION_COUNT ? null : maxConnections);
  }
}
