package io.crosswind.server.cluster.querylog;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The encoded records of finished queries: the newest in memory, and older ones in files. The files
 * are a cache of the replicated state, so they are never synced and do not outlive the process.
 */
public final class ReportArchive {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReportArchive.class);
  private static final int MEMORY_SEGMENT_COUNT = 8;

  /** Where a record is. */
  record Location(Segment segment, int offset, int byteCount, int checksum) {}

  /** Consecutive records, which are deleted together. */
  static final class Segment {
    private final Path file;
    private volatile byte @Nullable [] buffer;
    private int byteCount;
    private int liveRecordCount;

    private Segment(Path file, int capacity) {
      this.file = file;
      buffer = new byte[capacity];
    }
  }

  private final Path directory;
  private final int segmentByteCount;
  private final Deque<Segment> memorySegments = new ArrayDeque<>();
  private final List<Segment> emptySegments = new ArrayList<>();
  private final Set<Segment> damagedSegments = ConcurrentHashMap.newKeySet();
  private long segmentCount;
  private int pinCount;

  /** Deletes {@code directory} if it exists. */
  public ReportArchive(Path directory, int maxMemoryByteCount) {
    this.directory = directory;
    segmentByteCount = maxMemoryByteCount / MEMORY_SEGMENT_COUNT;
    try {
      if (Files.exists(directory)) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  synchronized Location addRecord(byte[] bytes) {
    Segment segment = memorySegments.peekLast();
    if (segment == null || segment.byteCount + bytes.length > segmentByteCount) {
      segment =
          new Segment(
              directory.resolve(Long.toString(segmentCount++)),
              Math.max(segmentByteCount, bytes.length));
      memorySegments.add(segment);
      spillSegments();
    }
    System.arraycopy(
        bytes, 0, Objects.requireNonNull(segment.buffer), segment.byteCount, bytes.length);
    Location location =
        new Location(segment, segment.byteCount, bytes.length, computeChecksum(bytes));
    segment.byteCount += bytes.length;
    segment.liveRecordCount++;
    return location;
  }

  byte[] readRecord(Location location) {
    byte[] buffer = location.segment().buffer;
    if (buffer != null) {
      return Arrays.copyOfRange(
          buffer, location.offset(), location.offset() + location.byteCount());
    }
    try (var file = new RandomAccessFile(location.segment().file.toFile(), "r")) {
      byte[] bytes = new byte[location.byteCount()];
      file.seek(location.offset());
      file.readFully(bytes);
      if (computeChecksum(bytes) != location.checksum()) {
        throw new IOException(
            "checksum mismatch at offset %d of %s"
                .formatted(location.offset(), location.segment().file));
      }
      return bytes;
    } catch (IOException failure) {
      recordDamage(location.segment(), failure);
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns whether a record that has not been removed was unreadable. */
  boolean isDamaged() {
    return !damagedSegments.isEmpty();
  }

  private synchronized void recordDamage(Segment segment, IOException failure) {
    if (segment.liveRecordCount > 0 && damagedSegments.add(segment)) {
      LOGGER.error(
          "cannot read {}; rebuilding the reports from the query log", segment.file, failure);
    }
  }

  private static int computeChecksum(byte[] bytes) {
    return Hashing.crc32c().hashBytes(bytes).asInt();
  }

  synchronized void removeRecord(Location location) {
    if (--location.segment().liveRecordCount == 0) {
      memorySegments.remove(location.segment());
      damagedSegments.remove(location.segment());
      emptySegments.add(location.segment());
      deleteEmptySegments();
    }
  }

  /** Keeps removed records readable until {@link #unpinRecords}. */
  synchronized void pinRecords() {
    pinCount++;
  }

  synchronized void unpinRecords() {
    pinCount--;
    deleteEmptySegments();
  }

  /** A segment that cannot be written stays in memory; such a disk soon stops this voter. */
  private void spillSegments() {
    try {
      while (memorySegments.size() > MEMORY_SEGMENT_COUNT) {
        Segment oldest = memorySegments.element();
        Files.createDirectories(directory);
        try (OutputStream output = Files.newOutputStream(oldest.file)) {
          output.write(Objects.requireNonNull(oldest.buffer), 0, oldest.byteCount);
        }
        oldest.buffer = null;
        memorySegments.remove();
      }
    } catch (IOException failure) {
      LOGGER.warn("cannot move old reports from memory to {}", directory, failure);
    }
  }

  private void deleteEmptySegments() {
    if (pinCount > 0) {
      return;
    }
    for (Segment segment : emptySegments) {
      try {
        Files.deleteIfExists(segment.file);
      } catch (IOException failure) {
        LOGGER.warn("cannot delete {}", segment.file, failure);
      }
    }
    emptySegments.clear();
  }
}
