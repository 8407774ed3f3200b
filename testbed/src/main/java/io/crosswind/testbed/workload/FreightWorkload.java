package io.crosswind.testbed.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static io.crosswind.testbed.workload.Distributions.drawSkewed;
import static io.crosswind.testbed.workload.Distributions.drawZipfRank;
import static io.crosswind.testbed.workload.Table.Rows.generateForIds;

import io.crosswind.testbed.workload.FreightPlacement.BranchPartitioning;
import io.crosswind.testbed.workload.FreightPlacement.SharedRole;
import io.crosswind.testbed.workload.Table.Definition;
import io.crosswind.testbed.workload.Table.RowGenerator;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The freight company's databases and its analysts' queries. */
public final class FreightWorkload {
  private static final int ORDERS_PER_SCALE_UNIT = 1_000_000;
  private static final int ORDERS_PER_CUSTOMER = 50;

  private final FreightPlacement placement;
  private final FreightModel model;

  private FreightWorkload(FreightPlacement placement, FreightModel model) {
    this.placement = placement;
    this.model = model;
  }

  /**
   * Returns the workload.
   *
   * @param regions five region names; the first hosts the customer database
   * @param sourceCount at least 5; from 15 on, no source has more than one role
   * @param scale millions of orders, from 0.001 to 500; scale 1 has about 11 million rows in total
   */
  public static Workload createWorkload(
      List<String> regions, int sourceCount, double scale, long seed) {
    checkArgument(
        scale >= 0.001 && scale <= 500, "the scale must be from 0.001 to 500, got %s", scale);
    var placement = new FreightPlacement(regions, sourceCount);
    int orderCount = (int) (scale * ORDERS_PER_SCALE_UNIT);
    var model =
        new FreightModel(
            seed, orderCount, orderCount / ORDERS_PER_CUSTOMER, placement.getBranches());
    var freight = new FreightWorkload(placement, model);
    return new Workload(
        "freight",
        placement.getSources(),
        freight.createTables(),
        QueryTemplate.readTemplates("freight.sql", freight::drawParameters));
  }

  private List<Table> createTables() {
    var rows = new FreightRows(model, placement);
    int orderCount = model.orderCount();
    int customerCount = model.customerCount();
    int depotCount = model.branches().size() * FreightModel.DEPOTS_PER_BRANCH;
    int laneCount = model.getLaneCount();
    BranchPartitioning orderPartitioning = placement.getOrderPartitioning();
    BranchPartitioning shipmentPartitioning = placement.getShipmentPartitioning();
    return List.of(
        createShared(FreightSchema.CUSTOMERS, SharedRole.CRM, customerCount, rows::addCustomer),
        createShared(
            FreightSchema.ACCOUNT_MANAGERS,
            SharedRole.CRM,
            FreightModel.MANAGER_COUNT,
            rows::addAccountManager),
        createShared(FreightSchema.CONTRACTS, SharedRole.CRM, customerCount, rows::addContracts),
        createShared(FreightSchema.DEPOTS, SharedRole.NETWORK, depotCount, rows::addDepot),
        createShared(FreightSchema.LANES, SharedRole.NETWORK, laneCount, rows::addLane),
        createShared(
            FreightSchema.CARRIERS,
            SharedRole.CARRIERS,
            FreightModel.CARRIER_COUNT,
            rows::addCarrier),
        createShared(
            FreightSchema.CARRIER_RATES, SharedRole.CARRIERS, laneCount, rows::addCarrierRates),
        createShared(FreightSchema.INVOICES, SharedRole.BILLING, orderCount, rows::addInvoice),
        createShared(FreightSchema.PAYMENTS, SharedRole.BILLING, orderCount, rows::addPayment),
        createShared(FreightSchema.CLAIMS, SharedRole.SUPPORT, orderCount, rows::addClaims),
        createPartitioned(FreightSchema.ORDERS, orderPartitioning, rows::addOrder),
        createPartitioned(FreightSchema.ORDER_LINES, orderPartitioning, rows::addOrderLines),
        createPartitioned(FreightSchema.SHIPMENTS, shipmentPartitioning, rows::addShipments),
        createPartitioned(
            FreightSchema.TRACKING_EVENTS, shipmentPartitioning, rows::addTrackingEvents));
  }

  private Table createShared(
      Definition definition, SharedRole role, int idCount, RowGenerator generator) {
    return Table.createInSource(
        definition, placement.getSourceName(role), generateForIds(idCount, generator));
  }

  private Table createPartitioned(
      Definition definition, BranchPartitioning partitioning, RowGenerator generator) {
    return new Table(
        definition,
        "branch",
        partitioning.partitions(),
        generateForIds(model.orderCount(), generator));
  }

  /** Draws one consistent set of parameters. Busy customers and recent dates are more frequent. */
  private Map<String, Object> drawParameters(RandomGenerator random) {
    int customerId = model.getCustomerId(drawZipfRank(random, model.customerCount(), 0.8));
    int branchIndex = model.getHomeBranchIndex(customerId);
    int laneId = model.drawLaneId(random, branchIndex);
    LocalDate endDate = FreightModel.END_DATE.minusDays(drawZipfRank(random, 360, 0.5));
    FreightModel.Order order;
    do {
      order = model.getOrder(model.orderCount() - drawZipfRank(random, model.orderCount(), 0.3));
    } while (model.getShipments(order).isEmpty());
    FreightModel.Shipment shipment = model.getShipments(order).getFirst();

    var parameters = new HashMap<String, Object>();
    parameters.put("customer_id", customerId);
    parameters.put("branch", model.branches().get(branchIndex));
    parameters.put("region", placement.getBranchRegion(branchIndex));
    parameters.put("lane_id", laneId);
    parameters.put("carrier_id", model.getLaneCarrierId(laneId, 0));
    parameters.put("depot_code", model.drawDepotCode(random, branchIndex));
    parameters.put("manager_id", drawZipfRank(random, FreightModel.MANAGER_COUNT, 0.5) + 1);
    parameters.put("segment", drawSkewed(random, FreightModel.SEGMENTS));
    parameters.put("mode", drawSkewed(random, FreightModel.MODES));
    parameters.put("commodity", drawSkewed(random, FreightModel.COMMODITIES.reversed()));
    parameters.put("order_id", order.id());
    parameters.put("order_branch", model.branches().get(order.branchIndex()));
    parameters.put("tracking_number", shipment.formatTrackingNumber());
    parameters.put("end_date", endDate);
    parameters.put("week_start", endDate.minusDays(7));
    parameters.put("month_start", endDate.minusDays(30));
    parameters.put("quarter_start", endDate.minusDays(91));
    parameters.put("year_start", endDate.minusDays(365));
    return parameters;
  }
}
