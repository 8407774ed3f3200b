package io.crosswind.server.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Converts batches to lists of rows. */
public final class TestBatches {
  private TestBatches() {}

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
