package io.crosswind.server.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.planner.plan.KeyedScan;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import java.net.URLEncoder;
import java.util.List;
import java.util.function.Consumer;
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
 * @param keyedScan null unless the statement may be merged with others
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
    List<ValueType> columnTypes,
    @Nullable KeyedScan keyedScan) {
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
        List.of(),
        null);
  }

  public SourceStatement withPages(
      List<PageReads> newPageReads, Operation.@Nullable Chunking newChunking) {
    return copyWith(copy -> {
      copy.pageReads = newPageReads;
      copy.chunking = newChunking;
    });
  }

  public SourceStatement withColumnTypes(List<ValueType> newColumnTypes) {
    return copyWith(copy -> copy.columnTypes = newColumnTypes);
  }

  public SourceStatement withKeyedScan(@Nullable KeyedScan newKeyedScan) {
    return copyWith(copy -> copy.keyedScan = newKeyedScan);
  }

  public long countInputBytes() {
    return inputs.stream()
        .flatMap(input -> input.batches().stream())
        .mapToLong(Batch::getByteCount)
        .sum();
  }

  /** Returns whether this is one of a scan's several ranges. */
  public boolean isChunk() {
    return !range.isEmpty() && !range.equals(ChunkedScan.WHOLE_RANGE);
  }

  /**
   * Names the query in the server's log. Encoding removes every slash, so no name ends the comment.
   */
  public String formatComment() {
    return "/* query_id=%s user=%s */ "
        .formatted(URLEncoder.encode(queryId, UTF_8), URLEncoder.encode(user, UTF_8));
  }

  /** Returns this chunked statement as an ordinary one over all rows. */
  SourceStatement withWholeRange() {
    return copyWith(copy -> {
      copy.chunking = null;
      copy.range = ChunkedScan.WHOLE_RANGE;
    });
  }

  /** Returns one of {@code partCount} statements, which gets {@code partInputs}. */
  SourceStatement createPart(List<Input> partInputs, int partCount) {
    return copyWith(copy -> {
      copy.inputs = partInputs;
      copy.expectedIdleSeconds /= partCount;
      copy.expectedByteCount /= partCount;
      copy.pageReads = pageReads.stream().map(reads -> reads.scalePages(1.0 / partCount)).toList();
    });
  }

  /** Returns the statement for the row addresses from {@code start} up to {@code end}. */
  SourceStatement createChunk(String start, String end, double chunkSeconds) {
    return copyWith(copy -> {
      copy.expectedIdleSeconds = chunkSeconds;
      copy.expectedByteCount = 0;
      copy.pageReads = List.of();
      copy.chunking = null;
      copy.range = List.of(start, end);
    });
  }

  /** Returns a statement that reads the same pages as this one, for several queries. */
  SourceStatement createMerged(
      String mergedSql,
      List<Input> mergedInputs,
      List<ValueType> mergedColumnTypes,
      long mergedTimeoutMillis) {
    return copyWith(copy -> {
      copy.sql = mergedSql;
      copy.inputs = mergedInputs;
      copy.columnTypes = mergedColumnTypes;
      copy.timeoutMillis = mergedTimeoutMillis;
      copy.keyedScan = null;
    });
  }

  private SourceStatement copyWith(Consumer<Copy> change) {
    var copy = new Copy(this);
    change.accept(copy);
    return new SourceStatement(
        copy.sql,
        tables,
        copy.inputs,
        splittableInput,
        settings,
        user,
        queryId,
        copy.expectedIdleSeconds,
        copy.expectedByteCount,
        copy.timeoutMillis,
        copy.pageReads,
        copy.chunking,
        copy.range,
        copy.columnTypes,
        copy.keyedScan);
  }

  /** The components that a derived statement may change. */
  private static final class Copy {
    String sql;
    List<Input> inputs;
    double expectedIdleSeconds;
    double expectedByteCount;
    long timeoutMillis;
    List<PageReads> pageReads;
    Operation.@Nullable Chunking chunking;
    List<String> range;
    List<ValueType> columnTypes;
    @Nullable KeyedScan keyedScan;

    Copy(SourceStatement original) {
      sql = original.sql;
      inputs = original.inputs;
      expectedIdleSeconds = original.expectedIdleSeconds;
      expectedByteCount = original.expectedByteCount;
      timeoutMillis = original.timeoutMillis;
      pageReads = original.pageReads;
      chunking = original.chunking;
      range = original.range;
      columnTypes = original.columnTypes;
      keyedScan = original.keyedScan;
    }
  }

  /** The complete rows of one input. */
  public record Input(List<Batch> batches, int columnCount) {}
}
