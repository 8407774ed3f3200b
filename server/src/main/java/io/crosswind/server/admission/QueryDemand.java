package io.crosswind.server.admission;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.cost.ClusterCostModel;
import io.crosswind.planner.cost.LoadState;
import io.crosswind.planner.plan.Site;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
    for (Demand demand : demands) {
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
    double serverSeconds = 0;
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
        if (site instanceof Site.Server) {
          serverSeconds = Math.max(serverSeconds, load.predictSeconds(seconds));
        } else {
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

  /** Phases may overlap and stages run in parallel, which only the plan's prediction shows. */
  QueryDemand limitLatency(double predictedSeconds) {
    return new QueryDemand(demands, charges, Math.min(latencySeconds, predictedSeconds));
  }
}
