package io.crosswind.server.security;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.cluster.membership.Membership;
import io.crosswind.server.concurrent.PeriodicTask;
import io.crosswind.server.config.SecurityConfig;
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

/** Decides what a client may do, and writes each decision to the audit log. */
public final class AccessControl {
  private static final int COMPARISON_TIMEOUT_SECONDS = 15;
  private static final int QUORUM_TIMEOUT_SECONDS = 5;

  private static final int MAX_DIRECTORY_USER_COUNT = 100_000;

  private final SecurityConfig config;
  private final IdentityProviders providers;
  private final LoginLimiter loginLimiter = new LoginLimiter(System::nanoTime);

  /** The groups at each directory user's last request, for {@link #findUser}. */
  private final Cache<String, List<String>> recentGroups =
      CacheBuilder.newBuilder().maximumSize(MAX_DIRECTORY_USER_COUNT).build();

  private final UserDirectory users;
  private final AuditLog auditLog;
  private volatile UsersComparison.FirstComparison firstComparison =
      new UsersComparison.FirstComparison(
          CompletableFuture.completedFuture(null), CompletableFuture.completedFuture(null));

  /** Throws ConfigException. */
  public AccessControl(
      SecurityConfig config, Path auditLogFile, Supplier<Set<String>> sourceNames) {
    this.config = config;
    providers = new IdentityProviders(config);
    users =
        new UserDirectory(
            config.usersFile(),
            sourceNames,
            auditLogFile.toAbsolutePath().getParent(),
            config.hasIdentityProvider());
    auditLog = new AuditLog(auditLogFile);
  }

  /** Throws the constructor's ConfigException for a file of {@code config}, and writes nothing. */
  public static void checkFiles(SecurityConfig config, Set<String> sourceNames) {
    var _ = new IdentityProviders(config);
    var _ = new UserDirectory(config.usersFile(), () -> sourceNames);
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
        users.findAccount(userName).map(account -> account.user().accountId()).orElse(""),
        null,
        null);
  }

  /**
   * Call it before checking the grants of a query that reads a source, or of a result. Otherwise a
   * node that starts without its peers would accept the query with revoked grants, and run it once
   * it reaches them.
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

  /** Returns whether an identity provider checks the client's password, and so needs its text. */
  public boolean needsCleartextPassword(Client client) {
    return config.hasIdentityProvider() && users.findAccount(client.userName()).isEmpty();
  }

  public ScramVerifier getVerifier(Client client) {
    return users.getVerifier(client.userName());
  }

  /** Returns the authenticated client. Throws like {@link #attemptLogin}. */
  public Client verifyPassword(Client client, String password) {
    if (!needsCleartextPassword(client)) {
      return attemptLogin(
          client,
          () -> Optional.of(client).filter(_ -> getVerifier(client).matchesPassword(password)));
    }
    boolean mayReuseLogin = client.protocol().equals("http");
    return attemptLogin(
        client,
        () ->
            providers
                .verifyPassword(client.userName(), password, mayReuseLogin)
                .map(identity -> bindIdentity(client, identity)));
  }

  /**
   * Returns the client that an OIDC token names. Failures are not limited: a signature cannot be
   * guessed, and all bearers at an address would share one limit.
   */
  public Client verifyToken(Client client, String token) {
    try {
      return bindIdentity(client, providers.verifyToken(token));
    } catch (QueryException failure) {
      auditLog.recordFailedLogin(client);
      throw failure;
    }
  }

  private Client bindIdentity(Client client, Identity identity) {
    Client identified = client.withIdentity(identity);
    var _ = getUser(identified);
    return identified;
  }

  /**
   * Returns the result of {@code verification}. If it is empty, records the failure and throws
   * SQLSTATE 28P01, the same as for an unknown user. Throws 53000 after too many failures.
   */
  public <T> T attemptLogin(Client client, Supplier<Optional<T>> verification) {
    loginLimiter.checkLimit(client);
    Optional<T> result;
    try {
      result = verification.get();
    } catch (QueryException failure) {
      auditLog.recordFailedLogin(client);
      throw failure;
    }
    loginLimiter.recordAttempt(client, result.isPresent());
    if (result.isEmpty()) {
      auditLog.recordFailedLogin(client);
      throw new QueryException(
          SqlState.INVALID_PASSWORD,
          "password authentication failed for user \"%s\"".formatted(client.userName()));
    }
    return result.get();
  }

  public boolean acceptsTokens() {
    return config.oidc() != null;
  }

  public boolean isServiceAccount(Client client) {
    return client.identity() == null && config.serviceAccounts().contains(client.userName());
  }

  public boolean hasServiceAccounts() {
    return !config.serviceAccounts().isEmpty();
  }

  /**
   * Returns {@code client} acting as the user {@code role}, who must not be an administrator.
   * Throws SQLSTATE 42501 unless it is a service account, and 22023 if there is no such user.
   */
  public Client assumeRole(Client client, String role) {
    if (role.equals(client.userName())) {
      return client;
    }
    var _ = getUser(client);
    Optional<User> localUser = users.findAccount(role).map(Account::user);
    if (!isServiceAccount(client) || localUser.filter(User::isAdmin).isPresent()) {
      throw new QueryException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to set role \"%s\": only security.service_accounts may, and not to an administrator"
              .formatted(role));
    }
    var viewer =
        new Client(
            role,
            client.protocol(),
            client.address(),
            localUser.map(User::accountId).orElse(null),
            null,
            client);
    return localUser.isPresent()
        ? viewer
        : bindIdentity(
            viewer,
            providers
                .findUser(role)
                .orElseThrow(() ->
                    new QueryException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "role \"%s\" does not exist".formatted(role))));
  }

  public void recordLogin(Client client) {
    recordEvent("login", client, Map.of("admin", Boolean.toString(getUser(client).isAdmin())));
  }

  /** Returns the client's current rights, or throws SQLSTATE 28000 if its user has been removed. */
  public User getUser(Client client) {
    Identity identity = client.identity();
    if (identity != null) {
      User user = users.createDirectoryUser(client.userName(), identity.getGroups());
      recentGroups.put(user.name(), user.groups());
      return user;
    }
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
            .or(() ->
                Optional.ofNullable(recentGroups.getIfPresent(name))
                    .map(groups -> users.createDirectoryUser(name, groups)))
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
    return denyRelation(
        client, table, sql, "permission denied for table " + table.schema() + "." + table.name());
  }

  /** Like {@link #denyTable}, with the error's {@code message}. */
  public QueryException denyRelation(
      Client client, TableName relation, String sql, String message) {
    String name = relation.schema() + "." + relation.name();
    recordEvent(
        "permission_denied", client, Map.of("table", name, "sql", AuditLog.truncateText(sql)));
    return new QueryException(SqlState.INSUFFICIENT_PRIVILEGE, message);
  }

  /** Like {@link #denyTable}, for a call of a function of {@code extension}. */
  public QueryException denyExtension(Client client, String extension, String sql) {
    recordEvent(
        "permission_denied",
        client,
        Map.of("extension", extension, "sql", AuditLog.truncateText(sql)));
    return new QueryException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied for extension %s: its functions need the grant %s.%1$s"
            .formatted(extension, Grant.EXTENSION_SCHEMA));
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
