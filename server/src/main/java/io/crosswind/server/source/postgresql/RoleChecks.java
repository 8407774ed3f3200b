package io.crosswind.server.source.postgresql;

/** The queries that report on the source role. Each returns one sentence for each finding. */
final class RoleChecks {
  /** The system functions and relations that gateways use. By default every role may use them. */
  static final String ERRORS =
      """
      SELECT 'the role needs: GRANT EXECUTE ON FUNCTION ' || oid::regprocedure || ' TO '
        || quote_ident(current_user)
      FROM pg_proc WHERE oid < 16384 AND NOT has_function_privilege(oid, 'EXECUTE') AND proname ~
        ('^(set_config|current_setting|pg_(terminate_backend|blocking_pids|cursor'
          || '|lock_status|relation_size|current_snapshot|current_wal_flush_lsn|is_in_recovery'
          || '|last_(wal|xact)_\\w+|stat_get_(activity|wal_receiver)'
          || '|stat_clear_snapshot|postmaster_start_time|backend_pid))$')
      UNION ALL
      SELECT 'the role needs: GRANT SELECT ON ' || relname || ' TO ' || quote_ident(current_user)
      FROM pg_class WHERE oid < 16384 AND NOT has_table_privilege(oid, 'SELECT')
        AND relname IN ('pg_stat_activity', 'pg_locks', 'pg_cursors', 'pg_stat_wal_receiver',
          'pg_stat_progress_create_index')
      UNION ALL
      SELECT 'it is configured as a replica, but is not in recovery, so it is never read'
      WHERE $1::boolean AND NOT pg_is_in_recovery()\
      """;

  static final String WARNINGS =
      """
      SELECT 'the role is a superuser; a role with only SELECT is enough'
      WHERE current_setting('is_superuser')::boolean
      UNION ALL
      SELECT 'the role may write to ' || count(*) || ' tables; SELECT is enough' %1$s
        AND has_table_privilege(c.oid, 'INSERT, UPDATE, DELETE, TRUNCATE')
      HAVING count(*) > 0
      UNION ALL
      SELECT 'the role lacks SELECT or USAGE for ' || count(*) || ' tables, such as '
        || min(oid::regclass::text)
      FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND oid >= 16384
        AND relpersistence <> 't' AND oid NOT IN (SELECT c.oid %1$s)
      HAVING count(*) > 0
      UNION ALL
      SELECT 'row-level security may hide rows of ' || count(*) || ' tables from the role, such as '
        || min(c.oid::regclass::text) %1$s AND row_security_active(c.oid)
      HAVING count(*) > 0
      UNION ALL
      SELECT count(*) || ' tables have no statistics, such as ' || min(c.oid::regclass::text)
        || '; run ANALYZE' %1$s AND c.relkind = 'r' AND c.reltuples < 0
      HAVING count(*) > 0
      UNION ALL
      SELECT 'the role may not call pg_export_snapshot or the advisory lock functions, so the '
        || 'statements of a query run one after the other in one transaction; answers are unaffected'
      WHERE NOT pg_is_in_recovery() AND NOT %2$s
      UNION ALL
      SELECT 'the server does not support client_connection_check_interval, as on Windows, so a '
        || 'statement whose gateway has failed runs on until the next gateway ends it'
      WHERE current_setting('client_connection_check_interval') = '0'
      UNION ALL
      SELECT 'hot_standby_feedback is off, so vacuum on the primary can end long queries'
      WHERE pg_is_in_recovery() AND NOT current_setting('hot_standby_feedback')::boolean
      UNION ALL
      SELECT 'the role''s connection limit is ' || rolconnlimit || ', below max_connections'
      FROM pg_roles WHERE rolname = session_user AND rolconnlimit BETWEEN 0 AND $1::int - 1\
      """
          .formatted(SchemaQueries.READABLE_TABLES, LoginState.EXPORT_PRIVILEGES_SQL);

  static final String POOLER_WARNING =
      "the URL reaches a pooler. Answers are unaffected, but each connection keeps its backend,"
          + " idle in a transaction without a snapshot, and a query with several statements takes one more"
          + " round trip. Keep max_connections below the size of the role's pool";

  /** Returns the role's name and connection limit, or no row if no limit applies to it. */
  static final String LIMITED_ROLE =
      """
      SELECT rolname::text, rolconnlimit::bigint FROM pg_roles
      WHERE rolname = session_user AND rolconnlimit >= 0 AND NOT rolsuper\
      """;

  private RoleChecks() {}
}
