package io.crosswind.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.batch.TextColumnBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes values as one-dimensional array literals, to be bound as text parameters. The element
 * type must not be an array, and its delimiter must be a comma, which excludes {@code box}.
 */
public final class ArrayLiterals {
  private static final int MAX_BYTE_COUNT = 256 * 1024 * 1024;
  private static final byte[] NULL = {'N', 'U', 'L', 'L'};

  private ArrayLiterals() {}

  /** Returns one literal for each column of {@code batches}. */
  public static List<byte[]> encodeColumns(List<Batch> batches, int columnCount) {
    List<byte[]> literals = new ArrayList<>(columnCount);
    for (int column = 0; column < columnCount; column++) {
      literals.add(encodeColumn(batches, column));
    }
    return literals;
  }

  public static String encodeStrings(Collection<? extends @Nullable String> values) {
    List<Batch> batches = new ArrayList<>();
    BatchBuilder builder = new BatchBuilder(1, batches::add);
    for (String value : values) {
      builder.setString(0, value);
      builder.finishRow();
    }
    builder.flush();
    return new String(encodeColumn(batches, 0), UTF_8);
  }

  /** Returns the first elements of the array that PostgreSQL has printed at {@code offset}. */
  static TextColumn decodeElements(byte[] bytes, int offset, int elementCount) {
    var elements = new TextColumnBuilder(elementCount);
    int position = offset;
    for (int index = 0; index < elementCount; index++) {
      int start = ++position;
      if (bytes[position] == '"') {
        for (start = ++position; bytes[position] != '"'; position++) {
          if (bytes[position] == '\\') {
            elements.appendBytes(bytes, start, position - start);
            start = ++position;
          }
        }
        elements.appendBytes(bytes, start, position++ - start);
        elements.finishValue();
        continue;
      }
      while (bytes[position] != ',' && bytes[position] != '}') {
        position++;
      }
      if (Arrays.equals(bytes, start, position, NULL, 0, NULL.length)) {
        elements.addString(null);
      } else {
        elements.appendBytes(bytes, start, position - start);
        elements.finishValue();
      }
    }
    return elements.build();
  }

  private static byte[] encodeColumn(List<Batch> batches, int columnIndex) {
    byte[] literal = {'{', 0};
    int length = 1;
    for (Batch batch : batches) {
      TextColumn column = batch.columns().get(columnIndex);
      for (int row = 0; row < batch.rowCount(); row++) {
        long maxLength = length + 2L * column.getLength(row) + NULL.length + 1;
        if (maxLength > MAX_BYTE_COUNT) {
          throw new QueryException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "an array parameter exceeds the limit of %d bytes".formatted(MAX_BYTE_COUNT));
        }
        if (maxLength > literal.length) {
          literal = Arrays.copyOf(literal, (int) Math.max(maxLength, 2L * literal.length));
        }
        length = writeElement(column, row, literal, length);
        literal[length++] = ',';
      }
    }
    length = Math.max(length, 2);
    literal[length - 1] = '}';
    return Arrays.copyOf(literal, length);
  }

  /** Writes one element at {@code start}, and returns the offset after it. */
  private static int writeElement(TextColumn column, int row, byte[] literal, int start) {
    if (column.isNull(row)) {
      System.arraycopy(NULL, 0, literal, start, NULL.length);
      return start + NULL.length;
    }
    byte[] bytes = column.getBytes();
    int offset = column.getOffset(row);
    int length = column.getLength(row);
    if (!requiresQuotes(bytes, offset, length)) {
      System.arraycopy(bytes, offset, literal, start, length);
      return start + length;
    }
    int end = start;
    literal[end++] = '"';
    for (int index = offset; index < offset + length; index++) {
      if (bytes[index] == '"' || bytes[index] == '\\') {
        literal[end++] = '\\';
      }
      literal[end++] = bytes[index];
    }
    literal[end++] = '"';
    return end;
  }

  private static boolean requiresQuotes(byte[] bytes, int offset, int length) {
    if (length == 0 || (length == NULL.length && (bytes[offset] | 0x20) == 'n')) {
      return true;
    }
    for (int index = offset; index < offset + length; index++) {
      byte value = bytes[index];
      if (value <= '"' || value == ',' || value == '\\' || value == '{' || value == '}') {
        return true;
      }
    }
    return false;
  }
}
