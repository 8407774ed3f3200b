package io.crosswind.testbed.switching;

import com.google.common.hash.Hashing;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.LinkConditions;
import io.crosswind.testbed.wan.Topology;
import io.crosswind.testbed.workload.Table;
import io.crosswind.testbed.workload.Workload;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Three tables in three regions, and one query for each kind of wrong guess. */
final class LedgerWorkload {
  static final String LEDGER = "ledger";
  static final String LEDGER_REGION = "eu";
  static final String ARCHIVE_REGION = "us-west";
  static final String REPLICA_REGION = "sa";
  private static final int EVENT_COUNT = 2_400_000;
  private static final int ACCOUNT_COUNT = 200_000;

  /** The rows whose tokens cross a link of 100 Mbit/s in about a second. */
  private static final int TRANSFER_ROWS_PER_SECOND = 300_000;

  private LedgerWorkload() {}

  /** Returns a query that is bound by the ledger's CPU, for about {@code length} seconds. */
  static QueryRunner.Query createScanQuery(int length) {
    String template =
        """
        SELECT e.id, a.tier FROM events e JOIN accounts a ON a.id = e.account_id
        WHERE length(repeat(e.token, %1$d)) / %1$d + e.amount = 39\
        """;
    return new QueryRunner.Query(template.formatted(4 * length - 3), template.formatted(1));
  }

  /** Returns a query that moves random tokens between regions, for about {@code length} seconds. */
  static QueryRunner.Query createTransferQuery(int length) {
    return new QueryRunner.Query(
        """
        SELECT count(*) FROM events e JOIN receipts r ON r.token = e.token
        WHERE e.id <= %1$d AND r.event_id <= %1$d\
        """
            .formatted(Math.min(EVENT_COUNT, TRANSFER_ROWS_PER_SECOND * length)));
  }

  /** Returns links that are slow enough for the transfer query to take {@code length} seconds. */
  static Topology createTopology(int length) {
    Topology topology = Topology.createFiveRegions();
    double bandwidthRatio = Math.min(1, 0.6 * EVENT_COUNT / TRANSFER_ROWS_PER_SECOND / length);
    Map<Link, LinkConditions> links = new LinkedHashMap<>(topology.links());
    links.replaceAll((link, normal) ->
        link.crossesRegions()
            ? normal.withMegabitsPerSecond(normal.megabitsPerSecond() * bandwidthRatio)
            : normal);
    return new Topology(topology.regions(), links);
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
