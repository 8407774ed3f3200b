package io.crosswind.server.source.postgresql;

/**
 * Reads the definition of a view that calls {@code now()}, so that a statement can evaluate it with
 * the query's value. In all SQL, {@code c} is the view and {@code r} its rule.
 */
final class ClockViews {
  /**
   * The functions 1299, 2647 and 2648 are {@code now}, {@code transaction_timestamp} and {@code
   * statement_timestamp}. Operations 0 to 8 are {@code CURRENT_DATE} to {@code LOCALTIMESTAMP}.
   */
  static final String READS_CLOCK_SQL =
      "r.ev_action::text ~ ' :funcid (1299|2647|2648) |[{]SQLVALUEFUNCTION :op [0-8] '";

  /**
   * The objects that the definition names, and whether the source role can use each with the view
   * owner's result. The text of an operator depends on the search path.
   */
  static final String USED_OBJECTS_SQL =
      """
      SELECT object.identity, d.refclassid <> 'pg_operator'::regclass
        AND coalesce((SELECT has_schema_privilege(oid, 'USAGE') FROM pg_namespace
          WHERE quote_ident(nspname) = object.schema), true)
        AND coalesce((SELECT has_table_privilege(oid, 'SELECT') AND NOT relrowsecurity AND relkind <> 'f'
          FROM pg_class WHERE oid = d.refobjid AND d.refclassid = 'pg_class'::regclass), true) AS is_usable
      FROM pg_depend d, pg_identify_object(d.refclassid, d.refobjid, d.refobjsubid) AS object
      WHERE d.classid = 'pg_rewrite'::regclass AND d.objid = r.oid\
      """;

  /** Null unless the definition can replace the view. A security barrier would be lost. */
  static final String DEFINITION_SQL =
      """
      SELECT rtrim(pg_get_viewdef(c.oid), ';') FROM pg_rewrite r
      WHERE c.relkind = 'v' AND r.ev_class = c.oid AND r.rulename = '_RETURN' AND %s
        AND concat(c.reloptions) !~ 'security_barrier'
        AND NOT EXISTS (SELECT FROM (%s) AS used WHERE NOT is_usable)\
      """
          .formatted(READS_CLOCK_SQL, USED_OBJECTS_SQL);

  private ClockViews() {}
}
