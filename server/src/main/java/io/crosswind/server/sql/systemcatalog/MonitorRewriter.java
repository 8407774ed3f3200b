package io.crosswind.server.sql.systemcatalog;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.base.Suppliers;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.history.HistoryTables;
import io.crosswind.server.local.querytree.BuiltInFunctions;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.SessionReport;
import io.crosswind.server.query.SessionSignal;
import io.crosswind.server.security.User;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Rewrites one query's references to the history and to sessions. A query that reads the history or
 * signals a session must run on this node under {@link LocalServer#MONITOR_LOGIN}.
 */
public final class MonitorRewriter {
  /** Returns the signals that the preceding statement of the transaction has recorded. */
  public static final String READ_SIGNALS_SQL =
      "SELECT pg_catalog.concat(pg_catalog.current_setting('crosswind.signals', true))";

  private static final Routine HISTORY_MARKER =
      new Routine(
          Routine.Syntax.FUNCTION, "pg_history", "pg_history", List.of(), Volatility.STABLE, false);
  private static final String TERMINATION_PREFIX = " t";
  private static final String CANCELLATION_PREFIX = " c";

  private final User user;
  private final Supplier<Instant> expiryTime;
  private final Supplier<List<SessionReport>> sessions;

  MonitorRewriter(User user, SystemTables systemTables) {
    this.user = user;
    expiryTime = Suppliers.memoize(() -> systemTables.awaitHistory(user));
    sessions = Suppliers.memoize(() -> systemTables.listSessions(user));
  }

  /** Returns whether {@code query}, which has been rewritten, needs the login. */
  public static boolean needsMonitorLogin(AnalyzedQuery query) {
    return sendsSignals(query)
        || Relations.containsScalar(
            query.relation(), node -> Scalars.listRoutines(node).contains(HISTORY_MARKER));
  }

  public static boolean sendsSignals(AnalyzedQuery query) {
    return Relations.containsScalar(
        query.relation(),
        node -> Scalars.listRoutines(node).stream().anyMatch(MonitorRewriter::isSignal));
  }

  /** {@code text} is the result of {@link #READ_SIGNALS_SQL}. */
  public static List<SessionSignal> parseSignals(String text) {
    return Pattern.compile(" [ct](\\d+)")
        .matcher(text)
        .results()
        .map(match ->
            new SessionSignal(
                Integer.parseInt(match.group(1)), match.group().startsWith(TERMINATION_PREFIX)))
        .distinct()
        .toList();
  }

  static boolean isSignal(Routine routine) {
    return BuiltInFunctions.SIGNAL_NAMES.contains(routine.name());
  }

  /**
   * Returns an expression that records the call in a parameter of the transaction, and is true if
   * the user has such a session. It keeps the routine, which makes it volatile.
   */
  Scalar rewriteSignal(Call call) {
    String prefix =
        call.routine().name().equals("pg_terminate_backend")
            ? TERMINATION_PREFIX
            : CANCELLATION_PREFIX;
    String processIds =
        sessions.get().stream()
            .map(session -> Integer.toString(session.processId()))
            .collect(Collectors.joining(",", "{", "}"));
    return new Template(
        List.of(
            "(NULLIF(split_part(set_config('crosswind.signals', concat(current_setting('crosswind.signals', true), '%s', "
                .formatted(prefix),
            "), true), '%s', -1), '')::integer = ANY (".formatted(prefix),
            "))"),
        List.of(call.arguments().getFirst(), new Constant(processIds, ValueType.of("int4[]"))),
        List.of(call.routine()),
        call.type());
  }

  /** OFFSET keeps the query's own conditions, and their errors, away from other users' rows. */
  Scalar rewriteHistory(String table) {
    String relation = HistoryTables.QUERY_TABLE;
    if (table.equals(SystemTables.SOURCE_USAGE)) {
      relation =
          user.isAdmin()
              ? HistoryTables.USAGE_TABLE
              : """
              (SELECT owner_key, query_id, user_name, submitted_at, source, server, source_ms, \
              CASE WHEN NOT has_hidden_rows THEN row_count END AS row_count, \
              CASE WHEN NOT has_hidden_rows THEN bytes END AS bytes FROM %s)\
              """
                  .formatted(HistoryTables.USAGE_TABLE);
    }
    String restriction =
        user.isAdmin()
            ? ""
            : " AND owner_key = %s OFFSET 0".formatted(SqlText.quoteLiteral(user.getOwnerKey()));
    return new Template(
        List.of(
            "(SELECT * FROM %s r WHERE submitted_at >= '%s'%s) r"
                .formatted(relation, expiryTime.get(), restriction)),
        List.of(),
        List.of(HISTORY_MARKER),
        Types.RECORD);
  }

  /** The columns that have no meaning here are NULL. */
  Scalar rewriteActivity() {
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();
    for (SessionReport session : sessions.get()) {
      SessionReport.Activity activity = session.activity();
      rows.addObject()
          .put("datname", "crosswind")
          .put("pid", session.processId())
          .put("usename", session.userName())
          .put("application_name", activity.applicationName())
          .put("client_addr", session.address().replaceFirst("%.*", ""))
          .put("backend_start", session.loginTime().toString())
          .put("query_start", Objects.toString(activity.statementTime(), null))
          .put("state_change", activity.stateTime().toString())
          .put("state", activity.state())
          .put("query", activity.sql())
          .put("backend_type", "client backend");
    }
    return new Template(
        List.of("json_populate_recordset(NULL::pg_catalog.pg_stat_activity, ", ") r"),
        List.of(new Constant(rows.toString(), ValueType.of("json"))),
        List.of(),
        Types.RECORD);
  }
}
