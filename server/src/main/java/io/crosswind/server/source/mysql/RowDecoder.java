package io.crosswind.server.source.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import io.crosswind.planner.dialect.mysql.OutputColumn;
import io.crosswind.planner.dialect.mysql.ValueKind;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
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

  RowDecoder(ResultSet rows, String source) throws SQLException {
    this.rows = rows;
    this.source = source;
    for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
      columns.add(OutputColumn.parseLabel(rows.getMetaData().getColumnLabel(column)));
    }
  }

  /** The gateway passes the errors of class 22 on as they are. */
  static QueryError nameSource(String source, QueryError error) {
    return error.withMessage("source \"%s\": %s".formatted(source, error.message()));
  }

  void streamRows(Consumer<Batch> output) throws SQLException {
    var builder = new BatchBuilder(columns.size(), output);
    while (rows.next()) {
      for (int index = 0; index < columns.size(); index++) {
        if (columns.get(index).kind() != ValueKind.TEXT) {
          builder.setString(index, readValue(index));
          continue;
        }
        byte[] text = readText(index);
        if (text == null) {
          builder.setNull(index);
        } else {
          builder.setValue(index, text, 0, text.length);
        }
      }
      builder.finishRow();
    }
    builder.flush();
  }

  /** Returns a value of the current row, or null for NULL. Throws if it cannot be mapped. */
  @Nullable String readValue(int index) throws SQLException {
    OutputColumn column = columns.get(index);
    if (column.kind() == ValueKind.TEXT || column.kind() == ValueKind.BYTES) {
      byte[] bytes = column.kind() == ValueKind.TEXT ? readText(index) : rows.getBytes(index + 1);
      if (bytes == null) {
        return null;
      }
      return column.kind() == ValueKind.TEXT
          ? new String(bytes, UTF_8)
          : "\\x" + HexFormat.of().formatHex(bytes);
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
      case DATE -> checkDate(text, column);
      case TIMESTAMP -> formatTimestamp(checkDate(text, column));
      case TIMESTAMPTZ -> formatTimestamp(checkDate(text, column)) + "+00";
      case INTERVAL -> trimFraction(text);
      case TEXT, BYTES, UUID, OPAQUE -> text;
    };
  }

  private byte @Nullable [] readText(int index) throws SQLException {
    byte[] text = rows.getBytes(index + 1);
    if (text != null && (Bytes.contains(text, (byte) 0) || !Utf8.isWellFormed(text))) {
      throw new QueryException(
          nameSource(
              source,
              QueryError.of(
                  SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                  "column \"%s\" holds a text with a NUL character or an unpaired surrogate"
                      .formatted(columns.get(index).origin()))));
    }
    return text;
  }

  private String checkDate(String text, OutputColumn column) {
    int year = Integer.parseInt(text, 0, 4, 10);
    int month = Integer.parseInt(text, 5, 7, 10);
    int day = Integer.parseInt(text, 8, DATE_LENGTH, 10);
    if (year == 0 || month == 0 || day == 0 || day > Month.of(month).length(Year.isLeap(year))) {
      throw new QueryException(nameSource(source, OutputColumn.createDateError(column.origin())));
    }
    return text;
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
