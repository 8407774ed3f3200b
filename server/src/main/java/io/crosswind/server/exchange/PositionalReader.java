package io.crosswind.server.exchange;

import com.google.common.base.Defaults;
import com.google.common.primitives.Primitives;
import com.google.common.reflect.TypeToken;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records that 0.1.0 stored in the query log and in result files.
 *
 * <p>A value is a varint header plus one, or 0 for null, and then its body. The header is a
 * record's number of components, the index of a subtype or enum constant, a Boolean, or a byte
 * array's length. Components that were appended since read as null, zero or empty.
 */
final class PositionalReader {
  private final CodedInputStream input;

  private PositionalReader(byte[] bytes) {
    input = CodedInputStream.newInstance(bytes);
  }

  static <T> T readRecord(Class<T> type, byte[] bytes) {
    try {
      return type.cast(Objects.requireNonNull(new PositionalReader(bytes).readValue(type)));
    } catch (IOException failure) {
      throw new IllegalArgumentException("cannot decode " + type.getName(), failure);
    }
  }

  private @Nullable Object readValue(Type type) throws IOException {
    int header = input.readUInt32() - 1;
    Class<?> raw = Primitives.wrap(TypeToken.of(type).getRawType());
    if (header < 0) {
      return null;
    }
    if (raw.isEnum()) {
      return raw.getEnumConstants()[header];
    }
    if (raw.isRecord()) {
      return readComponents(raw, header);
    }
    if (raw.isSealed()) {
      return readValue(raw.getPermittedSubclasses()[header]);
    }
    if (type instanceof ParameterizedType container) {
      return Containers.buildContainer(raw, readItems(container.getActualTypeArguments()));
    }
    ScalarSchema scalar = ScalarSchema.findSchema(raw).orElseThrow();
    return switch (scalar) {
      case BOOLEAN -> header == 1;
      case BYTES -> input.readRawBytes(header);
      case FLOAT -> Float.intBitsToFloat(Integer.reverseBytes(input.readFixed32()));
      case DOUBLE -> Double.longBitsToDouble(Long.reverseBytes(input.readFixed64()));
      case BYTE, SHORT, INTEGER, LONG, STRING, INSTANT, DURATION -> scalar.readValue(input);
    };
  }

  private Object readComponents(Class<?> type, int storedCount) throws IOException {
    RecordComponent[] components = type.getRecordComponents();
    if (storedCount > components.length) {
      throw new IOException(
          "%s has %d components, got %d".formatted(type.getName(), components.length, storedCount));
    }
    @Nullable Object[] values = new Object[components.length];
    for (int index = 0; index < values.length; index++) {
      Class<?> raw = components[index].getType();
      values[index] =
          index < storedCount
              ? readValue(components[index].getGenericType())
              : Containers.isContainer(raw)
                  ? Containers.buildContainer(raw, new ArrayList<>())
                  : Defaults.defaultValue(raw);
    }
    return Objects.requireNonNull(RecordLayouts.getLayout(type).createMessage(values));
  }

  /** A map has two {@code itemTypes}, and its count includes both keys and values. */
  private List<@Nullable Object> readItems(Type[] itemTypes) throws IOException {
    List<@Nullable Object> items = new ArrayList<>();
    for (int count = input.readUInt32() / itemTypes.length; count > 0; count--) {
      Object first = readValue(itemTypes[0]);
      items.add(
          itemTypes.length == 1
              ? first
              : new AbstractMap.SimpleEntry<>(first, readValue(itemTypes[1])));
    }
    return items;
  }
}
