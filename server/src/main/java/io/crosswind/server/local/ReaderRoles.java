package io.crosswind.server.local;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.query.NamedRelation;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;

/**
 * One role for each set of relations that some user may read, so that {@code information_schema}
 * and the privilege functions describe that user's grants.
 */
final class ReaderRoles {
  private static final Duration MAX_LEASE_WAIT = Duration.ofSeconds(1);

  private final LocalServer server;

  /** By the OIDs of the relations, so the grants of a role never change. */
  private final Map<Set<Long>, String> rolesByRelations = new HashMap<>();

  private final Set<Lease> leases = new HashSet<>();
  private long createdRoleCount;

  /** Keeps {@code role} and its grants until it is closed. */
  final class Lease implements AutoCloseable {
    final String role;
    private final long startNanos = System.nanoTime();
    private final CountDownLatch release = new CountDownLatch(1);

    private Lease(String role) {
      this.role = role;
    }

    @Override
    public void close() {
      synchronized (ReaderRoles.this) {
        leases.remove(this);
      }
      release.countDown();
    }
  }

  ReaderRoles(LocalServer server) {
    this.server = server;
  }

  /** Returns a role that may read the accepted tables and views. */
  synchronized Lease leaseRole(LogicalSchema schema, Predicate<NamedRelation> isReadable) {
    Map<Long, TableName> relations =
        Map.copyOf(
            Maps.filterValues(
                schema.relationNames(), name -> isReadable.test(schema.describeRelation(name))));
    var lease =
        new Lease(
            rolesByRelations.computeIfAbsent(
                relations.keySet(), _ -> createRole(relations.values())));
    leases.add(lease);
    return lease;
  }

  /**
   * Prepares a schema change. Waits briefly for the running statements, which would miss a table
   * between its drop and its creation, and drops the roles that none uses.
   */
  void clearRoles() {
    List<Lease> openLeases;
    synchronized (this) {
      openLeases = List.copyOf(leases);
    }
    for (Lease lease : openLeases) {
      var _ =
          Uninterruptibles.awaitUninterruptibly(
              lease.release, MAX_LEASE_WAIT.minusNanos(System.nanoTime() - lease.startNanos));
    }
    dropUnusedRoles();
  }

  private synchronized void dropUnusedRoles() {
    Set<String> roles = new HashSet<>(rolesByRelations.values());
    leases.forEach(lease -> roles.remove(lease.role));
    rolesByRelations.values().removeAll(roles);
    roles.forEach(
        role -> server.executeScriptAsOwner("DROP OWNED BY %1$s; DROP ROLE %1$s".formatted(role)));
  }

  private String createRole(Collection<TableName> relations) {
    String role = LocalServer.READER_LOGIN + "_" + createdRoleCount++;
    var script =
        new StringBuilder("CREATE ROLE %s ROLE %s;".formatted(role, LocalServer.READER_LOGIN));
    for (TableName name : relations) {
      // information_schema hides the constraints of a table from a role that has only SELECT.
      script.append(
          "GRANT SELECT, REFERENCES ON %s TO %s;".formatted(SqlText.quoteTableName(name), role));
    }
    server.executeScriptAsOwner(script.toString());
    return role;
  }
}
