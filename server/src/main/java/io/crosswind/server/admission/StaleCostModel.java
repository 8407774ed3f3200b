package io.crosswind.server.admission;

import io.crosswind.planner.cost.CostModel;
import io.crosswind.server.telemetry.Telemetry;
import org.jspecify.annotations.Nullable;

/**
 * The view of a coordinator without {@link
 * io.crosswind.server.config.LoadBalancingPolicy#LIVE_BACKLOG}. All nodes refresh it at the same
 * instants, as if the gateways reported periodically.
 */
final class StaleCostModel {
  private static final long REFRESH_INTERVAL_MILLIS = 2_000;

  private final Telemetry telemetry;
  private @Nullable CostModel model;
  private long intervalIndex;

  StaleCostModel(Telemetry telemetry) {
    this.telemetry = telemetry;
  }

  synchronized CostModel getModel() {
    long currentIndex = System.currentTimeMillis() / REFRESH_INTERVAL_MILLIS;
    if (model == null || currentIndex != intervalIndex) {
      model = telemetry.getCostModel();
      intervalIndex = currentIndex;
    }
    return model;
  }
}
