package io.crosswind.testbed.switching;

import com.google.common.hash.Hashing;
import io.crosswind.testbed.workload.Table;
import io.crosswind.testbed.workload.Workload;
import java.util.List;

/** Three tables in three regions, and one query for each kind of wrong guess. */
final class LedgerWorkload {
  static final String LEDGER = "ledger";
  static final String LEDGER_REGION = "eu";
  static final String ARCHIVE_REGION = "us-west";
  static final String REPLICA_REGION = "sa";
  private static final int EVENT_COUNT = 2_400_000;
  private static final int ACCOUNT_COUNT = 200_000;

  /** Four equal columns make the filter 100 times less selective than statistics imply. */
  static final String UNDERESTIMATED_SQL =
      """
      SELECT count(*), sum(e.amount) FROM accounts a JOIN events e ON e.account_id = a.id
      WHERE a.tier = 1 AND a.size = 1 AND a.risk = 1 AND a.plan = 1\
      """;

  /** Statistics assume that a third of the accounts pass this filter; 20 do. */
  static final String OVERESTIMATED_SQL =
      """
      SELECT a.tier, count(DISTINCT e.token) FROM accounts a JOIN events e ON e.account_id = a.id
      WHERE a.id % 10000 > 9998 GROUP BY a.tier\
      """;

  /** Account 1 has a tenth of all events, and its name does not show that. */
  static final String HOT_KEY_SQL =
      """
      SELECT count(*), sum(r.amount) FROM accounts a JOIN events e ON e.account_id = a.id
      JOIN receipts r ON r.event_id = e.id WHERE a.name = 'account 1'\
      """;

  private LedgerWorkload() {}

  /** Returns a query that is bound by the ledger's CPU, for about {@code length} seconds. */
  static String formatScanSql(int length) {
    return """
    SELECT a.tier, sum(ascii(md5(repeat(e.token, %d))))
    FROM events e JOIN accounts a ON a.id = e.amount GROUP BY a.tier\
    """
        .formatted(16 * length - 15);
  }

  /**
   * Returns a query that moves random tokens between two regions, for about {@code length} seconds.
   */
  static String formatTransferSql(int length) {
    return """
    SELECT count(*) FROM events e JOIN receipts r ON r.token = e.token
    WHERE e.id <= %1$d AND r.event_id <= %1$d\
    """
        .formatted(Math.min(EVENT_COUNT, 300_000 * length));
  }

  static Workload createWorkload() {
    Table accounts =
        Table.createInSource(
            new Table.Definition(
                "accounts",
                "id integer, name text, tier integer, size integer, risk integer, plan integer",
                "id",
                List.of("name")),
            "crm",
            Table.Rows.generateForIds(
                ACCOUNT_COUNT,
                (id, sink) -> sink.addRow(0, id, "account " + id, id % 5, id % 5, id % 5, id % 5)));
    Table events =
        Table.createInSource(
            new Table.Definition(
                "events",
                "id integer, account_id integer, amount integer, token text, note text",
                "id",
                List.of("account_id")),
            LEDGER,
            Table.Rows.generateForIds(
                EVENT_COUNT,
                (id, sink) ->
                    sink.addRow(
                        0,
                        id,
                        id % 10 == 0 ? 1 : 1 + id * 7919L % ACCOUNT_COUNT,
                        1 + id % 1000,
                        createToken(id),
                        "n".repeat(80))));
    Table receipts =
        Table.createInSource(
            new Table.Definition(
                "receipts", "event_id integer, amount integer, token text", "event_id", List.of()),
            "archive",
            Table.Rows.generateForIds(
                EVENT_COUNT, (id, sink) -> sink.addRow(0, id, id % 100, createToken(id))));
    return new Workload(
        "ledger",
        List.of(
            new Workload.Source("crm", "us-east"),
            new Workload.Source(LEDGER, LEDGER_REGION),
            new Workload.Source("archive", ARCHIVE_REGION)),
        List.of(accounts, events, receipts),
        List.of());
  }

  private static String createToken(int id) {
    return Hashing.murmur3_128().hashInt(id).toString();
  }
}
