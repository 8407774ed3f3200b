package io.crosswind.server.value;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.stream.IntStream;

/** Converts between the 16 bytes of a {@code uuid} and the text that PostgreSQL prints. */
public final class Uuids {
  public static final int BYTE_COUNT = 16;
  public static final int TEXT_LENGTH = 36;

  /** The offset of each byte's two digits in the text. */
  private static final int[] DIGIT_OFFSETS = {
    0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34
  };

  private static final int[] HYPHEN_OFFSETS = {8, 13, 18, 23};
  private static final String DIGITS = "0123456789abcdef";
  private static final byte[] DIGIT_BYTES = DIGITS.getBytes(US_ASCII);

  /** By unsigned byte: its value as a digit, or -1. */
  private static final int[] DIGIT_VALUES = IntStream.range(0, 256).map(DIGITS::indexOf).toArray();

  private Uuids() {}

  /**
   * Returns false, with {@code target} undefined, unless {@link #print} yields exactly this text.
   */
  public static boolean tryParse(byte[] text, int start, int length, byte[] target, int offset) {
    if (length != TEXT_LENGTH) {
      return false;
    }
    int allBits = 0;
    for (int index = 0; index < BYTE_COUNT; index++) {
      int position = start + DIGIT_OFFSETS[index];
      int value =
          (DIGIT_VALUES[text[position] & 0xFF] << 4) | DIGIT_VALUES[text[position + 1] & 0xFF];
      target[offset + index] = (byte) value;
      allBits |= value;
    }
    for (int hyphenOffset : HYPHEN_OFFSETS) {
      allBits |= text[start + hyphenOffset] == '-' ? 0 : -1;
    }
    return allBits >= 0;
  }

  public static void print(byte[] bytes, int start, byte[] target, int offset) {
    for (int index = 0; index < BYTE_COUNT; index++) {
      int position = offset + DIGIT_OFFSETS[index];
      target[position] = DIGIT_BYTES[(bytes[start + index] >> 4) & 0xF];
      target[position + 1] = DIGIT_BYTES[bytes[start + index] & 0xF];
    }
    for (int hyphenOffset : HYPHEN_OFFSETS) {
      target[offset + hyphenOffset] = '-';
    }
  }
}
