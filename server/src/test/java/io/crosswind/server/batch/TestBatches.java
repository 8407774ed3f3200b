package io.crosswind.server.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Converts between batches and lists of rows. */
public final class TestBatches {
  private TestBatches() {}

  public static List<Batch> createBatches(int columnCount, List<List<String>> rows) {
    List<Batch> batches = new ArrayList<>();
    var builder = new BatchBuilder(columnCount, batches::add);
    for (List<String> row : rows) {
      for (int column = 0; column < columnCount; column++) {
        builder.setString(column, row.get(column));
      }
      builder.finishRow();
    }
    builder.flush();
    return batches;
  }

  public static List<List<String>> listRows(List<Batch> batches) {
    List<List<String>> rows = new ArrayList<>();
    for (Batch batch : batches) {
      IntStream.range(0, batch.rowCount())
          .forEach(row -> rows.add(batch.columns().stream().map(c -> c.getString(row)).toList()));
    }
    return rows;
  }

  public static List<List<String>> readRows(BatchSource source) {
    List<Batch> batches = new ArrayList<>();
    source.forEachBatch(batches::add);
    return listRows(batches);
  }
}
