package io.crosswind.testbed.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.crosswind.testbed.wan.Topology;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CriticalPathAnalyzerTest {
  private static final String STAGE =
      """
      {"id": %d, "site": "%s", "node": "%s", "inputs": %s, "state": "finished",
       "is_in_final_plan": true, "start_ms": %d, "source_ms": %d, "network_ms": %d}
      """;

  @Test
  void attributesTheTimeOfTheLastInputOnly() throws IOException {
    var analyzer =
        new CriticalPathAnalyzer(
            Topology.createFiveRegions(),
            Map.of("home", "us-east", "near", "us-east", "gateway", "apac", "far", "apac"));
    String stages =
        String.join(
            ",",
            STAGE.formatted(1, "near", "home", "[]", 10, 200, 2),
            STAGE.formatted(2, "far", "gateway", "[]", 100, 40, 152),
            STAGE.formatted(3, "home", "home", "[1, 2]", 292, 5, 0));
    String report = "{\"node\": \"home\", \"actual_ms\": 300, \"stages\": [%s]}".formatted(stages);
    assertThat(analyzer.analyzeReport(new JsonMapper().readTree(report)))
        .contains(new CriticalPath(182, 60, 40, 18));
  }
}
