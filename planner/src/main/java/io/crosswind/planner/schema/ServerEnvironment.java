package io.crosswind.planner.schema;

import java.util.Map;
import java.util.Objects;

/**
 * The libraries and settings of a server on which results and plans depend.
 *
 * @param libcVersion the version of the C library's collations; empty if it has none
 * @param icuVersion the version of ICU's root collation; empty if the server lacks ICU
 * @param extensionSchemas by name, the quoted schema of each extension that the logical schema may
 *     have in {@code public}
 * @param hasDefaultSettings whether the source role leaves {@code timezone_abbreviations}, {@code
 *     lc_time} and {@code lc_numeric} with the meaning that they have on a node. If not, only an
 *     immutable expression means the same in a statement that reads a {@link TableTraits#isView
 *     view}.
 * @param hashMemoryBytes what a hash table may take before it spills; 0 if that is unknown
 */
public record ServerEnvironment(
    String libcVersion,
    String icuVersion,
    Map<String, String> extensionSchemas,
    boolean hasDefaultSettings,
    long hashMemoryBytes,
    SqlDialect dialect) {
  public static final ServerEnvironment UNKNOWN = new ServerEnvironment("", "", Map.of(), true, 0);

  /** A stored environment may lack {@code dialect}. */
  public ServerEnvironment {
    dialect = Objects.requireNonNullElse(dialect, SqlDialect.POSTGRESQL);
  }

  /** Creates the environment of a PostgreSQL server. */
  public ServerEnvironment(
      String libcVersion,
      String icuVersion,
      Map<String, String> extensionSchemas,
      boolean hasDefaultSettings,
      long hashMemoryBytes) {
    this(
        libcVersion,
        icuVersion,
        extensionSchemas,
        hasDefaultSettings,
        hashMemoryBytes,
        SqlDialect.POSTGRESQL);
  }
}
