package io.crosswind.testbed.switching;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A query whose row estimate is wrong until the work model has seen its shape. */
enum WrongEstimate {
  /** Four equal columns make the filter 125 times less selective than statistics imply. */
  ROWS_UNDERESTIMATED(
      """
      SELECT count(*), sum(e.amount) FROM accounts a JOIN events e ON e.account_id = a.id
      WHERE a.tier = 1 AND a.size = 1 AND a.risk = 1 AND a.plan = 1 %1$s %3$s\
      """),

  /** Statistics assume that a third of the accounts pass the filter; 20 do. */
  ROWS_OVERESTIMATED(
      """
      SELECT a.tier, count(DISTINCT e.token) FROM accounts a JOIN events e ON e.account_id = a.id
      WHERE a.id %% 10000 > 9998 %1$s %3$s GROUP BY a.tier\
      """),

  /** The 20 keys arrive during a long scan, whose remaining chunks should become lookups. */
  FEW_KEYS_ARRIVE_LATE(
      """
      SELECT e.id, a.tier FROM events e JOIN (
        SELECT a.id, a.tier FROM accounts a
        WHERE (a.id %% 10000 + length(md5(repeat(a.name, 320))) - 32) / %2$d <> 0 %1$s
        LIMIT 200000) a ON e.account_id = a.id
      WHERE length(repeat(e.token, 20)) + e.amount < 645 %3$s\
      """),

  /** No account passes the filter, so the long scan beside it should be cancelled. */
  EMPTY_INPUT(
      """
      SELECT e.id, a.tier FROM events e JOIN (
        SELECT a.id, a.tier FROM accounts a WHERE a.id %% 10000 / (%2$d + 1) <> 0 %1$s
        LIMIT 200000) a ON e.account_id = a.id
      WHERE length(repeat(e.token, 20)) + e.amount < 645 %3$s\
      """),

  /** Account 1 has a tenth of all events, and its name does not show that. */
  HOT_KEY(
      """
      SELECT count(*), sum(r.amount) FROM accounts a JOIN events e ON e.account_id = a.id
      JOIN receipts r ON r.event_id = e.id WHERE a.name = 'account 1' %1$s %3$s\
      """);

  private final String template;

  WrongEstimate(String template) {
    this.template = template;
  }

  /**
   * Each {@code shapeIndex} from 1 on gives the same answer, and a filter on accounts that the work
   * model has not seen. Index 0 is the warm-up, in which the late and the empty input have rows. A
   * {@code length} above 1 adds a filter that passes every event, and takes about as many seconds
   * for all of them.
   */
  String formatSql(int shapeIndex, int length) {
    return template.formatted(
        IntStream.rangeClosed(1, shapeIndex)
            .mapToObj(index -> "AND a.risk > -%d ".formatted(index))
            .collect(Collectors.joining()),
        shapeIndex == 0 ? 1 : 9999,
        length == 1 ? "" : "AND length(repeat(e.token, %d)) IS NOT NULL".formatted(4 * length));
  }
}
