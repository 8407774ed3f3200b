package io.crosswind.server.exchange;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One serialized message.
 *
 * @param route null on a direct link
 * @param callId 0 for a one-way message, positive for a request, and its negation for the response
 * @param uncompressedByteCount 0 unless the payload is compressed
 */
record Envelope(
    @Nullable Route route, long callId, int typeId, int uncompressedByteCount, Payload payload) {
  static final int MAX_BYTE_COUNT = 256 << 20;
  private static final int MAX_CONTROL_BYTE_COUNT = 64 << 10;
  private static final int COMPRESSION_LEVEL = 3;
  private static final ClassValue<Integer> TYPE_IDS =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          return Hashing.murmur3_32_fixed().hashUnencodedChars(type.getName()).asInt();
        }
      };

  /** The ends of a relayed message. */
  record Route(String origin, String target) {}

  /** A control payload is compressed by its connection; a bulk payload already is compressed. */
  record Payload(Exchange.Priority priority, byte[] bytes) {}

  static int getTypeId(Class<?> type) {
    return TYPE_IDS.get(type);
  }

  static Envelope wrapMessage(Object message, long callId, Exchange.Priority priority) {
    byte[] bytes = RecordCodec.encodeValue(message.getClass(), message);
    if (bytes.length > MAX_BYTE_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message between nodes is limited to %d bytes, but %s has %d"
              .formatted(MAX_BYTE_COUNT, message.getClass().getSimpleName(), bytes.length));
    }
    int typeId = getTypeId(message.getClass());
    if (priority.isBulk() || bytes.length <= MAX_CONTROL_BYTE_COUNT) {
      return new Envelope(null, callId, typeId, 0, new Payload(priority, bytes));
    }
    Payload compressed =
        new Payload(
            priority == Exchange.Priority.URGENT
                ? Exchange.Priority.URGENT_BULK
                : Exchange.Priority.BULK,
            Zstd.compress(bytes, COMPRESSION_LEVEL));
    return new Envelope(null, callId, typeId, bytes.length, compressed);
  }

  <T> T unwrapMessage(Class<T> type) {
    Objects.checkIndex(uncompressedByteCount, MAX_BYTE_COUNT + 1);
    return RecordCodec.decodeValue(
        type,
        uncompressedByteCount == 0
            ? payload.bytes()
            : Zstd.decompress(payload.bytes(), uncompressedByteCount));
  }

  Envelope withRoute(Route newRoute) {
    return new Envelope(newRoute, callId, typeId, uncompressedByteCount, payload);
  }
}
