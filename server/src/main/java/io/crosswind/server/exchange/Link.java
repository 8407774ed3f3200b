package io.crosswind.server.exchange;

import com.google.common.collect.EvictingQueue;
import io.crosswind.server.config.NodeConfig;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections to one other node. Confined to the event loop, except for the volatile fields.
 *
 * <p>Silence is counted in heartbeat ticks of this process, not in elapsed time, so a node that
 * resumes from a pause does not conclude that the others have failed.
 */
final class Link {
  private static final Logger LOGGER = LoggerFactory.getLogger(Link.class);

  /** The jitter of a heartbeat. A false alarm costs a detour, not a failover. */
  private static final long SILENCE_MARGIN_MILLIS = 80;

  private static final int BYPASS_TICK_COUNT = 4;
  private static final int HEARTBEAT_TIMEOUT_TICK_COUNT = 10;
  private static final int RECONNECT_TICK_COUNT = 24;
  private static final int MIN_ACKED_BYTE_COUNT = 4 << 10;
  private static final int MAX_COPIED_BYTE_COUNT = 48 << 10;

  /**
   * A quiet link shows its loss only after a query has met it, and two more packets cost little.
   */
  private static final int MAX_ALWAYS_COPIED_BYTE_COUNT = 2_800;

  /**
   * In a burst, copies would fill the link whose congestion loss has caused them. TCP repairs a
   * loss quickly while more data follows. See journal/cluster-log-flow-control.md.
   */
  private static final int MAX_COPIED_CONTROL_BYTES_PER_TICK = 256 << 10;

  private static final int BULK_LANE_COUNT = LinkConnection.COUNT - LinkConnection.FIRST_BULK;

  /** Near what Linux's default send buffer lets one connection deliver in a round trip. */
  private static final double BYTES_PER_RTT_PER_BBR_LANE = 2.5e6;

  /** Below this round trip TCP ramps up and repairs a loss quickly without help. */
  private static final int MIN_LONG_LINK_RTT_MILLIS = 5;

  private static final int RTT_WINDOW_SAMPLE_COUNT = 40;

  /**
   * A transfer can keep the other connections of a slow link in loss recovery, which the kernel
   * counts toward {@code TCP_USER_TIMEOUT}. Closing one would discard the chunks in transit.
   */
  private static final int CONGESTED_UNACKNOWLEDGED_TIMEOUT_MILLIS = 120_000;

  /** Leaves a connection 30 s after the transfer to end its backoff. */
  private static final int CONGESTION_EXPIRY_TICK_COUNT = 120;

  private final Transport transport;
  private final NodeConfig peer;
  private final @Nullable LinkConnection[] connections = new LinkConnection[LinkConnection.COUNT];
  private final BulkQueue bulkQueue = new BulkQueue();
  private final LinkMeter meter;
  private Reassembler reassembler = new Reassembler();
  private long peerIncarnation;
  private long confirmedIncarnation;
  private volatile Frame.Heartbeat lastHeartbeat =
      new Frame.Heartbeat(0, 0, List.of(), false, List.of(), 0, FailureDetector.Report.EMPTY);
  private long lastHeartbeatMicros;
  private long lastEchoedMicros;
  private long lastRoundTripMicros;
  private long lastProgressMicros;
  private volatile long lastAnswerMicros;
  private volatile long lastReceiveNanos = System.nanoTime();
  private int silentTickCount;
  private int remainingCongestionTickCount;

  /** Since the peer last showed that it receives this node's frames. */
  private int unansweredTickCount;

  private final Queue<Long> recentRttNanos = EvictingQueue.create(RTT_WINDOW_SAMPLE_COUNT);
  private volatile int minRttMillis = Integer.MAX_VALUE;
  private volatile boolean isRecentlyHeard;
  private volatile boolean hasPeerClosed;
  private long lastCopyId;
  private long tickControlByteCount;
  private int nextStripeIndex;
  private volatile LinkCounters counters = LinkCounters.DISCONNECTED;

  Link(Transport transport, NodeConfig peer) {
    this.transport = transport;
    this.peer = peer;
    meter = new LinkMeter(peer.id());
  }

  NodeConfig getPeer() {
    return peer;
  }

  LinkCounters getCounters() {
    return counters;
  }

  long getSilenceNanos() {
    return System.nanoTime() - lastReceiveNanos;
  }

  long getBulkSilenceNanos() {
    return meter.getBulkSilenceNanos();
  }

  int getMinRttMillis() {
    return isResponsive() ? minRttMillis : Integer.MAX_VALUE;
  }

  /** Unlike {@link #getMinRttMillis}, keeps the last value while the link is down; 0 before any. */
  int getLastMinRttMillis() {
    return minRttMillis == Integer.MAX_VALUE ? 0 : minRttMillis;
  }

  /** Returns whether the peer, and not this node, has closed the last control connection. */
  boolean hasPeerClosed() {
    return hasPeerClosed;
  }

  /** Returns whether the peer has sent a heartbeat after {@code clockMicros} of this node. */
  boolean hasAnsweredSince(long clockMicros) {
    return isResponsive() && lastAnswerMicros > clockMicros;
  }

  boolean hasConnection(int index) {
    return connections[index] != null;
  }

  /**
   * Returns whether the link shows that the peer is alive. Its frames alone do not: a peer that
   * receives nothing goes on sending until each of its connections has filled its window.
   */
  boolean isHeard() {
    return hasConnection(LinkConnection.CONTROL)
        && silentTickCount < HEARTBEAT_TIMEOUT_TICK_COUNT
        && unansweredTickCount <= HEARTBEAT_TIMEOUT_TICK_COUNT;
  }

  /** Returns whether a heartbeat is overdue, so that messages should take a relay if one works. */
  boolean isSilent() {
    return !isResponsive() || getMillisUntilSilent() <= 0;
  }

  long getMillisUntilSilent() {
    return lastHeartbeat.intervalMillis()
        + SILENCE_MARGIN_MILLIS
        - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastReceiveNanos);
  }

  /** Returns whether the peer can pass a message on to {@code node}. */
  boolean canRelayTo(String node) {
    return !peer.id().equals(node)
        && !isSilent()
        && hearsNode(node)
        && !lastHeartbeat.silentNodes().contains(node);
  }

  /** Returns whether both ends have heard each other within the last second. */
  boolean isResponsive() {
    return isRecentlyHeard && hearsNode(transport.getLocalNode());
  }

  /** Returns whether the peer's last heartbeat said that it hears {@code node}. */
  boolean hearsNode(String node) {
    return !lastHeartbeat.unheardNodes().contains(node);
  }

  /** Records which process has answered at the peer's configured address. */
  void confirmIncarnation(long incarnation) {
    confirmedIncarnation = incarnation;
    if (isConnectedToAnotherProcess(incarnation)) {
      closeConnections();
      transport.handleDisconnected();
    }
  }

  /** Returns false if {@code incarnation} may be a replaced machine that has the peer's ID. */
  boolean isConfirmedProcess(long incarnation) {
    return incarnation == confirmedIncarnation;
  }

  boolean isConnectedToAnotherProcess(long incarnation) {
    return hasConnection(LinkConnection.CONTROL) && incarnation != peerIncarnation;
  }

  void addConnection(int index, LinkConnection connection, long incarnation) {
    if (incarnation != peerIncarnation) {
      closeConnections();
      peerIncarnation = incarnation;
      reassembler = new Reassembler();
    }
    LinkConnection previous = connections[index];
    connections[index] = connection;
    if (previous != null) {
      previous.close();
      meter.clearPendingAcks(index);
    }
    if (index == LinkConnection.CONTROL) {
      LOGGER.info(
          "connected to node {} ({})",
          peer.id(),
          connection.usesBbr() ? "BBR" : "striped, because BBR is not allowed");
      silentTickCount = 0;
      unansweredTickCount = 0;
      hasPeerClosed = false;
      lastHeartbeat =
          new Frame.Heartbeat(
              0, 0, transport.listOtherNodes(), false, List.of(), 0, FailureDetector.Report.EMPTY);
      transport.handleConnected(this);
    }
    sendQueuedBulk();
  }

  @SuppressWarnings("ReferenceEquality")
  void removeConnection(int index, LinkConnection connection) {
    if (connections[index] != connection) {
      return;
    }
    connections[index] = null;
    meter.clearPendingAcks(index);
    if (index == LinkConnection.CONTROL) {
      LOGGER.info("disconnected from node {}", peer.id());
      hasPeerClosed = true;
      closeConnections();
      transport.handleDisconnected();
    }
  }

  void closeConnections() {
    List<LinkConnection> openConnections = Stream.of(connections).filter(Objects::nonNull).toList();
    Arrays.fill(connections, null);
    isRecentlyHeard = false;
    openConnections.forEach(LinkConnection::close);
    bulkQueue.clear();
    meter.clearPendingAcks(LinkConnection.CONTROL);
  }

  void restartRateSearch() {
    Stream.of(connections).filter(Objects::nonNull).forEach(LinkConnection::restartRateSearch);
  }

  void handleTicks(int tickCount) {
    tickControlByteCount = 0;
    unansweredTickCount += tickCount;
    silentTickCount += tickCount;
    if (remainingCongestionTickCount > 0) {
      remainingCongestionTickCount -= tickCount;
      int timeoutMillis =
          remainingCongestionTickCount > 0
              ? CONGESTED_UNACKNOWLEDGED_TIMEOUT_MILLIS
              : Connector.UNACKNOWLEDGED_TIMEOUT_MILLIS;
      Stream.of(connections)
          .filter(Objects::nonNull)
          .forEach(connection -> connection.setUnacknowledgedTimeout(timeoutMillis));
    }
    // A new connection is faster than TCP's exponential backoff after a partition.
    if (silentTickCount >= RECONNECT_TICK_COUNT && hasConnection(LinkConnection.CONTROL)) {
      LOGGER.warn("reconnecting to node {}, which has been silent", peer.id());
      closeConnections();
      transport.reportLinkFailure();
    }
    if (silentTickCount - tickCount + 1 >= BYPASS_TICK_COUNT) {
      isRecentlyHeard = false;
    }
    long nowNanos = System.nanoTime();
    reassembler.removeExpired(nowNanos);
    counters = meter.pollCounters(connections, countBulkConnections(), nowNanos - lastReceiveNanos);
    if (isResponsive() && !recentRttNanos.isEmpty() && isLong()) {
      Stream.of(connections)
          .limit(LinkConnection.BULK_COPY + 1)
          .filter(Objects::nonNull)
          .forEach(connection -> connection.continueWarmup(minRttMillis));
      Stream.of(connections)
          .limit(LinkConnection.FIRST_BULK)
          .filter(Objects::nonNull)
          .forEach(LinkConnection::postponeRttProbe);
    }
  }

  void sendHeartbeat(
      List<String> unheardNodes,
      List<String> silentNodes,
      long intervalMillis,
      FailureDetector.Report detectorReport) {
    long nowMicros = transport.readClockMicros();
    boolean isEchoDue = lastHeartbeat.sendMicros() > lastEchoedMicros;
    long echoMicros = isEchoDue ? lastHeartbeat.sendMicros() + nowMicros - lastHeartbeatMicros : 0;
    lastEchoedMicros = lastHeartbeat.sendMicros();
    writeFrame(
        LinkConnection.CONTROL,
        new Frame.Heartbeat(
            nowMicros,
            echoMicros,
            unheardNodes,
            meter.isLossy(),
            silentNodes,
            intervalMillis,
            detectorReport));
  }

  void sendEnvelope(Envelope envelope, Transmission transmission) {
    byte[] bytes = RecordCodec.encodeValue(Envelope.class, envelope);
    Exchange.Priority priority = envelope.payload().priority();
    if (priority.isQueryTraffic()) {
      transport.recordActivity();
    }
    LinkConnection control = connections[LinkConnection.CONTROL];
    if (priority.isBulk()) {
      sendBulk(bytes, priority, transmission);
      return;
    }
    if (!transmission.tryStart()) {
      return;
    }
    transmission.markDelivered();
    if (!priority.isDeferrable() || (priority == Exchange.Priority.BACKGROUND && !isLong())) {
      tickControlByteCount += bytes.length;
      boolean shouldCopy =
          tickControlByteCount <= MAX_COPIED_CONTROL_BYTES_PER_TICK
              && ((priority == Exchange.Priority.URGENT && isLong())
                  || (priority == Exchange.Priority.CONTROL && isLongAndLossy()));
      sendWhole(LinkConnection.CONTROL, LinkConnection.CONTROL_COPY, shouldCopy, 0, bytes);
    } else if (control != null && control.isWritable()) {
      control.queueFrame(new Frame.Whole(0, 0, bytes));
      if (priority == Exchange.Priority.BACKGROUND) {
        control.scheduleFlush();
      }
    }
  }

  private void sendBulk(byte[] bytes, Exchange.Priority priority, Transmission transmission) {
    boolean isUrgent = priority == Exchange.Priority.URGENT_BULK;
    boolean isProbe = priority == Exchange.Priority.PROBE;
    if (!isProbe) {
      transport.getObserver().recordDataSend(peer.id());
    }
    LinkConnection smallConnection = connections[LinkConnection.SMALL];
    boolean isSmall =
        bytes.length <= BulkQueue.FRAGMENT_BYTE_COUNT
            && smallConnection != null
            && smallConnection.isWritable();
    if (isSmall || (isUrgent && canCopyInBulk(bytes.length))) {
      if (!transmission.tryStart()) {
        return;
      }
      long ackId = 0;
      if (isSmall && bytes.length < MIN_ACKED_BYTE_COUNT && !isProbe) {
        transmission.markDelivered();
      } else {
        ackId = meter.recordSend(bytes.length, transmission);
      }
      if (isSmall) {
        boolean shouldCopy =
            isUrgent
                && (bytes.length <= MAX_ALWAYS_COPIED_BYTE_COUNT ? isLong() : isLongAndLossy());
        sendWhole(LinkConnection.SMALL, LinkConnection.SMALL_COPY, shouldCopy, ackId, bytes);
      } else {
        sendWhole(LinkConnection.FIRST_BULK, LinkConnection.BULK_COPY, true, ackId, bytes);
      }
    } else if (bulkQueue.isFull()) {
      transmission.markLost();
    } else {
      bulkQueue.addEnvelope(
          meter.recordSend(bytes.length, transmission), bytes, isUrgent, transmission);
      sendQueuedBulk();
    }
  }

  /** A copy must not compete with other data. Without BBR, striping is faster than a copy. */
  private boolean canCopyInBulk(int byteCount) {
    LinkConnection connection = connections[LinkConnection.FIRST_BULK];
    return isLongAndLossy()
        && meter.getUnackedByteCount() + byteCount <= MAX_COPIED_BYTE_COUNT
        && connection != null
        && connection.usesBbr()
        && connection.isWritable();
  }

  boolean isLong() {
    return minRttMillis >= MIN_LONG_LINK_RTT_MILLIS;
  }

  private boolean isLongAndLossy() {
    return isLong() && (meter.isLossy() || lastHeartbeat.isLossy());
  }

  /** Moves fragments to the bulk connections, in turn, until their send queues are full. */
  void sendQueuedBulk() {
    int blockedConnectionCount = 0;
    while (blockedConnectionCount < countBulkConnections()) {
      nextStripeIndex = (nextStripeIndex + 1) % countBulkConnections();
      LinkConnection connection = connections[LinkConnection.FIRST_BULK + nextStripeIndex];
      if (connection != null && connection.isWritable()) {
        Frame.Fragment fragment = bulkQueue.pollFragment();
        if (fragment == null) {
          return;
        }
        meter.recordConnection(fragment.ackId(), LinkConnection.FIRST_BULK + nextStripeIndex);
        connection.writeFrame(fragment);
        blockedConnectionCount = 0;
      } else {
        blockedConnectionCount++;
      }
    }
  }

  /**
   * On a slow link a transfer can hold up the control connection for many seconds. Its bytes then
   * stand for the peer's heartbeats, and their acknowledgements for this node's.
   */
  void receivePartialFrame(int connectionIndex) {
    long nowMicros = transport.readClockMicros();
    long intervalMicros =
        TimeUnit.MILLISECONDS.toMicros(lastHeartbeat.intervalMillis() + SILENCE_MARGIN_MILLIS);
    if (nowMicros - Math.max(lastRoundTripMicros, lastProgressMicros) > intervalMicros) {
      lastProgressMicros = nowMicros;
      recordTransferProgress();
      writeFrame(connectionIndex, Frame.Ack.PROGRESS);
    }
  }

  /** Leaves the link silent, so that control messages still prefer a relay. */
  private void recordTransferProgress() {
    transport.getDetector().recordArrival(peer.id());
    remainingCongestionTickCount = CONGESTION_EXPIRY_TICK_COUNT;
    silentTickCount = 0;
    unansweredTickCount = 0;
  }

  void receiveFrame(Frame frame) {
    if (Frame.Ack.PROGRESS.equals(frame)) {
      recordTransferProgress();
      return;
    }
    silentTickCount = 0;
    isRecentlyHeard = hasConnection(LinkConnection.CONTROL);
    lastReceiveNanos = System.nanoTime();
    transport.getDetector().recordArrival(peer.id());
    switch (frame) {
      case Frame.Hello _ -> throw new IllegalStateException("received a second greeting");
      case Frame.Padding _ -> {}
      case Frame.Heartbeat heartbeat -> receiveHeartbeat(heartbeat);
      case Frame.Ack ack -> {
        unansweredTickCount = 0;
        meter.recordAck(ack.ackId(), transport.getObserver());
      }
      case Frame.Whole whole -> {
        if (reassembler.acceptCopy(whole.copyId())) {
          receiveEnvelope(whole.ackId(), whole.envelope());
        }
      }
      case Frame.Fragment fragment -> {
        byte[] bytes = reassembler.addFragment(fragment, lastReceiveNanos);
        if (bytes != null) {
          receiveEnvelope(fragment.ackId(), bytes);
        }
      }
    }
  }

  private void receiveHeartbeat(Frame.Heartbeat heartbeat) {
    boolean isChanged =
        !heartbeat.unheardNodes().equals(lastHeartbeat.unheardNodes())
            || !heartbeat
                .detectorReport()
                .overdueNodes()
                .equals(lastHeartbeat.detectorReport().overdueNodes());
    if (!lastHeartbeat.unheardNodes().containsAll(heartbeat.unheardNodes())) {
      transport.reportLinkFailure();
    }
    lastHeartbeat = heartbeat;
    lastHeartbeatMicros = transport.readClockMicros();
    if (heartbeat.echoMicros() != 0) {
      lastRoundTripMicros = lastHeartbeatMicros;
      lastAnswerMicros = heartbeat.echoMicros();
      unansweredTickCount = 0;
      long rttNanos =
          TimeUnit.MICROSECONDS.toNanos(Math.max(1, lastHeartbeatMicros - heartbeat.echoMicros()));
      recentRttNanos.add(rttNanos);
      minRttMillis = (int) TimeUnit.NANOSECONDS.toMillis(Collections.min(recentRttNanos));
      transport.getObserver().recordRoundTrip(peer.id(), rttNanos);
    }
    transport
        .getDetector()
        .recordHeartbeat(
            peer.id(),
            heartbeat.intervalMillis(),
            getLastMinRttMillis(),
            heartbeat.detectorReport());
    if (isChanged) {
      transport.updateReachability();
    }
  }

  private void receiveEnvelope(long ackId, byte[] bytes) {
    if (ackId != 0) {
      writeFrame(LinkConnection.CONTROL, new Frame.Ack(ackId));
    }
    Envelope envelope = RecordCodec.decodeValue(Envelope.class, bytes);
    if (envelope.payload().priority().isQueryTraffic()) {
      transport.recordActivity();
    }
    transport.receiveEnvelope(peer.id(), envelope);
  }

  /**
   * TCP needs two round trips and more to repair the loss of a message's last packet, so on a lossy
   * link a small message is sent on two connections. See journal/exchange-transport.md.
   */
  private void sendWhole(
      int connectionIndex, int copyConnectionIndex, boolean shouldCopy, long ackId, byte[] bytes) {
    Frame frame = new Frame.Whole(shouldCopy ? ++lastCopyId : 0, ackId, bytes);
    meter.recordConnection(ackId, connectionIndex);
    writeFrame(connectionIndex, frame);
    if (shouldCopy) {
      writeFrame(copyConnectionIndex, frame);
    }
  }

  private void writeFrame(int connectionIndex, Frame frame) {
    LinkConnection connection = connections[connectionIndex];
    if (connection != null && connection.isWritable()) {
      connection.writeFrame(frame);
    }
  }

  /**
   * One warm BBR connection fills a lossy link. A loss-based connection does not, so all are used.
   */
  private int countBulkConnections() {
    LinkConnection first = connections[LinkConnection.FIRST_BULK];
    return first != null && first.usesBbr()
        ? (int)
            Math.min(
                BULK_LANE_COUNT,
                1 + meter.getBulkBytesPerSecond() * minRttMillis / 1e3 / BYTES_PER_RTT_PER_BBR_LANE)
        : BULK_LANE_COUNT;
  }
}
