package io.crosswind.server.admission;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import io.crosswind.planner.cost.Backlog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/** The unfinished queries and demands of each user at this coordinator. */
final class UserUsageTracker {
  private static final double MIN_REPORTED_LINK_SECONDS = 0.5;

  private final Map<String, Integer> queryCountsByUser = new HashMap<>();
  private final Map<Resource, Multimap<String, Demand>> demands = new HashMap<>();
  private final IdentityHashMap<Demand, Long> startNanosByDemand = new IdentityHashMap<>();
  private int queryCount;

  /** The running queries whose age measures the wait, oldest first. */
  private final Map<Reservation, Long> startNanosByTimedQuery = new LinkedHashMap<>();

  private final LongSupplier nanoClock;

  private int runningQueryCount;

  /** The demands at one resource, as one user competes with them. */
  record Usage(Backlog ownBacklog, Backlog totalBacklog, int otherUserCount) {}

  UserUsageTracker(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized void addQueries(String user, int count) {
    queryCount += count;
    queryCountsByUser.merge(user, count, (old, added) -> old + added == 0 ? null : old + added);
  }

  synchronized void addDemand(String user, Demand demand) {
    startNanosByDemand.put(demand, nanoClock.getAsLong());
    demands.computeIfAbsent(demand.resource(), _ -> ArrayListMultimap.create()).put(user, demand);
  }

  synchronized void removeDemand(String user, Demand demand) {
    startNanosByDemand.remove(demand);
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

  /** Returns the ages of the stages' demands of up to {@code maxIdleSeconds}, oldest first. */
  synchronized List<Double> listAgeSeconds(Resource resource, double maxIdleSeconds) {
    long nowNanos = nanoClock.getAsLong();
    List<Double> ages = new ArrayList<>();
    startNanosByDemand.forEach((demand, startNanos) -> {
      if (demand.stageId() != Demand.RESULT_ID
          && demand.computeIdleSeconds() <= maxIdleSeconds
          && demand.resource().equals(resource)) {
        ages.add((double) (nowNanos - startNanos) / 1e9);
      }
    });
    ages.sort(Comparator.reverseOrder());
    return ages;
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

  /** Returns the links whose transfers take long enough to matter to other coordinators. */
  synchronized LinkBacklogs.Report createLinkReport() {
    List<LinkBacklogs.Entry> entries = new ArrayList<>();
    demands.forEach((resource, byUser) -> {
      if (resource instanceof Resource.LinkResource link) {
        double byteCount = 0;
        double seconds = 0;
        for (Demand transfer : byUser.values()) {
          byteCount += transfer.amount();
          seconds += transfer.computeIdleSeconds();
        }
        if (seconds >= MIN_REPORTED_LINK_SECONDS) {
          entries.add(new LinkBacklogs.Entry(link, byUser.size(), byteCount / byUser.size()));
        }
      }
    });
    return new LinkBacklogs.Report(entries);
  }

  private static Backlog toBacklog(Collection<Demand> demands, double secondsPerUnit) {
    return Backlog.mergeGroups(
        demands.stream()
            .map(demand -> new Backlog.Group(1, demand.amount() * secondsPerUnit))
            .toList());
  }
}
