package io.crosswind.server.source.postgresql;

import com.google.common.hash.Hashing;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.scheduling.ConnectionBudget;
import io.crosswind.server.scheduling.ConnectionBudget.Claim;
import io.crosswind.server.source.SourceDriver.Mode;
import io.crosswind.server.source.SourceDriver.Ownership;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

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
        sign(pid - pg_backend_pid()), split_part(application_name, ' ', 4),
        (split_part(application_name, ' ', 2) = ANY ($2::text[]))::int::bigint, split_part(application_name, ' ', 2)
      FROM pg_stat_get_activity(NULL)
      WHERE pid = pg_backend_pid() OR application_name LIKE $1\
      """;

  /**
   * @param serverMaxConnections see {@link io.crosswind.server.scheduling.ConnectionBudget}
   * @param rank how many sessions precede this one: admitted ones first, then by process ID
   * @param siblingCount the connections that other nodes have reserved for this session's source.
   *     Their claims are not among {@code otherClaims}, which has one claim for each source.
   */
  record Reading(int serverMaxConnections, List<Claim> otherClaims, int rank, int siblingCount) {}

  /** At the server, a regular expression would take 10 microseconds for each of its backends. */
  private static final Pattern CLAIM_PATTERN = Pattern.compile("[0-9a-f]+(:[0-9]{1,5}){3}");

  private final ControlConnection control;
  private final Fence fence;
  private final String clusterTag;
  private String publishedName = "";
  private Fencing lastFencing;

  private record Fencing(long epoch, Set<String> protectedNodeKeys) {}

  BudgetLedger(ControlConnection control, Fence fence, long clusterId) {
    this.control = control;
    this.fence = fence;
    Ownership ownership = fence.getOwnership();
    lastFencing =
        new Fencing(
            ownership.mode() == Mode.STANDBY ? 0 : ownership.epoch(),
            ownership.protectedNodeKeys());
    clusterTag = Hashing.murmur3_32_fixed().hashLong(clusterId).toString();
  }

  Mode getMode() {
    return fence.getOwnership().mode();
  }

  /**
   * Fences the nodes whose protection has ended, which releases their claims. Does not wait.
   *
   * @param hasRoomForSiblings false if the budget cannot serve even protected sessions
   */
  void fenceSiblings(boolean hasRoomForSiblings) {
    Ownership ownership = fence.getOwnership();
    var fencing =
        new Fencing(
            ownership.epoch(), hasRoomForSiblings ? ownership.protectedNodeKeys() : Set.of());
    if (ownership.mode() != Mode.STANDBY && !fencing.equals(lastFencing)) {
      lastFencing = fencing;
      var _ = control.submitCommand(fence.createFencingCommand(fencing.protectedNodeKeys()));
    }
  }

  /** Publishes {@code claim} and reads the others, in one round trip. */
  CompletableFuture<Reading> exchangeClaims(Claim claim) {
    String name =
        fence.formatControlName(
            "%s:%d:%d:%d"
                .formatted(
                    clusterTag,
                    claim.reservedCount(),
                    claim.demandCount(),
                    Objects.requireNonNullElse(claim.maxConnections(), 0)));
    if (!name.equals(publishedName)) {
      publishedName = name;
      // A failure closes the session, and so fails the next command too.
      var _ = control.submitSetting(Command.of(PUBLISH_SQL, name).withCaching());
    }
    return control
        .submitCommand(
            Command.of(
                    READ_SQL,
                    "crosswind % % " + clusterTag + ":% control",
                    ArrayLiterals.encodeStrings(fence.listSiblingTags()))
                .withCaching())
        .thenApply(result -> parseReading(result, claim.isAdmitted()));
  }

  private Reading parseReading(CommandResult result, boolean isAdmitted) {
    Map<String, String> serversByTag = fence.mapEndpointTags();
    Map<String, Claim> claimsBySource = new HashMap<>();
    Set<String> precedingSources = new HashSet<>();
    int siblingCount = 0;
    for (CommandResult.Row row : result.getRows()) {
      if (!CLAIM_PATTERN.matcher(row.getString(2)).matches()) {
        continue;
      }
      double order = row.getDouble(1);
      if (row.getLong(3) != 0) {
        siblingCount += parseClaim(row.getString(2)).reservedCount();
      } else if (order != 0) {
        Claim claim = parseClaim(row.getString(2));
        // A session that spells the address differently counts as a source of its own.
        String source = serversByTag.getOrDefault(row.getString(4), " " + claimsBySource.size());
        claimsBySource.merge(source, claim, Claim::merge);
        if (claim.isAdmitted() == isAdmitted ? order < 0 : claim.isAdmitted()) {
          precedingSources.add(source);
        }
      }
    }
    return new Reading(
        Math.toIntExact(result.getFirstRow().getLong(0)),
        List.copyOf(claimsBySource.values()),
        precedingSources.size(),
        siblingCount);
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
