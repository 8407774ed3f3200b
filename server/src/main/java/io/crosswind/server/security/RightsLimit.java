package io.crosswind.server.security;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a users file that this node cannot load still allows.
 *
 * @param groups the grants of each group, which limit the users of an identity provider
 */
record RightsLimit(List<AccountLimit> accounts, Map<String, List<Grant>> groups) {
  /** Returns those of {@code loadedGroups} that this file has too, with the common grants. */
  Map<String, List<Grant>> limitGroups(Map<String, List<Grant>> loadedGroups) {
    Map<String, List<Grant>> limitedGroups = new HashMap<>();
    loadedGroups.forEach((name, grants) -> {
      List<Grant> allowedGrants = groups.get(name);
      if (allowedGrants != null) {
        limitedGroups.put(name, Grant.intersectGrants(grants, allowedGrants));
      }
    });
    return limitedGroups;
  }
}
