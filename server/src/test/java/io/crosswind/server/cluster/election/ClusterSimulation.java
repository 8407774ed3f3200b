package io.crosswind.server.cluster.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.server.exchange.FailureDetector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs each node's {@link FailureDetector} and {@link ElectionTimer} on a simulated clock. Links
 * deliver in order and repair a loss by a retransmission, as TCP does. Votes follow Raft's rules
 * for logs of equal length. The first three nodes are the voters, and the first starts as leader.
 */
public final class ClusterSimulation {
  private static final int TICK_MILLIS = 250;
  private static final long MIN_RETRANSMISSION_MILLIS = 200;
  private static final int VOTER_COUNT = 3;

  private record Event(long dueMillis, long sequenceNumber, SimulatedNode node, Runnable action) {}

  private static final class SimulatedLink {
    final int rttMillis;
    long lastArrivalMillis;
    boolean isCut;

    SimulatedLink(int rttMillis) {
      this.rttMillis = rttMillis;
    }
  }

  public final SplittableRandom random;
  public final List<SimulatedNode> nodes = new ArrayList<>();
  final NavigableMap<Long, String> leadersByTerm = new TreeMap<>(Map.of(1L, "n0"));
  final Set<String> everSuspectedNodes = new HashSet<>();
  final Set<String> everSlowNodes = new HashSet<>();
  int campaignCount;
  public double lossProbability;
  public int meanLatenessMillis;

  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::dueMillis).thenComparingLong(Event::sequenceNumber));
  private final SimulatedLink[][] links;
  private long nowMillis;
  private long eventCount;

  public final class SimulatedNode {
    public final String id;
    public FailureDetector.Verdict verdict = new FailureDetector.Verdict(Set.of(), Set.of());
    @Nullable String leader = "n0";

    private final int index;
    private final FailureDetector detector;
    private final ElectionTimer timer =
        new ElectionTimer(() -> TimeUnit.MILLISECONDS.toNanos(nowMillis));
    private final Map<String, Boolean> leaderlessByNode = new HashMap<>();
    private final Map<String, Long> heardMillisByNode = new HashMap<>();
    private List<String> announcedOverdueNodes = List.of();
    private long term = 1;
    private long votedTerm = 1;
    private long electionDueMillis = Long.MAX_VALUE;
    private long resumeMillis;

    private SimulatedNode(int index) {
      this.index = index;
      id = "n" + index;
      detector = new FailureDetector(id, () -> nowMillis);
    }

    public void pauseFor(int millis) {
      resumeMillis = Math.max(resumeMillis, nowMillis + millis);
    }

    public long getSilenceMillis(String node) {
      return node.equals(id) ? 0 : nowMillis - heardMillisByNode.getOrDefault(node, 0L);
    }

    public boolean isRunning() {
      return nowMillis >= resumeMillis;
    }

    private void scheduleTick(long dueMillis) {
      scheduleEvent(
          dueMillis + (long) (meanLatenessMillis * random.nextExponential()),
          this,
          () -> {
            detector.recordTick(nowMillis - dueMillis, /* cpuMillisPerCore= */ 0);
            scheduleTick(nowMillis + TICK_MILLIS);
            sendHeartbeats();
            updateState();
            detector
                .listTimeoutMillis()
                .filter(millis -> millis < TICK_MILLIS)
                .forEach(millis -> scheduleEvent(nowMillis + millis, this, this::announceSilence));
          });
    }

    private void announceSilence() {
      if (!announcedOverdueNodes.containsAll(detector.createReport().overdueNodes())) {
        sendHeartbeats();
        updateState();
      }
    }

    private void sendHeartbeats() {
      FailureDetector.Report report = detector.createReport();
      announcedOverdueNodes = report.overdueNodes();
      boolean isLeaderless = isLeaderless();
      long leaderTerm = id.equals(leader) ? term : 0;
      for (SimulatedNode peer : listOtherNodes(this)) {
        sendMessage(
            this,
            peer,
            () -> {
              peer.detector.recordHeartbeat(
                  id, TICK_MILLIS, links[index][peer.index].rttMillis, report);
              peer.heardMillisByNode.put(id, nowMillis);
              peer.leaderlessByNode.put(id, isLeaderless);
              if (leaderTerm >= peer.term) {
                peer.term = leaderTerm;
                peer.leader = id;
              }
              if (isLeaderless || !report.overdueNodes().isEmpty()) {
                peer.updateState();
              }
            });
      }
    }

    private boolean isLeaderless() {
      return leader == null || verdict.suspectedNodes().contains(leader);
    }

    /** Mirrors {@code VoterSupervisor.replaceDeadLeader}, with Raft's own timeout behind it. */
    private void updateState() {
      boolean wasLeaderless = isLeaderless();
      verdict = detector.updateVerdict();
      everSuspectedNodes.addAll(verdict.suspectedNodes());
      everSlowNodes.addAll(verdict.slowNodes());
      if (wasLeaderless != isLeaderless()) {
        sendHeartbeats();
      }
      if (!isLeaderless()) {
        timer.recordLeader(term);
        return;
      }
      List<SimulatedNode> candidates =
          nodes.subList(0, VOTER_COUNT).stream()
              .filter(node -> node.equals(this) || leaderlessByNode.getOrDefault(node.id, false))
              .toList();
      int rttMillis =
          candidates.stream().mapToInt(node -> links[index][node.index].rttMillis).max().orElse(0);
      if (index < VOTER_COUNT
          && ((candidates.size() > VOTER_COUNT / 2
                  && timer.tryStartAttempt(term, candidates.indexOf(this), rttMillis))
              || (leader == null && nowMillis > electionDueMillis))) {
        startCampaign();
      }
    }

    private void startCampaign() {
      campaignCount++;
      long campaignTerm = term + 1;
      castVote(campaignTerm);
      for (SimulatedNode voter : nodes.subList(0, VOTER_COUNT)) {
        sendMessage(
            this,
            voter,
            () -> {
              if (campaignTerm > Math.max(voter.term, voter.votedTerm)) {
                voter.castVote(campaignTerm);
                sendMessage(voter, this, () -> receiveVote(campaignTerm));
              }
            });
      }
    }

    private void castVote(long newTerm) {
      term = newTerm;
      votedTerm = newTerm;
      leader = null;
      electionDueMillis = nowMillis + random.nextInt(1_500, 2_500);
    }

    private void receiveVote(long campaignTerm) {
      if (term == campaignTerm && leader == null) {
        leader = id;
        assertThat(leadersByTerm.put(term, id)).isNull();
        sendHeartbeats();
      }
    }
  }

  public ClusterSimulation(int seed) {
    random = new SplittableRandom(seed);
    int nodeCount = random.nextInt(3, 8);
    links = new SimulatedLink[nodeCount][nodeCount];
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new SimulatedNode(index));
      for (int other = 0; other <= index; other++) {
        int rttMillis = other == index ? 0 : random.nextInt(2, 181);
        links[index][other] = new SimulatedLink(rttMillis);
        links[other][index] = new SimulatedLink(rttMillis);
      }
    }
    for (SimulatedNode node : nodes) {
      node.detector.updatePeers(listOtherNodes(node).stream().map(peer -> peer.id).toList());
      node.scheduleTick(random.nextInt(TICK_MILLIS));
    }
  }

  public long getNowMillis() {
    return nowMillis;
  }

  /** Returns the leader of the latest term if it runs, and hears a majority of the voters. */
  public Optional<SimulatedNode> findActiveLeader() {
    return nodes.stream()
        .filter(node -> node.id.equals(leadersByTerm.lastEntry().getValue()) && node.isRunning())
        .filter(node ->
            nodes.stream()
                    .limit(VOTER_COUNT)
                    .filter(voter -> node.getSilenceMillis(voter.id) < 1_000)
                    .count()
                > VOTER_COUNT / 2)
        .findFirst();
  }

  List<SimulatedNode> listOtherNodes(SimulatedNode node) {
    return nodes.stream().filter(other -> !other.equals(node)).toList();
  }

  public void cutLink(SimulatedNode first, SimulatedNode second) {
    links[first.index][second.index].isCut = true;
    links[second.index][first.index].isCut = true;
  }

  public void runFor(long millis) {
    long endMillis = nowMillis + millis;
    while (events.element().dueMillis() < endMillis) {
      Event event = events.remove();
      nowMillis = event.dueMillis();
      if (nowMillis < event.node().resumeMillis) {
        events.add(
            new Event(
                event.node().resumeMillis, event.sequenceNumber(), event.node(), event.action()));
      } else {
        event.action().run();
      }
    }
    nowMillis = endMillis;
  }

  private void sendMessage(SimulatedNode sender, SimulatedNode receiver, Runnable delivery) {
    SimulatedLink link = links[sender.index][receiver.index];
    if (link.isCut) {
      return;
    }
    long arrivalMillis = nowMillis + link.rttMillis / 2;
    for (long timeoutMillis = MIN_RETRANSMISSION_MILLIS + link.rttMillis;
        random.nextDouble() < lossProbability;
        timeoutMillis *= 2) {
      arrivalMillis += timeoutMillis;
    }
    link.lastArrivalMillis = Math.max(link.lastArrivalMillis, arrivalMillis);
    scheduleEvent(link.lastArrivalMillis, receiver, delivery);
  }

  private void scheduleEvent(long dueMillis, SimulatedNode node, Runnable action) {
    events.add(new Event(dueMillis, eventCount++, node, action));
  }
}
