package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.reflect.Reflection;
import io.crosswind.planner.cost.AssumedConditions;
import io.crosswind.planner.cost.Backlog;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.error.UnreachableSource;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.planner.request.Rewrite;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.catalog.TestNode;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.execution.worker.Assignment;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.query.ClientQuery;
import io.crosswind.server.query.QueryRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An execution ends long before its timeout, whatever happens to its threads and its retries. */
class ExecutionLivenessTest {
  private static final String USER = "ana";
  private static final SessionSettings SETTINGS = SessionSettings.createDefault("UTC");
  private static final Assignment.QueryContext CONTEXT =
      new Assignment.QueryContext("query", USER, SETTINGS, 3_600_000, 0, AssumedConditions.NONE);
  private static final long TIMEOUT_SECONDS = 60;
  private static final String SLEEPING_SQL =
      "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%endless%'";

  private static TestPostgres server;
  private static TestNode node;
  private static CoordinatorServices services;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    server.executeScript("postgres", "CREATE DATABASE a");
    server.executeScript(
        "a",
        """
        CREATE VIEW endless AS SELECT 1 AS id FROM pg_sleep(3600);
        CREATE VIEW slow AS SELECT 2 AS id FROM pg_sleep(14);
        CREATE TABLE orders AS SELECT generate_series(1, 100000) AS id; ANALYZE orders\
        """);
    node = new TestNode(directory.resolve("node"), server, List.of("a"), "");
    node.awaitTable("a.orders");
    services = node.getCoordinator().getServices();
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void failsAStalledExecutionTransientlyButNotASlowOne() throws Exception {
    CompletableFuture<String> slowResult = callAsync(() -> node.query("TABLE a.slow"));
    try (var stalled = new TestExecution(ExecutionLivenessTest::rejectSearch)) {
      // The worker cancels every stage, and the coordinator does not know why.
      stalled.sendAssignment(List.of());

      assertThat(stalled.awaitError()).isEqualTo(StallDetector.STALLED);
    }
    assertThat(slowResult.get(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isEqualTo("2");
  }

  @Test
  void failsIfAWorkerCannotApplyItsAssignment() throws Exception {
    try (var running = new TestExecution(ExecutionLivenessTest::rejectSearch)) {
      running.sendAssignment(
          List.of(new Assignment.TransferTask(98, 99, Projection.ofAllColumns(1), "n0", 0)));

      assertThat(running.awaitError().message()).contains("stage 99 is not assigned");
    }
  }

  @Test
  void reportsAndCancelsWhileARetryIsPlanned() throws Exception {
    var searchStart = new CountDownLatch(1);
    var searchEnd = new CountDownLatch(1);
    Supplier<Plan> endlessSearch =
        () -> {
          searchStart.countDown();
          try {
            Thread.sleep(Duration.ofSeconds(TIMEOUT_SECONDS));
          } catch (InterruptedException _) {
            searchEnd.countDown();
          }
          throw new QueryException(QueryAttempt.TIMED_OUT);
        };
    try (var running = new TestExecution(endlessSearch)) {
      terminateStatement();
      assertThat(searchStart.await(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();

      assertThat(callAsync(() -> running.execution.summarize(0, false)).get(15, TimeUnit.SECONDS))
          .satisfies(summary -> assertThat(summary.stages()).isNotEmpty());
      running.execution.fail(QueryAttempt.CANCELLED);

      assertThat(running.awaitError()).isEqualTo(QueryAttempt.CANCELLED);
      assertThat(searchEnd.await(15, TimeUnit.SECONDS)).as("the search is interrupted").isTrue();
    }
  }

  @Test
  void repeatsASearchOnlyWhileASourceIsUnreachableAndKeepsTheCause() throws Exception {
    var searchCount = new AtomicInteger();
    Supplier<Plan> failingSearch =
        () -> {
          throw searchCount.incrementAndGet() == 1
              ? new QueryException(UnreachableSource.createError("a"))
              : new QueryException(SqlState.STATEMENT_TOO_COMPLEX, "too complex");
        };
    try (var running = new TestExecution(failingSearch)) {
      terminateStatement();

      QueryError error = running.awaitError();

      assertThat(searchCount).hasValue(2);
      assertThat(error.sqlState()).isEqualTo(SqlState.STATEMENT_TOO_COMPLEX);
      assertThat(error.kind()).isEqualTo(QueryError.Kind.PERMANENT);
      assertThat(error.detail()).contains("terminating connection");
    }
  }

  @Test
  void retriesADataErrorWithAQuickFallbackUnderAnyLoad() {
    PlannedQuery query = planQuery("SELECT sum(id) FROM a.orders");
    ClusterCostModel measured = services.telemetry().getCostModel();
    ClusterState.Builder overloaded = ClusterState.builder();
    LoadState load = new LoadState(1, 100_000, 1, 1, Backlog.EMPTY, 0.1);
    measured
        .getState()
        .nodes()
        .forEach((name, each) -> overloaded.addNode(name, each.region(), load));
    measured
        .getState()
        .servers()
        .forEach((_, each) -> overloaded.addServer(each.site(), each.region(), load, each.path()));
    var model = new ClusterCostModel("n0", overloaded.build(), measured.getWorkModel());
    var fallback =
        new PlannedQuery(
            query.request(),
            query.planSpace(),
            query.random(),
            query.plan(),
            model.predictPlan(query.plan(), ExecutionProgress.NOT_STARTED));
    assertThat(fallback.prediction().seconds()).isGreaterThan(5);
    var requests = new ArrayList<QueryRequest>(List.of(query.request()));

    while (!requests.getLast().options().disabledRewrites().contains(Rewrite.ALL)) {
      assertThat(
              DataErrorRetry.planConservatively(
                  requests.getLast(),
                  model,
                  request -> {
                    requests.add(request);
                    return fallback;
                  }))
          .isPresent();
    }
  }

  @Test
  void countsASuspectedNodeAsLostOnlyUntilItAnswersAgain() {
    Set<String> suspectedNodes = new HashSet<>();
    List<Assignment> assignments = new ArrayList<>();
    CoordinatorServices stubs = stubCluster(suspectedNodes, assignments);
    var graph = new StageGraph("n0");
    var dispatcher =
        new Dispatcher(1, CONTEXT, Map.of(), stubs, node.getCoordinator().getReportRouter());
    PlannedQuery query = planQuery("SELECT DISTINCT id FROM a.orders");
    var distinct = new Operation.Evaluate(query.request().query().relation());
    WorkEstimate work = query.plan().stages().getLast().work();
    for (String worker : List.of("n1", "n2", "n3")) {
      Stage stage = Stage.create(new Site.Node(worker, 0), distinct, List.of(), 1, work);
      var plan =
          new Plan(
              List.of(stage),
              new Input(
                  List.of(stage.id()),
                  Projection.ofAllColumns(1),
                  query.plan().result().types(),
                  false,
                  List.of()));
      graph.adoptPlan(plan, query.prediction());
      assertThat(dispatcher.dispatchPlan(graph, query.request().query().catalog(), true)).isTrue();
      suspectedNodes.clear();
      suspectedNodes.add(worker);
      assertThat(dispatcher.markLost(worker)).isTrue();
      dispatcher.markOnlySuspected(worker);
      dispatcher.removeLostNodes().forEach(graph::discardNode);
    }
    dispatcher.releaseWorkers();

    assertThat(assignments)
        .extracting(
            each -> each.context().hasLostNode(), each -> each.context().hasLostSecondNode())
        .containsExactly(tuple(false, false), tuple(true, false), tuple(true, false));
  }

  /** Returns services whose other nodes are alive, and only collect their assignments. */
  private static CoordinatorServices stubCluster(
      Set<String> suspectedNodes, List<Assignment> assignments) {
    Exchange exchange =
        Reflection.newProxy(
            Exchange.class,
            (_, method, arguments) -> {
              if (method.getName().equals("send") && arguments[1] instanceof Assignment sent) {
                assignments.add(sent);
              }
              return null;
            });
    Membership membership =
        Reflection.newProxy(
            Membership.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "isAlive" -> true;
                  case "isSuspected" -> suspectedNodes.contains((String) arguments[0]);
                  default -> method.invoke(services.membership(), arguments);
                });
    return new CoordinatorServices(
        services.config(),
        exchange,
        membership,
        services.queryLog(),
        services.resultStore(),
        services.catalogService(),
        services.localDatabase(),
        services.timeZones(),
        services.nodeCompatibility(),
        services.telemetry(),
        services.admission(),
        services.worker(),
        services.hedgeBudget());
  }

  private static Plan rejectSearch() {
    throw new AssertionError("no retry was expected");
  }

  private static void terminateStatement() {
    server.executeScript(
        "postgres",
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%endless%'");
  }

  private static <T> CompletableFuture<T> callAsync(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
  }

  private static PlannedQuery planQuery(String sql) {
    // A seed turns reviews off, so only a retry searches.
    var options = new PlannerOptions(Set.of(), 1, false);
    var origin =
        new ClientQuery(
            USER, sql, List.of(), List.of(), SETTINGS, options, 0, List.of(), System.nanoTime());
    var request =
        new QueryRequest(
            origin,
            services.localDatabase().analyzeQuery(sql, List.of(), SETTINGS, USER),
            List.of());
    return PlannedQuery.planWhenReachable(
        () -> PlannedQuery.planQuery(request, Instant.now(), services));
  }

  /** An execution whose statement sleeps at its source. */
  private static final class TestExecution implements AutoCloseable {
    private final Reservation reservation;
    private final Execution execution;
    private final CompletableFuture<QueryException> failure;

    TestExecution(Supplier<Plan> retrySearch) {
      PlannedQuery query = planQuery("TABLE a.endless");
      reservation = services.admission().reserveQuery(USER, query.plan(), /* isStored= */ false);
      execution =
          new Execution(
              CONTEXT,
              new PlannedQuery(
                  query.request(),
                  (_, _, _) -> retrySearch.get(),
                  query.random(),
                  query.plan(),
                  query.prediction()),
              reservation,
              new RetryBudget(System::nanoTime, () -> true),
              services,
              node.getCoordinator().getReportRouter());
      execution.start(AdoptableStages.NONE, 0);
      var reader = new ResultReader(execution, services.worker(), true);
      failure = callAsync(() -> catchThrowableOfType(QueryException.class, reader::readBatch));
      TestPostgres.waitUntil(() -> server.queryLong(SLEEPING_SQL) == 1);
    }

    /** Replaces the worker's assignment with one that has no stages. */
    void sendAssignment(List<Assignment.TransferTask> transfers) {
      long incarnation = services.membership().getIncarnation("n0");
      var assignment =
          new Assignment(
              execution.getId(),
              2,
              incarnation,
              incarnation,
              true,
              CONTEXT,
              List.of(),
              transfers,
              0);
      services.exchange().send("n0", assignment, Exchange.Priority.URGENT);
    }

    QueryError awaitError() throws Exception {
      return failure.get(TIMEOUT_SECONDS, TimeUnit.SECONDS).getError();
    }

    @Override
    public void close() {
      execution.fail(QueryAttempt.CANCELLED);
      reservation.close();
      TestPostgres.waitUntil(() -> server.queryLong(SLEEPING_SQL) == 0);
    }
  }
}
