package io.crosswind.server.exchange;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** The large envelopes that wait for a link, cut into fragments. Confined to the event loop. */
final class BulkQueue {
  /** Smaller than TCP's initial window, so that an idle connection sends it in one flight. */
  static final int FRAGMENT_BYTE_COUNT = 12 << 10;

  private static final long MAX_QUEUED_BYTE_COUNT = 128 << 20;

  private record Entry(long ackId, byte[] bytes) {}

  private final Deque<Entry> entries = new ArrayDeque<>();
  private int headOffset;
  private long queuedByteCount;

  boolean isFull() {
    return queuedByteCount >= MAX_QUEUED_BYTE_COUNT;
  }

  long getQueuedByteCount() {
    return queuedByteCount;
  }

  void addEnvelope(long ackId, byte[] bytes) {
    entries.add(new Entry(ackId, bytes));
    queuedByteCount += bytes.length;
  }

  Frame.Fragment removeFragment() {
    Entry head = entries.element();
    int offset = headOffset;
    headOffset = Math.min(offset + FRAGMENT_BYTE_COUNT, head.bytes().length);
    byte[] bytes = Arrays.copyOfRange(head.bytes(), offset, headOffset);
    queuedByteCount -= bytes.length;
    if (headOffset == head.bytes().length) {
      entries.remove();
      headOffset = 0;
    }
    return new Frame.Fragment(head.ackId(), head.bytes().length, offset, bytes);
  }

  void clear() {
    entries.clear();
    headOffset = 0;
    queuedByteCount = 0;
  }
}
