package io.crosswind.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.DatabaseLocale;
import io.crosswind.planner.schema.ServerEnvironment;
import io.crosswind.planner.schema.SourceProfile;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LocalProfilesTest {
  @Test
  void libraryWithoutAVersionAgreesOnlyOnByteOrder() {
    assertThat(hasSameCollation("C.UTF-8", "")).isTrue();
    assertThat(hasSameCollation("en_US.utf8", "2.36")).isTrue();
    assertThat(hasSameCollation("en_US.utf8", "")).isFalse();
  }

  private static boolean hasSameCollation(String locale, String sourceVersion) {
    var catalog =
        new Catalog(
            1,
            new DatabaseLocale(locale, locale, null),
            Map.of(),
            Map.of("s", createProfile(sourceVersion)),
            List.of(),
            List.of(),
            Map.of());
    return LocalProfiles.applyProfile(catalog, createProfile("2.36")).hasSameCollation("s", null);
  }

  private static SourceProfile createProfile(String libcVersion) {
    return new SourceProfile(
        "s", 15, true, "UTF8", new ServerEnvironment(libcVersion, "", Map.of(), true, 0));
  }
}
