package io.crosswind.planner.cost;

import io.crosswind.planner.cost.Quantity.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The corrections of one query's estimates: those of the {@link WorkModel}, and on top of them what
 * the query's own stages have measured. Not thread-safe.
 *
 * <p>A measurement's log error is divided among its quantities as a Kalman filter divides it: in
 * proportion to each one's variance and its share of the estimate.
 */
public final class QueryCorrections {
  /** A smaller error changes no plan. */
  private static final double MIN_LOG_ERROR = 0.15;

  /**
   * An estimate is a sum of products, so it is linear in their logarithms only over small steps.
   */
  private static final double MAX_LOG_STEP = 0.5;

  private static final int MAX_STEP_COUNT = 40;

  /** A measurement says too little about a quantity with a smaller share of it. */
  private static final double MIN_SAMPLE_WEIGHT = 0.05;

  /**
   * An actual value, whose estimate under the current corrections is the sum of {@code terms}.
   *
   * @param weight in [0, 1]: how far later queries may trust it
   */
  public record Measurement(List<Term> terms, double actual, double weight) {}

  /** What one measurement adds to each log correction, and its weight for each quantity. */
  private record Attribution(Map<Quantity, Double> logRatios, Map<Quantity, Double> shares) {}

  private static final class State {
    final double deviation;
    final int sampleCount;
    double logRatio;

    State(Quantity quantity, Correction learned) {
      deviation = learned.computeDeviation(quantity.kind().priorDeviation);
      sampleCount = learned.sampleCount();
      logRatio = learned.mean();
    }
  }

  private final Map<Quantity, State> states = new HashMap<>();
  private final Map<Long, Attribution> attributions = new LinkedHashMap<>();
  private @Nullable WorkModel model;
  private long constantsHash;

  /** Until this is called, nothing is corrected. The first model stays for the whole query. */
  public void attachModel(WorkModel workModel, long queryConstantsHash) {
    if (model == null) {
      model = workModel;
      constantsHash = queryConstantsHash;
    }
  }

  public double getFactor(Quantity quantity) {
    return Math.exp(getState(quantity).logRatio);
  }

  public double getFactor(List<Quantity> quantities) {
    double logRatio = 0;
    for (Quantity quantity : quantities) {
      logRatio += getState(quantity).logRatio;
    }
    return Math.exp(logRatio);
  }

  /** Returns the corrected value of {@code priorAmount}. */
  public Term correctTerm(double priorAmount, Quantity... quantities) {
    List<Quantity> list = List.of(quantities);
    return new Term(priorAmount * getFactor(list), list);
  }

  /** Returns how many earlier queries have measured {@code quantity}. */
  public int countSamples(Quantity quantity) {
    return getState(quantity).sampleCount;
  }

  /**
   * Returns the standard deviation of the logarithm of a sum. The samples of its quantities are
   * parts of the same errors, so their deviations add up.
   */
  public double computeDeviation(List<Term> terms) {
    double deviation = 0;
    for (Term term : terms) {
      for (Quantity quantity : term.quantities()) {
        deviation += term.amount() * getState(quantity).deviation;
      }
    }
    return deviation == 0 ? 0 : deviation / Term.sumAmounts(terms);
  }

  /**
   * Corrects the quantities so that each estimate equals its measurement, which replaces any
   * earlier one with the same key. Returns whether an estimate was notably wrong.
   */
  public boolean applyMeasurements(Map<Long, Measurement> measurements) {
    boolean hasError = false;
    Map<Long, Measurement> uncorrected = new LinkedHashMap<>();
    for (Map.Entry<Long, Measurement> entry : measurements.entrySet()) {
      Measurement measurement = entry.getValue();
      double logError = Math.log(measurement.actual() / Term.sumAmounts(measurement.terms()));
      if (Double.isFinite(logError)) {
        hasError |= Math.abs(logError) > MIN_LOG_ERROR;
        uncorrected.put(
            entry.getKey(),
            new Measurement(
                measurement.terms().stream()
                    .map(term -> term.multiply(1 / getFactor(term.quantities())))
                    .toList(),
                measurement.actual(),
                measurement.weight()));
      }
    }
    uncorrected.forEach((key, measurement) -> {
      Attribution old = attributions.remove(key);
      if (old != null) {
        old.logRatios().forEach((quantity, logRatio) -> getState(quantity).logRatio -= logRatio);
      }
      attributions.put(key, attributeError(measurement));
    });
    return hasError;
  }

  /** Returns what the measurements so far have shown. */
  public List<WorkModel.Sample> listSamples() {
    Map<Quantity, Double> weights = new LinkedHashMap<>();
    attributions
        .values()
        .forEach(
            each -> each.shares().forEach((key, share) -> weights.merge(key, share, Math::max)));
    List<WorkModel.Sample> samples = new ArrayList<>();
    weights.forEach((quantity, weight) -> {
      if (weight >= MIN_SAMPLE_WEIGHT) {
        samples.add(
            new WorkModel.Sample(
                quantity, constantsHash, getState(quantity).logRatio, Math.min(1, weight)));
      }
    });
    return samples;
  }

  private Attribution attributeError(Measurement uncorrected) {
    var attribution = new Attribution(new HashMap<>(), new LinkedHashMap<>());
    Map<Quantity, Double> shares = attribution.shares();
    for (int step = 0; step < MAX_STEP_COUNT; step++) {
      List<Term> terms =
          uncorrected.terms().stream()
              .map(term -> term.multiply(getFactor(term.quantities())))
              .toList();
      double estimate = Term.sumAmounts(terms);
      shares.clear();
      for (Term term : terms) {
        term.quantities()
            .forEach(each -> shares.merge(each, term.amount() / estimate, Double::sum));
      }
      double variance = 0;
      for (Map.Entry<Quantity, Double> share : shares.entrySet()) {
        variance += Math.pow(share.getValue() * getState(share.getKey()).deviation, 2);
      }
      double logError = Math.log(uncorrected.actual() / estimate);
      if (Math.abs(logError) < MIN_LOG_ERROR / 10 || !(variance > 0)) {
        break;
      }
      double gain = Math.clamp(logError, -MAX_LOG_STEP, MAX_LOG_STEP) / variance;
      shares.forEach((quantity, share) -> {
        State state = getState(quantity);
        double change = gain * share * state.deviation * state.deviation;
        state.logRatio += change;
        attribution.logRatios().merge(quantity, change, Double::sum);
      });
    }
    shares.replaceAll((_, share) -> share * uncorrected.weight());
    return attribution;
  }

  private State getState(Quantity quantity) {
    WorkModel attached = model;
    return attached == null
        ? new State(quantity, Correction.createEmpty(quantity.key(), quantity.isPlanSpecific()))
        : states.computeIfAbsent(
            quantity, _ -> new State(quantity, attached.getCorrection(quantity, constantsHash)));
  }
}
