package io.crosswind.testbed.switching;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatementLogTest {
  private static final String FIRST = "[1] DETAIL:  parameters: $1 = '(0,0)', $2 = '(90,0)'";
  private static final String LAST =
      "[1] DETAIL:  parameters: $1 = '{1}', $2 = '(90,0)', $3 = '(4294967295,65535)'";

  @Test
  void countsEachRangeOfCompletedStatementsOnly() {
    String log =
        String.join(
            "\n",
            "[1] LOG:  duration: 3.1 ms  bind <unnamed>/stage: SELECT 1",
            FIRST,
            "[1] LOG:  duration: 90.2 ms  execute <unnamed>/stage: SELECT 1",
            FIRST,
            "[1] LOG:  duration: 95.0 ms  execute <unnamed>/stage: SELECT 1\n\tWHERE true",
            LAST,
            "[1] ERROR:  canceling statement due to user request",
            LAST,
            "[1] LOG:  duration: 4.0 ms  execute s: SELECT 1",
            LAST);
    assertThat(StatementLog.findCompletedChunks(log))
        .containsExactlyInAnyOrder("(0,0)", "(90,0)", "(90,0)");
  }
}
