package io.crosswind.planner.estimation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.cost.Correction;
import io.crosswind.planner.cost.WorkModel;

/**
 * Decides which of a node's new corrections the other nodes need. One more sample hardly moves a
 * correction that has many, so it is shared only once the samples add up to a change.
 */
public final class CorrectionSharingPolicy {
  /** A change of the correction by about 10%. */
  private static final double MIN_CHANGE = 0.1;

  /** Deviations change too, so a correction is shared at least this often. */
  private static final int MAX_UNSHARED_SAMPLE_COUNT = 32;

  private final Cache<Long, Correction> sharedCorrections =
      Caffeine.newBuilder()
          .maximumSize(WorkModel.MAX_CORRECTION_COUNT)
          .executor(Runnable::run)
          .build();

  /** Returns whether to share {@code correction}, and assumes that the caller does. */
  public boolean acceptCorrection(Correction correction) {
    Correction shared = sharedCorrections.getIfPresent(correction.key());
    boolean isAccepted =
        shared == null
            || correction.sampleCount() - shared.sampleCount()
                >= Math.min(shared.sampleCount() / 2, MAX_UNSHARED_SAMPLE_COUNT)
            || Math.abs(shared.mean() - correction.mean()) > MIN_CHANGE;
    if (isAccepted) {
      sharedCorrections.put(correction.key(), correction);
    }
    return isAccepted;
  }
}
