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
import java.util.stream.Collectors;

/**
 * Keeps two gateways from using one server at once, with the server as the arbiter.
 *
 * <p>Each connection's {@code application_name} is {@code crosswind TAG EPOCH ROLE}, where TAG
 * identifies the node and the server. A new gateway terminates every session with a tag of its
 * cluster and an epoch up to its own, which a role may do to its own sessions. A gateway that sees
 * a control session with a higher epoch stays disconnected.
 */
final class Fence {
  private static final String CLAIM_SQL =
      """
      WITH other AS MATERIALIZED (
        SELECT pid, split_part(application_name, ' ', 3)::bigint AS epoch,
               split_part(application_name, ' ', 4) = 'control' AS is_control
        FROM pg_stat_activity
        WHERE application_name ~ ('^' || $1 || '[0-9]{1,18} ') AND usename = session_user
          AND pid <> pg_backend_pid())
      SELECT max(epoch) FILTER (WHERE is_control AND epoch > $2::bigint),
             count(CASE WHEN epoch <= $2::bigint THEN pg_terminate_backend(pid) END)
      FROM other\
      """;

  /**
   * Terminated backends count toward {@code max_connections}, but a hung one must not block a
   * claim.
   */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(10);

  private final String prefix;
  private final String clusterPrefixRegex;
  private final long epoch;

  Fence(String server, SourceDriver.Ownership ownership) {
    prefix = "crosswind %s ".formatted(formatTag(ownership.nodeKey(), server));
    clusterPrefixRegex =
        ownership.clusterNodeKeys().stream()
            .map(key -> formatTag(key, server))
            .collect(Collectors.joining("|", "crosswind (", ") "));
    epoch = ownership.epoch();
  }

  private static String formatTag(String nodeKey, String server) {
    return "%08x"
        .formatted(Hashing.murmur3_32_fixed().hashUnencodedChars(nodeKey + " " + server).asInt());
  }

  String getControlName() {
    return prefix + epoch + " control";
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
            prefix + epoch + " ")
        .withCaching();
  }

  /** Claims the server through the session's first connection, before any other is opened. */
  void claimServer(PostgresConnection connection) {
    long startNanos = System.nanoTime();
    while (terminateOlderSessions(connection) > 0
        && System.nanoTime() - startNanos < EXIT_TIMEOUT.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(EXIT_POLL_INTERVAL);
    }
  }

  /** Returns the number of sessions that had not exited yet. */
  private long terminateOlderSessions(PostgresConnection connection) {
    CommandResult.Row row =
        connection.execute(CLAIM_SQL, clusterPrefixRegex, Long.toString(epoch)).getFirstRow();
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
