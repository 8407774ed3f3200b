package io.crosswind.testbed.analyst;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.testbed.client.AnswerComparator;
import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.Workload;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class AnalystWorkloadTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int SEED_COUNT = Integer.getInteger("seeds", 4);

  @ParameterizedTest
  @EnumSource(names = {"LOGISTICS", "MANUFACTURING", "HEALTHCARE"})
  void generatesValidQueriesWhoseAnswersDoNotDependOnThePlan(WorkloadKind kind) throws Exception {
    Workload workload = kind.createWorkload(20, 0.002);
    try (Deployment deployment = Deployment.startReference(workload, null);
        var client =
            new JdbcClient(deployment.fleet().getReference()::openAdminConnection, 1, TIMEOUT);
        var otherClient = new JdbcClient(() -> connectWithoutHashing(deployment), 1, TIMEOUT)) {
      List<Query> queries =
          LongStream.range(0, SEED_COUNT)
              .boxed()
              .flatMap(seed -> workload.createOneQueryPerTemplate(seed).stream())
              .toList();
      int emptyCount = 0;
      for (Query query : queries) {
        QueryOutcome outcome = client.executeQuery(query.sql());
        assertThat(outcome).as(query.sql()).isInstanceOf(QueryOutcome.Succeeded.class);
        assertThat(
                AnswerComparator.EXACT.findDifference(
                    query.sql(), outcome, otherClient.executeQuery(query.sql())))
            .as(query.sql())
            .isEmpty();
        emptyCount += ((QueryOutcome.Succeeded) outcome).answer().rows().isEmpty() ? 1 : 0;
      }
      assertThat(emptyCount).isLessThan(queries.size() / 4);
    }
  }

  @Test
  void drawsTheClassesInTheirProportions() {
    Workload workload = WorkloadKind.LOGISTICS.createWorkload(20, 1);
    var random = new SplittableRandom(1);
    List<String> names =
        Stream.generate(() -> workload.drawQuery(random).templateName()).limit(5_000).toList();
    assertThat(names).filteredOn(name -> name.startsWith("lookup.")).hasSizeBetween(3_400, 3_600);
    assertThat(names).filteredOn(name -> name.startsWith("whole_table.")).hasSizeBetween(30, 70);
  }

  private static Connection connectWithoutHashing(Deployment deployment) throws SQLException {
    Connection connection = deployment.fleet().getReference().openAdminConnection();
    try (var statement = connection.createStatement()) {
      statement.execute("SET enable_hashjoin = off; SET enable_hashagg = off; SET jit = off");
    }
    return connection;
  }
}
