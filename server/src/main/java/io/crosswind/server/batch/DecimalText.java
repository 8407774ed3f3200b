package io.crosswind.server.batch;

/** Recognizes decimals of up to 18 digits without allocation. Not thread-safe. */
final class DecimalText {

  private static final int MAX_DIGIT_COUNT = 18;

  private long unscaledValue;
  private int scale;

  /** Returns whether the value is a short decimal that prints back as exactly the same bytes. */
  boolean parseValue(TextColumn column, int row) {
    byte[] bytes = column.getBytes();
    int start = column.getOffset(row);
    int end = column.getOffset(row + 1);
    boolean isNegative = start < end && bytes[start] == '-';
    if (isNegative) {
      start++;
    }
    long value = 0;
    int pointIndex = end;
    for (int index = start; index < end; index++) {
      int digit = bytes[index] - '0';
      if (digit >= 0 && digit <= 9) {
        value = 10 * value + digit;
      } else if (bytes[index] == '.' && pointIndex == end && index + 1 < end) {
        pointIndex = index;
      } else {
        return false;
      }
    }
    int integerDigitCount = pointIndex - start;
    scale = Math.max(0, end - pointIndex - 1);
    unscaledValue = isNegative ? -value : value;
    return integerDigitCount > 0
        && integerDigitCount + scale <= MAX_DIGIT_COUNT
        && (bytes[start] != '0' || integerDigitCount == 1)
        && !(isNegative && value == 0);
  }

  long getUnscaledValue() {
    return unscaledValue;
  }

  int getScale() {
    return scale;
  }
}
