package io.crosswind.server.dependency;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.UserType;
import io.crosswind.server.query.QueryContext;
import io.crosswind.server.query.TypeBinding;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DependencyCheckTest {
  private static final String NAME = "public.timemultirange";

  @Test
  void opaqueTypeOfAnOldCacheMayBecomeAMultirangeOfTheSameSource() {
    assertThatCode(() -> checkOpaqueBinding("a")).doesNotThrowAnyException();
    assertThatCode(() -> checkOpaqueBinding("b")).hasMessageContaining("another source");
  }

  private static void checkOpaqueBinding(String source) {
    var multirange =
        new UserType(
            NAME,
            "SELECT CAST(NULL AS %s) @> CAST(NULL AS public.timerange)".formatted(NAME),
            Map.of("a", NAME));
    var binding =
        new TypeBinding("TYPE " + NAME, 1, Map.of(source, NAME), List.of(), Map.of(), Map.of());
    DependencyCheck.checkTable(
        new QueryContext.TableDefinition(
            "t", List.of(), List.of(), List.of(), Map.of(), Map.of(), List.of(binding)),
        new Catalog(
            1,
            new DatabaseLocale("C", "C", null),
            Map.of(),
            Map.of(),
            List.of(multirange),
            List.of(),
            Map.of()));
  }
}
