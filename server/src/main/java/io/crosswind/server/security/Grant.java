package io.crosswind.server.security;

import io.crosswind.planner.schema.TableName;
import io.crosswind.server.config.ClusterConfig;

/**
 * The right to read one table, every table of a schema, or every table.
 *
 * @param schema an unquoted name or {@code *}
 * @param table an unquoted name or {@code *}
 */
public record Grant(String schema, String table) {
  private static final String WILDCARD = "*";
  static final Grant ALL_TABLES = new Grant(WILDCARD, WILDCARD);

  /**
   * Parses {@code TABLE} (in schema public), {@code SCHEMA.TABLE}, {@code SCHEMA.*} or {@code *}.
   */
  public static Grant parse(String text) {
    if (text.equals(WILDCARD)) {
      return ALL_TABLES;
    }
    int dotIndex = text.indexOf('.');
    var grant =
        new Grant(
            dotIndex < 0 ? "public" : text.substring(0, dotIndex), text.substring(dotIndex + 1));
    if (!grant.schema.matches("[^*,]+") || !grant.table.matches("\\*|[^*,]+")) {
      throw new IllegalArgumentException(
          "expected TABLE, SCHEMA.TABLE, SCHEMA.* or *, got \"%s\"".formatted(text));
    }
    return grant;
  }

  /** Returns whether the configuration has a table, view or source that this grant refers to. */
  public boolean matchesConfig(ClusterConfig config) {
    return config.findSource(schema).isPresent()
        || equals(ALL_TABLES)
        || config.views().stream().anyMatch(view -> equals(new Grant("public", view.name())))
        || config.tables().stream()
            .anyMatch(table -> coversTable(new TableName("public", table.name())));
  }

  boolean coversTable(TableName name) {
    return (schema.equals(WILDCARD) || schema.equals(name.schema()))
        && (table.equals(WILDCARD) || table.equals(name.name()));
  }

  @Override
  public String toString() {
    return equals(ALL_TABLES) ? WILDCARD : schema + "." + table;
  }
}
