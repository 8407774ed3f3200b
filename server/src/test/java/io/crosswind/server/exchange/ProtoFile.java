package io.crosswind.server.exchange;

import com.google.common.base.Ascii;
import com.google.common.base.CaseFormat;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.Edition;
import com.google.protobuf.DescriptorProtos.FeatureSet;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** The derived schema of some types, as a descriptor and as the text of a {@code .proto} file. */
final class ProtoFile {
  static final String PROTOCOL_VERSION_LINE =
      "// Protocol version: " + ConnectionHandler.PROTOCOL_VERSION;

  private static final String HEADER =
      """
      // The messages between nodes and in stored files, as released. WireSchemaTest writes this file.
      %s
      edition = "2023";
      option features.message_encoding = DELIMITED;
      option features.repeated_field_encoding = EXPANDED;
      """
          .formatted(PROTOCOL_VERSION_LINE);

  private ProtoFile() {}

  static FileDescriptorProto describeTypes(Collection<Class<?>> types) {
    Map<String, DescriptorProto.Builder> messages = new TreeMap<>();
    types.forEach(type -> addMessage(SchemaFactory.getMessage(type), messages));
    var file =
        FileDescriptorProto.newBuilder()
            .setName("crosswind.proto")
            .setSyntax("editions")
            .setEdition(Edition.EDITION_2023);
    file.getOptionsBuilder()
        .getFeaturesBuilder()
        .setMessageEncoding(FeatureSet.MessageEncoding.DELIMITED)
        .setRepeatedFieldEncoding(FeatureSet.RepeatedFieldEncoding.EXPANDED);
    messages.values().forEach(file::addMessageType);
    return file.build();
  }

  /** Writes each field and each enum constant on a line of its own. */
  static String formatFile(FileDescriptorProto file) {
    var text = new StringBuilder(HEADER);
    for (DescriptorProto message : file.getMessageTypeList()) {
      boolean isUnion = message.getOneofDeclCount() > 0;
      boolean isEnum = message.getEnumTypeCount() > 0;
      text.append(
          "\nmessage %s {%s\n"
              .formatted(
                  message.getName(), isUnion ? " oneof subtype {" : isEnum ? " enum Value {" : ""));
      message
          .getEnumTypeList()
          .forEach(type ->
              type.getValueList()
                  .forEach(value ->
                      text.append("  %s = %d;\n".formatted(value.getName(), value.getNumber()))));
      for (FieldDescriptorProto field : message.getFieldList()) {
        text.append(
            "  %s%s %s = %d;\n"
                .formatted(
                    field.getLabel() == FieldDescriptorProto.Label.LABEL_REPEATED
                        ? "repeated "
                        : "",
                    field.hasTypeName()
                        ? field.getTypeName()
                        : Ascii.toLowerCase(field.getType().name().substring("TYPE_".length())),
                    field.getName(),
                    field.getNumber()));
      }
      text.append(isUnion || isEnum ? "}}\n" : "}\n");
    }
    return text.toString();
  }

  private static void addMessage(
      MessageSchema schema, Map<String, DescriptorProto.Builder> messages) {
    var message = DescriptorProto.newBuilder().setName(schema.getName());
    if (messages.putIfAbsent(schema.getName(), message) != null) {
      return;
    }
    if (schema.isUnion()) {
      message.addOneofDeclBuilder().setName("subtype");
    }
    for (MessageSchema.Field source : schema.getFields()) {
      FieldDescriptorProto.Builder field =
          message
              .addFieldBuilder()
              .setName(CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, source.name()))
              .setNumber(message.getFieldCount())
              .setLabel(
                  source.isRepeated()
                      ? FieldDescriptorProto.Label.LABEL_REPEATED
                      : FieldDescriptorProto.Label.LABEL_OPTIONAL);
      if (schema.isUnion()) {
        field.setOneofIndex(0);
      }
      switch (source.schema()) {
        case ScalarSchema scalar ->
            field.setType(FieldDescriptorProto.Type.valueOf("TYPE_" + scalar.getFieldType()));
        case EnumSchema enumeration ->
            field
                .setType(FieldDescriptorProto.Type.TYPE_ENUM)
                .setTypeName(addEnum(enumeration, messages));
        case MessageSchema nested -> {
          field.setType(FieldDescriptorProto.Type.TYPE_MESSAGE).setTypeName(nested.getName());
          addMessage(nested, messages);
        }
      }
    }
  }

  /** Constants share the scope that encloses their enum, so each enum gets a message around it. */
  private static String addEnum(EnumSchema schema, Map<String, DescriptorProto.Builder> messages) {
    var message = DescriptorProto.newBuilder().setName(SchemaFactory.formatName(schema.type()));
    var type = message.addEnumTypeBuilder().setName("Value");
    for (int number = 0; number < schema.constants().size(); number++) {
      type.addValueBuilder()
          .setName(((Enum<?>) schema.constants().get(number)).name())
          .setNumber(number);
    }
    messages.put(message.getName(), message);
    return message.getName() + ".Value";
  }
}
