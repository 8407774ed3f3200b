package io.crosswind.server.local;

import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.query.NamedRelation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * One role for each set of relations that some user may read, so that {@code information_schema}
 * and the privilege functions describe that user's grants.
 */
final class ReaderRoles {
  private final LocalServer server;
  private final Map<Set<TableName>, String> rolesByRelations = new HashMap<>();

  ReaderRoles(LocalServer server) {
    this.server = server;
  }

  /** Returns a role that may read the accepted tables and views. */
  synchronized String getRole(LogicalSchema schema, Predicate<NamedRelation> isReadable) {
    Set<TableName> relations = new HashSet<>();
    for (TableName name : schema.relationNames().values()) {
      if (isReadable.test(schema.describeRelation(name))) {
        relations.add(name);
      }
    }
    return rolesByRelations.computeIfAbsent(relations, this::createRole);
  }

  /** Revokes every role's grants, which do not cover relations that are created again. */
  synchronized void clearRoles() {
    rolesByRelations.values().forEach(role -> server.executeAsOwner("DROP OWNED BY " + role));
    rolesByRelations.clear();
  }

  private String createRole(Set<TableName> relations) {
    String role = LocalServer.READER_LOGIN + "_" + rolesByRelations.size();
    var script = new StringBuilder();
    if (server
        .executeAsOwner("SELECT FROM pg_roles WHERE rolname = $1", role)
        .batches()
        .isEmpty()) {
      script.append("CREATE ROLE %s ROLE %s;".formatted(role, LocalServer.READER_LOGIN));
    }
    for (TableName name : relations) {
      // information_schema hides the constraints of a table from a role that has only SELECT.
      script.append(
          "GRANT SELECT, REFERENCES ON %s TO %s;".formatted(SqlText.quoteTableName(name), role));
    }
    server.executeScriptAsOwner(script.toString());
    return role;
  }
}
