package io.crosswind.server.sql.session;

import io.crosswind.server.security.AccessControl;
import io.crosswind.server.security.Client;
import io.crosswind.server.sql.parameter.SessionParameters;

/**
 * Decides as whom a session acts. The role is a parameter, so it follows SET LOCAL and ROLLBACK,
 * and it is checked again at each use.
 *
 * @param login the client that has logged in
 */
record SessionRole(AccessControl accessControl, Client login) {
  static final String PARAMETER = SessionParameters.ROLE;
  private static final String NONE = SessionParameters.NO_ROLE;

  /** Returns whether this class validates the parameter {@code name}, which is otherwise fixed. */
  boolean handlesParameter(String name) {
    return name.equals(PARAMETER) && accessControl.hasServiceAccounts();
  }

  /** Returns {@code role}, or throws the reason that the session may not assume it. */
  String checkRole(String role) {
    var _ = resolveClient(role);
    return role;
  }

  Client resolveClient(SessionParameters parameters) {
    return resolveClient(parameters.values().getOrDefault(PARAMETER, NONE));
  }

  private Client resolveClient(String role) {
    return role.equals(NONE) ? login : accessControl.assumeRole(login, role);
  }
}
