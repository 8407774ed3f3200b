package io.crosswind.server.exchange;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Objects;

/**
 * Encodes records as Protocol Buffers. A record's declaration is the only definition of its schema.
 *
 * <ul>
 *   <li>A record is a message, and its component at index {@code i} is field {@code i + 1}.
 *   <li>A sealed interface is a message with a {@code oneof} of its subtypes, numbered likewise.
 *   <li>Lists, sets, maps, arrays and Optional are repeated fields. A container or an item that may
 *       be null must be declared {@code @Nullable}.
 *   <li>Primitives, enums, strings, {@code byte[]}, Instant and Duration are scalars.
 * </ul>
 *
 * <p>Two versions understand each other if components, enum constants and subtypes are only
 * appended. A reader skips unknown components, and reads missing ones as null, zero or empty. It
 * rejects a message with an unknown constant or subtype. {@code WireSchemaTest} enforces these
 * rules against the released schema. See journal/exchange-schema.md.
 */
public final class RecordCodec {
  private static final int BUFFER_BYTE_COUNT = 512;

  /** Starts a stored record. No record in the positional format of 0.1.0 starts with it. */
  private static final byte STORED_FORMAT_MARKER = 0;

  private RecordCodec() {}

  public static byte[] encodeValue(Class<?> type, Object value) {
    return encodeAfter(new ByteSink(), type, value);
  }

  public static <T> T decodeValue(Class<T> type, byte[] bytes) {
    return decodeFrom(type, bytes, 0);
  }

  /** Encodes a record for a file that must stay readable by later versions. */
  public static byte[] encodeStored(Class<?> type, Object value) {
    var sink = new ByteSink();
    sink.write(STORED_FORMAT_MARKER);
    return encodeAfter(sink, type, value);
  }

  /** Decodes a record that this or any earlier version has stored. */
  public static <T> T decodeStored(Class<T> type, byte[] bytes) {
    return bytes[0] == STORED_FORMAT_MARKER
        ? decodeFrom(type, bytes, 1)
        : PositionalReader.readRecord(type, bytes);
  }

  private static byte[] encodeAfter(ByteSink sink, Class<?> type, Object value) {
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(sink, BUFFER_BYTE_COUNT);
      SchemaFactory.getMessage(type).writeValue(output, value);
      output.flush();
      return sink.toByteArray();
    } catch (IOException failure) {
      throw new IllegalArgumentException(
          "cannot encode %s: %s".formatted(type.getName(), failure.getMessage()), failure);
    }
  }

  private static <T> T decodeFrom(Class<T> type, byte[] bytes, int offset) {
    try {
      CodedInputStream input = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
      Object value = SchemaFactory.getMessage(type).readValue(input);
      input.checkLastTagWas(0);
      return type.cast(Objects.requireNonNull(value));
    } catch (IOException failure) {
      throw new IllegalArgumentException(
          "cannot decode %s: %s".formatted(type.getName(), failure.getMessage()), failure);
    }
  }
}
