package io.crosswind.server.exchange;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** How one value of a field is represented in Protocol Buffers. */
sealed interface ValueSchema permits ScalarSchema, EnumSchema, MessageSchema {
  WireFormat.FieldType getFieldType();

  /** Writes what follows the tag. A message writes its fields, without the closing tag. */
  void writeValue(CodedOutputStream output, Object value) throws IOException;

  @Nullable Object readValue(CodedInputStream input) throws IOException;
}
