package io.crosswind.server.admission;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What one query needs from all resources.
 *
 * @param charges what the query adds to the queue of each resource; negligible work is omitted
 * @param latencySeconds the time over which the query spreads its charges
 */
record QueryDemand(List<Demand> demands, Map<Resource, Charge> charges, double latencySeconds) {
  /**
   * Of a query's work at a resource, only this fraction of {@code max_queue_ms} counts. That a long
   * query then shares the resource is a slower execution, which the estimate covers, and not a
   * wait.
   */
  static final double MAX_CHARGE_FRACTION = 0.2;

  /** The estimate does not cover the sharing of a link by the copies of results. */
  private static final double MAX_COPY_CHARGE_FRACTION = 0.5;

  private static final double MIN_CHARGE_SECONDS = 0.001;

  /** On the idle resource. */
  private static final double MAX_CHEAP_SECONDS = 0.025;

  /** What a statement adds to a merged one. See journal/source-merged-scans.md. */
  private static final double MERGED_WORK_FRACTION = 0.2;

  private static final double MIN_SLOW_SERVER_SECONDS = 1.5;
  private static final double MIN_CONTENDED_SLOWDOWN = 1.5;

  /**
   * {@code unitsPerSecond} is the rate at which the model expects the resource to work off {@code
   * amount}.
   */
  record Charge(double amount, double unitsPerSecond) {
    double computeSeconds() {
      return amount / unitsPerSecond;
    }
  }

  static QueryDemand create(List<Demand> demands, ClusterCostModel model, double maxQueueSeconds) {
    Map<Resource, Demand> sums = new HashMap<>();
    double serverSeconds = 0;
    for (Demand demand : demands) {
      serverSeconds = Math.max(serverSeconds, predictServerSeconds(demand, model));
      sums.merge(
          demand.resource(),
          demand,
          (sum, next) ->
              new Demand(
                  next.stageId(),
                  sum.resource(),
                  sum.amount() + next.amount(),
                  sum.link(),
                  null,
                  false));
    }
    Map<Resource, Charge> charges = new HashMap<>();
    double linkSeconds = 0;
    double nodeSeconds = 0;
    for (Demand sum : sums.values()) {
      double seconds = sum.computeIdleSeconds();
      if (!(seconds >= MIN_CHARGE_SECONDS)) {
        continue;
      }
      double unitsPerSecond;
      if (sum.resource() instanceof Resource.SiteResource(Site site)) {
        LoadState load = model.getLoad(site);
        unitsPerSecond = load.coreCount() / load.computeSlowdown(load.coreCount());
        if (site instanceof Site.Node) {
          nodeSeconds = Math.max(nodeSeconds, seconds * load.computeSlowdown(1));
        }
      } else {
        unitsPerSecond = requireNonNull(sum.link()).bytesPerSecond();
        linkSeconds = Math.max(linkSeconds, seconds);
      }
      double maxFraction =
          sum.stageId() == Demand.COPY_ID ? MAX_COPY_CHARGE_FRACTION : MAX_CHARGE_FRACTION;
      double maxAmount =
          Math.max(MIN_CHARGE_SECONDS, maxFraction * maxQueueSeconds)
              * (sum.link() == null ? 1 : unitsPerSecond);
      charges.put(sum.resource(), new Charge(Math.min(sum.amount(), maxAmount), unitsPerSecond));
    }
    return new QueryDemand(demands, charges, serverSeconds + linkSeconds + nodeSeconds);
  }

  /**
   * Returns the demand of one more such query in a burst, whose keyed scans, and statements that
   * {@code previousDemands} had too, a gateway merges.
   */
  QueryDemand discountMergedStatements(Plan plan, List<Demand> previousDemands) {
    Set<Long> previousIds = previousDemands.stream().map(Demand::stageId).collect(toSet());
    Set<Long> mergedIds =
        plan.stages().stream()
            .filter(stage ->
                stage.operation() instanceof Operation.SourceSql sql
                    && (sql.keyedScan() != null
                        || (sql.isRepeatable() && previousIds.contains(stage.id()))))
            .map(Stage::id)
            .collect(toSet());
    Map<Resource, Double> amounts = new HashMap<>();
    for (Demand demand : demands) {
      if (demand.resource().isServer()) {
        double fraction = mergedIds.contains(demand.stageId()) ? MERGED_WORK_FRACTION : 1;
        amounts.merge(demand.resource(), fraction * demand.amount(), Double::sum);
      }
    }
    Map<Resource, Charge> discounted = new HashMap<>(charges);
    discounted.replaceAll((resource, charge) ->
        new Charge(
            Math.min(charge.amount(), amounts.getOrDefault(resource, charge.amount())),
            charge.unitsPerSecond()));
    return new QueryDemand(demands, discounted, latencySeconds);
  }

  double sumSiteSeconds() {
    return demands.stream()
        .filter(demand -> demand.link() == null)
        .mapToDouble(Demand::amount)
        .sum();
  }

  /** Returns whether the query is too small to delay others, so that it never waits to start. */
  boolean isCheap() {
    return charges.keySet().stream().noneMatch(this::isSignificantAt);
  }

  /** Returns whether {@code resource} is a node or link at which the query can delay others. */
  boolean isSignificantAt(Resource resource) {
    Charge charge = charges.get(resource);
    return charge != null
        && !resource.isServer()
        && (resource instanceof Resource.LinkResource ? charge.computeSeconds() : charge.amount())
            > MAX_CHEAP_SECONDS;
  }

  /**
   * Returns whether the query waits for its client, a source's disk or a slow source. A contended
   * node makes sources look slow, because it reads their rows late.
   */
  boolean isIdleAtNodes(ClusterCostModel model) {
    return demands.stream().allMatch(Demand::isDelivery)
        || demands.stream().anyMatch(demand -> demand.isDiskBound(model))
        || (!hasContendedNode(model)
            && demands.stream()
                .anyMatch(demand -> predictServerSeconds(demand, model) > MIN_SLOW_SERVER_SECONDS));
  }

  /** Returns whether one of the query's nodes measures more load than its stages explain. */
  boolean hasContendedNode(ClusterCostModel model) {
    return charges.keySet().stream()
        .anyMatch(resource ->
            resource instanceof Resource.SiteResource(Site.Node node)
                && model.getLoad(node).computeSlowdown(1) >= MIN_CONTENDED_SLOWDOWN);
  }

  /** Returns the time of a stage at a server with its current load, or 0 for any other demand. */
  private static double predictServerSeconds(Demand demand, ClusterCostModel model) {
    return demand.work() != null
            && demand.amount() >= MIN_CHARGE_SECONDS
            && demand.resource() instanceof Resource.SiteResource(Site.Server server)
            && model.getState().servers().containsKey(server.server())
        ? model.getLoad(server).predictSeconds(demand.work())
        : 0;
  }

  /** Phases may overlap and stages run in parallel, which only the plan's prediction shows. */
  QueryDemand limitLatency(double predictedSeconds) {
    return new QueryDemand(demands, charges, Math.min(latencySeconds, predictedSeconds));
  }
}
