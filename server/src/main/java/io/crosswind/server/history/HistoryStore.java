package io.crosswind.server.history;

import io.crosswind.server.config.HistoryLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of the history. It deletes whole segments, the oldest entries first. */
final class HistoryStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryStore.class);
  private static final int SEGMENTS_PER_BUDGET = 32;
  private static final Duration MAX_SEGMENT_AGE = Duration.ofDays(1);

  private final Path directory;
  private final Supplier<HistoryLimits> limits;
  private final InstantSource clock;
  private final List<HistorySegment> segments;
  private Coverage coverage;
  private long nextNumber;

  /** No block is appended to a file of an earlier process, or after a failed write. */
  private @Nullable HistorySegment openSegment;

  private Instant openTime = Instant.EPOCH;

  HistoryStore(Path directory, Supplier<HistoryLimits> limits, InstantSource clock)
      throws IOException {
    this.directory = directory;
    this.limits = limits;
    this.clock = clock;
    segments = HistorySegment.readSegments(directory);
    nextNumber = segments.isEmpty() ? 0 : segments.getLast().number + 1;
    coverage = computeCoverage(segments);
  }

  /** Stores the parts of {@code range} that are missing. {@code entries} are all of its entries. */
  synchronized void addEntries(IndexRange range, List<HistoryEntry> entries) throws IOException {
    boolean isEnabled = limits.get().retentionDays() > 0;
    for (IndexRange missing : coverage.listMissingRanges(range)) {
      appendBlock(
          missing,
          entries.stream()
              .filter(entry -> isEnabled && missing.containsIndex(entry.logIndex()))
              .toList());
    }
  }

  synchronized List<IndexRange> listRanges() {
    return coverage.listRanges();
  }

  synchronized boolean containsRange(IndexRange range) {
    return coverage.listMissingRanges(range).isEmpty();
  }

  /** Returns all blocks in the order of their writes. */
  synchronized List<HistorySegment.Location> listLocations() {
    return segments.stream().flatMap(segment -> segment.locations.stream()).toList();
  }

  /** Returns empty if the block is deleted, or damaged. Then it counts as missing from now on. */
  Optional<HistoryBlock> readBlock(HistorySegment.Location location) {
    try {
      return Optional.of(location.segment().readBlock(location));
    } catch (IOException failure) {
      discardBlock(location, failure);
      return Optional.empty();
    }
  }

  /** Returns the time before which entries have expired, although they may still be stored. */
  Instant computeExpiryTime() {
    return clock.instant().minus(Duration.ofDays(limits.get().retentionDays()));
  }

  /** Deletes the segments that have expired or exceed the budget. Their ranges stay covered. */
  synchronized void deleteExpiredSegments() throws IOException {
    if (clock.instant().isAfter(openTime.plus(MAX_SEGMENT_AGE))) {
      openSegment = null;
    }
    long excessByteCount =
        segments.stream().mapToLong(HistorySegment::countDiskBytes).sum()
            - limits.get().getMaxByteCount();
    long expiryEpochMs = computeExpiryTime().toEpochMilli();
    List<HistorySegment> expired = new ArrayList<>();
    for (HistorySegment segment :
        segments.stream()
            .sorted(Comparator.comparingLong(HistorySegment::findNewestEpochMs))
            .toList()) {
      if (!segment.equals(openSegment)
          && (excessByteCount > 0 || segment.findNewestEpochMs() < expiryEpochMs)) {
        expired.add(segment);
        excessByteCount -= segment.countDiskBytes();
      }
    }
    // Deleting first also works on a full disk. After a crash here, the ranges are copied again.
    for (HistorySegment segment : expired) {
      segment.deleteFile();
      segments.remove(segment);
    }
    for (IndexRange range : computeCoverage(expired).listRanges()) {
      appendBlock(range, List.of());
    }
  }

  private void appendBlock(IndexRange range, List<HistoryEntry> entries) throws IOException {
    HistorySegment segment = openSegment;
    if (segment == null) {
      segment = new HistorySegment(Files.createDirectories(directory), nextNumber++);
      segments.add(segment);
      openTime = clock.instant();
    }
    openSegment = null;
    segment.appendBlock(range, entries);
    coverage.addRange(range);
    if (segment.countDiskBytes() < limits.get().getMaxByteCount() / SEGMENTS_PER_BUDGET) {
      openSegment = segment;
    }
  }

  private synchronized void discardBlock(HistorySegment.Location location, IOException failure) {
    if (segments.contains(location.segment()) && location.segment().locations.remove(location)) {
      LOGGER.warn("copying a block of the query history again: {}", failure.toString());
      coverage = computeCoverage(segments);
      openSegment = null;
    }
  }

  private static Coverage computeCoverage(List<HistorySegment> selected) {
    return new Coverage(
        selected.stream()
            .flatMap(segment -> segment.locations.stream())
            .map(HistorySegment.Location::range)
            .toList());
  }
}
