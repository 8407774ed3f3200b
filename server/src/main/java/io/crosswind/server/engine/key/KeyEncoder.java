package io.crosswind.server.engine.key;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.DictionaryVector;
import io.crosswind.server.batch.LargeArrays;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.UuidVector;
import io.crosswind.server.batch.Vectors;
import io.crosswind.server.value.Decimals;
import io.crosswind.server.value.Floats;
import io.crosswind.server.value.Interval;
import io.crosswind.server.value.Numerics;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;

/**
 * Encodes one column as words that sort, as signed numbers, in the order of its values. NULL starts
 * with an extreme word, and a second word tells it from an integer of that value.
 */
final class KeyEncoder {
  private static final VarHandle BIG_ENDIAN_WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** The last byte of a text word is 1 + its byte count, or more if the text continues. */
  private static final int TEXT_BYTES_PER_WORD = 7;

  /** A decimal's first word has its exponent, this many digits, and whether more digits follow. */
  private static final int FIRST_DIGIT_COUNT = 12;

  private static final int FURTHER_DIGIT_COUNT = 18;
  private static final int EXPONENT_SHIFT = 41;
  private static final int EXPONENT_BIAS = 1 << 18;

  private final long nullWord;
  private final int[] offsets;
  private long[] words;
  private int wordCount;

  private KeyEncoder(int rowCount, long nullWord) {
    this.nullWord = nullWord;
    offsets = new int[rowCount + 1];
    words = new long[rowCount];
  }

  static Keys encodeColumn(ColumnVector vector, KeyColumn column) {
    if (vector instanceof DictionaryVector dictionary && dictionary.hasFewEntries()) {
      int firstCode = dictionary.getNulls().isEmpty() ? 0 : -1;
      int[] codes = Vectors.listRows(firstCode, dictionary.getEntries().getRowCount());
      return encodeColumn(dictionary.getEntries().gather(codes, codes.length), column)
          .gather(dictionary.getCodes(), -firstCode);
    }
    VectorType type = column.type();
    ColumnVector values =
        type == VectorType.UUID
            ? Objects.requireNonNull(UuidVector.tryConvert(vector))
            : Vectors.convert(vector, type);
    long nullWord =
        column.areNullsFirst() == column.isDescending() ? Long.MAX_VALUE : Long.MIN_VALUE;
    if (!column.isDescending()
        && values instanceof LongVector longs
        && areValuesKeys(longs, nullWord)) {
      return new Keys(longs.getValues(), null);
    }
    var encoder = new KeyEncoder(values.getRowCount(), nullWord);
    switch (values) {
      case LongVector longs -> encoder.addWords(longs);
      case UuidVector uuids -> encoder.addUuids(uuids);
      default -> encoder.addTexts(values.toText(), type);
    }
    if (column.isDescending()) {
      for (int index = 0; index < encoder.wordCount; index++) {
        encoder.words[index] = ~encoder.words[index];
      }
    }
    return new Keys(encoder.words, encoder.offsets);
  }

  private static boolean areValuesKeys(LongVector vector, long nullWord) {
    VectorType type = vector.getType();
    if (type == VectorType.DECIMAL
        || type == VectorType.INTERVAL
        || type.isFloat()
        || !vector.getNulls().isEmpty()) {
      return false;
    }
    for (long value : vector.getValues()) {
      if (value == nullWord) {
        return false;
      }
    }
    return true;
  }

  private void addWords(LongVector vector) {
    long[] values = vector.getValues();
    VectorType type = vector.getType();
    for (int row = 0; row < values.length; row++) {
      long value = values[row];
      if (value == 0 && vector.isNull(row)) {
        addNull();
      } else if (type == VectorType.DECIMAL) {
        addPackedDecimal(value);
      } else if (type == VectorType.INTERVAL) {
        addInterval(Interval.unpack(value));
      } else {
        long word = type.isFloat() ? Floats.toSortableBits(Double.longBitsToDouble(value)) : value;
        addWord(word);
        if (word == nullWord) {
          addWord(0);
        }
      }
      offsets[row + 1] = wordCount;
    }
  }

  private void addUuids(UuidVector vector) {
    long[] values = vector.getWords();
    words = new long[values.length];
    for (int row = 0; row < offsets.length - 1; row++) {
      if (vector.isNull(row)) {
        addNull();
      } else {
        long highWord = values[2 * row] ^ Long.MIN_VALUE;
        addWord(highWord);
        if (highWord == nullWord) {
          addWord(0);
        }
        addWord(values[2 * row + 1] ^ Long.MIN_VALUE);
      }
      offsets[row + 1] = wordCount;
    }
  }

  private void addTexts(TextColumn text, VectorType type) {
    byte[] bytes = text.getBytes();
    boolean isTextual = type.isTextual();
    for (int row = 0; row < offsets.length - 1; row++) {
      int start = text.getOffset(row);
      int end = text.getOffset(row + 1);
      if (start == end && text.isNull(row)) {
        addNull();
      } else if (isTextual) {
        while (type == VectorType.PADDED_TEXT && end > start && bytes[end - 1] == ' ') {
          end--;
        }
        addText(bytes, start, end);
      } else if (type == VectorType.DECIMAL) {
        addDecimal(Numerics.parse(new String(bytes, start, end - start, US_ASCII)));
      } else {
        addInterval(Interval.parse(new String(bytes, start, end - start, US_ASCII)));
      }
      offsets[row + 1] = wordCount;
    }
  }

  private void addNull() {
    addWord(nullWord);
    addWord(nullWord);
  }

  private void addText(byte[] bytes, int start, int end) {
    int index = start;
    for (; end - index > TEXT_BYTES_PER_WORD; index += TEXT_BYTES_PER_WORD) {
      addWord(
          (((long) BIG_ENDIAN_WORDS.get(bytes, index) & ~0xFFL) | (TEXT_BYTES_PER_WORD + 2))
              ^ Long.MIN_VALUE);
    }
    int count = end - index;
    long word = 0;
    if (index + Long.BYTES <= bytes.length) {
      word = (long) BIG_ENDIAN_WORDS.get(bytes, index) & ~(-1L >>> (Byte.SIZE * count));
    } else {
      for (int position = 0; position < count; position++) {
        word |= (bytes[index + position] & 0xFFL) << (Byte.SIZE * (TEXT_BYTES_PER_WORD - position));
      }
    }
    addWord((word | (count + 1)) ^ Long.MIN_VALUE);
  }

  private void addInterval(Interval interval) {
    addWord(interval.getSpanDays());
    addWord(interval.getSpanMicros());
  }

  private void addPackedDecimal(long packed) {
    long unscaled = Decimals.getUnscaled(packed);
    if (unscaled == 0) {
      addWord(0);
      return;
    }
    long inversion = unscaled >> 63;
    long magnitude = Math.abs(unscaled);
    int digitCount = Decimals.countDigits(magnitude);
    long exponent =
        (long) (digitCount - Decimals.getScale(packed) + EXPONENT_BIAS) << EXPONENT_SHIFT;
    int extraCount = digitCount - FIRST_DIGIT_COUNT;
    if (extraCount <= 0) {
      addWord((exponent | ((magnitude * Decimals.getPowerOfTen(-extraCount)) << 1)) ^ inversion);
      return;
    }
    long rest = magnitude % Decimals.getPowerOfTen(extraCount);
    addWord(
        (exponent | ((magnitude / Decimals.getPowerOfTen(extraCount)) << 1) | Long.signum(rest))
            ^ inversion);
    if (rest != 0) {
      addWord(((rest * Decimals.getPowerOfTen(FURTHER_DIGIT_COUNT - extraCount)) << 1) ^ inversion);
    }
  }

  private void addDecimal(Number value) {
    if (!(value instanceof BigDecimal decimal)) {
      double special = value.doubleValue();
      addWord(
          Double.isNaN(special)
              ? Long.MAX_VALUE - 1
              : special > 0 ? Long.MAX_VALUE - 2 : Long.MIN_VALUE + 1);
      return;
    }
    if (decimal.signum() == 0) {
      addWord(0);
      return;
    }
    long inversion = decimal.signum() >> 1;
    String digits = decimal.unscaledValue().abs().toString();
    long exponent = (long) (digits.length() - decimal.scale() + EXPONENT_BIAS) << EXPONENT_SHIFT;
    int significantCount = digits.length();
    while (digits.charAt(significantCount - 1) == '0') {
      significantCount--;
    }
    for (int index = 0; index < significantCount; ) {
      long header = index == 0 ? exponent : 0;
      long group = 0;
      for (int end = index + (index == 0 ? FIRST_DIGIT_COUNT : FURTHER_DIGIT_COUNT);
          index < end;
          index++) {
        group = 10 * group + (index < significantCount ? digits.charAt(index) - '0' : 0);
      }
      addWord((header | (group << 1) | (index < significantCount ? 1 : 0)) ^ inversion);
    }
  }

  private void addWord(long word) {
    if (wordCount == words.length) {
      words =
          LargeArrays.allocateForValues(
              2L * Long.BYTES * wordCount,
              offsets.length,
              () -> Arrays.copyOf(words, 2 * wordCount));
    }
    words[wordCount++] = word;
  }
}
