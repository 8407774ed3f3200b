package io.crosswind.server.source;

import com.google.common.hash.Hashing;
import io.crosswind.planner.cost.DiskState;
import io.crosswind.planner.cost.ResultFormat;
import io.crosswind.planner.cost.StatementParts;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.PageReads;
import io.crosswind.planner.schema.VectorType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.TextColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Splits a statement by its keys, its rows or its pages, so that the parts cross a long link, or
 * wait for scattered pages, on separate connections. An index scan reads one page at a time, and a
 * device serves several.
 *
 * <p>An idle TCP connection restarts from a window of ten segments and doubles it each round trip,
 * and after a loss it halves it. Crosswind cannot choose a source's congestion control, but it can
 * use several windows at once. See journal/source-splitting.md.
 */
final class StatementSplitter {

  /** The wait for the device that is worth another connection. */
  private static final double PART_READ_SECONDS = 0.05;

  private static final int MAX_READING_PART_COUNT = 8;

  private StatementSplitter() {}

  /**
   * Returns statements whose rows together are those of {@code statement}.
   *
   * @param maxRangeCount see {@link Operation.Chunking#maxChunkCount}
   * @param partReserver lowers a number of parts to those that get a connection
   */
  static List<SourceStatement> splitStatement(
      SourceStatement statement,
      int maxRangeCount,
      DiskState disk,
      double roundTripSeconds,
      IntUnaryOperator partReserver) {
    if (statement.range().equals(ChunkedScan.WHOLE_RANGE)) {
      return splitPages(statement, maxRangeCount, roundTripSeconds, partReserver);
    }
    if (statement.splittableInput() == Operation.SourceSql.SPLITTABLE_ROWS) {
      return splitRows(statement, roundTripSeconds, partReserver);
    }
    if (statement.splittableInput() < 0) {
      return List.of(statement);
    }
    SourceStatement.Input keyInput = statement.inputs().get(statement.splittableInput());
    List<Batch> keys = keyInput.batches();
    double keyByteCount =
        ResultFormat.computeInputByteCount(
            keyInput.types(),
            (double) keys.stream().mapToLong(Batch::getByteCount).sum(),
            roundTripSeconds);
    int partCount =
        partReserver.applyAsInt(
            Math.max(
                StatementParts.countParts(
                    keyByteCount, statement.expectedByteCount(), roundTripSeconds),
                countReadingParts(
                    statement, disk, keys.stream().mapToLong(Batch::rowCount).sum())));
    if (partCount < 2) {
      return List.of(statement);
    }
    List<SourceStatement> parts = new ArrayList<>();
    for (List<Batch> partKeys :
        partitionKeys(keys, partCount).stream().filter(part -> !part.isEmpty()).toList()) {
      List<SourceStatement.Input> inputs = new ArrayList<>(statement.inputs());
      inputs.set(statement.splittableInput(), keyInput.withBatches(partKeys));
      parts.add(statement.createPart(inputs, partCount));
    }
    return parts.isEmpty() ? List.of(statement) : parts;
  }

  /** Splits a scan that is too short for the server's schedule, but has a large result. */
  private static List<SourceStatement> splitPages(
      SourceStatement statement,
      int maxRangeCount,
      double roundTripSeconds,
      IntUnaryOperator partReserver) {
    long pageCount =
        statement.pageReads().stream()
            .filter(reads -> reads.access() == PageReads.Access.CHUNKED_SCAN)
            .mapToLong(PageReads::tablePageCount)
            .findFirst()
            .orElse(0);
    int partCount =
        countPageParts(
            statement, 1, Math.min(maxRangeCount, pageCount), roundTripSeconds, partReserver);
    return partCount < 2
        ? List.of(statement)
        : ChunkedScan.divideRange(0, pageCount, true, partCount).stream()
            .map(range -> statement.createPart(statement.inputs(), partCount).withRange(range))
            .toList();
  }

  /** Returns the parts for {@code scanFraction} of the pages of {@code scan}. */
  static int countPageParts(
      SourceStatement scan,
      double scanFraction,
      long maxPartCount,
      double roundTripSeconds,
      IntUnaryOperator partReserver) {
    int partCount =
        StatementParts.countPageParts(
            scan.estimateSentByteCount(roundTripSeconds),
            scanFraction * scan.expectedByteCount(),
            roundTripSeconds);
    return partReserver.applyAsInt((int) Math.min(partCount, maxPartCount));
  }

  /** The keys may be far more than the plan has expected, and each reads at least one page. */
  private static int countReadingParts(SourceStatement statement, DiskState disk, long keyCount) {
    double readSeconds = 0;
    for (PageReads reads : statement.pageReads()) {
      if (reads.access() == PageReads.Access.INDEX
          && reads.randomPageCount() > reads.sequentialPageCount()) {
        readSeconds +=
            disk.predictReadSeconds(reads)
                * Math.max(1, (double) keyCount / reads.randomPageCount());
      }
    }
    return (int) Math.min(readSeconds / PART_READ_SECONDS, MAX_READING_PART_COUNT);
  }

  /**
   * Partitions the result by the hash of its first column. Adjacent integers stay together, because
   * they pack best. {@code OFFSET 0} keeps the server from evaluating that column any earlier.
   */
  private static List<SourceStatement> splitRows(
      SourceStatement statement, double roundTripSeconds, IntUnaryOperator partReserver) {
    if (statement.columnTypes().isEmpty()
        || statement.tables().stream()
            .anyMatch(table -> table.traits().isView() || table.traits().readsForeignTable())) {
      return List.of(statement);
    }
    int partCount =
        partReserver.applyAsInt(
            StatementParts.countRowParts(
                statement.estimateSentByteCount(roundTripSeconds),
                statement.expectedByteCount(),
                statement.expectedCpuSeconds(),
                roundTripSeconds));
    if (partCount < 2) {
      return List.of(statement);
    }
    String names =
        IntStream.range(0, statement.columnTypes().size())
            .mapToObj(index -> "c" + index)
            .collect(Collectors.joining(", "));
    String hash =
        VectorType.of(statement.columnTypes().getFirst()) == VectorType.INTEGER
            ? "hashint8(c0::int8 >> 6)"
            : "hashtext(c0::text COLLATE \"C\")";
    return IntStream.range(0, partCount)
        .mapToObj(index ->
            statement.createRowPart(
                "SELECT * FROM (SELECT * FROM (%s\n) s OFFSET 0) s (%s) WHERE coalesce(%s & 65535, 0) %% %d = %d"
                    .formatted(statement.sql(), names, hash, partCount, index),
                partCount))
        .toList();
  }

  /** Partitions by hash, so that a repeated key cannot match its rows in two parts. */
  private static List<List<Batch>> partitionKeys(List<Batch> keys, int partCount) {
    List<List<Batch>> parts =
        Stream.<List<Batch>>generate(ArrayList::new).limit(partCount).toList();
    List<BatchBuilder> builders =
        parts.stream().map(part -> new BatchBuilder(1, part::add)).toList();
    for (Batch batch : keys) {
      TextColumn column = batch.columns().getFirst();
      for (int row = 0; row < batch.rowCount(); row++) {
        int hash =
            Hashing.murmur3_32_fixed()
                .hashBytes(column.getBytes(), column.getOffset(row), column.getLength(row))
                .asInt();
        BatchBuilder builder = builders.get(Math.floorMod(hash, partCount));
        builder.copyValue(0, column, row);
        builder.finishRow();
      }
    }
    builders.forEach(BatchBuilder::flush);
    return parts;
  }
}
