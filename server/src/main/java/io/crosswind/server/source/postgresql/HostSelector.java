package io.crosswind.server.source.postgresql;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.config.SourceUrl;
import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.postgres.PostgresConnection;
import io.crosswind.server.source.PromotionHistory;
import io.crosswind.server.source.SourceErrors;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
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

  /** The control file records a timeline later than the receiver, which not every role may see. */
  private static final String STANDBY_TIMELINE_SQL =
      """
      SELECT greatest((pg_control_recovery()).min_recovery_end_timeline, (pg_control_checkpoint()).timeline_id,
        (SELECT received_tli FROM pg_stat_wal_receiver))\
      """;

  /** A role's own setting says nothing about the server. */
  private static final String STATE_SQL =
      """
      SELECT pg_is_in_recovery(), concat(pg_postmaster_start_time(), ' ', current_setting('port')),
        setting = 'on' AND NOT is_own, is_own, concat(setting, ' ', source)
      FROM pg_settings, LATERAL (SELECT source IN ('user', 'database user', 'global') AS is_own) AS origin
      WHERE name = 'default_transaction_read_only'\
      """;

  /** How often a session asks the other hosts whether one has been promoted. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** A host that is down or rejects the login is asked less often. */
  private static final Duration RECONNECT_DELAY = Duration.ofSeconds(2);

  private static final String APPLICATION_NAME = "crosswind host check";

  /** The order of the hosts is part of {@link Answer#formatKey}. */
  private static final String REPLACED_SUFFIX =
      " that a promotion has replaced (if it is current again, as after a restore, change the order of the hosts in the url)";

  private static final String HIDDEN_FENCE_STATE =
      "it may be a read-only primary, which the role's own default_transaction_read_only would hide (reset that setting)";

  /**
   * Records, as if by a promotion, that a primary has been or may have been fenced and replaced.
   */
  private static final PromotionHistory.Observation FENCE_OBSERVATION =
      new PromotionHistory.Observation(2, "");

  private final PromotionHistory history;

  /** The end of the one poll that serves all sessions, by {@link Answer#formatPollKey}. */
  private final Map<String, CompletableFuture<Boolean>> pollEnds = new ConcurrentHashMap<>();

  /**
   * What one host has answered.
   *
   * @param systemId empty if the role may not read it
   * @param timeline 0 if the role may not read it, and for a standby under {@code replicas}, whose
   *     lag is proven
   * @param instance equal for all addresses of one server
   * @param isFenced whether the server's or database's transactions are read-only by default
   * @param hidesFence whether the role has its own value of that setting
   * @param fenceState the value of that setting, and its origin
   * @param error null if the login succeeded
   */
  private record Answer(
      Connector connector,
      boolean isStandby,
      String systemId,
      long timeline,
      String instance,
      boolean isFenced,
      boolean hidesFence,
      String fenceState,
      @Nullable QueryError error) {

    static Answer ofUnknownState(Connector connector, @Nullable QueryError error) {
      return new Answer(connector, false, "", 0, "", false, false, "", error);
    }

    boolean isPrimary() {
      return error == null && !isStandby;
    }

    /** Returns whether the server runs, but not for this role or database. */
    boolean rejectsLogin() {
      return error != null && error.sqlState().matches("28...|3D000|42501");
    }

    SourceUrl.Host getHost() {
      return connector.server().url().hosts().getFirst();
    }

    String formatKey(SourceUrl url) {
      return url.formatHosts() + " " + systemId;
    }

    /** Is equal for the databases and roles whose answers change together. */
    String formatPollKey() {
      return "%s %s %b %d %s".formatted(getHost(), instance, isStandby, timeline, fenceState);
    }

    /** Identifies this server's history for as long as it stays fenced. */
    String formatFenceKey(SourceUrl url) {
      return formatKey(url) + " read-only " + timeline;
    }

    PromotionHistory.Observation toObservation() {
      return new PromotionHistory.Observation(timeline, getHost().toString());
    }

    String describeState() {
      return getHost()
          + ": "
          + (error != null
              ? error.message()
              : isStandby
                  ? "it is a standby"
                  : isFenced
                      ? "it is a read-only primary"
                      : hidesFence ? HIDDEN_FENCE_STATE : "it is a primary");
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
     * chosen server, which itself never learns of that, or once another host claims to be the
     * primary.
     */
    void monitorPromotions(CancellationToken sessionToken) {
      SourceUrl url = server.url();
      if (url.hosts().size() == 1 || (chosen.isStandby() && server.isReplica())) {
        return;
      }
      Map<SourceUrl.Host, Answer> answers =
          new ConcurrentHashMap<>(Map.of(chosen.getHost(), chosen));
      Runnable check =
          () -> {
            List<Answer> primaries = listCurrentPrimaries(answers.values(), url);
            if (isReplaced(chosen, url)
                || primaries.size() > 1
                || (chosen.isPrimary()
                    && primaries.stream()
                        .anyMatch(primary -> !primary.instance().equals(chosen.instance())))) {
              sessionToken.cancel(
                  SourceErrors.createTransientError(
                      SqlState.CONNECTION_FAILURE,
                      "a promotion has replaced the server " + chosen.getHost()));
            } else {
              findRejection(answers.values()).ifPresent(sessionToken::cancel);
            }
          };
      history.addListener(check);
      var _ = sessionToken.onCancel(() -> history.removeListener(check));
      check.run();
      Consumer<Answer> listener =
          answer -> {
            answers.put(answer.getHost(), answer);
            check.run();
          };
      url.hosts().stream()
          .filter(host -> !host.equals(chosen.getHost()))
          .map(host -> connectorFactory.apply(server.withHost(host)))
          .forEach(other ->
              Thread.startVirtualThread(() -> pollHost(other, url, listener, sessionToken)));
    }
  }

  HostSelector(PromotionHistory history) {
    this.history = history;
  }

  /**
   * Asks all hosts at once, and takes the first suitable one that no promotion has replaced. Throws
   * with the state of each host if none is suitable, or if nothing shows which of two primaries is
   * current.
   */
  Selection selectHost(ServerConfig server, Function<ServerConfig, Connector> connectorFactory) {
    SourceUrl url = server.url();
    String defaultTarget =
        url.hosts().size() == 1 ? "any" : server.isReplica() ? "standby" : "primary";
    String target = Objects.requireNonNullElse(url.targetSessionAttrs(), defaultTarget);
    if (url.hosts().size() == 1 && !requiresPrimary(target) && !target.equals("standby")) {
      return new Selection(
          Answer.ofUnknownState(connectorFactory.apply(server), null), server, connectorFactory);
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
    List<Answer> primaries = listCurrentPrimaries(answers, url);
    if (primaries.size() > 1 && !(server.isReplica() && target.equals("standby"))) {
      throw createConflictFailure(primaries);
    }
    // Sessions here are read-only anyway, so read-only only names a role.
    boolean prefersStandby = target.equals("prefer-standby") || target.equals("read-only");
    Answer chosen =
        answers.stream()
            .filter(answer -> isSuitable(answer, target) && !isReplaced(answer, url))
            .filter(answer -> answer.isStandby() || primaries.contains(answer))
            .min(Comparator.comparing(answer -> prefersStandby != answer.isStandby()))
            .orElseThrow(() -> createFailure(answers, target, url));
    if (!(chosen.isStandby() && server.isReplica())) {
      Optional<QueryError> error = findRejection(answers).or(() -> findHiddenConflict(chosen, url));
      if (error.isPresent()) {
        throw new QueryException(error.get());
      }
    }
    return new Selection(chosen, server, connectorFactory);
  }

  /** A running host that cannot be asked may have been promoted. */
  private static Optional<QueryError> findRejection(Collection<Answer> answers) {
    return answers.stream()
        .filter(Answer::rejectsLogin)
        .findFirst()
        .map(answer ->
            SourceErrors.createTransientError(
                SqlState.CONNECTION_FAILURE,
                "a host that may have been promoted rejects the login; allow it there, stop that host or remove it from the url: "
                    + answer.describeState()));
  }

  /** The one that remains of two primaries may be fenced, while its successor is down. */
  private Optional<QueryError> findHiddenConflict(Answer chosen, SourceUrl url) {
    return chosen.isPrimary()
            && chosen.hidesFence()
            && history.isReplaced(formatConflictKey(url), 1)
        ? Optional.of(
            SourceErrors.createTransientError(
                SqlState.CONNECTION_FAILURE,
                "two hosts have been primaries at once; remove the former one from the url: "
                    + chosen.describeState()))
        : Optional.empty();
  }

  private static String formatConflictKey(SourceUrl url) {
    return url.formatHosts() + " conflict";
  }

  private boolean isReplaced(Answer answer, SourceUrl url) {
    return url.hosts().size() > 1
        && ((answer.timeline() != 0 && history.isReplaced(answer.formatKey(url), answer.timeline()))
            || (answer.isPrimary()
                && answer.isFenced()
                && history.isReplaced(answer.formatFenceKey(url), 1)));
  }

  /** Returns the distinct primaries that neither a promotion nor a writable one has replaced. */
  private List<Answer> listCurrentPrimaries(Collection<Answer> answers, SourceUrl url) {
    List<Answer> primaries =
        answers.stream().filter(answer -> answer.isPrimary() && !isReplaced(answer, url)).toList();
    boolean hasWritable = primaries.stream().anyMatch(answer -> !answer.isFenced());
    if (hasWritable) {
      // The fenced server must stay refused while its successor is down.
      primaries.stream()
          .filter(Answer::isFenced)
          .forEach(
              fenced -> history.recordObservation(fenced.formatFenceKey(url), FENCE_OBSERVATION));
    }
    Set<String> instances = new HashSet<>();
    List<Answer> current =
        primaries.stream()
            .filter(
                answer -> !(hasWritable && answer.isFenced()) && instances.add(answer.instance()))
            .toList();
    if (current.size() > 1 && current.stream().anyMatch(Answer::hidesFence)) {
      history.recordObservation(formatConflictKey(url), FENCE_OBSERVATION);
    }
    return current;
  }

  private static QueryException createConflictFailure(List<Answer> primaries) {
    boolean lacksTimeline = primaries.stream().anyMatch(answer -> answer.timeline() == 0);
    return new QueryException(
        SourceErrors.createTransientError(
            SqlState.CONNECTION_FAILURE,
            "the hosts %s are all primaries, and no timeline shows which is current; stop the former one, or remove it from the url%s"
                .formatted(
                    primaries.stream().map(Answer::getHost).toList(),
                    lacksTimeline
                        ? ", or let the role execute pg_walfile_name and pg_current_wal_flush_lsn"
                        : "")));
  }

  private static boolean requiresPrimary(String target) {
    return target.equals("primary") || target.equals("read-write");
  }

  private static boolean isSuitable(Answer answer, String target) {
    return answer.error() == null
        && (answer.isStandby() ? !requiresPrimary(target) : !target.equals("standby"))
        && !((answer.isFenced() || answer.hidesFence()) && target.equals("read-write"));
  }

  private Answer askHost(Connector connector, SourceUrl url) {
    try (PostgresConnection connection = connector.openHostCheck(APPLICATION_NAME)) {
      return observeHost(connector, connection, url);
    } catch (QueryException failure) {
      return Answer.ofUnknownState(connector, failure.getError());
    }
  }

  /**
   * Gives {@code listener} the host's answer after each change. Of the sessions with equal answers,
   * one keeps a connection, and the others log in again when its poll ends.
   */
  private void pollHost(
      Connector connector,
      SourceUrl url,
      Consumer<Answer> listener,
      CancellationToken sessionToken) {
    while (!sessionToken.isCancelled()) {
      Answer answer = askHost(connector, url);
      listener.accept(answer);
      if (answer.error() != null) {
        Uninterruptibles.sleepUninterruptibly(RECONNECT_DELAY);
        continue;
      }
      var ownEnd = new CompletableFuture<Boolean>();
      CompletableFuture<Boolean> otherEnd = pollEnds.putIfAbsent(answer.formatPollKey(), ownEnd);
      try {
        if (otherEnd == null) {
          awaitHostChange(answer, url, sessionToken);
        } else {
          sessionToken.await(otherEnd.copy());
        }
      } catch (QueryException _) {
        // The next login reports the failure.
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      } finally {
        pollEnds.remove(answer.formatPollKey(), ownEnd);
        ownEnd.complete(true);
      }
    }
  }

  /** A pinned connection blocks its pooler's {@code PAUSE}, so it is replaced periodically. */
  private void awaitHostChange(Answer known, SourceUrl url, CancellationToken sessionToken) {
    while (!sessionToken.isCancelled()) {
      try (PostgresConnection connection = known.connector().openHostCheck(APPLICATION_NAME);
          var _ = sessionToken.onCancel(connection::close)) {
        long endNanos = System.nanoTime() + LoginVerifier.POOLED_LOGIN_INTERVAL.toNanos();
        while (!connection.isPinned() || System.nanoTime() - endNanos < 0) {
          if (!observeHost(known.connector(), connection, url).equals(known)) {
            return;
          }
          Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
      }
    }
  }

  /** Reads the host's state, and records its timeline. */
  private Answer observeHost(Connector connector, PostgresConnection connection, SourceUrl url) {
    CommandResult.Row state =
        connection
            .executePipeline(List.of(Command.of(STATE_SQL).withCaching()))
            .getFirst()
            .getFirstRow();
    boolean isStandby = state.getBoolean(0);
    boolean needsTimeline = !(isStandby && connector.server().isReplica());
    var answer =
        new Answer(
            connector,
            isStandby,
            readIfPermitted(connection, SYSTEM_ID_SQL).map(row -> row.getString(0)).orElse(""),
            needsTimeline
                ? readIfPermitted(connection, isStandby ? STANDBY_TIMELINE_SQL : TIMELINE_SQL)
                    .map(row -> row.getLong(0))
                    .orElse(0L)
                : 0,
            state.getString(1),
            state.getBoolean(2),
            state.getBoolean(3),
            state.getString(4),
            null);
    if (!isStandby) {
      history.recordObservation(answer.formatKey(url), answer.toObservation());
    }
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
