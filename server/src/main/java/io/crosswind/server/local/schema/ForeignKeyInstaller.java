package io.crosswind.server.local.schema;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.ForeignKey;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.local.process.LocalServer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists foreign keys in {@code pg_constraint}, for the tools that read it. The rows are written
 * directly: a real constraint would make each change of a table lock its neighbors, and cancel
 * their queries. Not thread-safe.
 */
final class ForeignKeyInstaller {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForeignKeyInstaller.class);
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private static final String KEYS_SQL =
      """
      WITH key AS (
        SELECT name::name, columns, "referencedColumns" AS referenced_columns,
          to_regclass(format('%I.%I', "table" ->> 'schema', "table" ->> 'name'))::oid AS table_id,
          to_regclass(format('%I.%I', "referencedTable" ->> 'schema', "referencedTable" ->> 'name'))::oid AS referenced_id
        FROM jsonb_to_recordset($1::jsonb)
          AS given (name text, "table" jsonb, columns name[], "referencedTable" jsonb, "referencedColumns" name[]))
      """;

  private static final String DELETE_SQL =
      KEYS_SQL
          + "DELETE FROM pg_constraint USING key WHERE contype = 'f' AND conrelid = table_id AND conname = name";

  /**
   * The referenced primary key supplies the columns that differ between versions. psql looks for
   * foreign keys only if {@code relhastriggers} is set.
   */
  private static final String INSERT_SQL =
      KEYS_SQL
          + """
          , marked AS (UPDATE pg_class SET relhastriggers = true WHERE NOT relhastriggers
            AND oid IN (SELECT table_id FROM key UNION SELECT referenced_id FROM key))
          INSERT INTO pg_constraint
          SELECT listed.* FROM key
            JOIN pg_constraint p ON p.conrelid = referenced_id AND p.contype = 'p'
            JOIN pg_class c ON c.oid = table_id,
            array_fill(0, ARRAY[cardinality(columns)]) AS operators,
            jsonb_populate_record(p, jsonb_build_object(
              'oid', pg_nextoid('pg_constraint', 'oid', 'pg_constraint_oid_index'), 'conname', name,
              'connamespace', c.relnamespace, 'contype', 'f', 'conrelid', table_id, 'confrelid', referenced_id,
              'confupdtype', 'a', 'confdeltype', 'a', 'confmatchtype', 's',
              'conpfeqop', operators, 'conppeqop', operators, 'conffeqop', operators,
              'conkey', ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = table_id
                AND attname = ANY (columns) ORDER BY array_position(columns, attname)),
              'confkey', ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = referenced_id
                AND attname = ANY (referenced_columns) ORDER BY array_position(referenced_columns, attname)))) AS listed
          WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = table_id AND conname = name)\
          """;

  private final LocalServer server;
  private final Set<ForeignKey> installedKeys = new HashSet<>();

  ForeignKeyInstaller(LocalServer server) {
    this.server = server;
  }

  /** Must precede the drop of {@code table}. */
  void removeKeysOf(TableName table) {
    removeKeys(key -> key.table().equals(table) || key.referencedTable().equals(table));
  }

  /** A failure omits the new keys until the next change, and affects no query. */
  void installKeys(List<ForeignKey> keys) {
    removeKeys(Predicate.not(new HashSet<>(keys)::contains));
    List<ForeignKey> newKeys = keys.stream().filter(key -> !installedKeys.contains(key)).toList();
    try {
      executeForKeys(INSERT_SQL, newKeys);
      installedKeys.addAll(newKeys);
    } catch (QueryException failure) {
      LOGGER.warn(
          "cannot list {} foreign keys in the catalog: {}", newKeys.size(), failure.getMessage());
    }
  }

  private void removeKeys(Predicate<ForeignKey> isObsolete) {
    executeForKeys(DELETE_SQL, installedKeys.stream().filter(isObsolete).toList());
    installedKeys.removeIf(isObsolete);
  }

  private void executeForKeys(String sql, List<ForeignKey> keys) {
    if (!keys.isEmpty()) {
      server.executeAsOwner(sql, MAPPER.valueToTree(keys).toString());
    }
  }
}
