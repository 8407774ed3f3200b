package io.crosswind.testbed.workload;

import static io.crosswind.testbed.workload.Distributions.drawBoolean;
import static io.crosswind.testbed.workload.Distributions.drawSkewed;

import io.crosswind.testbed.workload.FreightModel.Order;
import io.crosswind.testbed.workload.FreightModel.Shipment;
import io.crosswind.testbed.workload.FreightPlacement.BranchPartitioning;
import io.crosswind.testbed.workload.Table.RowSink;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates the rows of each freight table, in the column order of {@link FreightSchema}. */
final class FreightRows {
  private static final long INVOICE_ID_OFFSET = 5_000_000_000L;
  private static final List<String> NAME_WORDS =
      List.of(
          "Atlas",
          "Boreal",
          "Cobalt",
          "Delta",
          "Émeraude",
          "Fjord",
          "Granite",
          "Harbor",
          "Ibis",
          "Juniper",
          "Kestrel",
          "Lumen",
          "Müller",
          "Nimbus",
          "O'Hare",
          "Pioneer");

  private final FreightModel model;
  private final FreightPlacement placement;
  private final BranchPartitioning orderPartitioning;
  private final BranchPartitioning shipmentPartitioning;

  FreightRows(FreightModel model, FreightPlacement placement) {
    this.model = model;
    this.placement = placement;
    orderPartitioning = placement.getOrderPartitioning();
    shipmentPartitioning = placement.getShipmentPartitioning();
  }

  /** {@code position} is the customer's 1-based rank by order volume, which determines its tier. */
  void addCustomer(int position, RowSink sink) {
    int customerId = model.getCustomerId(position - 1);
    RandomGenerator random = model.createRandom("customer", customerId);
    double percentile = (double) position / model.customerCount();
    sink.addRow(
        0,
        customerId,
        drawName(random) + " " + customerId,
        drawSkewed(random, FreightModel.SEGMENTS),
        percentile <= 0.01 ? "platinum" : percentile <= 0.1 ? "gold" : "standard",
        getBranch(model.getHomeBranchIndex(customerId)),
        drawBoolean(random, 0.1) ? null : random.nextInt(FreightModel.MANAGER_COUNT) + 1,
        toDecimal((long) (random.nextDouble(1e5, 4e5) / percentile)),
        FreightModel.FIRST_DATE.minusDays(random.nextInt(3_000)),
        drawBoolean(random, 0.05) ? null : random.nextInt(900) + " " + drawName(random) + " Road");
  }

  void addAccountManager(int id, RowSink sink) {
    sink.addRow(0, id, "Manager " + id, "team-" + (id % 12 + 1));
  }

  /** Adds contracts for the busiest lanes of the customer's home branch. */
  void addContracts(int customerId, RowSink sink) {
    RandomGenerator random = model.createRandom("contract", customerId);
    int firstLaneId = model.getHomeBranchIndex(customerId) * FreightModel.LANES_PER_BRANCH + 1;
    for (int offset = random.nextInt(6) - 1; offset >= 0; offset--) {
      LocalDate validFrom = FreightModel.FIRST_DATE.plusDays(random.nextInt(365));
      sink.addRow(
          0,
          customerId,
          firstLaneId + offset,
          toDecimal(random.nextInt(80, 160)),
          validFrom,
          drawBoolean(random, 0.6) ? null : validFrom.plusYears(1));
    }
  }

  void addDepot(int id, RowSink sink) {
    int branchIndex = (id - 1) / FreightModel.DEPOTS_PER_BRANCH;
    sink.addRow(
        0,
        FreightModel.formatDepotCode(id),
        "Port " + drawName(model.createRandom("depot", id)),
        getBranch(branchIndex),
        placement.getBranchRegion(branchIndex));
  }

  void addLane(int id, RowSink sink) {
    RandomGenerator random = model.createRandom("lane", id);
    int transitDays = model.getTransitDays(id);
    sink.addRow(
        0,
        id,
        model.drawDepotCode(random, model.getOriginBranchIndex(id)),
        model.drawDepotCode(random, random.nextInt(model.branches().size())),
        transitDays > 12 ? "sea" : drawSkewed(random, FreightModel.MODES),
        transitDays * random.nextInt(300, 700),
        transitDays);
  }

  void addCarrier(int id, RowSink sink) {
    RandomGenerator random = model.createRandom("carrier", id);
    sink.addRow(
        0,
        id,
        drawName(random) + " Lines " + id,
        drawSkewed(random, FreightModel.MODES),
        drawBoolean(random, 0.05)
            ? null
            : BigDecimal.valueOf(id % 10 == 0 ? random.nextInt(10, 30) : random.nextInt(25, 51), 1),
        drawBoolean(random, 0.93));
  }

  void addCarrierRates(int laneId, RowSink sink) {
    RandomGenerator random = model.createRandom("carrier_rate", laneId);
    for (int rank = 0; rank < 6; rank++) {
      sink.addRow(
          0, model.getLaneCarrierId(laneId, rank), laneId, toDecimal(random.nextInt(50, 140)));
    }
  }

  void addOrder(int id, RowSink sink) {
    Order order = model.getOrder(id);
    RandomGenerator random = model.createRandom("order_text", id);
    sink.addRow(
        orderPartitioning.getPartitionIndex(order.branchIndex()),
        id,
        getBranch(order.branchIndex()),
        order.customerId(),
        order.laneId(),
        order.orderedAt(),
        order.status(),
        order.serviceLevel(),
        toDecimal(order.weightDecagrams()),
        toDecimal(order.amountCents()),
        drawBoolean(random, 0.08) ? "PROMO" + random.nextInt(20) : null,
        drawBoolean(random, 0.4)
            ? null
            : "Deliver to dock " + random.nextInt(40) + " of " + drawName(random) + " warehouse");
  }

  void addOrderLines(int orderId, RowSink sink) {
    Order order = model.getOrder(orderId);
    RandomGenerator random = model.createRandom("order_line", orderId);
    int lineCount = random.nextInt(1, 5);
    for (int lineNumber = 1; lineNumber <= lineCount; lineNumber++) {
      sink.addRow(
          orderPartitioning.getPartitionIndex(order.branchIndex()),
          orderId,
          lineNumber,
          getBranch(order.branchIndex()),
          drawSkewed(random, FreightModel.COMMODITIES),
          random.nextInt(1, 60),
          toDecimal(order.amountCents() * random.nextInt(2, 20) / lineCount));
    }
  }

  void addShipments(int orderId, RowSink sink) {
    Order order = model.getOrder(orderId);
    for (Shipment shipment : model.getShipments(order)) {
      sink.addRow(
          shipmentPartitioning.getPartitionIndex(shipment.branchIndex()),
          shipment.id(),
          getBranch(shipment.branchIndex()),
          orderId,
          getBranch(order.branchIndex()),
          shipment.carrierId(),
          order.laneId(),
          shipment.formatTrackingNumber(),
          shipment.shippedAt(),
          shipment.promisedAt(),
          shipment.deliveredAt(),
          shipment.deliveredAt() == null ? "in_transit" : "delivered",
          toDecimal(shipment.costCents()));
    }
  }

  void addTrackingEvents(int orderId, RowSink sink) {
    RandomGenerator random = model.createRandom("tracking_event", orderId);
    for (Shipment shipment : model.getShipments(model.getOrder(orderId))) {
      int eventCount = random.nextInt(2, 7);
      LocalDateTime eventAt = shipment.shippedAt();
      for (int eventNumber = 1; eventNumber <= eventCount; eventNumber++) {
        int depotBranchIndex =
            eventNumber == 1 ? shipment.branchIndex() : random.nextInt(model.branches().size());
        String eventType =
            eventNumber == 1
                ? "picked_up"
                : drawSkewed(random, List.of("scanned", "departed", "customs", "exception"));
        sink.addRow(
            shipmentPartitioning.getPartitionIndex(shipment.branchIndex()),
            shipment.id(),
            eventNumber,
            getBranch(shipment.branchIndex()),
            eventAt,
            eventType,
            drawBoolean(random, 0.03) ? null : model.drawDepotCode(random, depotBranchIndex));
        eventAt = eventAt.plusMinutes(random.nextInt(30, 900));
      }
    }
  }

  void addInvoice(int orderId, RowSink sink) {
    Order order = model.getOrder(orderId);
    if (isInvoiced(order)) {
      LocalDate issuedOn = order.orderedAt().toLocalDate().plusDays(3);
      sink.addRow(
          0,
          INVOICE_ID_OFFSET + orderId,
          orderId,
          order.customerId(),
          issuedOn,
          issuedOn.plusDays(30),
          toDecimal(order.amountCents()),
          isPaid(order) ? "paid" : "open");
    }
  }

  void addPayment(int orderId, RowSink sink) {
    Order order = model.getOrder(orderId);
    if (isInvoiced(order) && isPaid(order)) {
      RandomGenerator random = model.createRandom("payment", orderId);
      sink.addRow(
          0,
          orderId,
          INVOICE_ID_OFFSET + orderId,
          order.orderedAt().toLocalDate().plusDays(random.nextInt(4, 50)),
          toDecimal(order.amountCents()),
          drawSkewed(random, List.of("transfer", "card", "cheque")));
    }
  }

  /** Late shipments attract more claims; 3% of claims name no shipment. */
  void addClaims(int orderId, RowSink sink) {
    Order order = model.getOrder(orderId);
    RandomGenerator random = model.createRandom("claim", orderId);
    for (Shipment shipment : model.getShipments(order)) {
      LocalDateTime deliveredAt = shipment.deliveredAt();
      boolean isLate = deliveredAt == null || deliveredAt.isAfter(shipment.promisedAt());
      if (drawBoolean(random, isLate ? 0.12 : 0.01)) {
        sink.addRow(
            0,
            shipment.id(),
            drawBoolean(random, 0.03) ? null : shipment.id(),
            order.customerId(),
            shipment.promisedAt().toLocalDate().plusDays(random.nextInt(10)),
            isLate ? "delay" : drawSkewed(random, List.of("damage", "shortage", "billing")),
            toDecimal((long) (order.amountCents() * random.nextDouble(0.1, 2))),
            drawSkewed(random, List.of("settled", "rejected", "open")));
      }
    }
  }

  private boolean isInvoiced(Order order) {
    return order.status().equals("fulfilled")
        && drawBoolean(model.createRandom("invoiced", order.id()), 0.97);
  }

  private boolean isPaid(Order order) {
    boolean isRecent = order.orderedAt().toLocalDate().plusDays(45).isAfter(FreightModel.END_DATE);
    return drawBoolean(model.createRandom("paid", order.id()), isRecent ? 0.4 : 0.96);
  }

  private String getBranch(int branchIndex) {
    return model.branches().get(branchIndex);
  }

  private static String drawName(RandomGenerator random) {
    return NAME_WORDS.get(random.nextInt(NAME_WORDS.size()))
        + " "
        + NAME_WORDS.get(random.nextInt(NAME_WORDS.size()));
  }

  private static BigDecimal toDecimal(long hundredths) {
    return BigDecimal.valueOf(hundredths, 2);
  }
}
