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
import java.util.regex.Pattern;

/** Writes a result as RFC 4180 CSV. NULL is an empty field, and every text value is quoted. */
final class CsvWriter {
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);
  private static final Pattern NUMERIC_TYPE =
      Pattern.compile("smallint|integer|bigint|real|double precision|numeric(\\(.*\\))?");

  /** The first characters of a formula, with the full-width forms that some locales convert. */
  private static final String FORMULA_STARTS = "=+-@\uFF1D\uFF0B\uFF0D\uFF20";

  private static final int MAX_INSPECTED_BYTE_COUNT = 3;

  private final OutputStream output;
  private final boolean isForSpreadsheet;
  private final boolean[] isNumeric;
  private final byte[] buffer = new byte[64 * 1024];
  private int length;

  /**
   * Writes the header.
   *
   * @param isForSpreadsheet whether to add a byte order mark, and an apostrophe before text that a
   *     spreadsheet would evaluate as a formula
   */
  CsvWriter(List<ResultColumn> columns, boolean isForSpreadsheet, OutputStream output)
      throws IOException {
    this.output = output;
    this.isForSpreadsheet = isForSpreadsheet;
    isNumeric = new boolean[columns.size()];
    if (isForSpreadsheet) {
      output.write(BYTE_ORDER_MARK);
    }
    for (int index = 0; index < columns.size(); index++) {
      isNumeric[index] = NUMERIC_TYPE.matcher(columns.get(index).type().name()).matches();
      byte[] name = columns.get(index).name().getBytes(StandardCharsets.UTF_8);
      writeSeparator(index);
      writeText(name, 0, name.length);
    }
    finishLine();
  }

  void writePage(ResultPage page) throws IOException {
    for (byte[] encoded : page.encodedBatches()) {
      Batch batch = BatchCodec.decodeBatch(encoded).toText();
      for (int row = 0; row < batch.rowCount(); row++) {
        for (int index = 0; index < isNumeric.length; index++) {
          writeSeparator(index);
          writeValue(batch.columns().get(index), row, isNumeric[index]);
        }
        finishLine();
      }
    }
    flushBuffer();
  }

  private void writeValue(TextColumn column, int row, boolean isNumber) throws IOException {
    if (column.isNull(row)) {
      return;
    }
    byte[] bytes = column.getBytes();
    int end = column.getOffset(row + 1);
    // NaN and the infinities end in a letter.
    if (isNumber && bytes[end - 1] <= '9') {
      for (int index = column.getOffset(row); index < end; index++) {
        writeByte(bytes[index]);
      }
    } else {
      writeText(bytes, column.getOffset(row), end);
    }
  }

  private void writeText(byte[] bytes, int start, int end) throws IOException {
    writeByte('"');
    if (isForSpreadsheet && startsFormula(bytes, start, end)) {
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
