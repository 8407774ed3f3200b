package io.crosswind.server.sql.session;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.ColumnVector;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.TextColumnBuilder;
import io.crosswind.server.sql.evaluation.RowSink;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the format that {@code fetch} requests of each of {@code columnIndexes}, which have both.
 */
record FormatSelectingSink(RowSink delegate, Portal fetch, List<Integer> columnIndexes)
    implements RowSink {
  @Override
  public void startRows() {
    delegate.startRows();
  }

  @Override
  public void writeRows(Batch batch, int startRow, int endRow) {
    Batch rows = batch.sliceRows(startRow, endRow);
    List<ColumnVector> vectors = new ArrayList<>(rows.vectors());
    for (int index : columnIndexes) {
      TextColumn values = vectors.get(index).toText();
      var builder = new TextColumnBuilder(rows.rowCount());
      for (int row = 0; row < rows.rowCount(); row++) {
        String value = values.getString(row);
        builder.addString(value == null ? null : selectFormat(value, fetch.isBinary(index)));
      }
      vectors.set(index, builder.build());
    }
    delegate.writeRows(new Batch(rows.rowCount(), vectors), 0, rows.rowCount());
  }

  @Override
  public void finishRows() {
    delegate.finishRows();
  }

  private static String selectFormat(String value, boolean isBinary) {
    int separatorIndex = value.indexOf(' ');
    return isBinary
        ? "\\x" + value.substring(0, separatorIndex)
        : value.substring(separatorIndex + 1);
  }
}
