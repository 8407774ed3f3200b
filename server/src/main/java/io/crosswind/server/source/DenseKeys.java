package io.crosswind.server.source;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import io.crosswind.planner.plan.DenseKeyRead;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.TextColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Applies a statement's {@link DenseKeyRead} to the keys that it has got. */
final class DenseKeys {
  private static final int MAX_RANGE_COUNT = 16;

  /** More digits might not fit a {@code bigint}. */
  private static final int MAX_DIGIT_COUNT = 18;

  /** Text keys that consist of {@code prefix} and {@code digitCount} digits. */
  private record Pattern(String prefix, int digitCount) {
    static final Pattern INTEGER = new Pattern("", 0);

    String formatLiteral(long number) {
      String digits = Long.toString(number);
      return equals(INTEGER)
          ? "'%s'::int8".formatted(digits)
          : SqlText.quoteLiteral(prefix + Strings.padStart(digits, digitCount, '0')) + "::text";
    }
  }

  /** {@code numbers} are distinct and ascending. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Range(Pattern pattern, long[] numbers) {
    long getFirst() {
      return numbers[0];
    }

    long getLast() {
      return numbers[numbers.length - 1];
    }
  }

  private final TextColumn keys;

  /** For each key; null for NULL, and for a text that does not end in digits. */
  private final @Nullable Pattern[] patterns;

  private final long[] numbers;

  private DenseKeys(TextColumn keys, boolean isText) {
    this.keys = keys;
    patterns = new Pattern[keys.getRowCount()];
    numbers = new long[keys.getRowCount()];
    Pattern previous = Pattern.INTEGER;
    for (int row = 0; row < numbers.length; row++) {
      String key = keys.getString(row);
      if (key == null) {
        continue;
      }
      int prefixLength = isText ? CharMatcher.inRange('0', '9').negate().lastIndexIn(key) + 1 : 0;
      int digitCount = key.length() - prefixLength;
      // The text functions count an ASCII prefix alike in every encoding.
      if (isText
          && (digitCount == 0
              || digitCount > MAX_DIGIT_COUNT
              || keys.getLength(row) != key.length())) {
        continue;
      }
      Pattern pattern = isText ? new Pattern(key.substring(0, prefixLength), digitCount) : previous;
      previous = pattern.equals(previous) ? previous : pattern;
      patterns[row] = previous;
      numbers[row] = Long.parseLong(key, prefixLength, key.length(), 10);
    }
  }

  /**
   * Returns a statement with the same rows that reads the dense keys as ranges and looks up the
   * others, or {@code statement} if at most half of its keys are dense.
   */
  static SourceStatement replaceDenseKeys(SourceStatement statement) {
    DenseKeyRead read = statement.denseKeyRead();
    if (read == null) {
      return statement;
    }
    SourceStatement.Input input = statement.inputs().get(read.inputIndex());
    if (input.batches().stream().mapToLong(Batch::rowCount).sum() < DenseKeyRead.MIN_KEY_COUNT) {
      return statement;
    }
    var denseKeys =
        new DenseKeys(
            Batch.concatenateColumn(input.batches(), 0).toText(),
            input.types().getFirst() != VectorType.INTEGER);
    List<Range> ranges = denseKeys.chooseRanges(read.maxSpanPerKey());
    List<Batch> otherKeys = ranges.isEmpty() ? input.batches() : denseKeys.listKeysOutside(ranges);
    long otherKeyCount = otherKeys.stream().mapToLong(Batch::rowCount).sum();
    if (2 * otherKeyCount >= denseKeys.numbers.length) {
      return statement;
    }

    List<SourceStatement.Input> inputs = new ArrayList<>(statement.inputs());
    inputs.set(read.inputIndex(), input.withBatches(otherKeys));
    return statement.withText(
        read.prefixSql() + formatCondition(read, ranges, otherKeyCount > 0) + read.suffixSql(),
        inputs);
  }

  private List<Range> chooseRanges(double maxSpanPerKey) {
    Map<Pattern, LongStream.Builder> numbersByPattern = new LinkedHashMap<>();
    for (int row = 0; row < numbers.length; row++) {
      Pattern pattern = patterns[row];
      if (pattern != null) {
        numbersByPattern.computeIfAbsent(pattern, _ -> LongStream.builder()).add(numbers[row]);
      }
    }
    return numbersByPattern.entrySet().stream()
        .flatMap(entry ->
            findRanges(entry.getKey(), sortDistinct(entry.getValue().build()), maxSpanPerKey)
                .stream())
        .sorted(Comparator.comparingInt(range -> -range.numbers().length))
        .limit(MAX_RANGE_COUNT)
        .toList();
  }

  private static long[] sortDistinct(LongStream numbers) {
    long[] sorted = numbers.sorted().toArray();
    return IntStream.range(0, sorted.length)
        .filter(index -> index == 0 || sorted[index] != sorted[index - 1])
        .mapToLong(index -> sorted[index])
        .toArray();
  }

  /**
   * Each key gains {@code maxSpanPerKey} less its distance from the one before. A range ends where
   * its gain was largest, once it has lost all of that or the worth of a smallest range.
   */
  private static List<Range> findRanges(Pattern pattern, long[] keys, double maxSpanPerKey) {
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
          ranges.add(new Range(pattern, Arrays.copyOfRange(keys, start, bestEnd)));
        }
        start = index;
        bestEnd = index + 1;
        gain = 0;
        bestGain = 0;
      }
    }
    return ranges;
  }

  /** Omits NULL, which matches no row. */
  private List<Batch> listKeysOutside(List<Range> ranges) {
    List<Batch> batches = new ArrayList<>();
    var builder = new BatchBuilder(1, batches::add);
    for (int row = 0; row < numbers.length; row++) {
      if (!keys.isNull(row) && !isInRange(row, ranges)) {
        builder.copyValue(0, keys, row);
        builder.finishRow();
      }
    }
    builder.flush();
    return batches;
  }

  private boolean isInRange(int row, List<Range> ranges) {
    for (Range range : ranges) {
      if (numbers[row] >= range.getFirst()
          && numbers[row] <= range.getLast()
          && range.pattern().equals(patterns[row])) {
        return true;
      }
    }
    return false;
  }

  /** An index can search the first conjunct, and the second alone is the exact condition. */
  private static String formatCondition(
      DenseKeyRead read, List<Range> ranges, boolean hasOtherKeys) {
    var searches = new StringJoiner(" OR ");
    var tests = new StringJoiner(" ");
    String column = read.columnSql();
    for (Range range : ranges) {
      Pattern pattern = range.pattern();
      String bounds =
          "BETWEEN %s AND %s"
              .formatted(
                  pattern.formatLiteral(range.getFirst()), pattern.formatLiteral(range.getLast()));
      searches.add(column + " " + bounds);
      tests.add(
          pattern.equals(Pattern.INTEGER)
              ? "WHEN %s %s THEN %s".formatted(column, bounds, formatBitTest(range, column))
              : ("WHEN %1$s COLLATE \"C\" %2$s AND octet_length(%1$s) = %3$d"
                      + " AND octet_length(rtrim(textsend(%1$s), '0123456789')) = %4$d THEN %5$s")
                  .formatted(
                      column,
                      bounds,
                      pattern.prefix().length() + pattern.digitCount(),
                      pattern.prefix().length(),
                      formatBitTest(
                          range, "right(%s, %d)::int8".formatted(column, pattern.digitCount()))));
    }
    if (hasOtherKeys) {
      searches.add(read.matchSql());
    }
    return "(%s) AND CASE %s ELSE %s END".formatted(searches, tests, read.matchSql());
  }

  /** {@code numberSql} must lie within {@code range}. */
  private static String formatBitTest(Range range, String numberSql) {
    var bits = new BitSet();
    Arrays.stream(range.numbers()).forEach(number -> bits.set((int) (number - range.getFirst())));
    return bits.cardinality() == bits.length()
        ? "true"
        : "get_bit(decode('%s', 'base64'), %s - '%d'::int8) = 1"
            .formatted(
                Base64.getEncoder().encodeToString(bits.toByteArray()),
                numberSql,
                range.getFirst());
  }
}
