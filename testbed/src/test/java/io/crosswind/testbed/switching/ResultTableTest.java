package io.crosswind.testbed.switching;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ResultTableTest {
  @Test
  void failedCaseIsMissedAlthoughItsOracleFailed() {
    List<Run> failed = List.of(new Run(12, false, 0, 0, 0, 0));

    assertThat(ResultTable.formatRow("cut", Map.of("ADAPTIVE", failed, ResultTable.KNOWN, failed)))
        .endsWith("missed", "missed");
  }

  @Test
  void judgesAgainstTheOracleAndAgainstKnownConditions() {
    Map<String, List<Run>> runs =
        Maps.transformValues(
            Map.of("ADAPTIVE", 10, ResultTable.RESTARTED, 9, ResultTable.KNOWN, 5),
            seconds -> List.of(new Run(seconds, true, 0, 0, 0, 0)));

    assertThat(ResultTable.formatRow("slowdown", runs)).endsWith("met", "missed");
  }

  @Test
  void finishedCaseIsNotJudgedAgainstAnUnfinishedRun() {
    Map<String, List<Run>> runs =
        Map.of(
            "ADAPTIVE",
            List.of(new Run(12, true, 0, 0, 0, 0)),
            ResultTable.KNOWN,
            List.of(new Run(60, false, 0, 0, 0, 0)));

    assertThat(ResultTable.formatRow("cut", runs)).endsWith("unknown", "unknown");
  }

  @Test
  void sumsGainsAndCountsLossesAgainstStaticPlans() {
    var table = new ResultTable();
    table.addRun("won", "ADAPTIVE", new Run(2, true, 1, 0, 0, 0));
    table.addRun("won", "STATIC", new Run(9, true, 0, 0, 0, 0));
    table.addRun("lost", "ADAPTIVE", new Run(3, true, 1, 0, 0, 0));
    table.addRun("lost", "STATIC", new Run(1, true, 0, 0, 0, 0));

    assertThat(table.formatGains().getFirst()).endsWith("gains 4.50x");
    assertThat(table.formatGains().getLast())
        .startsWith("50% of the static plans' total time; 1 of 2 cases");
  }
}
