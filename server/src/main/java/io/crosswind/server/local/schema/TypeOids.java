package io.crosswind.server.local.schema;

import io.crosswind.planner.schema.UserType;
import io.crosswind.server.dependency.CatalogObjects;
import io.crosswind.server.local.process.LocalServer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Gives imported types the same OIDs on every node and after every restart, because drivers cache
 * them. PostgreSQL accepts a chosen OID only during a binary upgrade, so this rewrites the catalog
 * rows of a type that nothing uses yet.
 */
final class TypeOids {
  /**
   * Assigned OIDs are from 2^30 to 2^31, which also fits a signed integer. A collision takes the
   * next one.
   */
  private static final String SCRIPT =
      """
      DO $$
      DECLARE
        created record;
        new_id oid;
        update_sql text;
      BEGIN
        CREATE CAST (text AS pg_node_tree) WITHOUT FUNCTION;
        FOR created IN
          SELECT t.oid AS id, concat(e.typnamespace::regnamespace, '.', e.typname, e.oid = t.oid) AS name
          FROM pg_type e JOIN pg_type t ON t.oid = ANY (ARRAY[e.oid, e.typarray])
          WHERE e.oid >= 16384 AND e.oid < 1073741824 AND e.typarray <> 0
            AND (e.typrelid = 0 OR (SELECT relkind FROM pg_class WHERE oid = e.typrelid) = 'c')
          ORDER BY 2
        LOOP
          new_id := 1073741824 + ('x' || md5(created.name || '{salt}'))::bit(30)::int;
          WHILE EXISTS (SELECT FROM pg_type WHERE oid = new_id) LOOP
            new_id := new_id::bigint + 1;
          END LOOP;

          UPDATE pg_proc SET
            proargtypes = array_to_string(array_replace(proargtypes::oid[], created.id, new_id), ' ')::oidvector,
            proallargtypes = array_replace(proallargtypes, created.id, new_id),
            prosqlbody = regexp_replace(prosqlbody, '\\m' || created.id || '\\M', new_id::text, 'g')::pg_node_tree
          WHERE oid IN (SELECT objid FROM pg_depend WHERE classid = 'pg_proc'::regclass
            AND refclassid = 'pg_type'::regclass AND refobjid = created.id);
          FOR update_sql IN
            SELECT format('UPDATE %s SET %2$I = $2 WHERE %2$I = $1', fktable, fkcols[1])
            FROM pg_get_catalog_foreign_keys() WHERE pktable = 'pg_type'::regclass AND NOT is_array
          LOOP
            EXECUTE update_sql USING created.id, new_id;
          END LOOP;
          UPDATE pg_depend SET objid = new_id WHERE classid = 'pg_type'::regclass AND objid = created.id;
          UPDATE pg_depend SET refobjid = new_id WHERE refclassid = 'pg_type'::regclass AND refobjid = created.id;
          UPDATE pg_description SET objoid = new_id WHERE classoid = 'pg_type'::regclass AND objoid = created.id;
          UPDATE pg_type SET oid = new_id WHERE oid = created.id;
        END LOOP;
        DROP CAST (text AS pg_node_tree);
      END $$\
      """;

  /** By the name of each type that has been renumbered. */
  private final Map<String, Integer> salts = new HashMap<>();

  /** Renumbers the types that the definition of {@code type} has just created. */
  void assignOids(LocalServer server, UserType type) {
    int salt = computeSalt(type);
    salts.put(type.name(), salt);
    server.executeAsOwner(SCRIPT.replace("{salt}", Integer.toString(salt)));
  }

  /**
   * An enum keeps its OID when its labels change. Any other type needs a new OID when it or one of
   * its parts is redefined, because drivers and backends cache its structure under the old one.
   */
  private int computeSalt(UserType type) {
    if (!type.labels().isEmpty()) {
      return 0;
    }
    return type.definition().hashCode()
        + salts.entrySet().stream()
            .filter(part ->
                !part.getKey().equals(type.name())
                    && CatalogObjects.mentionsAny(type.definition(), Set.of(part.getKey())))
            .mapToInt(part -> 31 * part.getValue())
            .sum();
  }
}
