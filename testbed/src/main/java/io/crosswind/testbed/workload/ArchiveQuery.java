package io.crosswind.testbed.workload;

import static io.crosswind.testbed.workload.ArchiveWorkload.DAY_COUNT;
import static io.crosswind.testbed.workload.ArchiveWorkload.MAX_AMOUNT;
import static io.crosswind.testbed.workload.ArchiveWorkload.computeAmount;
import static io.crosswind.testbed.workload.ArchiveWorkload.computePaid;
import static io.crosswind.testbed.workload.ArchiveWorkload.computeSegment;
import static io.crosswind.testbed.workload.ArchiveWorkload.isInvoiced;
import static io.crosswind.testbed.workload.ArchiveWorkload.isRelabeled;
import static io.crosswind.testbed.workload.ArchiveWorkload.toDate;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingLong;

import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A query over an {@link ArchiveWorkload}, stated twice: as SQL, and as functions of an order's ID.
 * It returns a key, a row count and a sum for each group.
 */
public record ArchiveQuery(
    Query query,
    int orderCount,
    IntPredicate filter,
    IntUnaryOperator key,
    IntUnaryOperator value) {
  private static final String WITH_SHIPMENTS = " JOIN shipments s ON s.order_id = o.id";
  private static final String WITH_INVOICES = " JOIN invoices i ON i.order_id = o.id";
  private static final String WITH_CUSTOMERS = " JOIN customers c ON c.id = o.customer_id";

  /** Returns one query of each template, from the cheapest to the most expensive. */
  public static List<ArchiveQuery> drawQueries(ArchiveWorkload data, RandomGenerator random) {
    int orderCount = data.orderCount;
    int orderId = 1 + random.nextInt(orderCount);
    int customerId = data.computeCustomerId(1 + random.nextInt(orderCount));
    int day = random.nextInt(DAY_COUNT);
    int monthStart = random.nextInt(DAY_COUNT - 30);
    int minAmount = MAX_AMOUNT - random.nextInt(50, 150);
    int maxAmount = random.nextInt(MAX_AMOUNT / 2, MAX_AMOUNT);
    int maxOrderId = (int) (orderCount * random.nextDouble(0.3, 0.33));
    return List.of(
        new ArchiveQuery(
            formatQuery(
                "order_lookup",
                "c.segment",
                "s.weight",
                WITH_SHIPMENTS + WITH_CUSTOMERS + " WHERE o.id = " + orderId),
            orderCount,
            id -> id == orderId,
            id -> computeSegment(data.computeCustomerId(id)),
            ArchiveWorkload::computeWeight),
        new ArchiveQuery(
            formatQuery(
                "customer_history",
                "s.carrier",
                "i.paid",
                WITH_SHIPMENTS + WITH_INVOICES + " WHERE o.customer_id = " + customerId),
            orderCount,
            id -> data.computeCustomerId(id) == customerId && isInvoiced(id),
            ArchiveWorkload::computeCarrier,
            ArchiveWorkload::computePaid),
        new ArchiveQuery(
            formatQuery(
                "day_by_carrier",
                "s.carrier",
                "o.amount",
                WITH_SHIPMENTS + " WHERE o.order_date = '%s'".formatted(toDate(day))),
            orderCount,
            id -> data.computeDay(id) == day,
            ArchiveWorkload::computeCarrier,
            ArchiveWorkload::computeAmount),
        new ArchiveQuery(
            formatQuery(
                "month_balance",
                "o.channel",
                "o.amount - i.paid",
                WITH_INVOICES
                    + " WHERE o.order_date BETWEEN '%s' AND '%s'"
                        .formatted(toDate(monthStart), toDate(monthStart + 29))),
            orderCount,
            id ->
                data.computeDay(id) >= monthStart
                    && data.computeDay(id) <= monthStart + 29
                    && isInvoiced(id),
            ArchiveWorkload::computeChannel,
            id -> computeAmount(id) - computePaid(id)),
        new ArchiveQuery(
            formatQuery(
                "unindexed_filter",
                "s.carrier",
                "i.paid",
                WITH_SHIPMENTS + WITH_INVOICES + " WHERE o.amount >= " + minAmount),
            orderCount,
            id -> computeAmount(id) >= minAmount && isInvoiced(id),
            ArchiveWorkload::computeCarrier,
            ArchiveWorkload::computePaid),
        new ArchiveQuery(
            formatQuery(
                "segment_revenue",
                "c.segment",
                "o.amount",
                WITH_CUSTOMERS + " WHERE o.amount <= " + maxAmount),
            orderCount,
            id -> computeAmount(id) <= maxAmount,
            id -> computeSegment(data.computeCustomerId(id)),
            ArchiveWorkload::computeAmount),
        new ArchiveQuery(
            formatQuery("carrier_revenue", "s.carrier", "o.amount", WITH_SHIPMENTS),
            orderCount,
            _ -> true,
            ArchiveWorkload::computeCarrier,
            ArchiveWorkload::computeAmount),
        new ArchiveQuery(
            formatQuery(
                "wide_key_join",
                "s.carrier",
                "o.amount",
                " JOIN shipments s ON s.note = o.note WHERE o.id <= %1$d AND s.order_id <= %1$d"
                    .formatted(maxOrderId)),
            orderCount,
            id -> id <= maxOrderId && !isRelabeled(id),
            ArchiveWorkload::computeCarrier,
            ArchiveWorkload::computeAmount),
        new ArchiveQuery(
            formatQuery(
                "full_join",
                "o.channel",
                "s.weight",
                " JOIN shipments s ON s.tracking_code = o.tracking_code"),
            orderCount,
            id -> !isRelabeled(id),
            ArchiveWorkload::computeChannel,
            ArchiveWorkload::computeWeight));
  }

  /** Returns the answer in PostgreSQL's text format, by one pass over all order IDs. */
  public List<List<String>> computeRows() {
    return IntStream.rangeClosed(1, orderCount)
        .parallel()
        .filter(filter)
        .boxed()
        .collect(groupingBy(key::applyAsInt, TreeMap::new, summarizingLong(value::applyAsInt)))
        .entrySet()
        .stream()
        .map(group ->
            List.of(
                group.getKey().toString(),
                Long.toString(group.getValue().getCount()),
                Long.toString(group.getValue().getSum())))
        .toList();
  }

  private static Query formatQuery(String name, String keySql, String valueSql, String clauses) {
    return new Query(
        name,
        "SELECT %s, count(*), sum(%s) FROM orders o%s GROUP BY 1 ORDER BY 1"
            .formatted(keySql, valueSql, clauses));
  }
}
