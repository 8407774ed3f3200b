package io.crosswind.testbed.workload;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * One dashboard with different constants, whose bottleneck is the CPU of one source. The other
 * source is almost idle.
 */
public final class DashboardWorkload {
  public static final String NAME = "dashboard";

  /** The source that every dashboard query scans. */
  public static final String BUSY_SOURCE = "sales";

  /** A lookup that does not touch {@link #BUSY_SOURCE}. */
  public static final String OTHER_SOURCE_SQL = "SELECT name FROM stores WHERE id = 7";

  /** A lookup at {@link #BUSY_SOURCE}. */
  public static final String BUSY_SOURCE_LOOKUP_SQL = "SELECT amount FROM receipts WHERE id = 7";

  /** Runs for hours at {@link #BUSY_SOURCE}, and returns nothing meanwhile. */
  public static final String SOURCE_CROSS_JOIN_SQL =
      "SELECT count(*) FROM receipts a, receipts b WHERE a.amount * b.day % 97 = 1";

  /** Runs for hours on a node, and returns rows all the time. */
  public static final String NODE_CROSS_JOIN_SQL = "SELECT * FROM receipts, stores a, stores b";

  /** Returns more rows than socket buffers hold. */
  public static final String EXPORT_SQL = "SELECT *, repeat(note, 4) FROM receipts";

  private static final int RECEIPTS_PER_SCALE = 2_000_000;
  private static final int STORE_COUNT = 2_000;
  private static final int DISTRICT_COUNT = 100;
  private static final int DAY_COUNT = 365;

  private DashboardWorkload() {}

  /** Places the busy source in the third of {@code regions}, and the other in the first. */
  public static Workload createWorkload(List<String> regions, double scale) {
    Table stores =
        Table.createInSource(
            new Table.Definition(
                "stores", "id integer, district integer, name text", "id", List.of()),
            "directory",
            Table.Rows.generateForIds(
                STORE_COUNT, (id, sink) -> sink.addRow(0, id, id % DISTRICT_COUNT, "store " + id)));
    Table receipts =
        Table.createInSource(
            new Table.Definition(
                "receipts",
                "id integer, store_id integer, day integer, amount integer, note text",
                "id",
                List.of()),
            BUSY_SOURCE,
            Table.Rows.generateForIds(
                (int) (scale * RECEIPTS_PER_SCALE),
                (id, sink) ->
                    sink.addRow(
                        0,
                        id,
                        1 + id * 7919L % STORE_COUNT,
                        id % DAY_COUNT,
                        1 + id * 31L % 1009,
                        "receipt number " + id)));
    return new Workload(
        NAME,
        List.of(
            new Workload.Source("directory", regions.getFirst()),
            new Workload.Source(BUSY_SOURCE, regions.get(2))),
        List.of(stores, receipts),
        List.of(
            new QueryTemplate(
                "store_revenue",
                1,
                """
                SELECT day / 30 AS month, count(*), sum(amount) FROM receipts
                WHERE store_id = ${store} AND day >= ${day} GROUP BY 1 ORDER BY 1\
                """,
                DashboardWorkload::drawParameters),
            new QueryTemplate(
                "district_revenue",
                1,
                """
                SELECT s.name, sum(r.amount) FROM receipts r JOIN stores s ON s.id = r.store_id
                WHERE s.district = ${district} AND r.day >= ${day} GROUP BY 1 ORDER BY 1\
                """,
                DashboardWorkload::drawParameters)));
  }

  private static Map<String, Object> drawParameters(RandomGenerator random) {
    return Map.of(
        "store", 1 + random.nextInt(STORE_COUNT),
        "district", random.nextInt(DISTRICT_COUNT),
        "day", random.nextInt(DAY_COUNT / 4));
  }
}
