package io.crosswind.server.sql.parameter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosswind.planner.cost.AssumedConditions;
import io.crosswind.planner.cost.ClusterState;
import io.crosswind.planner.cost.LinkState;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.plan.Site;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AssumedConditionsParserTest {
  @Test
  void appliesEachEntryFromItsTimeOn() {
    AssumedConditions conditions =
        AssumedConditionsParser.parseConditions(
            """
            {"servers": [{"after_ms": 0, "name": "s", "slowdown": 4}],
             "links": [{"after_ms": 500, "from_region": "eu", "to_region": "us", "rtt_ms": 90, "mbit_s": 8, "loss": 0}]}\
            """);
    LoadState idle = LoadState.of(1, 4, 1);
    ClusterState measured =
        ClusterState.builder()
            .addNode("eu-1", "eu", idle)
            .addNode("us-1", "us", idle)
            .addSymmetricLink("eu-1", "us-1", LinkState.of(0.08, 1e7))
            .addServer(new Site.Server("s", "s", "eu-1", 0), "eu", idle, LinkState.of(0.002, 1e9))
            .build();

    ClusterState early = conditions.applyTo(measured, 0.4);
    ClusterState late = conditions.applyTo(measured, 0.6);

    assertThat(early.servers().values())
        .allMatch(server -> server.load().computeSlowdown(1) == 4)
        .hasSize(1);
    assertThat(early.links()).isEqualTo(measured.links());
    assertThat(late.getLink("eu-1", "us-1").bytesPerSecond()).isEqualTo(1e6);
    assertThat(late.getLink("us-1", "eu-1").bytesPerSecond()).isEqualTo(1e7);
    assertThat(conditions.countChanges(0.6)).isGreaterThan(conditions.countChanges(0.4));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          null | a JSON object
          {"servers": []} | links
          {"servers": [null], "links": []} | null
          {"servers": [], "links": [], "nodes": []} | nodes
          {"servers": [{"after_ms": 0, "name": "s", "slowdown": 0}], "links": []} | slowdown must be
          """)
  void namesTheProblemOfAnInvalidValue(String text, String expectedProblem) {
    assertThatThrownBy(() -> AssumedConditionsParser.parseConditions(text))
        .isInstanceOf(QueryException.class)
        .hasMessageContainingAll("crosswind.assumed_conditions", expectedProblem);
  }
}
