package io.crosswind.server.execution.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Sets;
import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.rules.UnusedScans;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.catalog.PendingProofs;
import io.crosswind.server.catalog.PolicyProofs;
import io.crosswind.server.catalog.ProofChecker;
import io.crosswind.server.catalog.SourceProbe;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.QueryRequest;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.PartitionProof;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Confirms, while an execution runs, the constraints by which its plans skip partitions. A source
 * that is down fails the query, unless its tables or the session allow its last proof. The report
 * then names that source and the time of its proof.
 */
record ProofConfirmation(PendingProofs proofs) {
  private static final int MAX_UNCACHED_SOURCE_COUNT = 32;

  /** By the identity of {@link #mapPartitionProofs}, which queries of the same tables share. */
  private static final Cache<Map<String, List<PartitionProof>>, Double> RECENT_PREDICTIONS =
      Caffeine.newBuilder()
          .weakKeys()
          .expireAfterWrite(Duration.ofMillis(250))
          .executor(Runnable::run)
          .build();

  static ProofConfirmation start(
      AnalyzedQuery query,
      long submittedNanos,
      long maxStalenessMillis,
      CoordinatorServices services) {
    return new ProofConfirmation(
        services
            .catalogService()
            .getProofChecker()
            .startCheck(
                query.catalog(),
                UnusedScans.ignoresAllRows(query.relation()) ? Set.of() : query.tables(),
                services.config().get(),
                submittedNanos,
                Duration.ofMillis(maxStalenessMillis)));
  }

  /**
   * Returns, by source, the proofs that the statements of {@code query} must verify, because their
   * snapshot may be taken after the confirmation, or on a replica.
   */
  static Map<String, List<PartitionProof>> mapProofs(
      AnalyzedQuery query, CoordinatorServices services) {
    return PolicyProofs.addProofs(
        mapPartitionProofs(query, services),
        query.catalog(),
        query.tables(),
        services.config().get());
  }

  private static Map<String, List<PartitionProof>> mapPartitionProofs(
      AnalyzedQuery query, CoordinatorServices services) {
    return services
        .catalogService()
        .getProofChecker()
        .mapProofs(query.catalog(), query.tables(), services.config().get());
  }

  /** Returns the round trip to the farthest source that a confirmation waits for. */
  static double predictSeconds(AnalyzedQuery query, CoordinatorServices services) {
    Map<String, List<PartitionProof>> proofs = mapPartitionProofs(query, services);
    return proofs.size() > MAX_UNCACHED_SOURCE_COUNT
        ? RECENT_PREDICTIONS.get(proofs, _ -> predictSeconds(proofs.keySet(), services))
        : predictSeconds(proofs.keySet(), services);
  }

  private static double predictSeconds(Set<String> sources, CoordinatorServices services) {
    ProofChecker checker = services.catalogService().getProofChecker();
    ClusterCostModel model = services.telemetry().getCostModel();
    Map<String, Double> pathSecondsByGateway = new HashMap<>();
    for (String source : sources) {
      var primary = model.getState().servers().get(source);
      if (primary != null && !checker.isKnownDown(source)) {
        pathSecondsByGateway.merge(
            primary.site().node(), primary.path().roundTripSeconds(), Math::max);
      }
    }
    return pathSecondsByGateway.entrySet().stream()
        .mapToDouble(path ->
            path.getValue()
                + 2 * model.predictTransferSeconds(model.getCoordinatorNode(), path.getKey(), 0))
        .max()
        .orElse(0);
  }

  /** Returns whether a stage at one of the servers of {@code source} has not ended. */
  static boolean hasOpenStage(
      String source, ExecutionSummary summary, CoordinatorServices services) {
    return summary.stages().stream()
        .filter(
            stage -> !StageProgress.State.valueOf(stage.state().toUpperCase(Locale.ROOT)).isFinal())
        .flatMap(stage -> services.config().get().findServer(stage.site()).stream())
        .anyMatch(server -> server.source().equals(source));
  }

  /** See {@link PendingProofs#awaitResponses}. */
  List<SnapshotReport> awaitResponses(
      QueryRequest request,
      Execution execution,
      CoordinatorServices services,
      CancellationToken cancellation) {
    return proofs.awaitResponses(
        execution::hasReadSource,
        () -> services.worker().getNextSnapshotChange(execution.getId()),
        (source, proofTime) -> allowsLastProof(request, source, proofTime, services.config().get()),
        cancellation);
  }

  private static boolean allowsLastProof(
      QueryRequest request, String source, @Nullable Instant proofTime, ClusterConfig config) {
    long maxStalenessMillis = request.submitter().maxStalenessMillis();
    if (request.origin().context().skipsUnreachablePartitions()
        || (proofTime != null
            && maxStalenessMillis > 0
            && System.currentTimeMillis() - proofTime.toEpochMilli() <= maxStalenessMillis)) {
      return true;
    }
    AnalyzedQuery query = request.query();
    Set<TableName> strictTables =
        Sets.filter(
            query.tables(),
            name ->
                config.tables().stream()
                    .noneMatch(
                        table -> table.keepsLastProof() && table.name().equals(name.name())));
    return !SourceProbe.mapProvenPartitions(query.catalog(), strictTables, config)
        .containsKey(source);
  }

  Optional<String> findChangedSource() {
    return proofs.findChangedSource();
  }
}
