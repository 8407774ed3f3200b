package io.crosswind.server.cluster;

import java.util.List;

/**
 * A view that a user has created.
 *
 * @param version the ID of the transaction that last wrote the view, or 0 if 0.2.0 saved it
 * @param inputNames the saved views that {@code sql} names; empty if {@code version} is 0
 */
public record SavedView(
    String name, String owner, String sql, long version, List<String> inputNames) {
  /** The expected version of a view that must not exist. */
  public static final long ABSENT_VERSION = -1;

  /** Creates a view as 0.2.0 saved it. */
  public SavedView(String name, String owner, String sql) {
    this(name, owner, sql, 0, List.of());
  }
}
