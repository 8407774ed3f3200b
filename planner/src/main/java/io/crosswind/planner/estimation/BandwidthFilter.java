package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LinkState;
import org.jspecify.annotations.Nullable;

/**
 * Estimates a path's bandwidth from samples that each bound it from both sides.
 *
 * <p>A busy CPU, a retransmission and a slow sender can only lengthen a transfer. So one fast
 * sample raises the estimate, while lowering it takes two slow samples that agree. An estimate far
 * below the path's nominal rate returns to that rate unless samples keep supporting it.
 */
final class BandwidthFilter {
  /** A sample that is this many times off is a change point and not noise. */
  private static final double STEP_RATIO = 1.5;

  private static final double DEGRADED_RATIO = 2;
  private static final double SMOOTHING_GAIN = 0.3;
  private static final double MIN_BYTES_PER_SECOND = 2_000;

  /** A low rate is held for as long as samples have supported it, within these limits. */
  private static final double MIN_HOLD_SECONDS = 6;

  private static final double MAX_HOLD_SECONDS = 60;
  private static final double DECAY_HALF_LIFE_SECONDS = 2;

  /** The log deviation grows from its minimum to its maximum in about 40 s without a sample. */
  private static final double MIN_LOG_DEVIATION = 0.1;

  private static final double MAX_LOG_DEVIATION = 0.4;
  private static final double VARIANCE_PER_SECOND = 0.004;

  /** Bytes per second. {@code upperBound} is infinite unless the path itself limited the sample. */
  record Sample(double lowerBound, double upperBound) {
    /** Returns the harmonic mean, which is the rate for the middle of the possible times. */
    double computeRate() {
      return Math.max(MIN_BYTES_PER_SECOND, 2 / (1 / lowerBound + 1 / upperBound));
    }

    boolean agreesWith(Sample other) {
      return Math.max(lowerBound, other.lowerBound)
          < STEP_RATIO * Math.min(upperBound, other.upperBound);
    }
  }

  private double nominalRate = LinkState.UNMEASURED.bytesPerSecond();
  private double measuredRate = nominalRate;
  private double changeSeconds;
  private double measureSeconds = Double.NEGATIVE_INFINITY;
  private @Nullable Sample suspectedDrop;
  private long changeCount;

  void addSample(double nowSeconds, Sample sample) {
    double rate = getRate(nowSeconds);
    if (isDegraded() && DEGRADED_RATIO * Math.min(rate, sample.upperBound()) > nominalRate) {
      measuredRate = nominalRate; // The low rate has expired, and this sample does not renew it.
    }
    boolean isBounded = sample.upperBound() < STEP_RATIO * STEP_RATIO * sample.lowerBound();
    Sample previousDrop = suspectedDrop;
    suspectedDrop = null;
    if (sample.lowerBound() > STEP_RATIO * measuredRate) {
      changeRate(
          nowSeconds,
          isBounded ? sample.computeRate() : Math.max(sample.lowerBound(), nominalRate));
    } else if (STEP_RATIO * sample.upperBound() < measuredRate) {
      if (previousDrop != null && previousDrop.agreesWith(sample)) {
        changeRate(nowSeconds, Math.max(previousDrop.computeRate(), sample.computeRate()));
      } else {
        suspectedDrop = sample;
      }
    } else if (isBounded || DEGRADED_RATIO * sample.upperBound() < nominalRate) {
      double smoothedRate =
          measuredRate * Math.pow(sample.computeRate() / measuredRate, SMOOTHING_GAIN);
      measuredRate = Math.max(smoothedRate, sample.lowerBound());
      measureSeconds = nowSeconds;
      changeCount += rate > STEP_RATIO * measuredRate ? 1 : 0;
    } else {
      measuredRate = Math.max(measuredRate, sample.lowerBound());
      // A sample that bounds nothing neither confirms nor refutes a drop.
      if (previousDrop != null && sample.agreesWith(previousDrop)) {
        suspectedDrop = previousDrop;
      }
    }
    nominalRate = Math.max(nominalRate, sample.lowerBound());
  }

  double getRate(double nowSeconds) {
    if (!isDegraded()) {
      return measuredRate;
    }
    double holdSeconds =
        Math.clamp(measureSeconds - changeSeconds, MIN_HOLD_SECONDS, MAX_HOLD_SECONDS);
    double weight =
        Math.pow(
            0.5, Math.max(0, getAgeSeconds(nowSeconds) - holdSeconds) / DECAY_HALF_LIFE_SECONDS);
    return nominalRate * Math.pow(measuredRate / nominalRate, weight);
  }

  /** Returns the last measured rate, which {@link #getRate} leaves when it gets old. */
  double getMeasuredRate() {
    return measuredRate;
  }

  double getLogDeviation(double nowSeconds) {
    double variance =
        MIN_LOG_DEVIATION * MIN_LOG_DEVIATION + VARIANCE_PER_SECOND * getAgeSeconds(nowSeconds);
    return Math.min(MAX_LOG_DEVIATION, Math.sqrt(variance));
  }

  /** Returns the time since a sample last measured the rate, or infinity. */
  double getAgeSeconds(double nowSeconds) {
    return nowSeconds - measureSeconds;
  }

  /** Returns whether the last measured rate is well below the nominal one. */
  boolean isDegraded() {
    return DEGRADED_RATIO * measuredRate < nominalRate;
  }

  boolean isDropSuspected() {
    return suspectedDrop != null;
  }

  long getChangeCount() {
    return changeCount;
  }

  private void changeRate(double nowSeconds, double rate) {
    measuredRate = rate;
    changeSeconds = nowSeconds;
    measureSeconds = nowSeconds;
    changeCount++;
  }
}
