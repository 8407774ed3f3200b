package io.crosswind.server.admission;

import io.crosswind.planner.cost.Backlog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The work that queries have charged to one resource, and the rate at which it drains. Not
 * thread-safe.
 */
final class WorkQueue {
  /** Started queries ask for this multiple of the capacity, so that their phases overlap. */
  private static final double TARGET_UTILIZATION = 2;

  /** Covers the round trips of a query, in which it uses no resource. */
  private static final double MIN_LATENCY_SECONDS = 0.5;

  /** The drain rate is averaged over this time with a queue, and soon forgotten without. */
  private static final double MEMORY_SECONDS = 10;

  private static final double IDLE_MEMORY_SECONDS = 2;

  /** Queries that are blocked elsewhere, as by a lock, finish nothing at a healthy resource. */
  private static final double MIN_RATE_FRACTION = 1.0 / 16;

  /** After a few times this long with a queue, the work in flight no longer biases the rate. */
  private static final double CONVERGENCE_SECONDS = 4;

  /** Fewer queries that overrun may just have bad plans. */
  static final int MIN_COMPETING_COUNT = 4;

  /** Less work delays no query of another coordinator. */
  private static final double MIN_REPORTED_SECONDS = 0.25;

  /** The charges of one user's queries that are being planned. */
  private record PlanningSum(int queryCount, double amount) {}

  private final boolean isNode;
  private final Map<String, PlanningSum> planningSumsByUser = new HashMap<>();
  private final Map<Ticket, Double> startedAmounts = new HashMap<>();
  private List<QueueReport.Entry> remoteEntries = List.of();

  /** The model's rate, as of the last query. */
  private double modelRate = 1;

  /** Whether a query waits, or the started ones have left no capacity. */
  private boolean isSaturated;

  private long updateNanos;

  /** The time for which the resource was saturated, weighted by this coordinator's share. */
  private double busySeconds;

  private double finishedAmount;

  /** The started work when the resource was last saturated. */
  private double inFlightAmount;

  WorkQueue(boolean isNode) {
    this.isNode = isNode;
  }

  void setModelRate(double unitsPerSecond) {
    modelRate = unitsPerSecond;
  }

  void setRemoteEntries(List<QueueReport.Entry> entries) {
    remoteEntries = entries;
  }

  /** Adds {@code queryCount} queries of {@code amount} each; a negative count removes them. */
  void addPlanningQueries(String user, int queryCount, double amount) {
    planningSumsByUser.merge(
        user,
        new PlanningSum(queryCount, queryCount * amount),
        (old, added) ->
            old.queryCount() + queryCount == 0
                ? null
                : new PlanningSum(old.queryCount() + queryCount, old.amount() + added.amount()));
  }

  /** If {@code isProgress}, a decrease counts as finished work. */
  void setStartedAmount(Ticket ticket, double amount, boolean isProgress) {
    double oldAmount = startedAmounts.getOrDefault(ticket, 0.0);
    setAmount(startedAmounts, ticket, amount);
    if (isProgress && isSaturated) {
      finishedAmount += Math.max(0, oldAmount - amount);
    }
  }

  /** Accounts for the time since the last call, and notes whether a query waits from now on. */
  void advanceClock(long nowNanos, boolean hasWaitingQuery) {
    double seconds = (double) (nowNanos - updateNanos) / 1e9;
    double factor =
        Math.exp(-Math.abs(seconds) / (isSaturated ? MEMORY_SECONDS : IDLE_MEMORY_SECONDS));
    busySeconds *= factor;
    finishedAmount *= factor;
    if (isSaturated) {
      double utilization = sumUtilization(Double.POSITIVE_INFINITY);
      busySeconds += seconds * utilization / (utilization + sumRemoteUtilization() + 1e-9);
      inFlightAmount =
          Math.min(
              sumStartedAmount(Double.POSITIVE_INFINITY),
              computeUtilizationLimit() * MIN_LATENCY_SECONDS * modelRate);
    }
    updateNanos = nowNanos;
    isSaturated =
        hasWaitingQuery || sumUtilization(Double.POSITIVE_INFINITY) >= computeUtilizationLimit();
  }

  boolean isSaturatedByMany() {
    return isSaturated && startedAmounts.size() >= MIN_COMPETING_COUNT;
  }

  /**
   * Returns the model's rate, unless the measurement contradicts it. The work done differs from the
   * work finished by at most the work in flight.
   */
  double estimateRate() {
    if (busySeconds < 1e-3 || inFlightAmount <= 0) {
      return modelRate;
    }
    double tolerance = inFlightAmount * Math.exp(-busySeconds / CONVERGENCE_SECONDS);
    return Math.clamp(
        modelRate,
        (finishedAmount - tolerance) / busySeconds,
        Math.max(MIN_RATE_FRACTION * modelRate, (finishedAmount + tolerance) / busySeconds));
  }

  /** Returns whether a query may start now. Larger queries hold it up only as its equals would. */
  boolean hasCapacity(double amount, double latencySeconds) {
    return sumUtilization(computeUtilization(amount / estimateCapacity(), latencySeconds))
        < computeUtilizationLimit();
  }

  /** Returns the time in which all coordinators start {@code aheadAmount} of this one's work. */
  double predictQueueSeconds(double aheadAmount) {
    double totalAmount = aheadAmount;
    for (QueueReport.Entry entry : remoteEntries) {
      totalAmount += Math.min(aheadAmount, entry.waitingAmount());
    }
    return totalAmount / estimateRate();
  }

  /** Returns the delay from sharing the resource with the started queries of all coordinators. */
  double predictSharingSeconds(double amount) {
    double totalAmount = sumStartedAmount(amount);
    for (QueueReport.Entry entry : remoteEntries) {
      totalAmount += Math.min(entry.startedAmount(), entry.startedCount() * amount);
    }
    return totalAmount / estimateRate();
  }

  /** Returns the work that is planned before a new query of {@code user}. Users take turns. */
  double sumPlanningAmount(String user, double amount) {
    PlanningSum own = planningSumsByUser.getOrDefault(user, new PlanningSum(0, 0));
    double turnAmount = Math.min(own.amount(), own.queryCount() * amount) + amount;
    double totalAmount = 0;
    for (PlanningSum sum : planningSumsByUser.values()) {
      totalAmount += Math.min(turnAmount, Math.min(sum.amount(), sum.queryCount() * amount));
    }
    return totalAmount;
  }

  UserShare getUserShare(String user) {
    List<Backlog.Group> groups = new ArrayList<>();
    Set<String> otherUsers = new HashSet<>();
    startedAmounts.forEach((ticket, amount) -> {
      if (ticket.user.equals(user)) {
        groups.add(new Backlog.Group(1, amount));
      } else {
        otherUsers.add(ticket.user);
      }
    });
    return new UserShare(Backlog.mergeGroups(groups), otherUsers.size());
  }

  /** The started work at this resource, as one user competes with it. */
  record UserShare(Backlog ownBacklog, int otherUserCount) {}

  Optional<QueueReport.Entry> createReportEntry(Resource resource, double queuedAmount) {
    // A server's gateway publishes the started work.
    double startedAmount = resource.isServer() ? 0 : sumStartedAmount(Double.POSITIVE_INFINITY);
    double waitingAmount =
        queuedAmount + planningSumsByUser.values().stream().mapToDouble(PlanningSum::amount).sum();
    return startedAmount + waitingAmount < MIN_REPORTED_SECONDS * estimateRate()
        ? Optional.empty()
        : Optional.of(
            new QueueReport.Entry(
                resource,
                startedAmounts.size(),
                (float) startedAmount,
                (float) sumUtilization(Double.POSITIVE_INFINITY),
                (float) waitingAmount));
  }

  /** A coordinator gets an equal share, or what the others leave. */
  private double computeUtilizationLimit() {
    return Math.max(
        TARGET_UTILIZATION / (1 + remoteEntries.size()),
        TARGET_UTILIZATION - sumRemoteUtilization());
  }

  /** A low measured rate does not count, because the queries may be blocked at other resources. */
  private double estimateCapacity() {
    return Math.max(modelRate, estimateRate());
  }

  private static double computeUtilization(double seconds, double latencySeconds) {
    return Math.min(1, seconds / Math.max(MIN_LATENCY_SECONDS, latencySeconds));
  }

  /** Returns {@link Ticket#overrunFactor} for a query that has run for {@code seconds}. */
  static double computeOverrunFactor(double seconds, double latencySeconds) {
    return Math.max(
        1, seconds / (TARGET_UTILIZATION * Math.max(MIN_LATENCY_SECONDS, latencySeconds)));
  }

  /** A query that overruns holds more capacity, so that later ones cannot keep starving it. */
  private double sumUtilization(double maxUtilization) {
    double capacity = estimateCapacity();
    double sum = 0;
    for (Map.Entry<Ticket, Double> entry : startedAmounts.entrySet()) {
      Ticket ticket = entry.getKey();
      if (!ticket.isReader && isActive(ticket)) {
        double utilization =
            computeUtilization(entry.getValue() / capacity, ticket.demand.latencySeconds());
        sum += ticket.overrunFactor * Math.min(maxUtilization, utilization);
      }
    }
    return sum;
  }

  private double sumRemoteUtilization() {
    return remoteEntries.stream().mapToDouble(QueueReport.Entry::utilization).sum();
  }

  private double sumStartedAmount(double maxAmount) {
    return startedAmounts.entrySet().stream()
        .filter(entry -> isActive(entry.getKey()))
        .mapToDouble(entry -> Math.min(entry.getValue(), maxAmount))
        .sum();
  }

  private boolean isActive(Ticket ticket) {
    return !isNode || !ticket.isIdleAtNodes || ticket.isReader;
  }

  private static void setAmount(Map<Ticket, Double> amounts, Ticket ticket, double amount) {
    if (amount > 0) {
      amounts.put(ticket, amount);
    } else {
      amounts.remove(ticket);
    }
  }
}
