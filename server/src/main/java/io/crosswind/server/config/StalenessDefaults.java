package io.crosswind.server.config;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The values of {@code crosswind.max_staleness_ms} with which sessions start. */
public record StalenessDefaults(Map<String, Long> millisByUser, Map<String, Long> millisByGroup) {
  public static final StalenessDefaults NONE = new StalenessDefaults(Map.of(), Map.of());

  /** Returns the user's own value, or else the least of those that {@code groups} have, or 0. */
  public long getMillis(String user, List<String> groups) {
    return Optional.ofNullable(millisByUser.get(user))
        .or(() ->
            groups.stream().map(millisByGroup::get).filter(Objects::nonNull).min(Long::compare))
        .orElse(0L);
  }

  static StalenessDefaults parseDefaults(List<YamlValue> entries) {
    Map<String, Long> millisByUser = new HashMap<>();
    Map<String, Long> millisByGroup = new HashMap<>();
    for (YamlValue entry : entries) {
      entry.checkKeys("user", "group", "max_staleness_ms");
      boolean isUser = entry.findValue("user").isPresent();
      if (isUser == entry.findValue("group").isPresent()) {
        throw entry.createError("expected either user or group");
      }
      YamlValue name = entry.getValue(isUser ? "user" : "group");
      long millis = entry.getValue("max_staleness_ms").asLong(0, Integer.MAX_VALUE);
      if ((isUser ? millisByUser : millisByGroup).put(name.asString(), millis) != null) {
        throw name.createError("duplicate default for \"%s\"".formatted(name.asString()));
      }
    }
    return new StalenessDefaults(Map.copyOf(millisByUser), Map.copyOf(millisByGroup));
  }
}
