package io.crosswind.server.exchange;

import com.google.common.base.Suppliers;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A message whose field number {@code n} is {@code getFields().get(n - 1)}. Nested messages are
 * delimited by tags instead of a length, so a tree of any depth is written in one pass.
 */
final class MessageSchema implements ValueSchema {
  /**
   * @param containerType the Java type that holds the items of a repeated field; otherwise null
   * @param absentValue the value that is not written, and that a missing field has
   */
  record Field(
      String name,
      ValueSchema schema,
      int wireType,
      @Nullable Class<?> containerType,
      @Nullable Object absentValue) {
    Field(
        String name,
        ValueSchema schema,
        @Nullable Class<?> containerType,
        @Nullable Object absentValue) {
      this(name, schema, schema.getFieldType().getWireType(), containerType, absentValue);
    }

    boolean isRepeated() {
      return containerType != null;
    }
  }

  private final String name;
  private final boolean isUnion;
  private final Supplier<Field[]> fields;
  private final MessageLayout layout;

  /** {@code fields} is called on first use, because types are recursive. */
  MessageSchema(String name, boolean isUnion, Supplier<List<Field>> fields, MessageLayout layout) {
    this.name = name;
    this.isUnion = isUnion;
    this.fields = Suppliers.memoize(() -> fields.get().toArray(Field[]::new));
    this.layout = layout;
  }

  String getName() {
    return name;
  }

  /** Returns whether the fields form one {@code oneof}. */
  boolean isUnion() {
    return isUnion;
  }

  List<Field> getFields() {
    return List.of(fields.get());
  }

  @Override
  public WireFormat.FieldType getFieldType() {
    return WireFormat.FieldType.GROUP;
  }

  @Override
  public void writeValue(CodedOutputStream output, @Nullable Object message) throws IOException {
    if (message == null) {
      return;
    }
    Field[] allFields = fields.get();
    @Nullable Object[] values = layout.listValues(message);
    for (int index = 0; index < values.length; index++) {
      Object value = values[index];
      if (value == null) {
        continue;
      }
      Field field = allFields[index];
      if (field.isRepeated()) {
        List<?> items = Containers.listItems(value);
        for (int itemIndex = 0; itemIndex < items.size(); itemIndex++) {
          writeField(output, index + 1, field, items.get(itemIndex));
        }
      } else if (field.absentValue() == null || !field.absentValue().equals(value)) {
        writeField(output, index + 1, field, value);
      }
    }
  }

  private void writeField(CodedOutputStream output, int number, Field field, @Nullable Object value)
      throws IOException {
    output.writeTag(number, field.wireType());
    if (field.schema() instanceof MessageSchema nested) {
      nested.writeValue(output, value);
      output.writeTag(number, WireFormat.WIRETYPE_END_GROUP);
    } else if (value != null) {
      field.schema().writeValue(output, value);
    } else {
      throw new IOException(
          "%s.%s has a null item, but its item type is not @Nullable"
              .formatted(name, field.name()));
    }
  }

  /** Skips the fields that a later version has added. */
  @Override
  @SuppressWarnings("unchecked")
  public @Nullable Object readValue(CodedInputStream input) throws IOException {
    Field[] allFields = fields.get();
    @Nullable Object[] values = new Object[allFields.length];
    for (int tag = input.readTag();
        tag != 0 && WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_END_GROUP;
        tag = input.readTag()) {
      int index = WireFormat.getTagFieldNumber(tag) - 1;
      if (index >= values.length) {
        input.skipField(tag);
        continue;
      }
      Field field = allFields[index];
      if (WireFormat.getTagWireType(tag) != field.wireType()) {
        throw new IOException(
            "%s.%s has the wire type %d"
                .formatted(name, field.name(), WireFormat.getTagWireType(tag)));
      }
      Object value;
      if (field.schema() instanceof MessageSchema nested) {
        value = nested.readValue(input);
        input.checkLastTagWas((index + 1) << 3 | WireFormat.WIRETYPE_END_GROUP);
      } else {
        value = field.schema().readValue(input);
      }
      if (field.isRepeated()) {
        var items =
            (ArrayList<@Nullable Object>)
                Objects.requireNonNullElseGet(values[index], ArrayList::new);
        items.add(value);
        value = items;
      }
      values[index] = value;
    }
    for (int index = 0; !isUnion && index < values.length; index++) {
      values[index] = completeValue(allFields[index], values[index]);
    }
    try {
      return layout.createMessage(values);
    } catch (RuntimeException failure) {
      throw new IOException("%s is invalid: %s".formatted(name, failure.getMessage()), failure);
    }
  }

  @SuppressWarnings("unchecked")
  private static @Nullable Object completeValue(Field field, @Nullable Object value) {
    if (field.containerType() != null) {
      return Containers.buildContainer(
          field.containerType(),
          value == null ? new ArrayList<>(0) : (ArrayList<@Nullable Object>) value);
    }
    return value == null ? field.absentValue() : value;
  }
}
