package io.crosswind.testbed.switching;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatementLogTest {
  private static final String FIRST = "(\"e\".\"ctid\" < '(90,0)'::tid)";
  private static final String MIDDLE =
      "((\"e\".\"ctid\" >= '(90,0)'::tid) AND (\"e\".\"ctid\" < '(180,0)'::tid))";
  private static final String LAST = "(\"e\".\"ctid\" >= '(180,0)'::tid)";

  @Test
  void countsEachRangeOfCompletedStatementsOnly() {
    String log =
        String.join(
            "\n",
            "[1] LOG:  duration: 3.1 ms  bind <unnamed>/stage: SELECT 1 WHERE " + FIRST,
            "[1] LOG:  duration: 90.2 ms  execute <unnamed>/stage: SELECT 1 WHERE " + FIRST,
            "[2] LOG:  duration: 95.0 ms  execute <unnamed>/stage: SELECT 1\n\tWHERE " + MIDDLE,
            "[3] ERROR:  canceling statement due to user request",
            "[3] STATEMENT:  SELECT 1 WHERE " + LAST,
            "[1] LOG:  duration: 4.0 ms  execute s: SELECT 1 WHERE %s OR %s"
                .formatted(MIDDLE, LAST));
    var chunks = StatementLog.findCompletedChunks(log);
    assertThat(chunks.entrySet())
        .extracting(entry -> entry.getCount())
        .containsExactlyInAnyOrder(1, 2, 1);
  }
}
