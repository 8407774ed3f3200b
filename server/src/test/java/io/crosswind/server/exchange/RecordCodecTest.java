package io.crosswind.server.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors;
import com.google.protobuf.DynamicMessage;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.query.QueryState;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  private record ReleasedQueryError(
      String sqlState,
      String message,
      String detail,
      String hint,
      int position,
      long retryAfterMillis,
      QueryError.Kind kind) {}

  @Test
  void readsErrorThatWasStoredWithoutCause() {
    var stored =
        new ReleasedQueryError("57014", "cancelled", null, null, 0, 0, QueryError.Kind.PERMANENT);
    assertThat(
            RecordCodec.decodeValue(
                QueryError.class, RecordCodec.encodeValue(ReleasedQueryError.class, stored)))
        .isEqualTo(QueryError.of("57014", "cancelled"));
  }

  record Sample(
      long number,
      @Nullable Integer boxed,
      double fraction,
      List<@Nullable String> texts,
      Map<TableName, Set<Short>> table,
      Optional<Site> site,
      QueryState state,
      List<List<Integer>> nested,
      @Nullable List<String> optionalTexts) {}

  record OldVersion(String name) {}

  record NewVersion(String name, int count, @Nullable String comment, List<OldVersion> children) {}

  @Property(tries = 300, seed = "1")
  void decodesWhatItEncoded(
      @ForAll long number,
      @ForAll double fraction,
      @ForAll String text,
      @ForAll Set<Short> values,
      @ForAll QueryState state)
      throws Exception {
    Sample sample =
        new Sample(
            number,
            number % 2 == 0 ? null : (int) number,
            fraction,
            Arrays.asList(text, null, ""),
            Map.of(new TableName("public", text), values),
            number > 0 ? Optional.of(new Site.Node(text, 1)) : Optional.empty(),
            state,
            List.of(List.of(), List.of(0, (int) number)),
            number % 3 == 0 ? null : List.of());

    assertThat(RecordCodec.decodeValue(Sample.class, RecordCodec.encodeValue(Sample.class, sample)))
        .isEqualTo(sample);

    // The library's own parser reads the same bytes by the derived schema.
    byte[] bytes = RecordCodec.encodeValue(Sample.class, sample);
    var file =
        Descriptors.FileDescriptor.buildFrom(
            ProtoFile.describeTypes(List.of(Sample.class)), new Descriptors.FileDescriptor[0]);
    DynamicMessage parsed =
        DynamicMessage.parseFrom(
            file.findMessageTypeByName(SchemaFactory.formatName(Sample.class)), bytes);
    assertThat(parsed.getUnknownFields().asMap()).isEmpty();
    assertThat(parsed.getField(parsed.getDescriptorForType().findFieldByName("number")))
        .isEqualTo(number);
    assertThat(parsed.toByteArray()).isEqualTo(bytes);
  }

  @Test
  void oldAndNewVersionsReadEachOther() {
    assertThat(
            RecordCodec.decodeValue(
                NewVersion.class, RecordCodec.encodeValue(OldVersion.class, new OldVersion("a"))))
        .isEqualTo(new NewVersion("a", 0, null, List.of()));
    var newer = new NewVersion("a", 1, "b", List.of(new OldVersion("c")));
    assertThat(
            RecordCodec.decodeValue(
                OldVersion.class, RecordCodec.encodeValue(NewVersion.class, newer)))
        .isEqualTo(new OldVersion("a"));
  }

  @Test
  void rejectsATruncatedMessage() {
    byte[] bytes =
        RecordCodec.encodeValue(
            NewVersion.class, new NewVersion("a", 1, "b", List.of(new OldVersion("c"))));
    assertThatThrownBy(
            () -> RecordCodec.decodeValue(NewVersion.class, Arrays.copyOf(bytes, bytes.length - 1)))
        .hasMessageContaining("cannot decode");
  }
}
