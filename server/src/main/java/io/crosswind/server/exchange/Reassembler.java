package io.crosswind.server.exchange;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Joins fragments and drops second copies, for one peer process. Confined to the event loop. */
final class Reassembler {
  private static final int COPY_WINDOW_SIZE = 16_384;
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final class PartialEnvelope {
    final byte[] bytes;
    int receivedByteCount;
    long updateNanos;

    PartialEnvelope(int byteCount) {
      bytes = new byte[Objects.checkIndex(byteCount, Envelope.MAX_BYTE_COUNT + (2 << 20))];
    }
  }

  private final Map<Long, PartialEnvelope> partialEnvelopes = new HashMap<>();
  private final long[] latestCopyIds = new long[COPY_WINDOW_SIZE];

  /** Returns false for the second copy of a frame, and for a copy too old to tell. */
  boolean acceptCopy(long copyId) {
    if (copyId == 0) {
      return true;
    }
    int index = Math.floorMod(copyId, COPY_WINDOW_SIZE);
    boolean isFirst = latestCopyIds[index] < copyId;
    latestCopyIds[index] = Math.max(latestCopyIds[index], copyId);
    return isFirst;
  }

  /** Returns the envelope if {@code fragment} completes it. */
  byte @Nullable [] addFragment(Frame.Fragment fragment, long nowNanos) {
    PartialEnvelope partial =
        partialEnvelopes.computeIfAbsent(
            fragment.ackId(), _ -> new PartialEnvelope(fragment.totalByteCount()));
    System.arraycopy(
        fragment.bytes(), 0, partial.bytes, fragment.offset(), fragment.bytes().length);
    partial.receivedByteCount += fragment.bytes().length;
    partial.updateNanos = nowNanos;
    if (partial.receivedByteCount < partial.bytes.length) {
      return null;
    }
    partialEnvelopes.remove(fragment.ackId());
    return partial.bytes;
  }

  /** Drops the envelopes whose other fragments were lost with a connection. */
  void removeExpired(long nowNanos) {
    partialEnvelopes.values().removeIf(partial -> nowNanos - partial.updateNanos > EXPIRY_NANOS);
  }
}
