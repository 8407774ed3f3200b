package io.crosswind.testbed.workload;

import static io.crosswind.testbed.workload.Distributions.drawBoolean;
import static io.crosswind.testbed.workload.Distributions.drawSkewed;
import static io.crosswind.testbed.workload.Distributions.drawZipfRank;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The freight entities that several tables and the query parameters share, each a pure function of
 * the seed and its ID.
 *
 * <p>Customers, lanes and carriers follow Zipf distributions. 15% of orders are taken outside the
 * customer's home branch, and 20% ship from a branch other than the one that took them.
 */
record FreightModel(long seed, int orderCount, int customerCount, List<String> branches) {
  static final LocalDate FIRST_DATE = LocalDate.of(2025, 1, 1);
  static final int DAY_COUNT = 730;
  static final LocalDate END_DATE = FIRST_DATE.plusDays(DAY_COUNT);
  static final int LANES_PER_BRANCH = 100;
  static final int DEPOTS_PER_BRANCH = 4;
  static final int CARRIER_COUNT = 400;
  static final int MANAGER_COUNT = 200;
  static final List<String> SEGMENTS =
      List.of("retail", "manufacturing", "food", "automotive", "pharma", "energy", "public");
  static final List<String> MODES = List.of("road", "sea", "rail", "air");
  static final List<String> COMMODITIES =
      List.of(
          "general",
          "apparel",
          "electronics",
          "machinery",
          "produce",
          "furniture",
          "paper",
          "metals",
          "chemicals",
          "medical",
          "batteries",
          "glass");

  /** A prime above any customer count, so that multiplication permutes the customer ranks. */
  private static final long RANK_MULTIPLIER = 2_147_483_647L;

  record Order(
      int id,
      int customerId,
      int branchIndex,
      int laneId,
      LocalDateTime orderedAt,
      String status,
      String serviceLevel,
      long weightDecagrams,
      long amountCents) {}

  record Shipment(
      long id,
      int branchIndex,
      @Nullable Integer carrierId,
      LocalDateTime shippedAt,
      LocalDateTime promisedAt,
      @Nullable LocalDateTime deliveredAt,
      long costCents) {
    String formatTrackingNumber() {
      return "BX" + Long.toHexString(id * 0x9E3779B1L % (1L << 40) + (1L << 40));
    }
  }

  RandomGenerator createRandom(String streamName, long id) {
    return Distributions.createRowRandom(seed, streamName, id);
  }

  int getCustomerId(int rank) {
    return (int) (rank * RANK_MULTIPLIER % customerCount) + 1;
  }

  int getHomeBranchIndex(int customerId) {
    return createRandom("home_branch", customerId).nextInt(branches.size());
  }

  int getLaneCount() {
    return branches.size() * LANES_PER_BRANCH;
  }

  int drawLaneId(RandomGenerator random, int branchIndex) {
    return branchIndex * LANES_PER_BRANCH + drawZipfRank(random, LANES_PER_BRANCH, 0.9) + 1;
  }

  int getOriginBranchIndex(int laneId) {
    return (laneId - 1) / LANES_PER_BRANCH;
  }

  int getTransitDays(int laneId) {
    return 1 + drawZipfRank(createRandom("transit_days", laneId), 20, 0.7);
  }

  /** Returns the carrier with preference {@code rank} on a lane; distinct for ranks below 8. */
  int getLaneCarrierId(int laneId, int rank) {
    int firstIndex = drawZipfRank(createRandom("lane_carrier", laneId), CARRIER_COUNT, 0.8);
    return (firstIndex + rank * 37) % CARRIER_COUNT + 1;
  }

  String drawDepotCode(RandomGenerator random, int branchIndex) {
    return formatDepotCode(branchIndex * DEPOTS_PER_BRANCH + random.nextInt(DEPOTS_PER_BRANCH) + 1);
  }

  static String formatDepotCode(int depotId) {
    return "D" + (1000 + depotId);
  }

  /** Returns the order with the given ID. IDs increase with time. */
  Order getOrder(int id) {
    RandomGenerator random = createRandom("order", id);
    int customerId = getCustomerId(drawZipfRank(random, customerCount, 0.8));
    int branchIndex =
        drawBoolean(random, 0.85)
            ? getHomeBranchIndex(customerId)
            : random.nextInt(branches.size());
    int laneId =
        drawLaneId(
            random, drawBoolean(random, 0.8) ? branchIndex : random.nextInt(branches.size()));
    LocalDateTime orderedAt =
        FIRST_DATE.atStartOfDay().plusSeconds((id - 1) * (DAY_COUNT * 86_400L) / orderCount);
    boolean isRecent = orderedAt.toLocalDate().plusDays(10).isAfter(END_DATE);
    String status =
        drawBoolean(random, 0.03)
            ? "cancelled"
            : drawBoolean(random, isRecent ? 0.5 : 0.01) ? "open" : "fulfilled";
    String serviceLevel = drawSkewed(random, List.of("standard", "economy", "express"));
    long weightDecagrams = (long) (500 * Math.exp(random.nextDouble(6)));
    double centsPerDecagram =
        (serviceLevel.equals("express") ? 3 : 1) * random.nextDouble(0.8, 1.6);
    long amountCents = 2_500 + (long) (weightDecagrams * centsPerDecagram);
    return new Order(
        id,
        customerId,
        branchIndex,
        laneId,
        orderedAt,
        status,
        serviceLevel,
        weightDecagrams,
        amountCents);
  }

  /** Returns one to three shipments for a fulfilled order, and none for any other order. */
  List<Shipment> getShipments(Order order) {
    if (!order.status().equals("fulfilled")) {
      return List.of();
    }
    RandomGenerator random = createRandom("shipment", order.id());
    int shipmentCount = 1 + drawZipfRank(random, 3, 3);
    int transitHours = 24 * getTransitDays(order.laneId());
    var shipments = new ArrayList<Shipment>();
    for (int index = 0; index < shipmentCount; index++) {
      int carrierId = getLaneCarrierId(order.laneId(), drawZipfRank(random, 8, 1.5));
      LocalDateTime shippedAt = order.orderedAt().plusMinutes(random.nextInt(60, 4_000));
      LocalDateTime promisedAt = shippedAt.plusHours(transitHours);
      // Lateness depends on the carrier.
      boolean isLate = drawBoolean(random, carrierId % 10 == 0 ? 0.35 : 0.08);
      LocalDateTime deliveredAt =
          promisedAt.plusHours(isLate ? random.nextInt(1, 120) : -random.nextInt(20));
      boolean isDelivered =
          deliveredAt.toLocalDate().isBefore(END_DATE) && drawBoolean(random, 0.995);
      shipments.add(
          new Shipment(
              order.id() * 4L + index,
              getOriginBranchIndex(order.laneId()),
              drawBoolean(random, 0.02) ? null : carrierId,
              shippedAt,
              promisedAt,
              isDelivered ? deliveredAt : null,
              (long) (order.amountCents() * random.nextDouble(0.55, 1.05) / shipmentCount)));
    }
    return shipments;
  }
}
