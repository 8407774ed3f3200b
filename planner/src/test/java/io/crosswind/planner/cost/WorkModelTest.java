package io.crosswind.planner.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosswind.planner.cost.Quantity.Term;
import io.crosswind.planner.cost.QueryCorrections.Measurement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.lifecycle.BeforeTry;
import org.junit.jupiter.api.Test;

class WorkModelTest {
  private static final Quantity ROWS = Quantity.Kind.ROWS_PER_KEY.of(1);
  private static final Quantity ACCESS = Quantity.Kind.ACCESS_SECONDS.of(1);
  private static final Quantity FUNCTION = Quantity.Kind.FUNCTION_SECONDS.of(1);

  private final AtomicLong nowNanos = new AtomicLong();
  private WorkModel model = new WorkModel(nowNanos::get);
  private long queryCount;

  @BeforeTry
  void resetModel() {
    model = new WorkModel();
  }

  @Property(seed = "1", tries = 50)
  void learnsConstantBiasFromTwoQueries(@ForAll @DoubleRange(min = 0.01, max = 100) double factor) {
    recordQueries(ROWS, factor, 2);
    assertThat(startQuery(-1).getFactor(ROWS)).isBetween(factor / 2.1, factor * 2.1);
    recordQueries(ROWS, factor, 30);
    assertThat(startQuery(-1).getFactor(ROWS)).isCloseTo(factor, withinPercentage(5));
  }

  @Test
  void overlayTakesSamplesAsExactAndLeavesItsParentUnchanged() {
    var shared = new WorkModel();
    Quantity learned = Quantity.Kind.ROW_WIDTH.of(1);
    Quantity measured = Quantity.Kind.ROW_WIDTH.of(2);
    shared.recordSample(new WorkModel.Sample(learned, 0, 0.5, 1));
    WorkModel overlay = shared.createOverlay();

    overlay.recordSample(new WorkModel.Sample(measured, 0, 5, 0.1));

    assertThat(overlay.getCorrection(measured, 0).mean()).isEqualTo(5);
    assertThat(overlay.getCorrection(learned, 0)).isEqualTo(shared.getCorrection(learned, 0));
    assertThat(shared.getCorrection(measured, 0).sampleCount()).isZero();
  }

  @Test
  void keepsHotKeyApartFromOtherConstants() {
    recordQueries(ROWS, 1, 10);
    recordQueries(ROWS, 20_000, 1);
    assertThat(startQuery(queryCount).getFactor(ROWS)).isCloseTo(20_000, withinPercentage(5));
    assertThat(startQuery(-1).getFactor(ROWS)).isCloseTo(1, withinPercentage(5));
  }

  @Test
  void followsLastingChangeAfterFourSamples() {
    recordQueries(ACCESS, 1, 30);
    recordQueries(ACCESS, 3, 1);
    assertThat(startQuery(-1).getFactor(ACCESS)).isCloseTo(1, withinPercentage(5));
    recordQueries(ACCESS, 3, 3);
    assertThat(startQuery(-1).getFactor(ACCESS)).isCloseTo(3, withinPercentage(5));
  }

  @Test
  void forgetsCorrectionThatNoQueryRenews() {
    recordQueries(ROWS, 100, 5);
    nowNanos.addAndGet(Duration.ofDays(3).toNanos());
    assertThat(startQuery(-1).getFactor(ROWS)).isEqualTo(1);
  }

  @Property(seed = "1", tries = 200)
  void matchesMeasurementHoweverOftenItIsApplied(
      @ForAll @DoubleRange(min = 0.01, max = 100) double functionSeconds,
      @ForAll @DoubleRange(min = 0.01, max = 1000) double actualSeconds) {
    QueryCorrections corrections = startQuery(1);
    var _ = corrections.applyMeasurements(measureScan(corrections, functionSeconds, actualSeconds));
    double accessFactor = corrections.getFactor(ACCESS);

    assertThat(
            corrections.applyMeasurements(measureScan(corrections, functionSeconds, actualSeconds)))
        .isFalse();
    assertThat(corrections.getFactor(ACCESS)).isCloseTo(accessFactor, withinPercentage(1));
    assertThat(accessFactor + functionSeconds * corrections.getFactor(FUNCTION))
        .isCloseTo(actualSeconds, withinPercentage(3));
  }

  @Test
  void soonForgetsThatOnePlanWasSlow() {
    Quantity operators = Quantity.Kind.OPERATOR_SECONDS.of(1);
    recordQueries(operators, 6, 3);
    recordQueries(FUNCTION, 6, 3);
    nowNanos.addAndGet(Duration.ofMinutes(6).toNanos());
    assertThat(startQuery(-1).getFactor(operators)).isEqualTo(1);
    assertThat(startQuery(-1).getFactor(FUNCTION)).isCloseTo(6, withinPercentage(5));
  }

  @Test
  void attributesErrorToTheLessCertainQuantity() {
    recordQueries(ACCESS, 1, 10);
    QueryCorrections corrections = startQuery(-1);

    assertThat(corrections.applyMeasurements(measureScan(corrections, 1, 20))).isTrue();
    assertThat(corrections.getFactor(ACCESS)).isCloseTo(1, withinPercentage(2));
    assertThat(corrections.getFactor(FUNCTION)).isCloseTo(19, withinPercentage(3));
  }

  @Test
  void ignoresMeasurementsAndCopiesThatAreNotFinite() {
    for (double value : new double[] {Double.NaN, Double.POSITIVE_INFINITY, -1, 0}) {
      recordQueries(ROWS, value, 1);
    }
    model.mergeCorrection(new Correction(ROWS.key(), false, 1000, 1, Float.NaN, 0, 0, 0));
    assertThat(model.listCorrections()).isEmpty();
  }

  @Test
  void keepsTheCopyWithMoreSamples() {
    recordQueries(ACCESS, 1.5, 1);
    List<Correction> older = model.listCorrections();
    recordQueries(ACCESS, 1.2, 1);
    List<Correction> newer = model.listCorrections();
    var other = new WorkModel();
    newer.forEach(other::mergeCorrection);
    older.forEach(other::mergeCorrection);
    assertThat(other.listCorrections()).isEqualTo(newer).isNotEqualTo(older);
  }

  @Test
  void boundsTheNumberOfCorrections() {
    for (long key = 0; key < WorkModel.MAX_CORRECTION_COUNT + 1000; key++) {
      recordQueries(Quantity.Kind.ROW_WIDTH.of(key), 2, 1);
    }
    assertThat(model.listCorrections().size()).isEqualTo(WorkModel.MAX_CORRECTION_COUNT);
  }

  /** Each query has constants of its own. */
  private void recordQueries(Quantity quantity, double factor, int count) {
    for (int index = 0; index < count; index++) {
      QueryCorrections corrections = startQuery(++queryCount);
      var _ =
          corrections.applyMeasurements(
              Map.of(
                  1L, new Measurement(List.of(corrections.correctTerm(1, quantity)), factor, 1)));
      corrections.listSamples().forEach(model::recordSample);
    }
  }

  private static Map<Long, Measurement> measureScan(
      QueryCorrections corrections, double functionSeconds, double actualSeconds) {
    List<Term> terms =
        List.of(
            corrections.correctTerm(1, ACCESS), corrections.correctTerm(functionSeconds, FUNCTION));
    return Map.of(1L, new Measurement(terms, actualSeconds, 1));
  }

  private QueryCorrections startQuery(long constantsHash) {
    var corrections = new QueryCorrections();
    corrections.attachModel(model, constantsHash);
    return corrections;
  }
}
