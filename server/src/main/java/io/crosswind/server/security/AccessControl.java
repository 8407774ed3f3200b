package io.crosswind.server.security;

import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.PeriodicTask;
import io.crosswind.server.exchange.Exchange;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides what a client may do, and writes each decision to the audit log. */
public final class AccessControl {
  private static final int COMPARISON_TIMEOUT_SECONDS = 15;
  private static final int QUORUM_TIMEOUT_SECONDS = 5;

  private final UserDirectory users;
  private final AuditLog auditLog;
  private volatile UsersComparison.FirstComparison firstComparison =
      new UsersComparison.FirstComparison(
          CompletableFuture.completedFuture(null), CompletableFuture.completedFuture(null));

  /** {@code usersFile} is null for no authentication. Throws ConfigException. */
  public AccessControl(
      @Nullable Path usersFile, Path auditLogFile, Supplier<Set<String>> sourceNames) {
    users =
        new UserDirectory(
            usersFile,
            sourceNames,
            new UsersHistory(auditLogFile.resolveSibling("users-history.json")));
    auditLog = new AuditLog(auditLogFile);
  }

  /** Applies the revocations of other nodes' newer users files. Requires a users file. */
  public PeriodicTask startUsersComparison(Exchange exchange, Membership membership) {
    firstComparison =
        new UsersComparison.FirstComparison(new CompletableFuture<>(), new CompletableFuture<>());
    return UsersComparison.startTask(users, exchange, membership, firstComparison);
  }

  public boolean requiresPassword() {
    return users.requiresPassword();
  }

  /**
   * Binds a client to the current account of {@code userName}. Call it before authentication. After
   * a start it waits for the live peers, whose users files may have removed that user.
   */
  public Client createClient(String userName, String protocol, String address) {
    awaitComparison(
        firstComparison.liveNodes(),
        COMPARISON_TIMEOUT_SECONDS,
        "this node has not yet compared its users file with those of the other nodes");
    return new Client(
        userName,
        protocol,
        address,
        users.findAccount(userName).map(account -> account.user().accountId()).orElse(""));
  }

  /**
   * Call it before checking the grants of a query that reads a source. Otherwise a node that starts
   * without its peers would accept the query with revoked grants, and run it once it reaches them.
   */
  public void awaitClusterComparison() {
    awaitComparison(
        firstComparison.cluster(),
        QUORUM_TIMEOUT_SECONDS,
        "this node has had no quorum since its start, so its users file may be outdated");
  }

  private static void awaitComparison(
      CompletableFuture<Void> comparison, int timeoutSeconds, String timeoutMessage) {
    try {
      Uninterruptibles.getUninterruptibly(comparison, timeoutSeconds, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException failure) {
      throw new QueryException(QueryError.of(SqlState.CANNOT_CONNECT_NOW, timeoutMessage), failure);
    }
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
    auditLog.recordFailedLogin(client);
    return new QueryException(
        SqlState.INVALID_PASSWORD,
        "password authentication failed for user \"%s\"".formatted(client.userName()));
  }

  public void recordLogin(Client client) {
    recordEvent("login", client, Map.of("admin", Boolean.toString(getUser(client).isAdmin())));
  }

  /** Returns the client's current rights, or throws SQLSTATE 28000 if its user has been removed. */
  public User getUser(Client client) {
    User user = users.getUser(client.userName());
    if (client.accountId() != null && !client.accountId().equals(user.accountId())) {
      throw new QueryException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "user \"%s\" was removed after this login".formatted(client.userName()));
    }
    return user;
  }

  /** Returns the user's current rights; empty for an unknown user. Throws 57P03 like a login. */
  public Optional<User> findUser(String name) {
    return users.requiresPassword()
        // The node's own statements have no user, and run whatever the users file holds.
        ? Optional.of(name)
            .filter(_ -> !name.isEmpty())
            .flatMap(users::findAccount)
            .map(Account::user)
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
    recordEvent(
        "permission_denied", client, Map.of("table", tableName, "sql", AuditLog.truncateText(sql)));
    return new QueryException(
        SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for table " + tableName);
  }

  /**
   * Call this before the action. Throws 57P03 if the event cannot be written, and 53000 if the user
   * writes too much.
   */
  public void recordEvent(String event, Client client, Map<String, String> details) {
    auditLog.recordEvent(event, client, details);
  }

  /** Returns why no request is accepted, except for a full disk, which has its own check. */
  public Optional<String> findProblem() {
    return Optional.of("this node cannot write its audit log")
        .filter(_ -> auditLog.hasWriteFailed() && !auditLog.canOpenFile())
        .or(users::findProblem);
  }
}
