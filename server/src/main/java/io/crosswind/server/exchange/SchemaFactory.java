package io.crosswind.server.exchange;

import com.google.common.base.CaseFormat;
import com.google.common.base.Defaults;
import com.google.common.reflect.TypeToken;
import io.crosswind.server.exchange.MessageSchema.Field;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the Protocol Buffers schema of a Java type by the rules in {@link RecordCodec}. */
final class SchemaFactory {
  private static final ClassValue<MessageSchema> MESSAGES =
      new ClassValue<>() {
        @Override
        protected MessageSchema computeValue(Class<?> type) {
          if (type.isRecord()) {
            return createRecord(type);
          }
          if (type.isSealed() && !type.isEnum()) {
            return createUnion(type);
          }
          return createWrapper(formatName(type) + "Value", () -> createScalarField("value", type));
        }
      };

  /** A value that is the only field of its message. */
  private static final class WrapperLayout implements MessageLayout {
    @Override
    public @Nullable Object[] listValues(Object message) {
      return new Object[] {message};
    }

    @Override
    public @Nullable Object createMessage(@Nullable Object[] values) {
      return values[0];
    }
  }

  private static final class MapEntryLayout implements MessageLayout {
    @Override
    public @Nullable Object[] listValues(Object message) {
      var entry = (Map.Entry<?, ?>) message;
      return new Object[] {entry.getKey(), entry.getValue()};
    }

    @Override
    public Object createMessage(@Nullable Object[] values) {
      return new AbstractMap.SimpleEntry<>(values[0], values[1]);
    }
  }

  /** Only the field of the value's subtype is set. */
  private static final class UnionLayout implements MessageLayout {
    private final Class<?>[] subtypes;

    UnionLayout(Class<?> type) {
      subtypes = type.getPermittedSubclasses();
    }

    @Override
    public @Nullable Object[] listValues(Object message) {
      int index = 0;
      while (!subtypes[index].isInstance(message)) {
        index++;
      }
      @Nullable Object[] values = new Object[subtypes.length];
      values[index] = message;
      return values;
    }

    @Override
    public Object createMessage(@Nullable Object[] values) {
      for (Object value : values) {
        if (value != null) {
          return value;
        }
      }
      throw new IllegalArgumentException("received an unknown subtype");
    }
  }

  private SchemaFactory() {}

  /** A type that is no message itself is the only field of one. */
  static MessageSchema getMessage(Class<?> type) {
    return MESSAGES.get(type);
  }

  /** Returns the name in the schema, such as {@code server_cluster_querylog_Command_Save}. */
  static String formatName(Class<?> type) {
    return type.getTypeName()
        .replaceFirst("^io\\.crosswind\\.", "")
        .replace("[]", "Array")
        .replaceAll("[.$]", "_");
  }

  private static MessageSchema createRecord(Class<?> type) {
    String name = formatName(type);
    return new MessageSchema(
        name,
        false,
        () ->
            Stream.of(type.getRecordComponents())
                .map(component ->
                    createField(name, component.getName(), component.getAnnotatedType()))
                .toList(),
        RecordLayouts.getLayout(type));
  }

  private static MessageSchema createUnion(Class<?> type) {
    return new MessageSchema(
        formatName(type),
        true,
        () ->
            Stream.of(type.getPermittedSubclasses())
                .map(subtype ->
                    createScalarField(
                        CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_CAMEL, subtype.getSimpleName()),
                        subtype))
                .toList(),
        new UnionLayout(type));
  }

  private static MessageSchema createWrapper(String name, Supplier<Field> field) {
    return new MessageSchema(name, false, () -> List.of(field.get()), new WrapperLayout());
  }

  /** {@code owner} names the messages that this field needs for its items. */
  private static Field createField(String owner, String name, AnnotatedType type) {
    Class<?> raw = getRawType(type);
    String path = owner + "_" + name;
    if (Containers.isContainer(raw) && type.isAnnotationPresent(Nullable.class)) {
      // An empty repeated field looks like an absent one.
      return new Field(
          name, createWrapper(path, () -> createContainerField(path, "items", type)), null, null);
    }
    return Containers.isContainer(raw)
        ? createContainerField(owner, name, type)
        : createScalarField(name, raw);
  }

  private static Field createScalarField(String name, Class<?> type) {
    return new Field(name, getValueSchema(type), null, Defaults.defaultValue(type));
  }

  private static Field createContainerField(String owner, String name, AnnotatedType type) {
    Class<?> raw = getRawType(type);
    String itemName = owner + "_" + name + "Item";
    AnnotatedType[] itemTypes =
        type instanceof AnnotatedArrayType array
            ? new AnnotatedType[] {array.getAnnotatedGenericComponentType()}
            : ((AnnotatedParameterizedType) type).getAnnotatedActualTypeArguments();
    ValueSchema itemSchema;
    if (raw == Map.class) {
      itemSchema =
          new MessageSchema(
              itemName,
              false,
              () ->
                  List.of(
                      createField(itemName, "key", itemTypes[0]),
                      createField(itemName, "value", itemTypes[1])),
              new MapEntryLayout());
    } else if (Containers.isContainer(getRawType(itemTypes[0]))
        || itemTypes[0].isAnnotationPresent(Nullable.class)) {
      itemSchema = createWrapper(itemName, () -> createField(itemName, "value", itemTypes[0]));
    } else {
      itemSchema = getValueSchema(getRawType(itemTypes[0]));
    }
    return new Field(name, itemSchema, raw, null);
  }

  private static ValueSchema getValueSchema(Class<?> type) {
    if (type.isEnum()) {
      return new EnumSchema(type, List.of(type.getEnumConstants()));
    }
    if (type.isRecord() || type.isSealed()) {
      return getMessage(type);
    }
    return ScalarSchema.findSchema(type)
        .orElseThrow(() ->
            new IllegalArgumentException(
                "RecordCodec does not support the type " + type.getName()));
  }

  private static Class<?> getRawType(AnnotatedType type) {
    return TypeToken.of(type.getType()).getRawType();
  }
}
