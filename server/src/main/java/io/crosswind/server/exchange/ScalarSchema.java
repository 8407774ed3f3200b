package io.crosswind.server.exchange;

import com.google.common.primitives.Primitives;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Stream;

/** The Java types that are scalars in Protocol Buffers. */
enum ScalarSchema implements ValueSchema {
  BOOLEAN(Boolean.class, WireFormat.FieldType.BOOL),
  BYTE(Byte.class, WireFormat.FieldType.SINT32),
  SHORT(Short.class, WireFormat.FieldType.SINT32),
  INTEGER(Integer.class, WireFormat.FieldType.SINT32),
  LONG(Long.class, WireFormat.FieldType.SINT64),
  FLOAT(Float.class, WireFormat.FieldType.FLOAT),
  DOUBLE(Double.class, WireFormat.FieldType.DOUBLE),
  BYTES(byte[].class, WireFormat.FieldType.BYTES),
  STRING(String.class, WireFormat.FieldType.STRING),
  INSTANT(Instant.class, WireFormat.FieldType.STRING),
  DURATION(Duration.class, WireFormat.FieldType.STRING);

  private final Class<?> javaType;
  private final WireFormat.FieldType fieldType;

  ScalarSchema(Class<?> javaType, WireFormat.FieldType fieldType) {
    this.javaType = javaType;
    this.fieldType = fieldType;
  }

  static Optional<ScalarSchema> findSchema(Class<?> type) {
    return Stream.of(values())
        .filter(schema -> schema.javaType == Primitives.wrap(type))
        .findFirst();
  }

  @Override
  public WireFormat.FieldType getFieldType() {
    return fieldType;
  }

  @Override
  public void writeValue(CodedOutputStream output, Object value) throws IOException {
    switch (this) {
      case BOOLEAN -> output.writeBoolNoTag((Boolean) value);
      case BYTE, SHORT, INTEGER -> output.writeSInt32NoTag(((Number) value).intValue());
      case LONG -> output.writeSInt64NoTag((Long) value);
      case FLOAT -> output.writeFloatNoTag((Float) value);
      case DOUBLE -> output.writeDoubleNoTag((Double) value);
      case BYTES -> output.writeByteArrayNoTag((byte[]) value);
      case STRING, INSTANT, DURATION ->
          output.writeByteArrayNoTag(value.toString().getBytes(StandardCharsets.UTF_8));
    }
  }

  @Override
  public Object readValue(CodedInputStream input) throws IOException {
    return switch (this) {
      case BOOLEAN -> input.readBool();
      case BYTE -> (byte) input.readSInt32();
      case SHORT -> (short) input.readSInt32();
      case INTEGER -> input.readSInt32();
      case LONG -> input.readSInt64();
      case FLOAT -> input.readFloat();
      case DOUBLE -> input.readDouble();
      case BYTES -> input.readByteArray();
      case STRING -> input.readString();
      case INSTANT -> Instant.parse(input.readString());
      case DURATION -> Duration.parse(input.readString());
    };
  }
}
