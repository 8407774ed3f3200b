package io.crosswind.server.engine.operator;

import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolScan;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Appends, for each of the text {@code columns}, the rank of its value in its collation. */
public record RankAppender(
    StageContext context, RowSource input, List<Integer> columns, List<TextRanks> ranks)
    implements RowSource {

  @Override
  public void produceRows(Consumer<Batch> sink) {
    try (Spool rows = context.createSpool()) {
      input.produceRows(batch -> {
        rows.append(batch);
        for (int index = 0; index < columns.size(); index++) {
          ranks.get(index).addValues(batch.vectors().get(columns.get(index)));
        }
      });
      rows.finish();
      ranks.forEach(TextRanks::rankValues);
      new SpoolScan(context, rows)
          .produceRows(batch ->
              sink.accept(
                  batch.appendColumns(
                      IntStream.range(0, columns.size())
                          .mapToObj(index ->
                              ranks.get(index).findRanks(batch.vectors().get(columns.get(index))))
                          .toList())));
    } finally {
      ranks.forEach(TextRanks::close);
    }
  }

  @Override
  public long getMaxRowCount() {
    return input.getMaxRowCount();
  }
}
