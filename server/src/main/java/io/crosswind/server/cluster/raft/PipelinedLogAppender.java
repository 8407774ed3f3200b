package io.crosswind.server.cluster.raft;

import io.crosswind.server.exchange.Transmission;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.SnapshotInfo;

/**
 * Sends each entry to one follower as soon as it is appended, without waiting for earlier replies,
 * so that a commit takes one round trip however many are in flight. After an inconsistency it sends
 * one request at a time until one succeeds.
 */
final class PipelinedLogAppender extends LogAppenderBase {
  private static final long HEARTBEAT_INTERVAL_MILLIS = 400;
  private static final long RETRANSMISSION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Below the size at which the exchange moves a message to the unordered bulk connections. */
  private static final int MAX_BATCH_BYTE_COUNT = 48 << 10;

  private static final int MAX_IN_FLIGHT_BYTE_COUNT = 2 << 20;
  private static final int MAX_QUEUED_REPLY_COUNT = 65_536;

  private static final int MAX_CURRENT_LAG_ENTRY_COUNT = 100;

  private record InFlight(
      long firstIndex,
      long lastIndex,
      int byteCount,
      long sendNanos,
      long callId,
      Transmission transmission) {}

  private final RaftTransport transport;
  private final Semaphore wakeups = new Semaphore(0);
  private final Queue<AppendEntriesReplyProto> replies =
      new LinkedBlockingQueue<>(MAX_QUEUED_REPLY_COUNT);
  private final Deque<InFlight> inFlight = new ArrayDeque<>();
  private long inFlightByteCount;
  private final long firstCallId = CallId.getAndIncrement();
  private long rewindCallId;
  private boolean isProbing = true;

  PipelinedLogAppender(
      RaftServer.Division server,
      LeaderState state,
      FollowerInfo follower,
      RaftTransport transport) {
    super(server, state, follower);
    this.transport = transport;
  }

  boolean isFollowerResponsive() {
    return getFollower().getLastRpcResponseTime().elapsedTimeMs() < 4 * HEARTBEAT_INTERVAL_MILLIS;
  }

  boolean isFollowerCurrent() {
    return getFollower().getLastRpcResponseTime().elapsedTimeMs() < 2 * HEARTBEAT_INTERVAL_MILLIS
        && getFollower().getNextIndex() >= getRaftLog().getLastCommittedIndex()
        && getFollower().getMatchIndex()
            >= getRaftLog().getLastCommittedIndex() - MAX_CURRENT_LAG_ENTRY_COUNT;
  }

  void addReply(AppendEntriesReplyProto reply) {
    if (replies.offer(reply)) {
      wakeups.release();
    }
  }

  /** Ratis's own signal is lost if it comes just before the wait, which would delay a commit. */
  @Override
  public void notifyLogAppender() {
    wakeups.release();
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }

  @Override
  public void run() throws InterruptedException, IOException {
    while (isRunning()) {
      wakeups.drainPermits();
      for (var reply = replies.poll(); reply != null; reply = replies.poll()) {
        handleReply(reply);
      }
      SnapshotInfo snapshot = shouldInstallSnapshot();
      long heartbeatDelayMillis =
          HEARTBEAT_INTERVAL_MILLIS - getFollower().getLastRpcSendTime().elapsedTimeMs();
      if (snapshot != null) {
        sendSnapshot(snapshot);
      } else if (hasAppendEntries() && isWindowOpen()) {
        sendEntries();
      } else if (heartbeatDelayMillis <= 0) {
        sendRequest(List.of(), CallId.getAndIncrement());
      } else {
        var _ = wakeups.tryAcquire(heartbeatDelayMillis, TimeUnit.MILLISECONDS);
      }
    }
  }

  private boolean isWindowOpen() {
    return inFlight.isEmpty() || (!isProbing && inFlightByteCount < MAX_IN_FLIGHT_BYTE_COUNT);
  }

  private void sendEntries() throws IOException {
    long firstIndex = getFollower().getNextIndex();
    List<LogEntryProto> entries = new ArrayList<>();
    int byteCount = 0;
    for (long index = firstIndex; index < getRaftLog().getNextIndex(); index++) {
      LogEntryProto entry = getRaftLog().get(index);
      if (entry == null) {
        throw new IOException(
            "log entry %d was compacted while it was being sent".formatted(index));
      }
      if (!entries.isEmpty() && byteCount + entry.getSerializedSize() > MAX_BATCH_BYTE_COUNT) {
        break;
      }
      entries.add(entry);
      byteCount += entry.getSerializedSize();
    }
    long callId = CallId.getAndIncrement();
    Transmission transmission = sendRequest(entries, callId);
    long lastIndex = entries.getLast().getIndex();
    inFlight.add(
        new InFlight(firstIndex, lastIndex, byteCount, System.nanoTime(), callId, transmission));
    inFlightByteCount += byteCount;
    isProbing |= byteCount > MAX_BATCH_BYTE_COUNT;
    getFollower().increaseNextIndex(lastIndex + 1);
  }

  private Transmission sendRequest(List<LogEntryProto> entries, long callId) {
    // A heartbeat may overtake a probe, so it refers to the entry that precedes the probe.
    long nextIndex =
        entries.isEmpty() && isProbing && !inFlight.isEmpty()
            ? inFlight.element().firstIndex()
            : getFollower().getNextIndex();
    return sendRequest(entries, getPrevious(nextIndex), callId);
  }

  private Transmission sendRequest(List<LogEntryProto> entries, TermIndex previous, long callId) {
    Transmission transmission =
        transport.sendAppend(
            getFollowerId().toString(),
            getLeaderState().newAppendEntriesRequestProto(getFollower(), entries, previous, callId),
            VoterHistory.readConfiguration(getServer().getRaftConf()));
    getFollower().updateLastRpcSendTime(entries.isEmpty());
    return transmission;
  }

  /** Returns false if {@code reply} does not belong to this term. */
  private boolean recordResponse(AppendEntriesReplyProto reply) {
    // A reply carries the term that the follower had before the request, so only the call ID shows
    // that it answers an earlier leadership of this node.
    if (reply.getServerReply().getCallId() < firstCallId
        || (reply.getTerm() > getServer().getInfo().getCurrentTerm()
            && onFollowerTerm(reply.getTerm()))) {
      return false;
    }
    getFollower().updateLastRpcResponseTime();
    return true;
  }

  private void handleReply(AppendEntriesReplyProto reply) {
    if (!recordResponse(reply)) {
      return;
    }
    switch (reply.getResult()) {
      case SUCCESS -> handleSuccess(reply);
      case INCONSISTENCY -> {
        if (reply.getServerReply().getCallId() >= rewindCallId) {
          rewindTo(Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()));
        }
      }
      case NOT_LEADER, UNRECOGNIZED -> {}
    }
  }

  private void handleSuccess(AppendEntriesReplyProto reply) {
    getLeaderState().onFollowerCommitIndex(getFollower(), reply.getFollowerCommit());

    // A follower's committed entries match the leader's, even if their acknowledgement was lost.
    long matchIndex =
        Math.max(
            reply.getMatchIndex(),
            Math.min(reply.getFollowerCommit(), getRaftLog().getLastCommittedIndex()));
    while (!inFlight.isEmpty() && inFlight.element().lastIndex() <= matchIndex) {
      inFlightByteCount -= inFlight.remove().byteCount();
      isProbing &= !inFlight.isEmpty();
    }
    if (getFollower().updateMatchIndex(matchIndex)
        || getLeaderState().isFollowerBootstrapping(getFollower())) {
      getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    }
    if (!inFlight.isEmpty() && isLost(inFlight.element(), reply)) {
      rewindTo(inFlight.element().firstIndex());
    }
  }

  /** A later heartbeat does not overtake a small request, so its reply shows a loss at once. */
  private static boolean isLost(InFlight request, AppendEntriesReplyProto reply) {
    return (System.nanoTime() - request.sendNanos() > RETRANSMISSION_TIMEOUT_NANOS
            && !request.transmission().isInTransit())
        || (request.byteCount() <= MAX_BATCH_BYTE_COUNT
            && reply.getIsHearbeat()
            && reply.getServerReply().getCallId() > request.callId()
            && reply.getNextIndex() <= request.firstIndex());
  }

  private void rewindTo(long nextIndex) {
    inFlight.forEach(request -> request.transmission().tryWithdraw());
    inFlight.clear();
    inFlightByteCount = 0;
    isProbing = true;
    rewindCallId = CallId.getAndIncrement();
    getFollower().setNextIndex(nextIndex);
  }

  private void sendSnapshot(SnapshotInfo snapshot) throws InterruptedException {
    try {
      if (!transport.canAnswer(getFollowerId().toString())) {
        throw new IOException("the follower is down");
      }
      ((RatisStateMachine) getServer().getStateMachine()).verifySnapshot(snapshot);
      for (InstallSnapshotRequestProto request :
          newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
        InstallSnapshotReplyProto reply = sendSnapshotChunk(request, snapshot);
        getFollower().updateLastRpcResponseTime();
        if (onFollowerTerm(reply.getTerm()) || !reply.getServerReply().getSuccess()) {
          throw new IOException("the follower answered " + reply.getResult());
        }
      }
      getFollower().setSnapshotIndex(snapshot.getIndex());
      getFollower().setAttemptedToInstallSnapshot();
      rewindTo(snapshot.getIndex() + 1);
    } catch (IOException failure) {
      LOG.debug("cannot install a snapshot on node {}", getFollowerId(), failure);
      Thread.sleep(HEARTBEAT_INTERVAL_MILLIS);
    }
  }

  /** Sends heartbeats while it waits, because a chunk may take longer than the election timeout. */
  private InstallSnapshotReplyProto sendSnapshotChunk(
      InstallSnapshotRequestProto request, SnapshotInfo snapshot)
      throws IOException, InterruptedException {
    CompletableFuture<byte[]> response = transport.sendSnapshotChunk(request);
    while (isRunning() && transport.canAnswer(getFollowerId().toString())) {
      try {
        return InstallSnapshotReplyProto.parseFrom(
            response.get(HEARTBEAT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
      } catch (TimeoutException _) {
        for (var reply = replies.poll(); reply != null; reply = replies.poll()) {
          recordResponse(reply);
        }
        sendRequest(List.of(), snapshot.getTermIndex(), CallId.getAndIncrement());
      } catch (ExecutionException failure) {
        throw new IOException(failure);
      }
    }
    throw new IOException("the follower is down, or this node no longer leads");
  }
}
