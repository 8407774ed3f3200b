package io.crosswind.server.exchange;

import static org.assertj.core.api.Assertions.assertThat;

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
      QueryState state) {}

  record OldVersion(String name) {}

  record NewVersion(String name, int count, @Nullable String comment) {}

  @Property(tries = 300, seed = "1")
  void decodesWhatItEncoded(
      @ForAll long number,
      @ForAll double fraction,
      @ForAll String text,
      @ForAll Set<Short> values,
      @ForAll QueryState state) {
    Sample sample =
        new Sample(
            number,
            number % 2 == 0 ? null : (int) number,
            fraction,
            Arrays.asList(text, null, ""),
            Map.of(new TableName("public", text), values),
            number > 0 ? Optional.of(new Site.Node(text, 1)) : Optional.empty(),
            state);

    assertThat(RecordCodec.decodeValue(Sample.class, RecordCodec.encodeValue(Sample.class, sample)))
        .isEqualTo(sample);
  }

  @Test
  void readsAppendedComponentsOfOldDataAsDefaults() {
    byte[] bytes = RecordCodec.encodeValue(OldVersion.class, new OldVersion("a"));

    assertThat(RecordCodec.decodeValue(NewVersion.class, bytes))
        .isEqualTo(new NewVersion("a", 0, null));
  }
}
