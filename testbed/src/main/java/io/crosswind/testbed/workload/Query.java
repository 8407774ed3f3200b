package io.crosswind.testbed.workload;

import java.util.Map;

/** One instance of a {@link QueryTemplate}, with its parameters substituted as literals. */
public record Query(String templateName, String sql, Map<String, Object> parameters) {
  public Query(String templateName, String sql) {
    this(templateName, sql, Map.of());
  }
}
