package io.crosswind.server.source;

import io.crosswind.planner.plan.DenseKeyRead;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** Applies a statement's {@link DenseKeyRead} to the keys that it has got. */
final class DenseKeys {
  private static final int MAX_RANGE_COUNT = 16;

  /** The sorted keys from index {@code start} up to {@code end}. */
  private record Range(int start, int end) {
    int countKeys() {
      return end - start;
    }
  }

  private DenseKeys() {}

  /**
   * Returns a statement with the same rows that reads the dense keys as ranges and looks up the
   * others, or {@code statement} if less than half of its keys are dense.
   */
  static SourceStatement replaceDenseKeys(SourceStatement statement) {
    DenseKeyRead read = statement.denseKeyRead();
    SourceStatement.Input input = read == null ? null : statement.inputs().get(read.inputIndex());
    if (read == null
        || input == null
        || input.batches().stream().mapToLong(Batch::rowCount).sum() < DenseKeyRead.MIN_KEY_COUNT
        || !(Vectors.convert(Batch.concatenateColumn(input.batches(), 0), VectorType.INTEGER)
            instanceof LongVector vector)) {
      return statement;
    }
    long[] keys =
        IntStream.range(0, vector.getRowCount())
            .filter(row -> !vector.isNull(row))
            .mapToLong(row -> vector.getValues()[row])
            .sorted()
            .toArray();
    keys = removeDuplicates(keys);
    List<Range> ranges = findRanges(keys, read.maxSpanPerKey());
    if (2L * ranges.stream().mapToInt(Range::countKeys).sum() <= keys.length) {
      return statement;
    }

    List<SourceStatement.Input> inputs = new ArrayList<>(statement.inputs());
    inputs.set(read.inputIndex(), input.withBatches(listOtherKeys(keys, ranges)));
    return statement.withText(
        read.prefixSql() + formatCondition(read, keys, ranges) + read.suffixSql(), inputs);
  }

  private static long[] removeDuplicates(long[] sortedKeys) {
    return IntStream.range(0, sortedKeys.length)
        .filter(index -> index == 0 || sortedKeys[index] != sortedKeys[index - 1])
        .mapToLong(index -> sortedKeys[index])
        .toArray();
  }

  /**
   * Each key gains {@code maxSpanPerKey} less its distance from the one before. A range ends where
   * its gain was largest, once it has lost all of that or the worth of a smallest range.
   */
  private static List<Range> findRanges(long[] keys, double maxSpanPerKey) {
    List<Range> ranges = new ArrayList<>();
    double maxLoss = DenseKeyRead.MIN_KEY_COUNT * maxSpanPerKey;
    int start = 0;
    int bestEnd = 1;
    double gain = 0;
    double bestGain = 0;
    for (int index = 1; index <= keys.length; index++) {
      // The difference of ascending keys is negative if it has overflowed.
      long distance = index < keys.length ? keys[index] - keys[index - 1] : -1;
      gain += maxSpanPerKey - (distance < 0 ? Double.POSITIVE_INFINITY : (double) distance);
      if (gain >= bestGain) {
        bestGain = gain;
        bestEnd = index + 1;
      } else if (gain < Math.max(0, bestGain - maxLoss)) {
        if (bestEnd - start >= DenseKeyRead.MIN_KEY_COUNT) {
          ranges.add(new Range(start, bestEnd));
        }
        start = index;
        bestEnd = index + 1;
        gain = 0;
        bestGain = 0;
      }
    }
    return ranges.stream()
        .sorted(Comparator.comparingInt(Range::countKeys).reversed())
        .limit(MAX_RANGE_COUNT)
        .toList();
  }

  private static List<Batch> listOtherKeys(long[] keys, List<Range> ranges) {
    var denseIndexes = new BitSet();
    ranges.forEach(range -> denseIndexes.set(range.start(), range.end()));
    long[] others =
        IntStream.range(0, keys.length)
            .filter(index -> !denseIndexes.get(index))
            .mapToLong(index -> keys[index])
            .toArray();
    return others.length == 0
        ? List.of()
        : List.of(
            new Batch(
                others.length, List.of(new LongVector(VectorType.INTEGER, others, new BitSet()))));
  }

  /** An index can search the first conjunct, and the second alone is the exact condition. */
  private static String formatCondition(DenseKeyRead read, long[] keys, List<Range> ranges) {
    var searches = new StringJoiner(" OR ");
    var tests = new StringJoiner(" ");
    for (Range range : ranges) {
      long first = keys[range.start()];
      long last = keys[range.end() - 1];
      var bits = new BitSet();
      Arrays.stream(keys, range.start(), range.end()).forEach(key -> bits.set((int) (key - first)));
      String search =
          "%s BETWEEN '%d'::int8 AND '%d'::int8".formatted(read.columnSql(), first, last);
      searches.add(search);
      tests.add(
          bits.cardinality() == bits.length()
              ? "WHEN %s THEN true".formatted(search)
              : "WHEN %s THEN pg_catalog.get_bit(pg_catalog.decode('%s', 'base64'), %s - '%d'::int8) = 1"
                  .formatted(
                      search,
                      Base64.getEncoder().encodeToString(bits.toByteArray()),
                      read.columnSql(),
                      first));
    }
    if (ranges.stream().mapToInt(Range::countKeys).sum() < keys.length) {
      searches.add(read.matchSql());
    }
    return "(%s) AND CASE %s ELSE %s END".formatted(searches, tests, read.matchSql());
  }
}
