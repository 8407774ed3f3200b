package io.crosswind.server.scheduling;

import io.crosswind.planner.schema.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/**
 * The scans that share one pass over a table. Its pages are read into the server's cache once, in
 * order, just ahead of the foremost scan, and every scan then finds them there. Not thread-safe.
 */
final class ScanGroup {
  /** How many of its largest chunks a scan may fall behind before reading waits for it. */
  private static final int WINDOW_CHUNK_COUNT = 3;

  /** Reading a table twice halves the rate, so waiting for up to half of the time is no worse. */
  private static final double MAX_WAITING_SHARE = 0.5;

  private static final double MAX_EXCESS_WAIT_SECONDS = 1;

  final TableName table;
  final ScanLayout layout;
  final List<ScanCursor> cursors = new ArrayList<>();
  private final NavigableSet<Long> runningReadPositions = new TreeSet<>();
  private long readPosition;
  private double excessWaitSeconds;

  ScanGroup(TableName table, ScanLayout layout, long startPosition) {
    this.table = table;
    this.layout = layout;
    readPosition = startPosition;
  }

  /** Returns the position at which a new scan starts. */
  long getJoinPosition() {
    return cursors.stream().mapToLong(ScanCursor::getPosition).max().orElse(readPosition);
  }

  /** Returns the position up to which the pages are cached. */
  long getCachedPosition() {
    return runningReadPositions.isEmpty() ? readPosition : runningReadPositions.getFirst();
  }

  /** Returns whether a scan's next chunk ends beyond what has been read or is being read. */
  boolean hasDemand(ToLongFunction<ScanCursor> chunkEnd) {
    return cursors.stream().anyMatch(cursor -> chunkEnd.applyAsLong(cursor) > readPosition);
  }

  boolean isWindowFull() {
    return cursors.stream().anyMatch(cursor -> getDistance(cursor) >= getWindowPageCount());
  }

  /** Returns the start position of the new read. */
  long startRead(long maxPageCount) {
    long startPosition = readPosition;
    runningReadPositions.add(startPosition);
    readPosition += Math.min(maxPageCount, layout.findHeapEnd(startPosition) - startPosition);
    return startPosition;
  }

  /** Reads nothing before {@code position}, up to which a scan has not needed it. */
  void skipTo(long position) {
    readPosition = Math.max(readPosition, position);
  }

  long getReadPosition() {
    return readPosition;
  }

  void finishRead(long startPosition) {
    runningReadPositions.remove(startPosition);
  }

  /**
   * Accounts for {@code seconds}, and moves the scans that have held up the others for too long to
   * a new group, which it returns.
   */
  Optional<ScanGroup> detachSlowScans(double seconds, boolean isWaiting) {
    excessWaitSeconds =
        Math.max(0, excessWaitSeconds + seconds * ((isWaiting ? 1 : 0) - MAX_WAITING_SHARE));
    if (excessWaitSeconds < MAX_EXCESS_WAIT_SECONDS || !isWaiting) {
      return Optional.empty();
    }
    excessWaitSeconds = 0;
    long maxDistance = getWindowPageCount() / 2;
    List<ScanCursor> slowCursors =
        cursors.stream().filter(cursor -> getDistance(cursor) > maxDistance).toList();
    cursors.removeAll(slowCursors);
    var group =
        new ScanGroup(
            table,
            layout,
            slowCursors.stream().mapToLong(ScanCursor::getPosition).min().orElseThrow());
    group.cursors.addAll(slowCursors);
    return Optional.of(group);
  }

  private long getDistance(ScanCursor cursor) {
    return readPosition - cursor.getPosition();
  }

  private long getWindowPageCount() {
    return WINDOW_CHUNK_COUNT
        * cursors.stream().mapToLong(ScanCursor::getMaxChunkPageCount).max().orElse(0);
  }
}
