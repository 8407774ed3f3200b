package io.crosswind.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchCodec;
import io.crosswind.server.batch.LargeArrays;
import io.crosswind.server.batch.LongVector;
import io.crosswind.server.batch.ShortCopies;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.query.ResultPage;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes a page of a result as JSON. Its batches are decoded and formatted in parallel. */
final class PageWriter {
  private static final int MAX_PARALLEL_BATCH_COUNT = 6;
  private static final byte[] NULL = "null".getBytes(US_ASCII);

  /** By unsigned byte: its escape sequence, or null if it stands for itself. */
  private static final byte[] @Nullable [] ESCAPES =
      IntStream.range(0, 256).mapToObj(PageWriter::findEscape).toArray(byte[][]::new);

  private PageWriter() {}

  static void writePage(ResultPage page, List<String> skippedSources, OutputStream output)
      throws IOException {
    ArrayNode columns = JsonNodeFactory.instance.arrayNode();
    for (ResultColumn column : page.columns()) {
      columns.addObject().put("name", column.name()).put("type", column.type().name());
    }
    output.write("{\"columns\":%s,\"rows\":[".formatted(columns).getBytes(StandardCharsets.UTF_8));
    var skippedByteCount = new AtomicInteger(1); // The first row has no comma before it.
    Function<byte[], ByteBuffer> formatter = encoded -> formatRows(BatchCodec.decodeBatch(encoded));
    Stream<byte[]> batches = page.encodedBatches().stream();
    try {
      (page.encodedBatches().size() > 1
              ? batches.gather(Gatherers.mapConcurrent(MAX_PARALLEL_BATCH_COUNT, formatter))
              : batches.map(formatter))
          .forEachOrdered(rows -> writeRows(rows.position(skippedByteCount.getAndSet(0)), output));
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
    JsonNode cursor = JsonNodeFactory.instance.textNode(page.nextCursor());
    ArrayNode sources = JsonNodeFactory.instance.arrayNode();
    skippedSources.forEach(sources::add);
    String skipped = sources.isEmpty() ? "" : ",\"skipped_sources\":" + sources;
    output.write(
        "],\"next_cursor\":%s%s}".formatted(cursor, skipped).getBytes(StandardCharsets.UTF_8));
  }

  private static void writeRows(ByteBuffer rows, OutputStream output) {
    try {
      output.write(rows.array(), rows.arrayOffset() + rows.position(), rows.remaining());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns each row as an array that follows a comma. */
  private static ByteBuffer formatRows(Batch batch) {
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
        LargeArrays.allocateBytes(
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
