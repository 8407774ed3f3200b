package io.crosswind.server.exchange;

import com.google.common.base.CaseFormat;
import com.google.common.base.Defaults;
import com.google.common.reflect.TypeToken;
import io.crosswind.server.exchange.MessageSchema.Field;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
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
          return createWrapper(
              formatName(type) + "Value", () -> createScalarField("value", type, value -> value));
        }
      };

  private SchemaFactory() {}

  /** A type that is no message itself is the only field of one. */
  static MessageSchema getMessage(Class<?> type) {
    return MESSAGES.get(type);
  }

  /** Returns the name in the schema, such as {@code server_cluster_Command_Save}. */
  static String formatName(Class<?> type) {
    return type.getTypeName()
        .replaceFirst("^io\\.crosswind\\.", "")
        .replace("[]", "Array")
        .replaceAll("[.$]", "_");
  }

  private static MessageSchema createRecord(Class<?> type) {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    Constructor<?> constructor = getCanonicalConstructor(type);
    return new MessageSchema(
        formatName(type),
        false,
        () ->
            components.stream()
                .map(component -> {
                  Method accessor = component.getAccessor();
                  accessor.setAccessible(true);
                  return createField(
                      formatName(type),
                      component.getName(),
                      component.getAnnotatedType(),
                      record -> callAccessor(accessor, record));
                })
                .toList(),
        values -> constructRecord(constructor, values));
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
                        subtype,
                        value -> subtype.isInstance(value) ? value : null))
                .toList(),
        values -> {
          for (Object value : values) {
            if (value != null) {
              return value;
            }
          }
          throw new IllegalArgumentException("received an unknown subtype of " + type.getName());
        });
  }

  private static MessageSchema createWrapper(String name, Supplier<Field> field) {
    return new MessageSchema(name, false, () -> List.of(field.get()), values -> values[0]);
  }

  /** {@code owner} names the messages that this field needs for its items. */
  private static Field createField(
      String owner, String name, AnnotatedType type, Function<Object, @Nullable Object> getter) {
    Class<?> raw = getRawType(type);
    String path = owner + "_" + name;
    if (Containers.isContainer(raw) && type.isAnnotationPresent(Nullable.class)) {
      // An empty repeated field looks like an absent one.
      return new Field(
          name,
          createWrapper(path, () -> createContainerField(path, "items", type, value -> value)),
          false,
          getter,
          value -> value);
    }
    return Containers.isContainer(raw)
        ? createContainerField(owner, name, type, getter)
        : createScalarField(name, raw, getter);
  }

  private static Field createScalarField(
      String name, Class<?> type, Function<Object, @Nullable Object> getter) {
    Object absent = Defaults.defaultValue(type);
    return new Field(
        name,
        getValueSchema(type),
        false,
        absent == null
            ? getter
            : owner -> {
              Object value = getter.apply(owner);
              return absent.equals(value) ? null : value;
            },
        value -> value == null ? absent : value);
  }

  @SuppressWarnings("unchecked")
  private static Field createContainerField(
      String owner, String name, AnnotatedType type, Function<Object, @Nullable Object> getter) {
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
                      createField(
                          itemName,
                          "key",
                          itemTypes[0],
                          entry -> ((Map.Entry<?, ?>) entry).getKey()),
                      createField(
                          itemName,
                          "value",
                          itemTypes[1],
                          entry -> ((Map.Entry<?, ?>) entry).getValue())),
              values -> new AbstractMap.SimpleEntry<>(values[0], values[1]));
    } else if (Containers.isContainer(getRawType(itemTypes[0]))
        || itemTypes[0].isAnnotationPresent(Nullable.class)) {
      itemSchema =
          createWrapper(itemName, () -> createField(itemName, "value", itemTypes[0], item -> item));
    } else {
      itemSchema = getValueSchema(getRawType(itemTypes[0]));
    }
    return new Field(
        name,
        itemSchema,
        true,
        getter.andThen(Containers::listItems),
        items ->
            Containers.buildContainer(
                raw, items == null ? new ArrayList<>(0) : (List<@Nullable Object>) items));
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

  static Constructor<?> getCanonicalConstructor(Class<?> type) {
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Stream.of(type.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor;
    } catch (NoSuchMethodException failure) {
      throw new IllegalArgumentException(type + " is not a record", failure);
    }
  }

  static Object constructRecord(Constructor<?> constructor, @Nullable Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException("cannot construct " + constructor.getName(), failure);
    }
  }

  private static @Nullable Object callAccessor(Method accessor, Object record) {
    try {
      return accessor.invoke(record);
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException("cannot call " + accessor, failure);
    }
  }
}
