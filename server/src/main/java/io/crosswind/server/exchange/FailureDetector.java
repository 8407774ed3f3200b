package io.crosswind.server.exchange;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Decides from measured delays which nodes should lose their roles, long before they count as down.
 * A wrong verdict may cost time, so callers must do nothing on it that can fail a query. See
 * journal/cluster-failure-detection.md.
 *
 * <ul>
 *   <li>A peer is <em>overdue</em> once its silence exceeds its heartbeat interval by a margin: the
 *       largest of {@code MIN_MARGIN_MILLIS}, the round trip, three retransmission timeouts if
 *       heartbeats are often late, and twice the recent peak of its own and this node's lateness.
 *   <li>It is <em>suspected</em> if every peer that is not overdue reports it as overdue too, and
 *       those peers and this node are a majority.
 *   <li>A node is <em>slow</em> if its timers are repeatedly late while a majority's are not,
 *       unless its own work keeps its cores busy.
 * </ul>
 *
 * <p>A state machine without I/O. Not thread-safe.
 */
public final class FailureDetector {
  private static final long MIN_MARGIN_MILLIS = 200;

  /**
   * TCP's retransmission timeout is this much above the round trip, and doubles for a second loss.
   */
  private static final long MIN_RETRANSMISSION_MILLIS = 200;

  /** One late heartbeat does not make a link lossy. */
  private static final double MIN_LOSSY_LATE_COUNT = 1;

  private static final double LOSS_HALF_LIFE_MILLIS = 15_000;

  /** A longer silence is an outage, and says nothing about a working peer's jitter. */
  private static final long MAX_JITTER_MILLIS = 2_500;

  /** A process that has just started compiles its code, and is often late. */
  private static final long INITIAL_JITTER_MILLIS = 500;

  private static final double JITTER_HALF_LIFE_MILLIS = 10_000;

  /** A peer that pauses regularly is suspected once, not each time. */
  private static final double FALSE_ALARM_HALF_LIFE_MILLIS = 300_000;

  private static final long STALL_WINDOW_MILLIS = 4_000;
  private static final int MIN_SLOW_STALL_PERCENT = 12;
  private static final int MAX_HEALTHY_STALL_PERCENT = 3;

  /** A process that gets this share of its cores is late because of its own work. */
  private static final double MIN_BUSY_CORE_SHARE = 0.2;

  private static final long SLOW_RETENTION_MILLIS = 10_000;

  /**
   * What each heartbeat tells the other nodes' detectors.
   *
   * @param stallPercent the share of the recent time by which the sender's timers were late
   */
  public record Report(List<String> overdueNodes, int stallPercent) {
    static final Report EMPTY = new Report(List.of(), 0);
  }

  /** {@code slowNodes} may contain the local node. */
  public record Verdict(Set<String> suspectedNodes, Set<String> slowNodes) {
    static final Verdict HEALTHY = new Verdict(Set.of(), Set.of());
  }

  private record Stall(long endMillis, long durationMillis, double cpuMillisPerCore) {}

  /** The largest sample, where each sample halves in {@code halfLifeMillis}. */
  private final class DecayingPeak {
    private final double halfLifeMillis;
    private long peakMillis;
    private long recordedMillis;

    DecayingPeak(double halfLifeMillis) {
      this.halfLifeMillis = halfLifeMillis;
    }

    void recordSample(long sampleMillis) {
      if (sampleMillis > 0 && sampleMillis < MAX_JITTER_MILLIS && sampleMillis > getMillis()) {
        peakMillis = sampleMillis;
        recordedMillis = clockMillis.getAsLong();
      }
    }

    long getMillis() {
      return (long)
          (peakMillis * Math.pow(0.5, (clockMillis.getAsLong() - recordedMillis) / halfLifeMillis));
    }
  }

  private final class Peer {
    final DecayingPeak jitter = new DecayingPeak(JITTER_HALF_LIFE_MILLIS);
    final DecayingPeak falseAlarm = new DecayingPeak(FALSE_ALARM_HALF_LIFE_MILLIS);
    long arrivalMillis = clockMillis.getAsLong();
    long intervalMillis;
    long rttMillis;
    double lateCount;
    long lateMillis;
    Report report = Report.EMPTY;

    Peer() {
      jitter.recordSample(INITIAL_JITTER_MILLIS);
    }

    /**
     * Returns the number of late heartbeats, of which each halves in {@code LOSS_HALF_LIFE_MILLIS}.
     */
    double countLateHeartbeats() {
      return lateCount
          * Math.pow(0.5, (clockMillis.getAsLong() - lateMillis) / LOSS_HALF_LIFE_MILLIS);
    }

    long getMillisUntilOverdue() {
      long linkMarginMillis =
          countLateHeartbeats() > MIN_LOSSY_LATE_COUNT
              ? 3 * (MIN_RETRANSMISSION_MILLIS + rttMillis) + MIN_MARGIN_MILLIS
              : rttMillis;
      long peakMillis =
          Math.max(Math.max(jitter.getMillis(), falseAlarm.getMillis()), localJitter.getMillis());
      long marginMillis = Math.max(Math.max(MIN_MARGIN_MILLIS, linkMarginMillis), 2 * peakMillis);
      return arrivalMillis + intervalMillis + marginMillis - clockMillis.getAsLong();
    }
  }

  private final String localNode;
  private final LongSupplier clockMillis;
  private final Map<String, Peer> peers = new HashMap<>();
  private final DecayingPeak localJitter = new DecayingPeak(JITTER_HALF_LIFE_MILLIS);
  private final Deque<Stall> stalls = new ArrayDeque<>();
  private final Set<String> suspectedNodes = new HashSet<>();
  private final Map<String, Long> slowUntilMillis = new HashMap<>();

  public FailureDetector(String localNode, LongSupplier clockMillis) {
    this.localNode = localNode;
    this.clockMillis = clockMillis;
  }

  /** Sets the other nodes of the cluster. */
  public void updatePeers(List<String> nodes) {
    peers.keySet().retainAll(nodes);
    suspectedNodes.retainAll(nodes);
    nodes.forEach(node -> peers.computeIfAbsent(node, _ -> new Peer()));
  }

  /** Records any sign of life on the direct link from {@code node}. */
  public void recordArrival(String node) {
    Peer peer = peers.get(node);
    if (peer == null) {
      return;
    }
    long nowMillis = clockMillis.getAsLong();
    long latenessMillis = nowMillis - peer.arrivalMillis - peer.intervalMillis;
    peer.arrivalMillis = nowMillis;
    peer.jitter.recordSample(latenessMillis);
    if (latenessMillis >= MIN_RETRANSMISSION_MILLIS && latenessMillis < MAX_JITTER_MILLIS) {
      peer.lateCount = peer.countLateHeartbeats() + 1;
      peer.lateMillis = nowMillis;
    }
    if (suspectedNodes.remove(node)) {
      peer.falseAlarm.recordSample(latenessMillis);
    }
  }

  /** {@code intervalMillis} is the longest time until the next heartbeat of {@code node}. */
  public void recordHeartbeat(String node, long intervalMillis, long rttMillis, Report report) {
    recordArrival(node);
    Peer peer = peers.get(node);
    if (peer != null) {
      peer.intervalMillis = intervalMillis;
      peer.rttMillis = rttMillis;
      peer.report = report;
    }
  }

  /** Records a timer of this node, and the CPU time of the process since the last one. */
  public void recordTick(long latenessMillis, double cpuMillisPerCore) {
    long nowMillis = clockMillis.getAsLong();
    localJitter.recordSample(latenessMillis);
    stalls.add(new Stall(nowMillis, Math.max(0, latenessMillis), cpuMillisPerCore));
    stalls.removeIf(stall -> nowMillis - stall.endMillis() > STALL_WINDOW_MILLIS);
  }

  /** Returns the delays after which the peers will be overdue unless they are heard. */
  public LongStream listTimeoutMillis() {
    return peers.values().stream().mapToLong(Peer::getMillisUntilOverdue).filter(each -> each > 0);
  }

  public Report createReport() {
    return new Report(
        peers.entrySet().stream()
            .filter(entry -> entry.getValue().getMillisUntilOverdue() <= 0)
            .map(Map.Entry::getKey)
            .toList(),
        computeStallPercent());
  }

  /** Advances the state machine to the current time. */
  public Verdict updateVerdict() {
    List<Peer> witnesses =
        peers.values().stream().filter(peer -> peer.getMillisUntilOverdue() > 0).toList();
    peers.forEach((node, peer) -> {
      if (witnesses.contains(peer)
          || !witnesses.stream().allMatch(each -> each.report.overdueNodes().contains(node))) {
        // A recovery that a witness reports first is a false alarm too.
        if (suspectedNodes.remove(node)) {
          peer.falseAlarm.recordSample(
              clockMillis.getAsLong() - peer.arrivalMillis - peer.intervalMillis);
        }
      } else if (isMajority(witnesses.size() + 1)) {
        suspectedNodes.add(node);
      }
    });
    updateSlowNodes(witnesses);
    return new Verdict(Set.copyOf(suspectedNodes), Set.copyOf(slowUntilMillis.keySet()));
  }

  private void updateSlowNodes(List<Peer> witnesses) {
    long nowMillis = clockMillis.getAsLong();
    Map<String, Integer> stallPercents = new HashMap<>(Map.of(localNode, computeStallPercent()));
    peers.forEach((node, peer) -> {
      if (witnesses.contains(peer)) {
        stallPercents.put(node, peer.report.stallPercent());
      }
    });
    if (isMajority(
        stallPercents.values().stream()
            .filter(each -> each <= MAX_HEALTHY_STALL_PERCENT)
            .count())) {
      stallPercents.forEach((node, percent) -> {
        if (percent >= MIN_SLOW_STALL_PERCENT) {
          slowUntilMillis.put(node, nowMillis + SLOW_RETENTION_MILLIS);
        }
      });
    }
    slowUntilMillis.values().removeIf(untilMillis -> untilMillis <= nowMillis);
  }

  /** Leaves out the longest stall, because one pause does not make a node slow. */
  private int computeStallPercent() {
    var statistics = stalls.stream().mapToLong(Stall::durationMillis).summaryStatistics();
    double coreShare =
        stalls.stream().mapToDouble(Stall::cpuMillisPerCore).sum() / STALL_WINDOW_MILLIS;
    return stalls.isEmpty() || coreShare >= MIN_BUSY_CORE_SHARE
        ? 0
        : (int) (100 * (statistics.getSum() - statistics.getMax()) / STALL_WINDOW_MILLIS);
  }

  private boolean isMajority(long nodeCount) {
    return nodeCount > (peers.size() + 1) / 2;
  }
}
