package io.crosswind.server.security;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The contents of the users file: accounts and the grants of groups, by name and in the file's
 * order.
 *
 * @param removalCounts how often each user name has been removed
 * @param previousNames the users when a command last wrote the file; reveals entries deleted by
 *     hand
 * @param hasUncountedRemovals whether a release without {@code removalCounts} wrote the file
 */
public record Accounts(
    Map<String, Account> users,
    Map<String, List<Grant>> groups,
    Map<String, Integer> removalCounts,
    Set<String> previousNames,
    boolean hasUncountedRemovals) {
  static Accounts createEmpty() {
    return new Accounts(
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new LinkedHashSet<>(),
        false);
  }

  static Map<String, List<Grant>> resolveGroups(
      Map<String, List<Grant>> groups, Set<String> sourceNames) {
    return ImmutableMap.copyOf(
        Maps.transformValues(
            groups,
            grants -> grants.stream().map(grant -> grant.resolveSchema(sourceNames)).toList()));
  }

  /** Returns the accounts, each with its groups' grants added to its own. */
  Map<String, Account> resolveGrants(Set<String> sourceNames) {
    return ImmutableMap.copyOf(
        Maps.transformValues(
            users,
            account -> {
              User user = account.user();
              Set<Grant> grants = new LinkedHashSet<>(user.grants());
              user.groups().forEach(group -> grants.addAll(groups.getOrDefault(group, List.of())));
              return new Account(
                  new User(
                      user.name(),
                      user.isAdmin(),
                      grants.stream().map(grant -> grant.resolveSchema(sourceNames)).toList(),
                      user.groups(),
                      Objects.toString(removalCounts.get(user.name()), "")),
                  account.verifier());
            }));
  }
}
