package io.crosswind.server.batch;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Immutable rows. A batch may have rows but no columns.
 *
 * @param compressedForm the bytes that the batch was decoded from, which spare encoding it again
 */
public record Batch(int rowCount, List<ColumnVector> vectors, byte @Nullable [] compressedForm) {

  public Batch(int rowCount, List<? extends ColumnVector> vectors) {
    this(rowCount, Collections.unmodifiableList(vectors), null);
  }

  /** Returns the rows of one or more batches with the same columns. */
  public static Batch concatenate(List<Batch> batches) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    List<ColumnVector> vectors = new ArrayList<>();
    for (int column = 0; column < batches.getFirst().vectors.size(); column++) {
      vectors.add(concatenateColumn(batches, column));
    }
    return new Batch(batches.stream().mapToInt(Batch::rowCount).sum(), vectors);
  }

  public static ColumnVector concatenateColumn(List<Batch> batches, int column) {
    return Vectors.concatenate(batches.stream().map(batch -> batch.vectors.get(column)).toList());
  }

  /** Returns a view of the columns as text. */
  public List<TextColumn> columns() {
    return Lists.transform(vectors, ColumnVector::toText);
  }

  /** Returns the same rows with every column as text. */
  public Batch toText() {
    return vectors.stream().allMatch(TextColumn.class::isInstance)
        ? this
        : new Batch(rowCount, List.copyOf(columns()));
  }

  /** Returns the size as uncompressed text, with one separator for each value. */
  public long getByteCount() {
    long byteCount = (long) rowCount * vectors.size();
    for (ColumnVector vector : vectors) {
      byteCount += vector.getTextByteCount();
    }
    return byteCount;
  }

  /** Returns the approximate heap size, including offsets and object headers. */
  public long getHeapByteCount() {
    long byteCount = 64L + (compressedForm == null ? 0 : compressedForm.length);
    for (ColumnVector vector : vectors) {
      byteCount += vector.getHeapByteCount();
    }
    return byteCount;
  }

  /** Returns the sum of {@link ColumnVector#getExpandedByteCount}. */
  public long getExpandedByteCount() {
    long byteCount = 64L + (compressedForm == null ? 0 : compressedForm.length);
    for (ColumnVector vector : vectors) {
      byteCount += vector.getExpandedByteCount();
    }
    return byteCount;
  }

  /** Returns an upper bound of the bytes that one row takes in memory. */
  public long getMaxRowByteCount() {
    return vectors.stream().mapToLong(ColumnVector::getMaxValueByteCount).sum();
  }

  /** Returns the given columns, without copying values. */
  public Batch selectColumns(List<Integer> columnIndexes) {
    return new Batch(rowCount, columnIndexes.stream().map(vectors::get).toList());
  }

  /** Returns the first {@code count} of {@code rows}. The index -1 yields a row of NULLs. */
  public Batch gather(int[] rows, int count) {
    List<ColumnVector> gathered = new ArrayList<>(vectors.size());
    for (ColumnVector vector : vectors) {
      gathered.add(vector.gather(rows, count));
    }
    return new Batch(count, gathered);
  }

  /** Like {@link #gather}, for distinct ascending {@code rows}. */
  public Batch filterRows(int[] rows, int count) {
    return count == rowCount ? this : gather(rows, count);
  }

  /** Returns the rows from {@code start} up to {@code end}. */
  public Batch sliceRows(int start, int end) {
    return end - start == rowCount ? this : gather(Vectors.listRows(start, end), end - start);
  }

  /** Returns these columns followed by {@code moreVectors}. */
  public Batch appendColumns(List<? extends ColumnVector> moreVectors) {
    List<ColumnVector> all = new ArrayList<>(vectors);
    all.addAll(moreVectors);
    return new Batch(rowCount, all);
  }
}
