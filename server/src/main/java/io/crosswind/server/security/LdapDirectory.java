package io.crosswind.server.security;

import com.google.common.base.Throwables;
import com.unboundid.ldap.sdk.BindResult;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.SimpleBindRequest;
import com.unboundid.ldap.sdk.controls.PasswordExpiredControl;
import com.unboundid.ldap.sdk.experimental.DraftBeheraLDAPPasswordPolicy10RequestControl;
import com.unboundid.ldap.sdk.experimental.DraftBeheraLDAPPasswordPolicy10ResponseControl;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.config.ConfigException;
import io.crosswind.server.config.LdapConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLSocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads users and their groups from an LDAP server, on a new TLS connection for each call. */
final class LdapDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(LdapDirectory.class);
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int MAX_GROUP_COUNT = 5_000;

  /** What servers answer to the bind of an unknown, locked or disabled user. */
  private static final Set<ResultCode> REJECTION_CODES =
      Set.of(
          ResultCode.INVALID_CREDENTIALS,
          ResultCode.INVALID_DN_SYNTAX,
          ResultCode.NO_SUCH_OBJECT,
          ResultCode.INAPPROPRIATE_AUTHENTICATION,
          ResultCode.CONSTRAINT_VIOLATION,
          ResultCode.UNWILLING_TO_PERFORM);

  private final LdapConfig config;
  private final SSLSocketFactory socketFactory;

  LdapDirectory(LdapConfig config) {
    this.config = config;
    socketFactory =
        new LdapSocketFactory(
            TrustedAuthorities.createSocketFactory(config.authorityFile()), TIMEOUT_MILLIS);
  }

  /** Returns empty if the directory rejects the password. Throws 57P03 if it is unavailable. */
  Optional<Identity.Fixed> bindUser(String userName, String password) {
    // A bind without a password is anonymous, and may succeed (RFC 4513, section 5.1.2).
    if (password.isEmpty()) {
      return Optional.empty();
    }
    DN userDn = config.createUserDn(userName);
    try (LDAPConnection connection = openConnection()) {
      return tryBind(connection, userDn, password)
          ? readUser(connection, userDn)
          : Optional.empty();
    } catch (LDAPException | ConfigException failure) {
      throw createOutageError(failure);
    }
  }

  /** Returns empty if there is no such user. Throws 57P03 if the directory is unavailable. */
  Optional<Identity.Fixed> findUser(String userName) {
    try (LDAPConnection connection = openConnection()) {
      return readUser(connection, config.createUserDn(userName));
    } catch (LDAPException | ConfigException failure) {
      throw createOutageError(failure);
    }
  }

  /** Returns why a TLS connection, or the search account's bind and search, fails. */
  Optional<String> findProblem() {
    try (LDAPConnection connection = openConnection()) {
      if (bindSearchAccount(connection)) {
        var _ = listGroups(connection, config.userDnPattern());
      }
      return Optional.empty();
    } catch (LDAPException | ConfigException failure) {
      return Optional.of(describeFailure(failure));
    }
  }

  private LDAPConnection openConnection() throws LDAPException {
    var options = new LDAPConnectionOptions();
    options.setConnectTimeoutMillis(TIMEOUT_MILLIS);
    options.setResponseTimeoutMillis(TIMEOUT_MILLIS);
    options.setUseSynchronousMode(true);
    options.setSSLSocketVerifier(new HostNameSSLSocketVerifier(/* allowWildcards= */ true));
    String host = config.url().getHost();
    int port = config.url().getPort();
    if (config.url().getScheme().equals("ldaps")) {
      return new LDAPConnection(socketFactory, options, host, port);
    }
    var connection = new LDAPConnection(options, host, port);
    try {
      // This throws unless the connection is now encrypted.
      var _ = connection.processExtendedOperation(new StartTLSExtendedRequest(socketFactory));
      return connection;
    } catch (LDAPException failure) {
      connection.close();
      throw failure;
    }
  }

  /** A password that must be changed first permits a bind, but nothing else. */
  private static boolean tryBind(LDAPConnection connection, DN userDn, String password)
      throws LDAPException {
    try {
      BindResult result =
          connection.bind(
              new SimpleBindRequest(
                  userDn, password, new DraftBeheraLDAPPasswordPolicy10RequestControl()));
      var policy = DraftBeheraLDAPPasswordPolicy10ResponseControl.get(result);
      return (policy == null || policy.getErrorType() == null)
          && PasswordExpiredControl.get(result) == null;
    } catch (LDAPException failure) {
      if (REJECTION_CODES.contains(failure.getResultCode())) {
        return false;
      }
      throw failure;
    }
  }

  /** Returns false if there is no search account. */
  private boolean bindSearchAccount(LDAPConnection connection) throws LDAPException {
    LdapConfig.SearchAccount account = config.searchAccount();
    if (account != null) {
      var _ = connection.bind(account.dn().toString(), account.readPassword());
    }
    return account != null;
  }

  /** Returns the stored spelling of the name, because a DN matches without regard to case. */
  private Optional<Identity.Fixed> readUser(LDAPConnection connection, DN userDn)
      throws LDAPException {
    var _ = bindSearchAccount(connection);
    Entry entry = connection.getEntry(userDn.toString(), SearchRequest.NO_ATTRIBUTES);
    if (entry == null) {
      LOGGER.warn("The LDAP entry {} does not exist, or may not be read", userDn);
      return Optional.empty();
    }
    return Optional.of(
        new Identity.Fixed(
            entry.getRDN().getAttributeValues()[0], listGroups(connection, entry.getParsedDN())));
  }

  /**
   * A server truncates each search at its size limit, which in OpenLDAP also bounds a paged search.
   * So each further search excludes the names that are known.
   */
  private List<String> listGroups(LDAPConnection connection, DN userDn) throws LDAPException {
    Set<String> names = new LinkedHashSet<>();
    while (true) {
      List<Filter> filters = new ArrayList<>();
      filters.add(Filter.createEqualityFilter("member", userDn.toString()));
      names.forEach(
          name -> filters.add(Filter.createNOTFilter(Filter.createEqualityFilter("cn", name))));
      try {
        SearchResult result =
            connection.search(
                config.groupBaseDn().toString(),
                SearchScope.SUB,
                Filter.createANDFilter(filters),
                "cn");
        names.addAll(listNames(result));
        return List.copyOf(names);
      } catch (LDAPSearchException failure) {
        if (!failure.getResultCode().equals(ResultCode.SIZE_LIMIT_EXCEEDED)
            || !names.addAll(listNames(failure.getSearchResult()))
            || names.size() > MAX_GROUP_COUNT) {
          throw failure;
        }
      }
    }
  }

  private static List<String> listNames(SearchResult groups) {
    return groups.getSearchEntries().stream()
        .filter(group -> group.hasAttribute("cn"))
        .flatMap(group -> Arrays.stream(group.getAttributeValues("cn")))
        .toList();
  }

  private String describeFailure(Exception failure) {
    String cause = Throwables.getRootCause(failure).getMessage();
    return "security.ldap: %s: %s"
        .formatted(
            config.url(),
            failure instanceof LDAPException error
                    && error.getResultCode().equals(ResultCode.NO_SUCH_OBJECT)
                ? "group_base_dn %s does not exist, or may not be searched"
                    .formatted(config.groupBaseDn())
                : cause);
  }

  private QueryException createOutageError(Exception failure) {
    LOGGER.warn("{}", describeFailure(failure));
    return new QueryException(
        QueryError.of(
            SqlState.CANNOT_CONNECT_NOW,
            "the LDAP directory is unavailable; the node's log has the cause"),
        failure);
  }
}
