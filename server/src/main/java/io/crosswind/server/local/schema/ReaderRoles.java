package io.crosswind.server.local.schema;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.local.process.LocalServer;
import io.crosswind.server.query.NamedRelation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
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
public final class ReaderRoles {
  private static final Duration MAX_LEASE_WAIT = Duration.ofSeconds(1);

  private final LocalServer server;

  /** By the OIDs of the relations, so the grants of a leased role never change. */
  private final Map<Set<Long>, String> rolesByRelations = new HashMap<>();

  private final Set<Lease> leases = new HashSet<>();

  /**
   * Roles without grants. They are reused, because a backend may miss a concurrent change of
   * memberships.
   */
  private final Deque<String> freeRoles = new ArrayDeque<>();

  /** Keeps {@code role} and its grants until it is closed. */
  public final class Lease implements AutoCloseable {
    public final String role;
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

  public ReaderRoles(LocalServer server) {
    this.server = server;
  }

  /** Returns a role that may read the accepted tables and views. */
  public synchronized Lease leaseRole(LogicalSchema schema, Predicate<NamedRelation> isReadable) {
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
   * between its drop and its creation, and frees the roles that none uses.
   */
  public void clearRoles() {
    List<Lease> openLeases;
    synchronized (this) {
      openLeases = List.copyOf(leases);
    }
    for (Lease lease : openLeases) {
      var _ =
          Uninterruptibles.awaitUninterruptibly(
              lease.release, MAX_LEASE_WAIT.minusNanos(System.nanoTime() - lease.startNanos));
    }
    freeUnusedRoles();
  }

  private synchronized void freeUnusedRoles() {
    Set<String> roles = new HashSet<>(rolesByRelations.values());
    leases.forEach(lease -> roles.remove(lease.role));
    rolesByRelations.values().removeAll(roles);
    roles.forEach(role -> server.executeAsOwner("DROP OWNED BY " + role));
    freeRoles.addAll(roles);
  }

  private String createRole(Collection<TableName> relations) {
    if (freeRoles.isEmpty()) {
      String newRole = LocalServer.READER_LOGIN + "_" + rolesByRelations.size();
      server.executeAsOwner("CREATE ROLE %s ROLE %s".formatted(newRole, LocalServer.READER_LOGIN));
      freeRoles.add(newRole);
    }
    String role = freeRoles.getFirst();
    var script = new StringBuilder();
    for (TableName name : relations) {
      // information_schema hides the constraints of a table from a role that has only SELECT.
      script.append(
          "GRANT SELECT, REFERENCES ON %s TO %s;".formatted(SqlText.quoteTableName(name), role));
    }
    server.executeScriptAsOwner(script.toString());
    return freeRoles.removeFirst();
  }
}
