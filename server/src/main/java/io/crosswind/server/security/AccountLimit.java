package io.crosswind.server.security;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a users file that this node cannot load, because it is invalid or on another node. It
 * can revoke rights but not grant any.
 *
 * @param verifierDigest null if the entry has no valid verifier
 */
record AccountLimit(User user, @Nullable String verifierDigest) {
  static AccountLimit fromAccount(Account account) {
    return new AccountLimit(account.user(), computeDigest(account.verifier().formatText()));
  }

  static String computeDigest(String text) {
    return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
  }

  /**
   * Returns the accounts that have a limit with the same identity and password, within its rights.
   */
  static Map<String, Account> applyLimits(
      Map<String, Account> accounts, List<AccountLimit> limits) {
    Map<String, Account> limitedAccounts = new HashMap<>();
    for (AccountLimit limit : limits) {
      String name = limit.user.name();
      Account account = limitedAccounts.getOrDefault(name, accounts.get(name));
      if (account != null
          && account.user().accountId().equals(limit.user.accountId())
          && (limit.verifierDigest == null
              || limit.verifierDigest.equals(fromAccount(account).verifierDigest))) {
        limitedAccounts.put(
            name, new Account(account.user().intersectRights(limit.user), account.verifier()));
      }
    }
    return limitedAccounts;
  }
}
