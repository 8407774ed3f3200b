package io.crosswind.testbed.switching;

import io.crosswind.testbed.workload.Table;

/** A way in which a row count, a width or the cost of an access path is wrong 100-fold. */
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

  WIDER(
      "", "UPDATE pg_statistic SET stawidth = stawidth * 100 WHERE starelid = '{table}'::regclass"),

  NARROWER(
      "",
      "UPDATE pg_statistic SET stawidth = stawidth / 100 + 1 WHERE starelid = '{table}'::regclass"),

  /** Each value seems to match 100 times its rows. */
  FEWER_VALUES(
      "",
      """
      UPDATE pg_statistic SET stadistinct = greatest(1, CASE WHEN stadistinct < 0
        THEN -stadistinct * (SELECT reltuples FROM pg_class WHERE oid = starelid) ELSE stadistinct END / 100)
      WHERE starelid = '{table}'::regclass\
      """),

  /** Each value that is not unique seems to match a hundredth of its rows. */
  MORE_VALUES(
      "",
      "UPDATE pg_statistic SET stadistinct = greatest(-1, stadistinct * 100) WHERE starelid = '{table}'::regclass"),

  /** The source scans where the plan expects it to search an index. Affects all its tables. */
  SCAN_FAVORED("", "ALTER TABLESPACE pg_default SET (random_page_cost = 400)"),

  /** The source searches indexes where the plan expects scans. Affects all its tables. */
  INDEX_FAVORED("", "ALTER TABLESPACE pg_default SET (seq_page_cost = 100)"),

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

  /** Returns the statements that undo every error but a change of the rows. */
  static String formatRepairSql(Table table) {
    return "ALTER TABLESPACE pg_default RESET (random_page_cost, seq_page_cost); ANALYZE "
        + table.getName();
  }

  /** Returns the statements that run after the table's last ANALYZE. */
  String formatChangeSql(Table table) {
    return changeSql.replace("{table}", table.getName());
  }

  /** Returns whether the table's pages change, so that earlier times are not comparable. */
  boolean changesPages() {
    return this == GROWN || this == SHRUNK;
  }
}
