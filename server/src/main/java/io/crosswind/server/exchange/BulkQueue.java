package io.crosswind.server.exchange;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The large envelopes that wait for a link, cut into fragments. Urgent ones go first, also between
 * two fragments of another. Confined to the event loop.
 */
final class BulkQueue {
  /** Smaller than TCP's initial window, so that an idle connection sends it in one flight. */
  static final int FRAGMENT_BYTE_COUNT = 12 << 10;

  private static final long MAX_QUEUED_BYTE_COUNT = 128 << 20;

  private static final class Entry {
    final long ackId;
    final byte[] bytes;
    final Transmission transmission;
    int offset;

    Entry(long ackId, byte[] bytes, Transmission transmission) {
      this.ackId = ackId;
      this.bytes = bytes;
      this.transmission = transmission;
    }
  }

  private final Deque<Entry> urgentEntries = new ArrayDeque<>();
  private final Deque<Entry> otherEntries = new ArrayDeque<>();
  private long queuedByteCount;

  boolean isFull() {
    return queuedByteCount >= MAX_QUEUED_BYTE_COUNT;
  }

  void addEnvelope(long ackId, byte[] bytes, boolean isUrgent, Transmission transmission) {
    (isUrgent ? urgentEntries : otherEntries).add(new Entry(ackId, bytes, transmission));
    queuedByteCount += bytes.length;
  }

  /** Skips withdrawn envelopes, and returns null if no other is left. */
  Frame.@Nullable Fragment pollFragment() {
    while (queuedByteCount > 0) {
      Deque<Entry> entries = urgentEntries.isEmpty() ? otherEntries : urgentEntries;
      Entry head = entries.element();
      int start = head.offset;
      boolean isWithdrawn = start == 0 && !head.transmission.tryStart();
      head.offset =
          isWithdrawn
              ? head.bytes.length
              : Math.min(start + FRAGMENT_BYTE_COUNT, head.bytes.length);
      queuedByteCount -= head.offset - start;
      if (head.offset == head.bytes.length) {
        entries.remove();
      }
      if (!isWithdrawn) {
        return new Frame.Fragment(
            head.ackId,
            head.bytes.length,
            start,
            Arrays.copyOfRange(head.bytes, start, head.offset));
      }
    }
    return null;
  }

  void clear() {
    Iterables.concat(urgentEntries, otherEntries).forEach(entry -> entry.transmission.markLost());
    urgentEntries.clear();
    otherEntries.clear();
    queuedByteCount = 0;
  }
}
