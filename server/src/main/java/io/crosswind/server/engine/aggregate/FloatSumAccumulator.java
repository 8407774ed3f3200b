package io.crosswind.server.engine.aggregate;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.engine.expression.Words;
import io.crosswind.server.value.Floats;
import io.crosswind.server.value.ValueErrors;
import java.util.Arrays;

/** {@code sum} and {@code avg} of floats. */
final class FloatSumAccumulator implements Accumulator {
  private final VectorType type;
  private final VectorType resultType;
  private final boolean isAverage;
  private long[] counts = new long[0];
  private double[] sums = new double[0];

  /** PostgreSQL's {@code avg} also sums the squared deviations, and fails if they overflow. */
  private double[] squaredDeviations = new double[0];

  FloatSumAccumulator(VectorType type, VectorType resultType, boolean isAverage) {
    this.type = type;
    this.resultType = resultType;
    this.isAverage = isAverage;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    if (groupCount > counts.length) {
      counts = Arrays.copyOf(counts, Accumulators.computeCapacity(counts.length, groupCount));
      sums = Arrays.copyOf(sums, counts.length);
      squaredDeviations = Arrays.copyOf(squaredDeviations, isAverage ? counts.length : 0);
    }
  }

  @Override
  public void addValues(int[] groups, ColumnVector values) {
    long[] words = Words.readWords(values, type);
    for (int row = 0; row < groups.length; row++) {
      if (words[row] != 0 || !values.isNull(row)) {
        addSum(groups[row], Double.longBitsToDouble(words[row]), 1);
      }
    }
  }

  @Override
  public void mergeGroup(int group, Accumulator source, int sourceGroup) {
    var other = (FloatSumAccumulator) source;
    if (other.counts[sourceGroup] > 0) {
      addSum(group, other.sums[sourceGroup], other.counts[sourceGroup]);
      if (isAverage) {
        squaredDeviations[group] =
            Floats.add(squaredDeviations[group], other.squaredDeviations[sourceGroup]);
      }
    }
  }

  @Override
  public ColumnVector computeResults(int start, int end) {
    return Words.createWords(
        resultType,
        end - start,
        Accumulators.findEmptyGroups(counts, start, end),
        row ->
            Double.doubleToLongBits(
                isAverage ? sums[start + row] / (double) counts[start + row] : sums[start + row]));
  }

  @Override
  public long getHeapByteCount() {
    return Long.BYTES * (2L * counts.length + squaredDeviations.length);
  }

  /** {@code sum} starts from its first value and {@code avg} from 0, which differs for -0. */
  private void addSum(int group, double value, long count) {
    double sum = counts[group] == 0 && !isAverage ? value : Floats.add(sums[group], value);
    if (isAverage && counts[group] > 0 && Double.isFinite(sum)) {
      double difference = sums[group] / (double) counts[group] - value / (double) count;
      double weight = (double) counts[group] * (double) count / (double) (counts[group] + count);
      squaredDeviations[group] += weight * difference * difference;
      if (Double.isInfinite(squaredDeviations[group])) {
        throw ValueErrors.createNumericRangeError("value out of range: overflow");
      }
    }
    sums[group] = resultType == VectorType.FLOAT4 ? Floats.narrow(sum) : sum;
    counts[group] += count;
  }
}
