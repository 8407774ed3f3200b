package io.crosswind.server.source.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import io.crosswind.planner.dialect.mysql.DateMarkers;
import io.crosswind.planner.dialect.mysql.DeferredErrors;
import io.crosswind.planner.dialect.mysql.OutputColumn;
import io.crosswind.planner.dialect.mysql.ValueKind;
import io.crosswind.planner.error.QueryException;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.LargeArrays;
import io.crosswind.server.value.Floats;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Month;
import java.time.Year;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts the rows of one result to PostgreSQL's text, under the default settings in UTC. */
final class RowDecoder {
  private static final int DATE_LENGTH = 10;

  private final ResultSet rows;
  private final String source;
  private final List<OutputColumn> columns = new ArrayList<>();
  private final boolean hasDateCheck;

  RowDecoder(ResultSet rows, String source) throws SQLException {
    this.rows = rows;
    this.source = source;
    int columnCount = rows.getMetaData().getColumnCount();
    hasDateCheck =
        rows.getMetaData().getColumnLabel(columnCount).equals(OutputColumn.DATE_CHECK_LABEL);
    for (int column = 1; column <= columnCount - (hasDateCheck ? 1 : 0); column++) {
      columns.add(OutputColumn.parseLabel(rows.getMetaData().getColumnLabel(column)));
    }
  }

  void streamRows(MySqlConnection connection, Consumer<Batch> output) throws SQLException {
    var builder = new BatchBuilder(columns.size(), output);
    connection.readRows(rows, () -> appendRow(builder));
    builder.flush();
  }

  private void appendRow(BatchBuilder builder) throws SQLException {
    String invalidOrigin = hasDateCheck ? rows.getString(columns.size() + 1) : null;
    if (invalidOrigin != null) {
      throw new QueryException(OutputColumn.createDateError(source, invalidOrigin));
    }
    long byteCount = 0;
    for (int index = 0; index < columns.size(); index++) {
      if (!hasVariableLength(index)) {
        builder.setString(index, readValue(index));
        continue;
      }
      byte[] text = readText(index, RowLimitSocket.MAX_ROW_BYTE_COUNT - byteCount);
      if (text == null) {
        builder.setNull(index);
      } else {
        builder.setValue(index, text, 0, text.length);
        byteCount += text.length;
      }
    }
    builder.finishRow();
  }

  /** Returns a value of the current row, or null for NULL. Throws if it cannot be mapped. */
  @Nullable String readValue(int index) throws SQLException {
    OutputColumn column = columns.get(index);
    if (hasVariableLength(index)) {
      byte[] bytes = readText(index, RowLimitSocket.MAX_ROW_BYTE_COUNT);
      return bytes == null ? null : new String(bytes, UTF_8);
    }
    String text = rows.getString(index + 1);
    if (text == null) {
      return null;
    }
    return switch (column.kind()) {
      case BOOLEAN -> text.equals("0") ? "f" : "t";
      // ZEROFILL adds leading zeros, and a product can be a negative zero.
      case INTEGER, DECIMAL ->
          text.startsWith("0") || text.startsWith("-0")
              ? new BigDecimal(text).toPlainString()
              : text;
      case REAL, DOUBLE -> Floats.format(Double.parseDouble(text), column.kind() == ValueKind.REAL);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> formatTime(text, column);
      case INTERVAL -> trimFraction(text);
      case TEXT, BYTES, UUID, OPAQUE -> text;
    };
  }

  private boolean hasVariableLength(int index) {
    OutputColumn column = columns.get(index);
    return switch (column.kind()) {
      case TEXT, BYTES -> true;
      // Without an origin, it is NULL or the number in a statement without columns.
      case OPAQUE -> !column.origin().isEmpty();
      default -> false;
    };
  }

  /** Returns the UTF-8 of a value whose kind {@link #hasVariableLength}. */
  private byte @Nullable [] readText(int index, long maxByteCount) throws SQLException {
    byte[] bytes = rows.getBytes(index + 1);
    if (bytes == null) {
      return null;
    }
    OutputColumn column = columns.get(index);
    boolean isBinary = column.kind() == ValueKind.BYTES;
    if ((isBinary ? 2 + 2L * bytes.length : bytes.length) > maxByteCount) {
      throw RowLimitSocket.createSizeError();
    }
    if (isBinary) {
      return formatBytes(bytes);
    }
    if (!Bytes.contains(bytes, (byte) 0) && Utf8.isWellFormed(bytes)) {
      return bytes;
    }
    if (!column.defersErrors() || column.kind() != ValueKind.TEXT) {
      throw new QueryException(OutputColumn.createTextError(source, column.origin()));
    }
    // The decoded string, its replacement and their UTF-8 are at most this long together.
    return LargeArrays.allocateForValues(
        8L * bytes.length,
        1,
        () -> DeferredErrors.markText(new String(bytes, UTF_8)).getBytes(UTF_8));
  }

  private static byte[] formatBytes(byte[] bytes) {
    byte[] text = LargeArrays.allocateBytes(2 + 2 * bytes.length);
    text[0] = '\\';
    text[1] = 'x';
    for (int index = 0; index < bytes.length; index++) {
      text[2 + 2 * index] = (byte) HexFormat.of().toHighHexDigit(bytes[index]);
      text[3 + 2 * index] = (byte) HexFormat.of().toLowHexDigit(bytes[index]);
    }
    return text;
  }

  private String formatTime(String text, OutputColumn column) {
    int year = Integer.parseInt(text, 0, 4, 10);
    int month = Integer.parseInt(text, 5, 7, 10);
    int day = Integer.parseInt(text, 8, DATE_LENGTH, 10);
    boolean isInvalid =
        year == 0 || month == 0 || day == 0 || day > Month.of(month).length(Year.isLeap(year));
    if (isInvalid && !column.defersErrors()) {
      throw new QueryException(OutputColumn.createDateError(source, column.origin()));
    }
    String time =
        switch (column.kind()) {
          case TIMESTAMP -> formatTimestamp(text);
          case TIMESTAMPTZ -> formatTimestamp(text) + "+00";
          default -> text;
        };
    return isInvalid
        ? DateMarkers.formatMarker(year, month, day, time.substring(DATE_LENGTH))
        : time;
  }

  /** The text of a date column stands for its midnight. */
  private static String formatTimestamp(String text) {
    return text.length() == DATE_LENGTH ? text + " 00:00:00" : trimFraction(text);
  }

  private static String trimFraction(String text) {
    int pointIndex = text.lastIndexOf('.');
    if (pointIndex < 0) {
      return text;
    }
    int endIndex = text.length();
    while (text.charAt(endIndex - 1) == '0') {
      endIndex--;
    }
    return text.substring(0, endIndex == pointIndex + 1 ? pointIndex : endIndex);
  }
}
