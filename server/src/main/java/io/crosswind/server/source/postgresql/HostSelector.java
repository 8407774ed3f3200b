package io.crosswind.server.source.postgresql;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.source.PromotionHistory;
import io.crosswind.server.source.SourceErrors;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

  private static final String SYSTEM_ID_SQL = "SELECT (pg_control_system()).system_identifier";
  private static final String TIMELINE_SQL =
      "SELECT ('x' || left(pg_walfile_name(pg_current_wal_flush_lsn()), 8))::bit(32)::bigint";

  /** How often a session asks the other hosts whether one has been promoted. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** A host that is down or rejects the login is asked less often. */
  private static final Duration RECONNECT_DELAY = Duration.ofSeconds(2);

  private static final String APPLICATION_NAME = "crosswind host check";

  /** The order of the hosts is part of {@link Answer#formatKey}. */
  private static final String REPLACED_SUFFIX =
      " that a promotion has replaced (if it is current again, as after a restore, change the order of the hosts in the url)";

  private final PromotionHistory history;

  /**
   * What one host has answered.
   *
   * @param systemId empty if the role may not read it
   * @param timeline 0 for a standby, or if the role may not read it
   * @param error null if the login succeeded
   */
  private record Answer(
      Connector connector,
      boolean isStandby,
      String systemId,
      long timeline,
      @Nullable QueryError error) {
    SourceUrl.Host getHost() {
      return connector.server().url().hosts().getFirst();
    }

    String formatKey(SourceUrl url) {
      return url.formatHosts() + " " + systemId;
    }

    PromotionHistory.Observation toObservation() {
      return new PromotionHistory.Observation(timeline, getHost().toString());
    }

    String describeState() {
      return getHost()
          + ": "
          + (error != null ? error.message() : isStandby ? "it is a standby" : "it is a primary");
    }
  }

  /** The chosen host of a URL. */
  final class Selection {
    private final Answer chosen;
    private final ServerConfig server;
    private final Function<ServerConfig, Connector> connectorFactory;

    private Selection(
        Answer chosen, ServerConfig server, Function<ServerConfig, Connector> connectorFactory) {
      this.chosen = chosen;
      this.server = server;
      this.connectorFactory = connectorFactory;
    }

    Connector getConnector() {
      return chosen.connector();
    }

    /**
     * Cancels {@code sessionToken} once any node has observed that a promotion has replaced the
     * chosen primary, which itself never learns of that.
     */
    void monitorPromotions(CancellationToken sessionToken) {
      SourceUrl url = server.url();
      if (chosen.timeline() == 0) {
        return;
      }
      Runnable check =
          () -> {
            if (isReplaced(chosen, url)) {
              sessionToken.cancel(
                  SourceErrors.createTransientError(
                      SqlState.CONNECTION_FAILURE,
                      "a promotion has replaced the primary " + chosen.getHost()));
            }
          };
      history.addListener(check);
      var _ = sessionToken.onCancel(() -> history.removeListener(check));
      check.run();
      url.hosts().stream()
          .filter(host -> !host.equals(chosen.getHost()))
          .map(host -> connectorFactory.apply(server.withHost(host)))
          .forEach(other -> Thread.startVirtualThread(() -> pollHost(other, url, sessionToken)));
    }
  }

  HostSelector(PromotionHistory history) {
    this.history = history;
  }

  /**
   * Asks all hosts at once. Of several primaries it takes the one with the latest timeline, because
   * the others were replaced by a promotion, and otherwise the first suitable host. Throws with the
   * state of each host if none is suitable.
   */
  Selection selectHost(ServerConfig server, Function<ServerConfig, Connector> connectorFactory) {
    SourceUrl url = server.url();
    String defaultTarget =
        url.hosts().size() == 1 ? "any" : server.isReplica() ? "standby" : "primary";
    String target = Objects.requireNonNullElse(url.targetSessionAttrs(), defaultTarget);
    if (url.hosts().size() == 1 && !requiresPrimary(target) && !target.equals("standby")) {
      return new Selection(
          new Answer(connectorFactory.apply(server), false, "", 0, null), server, connectorFactory);
    }
    var firstMatch = new CompletableFuture<Boolean>();
    List<CompletableFuture<Answer>> futures =
        url.hosts().stream()
            .map(host ->
                CompletableFuture.supplyAsync(
                    () -> askHost(connectorFactory.apply(server.withHost(host)), url),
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
    return new Selection(chosen, server, connectorFactory);
  }

  private boolean isReplaced(Answer answer, SourceUrl url) {
    return answer.timeline() != 0
        && history.isReplaced(answer.formatKey(url), answer.toObservation());
  }

  private static boolean requiresPrimary(String target) {
    return target.equals("primary") || target.equals("read-write");
  }

  private static boolean isSuitable(Answer answer, String target) {
    return answer.error() == null
        && (answer.isStandby() ? !requiresPrimary(target) : !target.equals("standby"));
  }

  private Answer askHost(Connector connector, SourceUrl url) {
    try (PostgresConnection connection = connector.openControl(APPLICATION_NAME)) {
      return observeHost(connector, connection, url);
    } catch (QueryException failure) {
      return new Answer(connector, false, "", 0, failure.getError());
    }
  }

  private void pollHost(Connector connector, SourceUrl url, CancellationToken sessionToken) {
    while (!sessionToken.isCancelled()) {
      try (PostgresConnection connection = connector.openControl(APPLICATION_NAME);
          var _ = sessionToken.onCancel(connection::close)) {
        while (!sessionToken.isCancelled()) {
          var _ = observeHost(connector, connection, url);
          Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
      } catch (QueryException _) {
        Uninterruptibles.sleepUninterruptibly(RECONNECT_DELAY);
      }
    }
  }

  /** Reads the host's state, and records its timeline. */
  private Answer observeHost(Connector connector, PostgresConnection connection, SourceUrl url) {
    if (connection.execute("SELECT pg_is_in_recovery()").getFirstRow().getBoolean(0)) {
      return new Answer(connector, true, "", 0, null);
    }
    var answer =
        new Answer(
            connector,
            false,
            readIfPermitted(connection, SYSTEM_ID_SQL).map(row -> row.getString(0)).orElse(""),
            readIfPermitted(connection, TIMELINE_SQL).map(row -> row.getLong(0)).orElse(0L),
            null);
    history.recordObservation(answer.formatKey(url), answer.toObservation());
    return answer;
  }

  private static Optional<CommandResult.Row> readIfPermitted(
      PostgresConnection connection, String sql) {
    try {
      return Optional.of(connection.execute(sql).getFirstRow());
    } catch (QueryException failure) {
      if (!connection.isOpen()) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  /**
   * A failover may be in progress, so the error is transient unless every host gives the same one.
   */
  private QueryException createFailure(List<Answer> answers, String target, SourceUrl url) {
    String message =
        answers.stream()
            .map(
                answer -> answer.describeState() + (isReplaced(answer, url) ? REPLACED_SUFFIX : ""))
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
