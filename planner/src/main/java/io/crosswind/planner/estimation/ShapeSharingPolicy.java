package io.crosswind.planner.estimation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.cost.LogRegression;
import io.crosswind.planner.cost.WorkModel;
import io.crosswind.planner.cost.WorkModel.ShapeEstimate;

/**
 * Decides which of a node's new work estimates the other nodes need. One more sample hardly moves
 * the estimate of a shape that has many, so it is shared only once the samples add up to a change.
 */
public final class ShapeSharingPolicy {
  /** A change of the correction by about 10%. */
  private static final double MIN_CHANGE = 0.1;

  /** Slopes and deviations change too, so an estimate is shared at least this often. */
  private static final int MAX_UNSHARED_SAMPLE_COUNT = 32;

  private final Cache<Long, ShapeEstimate> sharedEstimates =
      Caffeine.newBuilder().maximumSize(WorkModel.MAX_SHAPE_COUNT).executor(Runnable::run).build();

  /** Returns whether to share {@code estimate}, and assumes that the caller does. */
  public boolean acceptEstimate(ShapeEstimate estimate) {
    ShapeEstimate shared = sharedEstimates.getIfPresent(estimate.shape());
    boolean isAccepted = shared == null || hasChanged(shared, estimate);
    if (isAccepted) {
      sharedEstimates.put(estimate.shape(), estimate);
    }
    return isAccepted;
  }

  private static boolean hasChanged(ShapeEstimate shared, ShapeEstimate current) {
    return current.sampleCount() - shared.sampleCount()
            >= Math.min(shared.sampleCount() / 2, MAX_UNSHARED_SAMPLE_COUNT)
        || hasMoved(shared.rows(), current.rows())
        || hasMoved(shared.width(), current.width())
        || hasMoved(shared.time(), current.time());
  }

  private static boolean hasMoved(LogRegression shared, LogRegression current) {
    return Math.abs(shared.meanY() - current.meanY()) > MIN_CHANGE;
  }
}
