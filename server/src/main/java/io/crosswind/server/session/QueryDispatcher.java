package io.crosswind.server.session;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchSource;
import io.crosswind.server.batch.ByteBudget;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.lexer.SqlLexer;
import io.crosswind.server.lexer.SqlToken;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.ClientQuery;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.QueryService;
import io.crosswind.server.query.ResultPage;
import io.crosswind.server.query.RunningQuery;
import io.crosswind.server.security.AccessControl;
import io.crosswind.server.security.Client;
import io.crosswind.server.security.User;
import io.crosswind.server.telemetry.ClusterStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The one path from a client to the query service. It checks grants and writes the audit log. */
public final class QueryDispatcher {
  private static final int MAX_LISTED_QUERY_COUNT = 1000;

  /** Low enough that the copies which decoding and analysis make of a request also fit. */
  private static final int HEAP_BYTES_PER_CLIENT_BYTE = 16;

  /** Undefined table, undefined column, and a source that has not been imported yet. */
  private static final Set<String> UNKNOWN_NAME_STATES = Set.of("42P01", "42703", "57P03");

  private final ByteBudget clientMemory =
      new ByteBudget(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CLIENT_BYTE);
  private final Supplier<ClusterConfig> config;
  private final QueryService queryService;
  private final LocalDatabase database;
  private final AccessControl accessControl;
  private final LocalEvaluator evaluator;
  private final SystemTables systemTables;
  private final Supplier<String> serverVersion;

  public QueryDispatcher(
      Supplier<ClusterConfig> config,
      QueryService queryService,
      LocalDatabase database,
      SpoolFactory spoolFactory,
      AccessControl accessControl,
      Supplier<ClusterStatus> clusterStatus) {
    this.config = config;
    this.queryService = queryService;
    this.database = database;
    this.accessControl = accessControl;
    evaluator = new LocalEvaluator(database, spoolFactory);
    systemTables =
        new SystemTables(user -> listReports(user, MAX_LISTED_QUERY_COUNT), clusterStatus);
    serverVersion =
        Suppliers.memoize(
            () -> evaluator.readServerParameter("server_version", createDefaultSettings()));
    database.addSetupStatement(SystemTables.formatDefinitions());
    database.setGrants(accessControl::getGrants);
    queryService.setRequestBuilder(this::rebuildRequest);
  }

  public MemoryAccount createMemoryAccount() {
    return new MemoryAccount(clientMemory);
  }

  public LocalEvaluator getEvaluator() {
    return evaluator;
  }

  public Optional<String> findUnavailabilityReason() {
    return queryService.findUnavailabilityReason();
  }

  /** Saves and starts one SELECT whose result is stored. */
  public QueryReport submitQuery(
      Client client,
      String sql,
      List<@Nullable String> parameterValues,
      Map<String, String> parameters,
      @Nullable String idempotencyKey,
      long receivedNanos) {
    if (!(StatementParser.parseSingleStatement(sql) instanceof Statement.Select select)) {
      throw new QueryException(SqlState.FEATURE_NOT_SUPPORTED, "sql must be one SELECT statement");
    }
    SessionParameters session = createParameters(client, parameters);
    AnalyzedQuery query = analyzeQuery(client, select.query(), List.of(), session.toSettings());
    QueryRequest request =
        completeRequest(
            client, session.createRequest(client, query, parameterValues, receivedNanos));
    QueryReport report = queryService.submitQuery(request, idempotencyKey);
    recordQuery("query", client, query, report.id());
    return report;
  }

  /** Returns the report of a query that the client may see, after waiting for a final state. */
  public Optional<QueryReport> findReport(Client client, String id, long waitMillis) {
    User user = accessControl.getUser(client);
    Optional<QueryReport> report =
        queryService.findReport(id, 0).filter(found -> user.canSeeQueriesOf(found.user()));
    boolean needsWait = waitMillis > 0 && report.isPresent() && !report.get().state().isFinal();
    return needsWait ? queryService.findReport(id, waitMillis) : report;
  }

  /** Returns the recent queries that the client may see, newest first. */
  public List<QueryReport> listReports(Client client, long maxCount) {
    return listReports(accessControl.getUser(client), maxCount);
  }

  /** Returns the query that the client's user has submitted with {@code idempotencyKey}. */
  public Optional<QueryReport> findSubmission(Client client, String idempotencyKey) {
    return queryService.findSubmission(client.userName(), idempotencyKey);
  }

  /** {@code report} must come from {@link #findReport}. */
  public Optional<ResultPage> readResultPage(
      Client client, QueryReport report, @Nullable String cursor) {
    if (cursor == null) {
      accessControl.recordEvent("read_result", client, Map.of("query_id", report.id()));
    }
    return queryService.readResultPage(report.id(), cursor);
  }

  /** {@code report} must come from {@link #findReport}. */
  public void cancelQuery(Client client, QueryReport report) {
    accessControl.recordEvent("cancel", client, Map.of("query_id", report.id()));
    queryService.cancelQuery(report.id());
  }

  /** Returns the default parameters with {@code assignments} applied like SET. */
  SessionParameters createParameters(Client client, Map<String, String> assignments) {
    var parameters =
        SessionParameters.createDefault(
            createDefaultSettings(), serverVersion.get(), client.userName());
    for (Map.Entry<String, String> assignment : assignments.entrySet()) {
      String name = Ascii.toLowerCase(assignment.getKey());
      parameters =
          parameters.withValue(
              name,
              ParameterRules.normalizeValue(name, assignment.getValue(), parameters, evaluator));
    }
    return parameters;
  }

  AnalyzedQuery analyzeQuery(
      Client client, SqlFragment text, List<Integer> parameterTypeOids, SessionSettings settings) {
    AnalyzedQuery query;
    try {
      query =
          queryService.admitAnalysis(
              client.userName(),
              text.sql(),
              () ->
                  analyzeWithRefresh(
                      text.sql(),
                      () ->
                          database.analyzeQuery(
                              text.sql(), parameterTypeOids, settings, client.userName())));
    } catch (QueryException failure) {
      throw text.relocateError(failure);
    }
    accessControl.checkGrants(client, query);
    return query;
  }

  private AnalyzedQuery analyzeWithRefresh(String sql, Supplier<AnalyzedQuery> analysis) {
    try {
      return analysis.get();
    } catch (QueryException failure) {
      if (!UNKNOWN_NAME_STATES.contains(failure.getError().sqlState())) {
        throw failure;
      }
      queryService.refreshSchema(sql);
      return analysis.get();
    }
  }

  /** Returns {@code query} with a LIMIT; empty if it has one already or reads no source. */
  Optional<AnalyzedQuery> addLimit(
      Client client, AnalyzedQuery query, long rowCount, SessionSettings settings) {
    int depth = 0;
    for (SqlToken token : SqlLexer.tokenizeSql(query.canonicalSql())) {
      depth += token.getDepthChange();
      if (depth == 0 && (token.matches("limit") || token.matches("fetch"))) {
        return Optional.empty();
      }
    }
    var text = new SqlFragment(query.sql() + "\nLIMIT " + rowCount, 0);
    return query.tables().isEmpty()
        ? Optional.empty()
        : Optional.of(analyzeQuery(client, text, query.parameterTypeOids(), settings));
  }

  /** Starts a query whose rows stream to the client. {@code reporter} gets the two notices. */
  RowStream startQuery(
      Client client,
      QueryRequest request,
      CancellationToken cancellation,
      Consumer<String> reporter) {
    QueryRequest authorized = authorizeRequest(client, request);
    if (authorized.query().tables().isEmpty()) {
      long maxMillis = config.get().limits().queryTimeoutMs();
      long timeoutMillis =
          request.timeoutMillis() > 0 ? Math.min(request.timeoutMillis(), maxMillis) : maxMillis;
      return evaluator.startQuery(authorized, timeoutMillis, cancellation);
    }
    RunningQuery running = queryService.startQuery(authorized, cancellation);
    String estimate =
        "query_id=%s estimated_ms=%d".formatted(running.getId(), running.getEstimatedMillis());
    try {
      reporter.accept(estimate);
    } catch (RuntimeException disconnect) {
      running.close();
      throw disconnect;
    } finally {
      recordQuery("query", client, request.query(), running.getId());
    }
    BatchSource rows =
        () -> {
          Batch batch = running.readBatch();
          if (batch == null) {
            QueryReport report = running.getReport();
            reporter.accept(
                "%s actual_ms=%d plan_switches=%d"
                    .formatted(estimate, report.actualMs(), report.switches().size()));
          }
          return batch;
        };
    return new RowStream(rows, cancellation, running::close);
  }

  List<String> explainQuery(
      Client client, QueryRequest request, boolean isAnalyze, CancellationToken cancellation) {
    QueryRequest authorized = authorizeRequest(client, request);
    recordQuery(isAnalyze ? "explain_analyze" : "explain", client, request.query(), "");
    return queryService.explainQuery(authorized, isAnalyze, cancellation);
  }

  /** The query was admitted at its submission, so its analysis is not refused under overload. */
  private QueryRequest rebuildRequest(ClientQuery origin) {
    AnalyzedQuery query =
        analyzeWithRefresh(
            origin.sql(),
            () ->
                database.analyzeQuery(
                    origin.sql(), origin.parameterTypeOids(), origin.settings(), origin.user()));
    return completeRequest(
        new Client(origin.user(), "cluster", ""),
        new QueryRequest(origin, query, origin.parameterValues()));
  }

  /** Turns an analyzed query into the request that a coordinator runs. */
  private QueryRequest completeRequest(Client client, QueryRequest analyzed) {
    AnalyzedQuery query = analyzed.query();
    if (analyzed.parameterValues().size() != query.parameterTypeOids().size()) {
      throw new QueryException(
          SqlState.UNDEFINED_PARAMETER,
          "the query has %d parameters, got %d values"
              .formatted(query.parameterTypeOids().size(), analyzed.parameterValues().size()));
    }
    QueryRequest request = authorizeRequest(client, analyzed);
    return query.tables().isEmpty()
            && !query.columns().isEmpty()
            && CatalogRewriter.mayReadCatalog(query)
        ? materializeCatalogQuery(request)
        : request;
  }

  /** Checks the grants as they are now, and rewrites references to the catalog. */
  private QueryRequest authorizeRequest(Client client, QueryRequest request) {
    AnalyzedQuery query = request.query();
    accessControl.checkGrants(client, query);
    User user = accessControl.getUser(client);
    var rewriter = new CatalogRewriter(query, user);
    Optional<String> rewrittenSql = rewriter.rewriteSql();
    if (rewriter.dependsOnRole() && !query.tables().isEmpty()) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a query cannot read both source tables and a catalog that depends on grants, such as information_schema");
    }
    if (rewrittenSql.isEmpty()) {
      return request;
    }
    List<@Nullable String> parameterValues = new ArrayList<>(request.parameterValues());
    rewriter
        .getSystemTableNames()
        .forEach(table -> parameterValues.add(systemTables.formatRows(table, user)));
    return replaceQuery(
        request, rewrittenSql.get(), rewriter.listParameterTypeOids(), parameterValues);
  }

  /**
   * Replaces a catalog query with one that returns its rows from parameters. A stage could not run
   * it, because stages do not run under the user's role.
   */
  private QueryRequest materializeCatalogQuery(QueryRequest request) {
    List<String> arrays = evaluator.readColumnArrays(request);
    String columns =
        IntStream.rangeClosed(1, arrays.size())
            .mapToObj("unnest($%d::text[])"::formatted)
            .collect(Collectors.joining(", "));
    return replaceQuery(request, "SELECT " + columns, List.of(), new ArrayList<>(arrays));
  }

  /** Returns a request that runs {@code sql}, but reports the client's text and columns. */
  private QueryRequest replaceQuery(
      QueryRequest request,
      String sql,
      List<Integer> parameterTypeOids,
      List<@Nullable String> parameterValues) {
    AnalyzedQuery query = request.query();
    AnalyzedQuery replacement =
        database.analyzeQuery(sql, parameterTypeOids, request.settings(), request.user());
    return new QueryRequest(
        request.origin(),
        new AnalyzedQuery(
            query.sql(),
            replacement.canonicalSql(),
            query.columns(),
            replacement.parameterTypeOids(),
            replacement.parameterTypes(),
            replacement.tables(),
            replacement.catalog()),
        parameterValues);
  }

  private List<QueryReport> listReports(User user, long maxCount) {
    return queryService.listReports(
        user.isAdmin() ? null : user.name(), (int) Math.min(maxCount, MAX_LISTED_QUERY_COUNT));
  }

  private void recordQuery(String event, Client client, AnalyzedQuery query, String id) {
    accessControl.recordEvent(event, client, Map.of("query_id", id, "sql", query.sql()));
  }

  private SessionSettings createDefaultSettings() {
    return SessionSettings.createDefault(config.get().postgres().timeZone());
  }
}
