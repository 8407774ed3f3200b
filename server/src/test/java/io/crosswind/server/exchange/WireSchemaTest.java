package io.crosswind.server.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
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
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Whatever the released schema has, the current one must have under the same name, number and type.
 * A change that raises the protocol version must keep only the messages in stored files, and must
 * record its schema as released with {@code -Dcrosswind.releaseSchema}.
 */
class WireSchemaTest {
  private static final Path RELEASED_SCHEMA = Path.of("src", "test", "resources", "released.proto");
  private static final List<String> STORED_ROOT_TYPES =
      List.of(
          "server_cluster_querylog_ClusterState_Entry",
          "server_cluster_querylog_ClusterState_SnapshotHeader",
          "server_cluster_querylog_LoggedQuery",
          "server_cluster_querylog_LoggedQuery_Stages",
          "server_results_ResultFile_Index",
          "server_results_ResultFile_Page");

  @Test
  void currentSchemaIsValidAndExtendsTheReleasedOne() throws Exception {
    FileDescriptorProto schema = ProtoFile.describeTypes(listEncodedTypes());
    assertThat(
            Descriptors.FileDescriptor.buildFrom(schema, new Descriptors.FileDescriptor[0])
                .getMessageTypes())
        .extracting(Descriptors.Descriptor::getName)
        .contains(
            "server_execution_worker_Assignment",
            "server_cluster_querylog_Command_Save",
            "server_results_ResultFile_Index");
    String text = ProtoFile.formatFile(schema);
    String releasedText = Files.readString(RELEASED_SCHEMA);
    assertThat(listStoredMessages(releasedText))
        .contains(
            "server_query_StageReport",
            "planner_error_QueryError_Kind",
            "server_cluster_view_SavedView");
    Predicate<String> isFrozen =
        releasedText.lines().anyMatch(ProtoFile.PROTOCOL_VERSION_LINE::equals)
            ? _ -> true
            : listStoredMessages(releasedText)::contains;
    assertThat(
            Sets.difference(
                listDeclarations(releasedText, isFrozen), listDeclarations(text, isFrozen)))
        .as("released declarations that have changed; append instead, as RecordCodec describes")
        .isEmpty();

    if (System.getProperty("crosswind.releaseSchema") != null) {
      Files.writeString(RELEASED_SCHEMA, text);
    }
    assertThat(Files.readAllLines(RELEASED_SCHEMA))
        .withFailMessage("PROTOCOL_VERSION has changed; rerun with -Dcrosswind.releaseSchema")
        .contains(ProtoFile.PROTOCOL_VERSION_LINE);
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

  /** Returns a superset of the messages that {@code text} nests in the stored root types. */
  private static Set<String> listStoredMessages(String text) {
    return ImmutableSet.copyOf(
        Traverser.<String>forGraph(name ->
                Splitter.onPattern("\\W+")
                    .omitEmptyStrings()
                    .split(String.join(" ", listDeclarations(text, name::equals))))
            .breadthFirst(STORED_ROOT_TYPES));
  }

  private static Set<String> listDeclarations(String text, Predicate<String> isMessageIncluded) {
    Set<String> declarations = new TreeSet<>();
    String message = "";
    for (String line : text.lines().toList()) {
      message = line.startsWith("message ") ? line.replaceFirst("message (\\w+).*", "$1") : message;
      if (line.startsWith("  ") && isMessageIncluded.test(message)) {
        declarations.add(message + line);
      }
    }
    return declarations;
  }
}
