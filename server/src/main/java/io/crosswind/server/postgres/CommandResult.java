package io.crosswind.server.postgres;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.TextColumn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a {@link Command}.
 *
 * @param parameterTypeOids filled only for {@link Command#describeStatement}
 * @param batches empty if the command streamed its rows
 * @param tag the command tag, such as {@code SELECT 3}
 */
public record CommandResult(
    List<Field> fields, List<Integer> parameterTypeOids, List<Batch> batches, String tag) {

  /** A result column. */
  public record Field(String name, int typeOid, short typeLength, int typeModifier) {}

  /** One row of text values. Column indexes start at 0. */
  public record Row(List<TextColumn> columns, int rowIndex) {
    public @Nullable String getNullableString(int column) {
      return columns.get(column).getString(rowIndex);
    }

    public String getString(int column) {
      String value = getNullableString(column);
      if (value == null) {
        throw new IllegalStateException("column " + column + " is NULL");
      }
      return value;
    }

    public long getLong(int column) {
      return Long.parseLong(getString(column));
    }

    public double getDouble(int column) {
      return Double.parseDouble(getString(column));
    }

    public boolean getBoolean(int column) {
      return getString(column).equals("t");
    }
  }

  public List<Row> getRows() {
    List<Row> rows = new ArrayList<>();
    for (Batch batch : batches) {
      for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
        rows.add(new Row(batch.columns(), rowIndex));
      }
    }
    return rows;
  }

  public Row getFirstRow() {
    return new Row(batches.getFirst().columns(), 0);
  }
}
