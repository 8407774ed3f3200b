package io.crosswind.server.local;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.SemanticResolver.FunctionProperties;
import io.crosswind.planner.schema.SemanticResolver.Volatility;
import io.crosswind.server.postgres.ArrayLiterals;
import io.crosswind.server.postgres.CommandResult;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** The properties of PostgreSQL's functions, and which of them analysts may call. */
final class BuiltInFunctions {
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
      Pattern.compile("(table|schema|database)_to_xml\\w*|pg_prepared_statement|pg_cursor");

  private final Map<String, FunctionProperties> propertiesByName = new ConcurrentHashMap<>();
  private final Map<Long, String> refusedNamesByOid = new HashMap<>();

  /** Reads the functions, and revokes the refused ones in case a call escapes analysis. */
  BuiltInFunctions(LocalServer server) {
    String sql = "SELECT oid, proname, provolatile, prokind, proretset FROM pg_proc";
    for (CommandResult.Row row : server.executeAsOwner(sql).getRows()) {
      String name = row.getString(1);
      FunctionProperties properties = parseProperties(row);
      propertiesByName.merge(name, properties, BuiltInFunctions::mergeProperties);
      if (properties.volatility() == Volatility.VOLATILE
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
  }

  /** Adds the functions of the installed extensions, as {@code public.NAME}. */
  void readExtensionFunctions(LocalServer server) {
    String sql =
        "SELECT oid, 'public.' || proname, provolatile, prokind, proretset FROM pg_proc WHERE oid >= 16384";
    for (CommandResult.Row row : server.executeAsOwner(sql).getRows()) {
      propertiesByName.merge(
          row.getString(1), parseProperties(row), BuiltInFunctions::mergeProperties);
    }
  }

  Optional<FunctionProperties> findProperties(String name) {
    return Optional.ofNullable(propertiesByName.get(name));
  }

  void checkAllowed(long functionOid) {
    String name = refusedNamesByOid.get(functionOid);
    if (name != null) {
      throw new QueryException(
          SqlState.FEATURE_NOT_SUPPORTED,
          ("function %s is not supported: it has side effects, or reads files, session state or"
                  + " tables that the query does not name")
              .formatted(name));
    }
  }

  private static FunctionProperties parseProperties(CommandResult.Row row) {
    Volatility volatility =
        switch (row.getString(2)) {
          case "i" -> Volatility.IMMUTABLE;
          case "s" -> Volatility.STABLE;
          default -> Volatility.VOLATILE;
        };
    String kind = row.getString(3);
    return new FunctionProperties(
        volatility, kind.equals("a"), kind.equals("w"), row.getBoolean(4));
  }

  private static FunctionProperties mergeProperties(
      FunctionProperties first, FunctionProperties second) {
    return new FunctionProperties(
        Collections.max(List.of(first.volatility(), second.volatility())),
        first.isAggregate() || second.isAggregate(),
        first.isWindow() || second.isWindow(),
        first.returnsSet() || second.returnsSet());
  }
}
