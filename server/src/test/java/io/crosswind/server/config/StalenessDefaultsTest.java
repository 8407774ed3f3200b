package io.crosswind.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StalenessDefaultsTest {
  @Test
  void userOverridesGroupsAndTheStrictestGroupApplies() {
    var defaults =
        new StalenessDefaults(Map.of("ana", 90_000L), Map.of("viewers", 60_000L, "ops", 1_000L));

    assertThat(defaults.getMillis("ana", List.of("ops"))).isEqualTo(90_000);
    assertThat(defaults.getMillis("bo", List.of("viewers", "other"))).isEqualTo(60_000);
    assertThat(defaults.getMillis("bo", List.of("viewers", "ops"))).isEqualTo(1_000);
    assertThat(defaults.getMillis("viewers", List.of())).isZero();
  }
}
