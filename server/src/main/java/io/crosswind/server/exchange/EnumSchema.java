package io.crosswind.server.exchange;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.List;

/** An enum, whose constants are numbered by their position. */
record EnumSchema(Class<?> type, List<?> constants) implements ValueSchema {
  @Override
  public WireFormat.FieldType getFieldType() {
    return WireFormat.FieldType.ENUM;
  }

  @Override
  @SuppressWarnings("EnumOrdinal")
  public void writeValue(CodedOutputStream output, Object value) throws IOException {
    output.writeEnumNoTag(((Enum<?>) value).ordinal());
  }

  @Override
  public Object readValue(CodedInputStream input) throws IOException {
    int number = input.readEnum();
    if (number < 0 || number >= constants.size()) {
      throw new IOException("%s has no constant %d".formatted(type.getName(), number));
    }
    return constants.get(number);
  }
}
