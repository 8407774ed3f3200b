package io.crosswind.server.source.postgresql;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import io.crosswind.server.postgres.PostgresConnection;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the one host of a URL's list to which all connections of a session go. See
 * journal/source-host-lists.md. Thread-safe.
 */
final class HostSelector {
  /** How much longer than the first suitable host the others may take to answer. */
  private static final Duration ANSWER_GRACE = Duration.ofSeconds(1);

  private static final String TIMELINE_SQL =
      "SELECT ('x' || left(pg_walfile_name(pg_current_wal_flush_lsn()), 8))::bit(32)::bigint";

  /** The timeline of the last chosen primary, by address. */
  private final Map<String, Primary> lastPrimaries = new ConcurrentHashMap<>();

  private record Primary(SourceUrl.Host host, long timeline) {}

  /**
   * What one host has answered.
   *
   * @param timeline 0 for a standby, or if the role may not read it
   * @param error null if the login succeeded
   */
  private record Answer(
      Connector connector, boolean isStandby, long timeline, @Nullable QueryError error) {
    SourceUrl.Host getHost() {
      return connector.server().url().hosts().getFirst();
    }

    String describeState() {
      return getHost()
          + ": "
          + (error != null ? error.message() : isStandby ? "it is a standby" : "it is a primary");
    }
  }

  /**
   * Asks all hosts at once. Of several primaries it takes the one with the latest timeline, because
   * the others were replaced by a promotion, and otherwise the first suitable host. Throws with the
   * state of each host if none is suitable.
   */
  Connector selectHost(ServerConfig server, Function<ServerConfig, Connector> connectorFactory) {
    SourceUrl url = server.url();
    String defaultTarget =
        url.hosts().size() == 1 ? "any" : server.isReplica() ? "standby" : "primary";
    String target = Objects.requireNonNullElse(url.targetSessionAttrs(), defaultTarget);
    if (url.hosts().size() == 1 && !requiresPrimary(target) && !target.equals("standby")) {
      return connectorFactory.apply(server);
    }
    var firstMatch = new CompletableFuture<Boolean>();
    List<CompletableFuture<Answer>> futures =
        url.hosts().stream()
            .map(host ->
                CompletableFuture.supplyAsync(
                    () -> askHost(connectorFactory.apply(server.withHost(host))),
                    Thread::startVirtualThread))
            .toList();
    futures.forEach(future -> {
      var _ =
          future.thenAccept(answer -> {
            if (isSuitable(answer, target) && !isReplaced(answer, url)) {
              var _ = Timeouts.completeOnTimeout(firstMatch, true, ANSWER_GRACE);
            }
          });
    });
    CompletableFuture.anyOf(
            firstMatch, CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new)))
        .join();
    List<Answer> answers =
        futures.stream().filter(CompletableFuture::isDone).map(CompletableFuture::join).toList();
    // Sessions here are read-only anyway, so read-only and read-write only name a role.
    boolean prefersStandby = target.equals("prefer-standby") || target.equals("read-only");
    Answer chosen =
        answers.stream()
            .filter(answer -> isSuitable(answer, target) && !isReplaced(answer, url))
            .min(
                Comparator.comparing((Answer answer) -> prefersStandby != answer.isStandby())
                    .thenComparingLong(answer -> -answer.timeline()))
            .orElseThrow(() -> createFailure(answers, target, url));
    if (chosen.timeline() != 0) {
      lastPrimaries.put(url.formatAddress(), new Primary(chosen.getHost(), chosen.timeline()));
    }
    return chosen.connector();
  }

  /**
   * Returns whether {@code answer} is from a former primary that lacks the writes of the last
   * chosen one. The same host may have been rebuilt with a new history.
   */
  private boolean isReplaced(Answer answer, SourceUrl url) {
    Primary last = lastPrimaries.get(url.formatAddress());
    return last != null
        && answer.timeline() != 0
        && answer.timeline() < last.timeline()
        && !answer.getHost().equals(last.host());
  }

  private static boolean requiresPrimary(String target) {
    return target.equals("primary") || target.equals("read-write");
  }

  private static boolean isSuitable(Answer answer, String target) {
    return answer.error() == null
        && (answer.isStandby() ? !requiresPrimary(target) : !target.equals("standby"));
  }

  private static Answer askHost(Connector connector) {
    try (PostgresConnection connection = connector.openControl("crosswind host check")) {
      boolean isStandby =
          connection.execute("SELECT pg_is_in_recovery()").getFirstRow().getBoolean(0);
      return new Answer(connector, isStandby, isStandby ? 0 : readTimeline(connection), null);
    } catch (QueryException failure) {
      return new Answer(connector, false, 0, failure.getError());
    }
  }

  private static long readTimeline(PostgresConnection connection) {
    try {
      return connection.execute(TIMELINE_SQL).getFirstRow().getLong(0);
    } catch (QueryException failure) {
      if (!connection.isOpen()) {
        throw failure;
      }
      return 0;
    }
  }

  /**
   * A failover may be in progress, so the error is transient unless every host gives the same one.
   */
  private QueryException createFailure(List<Answer> answers, String target, SourceUrl url) {
    String message =
        answers.stream()
            .map(answer ->
                answer.describeState()
                    + (isReplaced(answer, url) ? " that a promotion has replaced" : ""))
            .collect(
                Collectors.joining(
                    "; ", "no host matches target_session_attrs=%s: ".formatted(target), ""));
    QueryError firstError = answers.getFirst().error();
    boolean hasOneCause =
        firstError != null
            && answers.stream()
                .allMatch(answer ->
                    answer.error() != null
                        && answer.error().sqlState().equals(firstError.sqlState()));
    return new QueryException(
        firstError != null && hasOneCause
            ? firstError.withMessage(message)
            : QueryError.of(SqlState.CONNECTION_FAILURE, message)
                .withKind(QueryError.Kind.TRANSIENT));
  }
}
