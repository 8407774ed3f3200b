package io.crosswind.testbed.switching;

import io.crosswind.testbed.workload.Table;

/** A way in which a table's statistics become wrong by a factor of 100. */
enum StatisticsError {
  /** ANALYZE saw the first 1% of the rows. */
  GROWN(
      """
      CREATE UNLOGGED TABLE {table}_rest AS TABLE {table}; TRUNCATE {table};
      WITH moved AS (
        DELETE FROM {table}_rest WHERE ctid = ANY (ARRAY(
          SELECT ctid FROM {table}_rest LIMIT (SELECT count(*) / 100 + 1 FROM {table}_rest)))
        RETURNING *)
      INSERT INTO {table} TABLE moved\
      """,
      "INSERT INTO {table} TABLE {table}_rest; DROP TABLE {table}_rest"),

  /** The table was never analyzed or vacuumed. */
  MISSING(
      "",
      """
      DELETE FROM pg_statistic WHERE starelid = '{table}'::regclass;
      UPDATE pg_class SET reltuples = -1, relpages = 0 WHERE oid = '{table}'::regclass\
      """),

  OVERSTATED("", "UPDATE pg_class SET reltuples = reltuples * 100 WHERE oid = '{table}'::regclass"),

  UNDERSTATED(
      "", "UPDATE pg_class SET reltuples = reltuples / 100 WHERE oid = '{table}'::regclass"),

  /** 99% of the rows were deleted after ANALYZE. They are not restored, so this error is last. */
  SHRUNK("", "DELETE FROM {table} WHERE hashtext(ROW({table}.*)::text) % 100 <> 0");

  private final String preparationSql;
  private final String changeSql;

  StatisticsError(String preparationSql, String changeSql) {
    this.preparationSql = preparationSql;
    this.changeSql = changeSql;
  }

  /** Returns the statements that run before the table's last ANALYZE. */
  String formatPreparationSql(Table table) {
    return "ALTER TABLE {table} SET (autovacuum_enabled = off); "
        .concat(preparationSql)
        .replace("{table}", table.getName());
  }

  /** Returns the statements that run after it. */
  String formatChangeSql(Table table) {
    return changeSql.replace("{table}", table.getName());
  }

  /** Returns whether the table's pages change, so that earlier times are not comparable. */
  boolean changesPages() {
    return this == GROWN || this == SHRUNK;
  }
}
