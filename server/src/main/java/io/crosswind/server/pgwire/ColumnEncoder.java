package io.crosswind.server.pgwire;

import com.fasterxml.jackson.core.io.NumberInput;
import io.crosswind.server.batch.TextColumn;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Optional;

/**
 * Encodes rows of one column from PostgreSQL's own text output, with ISO dates, to its binary
 * format, without allocating per value.
 */
final class ColumnEncoder {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final int SECONDS_PER_DAY = 86_400;

  /** Days from 0000-03-01 to PostgreSQL's epoch, 2000-01-01. */
  private static final int EPOCH_DAY = 730_425;

  private static final int NUMERIC_NEGATIVE = 0x4000;
  private static final int NUMERIC_NAN = 0xC000;
  private static final int NUMERIC_POSITIVE_INFINITY = 0xD000;
  private static final int NUMERIC_NEGATIVE_INFINITY = 0xF000;

  /** The display scale that numeric_send writes for the infinities. */
  private static final int NUMERIC_INFINITY_SCALE = 32;

  private static final int DIGITS_PER_GROUP = 4;
  private static final int MAX_FLOAT_LENGTH = 32;

  private final TextColumn column;
  private final int startRow;
  private final int endRow;
  private final byte[] text;
  private final char[] floatCharacters = new char[MAX_FLOAT_LENGTH];
  private ByteBuffer output;
  private int position;
  private int end;

  ColumnEncoder(TextColumn column, int startRow, int endRow) {
    this.column = column;
    this.startRow = startRow;
    this.endRow = endRow;
    text = column.getBytes();
    output = ByteBuffer.allocate(Long.BYTES * (endRow - startRow));
  }

  /** Returns the encoded rows, or empty if this class does not know the type's text. */
  Optional<TextColumn> encodeValues(int typeOid) {
    Runnable valueEncoder =
        switch (typeOid) {
          case 16 /* bool */ -> () -> reserveBytes(1).put((byte) (text[position] == 't' ? 1 : 0));
          case 20 /* int8 */ -> () -> reserveBytes(8).putLong(readInteger());
          case 21 /* int2 */ -> () -> reserveBytes(2).putShort((short) readInteger());
          case 23, 26 /* int4, oid */ -> () -> reserveBytes(4).putInt((int) readInteger());
          case 700 /* float4 */ ->
              () ->
                  reserveBytes(4)
                      .putFloat(NumberInput.parseFloat(floatCharacters, 0, copyFloat(), true));
          case 701 /* float8 */ ->
              () ->
                  reserveBytes(8)
                      .putDouble(NumberInput.parseDouble(floatCharacters, 0, copyFloat(), true));
          case 1082 /* date */ -> this::encodeDate;
          case 1114, 1184 /* timestamp, timestamptz */ -> this::encodeTimestamp;
          case 1700 /* numeric */ -> this::encodeNumeric;
          default -> null;
        };
    return Optional.ofNullable(valueEncoder).map(this::collectValues);
  }

  /** Runs {@code valueEncoder} for each non-null row; it must append that row's value. */
  TextColumn collectValues(Runnable valueEncoder) {
    int[] offsets = new int[endRow - startRow + 1];
    var nulls = new BitSet();
    for (int row = startRow; row < endRow; row++) {
      if (column.isNull(row)) {
        nulls.set(row - startRow);
      } else {
        position = column.getOffset(row);
        end = position + column.getLength(row);
        valueEncoder.run();
      }
      offsets[row - startRow + 1] = output.position();
    }
    return new TextColumn(output.array(), offsets, nulls);
  }

  void appendBytes(byte[] value) {
    reserveBytes(value.length).put(value);
  }

  private int copyFloat() {
    for (int index = position; index < end; index++) {
      floatCharacters[index - position] = (char) text[index];
    }
    return end - position;
  }

  private void encodeDate() {
    if (isInfinite()) {
      reserveBytes(4).putInt(skipCharacter('-') ? Integer.MIN_VALUE : Integer.MAX_VALUE);
    } else {
      reserveBytes(4).putInt((int) readDays());
    }
  }

  /** Encodes {@code Y-M-D h:m:s[.fraction][+h[:m[:s]]][ BC]}. */
  private void encodeTimestamp() {
    if (isInfinite()) {
      reserveBytes(8).putLong(skipCharacter('-') ? Long.MIN_VALUE : Long.MAX_VALUE);
      return;
    }
    long seconds = readDays() * SECONDS_PER_DAY;
    skipCharacter(' ');
    seconds += readSeconds();
    long micros = 0;
    if (skipCharacter('.')) {
      int fractionStart = position;
      micros = readDigits();
      for (int digitCount = position - fractionStart; digitCount < 6; digitCount++) {
        micros *= 10;
      }
    }
    if (skipCharacter('+')) {
      seconds -= readSeconds();
    } else if (skipCharacter('-')) {
      seconds += readSeconds();
    }
    reserveBytes(8).putLong(seconds * MICROS_PER_SECOND + micros);
  }

  /** Reads {@code Y-M-D} of the proleptic Gregorian calendar, as days since 2000-01-01. */
  private long readDays() {
    long year = text[end - 1] == 'C' ? 1 - readDigits() : readDigits();
    skipCharacter('-');
    long month = readDigits();
    skipCharacter('-');
    long day = readDigits();
    // Years start in March here, so that a leap day is the last day of its year.
    long marchYear = month > 2 ? year : year - 1;
    long dayOfYear = (153 * ((month + 9) % 12) + 2) / 5 + day - 1;
    long leapDayCount =
        Math.floorDiv(marchYear, 4) - Math.floorDiv(marchYear, 100) + Math.floorDiv(marchYear, 400);
    return 365 * marchYear + leapDayCount + dayOfYear - EPOCH_DAY;
  }

  /** Reads {@code h[:m[:s]]}. */
  private long readSeconds() {
    long seconds = readDigits() * 3600;
    seconds += skipCharacter(':') ? readDigits() * 60 : 0;
    return seconds + (skipCharacter(':') ? readDigits() : 0);
  }

  /** Encodes base-10000 digits, aligned to the decimal point, without leading or trailing zeros. */
  private void encodeNumeric() {
    boolean isNegative = skipCharacter('-');
    if (text[position] == 'N') {
      writeNumericHeader(0, 0, NUMERIC_NAN, 0);
      return;
    }
    if (isInfinite()) {
      int sign = isNegative ? NUMERIC_NEGATIVE_INFINITY : NUMERIC_POSITIVE_INFINITY;
      writeNumericHeader(0, 0, sign, NUMERIC_INFINITY_SCALE);
      return;
    }
    int pointIndex = position;
    while (pointIndex < end && text[pointIndex] != '.') {
      pointIndex++;
    }
    int scale = Math.max(0, end - pointIndex - 1);
    int firstWeight = (pointIndex - position - 1) / DIGITS_PER_GROUP;
    int lastWeight = Math.floorDiv(-scale, DIGITS_PER_GROUP);
    while (firstWeight >= lastWeight && getDigitGroup(pointIndex, firstWeight) == 0) {
      firstWeight--;
    }
    while (lastWeight <= firstWeight && getDigitGroup(pointIndex, lastWeight) == 0) {
      lastWeight++;
    }
    int groupCount = firstWeight - lastWeight + 1;
    writeNumericHeader(
        groupCount, groupCount == 0 ? 0 : firstWeight, isNegative ? NUMERIC_NEGATIVE : 0, scale);
    for (int weight = firstWeight; weight >= lastWeight; weight--) {
      reserveBytes(2).putShort((short) getDigitGroup(pointIndex, weight));
    }
  }

  /** Returns the coefficient of {@code 10000^weight}. */
  private int getDigitGroup(int pointIndex, int weight) {
    int groupStart = pointIndex - DIGITS_PER_GROUP * (weight + 1) + (weight < 0 ? 1 : 0);
    int group = 0;
    for (int index = groupStart; index < groupStart + DIGITS_PER_GROUP; index++) {
      group = 10 * group + (index >= position && index < end ? text[index] - '0' : 0);
    }
    return group;
  }

  private void writeNumericHeader(int groupCount, int weight, int sign, int scale) {
    reserveBytes(8)
        .putShort((short) groupCount)
        .putShort((short) weight)
        .putShort((short) sign)
        .putShort((short) scale);
  }

  private boolean isInfinite() {
    return text[end - 1] == 'y';
  }

  private long readInteger() {
    return skipCharacter('-') ? -readDigits() : readDigits();
  }

  private long readDigits() {
    long value = 0;
    while (position < end && text[position] >= '0' && text[position] <= '9') {
      value = 10 * value + (text[position++] - '0');
    }
    return value;
  }

  private boolean skipCharacter(char expected) {
    if (position < end && text[position] == expected) {
      position++;
      return true;
    }
    return false;
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (output.remaining() < byteCount) {
      output = ByteBuffer.allocate(2 * output.capacity() + byteCount).put(output.flip());
    }
    return output;
  }
}
