package io.crosswind.planner.schema;

/** The database product of a source, which decides the SQL that it gets. */
public enum SqlDialect {
  POSTGRESQL,
  MYSQL,
  MARIADB
}
