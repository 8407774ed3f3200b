package io.crosswind.server.execution.coordinator;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.cost.AssumedConditions;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.cost.Prediction;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.error.UnreachableSource;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.PassDivider;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.planner.request.PlanningRequest;
import io.crosswind.planner.schema.QueryClock;
import io.crosswind.planner.search.PlanSpace;
import io.crosswind.planner.search.QueryPlanner;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.LoadBalancingPolicy;
import io.crosswind.server.config.PlannerConfig;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.ResultColumn;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A query with its plan space and the plan to start with.
 *
 * @param isPassCountEstimated whether a {@link PassMonitor} may correct the request's pass count
 */
record PlannedQuery(
    QueryRequest request,
    PlanSpace planSpace,
    RandomGenerator random,
    Plan plan,
    Prediction prediction,
    boolean isPassCountEstimated) {
  private static final AtomicLong QUERY_COUNTER = new AtomicLong(new SplittableRandom().nextLong());

  private static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(6);

  /** Passes that are only expected to be needed may take this fraction of the remaining timeout. */
  private static final double MAX_PASSES_FRACTION_OF_TIMEOUT = 0.5;

  PlannedQuery(
      QueryRequest request,
      PlanSpace planSpace,
      RandomGenerator random,
      Plan plan,
      Prediction prediction) {
    this(request, planSpace, random, plan, prediction, false);
  }

  /** Plans a query against the conditions now. {@code now} is the time of its submission. */
  static PlannedQuery planQuery(QueryRequest request, Instant now, CoordinatorServices services) {
    return planAcknowledgedQuery(request, now, services, new CancellationToken());
  }

  /** Plans a query that has an ID, and is therefore not refused under overload. */
  static PlannedQuery planAcknowledgedQuery(
      QueryRequest request,
      Instant now,
      CoordinatorServices services,
      CancellationToken cancellation) {
    return PlanningGate.runSearch(
        request.origin(),
        services.config().get().limits(),
        cancellation,
        () -> planExpectedPasses(request, now, services));
  }

  static PlannedQuery planQuery(
      QueryRequest request,
      Instant now,
      CoordinatorServices services,
      CancellationToken cancellation) {
    return PlanningGate.runSearch(
        request.origin(),
        services.config().get().limits().maxQueueMs(),
        cancellation,
        () -> planExpectedPasses(request, now, services));
  }

  /** Plans a query that admission has accepted by the earlier plans of its shape. */
  static PlannedQuery planAdmittedQuery(
      QueryRequest request,
      Instant now,
      CoordinatorServices services,
      CancellationToken cancellation) {
    return PlanningGate.runAdmittedSearch(
        request.origin(),
        services.config().get().limits(),
        cancellation,
        () -> planExpectedPasses(request, now, services));
  }

  /** Plans a query in {@code passCount} passes, or in one if an input cannot be read again. */
  static PlannedQuery planCorrectedPasses(
      QueryRequest request,
      int passCount,
      Instant now,
      CoordinatorServices services,
      CancellationToken cancellation) {
    return PlanningGate.runSearch(
        request.origin(),
        services.config().get().limits(),
        cancellation,
        () ->
            tryPlanPasses(request, passCount, now, services)
                .orElseGet(() -> createPlan(setPassCount(request, 1), now, services)));
  }

  static QueryRequest setPassCount(QueryRequest request, int passCount) {
    return request.withOptions(request.options().withPassCount(passCount));
  }

  private static PlannedQuery planExpectedPasses(
      QueryRequest request, Instant now, CoordinatorServices services) {
    PlannedQuery singlePass = createPlan(request, now, services);
    if (request.options().isPlanForced()) {
      return singlePass;
    }
    int passCount = PassMonitor.estimatePassCount(singlePass, services);
    PlannedQuery query =
        tryPlanPasses(request, passCount, now, services)
            .filter(each ->
                each.prediction.seconds()
                    < MAX_PASSES_FRACTION_OF_TIMEOUT * each.getRemainingSeconds(services))
            .orElse(singlePass);
    return new PlannedQuery(
        query.request, query.planSpace, query.random, query.plan, query.prediction, true);
  }

  /** Returns empty unless the passes reduce the rows held. */
  private static Optional<PlannedQuery> tryPlanPasses(
      QueryRequest request, int passCount, Instant now, CoordinatorServices services) {
    if (passCount == 1) {
      return Optional.empty();
    }
    return Optional.of(createPlan(setPassCount(request, passCount), now, services))
        .filter(query -> PassDivider.repeatsAllInputs(query.plan));
  }

  /** Returns this query with a timeout that ends no earlier than {@code deadlineNanos}. */
  PlannedQuery withDeadline(long deadlineNanos) {
    long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - request.receivedNanos()) + 1;
    return new PlannedQuery(
        request.withTimeoutMillis(timeoutMillis),
        planSpace,
        random,
        plan,
        prediction,
        isPassCountEstimated);
  }

  /** Returns the time until the query's timeout. */
  double getRemainingSeconds(CoordinatorServices services) {
    return (double) QueryAttempt.limitTimeoutMillis(request.timeoutMillis(), services) / 1e3
        - getAgeSeconds(request);
  }

  private static PlannedQuery createPlan(
      QueryRequest request, Instant now, CoordinatorServices services) {
    long startNanos = System.nanoTime();
    AnalyzedQuery query = request.query();
    QueryClock clock = request.origin().getClock(now);
    List<@Nullable String> values = normalizeParameters(request, clock.transactionTime(), services);
    List<PlanningRequest.Parameter> parameters = new ArrayList<>();
    for (int index = 0; index < query.parameterTypes().size(); index++) {
      parameters.add(
          new PlanningRequest.Parameter(query.parameterTypes().get(index), values.get(index)));
    }
    PlannerOptions options = request.options();
    if (options.forceSwitches() && options.randomPlanSeed() == 0) {
      options = new PlannerOptions(options.disabledRewrites(), 1, true);
    }
    PlanSpace allPlans =
        QueryPlanner.createPlanSpace(
            new PlanningRequest(
                query.relation(),
                query.nextVariableId(),
                parameters,
                query.columns().stream().map(ResultColumn::type).toList(),
                request.settings(),
                clock,
                options,
                clock.bindViews(query.catalog(), query.tables()),
                services.timeZones()));
    PlanSpace planSpace = services.nodeCompatibility().restrictPlans(allPlans, request);
    PlannerConfig config = services.config().get().planner();
    RandomGenerator random = createRandom(options, config);

    CostModel costModel = getCostModel(request, services);
    Plan plan;
    try {
      plan = planSpace.choosePlan(costModel, ExecutionProgress.NOT_STARTED, random);
    } catch (QueryException failure) {
      throw new QueryException(
          services.catalogService().addSourceCause(failure.getError()), failure);
    }
    Prediction prediction = costModel.predictPlan(plan, ExecutionProgress.NOT_STARTED);
    QueryMetrics.recordPlanning(System.nanoTime() - startNanos);
    return new PlannedQuery(request, planSpace, random, plan, prediction);
  }

  /**
   * Plans a new query. If a source is unreachable for a known cause, that cause is the error. If it
   * only lacks a gateway, this waits for the new one, and refuses the query if none comes.
   */
  static PlannedQuery planWhenReachable(Supplier<PlannedQuery> planner) {
    long deadlineNanos = System.nanoTime() + GATEWAY_TIMEOUT.toNanos();
    while (true) {
      try {
        return planner.get();
      } catch (QueryException failure) {
        if (!UnreachableSource.isCauseUnknown(failure.getError())) {
          throw failure;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new QueryException(
              QueryError.ofRefusal(
                  SqlState.CANNOT_CONNECT_NOW,
                  failure.getError().message(),
                  GATEWAY_TIMEOUT.toMillis()));
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
      }
    }
  }

  /**
   * An invalid value of a source's type may be an enum label that the catalog does not have yet.
   */
  private static List<@Nullable String> normalizeParameters(
      QueryRequest request, Instant now, CoordinatorServices services) {
    AnalyzedQuery query = request.query();
    Supplier<List<@Nullable String>> normalization =
        () ->
            services
                .localDatabase()
                .normalizeParameters(query, request.parameterValues(), request.settings(), now);
    try {
      return normalization.get();
    } catch (QueryException failure) {
      if (query.parameterTypes().stream().noneMatch(Types::isUserDefined)) {
        throw failure;
      }
      services.catalogService().refreshMentionedSources(query.sql());
      return normalization.get();
    }
  }

  /** A generator that always returns 0 gives every server the same tie-breaker. */
  private static RandomGenerator createRandom(PlannerOptions options, PlannerConfig config) {
    if (options.randomPlanSeed() != 0) {
      return new SplittableRandom(options.randomPlanSeed());
    }
    if (!config.loadBalancingPolicies().contains(LoadBalancingPolicy.RANDOM_TIES)) {
      return () -> 0;
    }
    // A Kronecker sequence: the n-th values of consecutive queries are more even than random ones.
    long queryIndex = QUERY_COUNTER.incrementAndGet();
    var multipliers = new SplittableRandom(0);
    return () -> queryIndex * multipliers.nextLong();
  }

  /** Returns the model that plans {@code request} now. */
  static CostModel getCostModel(QueryRequest request, CoordinatorServices services) {
    AssumedConditions assumed = request.options().assumedConditions();
    if (assumed.isEmpty()) {
      return services.admission().getPlanningModel(services.config().get().planner());
    }
    ClusterCostModel measured = services.telemetry().getCostModel();
    return new ClusterCostModel(
        measured.getCoordinatorNode(),
        assumed.applyTo(measured.getState(), getAgeSeconds(request)),
        getPrivateWorkModel(request, services));
  }

  /** Returns a number that increases at each change point of {@link #getCostModel}. */
  long getChangeCount(CoordinatorServices services) {
    AssumedConditions assumed = request.options().assumedConditions();
    return assumed.isEmpty()
        ? services.telemetry().getChangeCount()
        : assumed.countChanges(getAgeSeconds(request));
  }

  /**
   * A query with assumed conditions knows the rows of its user's earlier runs with that setting.
   */
  static WorkModel getPrivateWorkModel(QueryRequest request, CoordinatorServices services) {
    return services
        .telemetry()
        .getPrivateWorkModel(
            Objects.hash(request.user(), request.query().sql(), request.parameterValues()));
  }

  private static double getAgeSeconds(QueryRequest request) {
    return (System.nanoTime() - request.receivedNanos()) / 1e9;
  }

  /** Returns whether the coordinator may leave the first plan when nothing has failed. */
  boolean allowsSwitches(PlannerConfig config) {
    PlannerOptions options = request.options();
    return options.forceSwitches()
        || (config.reoptimization() && options.randomPlanSeed() == 0 && options.passCount() == 1);
  }
}
