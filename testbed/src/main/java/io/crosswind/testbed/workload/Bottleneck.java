package io.crosswind.testbed.workload;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A resource of the cluster, with a query whose throughput that resource limits. */
public enum Bottleneck {
  /** The CPU of a source. No two of these statements can share a scan. */
  SOURCE(
      """
      SELECT count(*), sum(length(md5(note))) FROM orders
      WHERE id BETWEEN ${offset} AND ${offset} + 150000\
      """),

  /** The links between nodes. */
  LINK(Bottleneck.TRANSFER_SQL),

  /** The link from a source to its gateway, with all nodes in one region. */
  SOURCE_LINK(Bottleneck.TRANSFER_SQL),

  /** The nodes' cores, in a join without an equality whose inputs are small. */
  NODE_CPU(
      """
      SELECT count(*), sum(s.weight) FROM orders o JOIN shipments s ON (o.id + s.id) % 97 = 1
      WHERE o.id BETWEEN ${offset} AND ${offset} + 4000 AND s.id <= 4000\
      """),

  /** The nodes' heaps, in a window over 600,000 joined rows of text. */
  HEAP(
      """
      SELECT sum(position), max(previous) FROM (
        SELECT rank() OVER w AS position, lag(o.note) OVER w AS previous
        FROM orders o JOIN shipments s ON s.lane = o.lane
        WHERE o.id BETWEEN ${offset} AND ${offset} + 10000 AND s.id <= 6000
        WINDOW w AS (ORDER BY s.tracking, o.id)) ranked\
      """),

  /** The nodes' private PostgreSQL, in functions that the Java engine lacks. */
  PRIVATE_POSTGRES(
      """
      SELECT max(md5(initcap(o.note || s.tracking) || to_char(o.lane + s.weight, 'RN')))
      FROM orders o JOIN shipments s ON s.lane = o.lane
      WHERE o.id BETWEEN ${offset} AND ${offset} + 3000 AND s.id <= 3000\
      """);

  /** Either input is about 300 kB of incompressible text, and must cross the link. */
  private static final String TRANSFER_SQL =
      """
      SELECT count(*), max(o.note || s.tracking)
      FROM orders o JOIN shipments s ON s.id = o.id
      WHERE o.id BETWEEN ${offset} AND ${offset} + 8000\
      """;

  private static final int ORDER_COUNT = 300_000;
  private static final int LANE_COUNT = 100;

  private final String sqlPattern;

  Bottleneck(String sqlPattern) {
    this.sqlPattern = sqlPattern;
  }

  public Query createQuery(RandomGenerator random) {
    return new QueryTemplate(
            name(),
            1,
            sqlPattern,
            generator -> Map.of("offset", generator.nextInt(ORDER_COUNT / 2)))
        .createQuery(random);
  }

  /** Returns the tables of all queries: shipments in the first region, orders in the last. */
  public static Workload createWorkload(List<String> regions) {
    Table orders =
        Table.createInSource(
            new Table.Definition("orders", "id integer, lane integer, note text", "id", List.of()),
            "orders",
            Table.Rows.generateForIds(
                ORDER_COUNT, (id, sink) -> sink.addRow(0, id, id % LANE_COUNT, formatHash(id))));
    Table shipments =
        Table.createInSource(
            new Table.Definition(
                "shipments",
                "id integer, lane integer, weight integer, tracking text",
                "id",
                List.of()),
            "shipments",
            Table.Rows.generateForIds(
                ORDER_COUNT,
                (id, sink) ->
                    sink.addRow(0, id, id % LANE_COUNT, id * 13 % 3000, formatHash(-id))));
    return new Workload(
        "bottlenecks",
        List.of(
            new Workload.Source("shipments", regions.getFirst()),
            new Workload.Source("orders", regions.getLast())),
        List.of(orders, shipments),
        List.of());
  }

  private static String formatHash(int value) {
    return Hashing.murmur3_128().hashInt(value).toString();
  }
}
