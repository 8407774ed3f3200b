package io.crosswind.server.cluster;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.crosswind.server.concurrent.SerialExecutors;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.exchange.RecordCodec;
import io.crosswind.server.query.QueryReport;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the final reports of this node's latest streamed queries in two alternating files, for the
 * leader to ask for after a restart. If all nodes crash at once, no memory holds the outcomes that
 * were not yet committed. No query waits for a write, and no write is synced.
 */
final class DeliveryJournal implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeliveryJournal.class);
  private static final int MAX_FILE_BYTE_COUNT = 1 << 19;
  private static final int MAX_QUEUED_REPORT_COUNT = 1_000;

  /** The response is {@link Found}. */
  record Find(List<String> ids) {}

  /** The reports of those queries whose results an earlier process of the node has delivered. */
  record Found(List<QueryReport> reports) {}

  private final Path currentFile;
  private final Path previousFile;
  private final Map<String, QueryReport> recoveredReports = new HashMap<>();
  private final Executor writer =
      SerialExecutors.createExecutor("delivery-journal", MAX_QUEUED_REPORT_COUNT);

  // Confined to writer.
  private @Nullable OutputStream output;
  private long fileByteCount;

  DeliveryJournal(Path dataDirectory, Exchange exchange) {
    currentFile = dataDirectory.resolve("deliveries.v1");
    previousFile = dataDirectory.resolve("deliveries.v1.old");
    readReports(previousFile);
    readReports(currentFile);
    exchange.registerCallHandler(
        Find.class,
        (_, find) ->
            new Found(
                find.ids().stream().map(recoveredReports::get).filter(Objects::nonNull).toList()));
  }

  void appendReport(QueryReport finalReport) {
    writer.execute(() -> writeRecord(RecordCodec.encodeValue(QueryReport.class, finalReport)));
  }

  @Override
  public void close() {
    writer.execute(this::closeFile);
  }

  /** A crash may have left the last record incomplete. */
  private void readReports(Path file) {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      while (input.available() > 0) {
        byte[] bytes = new byte[Math.clamp(input.readInt(), 0, MAX_FILE_BYTE_COUNT)];
        int checksum = input.readInt();
        input.readFully(bytes);
        if (checksum != computeChecksum(bytes)) {
          return;
        }
        QueryReport report = RecordCodec.decodeValue(QueryReport.class, bytes);
        recoveredReports.put(report.id(), report);
      }
    } catch (IOException | RuntimeException failure) {
      LOGGER.debug("stopped reading {}: {}", file, failure.toString());
    }
  }

  private void writeRecord(byte[] bytes) {
    try {
      if (output == null) {
        if (Files.exists(currentFile)) {
          Files.move(currentFile, previousFile, StandardCopyOption.REPLACE_EXISTING);
        }
        output = Files.newOutputStream(currentFile);
        fileByteCount = 0;
      }
      output.write(
          Bytes.concat(
              Ints.toByteArray(bytes.length), Ints.toByteArray(computeChecksum(bytes)), bytes));
      fileByteCount += bytes.length;
      if (fileByteCount > MAX_FILE_BYTE_COUNT) {
        closeFile();
      }
    } catch (IOException failure) {
      LOGGER.debug("cannot write {}: {}", currentFile, failure.toString());
      closeFile();
    }
  }

  private void closeFile() {
    try (var _ = output) {
      output = null;
    } catch (IOException failure) {
      LOGGER.debug("cannot close {}: {}", currentFile, failure.toString());
    }
  }

  private static int computeChecksum(byte[] bytes) {
    return Hashing.crc32c().hashBytes(bytes).asInt();
  }
}
