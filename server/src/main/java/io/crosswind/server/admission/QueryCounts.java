package io.crosswind.server.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;

/** The numbers of this coordinator's unfinished queries. Thread-safe. */
final class QueryCounts {
  private final Multiset<String> users = HashMultiset.create();
  private int runningQueryCount;

  synchronized void addQuery(String user) {
    users.add(user);
  }

  synchronized void removeQuery(String user) {
    users.remove(user);
  }

  synchronized void addRunningQueries(int countChange) {
    runningQueryCount += countChange;
  }

  /** Returns the number of queries that have started and have an unfinished stage. */
  synchronized int getRunningQueryCount() {
    return runningQueryCount;
  }

  synchronized int getUserCount() {
    return users.elementSet().size();
  }

  synchronized int getQueryCount() {
    return users.size();
  }

  synchronized int getQueryCount(String user) {
    return users.count(user);
  }
}
