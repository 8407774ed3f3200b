package io.crosswind.server.catalog;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.source.SourceGateway;
import io.crosswind.server.source.SourceSchema;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads schemas and checks declarations at replicas, through the replicas' gateways. */
final class ReplicaInspector {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaInspector.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private final Supplier<ClusterConfig> config;
  private final Membership membership;
  private final Exchange exchange;
  private final SourceGateway gateway;
  private final CancellationToken shutdown;

  /** Asks a replica's gateway for the replica's schema. */
  public record ImportRequest(String server) {}

  /** Asks a replica's gateway to check a declaration there. */
  public record CheckRequest(String server, PartitionDeclaration declaration, SourceTable table) {}

  /** {@code check} is null if the replica has another definition of the table. */
  public record CheckResponse(@Nullable PartitionCheck check) {}

  ReplicaInspector(
      Supplier<ClusterConfig> config,
      Membership membership,
      Exchange exchange,
      SourceGateway gateway,
      CancellationToken shutdown) {
    this.config = config;
    this.membership = membership;
    this.exchange = exchange;
    this.gateway = gateway;
    this.shutdown = shutdown;
    exchange.registerCallHandler(CheckRequest.class, (_, request) -> serveCheck(request));
    exchange.registerCallHandler(
        ImportRequest.class,
        (_, request) ->
            SourceWatcher.importSchema(gateway, request.server(), config.get(), shutdown));
  }

  Optional<SourceSchema> importSchema(String source) {
    return callReplicas(source, ImportRequest::new, SourceSchema.class);
  }

  Optional<PartitionCheck> checkDeclaration(
      String source, PartitionDeclaration declaration, SourceTable table) {
    return callReplicas(
            source, server -> new CheckRequest(server, declaration, table), CheckResponse.class)
        .map(CheckResponse::check);
  }

  private CheckResponse serveCheck(CheckRequest request) {
    return new CheckResponse(
        gateway
            .readSchema(
                request.server(),
                SourceWatcher.IMPORT_IDLE_SECONDS,
                reader ->
                    request
                        .declaration()
                        .checkAtSource(
                            reader.inspectTable(request.table()),
                            config.get().postgres().timeZone()),
                shutdown)
            .orElse(null));
  }

  /**
   * Returns the first response of a replica's gateway. {@code requestFactory} takes the replica's
   * name.
   */
  private <T extends Record> Optional<T> callReplicas(
      String source, Function<String, Record> requestFactory, Class<T> responseType) {
    for (ServerConfig server : config.get().listServers()) {
      Optional<String> node = membership.findGateway(server.name());
      if (server.isReplica() && server.source().equals(source) && node.isPresent()) {
        try {
          return Optional.of(
              shutdown.await(
                  exchange.call(
                      node.get(),
                      requestFactory.apply(server.name()),
                      responseType,
                      CALL_TIMEOUT)));
        } catch (QueryException failure) {
          LOGGER.debug("cannot read the schema of replica {}", server.name(), failure);
        }
      }
    }
    return Optional.empty();
  }
}
