package io.crosswind.server.security;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.TableName;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides what a client may do, and writes each decision to the audit log. */
public final class AccessControl implements AutoCloseable {
  private final UserDirectory users;
  private final AuditLog auditLog;

  /** {@code usersFile} is null for no authentication. Throws ConfigException. */
  public AccessControl(@Nullable Path usersFile, Path auditLogFile) {
    users = new UserDirectory(usersFile);
    auditLog = new AuditLog(auditLogFile);
  }

  public boolean requiresPassword() {
    return users.requiresPassword();
  }

  public ScramVerifier getVerifier(Client client) {
    return users.getVerifier(client.userName());
  }

  /** Throws SQLSTATE 28P01 unless {@code password} is the client's. */
  public void verifyPassword(Client client, String password) {
    if (!getVerifier(client).matchesPassword(password)) {
      throw rejectLogin(client);
    }
  }

  /** Records a failed login and returns its error, which is the same for an unknown user. */
  public QueryException rejectLogin(Client client) {
    recordEvent("login_failed", client, Map.of());
    return new QueryException(
        SqlState.INVALID_PASSWORD,
        "password authentication failed for user \"%s\"".formatted(client.userName()));
  }

  public void recordLogin(Client client) {
    recordEvent("login", client, Map.of("admin", Boolean.toString(getUser(client).isAdmin())));
  }

  /** Returns the client's current rights, or throws SQLSTATE 28000 if its user has been removed. */
  public User getUser(Client client) {
    return users.getUser(client.userName());
  }

  /** Returns the user's current rights; empty for an unknown user. */
  public Optional<User> findUser(String name) {
    return users.requiresPassword()
        ? users.findAccount(name).map(Account::user)
        : Optional.of(new User("anonymous", true, List.of()));
  }

  public Set<Grant> listAllGrants() {
    return users.listAllGrants();
  }

  /**
   * Records that {@code sql} was refused for lack of a grant on {@code table}, and returns the
   * error.
   */
  public QueryException denyTable(Client client, TableName table, String sql) {
    String tableName = table.schema() + "." + table.name();
    recordEvent("permission_denied", client, Map.of("table", tableName, "sql", sql));
    return new QueryException(
        SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table " + tableName);
  }

  public void recordEvent(String event, Client client, Map<String, String> details) {
    auditLog.recordEvent(event, client, details);
  }

  @Override
  public void close() {
    auditLog.close();
  }
}
