package io.crosswind.planner.cost;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.github.benmanes.caffeine.cache.Ticker;
import io.crosswind.planner.algebra.Fingerprints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The corrections that earlier queries have measured for each {@link Quantity}. Rows that one set
 * of constants makes exceptional, such as those of a hot key, are kept apart for those constants.
 *
 * <p>Thread-safe. The least useful corrections are evicted beyond {@link #MAX_CORRECTION_COUNT}.
 */
public final class WorkModel {
  public static final int MAX_CORRECTION_COUNT = 100_000;

  private static final Duration MAX_AGE = Duration.ofDays(2);

  /**
   * Unnoticed load can make one plan look slow. No other plan corrects that, so it is tried again
   * after this time.
   */
  private static final Duration MAX_PESSIMISTIC_AGE = Duration.ofMinutes(5);

  private static final double MIN_EXCEPTION_LOG_RATIO = Math.log(2);

  /**
   * What one query has measured.
   *
   * @param logRatio the logarithm of the actual value over that from statistics
   * @param weight in (0, 1]: the quantity's share of the measurement
   */
  public record Sample(Quantity quantity, long constantsHash, double logRatio, double weight) {}

  private final Cache<Long, Correction> corrections;
  private @Nullable WorkModel parent;

  /** Creates a model whose corrections do not age. */
  public WorkModel() {
    this(Ticker.disabledTicker());
  }

  public WorkModel(Ticker clock) {
    corrections =
        Caffeine.newBuilder()
            .maximumSize(MAX_CORRECTION_COUNT)
            .ticker(clock)
            .expireAfter(
                Expiry.<Long, Correction>writing((_, each) ->
                    each.isPlanSpecific() && each.mean() > MIN_EXCEPTION_LOG_RATIO
                        ? MAX_PESSIMISTIC_AGE
                        : MAX_AGE))
            .executor(Runnable::run)
            .build();
  }

  /**
   * Returns a model for the runs of one query text. It takes each sample as exact, reads this model
   * for other quantities, and changes nothing in it.
   */
  public WorkModel createOverlay() {
    var overlay = new WorkModel();
    overlay.parent = this;
    return overlay;
  }

  public Correction getCorrection(Quantity quantity, long constantsHash) {
    if (parent != null) {
      Correction own = corrections.getIfPresent(quantity.key());
      return own == null ? parent.getCorrection(quantity, constantsHash) : own;
    }
    Correction correction =
        quantity.kind().dependsOnConstants
            ? corrections.getIfPresent(Fingerprints.mix(quantity.key(), constantsHash))
            : null;
    if (correction == null) {
      correction = corrections.getIfPresent(quantity.key());
    }
    return correction == null
        ? Correction.createEmpty(quantity.key(), quantity.isPlanSpecific())
        : correction;
  }

  /** Learns from a sample, unless it is not finite, and returns the corrections that changed. */
  public List<Correction> recordSample(Sample sample) {
    if (!Double.isFinite(sample.logRatio()) || !(sample.weight() > 0)) {
      return List.of();
    }
    Quantity quantity = sample.quantity();
    if (parent != null) {
      return List.of(
          updateCorrection(
              quantity.key(),
              quantity.isPlanSpecific(),
              old -> old.replaceMean(sample.logRatio())));
    }
    List<Correction> changed = new ArrayList<>(2);
    changed.add(
        updateCorrection(
            quantity.key(),
            quantity.isPlanSpecific(),
            old ->
                old.addSample(sample.logRatio(), sample.weight(), quantity.kind().priorDeviation)));
    long exceptionKey = Fingerprints.mix(quantity.key(), sample.constantsHash());
    if (quantity.kind().dependsOnConstants
        && (Math.abs(sample.logRatio() - changed.getFirst().mean()) > MIN_EXCEPTION_LOG_RATIO
            || corrections.getIfPresent(exceptionKey) != null)) {
      changed.add(updateCorrection(exceptionKey, false, old -> old.replaceMean(sample.logRatio())));
    }
    return changed;
  }

  /**
   * Adopts a correction from another node or from disk, unless it is invalid or the local one has
   * more samples.
   */
  public void mergeCorrection(Correction correction) {
    if (correction.isValid()) {
      var _ =
          updateCorrection(
              correction.key(),
              correction.isPlanSpecific(),
              local -> correction.sampleCount() >= local.sampleCount() ? correction : local);
    }
  }

  public List<Correction> listCorrections() {
    return List.copyOf(corrections.asMap().values());
  }

  private Correction updateCorrection(
      long key, boolean isPlanSpecific, UnaryOperator<Correction> update) {
    return requireNonNull(
        corrections
            .asMap()
            .compute(
                key,
                (_, old) ->
                    update.apply(old == null ? Correction.createEmpty(key, isPlanSpecific) : old)));
  }
}
