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
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs queries on a fleet's cluster and on its reference, and lists the differences. */
public final class Verifier {
  /** The ways in which users submit queries. */
  public enum ClientKind {
    JDBC,
    PSQL,
    HTTP
  }

  /** A query whose outcome through {@code client} is not equivalent to the reference's. */
  public record Difference(Query query, ClientKind client, String description) {}

  private Verifier() {}

  /** Runs each query through all {@code clients} at once, on the cluster's first node. */
  public static List<Difference> findDifferences(
      Fleet fleet, List<Query> queries, List<ClientKind> clients, Duration timeout)
      throws SQLException {
    CrosswindNode node = fleet.getNodes().getFirst();
    Queue<Difference> differences = new ConcurrentLinkedQueue<>();
    try (var reference = new JdbcClient(fleet.getReference()::openAdminConnection, 1, timeout);
        var jdbcClient = new JdbcClient(node::openConnection, 1, timeout);
        var httpClient = new HttpQueryClient(node.getHttpUri(), timeout)) {
      for (Query query : queries) {
        QueryOutcome expected = reference.executeQuery(query.sql());
        Parallel.runForEach(
            clients,
            kind -> {
              QueryClient client =
                  switch (kind) {
                    case JDBC -> jdbcClient;
                    case PSQL -> new PsqlClient(node.getSqlUrl(), timeout);
                    case HTTP -> httpClient;
                  };
              AnswerComparator.EXACT
                  .findDifference(query.sql(), expected, client.executeQuery(query.sql()))
                  .ifPresent(text -> differences.add(new Difference(query, kind, text)));
            });
      }
    }
    return differences.stream()
        .sorted(Comparator.comparing(difference -> difference.query().templateName()))
        .toList();
  }
}
