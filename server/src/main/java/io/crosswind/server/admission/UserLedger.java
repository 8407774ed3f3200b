package io.crosswind.server.admission;

import java.util.HashMap;
import java.util.Map;

/** The unfinished queries and work of each user at this coordinator. */
final class UserLedger {
  private final Map<String, Account> accounts = new HashMap<>();
  private int queryCount;

  /** One user's entry. It exists while the user has an unfinished query. */
  final class Account {
    private final String user;
    private final Map<String, Double> idleSecondsBySite = new HashMap<>();
    private int userQueryCount;

    private Account(String user) {
      this.user = user;
    }

    void addWork(String site, double idleSeconds) {
      synchronized (UserLedger.this) {
        idleSecondsBySite.merge(site, idleSeconds, Double::sum);
      }
    }

    void closeQuery() {
      synchronized (UserLedger.this) {
        queryCount--;
        if (--userQueryCount == 0) {
          accounts.remove(user);
        }
      }
    }
  }

  synchronized Account openQuery(String user) {
    Account account = accounts.computeIfAbsent(user, Account::new);
    account.userQueryCount++;
    queryCount++;
    return account;
  }

  synchronized int getQueryCount() {
    return queryCount;
  }

  synchronized int getQueryCount(String user) {
    Account account = accounts.get(user);
    return account == null ? 0 : account.userQueryCount;
  }

  /** Returns the user's fraction of the work that this coordinator has at {@code site}. */
  synchronized double computeWorkShare(String user, String site) {
    Account account = accounts.get(user);
    double userSeconds = account == null ? 0 : account.idleSecondsBySite.getOrDefault(site, 0.0);
    if (userSeconds < 1e-6) {
      return 0;
    }
    double totalSeconds = 0;
    for (Account other : accounts.values()) {
      totalSeconds += other.idleSecondsBySite.getOrDefault(site, 0.0);
    }
    return Math.min(1, userSeconds / totalSeconds);
  }
}
