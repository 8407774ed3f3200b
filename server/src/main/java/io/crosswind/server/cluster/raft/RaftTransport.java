package io.crosswind.server.cluster.raft;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.SerialExecutors;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.exchange.Transmission;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries Raft's messages over the exchange, which gives them its warm connections, TLS, relaying
 * and compression. It outlives restarts of the Ratis server.
 */
final class RaftTransport implements ServerFactory, RaftServerRpc {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftTransport.class);
  private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration SNAPSHOT_CHUNK_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration PENDING_APPEND_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_QUEUED_APPEND_COUNT = 8_192;

  private static final long NO_TERM = -1;

  record Append(long logId, byte[] proto, VoterHistory history, @Nullable LogOrigin origin) {}

  record AppendReply(byte[] proto) {}

  enum Procedure {
    REQUEST_VOTE,
    INSTALL_SNAPSHOT,
    START_ELECTION
  }

  record Call(
      long logId,
      Procedure procedure,
      byte[] proto,
      VoterHistory history,
      @Nullable LogOrigin origin)
      implements Exchange.UrgentRequest {}

  private final Exchange exchange;
  private final LogDirectory directory;
  private final ElectionPolicy electionPolicy;
  private final VoterHistoryCheck historyCheck = new VoterHistoryCheck();
  private final RatisVotes votes;
  private final Map<String, PipelinedLogAppender> appenders = new ConcurrentHashMap<>();

  private final Executor appendExecutor =
      SerialExecutors.createExecutor("raft-append", MAX_QUEUED_APPEND_COUNT);

  private volatile CompletableFuture<?> earlierAppends = CompletableFuture.completedFuture(null);
  private volatile RaftServer.@Nullable Division division;
  private volatile boolean hasAppendSucceeded;

  /** The latest leader's term, and its commit index when this server first heard from it. */
  private volatile LogPosition firstLeaderCommit = LogPosition.NONE;

  private final AtomicLong votedTerm = new AtomicLong(NO_TERM);
  private final AtomicInteger pendingVoteCount = new AtomicInteger();

  RaftTransport(Exchange exchange, ElectionPolicy electionPolicy, LogDirectory directory) {
    this.directory = directory;
    this.exchange = exchange;
    this.electionPolicy = electionPolicy;
    votes = new RatisVotes(electionPolicy);
    exchange.registerHandler(
        Append.class,
        (leader, append) -> appendExecutor.execute(() -> receiveAppend(leader, append)));
    exchange.registerHandler(AppendReply.class, this::receiveAppendReply);
    exchange.registerCallHandler(Call.class, (_, call) -> answerCall(call));
  }

  /** Delivers messages to {@code startedDivision}, or drops them if it is null. */
  void setDivision(RaftServer.@Nullable Division startedDivision) {
    earlierAppends = CompletableFuture.completedFuture(null);
    hasAppendSucceeded = false;
    firstLeaderCommit = LogPosition.NONE;
    historyCheck.resetLeadership();
    division = startedDivision;
  }

  boolean hasReachedLeaderCommit(LogPosition committed) {
    LogPosition target = firstLeaderCommit;
    return target.term() > 0
        && committed.term() == target.term()
        && committed.index() >= target.index();
  }

  /** See {@link VoterHistoryCheck#hasMissedChange}. */
  boolean hasMissedVoterChange() {
    return historyCheck.hasMissedChange();
  }

  boolean canAnswer(String node) {
    return electionPolicy.canAnswer(node);
  }

  boolean isFollowerResponsive(String follower) {
    PipelinedLogAppender appender = appenders.get(follower);
    return appender != null && appender.isFollowerResponsive();
  }

  boolean isFollowerCurrent(String follower) {
    PipelinedLogAppender appender = appenders.get(follower);
    return appender != null && appender.isFollowerCurrent();
  }

  /**
   * Returns whether this node has voted in {@code term} and not yet heard from its leader. Includes
   * a vote that is being decided, because Ratis raises the term before it syncs it.
   */
  boolean isAwaitingLeader(long term) {
    return pendingVoteCount.get() > 0 || votedTerm.get() == term;
  }

  Transmission sendAppend(
      String follower, AppendEntriesRequestProto request, VoterHistory history) {
    byte[] proto = request.toBuilder().clearCommitInfos().build().toByteArray();
    return exchange.send(
        follower,
        new Append(directory.getLogId(), proto, history, directory.getOrigin()),
        Exchange.Priority.REPLICATED);
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState state, FollowerInfo follower) {
    PipelinedLogAppender appender = new PipelinedLogAppender(division, state, follower, this);
    appenders.put(follower.getId().toString(), appender);
    return appender;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    VoterHistory history = readHistory();
    if (!isElectable(directory.getLogId(), directory.getOrigin(), request, history)
        || electionPolicy.lacksVoterChange(directory.getLogId(), history.countChanges())) {
      // Ratis treats a failed request as a lost election and waits for the next timeout.
      throw new IOException("this node's log lacks committed entries");
    }

    if (!electionPolicy.canAnswer(request.getServerRequest().getReplyId().toStringUtf8())) {
      throw new IOException("the voter is down");
    }
    if (!request.getPreVote()) {
      votes.recordOwnCampaign(request.getCandidateTerm());
    }
    return RequestVoteReplyProto.parseFrom(
        callPeer(request.getServerRequest(), Procedure.REQUEST_VOTE, request, VOTE_TIMEOUT));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("snapshots are asynchronous; use sendSnapshotChunk");
  }

  /** Completes with an encoded {@link InstallSnapshotReplyProto}. */
  CompletableFuture<byte[]> sendSnapshotChunk(InstallSnapshotRequestProto request)
      throws IOException {
    return startCall(
        request.getServerRequest(), Procedure.INSTALL_SNAPSHOT, request, SNAPSHOT_CHUNK_TIMEOUT);
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        callPeer(request.getServerRequest(), Procedure.START_ELECTION, request, VOTE_TIMEOUT));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("appends are asynchronous; use sendAppend");
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer unstartedServer) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new ExchangeRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean shouldReconnect) {}

  @Override
  public void close() {}

  private synchronized void receiveAppend(String leader, Append append) {
    try {
      AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(append.proto());
      RaftServer.Division follower = getFollowerDivision(append.logId(), append.origin());
      historyCheck.checkLeader(
          follower, append.logId(), leader, request.getLeaderTerm(), append.history());
      if (request.getLeaderTerm() > firstLeaderCommit.term()) {
        firstLeaderCommit =
            new LogPosition(
                append.logId(), request.getLeaderTerm(), request.getLeaderCommit(), 0, null);
      }
      votedTerm.compareAndSet(request.getLeaderTerm(), NO_TERM);
      CompletableFuture<AppendEntriesReplyProto> reply =
          follower.getRaftServer().appendEntriesAsync(request);
      boolean hasEntries = request.getEntriesCount() > 0;
      boolean mayHaveVoted = hasEntries && hasTermAdvanced(follower, request.getLeaderTerm());
      if (hasEntries) {
        // Ratis confirms a retransmitted entry at once, even while its first copy is not yet
        // synced.
        reply = reply.thenCombine(earlierAppends, (result, _) -> result);
        earlierAppends = reply;
      }
      var _ =
          reply.thenAccept(result -> {
            if (hasEntries && result.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
              // After a truncation, Ratis completes a write before its sync if another write is
              // queued (RATIS-2906). The reply to that write acknowledges both.
              if (mayHaveVoted || follower.getRaftLog().getFlushIndex() < result.getMatchIndex()) {
                return;
              }
              hasAppendSucceeded = true;
            }
            exchange.send(
                leader, new AppendReply(result.toByteArray()), Exchange.Priority.REPLICATED);
          });
    } catch (IOException failure) {
      LOGGER.debug("dropped an append from node {}", leader, failure);
    }
  }

  /**
   * Ratis appends outside the lock that a vote takes (RATIS-2644), so a vote in a later term may
   * have ignored the entries. If this returns false after the append, every such vote sees them.
   */
  private static boolean hasTermAdvanced(RaftServer.Division follower, long leaderTerm) {
    synchronized (follower) {
      return follower.getInfo().getCurrentTerm() > leaderTerm;
    }
  }

  boolean hasAppendSucceeded() {
    return hasAppendSucceeded;
  }

  /** Returns whether an append failed, after which this follower acknowledges nothing. */
  boolean hasAppendFailed() {
    return earlierAppends.isCompletedExceptionally();
  }

  private void receiveAppendReply(String follower, AppendReply reply) {
    PipelinedLogAppender appender = appenders.get(follower);
    if (appender != null) {
      try {
        appender.addReply(AppendEntriesReplyProto.parseFrom(reply.proto()));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private byte[] answerCall(Call call) {
    try {
      MessageLite reply =
          switch (call.procedure()) {
            case REQUEST_VOTE -> answerVote(call, RequestVoteRequestProto.parseFrom(call.proto()));
            case INSTALL_SNAPSHOT ->
                receiveSnapshotChunk(call, InstallSnapshotRequestProto.parseFrom(call.proto()));
            case START_ELECTION ->
                getFollowerDivision(call.logId(), call.origin())
                    .getRaftServer()
                    .startLeaderElection(StartLeaderElectionRequestProto.parseFrom(call.proto()));
          };
      return reply.toByteArray();
    } catch (IOException failure) {
      throw new QueryException(
          QueryError.of(SqlState.CANNOT_CONNECT_NOW, failure.toString()), failure);
    }
  }

  private synchronized InstallSnapshotReplyProto receiveSnapshotChunk(
      Call call, InstallSnapshotRequestProto request) throws IOException {
    RaftServer.Division follower = getFollowerDivision(call.logId(), call.origin());
    historyCheck.checkLeader(
        follower,
        call.logId(),
        request.getServerRequest().getRequestorId().toStringUtf8(),
        request.getLeaderTerm(),
        call.history());
    if (request.getSnapshotChunk().getRequestIndex() == 0) {
      directory.deleteReceivedSnapshots();
    }
    if (!request.getSnapshotChunk().getDone()) {
      return follower.getRaftServer().installSnapshot(request);
    }
    waitForEarlierAppends();
    InstallSnapshotReplyProto reply = follower.getRaftServer().installSnapshot(request);
    directory.syncSnapshotRename();
    RaftLog log = follower.getRaftLog();
    if (reply.getResult() == InstallSnapshotResult.SUCCESS
        && log.getFlushIndex() < log.getNextIndex() - 1) {
      // Ratis has reset its writer to the snapshot's index. A restart reads the later entries.
      earlierAppends =
          CompletableFuture.failedFuture(
              new IOException("the log has entries after the installed snapshot"));
    }
    return reply;
  }

  /** Installing a snapshot discards queued writes and never completes them (RATIS-2902). */
  private void waitForEarlierAppends() throws IOException {
    try {
      earlierAppends.get(PENDING_APPEND_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IOException(interruption);
    } catch (ExecutionException | TimeoutException failure) {
      throw new IOException("the writes before the snapshot have not completed", failure);
    }
  }

  private RequestVoteReplyProto answerVote(Call call, RequestVoteRequestProto request)
      throws IOException {
    long candidateLogId = call.logId();
    if (candidateLogId == 0 && !request.getPreVote()) {
      directory.recordFirstElection();
    }
    if (!directory.canBelongTo(candidateLogId, call.origin())
        || !isElectable(candidateLogId, call.origin(), request, call.history())) {
      throw new IOException("the candidate's log lacks committed entries");
    }
    historyCheck.checkCandidate(getDivision(), candidateLogId, request, call.history());
    pendingVoteCount.incrementAndGet();
    try {
      RequestVoteReplyProto reply = votes.requestVote(getDivision(), request, call.history());
      if (reply.getServerReply().getSuccess() && !request.getPreVote()) {
        votedTerm.accumulateAndGet(request.getCandidateTerm(), Math::max);
      }
      return reply;
    } finally {
      pendingVoteCount.decrementAndGet();
    }
  }

  private boolean isElectable(
      long logId,
      @Nullable LogOrigin origin,
      RequestVoteRequestProto request,
      VoterHistory history) {
    return electionPolicy.isElectable(
        LogPosition.of(logId, origin, TermIndex.valueOf(request.getCandidateLastEntry()), history),
        directory.isIncomplete());
  }

  private CompletableFuture<byte[]> startCall(
      RaftRpcRequestProto header, Procedure procedure, MessageLite request, Duration timeout)
      throws IOException {
    Call call =
        new Call(
            directory.getLogId(),
            procedure,
            request.toByteArray(),
            readHistory(),
            directory.getOrigin());
    return exchange.call(header.getReplyId().toStringUtf8(), call, byte[].class, timeout);
  }

  private byte[] callPeer(
      RaftRpcRequestProto header, Procedure procedure, MessageLite request, Duration timeout)
      throws IOException {
    try {
      return startCall(header, procedure, request, timeout).get();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IOException(interruption);
    } catch (ExecutionException failure) {
      throw new IOException(failure);
    }
  }

  /** Throws if this node has another log, whose entries may have equal terms and indexes. */
  private RaftServer.Division getFollowerDivision(
      long leaderLogId, @Nullable LogOrigin leaderOrigin) throws IOException {
    RaftServer.Division current = getDivision();
    directory.joinLog(leaderLogId, leaderOrigin);
    return current;
  }

  private VoterHistory readHistory() throws IOException {
    return VoterHistory.readConfiguration(getDivision().getRaftConf());
  }

  private RaftServer.Division getDivision() throws IOException {
    RaftServer.Division current = division;
    if (current == null) {
      throw new IOException("the query log is not running on this node");
    }
    return current;
  }
}
