package io.crosswind.server.source;

import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT for a source server.
 *
 * @param tables every table and view that {@code sql} names
 * @param inputs each column of each input, in order, is one array parameter
 * @param splittableInput see {@link io.crosswind.planner.plan.Operation.SourceSql}
 * @param expectedIdleSeconds the expected CPU time
 * @param chunking null unless the statement runs once for each range of a table
 * @param range the two last parameters of one chunk; otherwise empty
 * @param columnTypes the types of the columns to read in binary; empty to read text
 */
public record SourceStatement(
    String sql,
    List<TableVersion> tables,
    List<Input> inputs,
    int splittableInput,
    SessionSettings settings,
    String user,
    String queryId,
    double expectedIdleSeconds,
    double expectedByteCount,
    long timeoutMillis,
    List<PageReads> pageReads,
    Operation.@Nullable Chunking chunking,
    List<String> range,
    List<ValueType> columnTypes) {
  /** Creates a statement that is not chunked, and whose page reads are unknown. */
  public SourceStatement(
      String sql,
      List<TableVersion> tables,
      List<Input> inputs,
      int splittableInput,
      SessionSettings settings,
      String user,
      String queryId,
      double expectedIdleSeconds,
      double expectedByteCount,
      long timeoutMillis) {
    this(
        sql,
        tables,
        inputs,
        splittableInput,
        settings,
        user,
        queryId,
        expectedIdleSeconds,
        expectedByteCount,
        timeoutMillis,
        List.of(),
        null,
        List.of(),
        List.of());
  }

  public SourceStatement withPages(
      List<PageReads> newPageReads, Operation.@Nullable Chunking newChunking) {
    return withPlanDetails(newPageReads, newChunking, columnTypes);
  }

  public SourceStatement withPlanDetails(
      List<PageReads> newPageReads,
      Operation.@Nullable Chunking newChunking,
      List<ValueType> newColumnTypes) {
    return new SourceStatement(
        sql,
        tables,
        inputs,
        splittableInput,
        settings,
        user,
        queryId,
        expectedIdleSeconds,
        expectedByteCount,
        timeoutMillis,
        newPageReads,
        newChunking,
        range,
        newColumnTypes);
  }

  /** Returns whether this is one of a scan's several ranges. */
  public boolean isChunk() {
    return !range.isEmpty() && !range.equals(ChunkedScan.WHOLE_RANGE);
  }

  /** Returns this chunked statement as an ordinary one over all rows. */
  SourceStatement withWholeRange() {
    return new SourceStatement(
        sql,
        tables,
        inputs,
        -1,
        settings,
        user,
        queryId,
        expectedIdleSeconds,
        expectedByteCount,
        timeoutMillis,
        pageReads,
        null,
        ChunkedScan.WHOLE_RANGE,
        columnTypes);
  }

  /** Returns one of {@code partCount} statements, which gets {@code partInputs}. */
  SourceStatement createPart(List<Input> partInputs, int partCount) {
    return new SourceStatement(
        sql,
        tables,
        partInputs,
        -1,
        settings,
        user,
        queryId,
        expectedIdleSeconds / partCount,
        expectedByteCount / partCount,
        timeoutMillis,
        pageReads.stream().map(reads -> reads.scalePages(1.0 / partCount)).toList(),
        null,
        range,
        columnTypes);
  }

  /** Returns the statement for the row addresses from {@code start} up to {@code end}. */
  SourceStatement createChunk(String start, String end, double chunkSeconds) {
    return new SourceStatement(
        sql,
        tables,
        inputs,
        -1,
        settings,
        user,
        queryId,
        chunkSeconds,
        0,
        timeoutMillis,
        List.of(),
        null,
        List.of(start, end),
        columnTypes);
  }

  /** The complete rows of one input. */
  public record Input(List<Batch> batches, int columnCount) {}
}
