package io.crosswind.server.local.querytree;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.local.process.LocalServer;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.CommandResult;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Decides which of PostgreSQL's functions analysts may call. */
public final class BuiltInFunctions {
  /** The volatile functions that have no side effect. Every other volatile function is refused. */
  private static final Pattern HARMLESS_VOLATILE_NAMES =
      Pattern.compile(
          """
          random|random_normal|array_shuffle|array_sample|gen_random_uuid|uuidv4|uuidv7\
          |clock_timestamp|timeofday|pg_sleep\\w*|pg_\\w+_size|pg_partition_\\w+|pg_stat_get_\\w+\
          |pg_is_in_recovery|pg_jit_available|pg_lock_status|pg_blocking_pids|pg_prepared_xact\
          |pg_sequence_last_value|pg_\\w+_actual_version\
          """);

  /** Stable functions that read a table by name, or the state of a shared connection. */
  private static final Pattern REFUSED_STABLE_NAMES =
      Pattern.compile(
          "(table|schema|database)_to_xml\\w*|pg_prepared_statement|pg_cursor|isn_weak");

  /** These stay revoked, but pass the analysis, after which their calls are replaced. */
  public static final Set<String> SIGNAL_NAMES =
      Set.of("pg_cancel_backend", "pg_terminate_backend");

  private final LocalServer server;
  private final Map<Long, String> refusedNamesByOid = new HashMap<>();

  public BuiltInFunctions(LocalServer server) {
    this.server = server;
    refuseFunctions();
  }

  /**
   * Reads the functions, and revokes the refused ones in case a call escapes analysis. Must be
   * called again after an extension is created, while no analysis runs.
   */
  public void refuseFunctions() {
    String sql = "SELECT oid, proname, provolatile FROM pg_proc";
    for (CommandResult.Row row : server.executeAsOwner(sql).getRows()) {
      String name = row.getString(1);
      if (row.getString(2).equals("v")
          ? !HARMLESS_VOLATILE_NAMES.matcher(name).matches()
          : REFUSED_STABLE_NAMES.matcher(name).matches()) {
        refusedNamesByOid.put(row.getLong(0), name);
      }
    }
    // LocalSettings needs set_config.
    server.executeAsOwner(
        "UPDATE pg_proc SET proacl = ARRAY[makeaclitem(proowner, proowner, 'EXECUTE', false)]"
            + " WHERE oid = ANY ($1::oid[]) AND proname <> 'set_config'",
        ArrayLiterals.encodeStrings(
            refusedNamesByOid.keySet().stream().map(Object::toString).toList()));
    // A write restores and advances the sequences of its temporary table, and no others exist.
    server.executeAsOwner(
        "GRANT EXECUTE ON FUNCTION setval(regclass, bigint, boolean), nextval(regclass) TO "
            + LocalServer.READER_LOGIN);
  }

  public void checkAllowed(long functionOid) {
    String name = refusedNamesByOid.get(functionOid);
    if (name != null && !SIGNAL_NAMES.contains(name)) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          ("function %s is not supported: it has side effects, or reads files, session state or"
                  + " tables that the query does not name")
              .formatted(name));
    }
  }
}
