package io.crosswind.server.http;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchCodec;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.query.ResultPage;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Writes a result as RFC 4180 CSV. NULL is an empty field, and every text value is quoted. */
final class CsvWriter {
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);
  private static final Pattern NUMERIC_TYPE =
      Pattern.compile("smallint|integer|bigint|real|double precision|numeric(\\(.*\\))?");

  /** The first characters of a formula, with the full-width forms that some locales convert. */
  private static final String FORMULA_STARTS = "=+-@\uFF1D\uFF0B\uFF0D\uFF20";

  private static final Set<String> FLOAT_TYPES = Set.of("real", "double precision");

  /** A spreadsheet rounds a number to this many significant digits. */
  private static final int SPREADSHEET_DIGIT_COUNT = 15;

  /** Rounding beyond these decimals is accepted, so that quotients and averages remain numbers. */
  private static final int EXACT_DECIMAL_COUNT = 4;

  private static final int MAX_INSPECTED_BYTE_COUNT = 3;

  private final OutputStream output;
  private final boolean isForSpreadsheet;
  private final boolean[] isNumeric;
  private final boolean[] isFloat;
  private final byte[] buffer = new byte[64 * 1024];
  private int length;

  /**
   * Writes the header.
   *
   * @param isForSpreadsheet whether to add a byte order mark, and an apostrophe before text that a
   *     spreadsheet would evaluate as a formula or round as a number
   */
  CsvWriter(List<ResultColumn> columns, boolean isForSpreadsheet, OutputStream output)
      throws IOException {
    this.output = output;
    this.isForSpreadsheet = isForSpreadsheet;
    isNumeric = new boolean[columns.size()];
    isFloat = new boolean[columns.size()];
    if (isForSpreadsheet) {
      output.write(BYTE_ORDER_MARK);
    }
    for (int index = 0; index < columns.size(); index++) {
      isNumeric[index] = NUMERIC_TYPE.matcher(columns.get(index).type().name()).matches();
      isFloat[index] = FLOAT_TYPES.contains(columns.get(index).type().name());
      byte[] name = columns.get(index).name().getBytes(StandardCharsets.UTF_8);
      writeSeparator(index);
      writeText(name, 0, name.length, false);
    }
    finishLine();
  }

  void writePage(ResultPage page) throws IOException {
    for (byte[] encoded : page.encodedBatches()) {
      Batch batch = BatchCodec.decodeBatch(encoded).toText();
      for (int row = 0; row < batch.rowCount(); row++) {
        for (int index = 0; index < isNumeric.length; index++) {
          writeSeparator(index);
          writeValue(batch.columns().get(index), row, index);
        }
        finishLine();
      }
    }
    flushBuffer();
  }

  private void writeValue(TextColumn column, int row, int columnIndex) throws IOException {
    if (column.isNull(row)) {
      return;
    }
    byte[] bytes = column.getBytes();
    int end = column.getOffset(row + 1);
    boolean needsApostrophe =
        isForSpreadsheet && !isFloat[columnIndex] && losesDigits(bytes, column.getOffset(row), end);
    // NaN and the infinities end in a letter.
    if (isNumeric[columnIndex] && !needsApostrophe && bytes[end - 1] <= '9') {
      for (int index = column.getOffset(row); index < end; index++) {
        writeByte(bytes[index]);
      }
    } else {
      writeText(bytes, column.getOffset(row), end, needsApostrophe);
    }
  }

  /** Returns whether the value is a decimal number that a spreadsheet would round. */
  private static boolean losesDigits(byte[] bytes, int start, int end) {
    if (end - start <= SPREADSHEET_DIGIT_COUNT) {
      return false;
    }
    int digitCount = 0;
    int pointIndex = end;
    boolean isRounded = false;
    for (int index = bytes[start] == '-' ? start + 1 : start; index < end; index++) {
      if (bytes[index] == '.' && pointIndex == end) {
        pointIndex = index;
      } else if (bytes[index] < '0' || bytes[index] > '9') {
        return false;
      } else if (digitCount > 0 || bytes[index] != '0') {
        digitCount++;
        isRounded |=
            digitCount > SPREADSHEET_DIGIT_COUNT
                && (index < pointIndex
                    || (bytes[index] != '0' && index - pointIndex <= EXACT_DECIMAL_COUNT));
      }
    }
    return isRounded;
  }

  private void writeText(byte[] bytes, int start, int end, boolean needsApostrophe)
      throws IOException {
    writeByte('"');
    if (needsApostrophe || (isForSpreadsheet && startsFormula(bytes, start, end))) {
      writeByte('\'');
    }
    for (int index = start; index < end; index++) {
      if (bytes[index] == '"') {
        writeByte('"');
      }
      writeByte(bytes[index]);
      if (isForSpreadsheet
          && isSeparator(bytes[index])
          && hasFormulaPrefix(bytes, skipPadding(bytes, index + 1, end), end)) {
        writeByte('\'');
      }
    }
    writeByte('"');
  }

  /** Spreadsheets skip leading spaces and control characters. */
  private static boolean startsFormula(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end && Byte.toUnsignedInt(bytes[index]) <= ' ') {
      if (bytes[index++] != ' ') {
        return true;
      }
    }
    return hasFormulaPrefix(bytes, index, end);
  }

  /** A spreadsheet whose delimiter is the semicolon starts a cell here despite the quotes. */
  private static boolean isSeparator(byte value) {
    return value == ';' || value == '\n' || value == '\r';
  }

  private static int skipPadding(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end && (bytes[index] == ' ' || bytes[index] == '\t' || bytes[index] == '"')) {
      index++;
    }
    return index;
  }

  private static boolean hasFormulaPrefix(byte[] bytes, int index, int end) {
    if (index == end) {
      return false;
    }
    char first =
        bytes[index] >= 0
            ? (char) bytes[index]
            : new String(
                    bytes,
                    index,
                    Math.min(MAX_INSPECTED_BYTE_COUNT, end - index),
                    StandardCharsets.UTF_8)
                .charAt(0);
    return FORMULA_STARTS.indexOf(first) >= 0;
  }

  private void writeSeparator(int columnIndex) throws IOException {
    if (columnIndex > 0) {
      writeByte(',');
    }
  }

  private void finishLine() throws IOException {
    writeByte('\r');
    writeByte('\n');
  }

  private void writeByte(int value) throws IOException {
    if (length == buffer.length) {
      flushBuffer();
    }
    buffer[length++] = (byte) value;
  }

  private void flushBuffer() throws IOException {
    output.write(buffer, 0, length);
    length = 0;
  }
}
