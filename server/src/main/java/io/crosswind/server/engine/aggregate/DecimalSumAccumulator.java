package io.crosswind.server.engine.aggregate;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.engine.expression.Words;
import io.crosswind.server.value.Decimals;
import io.crosswind.server.value.Numerics;
import io.crosswind.server.value.ValueErrors;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** {@code sum} and {@code avg} of integers and decimals. */
final class DecimalSumAccumulator implements Accumulator {
  private final VectorType type;
  private final VectorType resultType;
  private final boolean isAverage;
  private long[] counts = new long[0];

  /** Packed decimals. A group's sum is its element here plus its element of {@code excesses}. */
  private long[] sums = new long[0];

  /** Empty until a sum does not fit into a word. */
  private @Nullable Number[] excesses = new Number[0];

  DecimalSumAccumulator(VectorType type, VectorType resultType, boolean isAverage) {
    this.type = type;
    this.resultType = resultType;
    this.isAverage = isAverage;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    if (groupCount > counts.length) {
      counts = Arrays.copyOf(counts, Accumulators.computeCapacity(counts.length, groupCount));
      sums = Arrays.copyOf(sums, counts.length);
    }
  }

  @Override
  public void addValues(int[] groups, ColumnVector values) {
    ColumnVector converted = Vectors.convert(values, type);
    if (!(converted instanceof LongVector vector)) {
      for (int row = 0; row < groups.length; row++) {
        if (!converted.isNull(row)) {
          counts[groups[row]]++;
          addExcess(groups[row], Words.readNumeric(converted, row));
        }
      }
      return;
    }
    long[] words = vector.getValues();
    boolean isInteger = type == VectorType.INTEGER;
    for (int row = 0; row < groups.length; row++) {
      long packed = isInteger ? Decimals.pack(words[row], 0) : words[row];
      if (packed == Decimals.NOT_PACKED) {
        addExcess(groups[row], BigDecimal.valueOf(words[row]));
      } else {
        addPacked(groups[row], packed);
      }
      counts[groups[row]]++;
    }
    // The word of a NULL is 0, so only the counts have to be corrected.
    BitSet nulls = vector.getNulls();
    for (int row = nulls.nextSetBit(0); row >= 0; row = nulls.nextSetBit(row + 1)) {
      counts[groups[row]]--;
    }
  }

  @Override
  public void mergeGroup(int group, Accumulator source, int sourceGroup) {
    var other = (DecimalSumAccumulator) source;
    counts[group] += other.counts[sourceGroup];
    addPacked(group, other.sums[sourceGroup]);
    Number excess = other.findExcess(sourceGroup);
    if (excess != null) {
      addExcess(group, excess);
    }
  }

  @Override
  public ColumnVector computeResults(int start, int end) {
    BitSet nulls = Accumulators.findEmptyGroups(counts, start, end);
    if (resultType == VectorType.INTEGER) {
      return Words.createWords(
          resultType,
          end - start,
          nulls,
          row ->
              findExcess(start + row) == null
                  ? Decimals.getUnscaled(sums[start + row])
                  : convertToBigint(getSum(start + row)));
    }
    return Words.createDecimals(
        end - start,
        nulls,
        row ->
            isAverage || findExcess(start + row) != null ? Decimals.NOT_PACKED : sums[start + row],
        row ->
            isAverage
                ? Numerics.divide(getSum(start + row), BigDecimal.valueOf(counts[start + row]))
                : getSum(start + row));
  }

  @Override
  public long getHeapByteCount() {
    int bytesPerExcess = 96;
    return 2L * Long.BYTES * counts.length + (long) bytesPerExcess * excesses.length;
  }

  private void addPacked(int group, long packed) {
    long sum = Decimals.add(sums[group], packed);
    if (sum == Decimals.NOT_PACKED) {
      addExcess(group, Decimals.toBigDecimal(sums[group]));
      sum = packed;
    }
    sums[group] = sum;
  }

  private void addExcess(int group, Number value) {
    Number excess = findExcess(group);
    if (group >= excesses.length) {
      excesses = Arrays.copyOf(excesses, counts.length);
    }
    excesses[group] = excess == null ? value : Numerics.add(excess, value);
  }

  private @Nullable Number findExcess(int group) {
    return group < excesses.length ? excesses[group] : null;
  }

  private Number getSum(int group) {
    Number excess = findExcess(group);
    BigDecimal sum = Decimals.toBigDecimal(sums[group]);
    return excess == null ? sum : Numerics.add(excess, sum);
  }

  private static long convertToBigint(Number sum) {
    try {
      return ((BigDecimal) sum).longValueExact();
    } catch (ArithmeticException _) {
      throw ValueErrors.createNumericRangeError("bigint out of range");
    }
  }
}
