package io.crosswind.server.source;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Divides the rows of a merged statement among its members, by the index in their first column. */
final class MergedRows {
  private static final long MAX_BYTE_COUNT = 4 << 20;

  private final List<List<Batch>> batchesByMember;
  private long byteCount;

  MergedRows(int memberCount) {
    batchesByMember = Stream.<List<Batch>>generate(ArrayList::new).limit(memberCount).toList();
  }

  /** Throws once the rows exceed the memory that one statement may hold. */
  void addBatch(Batch batch) {
    byteCount += batch.getByteCount();
    if (byteCount > MAX_BYTE_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the merged result exceeds %d bytes".formatted(MAX_BYTE_COUNT));
    }
    var values = new Batch(batch.rowCount(), batch.columns().subList(1, batch.columns().size()));
    Map<String, BatchBuilder> builders = new HashMap<>();
    for (int row = 0; row < batch.rowCount(); row++) {
      builders
          .computeIfAbsent(
              batch.columns().getFirst().getString(row),
              index ->
                  new BatchBuilder(
                      values.columns().size(), batchesByMember.get(Integer.parseInt(index))::add))
          .copyRow(values, row);
    }
    builders.values().forEach(BatchBuilder::flush);
  }

  List<Batch> listBatches(int memberIndex) {
    return batchesByMember.get(memberIndex);
  }
}
