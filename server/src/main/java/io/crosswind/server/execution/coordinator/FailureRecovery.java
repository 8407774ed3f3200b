package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.adaptive.PlanSwitch;
import io.crosswind.planner.adaptive.SwitchKind;
import io.crosswind.planner.cost.CostModel;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.error.UnreachableSource;
import io.crosswind.planner.plan.ExecutionProgress;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.execution.worker.WorkerReport;
import io.crosswind.server.query.AnalyzedQuery;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Discards what an execution's failed sites and nodes held, and plans the retry. A failure that the
 * execution cannot survive is thrown as a {@link QueryException}. Not thread-safe.
 */
final class FailureRecovery {
  /** Replaces a guard's own error, whose code and message mean nothing to a client. */
  private static final QueryError FAILED_GUARD_ERROR =
      QueryError.of(
          SqlState.SERIALIZATION_FAILURE, "the plan's assumption failed; run the query again");

  /**
   * How often an execution leaves a suspected node, so that suspicions cannot use up its retries.
   */
  private static final int MAX_REPLACEMENT_COUNT = 2;

  private final PlannedQuery query;
  private final StageGraph graph;
  private final RunningPlan runningPlan;
  private final Dispatcher dispatcher;
  private final RetryBudget retryBudget;
  private final CoordinatorServices services;
  private int replacementCount;
  private boolean hasLostNode;
  private boolean hasFailedWithoutQuorum;

  /** The servers at which a statement failed transiently, in that order. */
  private final Set<String> retriableServers = new LinkedHashSet<>();

  /** The guards that have failed in the current plan. The replicas of one count once. */
  private final Set<Long> failedGuardIds = new LinkedHashSet<>();

  /** The nodes that drop rows once they are read, so that no other plan can use their stages. */
  private final Set<String> releasingNodes = new HashSet<>();

  private boolean hasMissedReleasedRows;
  private @Nullable QueryError unrecoveredError;

  /** Why the last retry of the pending failure has found no plan. */
  private @Nullable QueryError planningError;

  private @Nullable String changedSource;

  FailureRecovery(
      PlannedQuery query,
      StageGraph graph,
      RunningPlan runningPlan,
      Dispatcher dispatcher,
      RetryBudget retryBudget,
      CoordinatorServices services) {
    this.query = query;
    this.graph = graph;
    this.runningPlan = runningPlan;
    this.dispatcher = dispatcher;
    this.retryBudget = retryBudget;
    this.services = services;
  }

  /** Returns whether the current plan cannot finish without a retry. */
  boolean hasPendingFailure() {
    return unrecoveredError != null;
  }

  /**
   * Returns whether the stage graph lists rows of a lost node, which the current plan may not need.
   */
  boolean hasLostNode() {
    return hasLostNode;
  }

  /** Returns whether a switch could need rows that are gone. */
  boolean hasReleasedRows() {
    return !releasingNodes.isEmpty();
  }

  Optional<String> findChangedSource() {
    return Optional.ofNullable(changedSource);
  }

  /** Handles the failures that {@code report}, which has been applied to the graph, contains. */
  void inspectReport(String node, WorkerReport report) {
    if (report.failure() != null) {
      throw new QueryException(report.failure());
    }
    if (report.releasesRows()) {
      releasingNodes.add(node);
    }
    if (report.version() == WorkerReport.LOST_VERSION) {
      handleNodeLoss(node, "lost its part of the query");
    }
    for (WorkerReport.StageStatus status : report.stages()) {
      StageEntry entry = graph.getStage(status.number());
      if (status.error() != null && graph.isLive(entry)) {
        handleStageError(entry, status.error());
      }
    }
    for (String target : report.unreachableNodes()) {
      boolean isTargetLocal = target.equals(services.membership().getLocalNode());
      handleNodeLoss(
          isTargetLocal ? node : target,
          "cannot exchange rows with node \"%s\"".formatted(isTargetLocal ? target : node));
    }
  }

  void checkWorkers() {
    dispatcher.checkWorkers().forEach(node -> handleNodeLoss(node, "failed or is unreachable"));
  }

  void replaceSuspectedWorkers() {
    if (replacementCount < MAX_REPLACEMENT_COUNT && !retryBudget.isExhausted()) {
      for (String node : dispatcher.listReplaceableWorkers()) {
        if (graph.isNodeNeeded(node)) {
          replacementCount++;
          handleNodeLoss(node, "has missed its heartbeats");
          dispatcher.markOnlySuspected(node);
        }
      }
    }
  }

  /**
   * Discards what the failure has lost, and returns the kind of the switch that {@link #planRetry}
   * must find. Returns empty if the current plan can finish, or during the backoff.
   */
  Optional<SwitchKind> tryStartRetry() {
    if (unrecoveredError == null) {
      return Optional.empty();
    }
    boolean hasFailedGuard = !failedGuardIds.isEmpty();
    // The planner limits how often a guard can fail, so that needs no retry budget.
    if (runningPlan.hasLostPinnedStage()
        || (hasFailedGuard ? runningPlan.hasFixedShape() : retryBudget.isExhausted())) {
      throw createFailure();
    }
    if (!hasFailedGuard && !retryBudget.tryStartRetry()) {
      return Optional.empty();
    }
    dispatcher.removeLostNodes().forEach(graph::discardNode);
    // Under a fixed shape, a source may move without any stage that reads released rows.
    if (hasMissedReleasedRows || !runningPlan.hasFixedShape()) {
      releasingNodes.forEach(graph::discardNode);
    }
    hasMissedReleasedRows = false;
    hasLostNode = false;
    failedGuardIds.clear();
    return Optional.of(hasFailedGuard ? SwitchKind.PLAN : SwitchKind.RECOVERY);
  }

  /**
   * Plans again with the surviving stages, and may queue for that. It changes no state, so it needs
   * no lock as long as the graph and the pins stay as they are.
   */
  PlanSwitch planRetry(SwitchKind kind, CancellationToken cancellation) {
    CostModel costModel = services.telemetry().getCostModel();
    ExecutionProgress progress = graph.getProgress(System.nanoTime());
    Plan newPlan =
        runningPlan.hasFixedShape()
            ? moveFailedSites(costModel, progress)
            : PlanningGate.runSearch(
                query.request().origin(),
                services.config().get().limits(),
                cancellation,
                () -> query.planSpace().choosePlan(costModel, progress, query.random()));
    return new PlanSwitch(
        kind,
        newPlan,
        costModel.predictPlan(newPlan, progress),
        "retry after: " + Objects.requireNonNull(unrecoveredError).message(),
        0);
  }

  /** Ends the pending failure, or throws it if {@code newPlan} would change rows that have left. */
  void finishRetry(Plan newPlan) {
    planningError = null;
    if (runningPlan.hasFixedShape()
        && (runningPlan.hasLostPinnedStage() || !runningPlan.allowsMove(newPlan))) {
      throw createFailure();
    }
    unrecoveredError = null;
  }

  /** Throws unless a later retry may find a plan. */
  void handlePlanningError(QueryError error) {
    if (!RetryBudget.isRetriable(error)) {
      throw new QueryException(addPendingFailure(error));
    }
    planningError = error.withKind(QueryError.Kind.TRANSIENT);
  }

  private QueryException createFailure() {
    return new QueryException(
        planningError == null
            ? Objects.requireNonNull(unrecoveredError)
            : addPendingFailure(planningError));
  }

  private QueryError addPendingFailure(QueryError error) {
    return error.withDetail(
        "The query was being planned again after this failure: "
            + Objects.requireNonNull(unrecoveredError).message());
  }

  /** Returns the current plan, with usable servers and nodes in place of those that have failed. */
  private Plan moveFailedSites(CostModel costModel, ExecutionProgress progress) {
    return progress.bindPlan(
        runningPlan
            .getPlan()
            .mapSites(site -> {
              if (!(site instanceof Site.Server server)) {
                return costModel.listNodes().contains(site.node())
                    ? site
                    : new Site.Node(costModel.getCoordinatorNode(), 0);
              }
              if (progress.generations().getOrDefault(site.withGeneration(0), 0)
                  <= site.generation()) {
                return site;
              }
              return costModel.listServers(server.source()).stream()
                  .min(
                      Comparator.comparing(
                          each -> progress.excludedServers().contains(each.server())))
                  .orElseThrow(
                      () -> new QueryException(UnreachableSource.createError(server.source())));
            }));
  }

  /**
   * Returns whether {@code error} is a server's first refusal to connect, and its rows exist
   * elsewhere.
   */
  private boolean canAvoidServer(Site site, QueryError error) {
    Set<String> excludedServers = graph.getProgress(System.nanoTime()).excludedServers();
    if (!(site instanceof Site.Server server)
        || !error.sqlState().startsWith("08")
        || excludedServers.contains(server.server())) {
      return false;
    }
    AnalyzedQuery analyzed = query.request().query();
    Stream<String> copySources =
        analyzed.tables().stream()
            .flatMap(name -> Stream.ofNullable(analyzed.catalog().tables().get(name)))
            .map(table -> table.copies().stream().map(SourceTable::source).toList())
            .filter(sources -> sources.contains(server.source()))
            .flatMap(List::stream);
    CostModel costModel = services.telemetry().getCostModel();
    return Stream.concat(Stream.of(server.source()), copySources)
        .flatMap(source -> costModel.listServers(source).stream())
        .anyMatch(other -> !other.server().equals(server.server()) && costModel.isReachable(other));
  }

  /**
   * Returns whether {@code error} is a replica's first differing definition, and its source has an
   * untried server. The replica may not have replayed a migration, which no new import would
   * change.
   */
  private boolean canAvoidOutdatedReplica(Site site, QueryError error) {
    if (error.kind() != QueryError.Kind.SCHEMA_CHANGED
        || !(site instanceof Site.Server replica)
        || replica.server().equals(replica.source())) {
      return false;
    }
    Set<String> excludedServers = graph.getProgress(System.nanoTime()).excludedServers();
    CostModel costModel = services.telemetry().getCostModel();
    return !excludedServers.contains(replica.server())
        && costModel.listServers(replica.source()).stream()
            .filter(other -> !other.server().equals(replica.server()))
            .anyMatch(
                other -> !excludedServers.contains(other.server()) && costModel.isReachable(other));
  }

  /**
   * The gateway itself may be cut off, and only a quorum can replace it with one that connects.
   * That takes time, so the retries continue after the quorum has returned.
   */
  private boolean isAwaitingGatewayFailover(QueryError error) {
    if (!error.sqlState().equals(SqlState.UNABLE_TO_CONNECT)) {
      return false;
    }
    hasFailedWithoutQuorum |= !services.queryLog().hasQuorum();
    return hasFailedWithoutQuorum;
  }

  private void handleStageError(StageEntry entry, QueryError error) {
    hasMissedReleasedRows |= error.cause() == QueryError.Cause.RELEASED_ROWS;
    if (error.cause() == QueryError.Cause.LIBRARY_MISMATCH) {
      services.nodeCompatibility().recordLibraryMismatch(entry.stage.site().node());
    }
    boolean invalidatesPlan =
        error.kind() == QueryError.Kind.SCHEMA_CHANGED && graph.listPlanStages().contains(entry);
    if (!invalidatesPlan && graph.tryIgnoreFailure(entry)) {
      excludeServer(entry, error);
      return;
    }
    Optional<Long> guardId = entry.stage.operation().findFailedGuard(error);
    if (guardId.isPresent()) {
      graph.discardStage(entry);
      if (!graph.isPlanIntact()) {
        if (failedGuardIds.add(guardId.get())) {
          query.planSpace().recordGuardFailure(guardId.get());
        }
        unrecoveredError = FAILED_GUARD_ERROR;
      }
      return;
    }
    if (error.kind() != QueryError.Kind.TRANSIENT
        && !isAwaitingGatewayFailover(error)
        && !(error.sqlState().equals(SqlState.UNABLE_TO_CONNECT) && retryBudget.hasWorkAtStake())
        && !canAvoidServer(entry.stage.site(), error)
        && !canAvoidOutdatedReplica(entry.stage.site(), error)) {
      if (error.kind() == QueryError.Kind.SCHEMA_CHANGED
          && entry.stage.site() instanceof Site.Server server) {
        changedSource = server.source();
      }
      throw new QueryException(error);
    }
    excludeServer(entry, error);
    graph.discardSite(entry.stage.site());
    if (!graph.isPlanIntact()) {
      unrecoveredError = error;
    }
  }

  private void excludeServer(StageEntry entry, QueryError error) {
    if (entry.stage.site() instanceof Site.Server server
        && !error.sqlState().equals(WorkerReport.SNAPSHOT_RELEASED)
        && error.cause() != QueryError.Cause.RELEASED_ROWS) {
      graph.excludeServer(server.server());
      retriableServers.remove(server.server());
      includeOldestRetriableServer(server.source());
      if (error.kind() == QueryError.Kind.TRANSIENT) {
        retriableServers.add(server.server());
      }
    }
  }

  /** Makes retries alternate between the servers of {@code source} once all of them have failed. */
  private void includeOldestRetriableServer(String source) {
    CostModel costModel = services.telemetry().getCostModel();
    List<String> servers =
        costModel.listServers(source).stream()
            .filter(costModel::isReachable)
            .map(Site.Server::server)
            .toList();
    if (graph.getProgress(System.nanoTime()).excludedServers().containsAll(servers)) {
      retriableServers.stream()
          .filter(servers::contains)
          .findFirst()
          .ifPresent(graph::includeServer);
    }
  }

  /** A plan that already holds everything that it needs from the node goes on without it. */
  private void handleNodeLoss(String node, String cause) {
    if (!dispatcher.markLost(node)) {
      return;
    }
    hasLostNode = true;
    if (graph.isNodeNeeded(node)) {
      unrecoveredError =
          QueryError.of(SqlState.CONNECTION_FAILURE, "node \"%s\" %s".formatted(node, cause))
              .withKind(QueryError.Kind.TRANSIENT);
    }
  }
}
