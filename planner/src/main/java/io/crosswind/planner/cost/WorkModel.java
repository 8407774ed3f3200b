package io.crosswind.planner.cost;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.plan.WorkEstimate;
import java.util.List;

/**
 * Learns, for each stage shape, how rows, row width and idle-server seconds differ from what
 * statistics imply. It never sees raw times: callers divide out load and network first.
 *
 * <p>Thread-safe. The least useful shapes are evicted beyond {@link #MAX_SHAPE_COUNT}.
 */
public final class WorkModel {
  public static final int MAX_SHAPE_COUNT = 50_000;

  /** Added before taking logarithms, so that empty results and tiny times have a finite ratio. */
  private static final double ROW_OFFSET = 0.5;

  private static final double SECONDS_OFFSET = 1e-4;

  /**
   * What is known about one shape.
   *
   * @param sampleCount the number of samples ever taken; of two copies, the higher count is newer
   */
  public record ShapeEstimate(
      long shape, int sampleCount, LogRegression rows, LogRegression width, LogRegression time) {
    private boolean isValid() {
      return rows.isValid() && width.isValid() && time.isValid();
    }

    private static ShapeEstimate createEmpty(long shape) {
      return new ShapeEstimate(
          shape, 0, LogRegression.EMPTY, LogRegression.EMPTY, LogRegression.EMPTY);
    }
  }

  private final Cache<Long, ShapeEstimate> estimates =
      Caffeine.newBuilder().maximumSize(MAX_SHAPE_COUNT).executor(Runnable::run).build();

  public WorkEstimate.Work correctWork(long shape, WorkEstimate.Work prior) {
    ShapeEstimate estimate = estimates.getIfPresent(shape);
    if (estimate == null) {
      return prior;
    }
    double logRows = Math.log(prior.rowCount() + ROW_OFFSET);
    double logSeconds = Math.log(prior.idleSeconds() + SECONDS_OFFSET);
    double rowCount =
        Math.max(
            Math.min(prior.rowCount(), ROW_OFFSET),
            Math.exp(logRows + estimate.rows().predictLogRatio(logRows)) - ROW_OFFSET);
    return new WorkEstimate.Work(
        rowCount,
        rowCount * computeWidth(prior) * Math.exp(estimate.width().predictLogRatio(0)),
        Math.max(
            0, Math.exp(logSeconds + estimate.time().predictLogRatio(logSeconds)) - SECONDS_OFFSET),
        prior.pageReads());
  }

  /** Returns the standard deviation of the logarithm of the corrected idle seconds. */
  public double getLogDeviation(long shape) {
    ShapeEstimate estimate = estimates.getIfPresent(shape);
    return (estimate == null ? LogRegression.EMPTY : estimate.time()).computeDeviation();
  }

  /**
   * Learns from a finished stage and returns the shape's new estimate.
   *
   * @param timeWeight in (0, 1]: how far {@code actual.idleSeconds()} can be trusted, which is less
   *     if the load was high or uncertain
   */
  public ShapeEstimate recordWork(
      long shape, WorkEstimate.Work prior, WorkEstimate.Work actual, double timeWeight) {
    double logRows = Math.log(prior.rowCount() + ROW_OFFSET);
    double logSeconds = Math.log(prior.idleSeconds() + SECONDS_OFFSET);
    return requireNonNull(
        estimates
            .asMap()
            .compute(
                shape,
                (_, stored) -> {
                  ShapeEstimate old = stored != null ? stored : ShapeEstimate.createEmpty(shape);
                  return new ShapeEstimate(
                      shape,
                      old.sampleCount() + 1,
                      old.rows()
                          .addSample(
                              logRows, Math.log(actual.rowCount() + ROW_OFFSET) - logRows, 1),
                      actual.rowCount() == 0
                          ? old.width()
                          : old.width()
                              .addSample(
                                  0, Math.log(computeWidth(actual) / computeWidth(prior)), 1),
                      old.time()
                          .addSample(
                              logSeconds,
                              Math.log(actual.idleSeconds() + SECONDS_OFFSET) - logSeconds,
                              timeWeight));
                }));
  }

  /**
   * Adopts an estimate from another node or from disk, unless it is invalid or the local one has
   * more samples.
   */
  public void mergeEstimate(ShapeEstimate estimate) {
    if (!estimate.isValid()) {
      return;
    }
    estimates
        .asMap()
        .merge(
            estimate.shape(),
            estimate,
            (local, other) -> other.sampleCount() >= local.sampleCount() ? other : local);
  }

  public List<ShapeEstimate> listEstimates() {
    return List.copyOf(estimates.asMap().values());
  }

  private static double computeWidth(WorkEstimate.Work work) {
    return work.rowCount() > 0 ? Math.max(1, work.byteCount() / work.rowCount()) : 1;
  }
}
