package io.crosswind.server.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.request.PlannerOptions;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.server.admission.AdmissionController;
import io.crosswind.server.admission.Reservation;
import io.crosswind.server.catalog.TestNode;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.query.ClientQuery;
import io.crosswind.server.query.QueryRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests the decisions that admission makes without a plan of the query. */
class ArrivalAdmissionTest {
  private static final SessionSettings SETTINGS = SessionSettings.createDefault("UTC");

  private static TestPostgres server;
  private static TestNode node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    server = new TestPostgres(TestNode.openDirectory(directory).resolve("source"));
    for (String source : List.of("a", "b")) {
      server.executeScript("postgres", "CREATE DATABASE " + source);
      server.executeScript(
          source,
          """
          CREATE TABLE orders AS SELECT id, '%s'::text AS region, repeat(md5(id::text), 10) AS note
          FROM generate_series(1, 2000) id; ANALYZE orders\
          """
              .formatted(source));
    }
    node =
        new TestNode(
            directory.resolve("node"),
            server,
            List.of("a", "b"),
            """
            limits: {max_queue_ms: 1000, staleness_defaults: [{user: ana, max_staleness_ms: 3600000}]}
            tables:
              - name: orders
                partition_column: region
                trust_values: true
                partitions: [{source: a, values: [a]}, {source: b, values: [b]}]
            """);
    node.awaitTable("orders");
  }

  @AfterAll
  static void stopNode() {
    node.close();
    server.close();
  }

  @Test
  void refusesACacheHitWhoseDeliveryWouldWaitTooLong() {
    String sql = "SELECT note FROM a.orders";
    TestPostgres.waitUntil(() -> node.query(sql).length() > 600_000);
    AdmissionController admission = getServices().admission();
    List<Reservation> reservations = new ArrayList<>();
    try {
      // This result is half as large, so the hit's wait is twice the limit.
      while (catchThrowable(() -> admission.admitReader("ana", 300_000, false).close()) == null) {
        reservations.add(admission.reserveQuery("bob", createLongPlan(), /* isStored= */ false));
      }

      assertThat(node.query(sql)).startsWith("53000").contains("node \"n0\" is overloaded");
    } finally {
      reservations.forEach(Reservation::close);
    }
    assertThat(node.query(sql)).hasSizeGreaterThan(600_000);
  }

  @Test
  void queriesShareTheirRecentPlansIfTheirConstantsSelectTheSamePartitions() {
    assertThat(computeKey("region = 'a' AND id = 1"))
        .isEqualTo(computeKey("region = 'a' AND id = 2"))
        .isNotEqualTo(computeKey("region = 'b' AND id = 1"));
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"id = 1, true", "region = 'a', true", "region <> 'a', false"})
  void planStandsInForOthersOnlyIfItReadsTheSelectedPartitions(
      String condition, boolean isTypical) {
    QueryRequest request = createRequest(condition);
    Plan plan =
        PlannedQuery.planWhenReachable(
                () -> PlannedQuery.planQuery(request, Instant.now(), getServices()))
            .plan();

    assertThat(PartitionSelection.create(request).explainsPlan(plan)).isEqualTo(isTypical);
  }

  private static long computeKey(String condition) {
    return PartitionSelection.create(createRequest(condition)).extendShape(1);
  }

  private static CoordinatorServices getServices() {
    return node.getCoordinator().getServices();
  }

  private static QueryRequest createRequest(String condition) {
    String sql = "SELECT id FROM orders WHERE " + condition;
    return new QueryRequest(
        new ClientQuery(
            "ana",
            sql,
            List.of(),
            List.of(),
            SETTINGS,
            PlannerOptions.DEFAULT,
            0,
            List.of(),
            System.nanoTime()),
        getServices().localDatabase().analyzeQuery(sql, List.of(), SETTINGS, "ana"),
        List.of());
  }

  private static Plan createLongPlan() {
    Stage stage =
        Stage.create(
            new Site.Node("n0", 0),
            new Operation.LocalSql("SELECT 1"),
            List.of(),
            1,
            new WorkEstimate(0, new WorkEstimate.Work(1, 8, 600), 0.1));
    return new Plan(
        List.of(stage),
        new Input(List.of(stage.id()), Projection.ofAllColumns(1), List.of(), false, List.of()));
  }
}
