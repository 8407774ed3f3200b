package io.crosswind.server.admission;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import io.crosswind.planner.cost.Backlog;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/** The unfinished queries and demands of each user at this coordinator. */
final class UserLedger {
  private final Map<String, Integer> queryCountsByUser = new HashMap<>();
  private final Map<Resource, Multimap<String, Demand>> demands = new HashMap<>();
  private int queryCount;

  /** The running queries whose age measures the wait, oldest first. */
  private final Map<Reservation, Long> startNanosByTimedQuery = new LinkedHashMap<>();

  private final LongSupplier nanoClock;

  private int runningQueryCount;

  /** The demands at one resource, as one user competes with them. */
  record Usage(Backlog ownBacklog, Backlog totalBacklog, int otherUserCount) {}

  UserLedger(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized void addQueries(String user, int count) {
    queryCount += count;
    queryCountsByUser.merge(user, count, (old, added) -> old + added == 0 ? null : old + added);
  }

  synchronized void addDemand(String user, Demand demand) {
    demands.computeIfAbsent(demand.resource(), _ -> ArrayListMultimap.create()).put(user, demand);
  }

  synchronized void removeDemand(String user, Demand demand) {
    demands.computeIfPresent(
        demand.resource(),
        (_, byUser) -> {
          byUser.remove(user, demand);
          return byUser.isEmpty() ? null : byUser;
        });
  }

  synchronized void addRunningQuery(Reservation query, boolean isTimed) {
    runningQueryCount++;
    if (isTimed) {
      startNanosByTimedQuery.put(query, nanoClock.getAsLong());
    }
  }

  synchronized void removeRunningQuery(Reservation query) {
    runningQueryCount--;
    startNanosByTimedQuery.remove(query);
  }

  /** Returns the median age of the timed queries, or 0 if fewer than {@code minQueryCount} run. */
  synchronized double getMedianAgeSeconds(int minQueryCount) {
    int count = startNanosByTimedQuery.size();
    return count < minQueryCount
        ? 0
        : (double)
                (nanoClock.getAsLong()
                    - Objects.requireNonNull(
                        Iterables.get(startNanosByTimedQuery.values(), count / 2)))
            / 1e9;
  }

  /** Returns the number of queries that have an unfinished stage. */
  synchronized int getRunningQueryCount() {
    return runningQueryCount;
  }

  synchronized int getUserCount() {
    return queryCountsByUser.size();
  }

  synchronized int getQueryCount() {
    return queryCount;
  }

  synchronized int getQueryCount(String user) {
    return queryCountsByUser.getOrDefault(user, 0);
  }

  /** {@code secondsPerUnit} converts the resource's amounts to seconds. */
  synchronized Usage getUsage(String user, Resource resource, double secondsPerUnit) {
    Multimap<String, Demand> byUser = demands.get(resource);
    if (byUser == null) {
      return new Usage(Backlog.EMPTY, Backlog.EMPTY, 0);
    }
    return new Usage(
        toBacklog(byUser.get(user), secondsPerUnit),
        toBacklog(byUser.values(), secondsPerUnit),
        byUser.keySet().size() - (byUser.containsKey(user) ? 1 : 0));
  }

  private static Backlog toBacklog(Collection<Demand> demands, double secondsPerUnit) {
    return Backlog.mergeGroups(
        demands.stream()
            .map(demand -> new Backlog.Group(1, demand.amount() * secondsPerUnit))
            .toList());
  }
}
