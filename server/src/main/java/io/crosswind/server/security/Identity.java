package io.crosswind.server.security;

import java.util.List;

/** A user whom LDAP or an OIDC token has identified. */
public interface Identity {
  String userName();

  /**
   * Returns the user's groups at the provider. Throws SQLSTATE 28000 if the login has ended, and
   * 57P03 if the provider has been unable to confirm it for too long.
   */
  List<String> getGroups();

  /** An identity that does not expire, such as that of an accepted query. */
  record Fixed(String userName, List<String> groups) implements Identity {
    @Override
    public List<String> getGroups() {
      return groups;
    }
  }
}
