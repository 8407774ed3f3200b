package io.crosswind.server.security;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.query.AnalyzedQuery;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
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

  /** Returns which tables the user may read now; none for an unknown user. */
  public Predicate<TableName> getGrants(String userName) {
    Optional<User> user = users.findAccount(userName).map(Account::user);
    return table ->
        !users.requiresPassword() || (user.isPresent() && user.get().canReadTable(table));
  }

  /** Throws SQLSTATE 42501 unless the client may read every table of {@code query}. */
  public void checkGrants(Client client, AnalyzedQuery query) {
    User user = getUser(client);
    for (TableName table : query.tables()) {
      if (!user.canReadTable(table)) {
        String tableName = table.schema() + "." + table.name();
        recordEvent("permission_denied", client, Map.of("table", tableName, "sql", query.sql()));
        throw new QueryException(
            SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table " + tableName);
      }
    }
  }

  public void recordEvent(String event, Client client, Map<String, String> details) {
    auditLog.recordEvent(event, client, details);
  }

  @Override
  public void close() {
    auditLog.close();
  }
}
