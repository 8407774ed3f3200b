package io.crosswind.server.results;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.LargeArrays;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.ShortCopies;
import io.crosswind.server.batch.TextColumn;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The JSON form of the rows of a result, whose size determines the pages. */
public final class JsonRows {
  private static final byte[] NULL = "null".getBytes(US_ASCII);

  /** By unsigned byte: its escape sequence, or null if it stands for itself. */
  private static final byte[] @Nullable [] ESCAPES =
      IntStream.range(0, 256).mapToObj(JsonRows::findEscape).toArray(byte[][]::new);

  private JsonRows() {}

  static int countBytes(Batch batch) {
    return formatRows(batch).remaining();
  }

  /** Returns each row as an array that follows a comma. */
  public static ByteBuffer formatRows(Batch batch) {
    Batch text = batch.toText();
    TextColumn[] columns = text.columns().toArray(TextColumn[]::new);
    // The text of a number, a date or a time needs no escape.
    int[] escapeByteCounts =
        IntStream.range(0, columns.length)
            .map(index ->
                batch.vectors().get(index) instanceof LongVector
                    ? 0
                    : countEscapeBytes(columns[index], batch.rowCount()))
            .toArray();
    byte[] json =
        LargeArrays.allocateBatchBuffer(
            Math.toIntExact(
                text.getByteCount()
                    + IntStream.of(escapeByteCounts).sum()
                    + batch.rowCount() * (3L + (long) NULL.length * columns.length)));
    int end = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      json[end++] = ',';
      json[end++] = '[';
      for (int index = 0; index < columns.length; index++) {
        if (index > 0) {
          json[end++] = ',';
        }
        end = formatValue(columns[index], row, escapeByteCounts[index] > 0, json, end);
      }
      json[end++] = ']';
    }
    return ByteBuffer.wrap(json, 0, end);
  }

  /** Formats a value at {@code start}, and returns the offset after it. */
  private static int formatValue(
      TextColumn column, int row, boolean mayNeedEscapes, byte[] json, int start) {
    int length = column.getLength(row);
    if (length == 0 && column.isNull(row)) {
      return ShortCopies.appendBytes(NULL, 0, NULL.length, json, start);
    }
    byte[] bytes = column.getBytes();
    int offset = column.getOffset(row);
    json[start] = '"';
    int end = start + 1;
    if (mayNeedEscapes) {
      for (int index = offset; index < offset + length; index++) {
        byte[] escape = ESCAPES[bytes[index] & 0xFF];
        if (escape == null) {
          json[end++] = bytes[index];
        } else {
          end = ShortCopies.appendBytes(escape, 0, escape.length, json, end);
        }
      }
    } else {
      end = ShortCopies.appendBytes(bytes, offset, length, json, end);
    }
    json[end] = '"';
    return end + 1;
  }

  private static int countEscapeBytes(TextColumn column, int rowCount) {
    byte[] bytes = column.getBytes();
    int byteCount = 0;
    for (int index = column.getOffset(0); index < column.getOffset(rowCount); index++) {
      byte[] escape = ESCAPES[bytes[index] & 0xFF];
      if (escape != null) {
        byteCount += escape.length;
      }
    }
    return byteCount;
  }

  private static byte @Nullable [] findEscape(int unsignedByte) {
    byte[] escape = JsonStringEncoder.getInstance().quoteAsUTF8(Character.toString(unsignedByte));
    return escape[0] == '\\' ? escape : null;
  }
}
