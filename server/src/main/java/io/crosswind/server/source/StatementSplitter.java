package io.crosswind.server.source;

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
import java.util.Arrays;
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
 * use several windows at once. See journal/source-splitting.md and journal/source-windows.md.
 */
final class StatementSplitter {

  /** The wait for the device that is worth another connection. */
  private static final double PART_READ_SECONDS = 0.05;

  private static final int MAX_READING_PART_COUNT = 8;
  private static final int SAMPLED_KEY_COUNT = 256;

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
      StatementParts path,
      IntUnaryOperator partReserver) {
    if (statement.range().equals(ChunkedScan.WHOLE_RANGE)) {
      return splitPages(statement, maxRangeCount, path, partReserver);
    }
    if (statement.splittableInput() == Operation.SourceSql.SPLITTABLE_ROWS) {
      return splitRows(statement, path, partReserver);
    }
    if (statement.splittableInput() < 0) {
      return List.of(statement);
    }
    SourceStatement dense = DenseKeys.replaceDenseKeys(statement);
    SourceStatement.Input keyInput = statement.inputs().get(statement.splittableInput());
    List<Batch> keys = keyInput.batches();
    double keyByteCount =
        dense.sql().length()
            - statement.sql().length()
            + ResultFormat.computeInputByteCount(
                keyInput.types(),
                (double)
                    dense.inputs().get(statement.splittableInput()).batches().stream()
                        .mapToLong(Batch::getByteCount)
                        .sum(),
                path.roundTripSeconds());
    int partCount =
        partReserver.applyAsInt(
            Math.max(
                path.countKeyParts(
                    keyByteCount, statement.expectedByteCount(), statement.columnTypes()),
                countReadingParts(
                    statement, disk, keys.stream().mapToLong(Batch::rowCount).sum())));
    if (partCount < 2 || keys.isEmpty()) {
      return List.of(dense);
    }
    List<SourceStatement> parts = new ArrayList<>();
    for (List<Batch> partKeys :
        partitionKeys(keys, partCount).stream().filter(part -> !part.isEmpty()).toList()) {
      List<SourceStatement.Input> inputs = new ArrayList<>(statement.inputs());
      inputs.set(statement.splittableInput(), keyInput.withBatches(partKeys));
      parts.add(DenseKeys.replaceDenseKeys(statement.createPart(inputs, partCount)));
    }
    return parts.isEmpty() ? List.of(statement) : parts;
  }

  /** Splits a scan that is too short for the server's schedule, but has a large result. */
  private static List<SourceStatement> splitPages(
      SourceStatement statement,
      int maxRangeCount,
      StatementParts path,
      IntUnaryOperator partReserver) {
    long pageCount =
        statement.pageReads().stream()
            .filter(reads -> reads.access() == PageReads.Access.CHUNKED_SCAN)
            .mapToLong(PageReads::tablePageCount)
            .findFirst()
            .orElse(0);
    int partCount =
        countPageParts(statement, 1, Math.min(maxRangeCount, pageCount), path, partReserver);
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
      StatementParts path,
      IntUnaryOperator partReserver) {
    int partCount =
        path.countPageParts(
            scan.estimateSentByteCount(path.roundTripSeconds()),
            scanFraction * scan.expectedByteCount(),
            scan.columnTypes());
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
      SourceStatement statement, StatementParts path, IntUnaryOperator partReserver) {
    if (statement.columnTypes().isEmpty()
        || statement.tables().stream()
            .anyMatch(table -> table.traits().isView() || table.traits().readsForeignTable())) {
      return List.of(statement);
    }
    int partCount =
        partReserver.applyAsInt(
            path.countRowParts(
                statement.estimateSentByteCount(path.roundTripSeconds()),
                statement.expectedByteCount(),
                statement.columnTypes(),
                statement.expectedCpuSeconds()));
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

  /**
   * Partitions by ranges of the text, so that a repeated key cannot match its rows in two parts,
   * and adjacent keys, which pack best and often share pages, stay together.
   */
  private static List<List<Batch>> partitionKeys(List<Batch> keys, int partCount) {
    TextColumn column = Batch.concatenateColumn(keys, 0).toText();
    int rowCount = column.getRowCount();
    int sampleCount = Math.min(rowCount, SAMPLED_KEY_COUNT);
    List<Integer> sampledRows =
        IntStream.range(0, sampleCount)
            .mapToObj(index -> (int) ((long) index * rowCount / sampleCount))
            .sorted((left, right) -> compareKeys(column, left, right))
            .toList();
    List<List<Batch>> parts =
        Stream.<List<Batch>>generate(ArrayList::new).limit(partCount).toList();
    List<BatchBuilder> builders =
        parts.stream().map(part -> new BatchBuilder(1, part::add)).toList();
    for (int row = 0; row < rowCount; row++) {
      int index = 0;
      while (index + 1 < partCount
          && compareKeys(column, row, sampledRows.get((index + 1) * sampleCount / partCount))
              >= 0) {
        index++;
      }
      builders.get(index).copyValue(0, column, row);
      builders.get(index).finishRow();
    }
    builders.forEach(BatchBuilder::flush);
    return parts;
  }

  /** Orders by length first, as integers are. */
  private static int compareKeys(TextColumn keys, int leftRow, int rightRow) {
    int length = keys.getLength(leftRow);
    int leftOffset = keys.getOffset(leftRow);
    int rightOffset = keys.getOffset(rightRow);
    return length != keys.getLength(rightRow)
        ? Integer.compare(length, keys.getLength(rightRow))
        : Arrays.compareUnsigned(
            keys.getBytes(),
            leftOffset,
            leftOffset + length,
            keys.getBytes(),
            rightOffset,
            rightOffset + length);
  }
}
