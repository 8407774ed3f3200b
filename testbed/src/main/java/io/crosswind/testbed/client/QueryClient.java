package io.crosswind.testbed.client;

/** Runs one statement to its last row. */
@FunctionalInterface
public interface QueryClient {
  QueryOutcome executeQuery(String sql);
}
