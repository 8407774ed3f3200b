package io.crosswind.server.source.postgresql;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.source.SourceDriver;
import io.crosswind.server.source.SourceErrors;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Keeps two gateways from using one server at once, with the server as the arbiter.
 *
 * <p>Each connection's {@code application_name} is {@code crosswind TAG EPOCH ROLE}, where TAG
 * identifies the node and the server. A new gateway terminates every session with a tag of its
 * cluster and an epoch up to its own, which a role may do to its own sessions. A gateway that sees
 * a control session with a higher epoch stays disconnected. The sessions of a previous role are
 * terminated by a watchdog statement of their own.
 *
 * <p>A gateway leaves the sessions of protected nodes open, and fences them when their protection
 * ends. A session that begins as a standby has epoch 0 until its promotion. Thread-safe.
 */
final class Fence {
  private static final String CLAIM_SQL =
      """
      WITH other AS MATERIALIZED (
        SELECT pid, split_part(application_name, ' ', 3)::bigint AS epoch,
               application_name ~ '^(\\S+ ){3}([0-9a-f:]+ )?control$' AS is_control,
               usename = session_user AS has_same_role,
               application_name ~ ('^' || $3) AS is_target
        FROM pg_stat_activity
        WHERE application_name ~ ('^' || $1 || '[0-9]{1,18} ') AND pid <> pg_backend_pid()),
      successor AS MATERIALIZED (
        SELECT max(epoch) AS epoch FROM other WHERE has_same_role AND is_control AND epoch > $2::bigint)
      SELECT (SELECT epoch FROM successor),
             count(CASE WHEN NOT is_target OR (SELECT epoch FROM successor) IS NOT NULL THEN NULL
                        WHEN has_same_role AND epoch <= $2::bigint THEN pg_terminate_backend(pid)
                        WHEN epoch < $2::bigint THEN false END)
      FROM other\
      """;

  /**
   * The arguments of {@code pg_stat_get_activity} are always null. They depend on {@code poll}, so
   * that each call follows a sleep and reads the current sessions. The watchdog exits last.
   */
  private static final String WATCHDOG_SQL =
      """
      WITH RECURSIVE poll (checked_at) AS (
        SELECT clock_timestamp()
        UNION ALL
        SELECT clock_timestamp() FROM poll WHERE (
          SELECT bool_or(pid = $1::int) AND NOT bool_or(
            CASE WHEN application_name ~ ('^' || $2 || '[0-9]{1,18} ([0-9a-f:]+ )?control$') AND pg_get_userbyid(usesysid) = $3::name
              THEN split_part(application_name, ' ', 3)::bigint > $4::bigint ELSE false END)
          FROM pg_stat_get_activity(
            CASE WHEN concat(checked_at, pg_sleep(0.1), pg_stat_clear_snapshot()) = '' THEN 0 END)))
      SELECT pg_terminate_backend(pid)
      FROM (SELECT max(checked_at) AS checked_at FROM poll) AS last_poll,
        pg_stat_get_activity(CASE WHEN checked_at IS NULL THEN 0 END)
      WHERE starts_with(application_name, $5) AND pg_get_userbyid(usesysid) = session_user
        AND backend_start <= checked_at
      ORDER BY pid = pg_backend_pid()\
      """;

  private static final String WATCHDOG_SETTINGS_SQL =
      """
      SELECT set_config('role', 'none', true), set_config('application_name', $1, true),
        set_config('statement_timeout', '0', true),
        CASE WHEN current_setting('transaction_timeout', true) <> '0' THEN set_config('transaction_timeout', '0', true) END\
      """;

  /**
   * Terminated backends count toward {@code max_connections}, but a hung one must not block a
   * claim.
   */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(10);

  private final String server;
  private final String prefix;
  private volatile SourceDriver.Ownership ownership;

  /** The epoch in the connections' names. */
  private volatile long epoch;

  Fence(String server, SourceDriver.Ownership ownership) {
    prefix = "crosswind %s ".formatted(formatTag(ownership.nodeKey(), server));
    this.server = server;
    this.ownership = ownership;
    epoch = ownership.mode() == SourceDriver.Mode.STANDBY ? 0 : ownership.epoch();
  }

  SourceDriver.Ownership getOwnership() {
    return ownership;
  }

  void setOwnership(SourceDriver.Ownership newOwnership) {
    if (newOwnership.mode() != SourceDriver.Mode.STANDBY) {
      epoch = newOwnership.epoch();
    }
    ownership = newOwnership;
  }

  /** Returns the second words of the names of the other nodes' connections to this source. */
  List<String> listSiblingTags() {
    return ownership.clusterNodeKeys().stream()
        .filter(key -> !key.equals(ownership.nodeKey()))
        .map(key -> formatTag(key, server))
        .toList();
  }

  /** Returns the source of each tag that a node may have at this address, if it has standbys. */
  Map<String, String> mapEndpointTags() {
    SourceDriver.Ownership current = ownership;
    Map<String, String> serversByTag = new HashMap<>();
    for (String other : current.endpointServers()) {
      current.clusterNodeKeys().forEach(key -> serversByTag.put(formatTag(key, other), other));
    }
    return serversByTag;
  }

  /** Matches no connection if {@code nodeFilter} rejects all node keys. */
  private String formatPrefixRegex(Predicate<String> nodeFilter) {
    return ownership.clusterNodeKeys().stream()
        .filter(nodeFilter)
        .map(key -> formatTag(key, server))
        .collect(Collectors.joining("|", "crosswind (", ") "));
  }

  private static String formatTag(String nodeKey, String server) {
    return "%08x"
        .formatted(Hashing.murmur3_32_fixed().hashUnencodedChars(nodeKey + " " + server).asInt());
  }

  String getControlName() {
    return prefix + epoch + " control";
  }

  /** Returns the name of a control connection that publishes a {@link BudgetLedger} entry. */
  String formatControlName(String ledgerEntry) {
    return prefix + epoch + " " + ledgerEntry + " control";
  }

  String getWorkerName() {
    return prefix + epoch + " worker";
  }

  /**
   * Returns the name of a worker while it runs a query. The server truncates it to 63 bytes, and
   * its encoding may have nothing beyond ASCII.
   */
  String formatWorkerName(String queryId, String user) {
    return "%s%d %s %s"
        .formatted(prefix, epoch, queryId, CharMatcher.ascii().negate().replaceFrom(user, '?'));
  }

  /**
   * Returns a command that calls {@code function} on this gateway's backend, and has no row once
   * that has exited.
   */
  Command createSignalCommand(String function, int processId) {
    return Command.of(
            "SELECT %s(pid) FROM pg_stat_get_activity($1::int) WHERE starts_with(application_name, $2)"
                .formatted(function),
            Integer.toString(processId),
            prefix)
        .withCaching();
  }

  /**
   * Returns commands that wait until the backend {@code controlProcessId} has exited, or a later
   * gateway has connected as {@code successorRole}. They then terminate this gateway's sessions of
   * their own role, even if this gateway hangs.
   */
  List<Command> createWatchdogCommands(int controlProcessId, String successorRole) {
    return List.of(
        Command.of("BEGIN"),
        Command.of(WATCHDOG_SETTINGS_SQL, prefix + epoch + " watchdog"),
        Command.of(
            WATCHDOG_SQL,
            Integer.toString(controlProcessId),
            formatPrefixRegex(_ -> true),
            successorRole,
            Long.toString(epoch),
            prefix));
  }

  /**
   * Returns a command that terminates the other nodes' sessions, except those of {@code
   * protectedNodeKeys}. It has no effect once a later gateway has connected.
   */
  Command createFencingCommand(Set<String> protectedNodeKeys) {
    return createClaimCommand(
        epoch,
        _ -> true,
        key -> !key.equals(ownership.nodeKey()) && !protectedNodeKeys.contains(key));
  }

  private Command createClaimCommand(
      long claimEpoch, Predicate<String> rivalFilter, Predicate<String> targetFilter) {
    return Command.of(
        CLAIM_SQL,
        formatPrefixRegex(rivalFilter),
        Long.toString(claimEpoch),
        formatPrefixRegex(targetFilter));
  }

  /**
   * Claims the server through the session's first connection, before any other is opened. A standby
   * only ends the earlier sessions of its own node.
   */
  void claimServer(PostgresConnection connection) {
    long startNanos = System.nanoTime();
    while (terminateOlderSessions(connection) > 0
        && System.nanoTime() - startNanos < EXIT_TIMEOUT.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(EXIT_POLL_INTERVAL);
    }
  }

  /** Returns the number of sessions that had not exited yet. */
  private long terminateOlderSessions(PostgresConnection connection) {
    SourceDriver.Ownership claim = ownership;
    Command command =
        claim.mode() == SourceDriver.Mode.STANDBY
            ? createClaimCommand(claim.epoch(), claim.nodeKey()::equals, claim.nodeKey()::equals)
            : createClaimCommand(
                claim.epoch(), _ -> true, key -> !claim.protectedNodeKeys().contains(key));
    CommandResult.Row row = connection.executePipeline(List.of(command)).getFirst().getFirstRow();
    String higherEpoch = row.getNullableString(0);
    if (higherEpoch != null) {
      throw new QueryException(
          SourceErrors.createTransientError(
                  SqlState.CANNOT_CONNECT_NOW,
                  "a gateway at epoch %s has replaced this one at epoch %d"
                      .formatted(higherEpoch, epoch))
              .withCause(QueryError.Cause.NO_REACHABLE_SERVER));
    }
    return row.getLong(1);
  }
}
