package io.crosswind.server.postgres;

import io.crosswind.server.value.Decimals;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/** Decodes single values of PostgreSQL's binary format. */
final class BinaryValues {

  /** A numeric is its group count, weight, sign and scale, then groups of four decimal digits. */
  private static final int NUMERIC_HEADER_LENGTH = 8;

  static final int GROUP_DIGIT_COUNT = 4;
  private static final int GROUP_BASE = 10_000;
  private static final int MAX_PACKED_GROUP_COUNT = 4;
  static final short NEGATIVE = 0x4000;
  static final short NAN = (short) 0xC000;
  static final short POSITIVE_INFINITY = (short) 0xD000;
  static final short NEGATIVE_INFINITY = (short) 0xF000;

  private BinaryValues() {}

  static long readDate(ByteBuffer buffer, int offset) {
    return widenDate(buffer.getInt(offset));
  }

  /** Maps the infinite dates to the extreme words. */
  static long widenDate(int days) {
    return days == Integer.MAX_VALUE
        ? Long.MAX_VALUE
        : days == Integer.MIN_VALUE ? Long.MIN_VALUE : days;
  }

  /** Returns NOT_PACKED if the value does not fit into a word. */
  static long readPackedDecimal(ByteBuffer buffer, int offset) {
    int groupCount = buffer.getChar(offset);
    short sign = buffer.getShort(offset + 4);
    int scale = buffer.getShort(offset + 6);
    int exponent = GROUP_DIGIT_COUNT * (buffer.getShort(offset + 2) - groupCount + 1) + scale;
    if (sign < 0
        || groupCount > MAX_PACKED_GROUP_COUNT
        || GROUP_DIGIT_COUNT * groupCount + exponent > Decimals.MAX_SCALE) {
      return Decimals.pack(readNumeric(buffer, offset));
    }
    long magnitude = 0;
    for (int group = 0; group < groupCount; group++) {
      magnitude =
          GROUP_BASE * magnitude + buffer.getShort(offset + NUMERIC_HEADER_LENGTH + 2 * group);
    }
    long unscaled =
        exponent < 0
            ? magnitude / Decimals.getPowerOfTen(-exponent)
            : magnitude * Decimals.getPowerOfTen(exponent);
    return Decimals.pack(sign == NEGATIVE ? -unscaled : unscaled, scale);
  }

  static Number readNumeric(ByteBuffer buffer, int offset) {
    int groupCount = buffer.getChar(offset);
    short sign = buffer.getShort(offset + 4);
    if (sign < 0) {
      return sign == NAN
          ? Double.NaN
          : sign == POSITIVE_INFINITY ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
    }
    var digits = new StringBuilder(sign == NEGATIVE ? "-0" : "0");
    for (int group = 0; group < groupCount; group++) {
      digits.append(
          Integer.toString(
              GROUP_BASE + buffer.getShort(offset + NUMERIC_HEADER_LENGTH + 2 * group)),
          1,
          1 + GROUP_DIGIT_COUNT);
    }
    return new BigDecimal(digits.toString())
        .scaleByPowerOfTen(GROUP_DIGIT_COUNT * (buffer.getShort(offset + 2) - groupCount + 1))
        .setScale(buffer.getShort(offset + 6), RoundingMode.DOWN);
  }
}
