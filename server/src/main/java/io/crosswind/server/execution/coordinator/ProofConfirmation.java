package io.crosswind.server.execution.coordinator;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.catalog.SourceProbe;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.query.AnalyzedQuery;
import io.crosswind.server.query.SnapshotReport;
import io.crosswind.server.source.PartitionProof;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Confirms, while an execution runs, the constraints by which its plans skip partitions. A source
 * that is unreachable keeps its last proof, so that it fails only the queries that read it. The
 * report of the others names that source and the time of its proof.
 *
 * @param responses by source
 * @param lastProofs gives the report's entry for a source that does not confirm its proofs
 */
record ProofConfirmation(
    Map<String, CompletableFuture<SourceProbe.Response>> responses,
    Function<String, SnapshotReport> lastProofs) {
  static final ProofConfirmation NONE =
      new ProofConfirmation(Map.of(), source -> SnapshotReport.ofProof(source, null));

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  static ProofConfirmation start(AnalyzedQuery query, CoordinatorServices services) {
    Map<String, CompletableFuture<SourceProbe.Response>> responses = new TreeMap<>();
    SourceProbe probe = services.catalogService().getSourceProbe();
    Map<String, List<TableVersion>> tablesBySource = mapProvenPartitions(query, services);
    tablesBySource.forEach((source, tables) -> {
      var identity = requireNonNull(query.catalog().sources().get(source)).identity();
      responses.put(
          source, probe.sendRequest(new SourceProbe.Request(source, source, identity, tables)));
    });
    return new ProofConfirmation(
        responses,
        source ->
            SnapshotReport.ofProof(
                source,
                probe
                    .findProofTime(source, requireNonNull(tablesBySource.get(source)))
                    .orElse(null)));
  }

  /**
   * Returns, by source, the proofs that the statements of {@code query} must verify, because their
   * snapshot may be taken after the confirmation, or on a replica.
   */
  static Map<String, List<PartitionProof>> mapProofs(
      AnalyzedQuery query, CoordinatorServices services) {
    SourceProbe probe = services.catalogService().getSourceProbe();
    Map<String, List<PartitionProof>> proofsBySource = new TreeMap<>();
    mapProvenPartitions(query, services)
        .forEach((source, tables) -> proofsBySource.put(source, probe.listProofs(source, tables)));
    return proofsBySource;
  }

  /** Returns the round trip to the farthest source that a confirmation asks. */
  static double predictSeconds(AnalyzedQuery query, CoordinatorServices services) {
    double maxSeconds = 0;
    for (String source : mapProvenPartitions(query, services).keySet()) {
      ClusterCostModel model = services.telemetry().getCostModel();
      var primary = model.getState().servers().get(source);
      if (primary != null) {
        maxSeconds =
            Math.max(
                maxSeconds,
                primary.path().roundTripSeconds()
                    + 2
                        * model.predictTransferSeconds(
                            model.getCoordinatorNode(), primary.site().node(), 0));
      }
    }
    return maxSeconds;
  }

  /**
   * Blocks, and throws if a partition has changed. A source for which {@code hasReadSource} becomes
   * true is no longer awaited, because a statement has verified its proofs.
   *
   * @return the last proofs of the sources that are unreachable
   */
  List<SnapshotReport> awaitResponses(
      Predicate<String> hasReadSource, CancellationToken cancellation) {
    List<SnapshotReport> unconfirmedProofs = new ArrayList<>();
    responses.forEach((source, response) -> {
      while (!response.isDone()) {
        if (hasReadSource.test(source)) {
          return;
        }
        cancellation.await(
            Timeouts.completeOnTimeout(response.thenApply(_ -> true), false, POLL_INTERVAL));
      }
      SourceProbe.Response answer = cancellation.await(response);
      QueryError change = answer.change();
      if (change != null) {
        throw new QueryException(change);
      }
      if (!answer.isReachable()) {
        unconfirmedProofs.add(lastProofs.apply(source));
      }
    });
    return unconfirmedProofs;
  }

  Optional<String> findChangedSource() {
    return responses.entrySet().stream()
        .filter(entry ->
            entry.getValue().state() == Future.State.SUCCESS
                && entry.getValue().resultNow().change() != null)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private static Map<String, List<TableVersion>> mapProvenPartitions(
      AnalyzedQuery query, CoordinatorServices services) {
    return SourceProbe.mapProvenPartitions(
        query.catalog(), query.tables(), services.config().get());
  }
}
