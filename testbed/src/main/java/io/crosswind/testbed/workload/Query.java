package io.crosswind.testbed.workload;

/** One instance of a {@link QueryTemplate}, with its parameters substituted as literals. */
public record Query(String templateName, String sql) {}
