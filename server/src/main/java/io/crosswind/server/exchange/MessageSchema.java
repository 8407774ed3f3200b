package io.crosswind.server.exchange;

import com.google.common.base.Suppliers;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A message whose field number {@code n} is {@code getFields().get(n - 1)}. Nested messages are
 * delimited by tags instead of a length, so a tree of any depth is written in one pass.
 */
final class MessageSchema implements ValueSchema {
  /**
   * @param getter returns a value, null for none, or the items if the field is repeated
   * @param finisher turns what was read, in the same form, into the Java value
   */
  record Field(
      String name,
      ValueSchema schema,
      boolean isRepeated,
      Function<Object, @Nullable Object> getter,
      Function<@Nullable Object, @Nullable Object> finisher) {}

  private final String name;
  private final boolean isUnion;
  private final Supplier<List<Field>> fields;
  private final Function<@Nullable Object[], @Nullable Object> constructor;

  /** {@code fields} is called on first use, because types are recursive. */
  MessageSchema(
      String name,
      boolean isUnion,
      Supplier<List<Field>> fields,
      Function<@Nullable Object[], @Nullable Object> constructor) {
    this.name = name;
    this.isUnion = isUnion;
    this.fields = Suppliers.memoize(fields::get);
    this.constructor = constructor;
  }

  String getName() {
    return name;
  }

  /** Returns whether the fields form one {@code oneof}. */
  boolean isUnion() {
    return isUnion;
  }

  List<Field> getFields() {
    return fields.get();
  }

  @Override
  public WireFormat.FieldType getFieldType() {
    return WireFormat.FieldType.GROUP;
  }

  @Override
  public void writeValue(CodedOutputStream output, @Nullable Object message) throws IOException {
    List<Field> allFields = getFields();
    for (int index = 0; message != null && index < allFields.size(); index++) {
      Field field = allFields.get(index);
      Object value = field.getter().apply(message);
      if (value != null && field.isRepeated()) {
        for (Object item : (Collection<?>) value) {
          writeField(output, index + 1, field, item);
        }
      } else if (value != null) {
        writeField(output, index + 1, field, value);
        if (isUnion) {
          return;
        }
      }
    }
  }

  private void writeField(CodedOutputStream output, int number, Field field, @Nullable Object value)
      throws IOException {
    output.writeTag(number, field.schema().getFieldType().getWireType());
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
    List<Field> allFields = getFields();
    @Nullable Object[] values = new Object[allFields.size()];
    for (int tag = input.readTag();
        tag != 0 && WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_END_GROUP;
        tag = input.readTag()) {
      int index = WireFormat.getTagFieldNumber(tag) - 1;
      if (index >= values.length) {
        input.skipField(tag);
        continue;
      }
      Field field = allFields.get(index);
      if (WireFormat.getTagWireType(tag) != field.schema().getFieldType().getWireType()) {
        throw new IOException(
            "%s.%s has the wire type %d"
                .formatted(name, field.name(), WireFormat.getTagWireType(tag)));
      }
      Object value = field.schema().readValue(input);
      if (field.schema() instanceof MessageSchema) {
        input.checkLastTagWas((index + 1) << 3 | WireFormat.WIRETYPE_END_GROUP);
      }
      if (field.isRepeated()) {
        var items =
            (List<@Nullable Object>) Objects.requireNonNullElseGet(values[index], ArrayList::new);
        items.add(value);
        value = items;
      }
      values[index] = value;
    }
    for (int index = 0; index < values.length; index++) {
      values[index] = allFields.get(index).finisher().apply(values[index]);
    }
    return constructor.apply(values);
  }
}
