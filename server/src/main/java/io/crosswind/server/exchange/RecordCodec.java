package io.crosswind.server.exchange;

import com.google.common.base.Defaults;
import com.google.common.primitives.Primitives;
import com.google.common.reflect.TypeToken;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A compact positional encoding of records, directed by their declared types. It supports
 * primitives, strings, enums, arrays, lists, sets, maps with any key, Optional, Instant, Duration,
 * records and sealed interfaces; every reference may be null.
 *
 * <p>Old data stays readable if record components, enum constants and permitted subtypes are only
 * appended: a missing component reads as null or zero.
 */
public final class RecordCodec {
  private static final Map<Type, Codec> CODECS = new ConcurrentHashMap<>();

  private interface Writer {
    void writeValue(ByteSink output, Object value) throws ReflectiveOperationException;
  }

  private interface Reader {
    Object readValue(ByteBuffer input, int header) throws ReflectiveOperationException;
  }

  /** A value is its header plus one as a varint, then its body. Null is the single byte 0. */
  private record Codec(ToIntFunction<Object> header, Writer writer, Reader reader) {}

  /** The codecs of a value's parts. They are resolved on first use, because types are recursive. */
  private static final class PartCodecs {
    private final List<? extends Type> types;
    private final @Nullable Codec[] codecs;

    PartCodecs(List<? extends Type> types) {
      this.types = types;
      codecs = new Codec[types.size()];
    }

    Codec get(int index) {
      Codec codec = codecs[index];
      if (codec == null) {
        // Threads that race here store the same immutable record.
        codec = getCodec(types.get(index));
        codecs[index] = codec;
      }
      return codec;
    }
  }

  private RecordCodec() {}

  public static byte[] encodeValue(Class<?> type, Object value) {
    var output = new ByteSink();
    try {
      writeValue(output, getCodec(type), value);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException("cannot encode " + type.getName(), failure);
    }
    return output.toByteArray();
  }

  public static <T> T decodeValue(Class<T> type, byte[] bytes) {
    try {
      return type.cast(Objects.requireNonNull(readValue(ByteBuffer.wrap(bytes), getCodec(type))));
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException("cannot decode " + type.getName(), failure);
    }
  }

  private static void writeValue(ByteSink output, Codec codec, @Nullable Object value)
      throws ReflectiveOperationException {
    if (value == null) {
      output.writeVarint(0);
      return;
    }
    output.writeVarint(codec.header().applyAsInt(value) + 1L);
    codec.writer().writeValue(output, value);
  }

  private static @Nullable Object readValue(ByteBuffer input, Codec codec)
      throws ReflectiveOperationException {
    int header = Math.toIntExact(readVarint(input) - 1);
    return header < 0 ? null : codec.reader().readValue(input, header);
  }

  private static Codec getCodec(Type type) {
    return CODECS.computeIfAbsent(type, RecordCodec::createCodec);
  }

  @SuppressWarnings("EnumOrdinal")
  private static Codec createCodec(Type type) {
    TypeToken<?> token = TypeToken.of(type);
    Class<?> raw = Primitives.wrap(token.getRawType());
    if (raw == Boolean.class) {
      return new Codec(value -> (Boolean) value ? 1 : 0, (_, _) -> {}, (_, header) -> header == 1);
    } else if (raw.isEnum()) {
      Object[] constants = raw.getEnumConstants();
      return new Codec(
          value -> ((Enum<?>) value).ordinal(), (_, _) -> {}, (_, header) -> constants[header]);
    } else if (raw == Long.class) {
      return createIntegerCodec(value -> value);
    } else if (raw == Integer.class) {
      return createIntegerCodec(Long::intValue);
    } else if (raw == Short.class) {
      return createIntegerCodec(Long::shortValue);
    } else if (raw == Byte.class) {
      return createIntegerCodec(Long::byteValue);
    } else if (raw == Double.class) {
      return new Codec(
          _ -> 0,
          (output, value) -> output.reserveBytes(Double.BYTES).putDouble((Double) value),
          (input, _) -> input.getDouble());
    } else if (raw == Float.class) {
      return new Codec(
          _ -> 0,
          (output, value) -> output.reserveBytes(Float.BYTES).putFloat((Float) value),
          (input, _) -> input.getFloat());
    } else if (raw == byte[].class) {
      return new Codec(
          Array::getLength,
          (output, value) -> output.writeBytes((byte[]) value),
          RecordCodec::readBytes);
    } else if (raw == String.class) {
      return createTextCodec(text -> text);
    } else if (raw == Instant.class) {
      return createTextCodec(Instant::parse);
    } else if (raw == Duration.class) {
      return createTextCodec(Duration::parse);
    } else if (raw.isRecord()) {
      return createRecordCodec(token);
    } else if (raw.isSealed()) {
      return createSealedCodec(raw);
    }
    return createContainerCodec(token);
  }

  private static Codec createIntegerCodec(Function<Long, Object> converter) {
    return new Codec(
        _ -> 0,
        (output, value) -> {
          long number = ((Number) value).longValue();
          output.writeVarint((number << 1) ^ (number >> 63));
        },
        (input, _) -> {
          long zigzag = readVarint(input);
          return converter.apply((zigzag >>> 1) ^ -(zigzag & 1));
        });
  }

  private static Codec createTextCodec(Function<String, Object> parser) {
    return new Codec(
        _ -> 0,
        (output, value) -> {
          byte[] bytes = value.toString().getBytes(StandardCharsets.UTF_8);
          output.writeVarint(bytes.length);
          output.writeBytes(bytes);
        },
        (input, _) -> {
          byte[] bytes = readBytes(input, Math.toIntExact(readVarint(input)));
          return parser.apply(new String(bytes, StandardCharsets.UTF_8));
        });
  }

  private static Codec createRecordCodec(TypeToken<?> token) {
    RecordComponent[] components = token.getRawType().getRecordComponents();
    Class<?>[] classes = Stream.of(components).map(RecordComponent::getType).toArray(Class[]::new);
    List<Method> accessors = Stream.of(components).map(RecordComponent::getAccessor).toList();
    var codecs =
        new PartCodecs(
            Stream.of(components)
                .map(part -> token.resolveType(part.getGenericType()).getType())
                .toList());
    Constructor<?> constructor =
        Stream.of(token.getRawType().getDeclaredConstructors())
            .filter(candidate -> Arrays.equals(candidate.getParameterTypes(), classes))
            .findFirst()
            .orElseThrow();
    constructor.setAccessible(true);
    accessors.forEach(accessor -> accessor.setAccessible(true));
    return new Codec(
        _ -> classes.length,
        (output, value) -> {
          for (int index = 0; index < classes.length; index++) {
            writeValue(output, codecs.get(index), accessors.get(index).invoke(value));
          }
        },
        (input, componentCount) -> {
          @Nullable Object[] values = new Object[classes.length];
          for (int index = 0; index < Math.max(componentCount, classes.length); index++) {
            values[index] =
                index < componentCount
                    ? readValue(input, codecs.get(index))
                    : Defaults.defaultValue(classes[index]);
          }
          return constructor.newInstance(values);
        });
  }

  private static Codec createSealedCodec(Class<?> type) {
    Class<?>[] subtypes = type.getPermittedSubclasses();
    var codecs = new PartCodecs(List.of(subtypes));
    ToIntFunction<Object> subtypeFinder =
        value -> {
          int index = 0;
          while (!subtypes[index].isInstance(value)) {
            index++;
          }
          return index;
        };
    return new Codec(
        subtypeFinder,
        (output, value) -> writeValue(output, codecs.get(subtypeFinder.applyAsInt(value)), value),
        (input, index) -> Objects.requireNonNull(readValue(input, codecs.get(index))));
  }

  private static Codec createContainerCodec(TypeToken<?> token) {
    Class<?> raw = token.getRawType();
    List<Type> arguments =
        Stream.of(raw.getTypeParameters()).map(name -> token.resolveType(name).getType()).toList();
    if (raw == List.class || raw == Collection.class) {
      return createSequenceCodec(arguments, value -> (Collection<?>) value, items -> items);
    } else if (raw == Set.class) {
      return createSequenceCodec(arguments, value -> (Set<?>) value, LinkedHashSet::new);
    } else if (raw == Optional.class) {
      return createSequenceCodec(
          arguments,
          value -> ((Optional<?>) value).stream().toList(),
          items -> items.stream().findFirst());
    } else if (raw == Map.class) {
      return createSequenceCodec(arguments, RecordCodec::flattenMap, RecordCodec::buildMap);
    } else if (raw.isArray()) {
      return createSequenceCodec(
          List.of(raw.getComponentType()),
          array ->
              IntStream.range(0, Array.getLength(array))
                  .mapToObj(index -> Array.get(array, index))
                  .toList(),
          items -> buildArray(raw.getComponentType(), items));
    }
    throw new IllegalArgumentException("RecordCodec does not support the type " + token);
  }

  /** Item i has the type {@code itemTypes[i % itemTypes.size()]}. */
  private static Codec createSequenceCodec(
      List<Type> itemTypes,
      Function<Object, Collection<?>> flattener,
      Function<List<@Nullable Object>, Object> builder) {
    var codecs = new PartCodecs(itemTypes);
    return new Codec(
        _ -> 0,
        (output, value) -> {
          Object[] items = flattener.apply(value).toArray();
          output.writeVarint(items.length);
          for (int index = 0; index < items.length; index++) {
            writeValue(output, codecs.get(index % itemTypes.size()), items[index]);
          }
        },
        (input, _) -> {
          long itemCount = readVarint(input);
          List<@Nullable Object> items = new ArrayList<>();
          for (int index = 0; index < itemCount; index++) {
            items.add(readValue(input, codecs.get(index % itemTypes.size())));
          }
          return builder.apply(items);
        });
  }

  private static Collection<?> flattenMap(Object map) {
    List<Object> items = new ArrayList<>();
    ((Map<?, ?>) map).forEach((key, value) -> Collections.addAll(items, key, value));
    return items;
  }

  private static Object buildMap(List<@Nullable Object> items) {
    Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
    for (int index = 0; index < items.size(); index += 2) {
      map.put(items.get(index), items.get(index + 1));
    }
    return map;
  }

  private static Object buildArray(Class<?> itemType, List<@Nullable Object> items) {
    Object array = Array.newInstance(itemType, items.size());
    for (int index = 0; index < items.size(); index++) {
      Array.set(array, index, items.get(index));
    }
    return array;
  }

  private static byte[] readBytes(ByteBuffer input, int byteCount) {
    Objects.checkFromIndexSize(0, byteCount, input.remaining());
    byte[] bytes = new byte[byteCount];
    input.get(bytes);
    return bytes;
  }

  private static long readVarint(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
