package io.crosswind.server.execution.coordinator;

import io.crosswind.planner.plan.Stage;
import io.crosswind.server.config.NodeConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.execution.worker.StageOffer;
import io.crosswind.server.query.AnalyzedQuery;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** What the live nodes hold of a query's earlier attempts. */
final class StageOffers {
  /** A node that answers later has its stages computed again. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  private final StageOffer.Request request;
  private final CoordinatorServices services;
  private final Map<String, CompletableFuture<StageOffer>> offersByNode = new HashMap<>();

  /** Sends the requests, which also take the earlier attempts' work from their coordinators. */
  StageOffers(String queryId, int attempt, CoordinatorServices services) {
    this.services = services;
    request = new StageOffer.Request(queryId, attempt);
    for (NodeConfig node : services.membership().listNodes()) {
      if (services.membership().isAlive(node.id())) {
        offersByNode.put(
            node.id(),
            services
                .exchange()
                .call(node.id(), request, StageOffer.class, REQUEST_TIMEOUT)
                .exceptionally(_ -> StageOffer.EMPTY));
      }
    }
  }

  /** Waits for the offers. */
  AdoptableStages selectStages(AnalyzedQuery query) {
    return AdoptableStages.selectFromOffers(
        offersByNode.values().stream().map(CompletableFuture::join).toList(),
        query.catalog(),
        ProofConfirmation.mapProofs(query, services));
  }

  /** Frees the rows and snapshots on the nodes that run none of {@code stages}. */
  void rejectUnusedOffers(List<Stage> stages) {
    Set<String> usedNodes =
        stages.stream().map(stage -> stage.site().node()).collect(Collectors.toSet());
    var rejection = new StageOffer.Rejection(request.queryId(), request.attempt());
    offersByNode.forEach((node, offer) -> {
      if (!usedNodes.contains(node)) {
        var _ =
            offer.thenRun(
                () -> services.exchange().send(node, rejection, Exchange.Priority.CONTROL));
      }
    });
  }
}
