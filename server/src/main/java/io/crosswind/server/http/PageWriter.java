package io.crosswind.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.crosswind.server.batch.BatchCodec;
import io.crosswind.server.query.ResultColumn;
import io.crosswind.server.query.ResultPage;
import io.crosswind.server.results.JsonRows;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Writes a page of a result as JSON. Its batches are decoded and formatted in parallel. */
final class PageWriter {
  private static final int MAX_PARALLEL_BATCH_COUNT = 6;

  private PageWriter() {}

  /** Writes nothing until the first batch is formatted, so that its failure can be answered. */
  static void writePage(ResultPage page, List<String> skippedSources, OutputStream output)
      throws IOException {
    ArrayNode columns = JsonNodeFactory.instance.arrayNode();
    for (ResultColumn column : page.columns()) {
      columns.addObject().put("name", column.name()).put("type", column.type().name());
    }
    var prefix =
        ByteBuffer.wrap(
            "{\"columns\":%s,\"rows\":[".formatted(columns).getBytes(StandardCharsets.UTF_8));
    var skippedByteCount = new AtomicInteger(1); // The first row has no comma before it.
    Function<byte[], ByteBuffer> formatter =
        encoded -> JsonRows.formatRows(BatchCodec.decodeBatch(encoded));
    Stream<byte[]> batches = page.encodedBatches().stream();
    try {
      (page.encodedBatches().size() > 1
              ? batches.gather(Gatherers.mapConcurrent(MAX_PARALLEL_BATCH_COUNT, formatter))
              : batches.map(formatter))
          .forEachOrdered(rows -> {
            writeRemaining(prefix, output);
            writeRemaining(rows.position(skippedByteCount.getAndSet(0)), output);
          });
      writeRemaining(prefix, output);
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

  private static void writeRemaining(ByteBuffer buffer, OutputStream output) {
    try {
      output.write(buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining());
      buffer.position(buffer.limit());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
