package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.UuidVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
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
 * each number with the one before, at two digits a byte. See journal/source-packed-keys.md.
 */
public final class PackedArray {
  /** More digits might not fit a {@code bigint}. */
  private static final int MAX_DIGIT_COUNT = 18;

  /** A lateral subquery is always the inner side of a nested loop, which keeps the order. */
  private static final String RUNS_SQL =
      """
      SELECT set_config($1, ARRAY(SELECT v
        FROM unnest($2::text::text[], $3::text::int[], string_to_array(encode($4, 'hex'), 'b')) r (p, w, h),
          LATERAL (SELECT p || lpad((bit_xor(d::int8) OVER (ROWS UNBOUNDED PRECEDING))::text, w, '0') v
            FROM (SELECT unnest(string_to_array(h, 'a')) d) d) v)::text, true) IS NULL\
      """;

  private static final String UUIDS_SQL =
      """
      SELECT set_config($1, ARRAY(SELECT encode(substr($2::bytea, i, 16), 'hex')
        FROM generate_series(1, length($2::bytea), 16) i)::text, true) IS NULL\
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
   * @param canReorder whether the array may have the values in another order
   */
  public static Optional<PackedArray> packValues(
      TextColumn values, VectorType type, boolean canReorder) {
    PackedArray packed =
        switch (type) {
          case INTEGER -> packRuns(values, canReorder, "bigint[]");
          case TEXT -> packRuns(values, canReorder, "text[]");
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
   * Returns the command that stores the array in a setting until the transaction ends. It must run
   * under {@code search_path = pg_catalog}.
   */
  Command createDecoder(String settingName) {
    Command command = Command.of(decoderSql, settingName).withBinaryParameters().withCaching();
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
      TextColumn values, boolean canReorder, String arrayType) {
    List<Run> runs = listRuns(values, canReorder);
    if (runs.isEmpty()) {
      return null;
    }
    var digits = new StringBuilder();
    for (Run run : runs) {
      long[] numbers = run.numbers().build().toArray();
      if (canReorder) {
        Arrays.sort(numbers);
      }
      for (int index = 0; index < numbers.length; index++) {
        digits.append(index > 0 ? "a" : digits.isEmpty() ? "" : "b");
        digits.append(index == 0 ? numbers[0] : numbers[index] ^ numbers[index - 1]);
      }
    }
    if (digits.length() % 2 == 1) {
      digits.insert(0, '0');
    }
    List<@Nullable String> prefixes = new ArrayList<>();
    runs.forEach(run -> prefixes.add(run.pattern().prefix()));
    List<String> digitCounts =
        runs.stream().map(run -> Integer.toString(run.pattern().digitCount())).toList();
    return new PackedArray(
        RUNS_SQL,
        List.of(
            ArrayLiterals.encodeStrings(prefixes).getBytes(UTF_8),
            ArrayLiterals.encodeStrings(digitCounts).getBytes(UTF_8),
            HexFormat.of().parseHex(digits)),
        arrayType);
  }

  /** Returns no run if there would be more than one for every four values. */
  private static List<Run> listRuns(TextColumn values, boolean canReorder) {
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
        if (!canReorder) {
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
