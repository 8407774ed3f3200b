package io.crosswind.planner.sql;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** Creates names that are unique among those that it has created. */
public final class AliasGenerator {
  /** Leaves room for a suffix within PostgreSQL's limit of 63 bytes. */
  private static final int MAX_PREFIX_BYTES = 50;

  private final Map<String, Integer> useCounts = new HashMap<>();

  public String createAlias(String preferredName) {
    String prefix =
        preferredName.getBytes(StandardCharsets.UTF_8).length > MAX_PREFIX_BYTES
            ? "t"
            : preferredName;
    String alias = prefix;
    while (useCounts.containsKey(alias)) {
      alias = prefix + "_" + useCounts.merge(prefix, 1, Integer::sum);
    }
    useCounts.put(alias, 1);
    return alias;
  }
}
