package io.crosswind.testbed.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.testbed.client.JdbcClient;
import io.crosswind.testbed.client.QueryOutcome;
import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.fleet.FleetSpec;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ArchiveQueryTest {
  private static final double SCALE = 0.05;

  @Test
  void computesTheRowsThatPostgresReturns() throws Exception {
    Workload workload = WorkloadKind.ARCHIVE.createWorkload(5, SCALE);
    try (Deployment deployment = Deployment.start(workload, FleetSpec.builder(List.of()).build());
        var reference =
            new JdbcClient(
                deployment.fleet().getReference()::openAdminConnection, 1, Duration.ofMinutes(1))) {
      for (ArchiveQuery query :
          ArchiveQuery.drawQueries(new ArchiveWorkload(SCALE), new SplittableRandom(1))) {
        var outcome = (QueryOutcome.Succeeded) reference.executeQuery(query.query().sql());
        assertThat(outcome.answer().rows())
            .as(query.query().sql())
            .isNotEmpty()
            .isEqualTo(query.computeRows());
      }
    }
  }
}
