package io.crosswind.server.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.ReferencedClassObject;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * Keeps upgrades rolling: whatever the released schema has, the current one must have under the
 * same name, number and type. {@code -Dcrosswind.releaseSchema} records the current schema as
 * released.
 */
class WireSchemaTest {
  private static final Path RELEASED_SCHEMA = Path.of("src", "test", "resources", "released.proto");

  @Test
  void currentSchemaIsValidAndExtendsTheReleasedOne() throws Exception {
    FileDescriptorProto schema = ProtoFile.describeTypes(listEncodedTypes());
    assertThat(
            Descriptors.FileDescriptor.buildFrom(schema, new Descriptors.FileDescriptor[0])
                .getMessageTypes())
        .extracting(Descriptors.Descriptor::getName)
        .contains(
            "server_execution_worker_Assignment",
            "server_cluster_Command_Save",
            "server_results_ResultFile_Index");
    String text = ProtoFile.formatFile(schema);
    if (System.getProperty("crosswind.releaseSchema") != null) {
      Files.writeString(RELEASED_SCHEMA, text);
    }

    assertThat(
            Sets.difference(
                listDeclarations(Files.readString(RELEASED_SCHEMA)), listDeclarations(text)))
        .as("released declarations that have changed; append instead, as RecordCodec describes")
        .isEmpty();
  }

  /**
   * Returns the records and sealed types that users of the exchange or the codec name as a class.
   */
  private static List<Class<?>> listEncodedTypes() {
    return new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.crosswind.server")
            .stream()
            .filter(user ->
                user.getMethodCallsFromSelf().stream()
                    .map(call -> call.getTargetOwner())
                    .anyMatch(WireSchemaTest::isEncoder))
            .flatMap(user ->
                user.getReferencedClassObjects().stream()
                    .map(ReferencedClassObject::getValue)
                    .filter(type -> !type.equals(user) || user.isRecord()))
            .<Class<?>>map(JavaClass::reflect)
            .filter(type ->
                type.getName().startsWith("io.crosswind") && (type.isRecord() || type.isSealed()))
            .toList();
  }

  private static boolean isEncoder(JavaClass type) {
    return type.isAssignableTo(Exchange.class) || type.isEquivalentTo(RecordCodec.class);
  }

  private static Set<String> listDeclarations(String text) {
    Set<String> declarations = new TreeSet<>();
    String message = "";
    for (String line : text.lines().toList()) {
      message = line.startsWith("message ") ? line : message;
      if (line.startsWith("  ")) {
        declarations.add(message + line);
      }
    }
    return declarations;
  }
}
