package io.crosswind.testbed.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.testbed.deployment.Deployment;
import io.crosswind.testbed.deployment.WorkloadKind;
import io.crosswind.testbed.fleet.Fleet;
import io.crosswind.testbed.fleet.FleetSpec;
import io.crosswind.testbed.fleet.Layout;
import io.crosswind.testbed.verification.Verifier.ClientKind;
import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.Workload;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs real nodes against real sources, and every template through JDBC, psql and HTTP. */
@Tag("slow")
class VerifierTest {
  private static final List<ClientKind> ALL_CLIENTS = List.of(ClientKind.values());
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @ParameterizedTest
  @CsvSource({"FREIGHT, 10, REGIONAL", "TPCH, 5, CENTRAL"})
  void returnsTheReferenceAnswerToEveryTemplate(WorkloadKind kind, int sourceCount, Layout layout)
      throws Exception {
    Workload workload = kind.createWorkload(sourceCount, 0.01);
    FleetSpec spec = FleetSpec.builder(Deployment.listSourceSpecs(workload, false)).build();
    try (Deployment deployment = Deployment.start(workload, spec)) {
      Fleet fleet = deployment.fleet();
      fleet.startCluster(deployment.createClusterSpec(layout));
      List<Query> queries = workload.createOneQueryPerTemplate(1);
      assertThat(Verifier.findDifferences(fleet, queries, ALL_CLIENTS, TIMEOUT)).isEmpty();

      // Each client must report a reference that no longer equals the sources.
      fleet.getReference().executeSql("DELETE FROM orders");
      var countQuery = new Query("order_count", "SELECT count(*) FROM orders");
      assertThat(Verifier.findDifferences(fleet, List.of(countQuery), ALL_CLIENTS, TIMEOUT))
          .extracting(Verifier.Difference::client)
          .containsExactlyInAnyOrderElementsOf(ALL_CLIENTS);
    }
  }
}
