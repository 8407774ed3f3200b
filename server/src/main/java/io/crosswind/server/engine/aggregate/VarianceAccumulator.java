package io.crosswind.server.engine.aggregate;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.expression.Casts;
import io.crosswind.server.engine.expression.Words;
import io.crosswind.server.value.Decimals;
import io.crosswind.server.value.Numerics;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.BitSet;

/** The variance or standard deviation of integers and decimals, from exact sums. */
final class VarianceAccumulator implements Accumulator {
  private final VectorType type;
  private final boolean isSample;
  private final boolean isDeviation;
  private final Accumulator counts = new CountAccumulator();
  private final Accumulator sums =
      new DecimalSumAccumulator(VectorType.DECIMAL, VectorType.DECIMAL, false);
  private final Accumulator squareSums =
      new DecimalSumAccumulator(VectorType.DECIMAL, VectorType.DECIMAL, false);

  VarianceAccumulator(VectorType type, boolean isSample, boolean isDeviation) {
    this.type = type;
    this.isSample = isSample;
    this.isDeviation = isDeviation;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    counts.ensureCapacity(groupCount);
    sums.ensureCapacity(groupCount);
    squareSums.ensureCapacity(groupCount);
  }

  @Override
  public void addValues(int[] groups, ColumnVector values) {
    ColumnVector decimals = Vectors.convert(Casts.castToDecimal(values, type), VectorType.DECIMAL);
    counts.addValues(groups, decimals);
    sums.addValues(groups, decimals);
    squareSums.addValues(
        groups,
        Words.mapDecimals(
            decimals,
            word -> Decimals.multiply(word, word),
            value -> Numerics.multiply(value, value)));
  }

  @Override
  public void mergeGroup(int group, Accumulator source, int sourceGroup) {
    var other = (VarianceAccumulator) source;
    counts.mergeGroup(group, other.counts, sourceGroup);
    sums.mergeGroup(group, other.sums, sourceGroup);
    squareSums.mergeGroup(group, other.squareSums, sourceGroup);
  }

  @Override
  public ColumnVector computeResults(int start, int end) {
    long[] valueCounts = Words.readWords(counts.computeResults(start, end), VectorType.INTEGER);
    ColumnVector totals = sums.computeResults(start, end);
    ColumnVector squareTotals = squareSums.computeResults(start, end);
    var nulls = new BitSet();
    for (int row = 0; row < valueCounts.length; row++) {
      nulls.set(row, valueCounts[row] <= (isSample ? 1 : 0));
    }
    return Words.createDecimals(
        valueCounts.length,
        nulls,
        row ->
            computeResult(
                valueCounts[row],
                Words.readNumeric(totals, row),
                Words.readNumeric(squareTotals, row)));
  }

  @Override
  public long getHeapByteCount() {
    return counts.getHeapByteCount() + sums.getHeapByteCount() + squareSums.getHeapByteCount();
  }

  private Number computeResult(long count, Number sum, Number squareSum) {
    if (!(sum instanceof BigDecimal total && squareSum instanceof BigDecimal squareTotal)) {
      return Double.NaN;
    }
    BigDecimal numerator =
        squareTotal.multiply(BigDecimal.valueOf(count)).subtract(total.multiply(total));
    if (numerator.signum() <= 0) {
      return BigDecimal.ZERO;
    }
    var variance =
        (BigDecimal)
            Numerics.divide(
                numerator,
                BigDecimal.valueOf(count)
                    .multiply(BigDecimal.valueOf(isSample ? count - 1 : count)));
    if (!isDeviation) {
      return variance;
    }
    // One more digit than the result decides its rounding.
    int scale = variance.scale() + 1;
    return new BigDecimal(variance.movePointRight(2 * scale).toBigInteger().sqrt(), scale)
        .setScale(scale - 1, RoundingMode.HALF_UP);
  }
}
