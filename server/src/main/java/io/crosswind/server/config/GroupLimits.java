package io.crosswind.server.config;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** The limits of groups of the users file. A user is bound by those of each of their groups. */
public record GroupLimits(
    Map<String, Long> timeoutMillisByGroup, Map<String, Integer> maxQueryCountsByGroup) {
  public static final GroupLimits NONE = new GroupLimits(Map.of(), Map.of());

  /** Returns the least of {@code timeoutMillis} and the timeouts of {@code groups}; 0 is none. */
  public long limitTimeoutMillis(long timeoutMillis, List<String> groups) {
    return LongStream.concat(
            LongStream.of(timeoutMillis),
            groups.stream().mapToLong(group -> timeoutMillisByGroup.getOrDefault(group, 0L)))
        .filter(millis -> millis > 0)
        .min()
        .orElse(0);
  }

  static GroupLimits parseLimits(List<YamlValue> entries) {
    Set<String> groups = new HashSet<>();
    Map<String, Long> timeouts = new HashMap<>();
    Map<String, Integer> maxCounts = new HashMap<>();
    for (YamlValue entry : entries) {
      entry.checkKeys("group", "query_timeout_ms", "max_concurrent_queries");
      YamlValue name = entry.getValue("group");
      String group = name.asString();
      if (!groups.add(group)) {
        throw name.createError("duplicate limits for group \"%s\"".formatted(group));
      }
      entry
          .findValue("query_timeout_ms")
          .ifPresent(value -> timeouts.put(group, value.asLong(1, Integer.MAX_VALUE)));
      entry
          .findValue("max_concurrent_queries")
          .ifPresent(value -> maxCounts.put(group, value.asInt(1, Integer.MAX_VALUE)));
      if (!timeouts.containsKey(group) && !maxCounts.containsKey(group)) {
        throw entry.createError("expected query_timeout_ms or max_concurrent_queries");
      }
    }
    return new GroupLimits(Map.copyOf(timeouts), Map.copyOf(maxCounts));
  }
}
