package io.crosswind.server.cluster.raft;

import com.google.common.annotations.VisibleForTesting;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.exchange.Exchange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;

/** This node's Ratis server, which can be started and stopped repeatedly. */
public final class RaftVoter {
  private static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MAX_PENDING_TIME = Duration.ofSeconds(30);
  private static final long TRANSFER_TIMEOUT_MILLIS = 2_000;

  /**
   * What a voter knows about the log.
   *
   * @param leaderTerm the term if this node is the leader and has applied all earlier terms, else 0
   * @param followedLeader the leader, if this node is a follower that knows one
   * @param voters the old voters until a change of voters is complete
   * @param isElectionPending whether this node is a candidate or a leader, or has voted for another
   *     node in {@code term} and not yet heard from a leader
   * @param voterChangeCount the changes of voters in this copy, including one in progress
   * @param areVotersCommitted whether the entry that lists {@code voters} is known to be committed
   */
  public record State(
      long leaderTerm,
      @Nullable String followedLeader,
      long term,
      LogPosition lastPosition,
      LogPosition committedPosition,
      Set<String> voters,
      boolean isElectionPending,
      int voterChangeCount,
      boolean areVotersCommitted) {
    public static final State STOPPED =
        new State(0, null, 0, LogPosition.NONE, LogPosition.NONE, Set.of(), false, 0, false);

    public long lastIndex() {
      return lastPosition.index();
    }

    public long committedIndex() {
      return committedPosition.index();
    }
  }

  private record Instance(
      RaftServer server,
      RaftServer.Division division,
      RatisStateMachine stateMachine,
      StorageCheck storageCheck,
      Map<ByteString, CompletableFuture<RaftClientReply>> pendingCommands) {}

  private final RaftPeerId localId;
  private final LogDirectory directory;
  private final ElectionPolicy electionPolicy;
  private final ReplicatedState replicatedState;
  private final RaftTransport transport;
  private final Runnable onChange;

  /** Each command's entry has it. See {@link ReplicatedState#finishEntry}. */
  private volatile ClientId clientId = ClientId.randomId();

  private volatile @Nullable Instance instance;
  private volatile boolean isStartRefused;

  /** {@code onChange} runs when the leader or the voters change, or the log fails. */
  public RaftVoter(
      String nodeId,
      Path directory,
      Exchange exchange,
      ReplicatedState replicatedState,
      ElectionPolicy electionPolicy,
      Runnable onChange) {
    this.onChange = onChange;
    this.directory = new LogDirectory(directory, GROUP_ID.getUuid(), nodeId);
    this.electionPolicy = electionPolicy;
    this.replicatedState = replicatedState;
    localId = RaftPeerId.valueOf(nodeId);
    transport = new RaftTransport(exchange, electionPolicy, this.directory);
  }

  /** Returns whether this node holds any part of a log, even while its server is not running. */
  public boolean hasEntries() {
    if (!directory.hasEntries() && getState().lastIndex() >= 0) {
      directory.recordEntries();
    }
    return directory.hasEntries();
  }

  public boolean hasStorage() {
    return directory.hasStorage();
  }

  /** Returns whether the server runs, with every entry that this node has ever acknowledged. */
  public boolean isLogComplete() {
    Instance current = instance;
    return current != null && !current.storageCheck().hasLostFiles() && !directory.isIncomplete();
  }

  /** Returns whether this node has stored that a log exists of which it has no complete copy. */
  public boolean isAwaitingLog() {
    return directory.isIncomplete();
  }

  /** Keeps this non-voter from founding a second log if it becomes a voter. */
  public void recordExistingLog() throws IOException {
    if (!isAwaitingLog()) {
      directory.setIncomplete(true);
    }
  }

  /** Returns whether the stored log can follow the leader of the log with {@code leaderLogId}. */
  public boolean canFollow(long leaderLogId, @Nullable LogOrigin leaderOrigin) {
    return isStarted() ? directory.canBelongTo(leaderLogId, leaderOrigin) : !isStartRefused;
  }

  /** Returns whether a leader exists of whose log the stored one cannot be shown to be a copy. */
  public boolean isReplacementDue() {
    return directory.isReplacementDue() || transport.hasMissedVoterChange();
  }

  /**
   * Continues the stored log if there is one. Otherwise founds a log with {@code foundingVoters}
   * or, if that is empty, waits without voting for a leader to send the log. Does nothing while
   * {@link ElectionPolicy#canLeadAlone} refuses the stored log.
   */
  public synchronized void start(List<String> foundingVoters, int voterIndex) throws IOException {
    if (directory.hasInterruptedCopy()) {
      // As a damaged log, it would block the election that its repair needs.
      var _ = moveStorageAside();
    }
    boolean hasStorage = hasStorage();
    if (!hasStorage) {
      directory.deleteUnformattedStorage();
    }
    StoredLog stored =
        hasStorage ? directory.inspectLog() : new StoredLog(null, Set.of(), false, List.of());
    isStartRefused =
        stored.voters().equals(Set.of(localId.toString()))
            && !electionPolicy.canLeadAlone(
                directory.createPosition(stored.lastEntry(), VoterHistory.EMPTY));
    if (isStartRefused) {
      return;
    }
    directory.discardInspection();
    directory.checkForRestore();
    clientId = ClientId.randomId();
    if (stored.lastEntry() == null) {
      directory.setIncomplete(foundingVoters.isEmpty());
    }
    long randomId = LogPosition.createLogId(System.currentTimeMillis());
    Parameters parameters = new Parameters();
    parameters.put(ExchangeRpcType.TRANSPORT_PARAMETER, transport, RaftTransport.class);
    RatisStateMachine stateMachine =
        new RatisStateMachine(
            replicatedState,
            directory,
            stored.lastEntry() == null || directory.getLogId() != 0 ? randomId : -randomId,
            onChange);
    RaftServer server =
        RaftServer.newBuilder()
            .setServerId(localId)
            .setGroup(RaftGroup.valueOf(GROUP_ID, toPeers(foundingVoters)))
            .setOption(
                hasStorage ? RaftStorage.StartupOption.RECOVER : RaftStorage.StartupOption.FORMAT)
            .setProperties(RatisSettings.createProperties(directory.getRoot(), voterIndex))
            .setParameters(parameters)
            .setStateMachine(stateMachine)
            .build();
    try {
      server.start();
      RatisInternals.startNewVoter(server.getDivision(GROUP_ID));
      var started =
          new Instance(
              server,
              server.getDivision(GROUP_ID),
              stateMachine,
              new StorageCheck(directory),
              new ConcurrentHashMap<>());
      if (stored.lastEntry() != null
          && readState(started).lastIndex() < stored.lastEntry().getIndex()) {
        // Ratis has truncated a segment after a read error that the inspection did not get.
        directory.setIncomplete(true);
      }
      instance = started;
      transport.setDivision(started.division());
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw failure;
    }
  }

  public synchronized void stop() throws IOException {
    boolean isRestored = isLogRestored();
    Instance stopped = instance;
    instance = null;
    transport.setDivision(null);
    if (stopped != null) {
      RatisInternals.closeServer(stopped.server(), stopped.division());
    }
    if (stopped != null && stopped.storageCheck().hasLostFiles()) {
      directory.setIncomplete(true);
    } else if (isRestored) {
      directory.setIncomplete(false);
    }
  }

  /**
   * Called periodically while the server runs. Ends its abstention, checks its files and starts due
   * snapshots.
   */
  public synchronized void maintainLog() throws IOException {
    if (isLogRestored()) {
      directory.setIncomplete(false);
    }
    Instance current = getInstance();
    current.storageCheck().checkFiles(current.division());
    directory.renewRestoreMarker();
    if (current.stateMachine().isSnapshotDue()) {
      var _ =
          current
              .server()
              .snapshotManagementAsync(
                  SnapshotManagementRequest.newCreate(
                      clientId,
                      localId,
                      GROUP_ID,
                      CallId.getAndIncrement(),
                      REQUEST_TIMEOUT.toMillis(),
                      1));
    }
  }

  /** Every entry that an earlier leader has committed precedes one of the current term. */
  private boolean isLogRestored() {
    if (!directory.isIncomplete()) {
      return false;
    }
    State state = getState();
    return state.leaderTerm() > 0
        || (state.committedPosition().term() == state.term()
            && transport.hasReachedLeaderCommit(state.committedPosition()));
  }

  public void deleteStorage() throws IOException {
    directory.deleteFiles();
    replicatedState.clear();
    isStartRefused = false;
  }

  /** Leaves this stopped voter without a log, and returns where the old one is kept. */
  public Path moveStorageAside() throws IOException {
    Path target = directory.moveFilesAside();
    deleteStorage();
    return target;
  }

  /** Returns whether the server leads, or has stored entries from a leader since its start. */
  public boolean isReplicating() {
    return getState().leaderTerm() > 0 || transport.hasAppendSucceeded();
  }

  public boolean isStarted() {
    return instance != null;
  }

  /** Returns whether the server was started but no longer works, for example on a full disk. */
  public boolean hasFailed() {
    Instance current = instance;
    return current != null
        && (!current.division().getInfo().isAlive()
            || current.stateMachine().hasLogFailed()
            || current.stateMachine().getApplyFailure() != null
            || current.storageCheck().hasLostFiles()
            || replicatedState.isDamaged()
            || transport.hasAppendFailed());
  }

  /** Returns what applying an entry has thrown, if that is why the server {@link #hasFailed}. */
  public @Nullable Throwable getApplyFailure() {
    Instance current = instance;
    return current == null ? null : current.stateMachine().getApplyFailure();
  }

  /**
   * Must be called on a platform thread. It takes the log's fair lock, so a virtual thread that
   * waits for a carrier would hold up every append.
   */
  public State getState() {
    Instance current = instance;
    if (current == null || hasFailed()) {
      return State.STOPPED;
    }
    try {
      return readState(current);
    } catch (IllegalArgumentException | IllegalStateException failure) {
      // Ratis throws these if another thread closes the log during the call.
      if (current.division().getInfo().isAlive()) {
        throw failure;
      }
      return State.STOPPED;
    }
  }

  private State readState(Instance current) {
    RaftServer.Division division = current.division();
    RaftConfiguration configuration = division.getRaftConf();
    VoterHistory history = VoterHistory.readConfiguration(configuration);
    RaftLog log = division.getRaftLog();
    long term = division.getInfo().getCurrentTerm();
    RaftPeerId leader = division.getInfo().isFollower() ? division.getInfo().getLeaderId() : null;
    return new State(
        division.getInfo().isLeaderReady() ? term : 0,
        leader == null ? null : leader.toString(),
        term,
        toPosition(current, log.getLastEntryTermIndex(), history),
        toPosition(current, log.getTermIndex(log.getLastCommittedIndex()), history),
        (configuration.getPreviousPeers().isEmpty()
                ? configuration.getCurrentPeers()
                : configuration.getPreviousPeers())
            .stream().map(peer -> peer.getId().toString()).collect(Collectors.toSet()),
        !division.getInfo().isFollower() || transport.isAwaitingLeader(term),
        history.countChanges(),
        configuration.getLogEntryIndex() <= log.getLastCommittedIndex());
  }

  /** {@code entry} is null if the log is empty or a snapshot has replaced the entry. */
  private LogPosition toPosition(
      Instance current, @Nullable TermIndex entry, VoterHistory history) {
    SnapshotInfo snapshot = current.stateMachine().getLatestSnapshot();
    return directory.createPosition(
        entry == null && snapshot != null ? snapshot.getTermIndex() : entry, history);
  }

  /**
   * On the leader, returns whether a majority of {@code voters} has answered a recent heartbeat.
   */
  public boolean hasResponsiveMajority(Set<String> voters) {
    return voters.stream()
            .filter(node -> node.equals(localId.toString()) || transport.isFollowerResponsive(node))
            .count()
        > voters.size() / 2;
  }

  /**
   * On the leader, returns whether {@code node} answers and could take over without a long wait.
   */
  public boolean isFollowerCurrent(String node) {
    return node.equals(localId.toString()) || transport.isFollowerCurrent(node);
  }

  /**
   * Blocks until the command is committed and applied. Throws unless this node is the leader. A
   * retry of a command that is still pending waits for that entry, so that timeouts add no load to
   * a slow log.
   */
  public byte[] commitCommand(byte[] command) throws IOException {
    ByteString content = ByteString.copyFrom(command);
    CompletableFuture<RaftClientReply> reply = new CompletableFuture<>();
    Instance current = getInstance();
    CompletableFuture<RaftClientReply> pending =
        current.pendingCommands().putIfAbsent(content, reply);
    if (pending == null) {
      var _ = reply.whenComplete((_, _) -> current.pendingCommands().remove(content));
      submitCommand(current.server(), content, reply);
    }
    return awaitReply(_ -> pending == null ? reply : pending)
        .getMessage()
        .getContent()
        .toByteArray();
  }

  private void submitCommand(
      RaftServer server, ByteString content, CompletableFuture<RaftClientReply> reply) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(localId)
            .setGroupId(GROUP_ID)
            .setCallId(CallId.getAndIncrement())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(content))
            .build();
    try {
      var _ =
          server
              .submitClientRequestAsync(request)
              .whenComplete((result, failure) -> {
                if (failure == null) {
                  reply.complete(result);
                } else {
                  reply.completeExceptionally(failure);
                }
              });
    } catch (IOException | RuntimeException failure) {
      reply.completeExceptionally(failure);
    }
    var _ = Timeouts.failOnTimeout(reply, MAX_PENDING_TIME);
  }

  public void transferLeadership(String node) throws IOException {
    var request =
        new TransferLeadershipRequest(
            clientId,
            localId,
            GROUP_ID,
            CallId.getAndIncrement(),
            RaftPeerId.valueOf(node),
            TRANSFER_TIMEOUT_MILLIS);
    RaftServer.Division division = getDivision();
    try {
      awaitReply(server -> server.transferLeadershipAsync(request));
    } catch (IOException failure) {
      RatisInternals.clearPendingTransfer(division);
      throw failure;
    }
  }

  public void changeVoters(Collection<String> voters) throws IOException {
    VoterHistory history = VoterHistory.readConfiguration(getInstance().division().getRaftConf());
    var request =
        new SetConfigurationRequest(
            clientId, localId, GROUP_ID, CallId.getAndIncrement(), history.createPeers(voters));
    awaitReply(server -> server.setConfigurationAsync(request));
  }

  /**
   * Campaigns now instead of after the election timeout, if this node still follows in {@code
   * term}.
   */
  public void startElection(long term) throws IOException {
    RatisInternals.startElection(getInstance().division(), term);
  }

  private RaftClientReply awaitReply(
      CheckedFunction<RaftServer, CompletableFuture<RaftClientReply>, IOException> submitter)
      throws IOException {
    try {
      RaftClientReply reply =
          Timeouts.failOnTimeout(submitter.apply(getInstance().server()).copy(), REQUEST_TIMEOUT)
              .join();
      if (!reply.isSuccess()) {
        throw new IOException(reply.getException());
      }
      return reply;
    } catch (CompletionException failure) {
      throw new IOException(failure);
    }
  }

  @VisibleForTesting
  RaftLog getRaftLog() throws IOException {
    return getInstance().division().getRaftLog();
  }

  @VisibleForTesting
  RaftServer.Division getDivision() throws IOException {
    return getInstance().division();
  }

  private Instance getInstance() throws IOException {
    Instance current = instance;
    if (current == null) {
      throw new IOException("the query log is not running on this node");
    }
    return current;
  }

  private static List<RaftPeer> toPeers(Collection<String> nodes) {
    return nodes.stream().map(node -> RaftPeer.newBuilder().setId(node).build()).toList();
  }
}
