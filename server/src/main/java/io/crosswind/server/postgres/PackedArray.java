package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.UuidVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An array parameter in a compact form, with the SQL that expands it at the server.
 *
 * <p>A uuid takes its 16 bytes. An integer or a text is split into a prefix and its last digits. A
 * run of values with one prefix and one number of digits takes that prefix once, and the XOR of
 * each number with the one before, at two digits a byte. A dense set takes a bitmap instead. See
 * journal/source-packed-keys.md.
 */
@SuppressWarnings("InlineFormatString")
public final class PackedArray {
  /** More digits might not fit a {@code bigint}. */
  private static final int MAX_DIGIT_COUNT = 18;

  /** A lateral subquery is always the inner side of a nested loop, which keeps the order. */
  private static final String RUNS_SQL =
      """
      SELECT v
        FROM unnest($2::text::text[], $3::text::int[], string_to_array(encode($4, 'hex'), 'b')) r (p, w, h),
          LATERAL (SELECT %s v
            FROM (SELECT unnest(string_to_array(h, 'a')) d) d) v\
      """;

  private static final String RUN_NUMBER_SQL = "bit_xor(d::int8) OVER (ROWS UNBOUNDED PRECEDING)";

  /** Expanding a sparser bitmap takes longer than parsing the digits. */
  private static final int MAX_BITS_PER_VALUE = 8;

  private static final String BITMAP_SQL =
      """
      SELECT %s
        FROM (SELECT *, generate_series(0, n - 1) i FROM unnest($2::text::text[], $3::text::int[],
          $4::text::int8[], $5::text::int[], $6::text::int[]) r (p, w, f, b, n)) r
        WHERE get_bit($7::bytea, b + i) = 1\
      """;

  private static final String UUIDS_SQL =
      """
      SELECT encode(substr($2::bytea, i, 16), 'hex')
        FROM generate_series(1, length($2::bytea), 16) i\
      """;

  /** The statement's time starts once its parameters have arrived. */
  private static final String DECODER_SQL =
      """
      SELECT date_part('epoch', clock_timestamp() - statement_timestamp())
      WHERE set_config($1, ARRAY(%s)::text, true) IS NOT NULL\
      """;

  /** What the values of a run share. A NULL has a null {@code prefix}. */
  private record Pattern(@Nullable String prefix, int digitCount) {}

  private record Run(Pattern pattern, LongStream.Builder numbers) {}

  private final String decoderSql;
  private final List<byte[]> parameters;
  private final String arrayType;

  private PackedArray(String decoderSql, List<byte[]> parameters, String arrayType) {
    this.decoderSql = decoderSql;
    this.parameters = parameters;
    this.arrayType = arrayType;
  }

  /**
   * Returns empty if {@code values} have no form of under two thirds of their text.
   *
   * @param isSet whether the array may have the values in another order, and each only once
   */
  public static Optional<PackedArray> packValues(
      TextColumn values, VectorType type, boolean isSet) {
    PackedArray packed =
        switch (type) {
          case INTEGER -> packRuns(values, isSet, "bigint[]");
          case TEXT -> packRuns(values, isSet, "text[]");
          case UUID -> packUuids(values);
          default -> null;
        };
    return Optional.ofNullable(packed)
        .filter(each -> 3 * each.countBytes() < 2 * values.getTextByteCount());
  }

  public long countBytes() {
    return parameters.stream().mapToLong(parameter -> parameter.length).sum();
  }

  /**
   * Returns the command that stores the array in a setting until the transaction ends, and returns
   * the seconds that this took. It must run under {@code search_path = pg_catalog}.
   */
  Command createDecoder(String settingName) {
    Command command =
        Command.of(DECODER_SQL.formatted(decoderSql), settingName)
            .withBinaryParameters()
            .withCaching();
    parameters.forEach(command::withParameter);
    return command;
  }

  /** Returns the SQL for the array that {@link #createDecoder} has stored. */
  String formatReference(String settingName) {
    return "current_setting('%s')::%s".formatted(settingName, arrayType);
  }

  private static @Nullable PackedArray packUuids(TextColumn values) {
    UuidVector uuids = values.getNulls().isEmpty() ? UuidVector.tryConvert(values) : null;
    if (uuids == null) {
      return null;
    }
    var bytes = ByteBuffer.allocate(Long.BYTES * uuids.getWords().length);
    bytes.asLongBuffer().put(uuids.getWords());
    return new PackedArray(UUIDS_SQL, List.of(bytes.array()), "uuid[]");
  }

  private static @Nullable PackedArray packRuns(
      TextColumn values, boolean isSet, String arrayType) {
    List<Run> runs = listRuns(values, isSet);
    if (runs.isEmpty()) {
      return null;
    }
    List<long[]> numbers = runs.stream().map(run -> run.numbers().build().toArray()).toList();
    List<@Nullable String> prefixes = new ArrayList<>();
    runs.forEach(run -> prefixes.add(run.pattern().prefix()));
    boolean isNumeric = arrayType.equals("bigint[]") && prefixes.stream().allMatch(""::equals);
    List<byte[]> parameters = new ArrayList<>();
    parameters.add(ArrayLiterals.encodeStrings(prefixes).getBytes(UTF_8));
    parameters.add(encodeNumbers(runs.stream().mapToLong(run -> run.pattern().digitCount())));
    if (isSet) {
      numbers.forEach(Arrays::sort);
      double bitCount = numbers.stream().mapToDouble(PackedArray::countBits).sum();
      if (bitCount <= (double) MAX_BITS_PER_VALUE * values.getRowCount()) {
        parameters.addAll(encodeBitmap(numbers, (int) bitCount));
        return new PackedArray(
            BITMAP_SQL.formatted(formatValue("f + i", isNumeric)), parameters, arrayType);
      }
    }
    parameters.add(encodeDigits(numbers));
    return new PackedArray(
        RUNS_SQL.formatted(formatValue(RUN_NUMBER_SQL, isNumeric)), parameters, arrayType);
  }

  /** Returns the SQL for the value of a run whose number is {@code numberSql}. */
  private static String formatValue(String numberSql, boolean isNumeric) {
    return isNumeric ? numberSql : "p || lpad((%s)::text, w, '0')".formatted(numberSql);
  }

  private static byte[] encodeDigits(List<long[]> runs) {
    var digits = new StringBuilder();
    for (long[] numbers : runs) {
      for (int index = 0; index < numbers.length; index++) {
        digits.append(index > 0 ? "a" : digits.isEmpty() ? "" : "b");
        digits.append(index == 0 ? numbers[0] : numbers[index] ^ numbers[index - 1]);
      }
    }
    if (digits.length() % 2 == 1) {
      digits.insert(0, '0');
    }
    return HexFormat.of().parseHex(digits);
  }

  /** Returns each sorted run's first number, first bit and number of bits, and then all bits. */
  private static List<byte[]> encodeBitmap(List<long[]> runs, int bitCount) {
    var bits = new BitSet(bitCount);
    LongStream.Builder firstBits = LongStream.builder();
    for (long[] numbers : runs) {
      int firstBit = bits.length();
      firstBits.add(firstBit);
      Arrays.stream(numbers).forEach(number -> bits.set(firstBit + (int) (number - numbers[0])));
    }
    return List.of(
        encodeNumbers(runs.stream().mapToLong(numbers -> numbers[0])),
        encodeNumbers(firstBits.build()),
        encodeNumbers(runs.stream().mapToLong(PackedArray::countBits)),
        bits.toByteArray());
  }

  private static long countBits(long[] sortedNumbers) {
    return sortedNumbers[sortedNumbers.length - 1] - sortedNumbers[0] + 1;
  }

  private static byte[] encodeNumbers(LongStream numbers) {
    return ArrayLiterals.encodeStrings(numbers.mapToObj(Long::toString).toList()).getBytes(UTF_8);
  }

  /** Returns no run if there would be more than one for every four values. */
  private static List<Run> listRuns(TextColumn values, boolean isSet) {
    List<Run> runs = new ArrayList<>();
    Map<Pattern, Run> runsByPattern = new LinkedHashMap<>();
    byte[] bytes = values.getBytes();
    for (int row = 0; row < values.getRowCount(); row++) {
      int start = values.getOffset(row);
      int end = start + values.getLength(row);
      int prefixEnd = end;
      long number = 0;
      for (long factor = 1;
          prefixEnd > Math.max(start, end - MAX_DIGIT_COUNT) && isDigit(bytes[prefixEnd - 1]);
          factor *= 10) {
        number += factor * (bytes[--prefixEnd] - '0');
      }
      var pattern =
          new Pattern(
              values.isNull(row) ? null : new String(bytes, start, prefixEnd - start, UTF_8),
              end - prefixEnd);
      Run run = runsByPattern.get(pattern);
      if (run == null) {
        if (4 * runs.size() > values.getRowCount()) {
          return List.of();
        }
        if (!isSet) {
          runsByPattern.clear();
        }
        run = new Run(pattern, LongStream.builder());
        runs.add(run);
        runsByPattern.put(pattern, run);
      }
      run.numbers().add(number);
    }
    return runs;
  }

  private static boolean isDigit(byte value) {
    return value >= '0' && value <= '9';
  }
}
