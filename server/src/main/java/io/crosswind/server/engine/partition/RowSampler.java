package io.crosswind.server.engine.partition;

import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.engine.expression.Words;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolScan;
import io.crosswind.server.engine.runtime.StageContext;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Runs an {@link Operation.RowSample}. */
public record RowSampler(StageContext context, List<Spool> input, int rowCount)
    implements RowSource {
  /** Each consumer holds the samples of all producers in memory. */
  private static final long MAX_SAMPLE_BYTE_COUNT = 1 << 20;

  @Override
  public void produceRows(Consumer<Batch> sink) {
    var scan = new SpoolScan(context, input, false);
    scan.awaitCompletion();
    long byteCount = input.stream().mapToLong(Spool::getByteCount).sum();
    long stride =
        Math.max(1, Math.max(scan.getMaxRowCount() / rowCount, byteCount / MAX_SAMPLE_BYTE_COUNT));
    var seenCount = new AtomicLong();
    scan.produceRows(batch -> {
      long first = Math.floorMod(-seenCount.getAndAdd(batch.rowCount()), stride);
      int[] rows =
          LongStream.iterate(first, row -> row < batch.rowCount(), row -> row + stride)
              .mapToInt(Math::toIntExact)
              .toArray();
      if (rows.length > 0) {
        sink.accept(
            batch
                .filterRows(rows, rows.length)
                .appendColumns(
                    List.of(
                        Words.createWords(
                            VectorType.INTEGER, rows.length, new BitSet(), _ -> stride))));
      }
    });
  }
}
