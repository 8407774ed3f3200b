package io.crosswind.planner.estimation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Estimates what merging saves of the unfinished keyed scans at one server. A shape saves nothing
 * until one of its merged statements has been measured, because the scan may be a small part of its
 * work.
 */
final class MergeEstimator {
  private static final int MAX_SHAPE_COUNT = 256;
  private static final double GAIN = 1.0 / 16;

  /** With fewer members, an error in the work of one statement dominates the sample. */
  private static final int MIN_MEMBER_COUNT = 3;

  /** A member's part of the shared scan, in a statement of the usual size behind a long queue. */
  private static final double SCAN_FRACTION = 1.0 / 16;

  private final Multiset<Object> unfinishedShapes = HashMultiset.create();

  /** The time that one more member adds, as a fraction of its time alone. */
  private final SequencedMap<Object, Double> marginalFractions = new LinkedHashMap<>();

  void addStage(Object shape) {
    unfinishedShapes.add(shape);
  }

  void removeStage(Object shape) {
    unfinishedShapes.remove(shape);
  }

  /** Records a member of a statement that has taken {@code timeRatio} times its own work. */
  void recordMember(Object shape, int memberCount, double timeRatio) {
    if (memberCount >= MIN_MEMBER_COUNT) {
      addSample(shape, Math.clamp((timeRatio - 1) / (memberCount - 1), 0, 1));
    }
  }

  /** Records a statement that has waited for a slot, and then run alone. */
  void recordQueuedStatement(Object shape) {
    if (unfinishedShapes.count(shape) * SCAN_FRACTION > 1) {
      addSample(shape, 1);
    }
  }

  /** Returns the fraction of its work that a stage of {@code shape} adds to the backlog. */
  double estimateWorkFraction(Object shape, int slotCount) {
    double unmergedFraction = (double) slotCount / Math.max(1, unfinishedShapes.count(shape));
    return Math.min(
        1, marginalFractions.getOrDefault(shape, 1.0) + Math.max(SCAN_FRACTION, unmergedFraction));
  }

  private void addSample(Object shape, double fraction) {
    Double old = marginalFractions.remove(shape);
    marginalFractions.put(shape, old == null ? fraction : old + GAIN * (fraction - old));
    if (marginalFractions.size() > MAX_SHAPE_COUNT) {
      marginalFractions.pollFirstEntry();
    }
  }
}
