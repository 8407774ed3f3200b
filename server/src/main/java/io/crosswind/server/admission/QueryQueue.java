package io.crosswind.server.admission;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.crosswind.planner.plan.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Decides when this coordinator's admitted queries start. A query waits until each node and link
 * that it needs has capacity, so later queries cannot slow down earlier ones without bound, and the
 * wait is known on arrival. Thread-safe. See journal/admission-start-queue.md.
 */
final class QueryQueue {
  /** A query overtakes those whose users had this many times as much unfinished work. */
  private static final double MIN_OVERTAKING_RATIO = 2;

  /**
   * The fraction of {@code max_queue_ms} for which a query may be overtaken, and for which it may
   * exceed twice a prediction.
   */
  private static final double TOLERANCE_FRACTION = 0.5;

  private static final double MAX_TOLERANCE_SECONDS = 5;

  /** An idle cursor keeps the charge for its rows for this long, under any {@code max_queue_ms}. */
  private static final double MAX_OVERRUN_SECONDS = 5;

  /** Only the overrun of a query that is predicted to take at most this long measures a wait. */
  private static final double MAX_SAMPLE_LATENCY_SECONDS = 3;

  /** A query that runs for this many times {@code max_queue_ms} is blocked or underestimated. */
  private static final double MAX_SAMPLE_AGE_FACTOR = 2;

  /**
   * The delay of a new query at one resource.
   *
   * @param queueSeconds the time until its start
   * @param sharingSeconds the delay from the queries that run beside it
   */
  record Delay(double queueSeconds, double sharingSeconds) {}

  private final LongSupplier nanoClock;
  private final DoubleSupplier maxQueueSeconds;
  private final Map<Resource, WorkQueue> queues = new HashMap<>();
  private final List<Ticket> waitingTickets = new ArrayList<>();

  /** The running queries. One whose charges have expired stays until it is too old to sample. */
  private final Set<Ticket> startedTickets = new HashSet<>();

  private final Multimap<String, Ticket> ticketsByUser = HashMultimap.create();

  /** The queues at which a query waits. */
  private Set<WorkQueue> blockedQueues = Set.of();

  private volatile boolean hasSaturatedNode;

  QueryQueue(LongSupplier nanoClock, DoubleSupplier maxQueueSeconds) {
    this.nanoClock = nanoClock;
    this.maxQueueSeconds = maxQueueSeconds;
  }

  /** {@code countsPlanning} selects the resources at which queries that are being planned count. */
  synchronized Map<Resource, Delay> predictDelays(
      String user, QueryDemand demand, Predicate<Resource> countsPlanning) {
    boolean isCheap = demand.isCheap();
    List<Ticket> ahead = isCheap ? List.of() : waitingTickets.subList(0, findIndex(user, demand));
    Map<Resource, Delay> delays = new HashMap<>();
    demand
        .charges()
        .forEach((resource, charge) -> {
          WorkQueue queue = getQueue(resource);
          queue.setModelRate(charge.unitsPerSecond());
          double aheadAmount =
              countsPlanning.test(resource) ? queue.sumPlanningAmount(user, charge.amount()) : 0;
          double ageSeconds = 0;
          for (Ticket ticket : ahead) {
            double amount = getAmount(ticket, resource);
            aheadAmount += resource.isServer() ? Math.min(amount, charge.amount()) : amount;
            if (amount > 0 && blockedQueues.contains(queue)) {
              ageSeconds =
                  Math.max(ageSeconds, (nanoClock.getAsLong() - ticket.arrivalNanos) / 1e9);
            }
          }
          if (resource.isServer()) {
            delays.put(resource, new Delay(queue.predictQueueSeconds(aheadAmount), 0));
            return;
          }
          // Without capacity, part of the started work ends before this query starts.
          double endingAmount =
              isCheap || queue.hasCapacity(charge.amount(), demand.latencySeconds())
                  ? 0
                  : charge.amount() / 2;
          double queueSeconds = queue.predictQueueSeconds(aheadAmount + endingAmount);
          double totalSeconds =
              queue.predictQueueSeconds(aheadAmount) + queue.predictSharingSeconds(charge.amount());
          delays.put(
              resource,
              new Delay(
                  queueSeconds, Math.max(0, Math.max(totalSeconds, ageSeconds) - queueSeconds)));
        });
    return delays;
  }

  /**
   * Returns the wait at {@code resource} that the started queries show, whatever was predicted:
   * twice their median overrun, because a running query is halfway through on average.
   */
  synchronized double measureWaitSeconds(Resource resource) {
    long nowNanos = nanoClock.getAsLong();
    double[] overrunSeconds =
        startedTickets.stream()
            .filter(ticket ->
                !ticket.isReader
                    && !ticket.isIdleAtNodes
                    && ticket.demand.latencySeconds() <= MAX_SAMPLE_LATENCY_SECONDS
                    && ticket.demand.isSignificantAt(resource)
                    && !isTooOldToSample(ticket, nowNanos))
            .mapToDouble(
                ticket -> (nowNanos - ticket.startNanos) / 1e9 - ticket.demand.latencySeconds())
            .sorted()
            .toArray();
    return overrunSeconds.length < WorkQueue.MIN_COMPETING_COUNT
        ? 0
        : 2 * Math.max(0, overrunSeconds[(overrunSeconds.length - 1) / 2]);
  }

  private boolean isTooOldToSample(Ticket ticket, long nowNanos) {
    return (nowNanos - ticket.startNanos) / 1e9
        > MAX_SAMPLE_AGE_FACTOR * maxQueueSeconds.getAsDouble();
  }

  synchronized WorkQueue.UserShare getUserShare(String user, Resource resource) {
    return getQueue(resource).getUserShare(user);
  }

  /** Charges the expected demand of a query while it is planned. */
  synchronized Ticket addPlanningQuery(String user, QueryDemand demand) {
    var ticket = new Ticket(user, demand, Ticket.State.PLANNING, nanoClock.getAsLong());
    demand
        .charges()
        .forEach(
            (resource, charge) -> getQueue(resource).addPlanningQueries(user, 1, charge.amount()));
    return ticket;
  }

  /** Queues a query, which starts whatever the load once its wait is overdue. */
  Ticket addWaitingQuery(String user, QueryDemand demand, double predictedSeconds) {
    var ticket = new Ticket(user, demand, Ticket.State.WAITING, nanoClock.getAsLong());
    changeQueue(() -> {
      ticket.seconds = estimateSeconds(demand);
      int index = findIndex(user, demand);
      for (Ticket other : waitingTickets.subList(index, waitingTickets.size())) {
        other.overtakenSeconds += isCompeting(other, demand) ? ticket.seconds : 0;
      }
      ticket.userSeconds = sumUserSeconds(user) + ticket.seconds;
      ticket.deadlineNanos = ticket.arrivalNanos + computeTimeoutNanos(predictedSeconds);
      ticketsByUser.put(user, ticket);
      waitingTickets.add(index, ticket);
    });
    return ticket;
  }

  /** Charges a query that does not wait. */
  synchronized Ticket addStartedQuery(String user, QueryDemand demand, boolean isReader) {
    var ticket = new Ticket(user, demand, Ticket.State.STARTED, nanoClock.getAsLong());
    ticket.isReader = isReader;
    ticket.seconds = estimateSeconds(demand);
    ticketsByUser.put(user, ticket);
    startTicket(ticket);
    ticket.start.complete(true);
    return ticket;
  }

  /** Replaces the demand of a started query. If {@code isProgress}, the difference has finished. */
  void updateDemand(Ticket ticket, QueryDemand demand, boolean isProgress) {
    changeQueue(() -> {
      if (ticket.state == Ticket.State.STARTED) {
        for (Resource resource :
            Sets.union(ticket.demand.charges().keySet(), demand.charges().keySet())) {
          QueryDemand.Charge charge = demand.charges().get(resource);
          getQueue(resource)
              .setStartedAmount(ticket, charge == null ? 0 : charge.amount(), isProgress);
        }
      }
      if (startedTickets.contains(ticket)) {
        ticket.demand =
            isProgress
                ? new QueryDemand(
                    demand.demands(), demand.charges(), ticket.demand.latencySeconds())
                : demand;
      }
    });
  }

  void removeQuery(Ticket ticket) {
    changeQueue(() -> {
      startedTickets.remove(ticket);
      endTicket(ticket, /* isProgress= */ true);
    });
  }

  /**
   * Returns whether the queries needed more than the cores of a node at the last poll. It takes no
   * lock, because each execution asks at each report, while it holds its own.
   */
  boolean hasSaturatedNode() {
    return hasSaturatedNode;
  }

  private boolean detectSaturatedNode() {
    return queues.entrySet().stream()
        .anyMatch(entry ->
            entry.getKey() instanceof Resource.SiteResource
                && (blockedQueues.contains(entry.getValue())
                    || entry.getValue().isSaturatedByMany()));
  }

  /**
   * Applies the other coordinators' entries and the deadlines, and returns this one's entries. Call
   * this periodically.
   *
   * @param isContended see {@link QueryDemand#hasContendedNode}
   */
  List<QueueReport.Entry> pollQueues(
      List<QueueReport.Entry> remoteEntries,
      Predicate<QueryDemand> isContended,
      Predicate<QueryDemand> isIdleAtNodes) {
    List<QueueReport.Entry> entries = new ArrayList<>();
    changeQueue(() -> {
      ListMultimap<Resource, QueueReport.Entry> entriesByResource =
          Multimaps.index(remoteEntries, QueueReport.Entry::resource);
      entriesByResource.keySet().forEach(this::getQueue);
      long nowNanos = nanoClock.getAsLong();
      startedTickets.removeIf(
          ticket -> ticket.state == Ticket.State.ENDED && isTooOldToSample(ticket, nowNanos));
      for (Ticket ticket : startedTickets) {
        // Without contention, a query that overruns is blocked elsewhere, as by a lock.
        ticket.isIdleAtNodes = isIdleAtNodes.test(ticket.demand);
        boolean isStarved = !ticket.isIdleAtNodes && isContended.test(ticket.demand);
        ticket.overrunFactor =
            isStarved
                ? WorkQueue.computeOverrunFactor(
                    (nowNanos - ticket.startNanos) / 1e9, ticket.demand.latencySeconds())
                : 1;
        if (nowNanos - ticket.deadlineNanos
            > (isStarved ? toNanos(2 * getToleranceSeconds()) : 0)) {
          endTicket(ticket, /* isProgress= */ false);
        }
      }
      queues.forEach((resource, queue) -> {
        queue.setRemoteEntries(entriesByResource.get(resource));
        double queuedAmount = 0;
        if (!resource.isServer()) {
          queue.advanceClock(nowNanos, blockedQueues.contains(queue));
          queuedAmount =
              waitingTickets.stream().mapToDouble(each -> getAmount(each, resource)).sum();
        }
        queue.createReportEntry(resource, queuedAmount).ifPresent(entries::add);
      });
      hasSaturatedNode = detectSaturatedNode();
    });
    return entries;
  }

  /**
   * Runs {@code change} under the monitor, and the actions of the queries that start without it.
   */
  private void changeQueue(Runnable change) {
    List<Ticket> started;
    synchronized (this) {
      change.run();
      started = startQueries();
    }
    started.forEach(ticket -> ticket.start.complete(true));
  }

  /** A query that lacks one resource holds up the later ones there, and nowhere else. */
  private List<Ticket> startQueries() {
    if (waitingTickets.isEmpty() && blockedQueues.isEmpty()) {
      return List.of();
    }
    long nowNanos = nanoClock.getAsLong();
    Set<WorkQueue> blocked = new HashSet<>();
    List<Ticket> started = new ArrayList<>();
    for (Ticket ticket : waitingTickets) {
      boolean canStart = true;
      for (Map.Entry<Resource, QueryDemand.Charge> entry : ticket.demand.charges().entrySet()) {
        WorkQueue queue = getQueue(entry.getKey());
        if (!entry.getKey().isServer()
            && (blocked.contains(queue)
                || !queue.hasCapacity(entry.getValue().amount(), ticket.demand.latencySeconds()))) {
          blocked.add(queue);
          canStart = false;
        }
      }
      if (canStart || nowNanos - ticket.deadlineNanos > 0) {
        startTicket(ticket);
        started.add(ticket);
      }
    }
    waitingTickets.removeIf(ticket -> ticket.state != Ticket.State.WAITING);
    Sets.symmetricDifference(blocked, blockedQueues)
        .forEach(queue -> queue.advanceClock(nowNanos, blocked.contains(queue)));
    blockedQueues = blocked;
    return started;
  }

  private void startTicket(Ticket ticket) {
    ticket.state = Ticket.State.STARTED;
    ticket.startNanos = nanoClock.getAsLong();
    double latencySeconds = ticket.demand.latencySeconds();
    ticket.deadlineNanos =
        ticket.startNanos
            + Math.min(
                computeTimeoutNanos(latencySeconds),
                toNanos(2 * latencySeconds + MAX_OVERRUN_SECONDS));
    startedTickets.add(ticket);
    ticket
        .demand
        .charges()
        .forEach((resource, charge) ->
            getQueue(resource).setStartedAmount(ticket, charge.amount(), false));
  }

  private void endTicket(Ticket ticket, boolean isProgress) {
    if (ticket.state == Ticket.State.WAITING) {
      waitingTickets.remove(ticket);
    } else if (ticket.state == Ticket.State.PLANNING) {
      ticket
          .demand
          .charges()
          .forEach((resource, charge) ->
              getQueue(resource).addPlanningQueries(ticket.user, -1, charge.amount()));
    }
    ticket.state = Ticket.State.ENDED;
    ticketsByUser.remove(ticket.user, ticket);
    for (Resource resource : ticket.demand.charges().keySet()) {
      getQueue(resource).setStartedAmount(ticket, 0, isProgress);
    }
  }

  /** Returns the index at which a new query would wait. */
  private int findIndex(String user, QueryDemand demand) {
    int index = waitingTickets.size();
    if (index == 0) {
      return 0;
    }
    double seconds = estimateSeconds(demand);
    double userSeconds = sumUserSeconds(user) + seconds;
    double toleranceSeconds = TOLERANCE_FRACTION * maxQueueSeconds.getAsDouble();
    for (; index > 0; index--) {
      Ticket other = waitingTickets.get(index - 1);
      boolean canOvertake =
          MIN_OVERTAKING_RATIO * (other.user.equals(user) ? seconds : userSeconds)
                  <= (other.user.equals(user) ? other.seconds : other.userSeconds)
              && other.overtakenSeconds + seconds <= toleranceSeconds;
      if (!canOvertake && isCompeting(other, demand)) {
        break;
      }
    }
    return index;
  }

  /** Returns the time for which a query occupies its busiest node or link. */
  private double estimateSeconds(QueryDemand demand) {
    double seconds = 0;
    for (Map.Entry<Resource, QueryDemand.Charge> entry : demand.charges().entrySet()) {
      WorkQueue queue = getQueue(entry.getKey());
      queue.setModelRate(entry.getValue().unitsPerSecond());
      if (!entry.getKey().isServer()) {
        seconds = Math.max(seconds, entry.getValue().amount() / queue.estimateRate());
      }
    }
    return seconds;
  }

  private static boolean isCompeting(Ticket ticket, QueryDemand demand) {
    return demand.charges().keySet().stream()
        .anyMatch(
            resource -> !resource.isServer() && ticket.demand.charges().containsKey(resource));
  }

  private double sumUserSeconds(String user) {
    return ticketsByUser.get(user).stream().mapToDouble(ticket -> ticket.seconds).sum();
  }

  private WorkQueue getQueue(Resource resource) {
    return queues.computeIfAbsent(
        resource, _ -> new WorkQueue(resource instanceof Resource.SiteResource(Site.Node _)));
  }

  private static double getAmount(Ticket ticket, Resource resource) {
    QueryDemand.Charge charge = ticket.demand.charges().get(resource);
    return charge == null ? 0 : charge.amount();
  }

  /** Returns after how long a wait or a run of {@code predictedSeconds} is overdue. */
  private long computeTimeoutNanos(double predictedSeconds) {
    return toNanos(2 * predictedSeconds + getToleranceSeconds());
  }

  /** A long {@code max_queue_ms} must not let blocked queries stall an idle resource. */
  private double getToleranceSeconds() {
    return Math.min(MAX_TOLERANCE_SECONDS, TOLERANCE_FRACTION * maxQueueSeconds.getAsDouble());
  }

  /** Estimates can be infinite, and a deadline must not overflow. */
  private static long toNanos(double seconds) {
    return (long) Math.min(seconds * 1e9, Long.MAX_VALUE / 4.0);
  }
}
