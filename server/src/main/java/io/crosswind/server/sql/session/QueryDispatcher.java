package io.crosswind.server.sql.session;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.StalenessDefaults;
import io.crosswind.server.lexer.SqlFragment;
import io.crosswind.server.local.LocalDatabase;
import io.crosswind.server.migration.UnrecordedGrantCheck;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.ExplainOptions;
import io.crosswind.server.query.QueryAccess;
import io.crosswind.server.query.QueryAnnotations;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.QueryService;
import io.crosswind.server.query.ResultPage;
import io.crosswind.server.query.RunningQuery;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.query.Submitter;
import io.crosswind.server.security.AccessControl;
import io.crosswind.server.security.Client;
import io.crosswind.server.security.User;
import io.crosswind.server.sql.evaluation.LocalEvaluator;
import io.crosswind.server.sql.evaluation.RowStream;
import io.crosswind.server.sql.parameter.SessionParameters;
import io.crosswind.server.sql.parser.Statement;
import io.crosswind.server.sql.parser.StatementParser;
import io.crosswind.server.sql.policy.UserPolicies;
import io.crosswind.server.sql.policy.UserRights;
import io.crosswind.server.sql.systemcatalog.CatalogRewriter;
import io.crosswind.server.sql.systemcatalog.MonitorRewriter;
import io.crosswind.server.sql.systemcatalog.SystemTables;
import io.crosswind.server.sql.temporary.TemporaryTables;
import io.crosswind.server.sql.view.ViewCatalog;
import io.crosswind.server.telemetry.ClusterStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The one path from a client to the query service. It checks grants and writes the audit log. */
public final class QueryDispatcher {

  /** Low enough that the copies which decoding and analysis make of a request also fit. */
  private static final int HEAP_BYTES_PER_CLIENT_BYTE = 16;

  private final ClientMemory clientMemory =
      new ClientMemory(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CLIENT_BYTE);
  private final Supplier<ClusterConfig> config;
  private final QueryService queryService;

  private final AccessControl accessControl;
  private final LocalEvaluator evaluator;
  private final RequestFactory requests;
  private final ViewCatalog views;
  private final UnrecordedGrantCheck unrecordedGrantCheck;
  private final Supplier<ClusterStatus> clusterStatus;
  private final Supplier<String> serverVersion;

  public QueryDispatcher(
      Supplier<ClusterConfig> config,
      QueryService queryService,
      LocalDatabase database,
      ViewCatalog views,
      RequestFactory requests,
      AccessControl accessControl,
      Supplier<ClusterStatus> clusterStatus) {
    this.config = config;
    this.queryService = queryService;

    this.accessControl = accessControl;
    this.views = views;
    this.clusterStatus = clusterStatus;
    this.requests = requests;
    evaluator = requests.getEvaluator();
    unrecordedGrantCheck =
        new UnrecordedGrantCheck(
            views::isBarrierView, database, requests::analyzeWithGrants, accessControl);
    serverVersion =
        Suppliers.memoize(
            () -> evaluator.readServerParameter("server_version", createDefaultSettings()));
    database.addSetupStatement(SystemTables.formatDefinitions());
    database.addSetupStatement(OutputSettings.FORMAT_FUNCTION_SQL);
  }

  public MemoryAccount createMemoryAccount(Client client) {
    return new MemoryAccount(clientMemory, client.userName());
  }

  RequestFactory getRequests() {
    return requests;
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
    SqlFragment text = StatementParser.parseQuery(sql);
    SessionParameters session = createParameters(client, List.copyOf(parameters.entrySet()));
    AnalyzedQuery query =
        requests.analyzeQuery(
            client, text, List.of(), session, QueryContext.EMPTY, new CancellationToken());
    QueryRequest request =
        requests.completeRequest(
            client,
            createRequest(
                client,
                session,
                query,
                pinViews(query, QueryContext.EMPTY),
                parameterValues,
                receivedNanos,
                new CancellationToken()));
    return queryService.submitQuery(
        attachSubmitter("query", client, query, request, session.getMaxStalenessMillis()),
        idempotencyKey);
  }

  /** Returns the report of a query that the client may see, after waiting for a final state. */
  public Optional<QueryReport> findReport(Client client, String id, long waitMillis) {
    UserRights rights = requests.getRights(client);
    return queryService
        .findReport(id, waitMillis, rights.user()::canSeeQueriesOf)
        .or(() ->
            queryService.readAnnotations(id).isShared()
                ? queryService
                    .findReport(id, waitMillis, _ -> true)
                    .filter(report -> rights.findRevokedRelation(report.access()).isEmpty())
                : Optional.empty());
  }

  /** {@code report} must come from {@link #findReport}. */
  public QueryAnnotations readAnnotations(QueryReport report) {
    return queryService.readAnnotations(report.id());
  }

  /** {@code report} must come from {@link #findReport}. */
  public void shareQuery(Client client, QueryReport report, boolean isShared) {
    checkOwner(client, report, "share");
    // A policy or a granted view may select rows by current_user.
    if (isShared
        && (report.access().hasHiddenRows()
            || report.access().hasUserCatalog()
            || (report.access().equals(QueryAccess.UNKNOWN) && !report.snapshots().isEmpty()))) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "query %s cannot be shared, because its rows depend on a policy, a granted view or the user's view of the catalog; share its SQL instead"
              .formatted(report.id()));
    }
    accessControl.recordEvent(
        isShared ? "share" : "unshare", client, Map.of("query_id", report.id()));
    queryService.shareQuery(report.id(), isShared);
  }

  /** Returns whether {@code client} is the owner of the query or an administrator. */
  public boolean canManageQuery(Client client, QueryReport report) {
    return accessControl.getUser(client).canSeeQueriesOf(report.formatOwnerKey());
  }

  private void checkOwner(Client client, QueryReport report, String action) {
    if (!canManageQuery(client, report)) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "only its owner or an administrator may %s query %s".formatted(action, report.id()));
    }
  }

  public UserRights getRights(Client client) {
    return requests.getRights(client);
  }

  /** Returns the tables and views that the client may read, with their columns, as JSON. */
  public String describeTables(Client client) {
    var _ = views.installLatestViews();
    return evaluator.describeTables(accessControl.getUser(client).name(), createDefaultSettings());
  }

  /** Returns the recent queries that the client may see, newest first. */
  public List<QueryReport> listReports(Client client, long maxCount) {
    return requests.listReports(accessControl.getUser(client), maxCount);
  }

  /** Returns the query that the client's user has submitted with {@code idempotencyKey}. */
  public Optional<QueryReport> findSubmission(Client client, String idempotencyKey) {
    return queryService.findSubmission(accessControl.getUser(client).getOwnerKey(), idempotencyKey);
  }

  /** Throws SQLSTATE 42501 unless the client still has the grants that the query used. */
  public void checkResultGrants(Client client, QueryReport report) {
    accessControl.awaitClusterComparison();
    UserRights rights = requests.getRights(client);
    rights
        .findRevokedRelation(report.access())
        .ifPresent(relation -> {
          throw accessControl.denyTable(client, relation, report.sql());
        });
    if (report.access().equals(QueryAccess.UNKNOWN)
        && !report.snapshots().isEmpty()
        && !rights.canReadAllTables()) {
      queryService
          .findSettings(report.id())
          .ifPresent(settings -> unrecordedGrantCheck.checkGrants(client, report, settings));
    }
  }

  /** {@code report} must come from {@link #findReport}. */
  public Optional<ResultPage> readResultPage(
      Client client, QueryReport report, @Nullable String cursor) {

    return queryService.readResultPage(report.id(), cursor);
  }

  /** {@code report} must come from {@link #findReport}. */
  public void cancelQuery(Client client, QueryReport report) {
    checkOwner(client, report, "cancel");
    accessControl.recordEvent("cancel", client, Map.of("query_id", report.id()));
    queryService.cancelQuery(report.id());
  }

  AccessControl getAccessControl() {
    return accessControl;
  }

  ViewWriter createViewWriter(Client client, Consumer<Notice> notices) {
    return new ViewWriter(views, accessControl, requests, client, notices);
  }

  /** Returns a context in which any node resolves the views of {@code query} as it did. */
  QueryContext pinViews(AnalyzedQuery query, QueryContext context) {
    return views.pinViews(query, context);
  }

  /** Installs every committed change of the saved views. Throws 57P03 without a quorum. */
  void installLatestViews(SessionParameters parameters, CancellationToken cancellation) {
    var _ = views.awaitLatestViews(parameters, cancellation);
  }

  QueryRequest createRequest(
      Client client,
      SessionParameters session,
      AnalyzedQuery query,
      QueryContext context,
      List<@Nullable String> parameterValues,
      long receivedNanos,
      CancellationToken cancellation) {
    User user = accessControl.getUser(client);
    QueryContext userContext =
        client.identity() == null ? context : context.withDirectoryGroups(user.groups());
    QueryRequest request =
        session.createRequest(client, query, userContext, parameterValues, receivedNanos);
    request =
        request.withTimeoutMillis(
            config
                .get()
                .limits()
                .groups()
                .limitTimeoutMillis(request.timeoutMillis(), user.groups()));
    if (config.get().limits().maxEstimateMs() > 0
        && !query.tables().isEmpty()
        && !request.options().assumedConditions().isEmpty()) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "crosswind.assumed_conditions changes the estimate, so it cannot be used while limits.max_estimate_ms is set");
    }
    return session.skipsUnreachablePartitions()
        ? new QueryRequest(
            request
                .origin()
                .withSkippedSources(
                    cancellation.runWithStatementTimeout(
                        session.getTimeoutMillis(), token -> listUnreachableSources(query, token))),
            query,
            parameterValues)
        : request;
  }

  private List<String> listUnreachableSources(AnalyzedQuery query, CancellationToken cancellation) {
    return UnreachablePartitions.findSources(query, clusterStatus.get()).stream()
        .filter(source -> !cancellation.awaitTask(() -> queryService.isSourceReachable(source)))
        .toList();
  }

  /** Returns the default parameters with {@code assignments} applied like SET. */
  SessionParameters createParameters(Client client, List<Map.Entry<String, String>> assignments) {
    var parameters =
        SessionParameters.createDefault(
            createDefaultSettings(), serverVersion.get(), client.userName());
    StalenessDefaults defaults = config.get().limits().stalenessDefaults();
    if (!defaults.equals(StalenessDefaults.NONE)) {
      long millis = defaults.getMillis(client.userName(), accessControl.getUser(client).groups());
      parameters = parameters.withValue(SessionParameters.MAX_STALENESS, Long.toString(millis));
    }
    for (Map.Entry<String, String> assignment : assignments) {
      String name = Ascii.toLowerCase(assignment.getKey());
      parameters =
          parameters.withValue(
              name,
              ParameterRules.normalizeValue(name, assignment.getValue(), parameters, evaluator));
    }
    return parameters;
  }

  /**
   * Starts a query whose rows stream to {@code portal}. {@code reporter} gets the two notices, and
   * {@code warner} the warnings, before the first row or, if they depend on a stage that is still
   * open, after the last.
   */
  RowStream startQuery(
      Client client,
      QueryRequest request,
      TemporaryTables temporaryTables,
      Portal portal,
      CancellationToken cancellation,
      Consumer<String> reporter,
      Consumer<String> warner) {
    QueryRequest authorized = requests.authorizeRequest(client, request);
    if (authorized.query().tables().isEmpty()) {

      boolean listsTables = CatalogRewriter.mayReadCatalog(authorized.query());
      return evaluator.startQuery(
          authorized,
          listsTables
              ? temporaryTables.listDefinitions("CREATE TABLE %s ()"::formatted)
              : List.of(),
          config.get().limits().queryTimeoutMs(),
          signals -> requests.signalSessions(client, signals),
          cancellation);
    }
    RunningQuery running =
        queryService.startQuery(
            attachSubmitter(
                "query",
                client,
                request.query(),
                authorized,
                portal.parameters.getMaxStalenessMillis()),
            cancellation);
    if (portal.forwardsRowText && !request.origin().context().isTableInput()) {
      running.allowRestoredRowTypes();
    }
    if (portal.isCursor) {
      running.markAsCursor();
    }
    String estimate =
        "query_id=%s estimated_ms=%d".formatted(running.getId(), running.getEstimatedMillis());
    try {
      reporter.accept(estimate);
    } catch (RuntimeException disconnect) {
      running.close();
      throw disconnect;
    }
    Set<String> sentWarnings = new HashSet<>();
    Consumer<List<String>> warningSender =
        warnings -> warnings.stream().filter(sentWarnings::add).forEach(warner);
    Runnable endListener =
        () -> {
          QueryReport report = running.getReport();
          warningSender.accept(SnapshotReport.listWarnings(report.snapshots()));
          reporter.accept(
              "%s actual_ms=%d plan_switches=%d"
                  .formatted(estimate, report.actualMs(), report.switches().size()));
        };
    return new RowStream(
        running,
        cancellation,
        running::close,
        () -> warningSender.accept(running.listWarnings()),
        endListener);
  }

  List<String> explainQuery(
      Client client,
      QueryRequest request,
      Statement.Explain explain,
      CancellationToken cancellation) {
    boolean isAnalyze = explain.isAnalyze();
    QueryRequest authorized = requests.authorizeRequest(client, request);
    if (isAnalyze && MonitorRewriter.needsMonitorLogin(authorized.query())) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "EXPLAIN ANALYZE cannot run a query that reads the query history or signals a session");
    }
    if (!isAnalyze) {
      recordQuery("explain", client, request.query(), "");
    }
    return queryService.explainQuery(
        attachSubmitter(
            "explain_analyze", client, request.query(), authorized, /* maxStalenessMillis= */ 0),
        new ExplainOptions(
            isAnalyze, explain.isVerbose(), requests.getRights(client).canReadAllTables()),
        cancellation);
  }

  /**
   * The coordinator records {@code event} once the query has an ID, before it saves the query.
   *
   * @param analyzed the query of {@code request} before its rewrites
   */
  private QueryRequest attachSubmitter(
      String event,
      Client client,
      AnalyzedQuery analyzed,
      QueryRequest request,
      long maxStalenessMillis) {
    UserRights rights = requests.getRights(client);
    return request.withSubmitter(
        new Submitter(
            new UserPolicies(request.origin().context().policies())
                .recordPolicies(rights.describeAccess(analyzed), analyzed),
            id -> recordQuery(event, client, request.query(), id),
            maxStalenessMillis,
            rights.user().groups()));
  }

  private void recordQuery(String event, Client client, AnalyzedQuery query, String id) {
    accessControl.recordEvent(event, client, Map.of("query_id", id, "sql", query.sql()));
  }

  private SessionSettings createDefaultSettings() {
    return SessionSettings.createDefault(config.get().postgres().timeZone());
  }
}
