package io.crosswind.server.local;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.crosswind.planner.schema.UserType;
import io.crosswind.server.query.TypeBinding;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TypeBindingsTest {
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
    TypeBindings.checkBindings(
        List.of(
            new TypeBinding(
                "TYPE " + NAME, 1, Map.of(source, NAME), List.of(), Map.of(), Map.of())),
        LocalFixtures.createCatalog(List.of(multirange)),
        "replace the view");
  }
}
