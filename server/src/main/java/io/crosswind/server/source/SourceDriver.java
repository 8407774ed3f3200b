package io.crosswind.server.source;

import io.crosswind.planner.schema.SourceTable;
import io.crosswind.server.batch.SpoolFactory;
import io.crosswind.server.config.SecurityConfig;
import io.crosswind.server.config.ServerConfig;
import io.crosswind.server.scheduling.ConnectionBudget;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Everything that is specific to one database product. Failures are QueryExceptions. */
public interface SourceDriver {
  /**
   * A gateway's claim to a server.
   *
   * @param clusterId identifies the cluster, whose sessions share each server's connection budget
   * @param nodeKey identifies this node and its cluster
   * @param clusterNodeKeys the keys of all nodes of the cluster
   * @param epoch higher for each new gateway of the server
   * @param protectedNodeKeys the other nodes whose sessions a {@link Mode#GATEWAY} leaves open
   * @param endpointServers the sources at the server's address, if they have standby gateways
   */
  record Ownership(
      long clusterId,
      String nodeKey,
      Set<String> clusterNodeKeys,
      long epoch,
      Mode mode,
      Set<String> protectedNodeKeys,
      Set<String> endpointServers) {}

  /** How a session shares its source with those of other nodes. */
  enum Mode {
    /** The gateway of a source without a standby gateway. It fences all other sessions. */
    SOLE_GATEWAY,
    /** A gateway that uses what its standby and its predecessor leave of the source's limit. */
    GATEWAY,
    /** Finishes the queries that it has, and then keeps only a few idle connections. */
    STANDBY
  }

  /**
   * Ends the unprotected sessions of the server's earlier gateways and connects. Fails if a gateway
   * with a higher epoch is connected, and with SQLSTATE 53400 if the server's connection budget
   * cannot serve another session.
   */
  ServerSession openSession(
      ServerConfig server,
      SecurityConfig security,
      Ownership ownership,
      ConnectionBudget.Settings budgetSettings,
      SpoolFactory spoolFactory);

  /**
   * Returns whether the server answers on a new connection, with {@code timeout} for each round
   * trip.
   */
  boolean pingServer(ServerConfig server, Duration timeout);

  /** Runs {@code action} on one new connection, without disturbing the server's gateway. */
  <T> T inspectServer(
      ServerConfig server, SecurityConfig security, Function<SchemaReader, T> action);

  /**
   * Returns the statement after which a constraint proves that {@code expression} is in {@code
   * values}.
   */
  default String formatProof(
      ServerConfig server,
      SourceSchema schema,
      SourceTable table,
      String expression,
      List<String> values) {
    return PartitionGuard.formatConstraint(table.name(), expression, values);
  }
}
