package io.crosswind.testbed.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;

/**
 * Five sources of equal size, for data that is too large for a reference. Every value is a function
 * of an order's ID, so {@link ArchiveQuery} computes answers without a database.
 */
public final class ArchiveWorkload {
  static final int DAY_COUNT = 1_000;
  static final int MAX_AMOUNT = 1_000_000;
  private static final int SOURCE_COUNT = 5;
  private static final int HEAP_BYTES_PER_ROW = 409;
  private static final int ORDERS_PER_CUSTOMER = 100;
  private static final LocalDate FIRST_DAY = LocalDate.of(2020, 1, 1);
  private static final String NOTE_SUFFIX = " handle with care;".repeat(17);

  final int orderCount;
  final int customerCount;

  /** Each source's table has {@code gigabytesPerSource} without its indexes. */
  public ArchiveWorkload(double gigabytesPerSource) {
    double count = 2 * gigabytesPerSource * 1e9 / HEAP_BYTES_PER_ROW;
    checkArgument(
        count >= DAY_COUNT && count <= 2e9,
        "the scale must be from 0.001 to 400 GB, got %s",
        gigabytesPerSource);
    orderCount = (int) count;
    customerCount = orderCount / ORDERS_PER_CUSTOMER;
  }

  public int getOrderCount() {
    return orderCount;
  }

  /** The workload has no templates: its queries are those of {@link ArchiveQuery}. */
  public Workload createWorkload(List<String> regions) {
    List<Workload.Source> sources = Workload.Source.listNumbered("archive", regions, SOURCE_COUNT);
    Table orders =
        Table.createInSources(
            new Table.Definition(
                "orders",
                "id integer, customer_id integer, order_date date, amount integer, channel integer,"
                    + " tracking_code text, note text",
                "id",
                List.of("customer_id", "order_date")),
            Workload.Source.selectNames(sources, 0, 2),
            Table.Rows.generateForIds(
                orderCount,
                (id, sink) ->
                    sink.addRow(
                        id % 2,
                        id,
                        computeCustomerId(id),
                        toDate(computeDay(id)),
                        computeAmount(id),
                        computeChannel(id),
                        formatCode(id),
                        formatCode(id).substring(24) + id + NOTE_SUFFIX)));
    Table shipments =
        Table.createInSources(
            new Table.Definition(
                "shipments",
                "order_id integer, carrier integer, weight integer, tracking_code text, note text",
                "order_id",
                List.of()),
            Workload.Source.selectNames(sources, 2, 2),
            Table.Rows.generateForIds(
                orderCount,
                (id, sink) -> {
                  int labelId = isRelabeled(id) ? -id : id;
                  String code = formatCode(labelId);
                  sink.addRow(
                      drawValue(id, 1, 2),
                      id,
                      computeCarrier(id),
                      computeWeight(id),
                      code,
                      code.substring(24) + labelId + NOTE_SUFFIX);
                }));
    String billingSource = sources.getLast().name();
    Table invoices =
        Table.createInSource(
            new Table.Definition(
                "invoices",
                "order_id integer, paid integer, reference text, note text",
                "order_id",
                List.of()),
            billingSource,
            Table.Rows.generateForIds(
                orderCount,
                (id, sink) -> {
                  if (isInvoiced(id)) {
                    sink.addRow(
                        0,
                        id,
                        computePaid(id),
                        formatCode(id),
                        "invoice number " + id + NOTE_SUFFIX);
                  }
                }));
    Table customers =
        Table.createInSource(
            new Table.Definition("customers", "id integer, segment integer", "id", List.of()),
            billingSource,
            Table.Rows.generateForIds(
                customerCount, (id, sink) -> sink.addRow(0, id, computeSegment(id))));
    return new Workload(
        "archive", sources, List.of(orders, shipments, invoices, customers), List.of());
  }

  /** Skewed: the first 1% of the customers have 10% of the orders. */
  int computeCustomerId(int orderId) {
    double fraction = drawValue(orderId, 2, 1 << 30) / (double) (1 << 30);
    return 1 + (int) (fraction * fraction * customerCount);
  }

  int computeDay(int orderId) {
    return (int) ((orderId - 1L) * DAY_COUNT / orderCount);
  }

  static LocalDate toDate(int day) {
    return FIRST_DAY.plusDays(day);
  }

  static int computeAmount(int orderId) {
    return drawValue(orderId, 3, MAX_AMOUNT);
  }

  static int computeChannel(int orderId) {
    return drawValue(orderId, 4, 4);
  }

  static int computeCarrier(int orderId) {
    return drawValue(orderId, 5, 12);
  }

  static int computeWeight(int orderId) {
    return drawValue(orderId, 6, 2_000);
  }

  static int computePaid(int orderId) {
    return drawValue(orderId, 7, MAX_AMOUNT);
  }

  static int computeSegment(int customerId) {
    return drawValue(customerId, 8, 8);
  }

  static boolean isInvoiced(int orderId) {
    return drawValue(orderId, 9, 2) == 0;
  }

  /** Returns whether the shipment's tracking code and note match those of no order. */
  static boolean isRelabeled(int orderId) {
    return drawValue(orderId, 10, 20) == 0;
  }

  /** Returns 32 hexadecimal digits, which differ for different IDs. */
  private static String formatCode(int id) {
    return HexFormat.of().toHexDigits(mixBits(id, 11))
        + HexFormat.of().toHexDigits(mixBits(id, 12));
  }

  private static int drawValue(int id, int salt, int bound) {
    return (int) (((mixBits(id, salt) >>> 32) * bound) >>> 32);
  }

  /** The finalizer of SplitMix64, which is a bijection. */
  private static long mixBits(int id, int salt) {
    long bits = id + salt * 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
