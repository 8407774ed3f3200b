package io.crosswind.testbed.verification;

import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.HttpQueryClient;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.PsqlClient;
import io.crosswind.testbed.client.QueryClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.process.Parallel;
import io.crosswind.testbed.workload.Query;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs queries on a fleet's cluster and on its reference, and lists the differences. */
public final class Verifier implements AutoCloseable {
  /** The ways in which users submit queries. */
  public enum ClientKind {
    JDBC,
    PSQL,
    HTTP
  }

  /** A query whose outcome through {@code client} is not equivalent to the reference's. */
  public record Difference(Query query, ClientKind client, String description) {}

  private final JdbcClient reference;
  private final JdbcClient jdbcClient;
  private final PsqlClient psqlClient;
  private final HttpQueryClient httpClient;

  Verifier(Fleet fleet, Duration timeout) {
    CrosswindNode node = fleet.getNodes().getFirst();
    reference = new JdbcClient(fleet.getReference()::openAdminConnection, 1, timeout);
    jdbcClient = new JdbcClient(node::openConnection, 1, timeout);
    psqlClient = new PsqlClient(node.getSqlUrl(), timeout);
    httpClient = new HttpQueryClient(node.getHttpUri(), timeout);
  }

  /** Runs each query through all {@code clients} at once, on the cluster's first node. */
  public static List<Difference> findDifferences(
      Fleet fleet, List<Query> queries, List<ClientKind> clients, Duration timeout)
      throws SQLException {
    Queue<Difference> differences = new ConcurrentLinkedQueue<>();
    try (var verifier = new Verifier(fleet, timeout)) {
      for (Query query : queries) {
        QueryOutcome expected = verifier.executeOnReference(query);
        Parallel.runForEach(
            clients,
            client ->
                compareOutcomes(query, client, expected, verifier.executeOnNode(query, client))
                    .ifPresent(differences::add));
      }
    }
    return differences.stream()
        .sorted(Comparator.comparing(difference -> difference.query().templateName()))
        .toList();
  }

  static Optional<Difference> compareOutcomes(
      Query query, ClientKind client, QueryOutcome expected, QueryOutcome actual) {
    return AnswerComparator.EXACT
        .findDifference(query.sql(), expected, actual)
        .map(description -> new Difference(query, client, description));
  }

  QueryOutcome executeOnReference(Query query) {
    return reference.executeQuery(query.sql());
  }

  QueryOutcome executeOnNode(Query query, ClientKind kind) {
    QueryClient client =
        switch (kind) {
          case JDBC -> jdbcClient;
          case PSQL -> psqlClient;
          case HTTP -> httpClient;
        };
    return client.executeQuery(query.sql());
  }

  @Override
  public void close() throws SQLException {
    try (reference;
        httpClient) {
      jdbcClient.close();
    }
  }
}
