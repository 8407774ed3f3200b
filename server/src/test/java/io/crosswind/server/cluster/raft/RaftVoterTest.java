package io.crosswind.server.cluster.raft;

import static io.crosswind.server.cluster.TestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.io.Closer;
import com.google.common.primitives.Ints;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.exchange.Exchange;
import io.crosswind.server.exchange.TcpExchange;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One voter whose state is the number of commands, with snapshots that the test can disturb. */
@Tag("slow")
class RaftVoterTest {
  private static final int SNAPSHOT_INTERVAL_ENTRY_COUNT = 10_000;

  @TempDir Path directory;

  private static final class PermissivePolicy implements ElectionPolicy {
    @Override
    public boolean isElectable(LogPosition lastPosition, boolean isLocalLogIncomplete) {
      return true;
    }

    @Override
    public boolean canLeadAlone(LogPosition lastPosition) {
      return true;
    }

    @Override
    public boolean canAnswer(String node) {
      return true;
    }
  }

  private static final class CommandCounter implements ReplicatedState {
    final CountDownLatch writeStarted = new CountDownLatch(1);
    final CountDownLatch writeAllowed = new CountDownLatch(1);
    volatile Runnable beforeApply = () -> {};
    volatile Runnable beforeCapture = () -> {};
    volatile Runnable beforeWrite = () -> {};
    volatile boolean isDiskFull;
    volatile int commandCount;
    volatile int restoredCount;

    @Override
    public synchronized byte[] applyCommand(byte[] command) {
      beforeApply.run();
      commandCount++;
      return new byte[0];
    }

    @Override
    public SnapshotWriter captureSnapshot() {
      beforeCapture.run();
      int capturedCount = commandCount;
      return new SnapshotWriter() {
        @Override
        public void writeSnapshot(DataOutputStream output) throws IOException {
          beforeWrite.run();
          output.writeShort(0);
          writeStarted.countDown();
          Uninterruptibles.awaitUninterruptibly(writeAllowed);
          if (isDiskFull) {
            throw new IOException("No space left on device");
          }
          output.writeInt(capturedCount);
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public void readSnapshot(DataInputStream input) throws IOException {
      input.readShort();
      restoredCount = input.readInt();
      commandCount = restoredCount;
    }

    @Override
    public boolean isDamaged() {
      return false;
    }

    @Override
    public void clear() {
      commandCount = 0;
    }
  }

  @Test
  void restartsFromEarlierSnapshotAfterWriteOfLaterOneFailed() throws IOException {
    var state = new CommandCounter();
    state.writeAllowed.countDown();
    try (TcpExchange exchange = createExchange()) {
      RaftVoter voter = createVoter(exchange, state);
      startVoter(voter, List.of("n0"));
      commitCommands(voter, 3);
      voter.stop();
      startVoter(voter, List.of());
      commitCommands(voter, 4);

      state.isDiskFull = true;
      voter.stop();
      startVoter(voter, List.of());

      assertThat(state.restoredCount).isEqualTo(3);
      assertThat(state.commandCount).isEqualTo(7);
      voter.stop();
    }
  }

  @Test
  void commitsWhileSnapshotIsBeingWritten() throws IOException {
    var state = new CommandCounter();
    try (TcpExchange exchange = createExchange()) {
      RaftVoter voter = createVoter(exchange, state);
      startVoter(voter, List.of("n0"));
      try {
        commitCommands(voter, SNAPSHOT_INTERVAL_ENTRY_COUNT);
        await().atMost(TIMEOUT).until(() -> state.writeStarted.getCount() == 0);

        commitCommands(voter, 5);
      } finally {
        state.writeAllowed.countDown();
        voter.stop();
      }
      startVoter(voter, List.of());

      assertThat(state.restoredCount).isPositive();
      assertThat(state.commandCount).isEqualTo(SNAPSHOT_INTERVAL_ENTRY_COUNT + 5);
      voter.stop();
    }
  }

  @Test
  void restartsAfterApplyingAnEntryFailedDuringStop() throws IOException {
    var state = new CommandCounter();
    state.writeAllowed.countDown();
    var applyStarted = new CountDownLatch(1);
    try (TcpExchange exchange = createExchange()) {
      RaftVoter voter = createVoter(exchange, state);
      startVoter(voter, List.of("n0"));
      state.beforeApply =
          () -> {
            applyStarted.countDown();
            await().atMost(TIMEOUT).until(RaftVoterTest::isStopWaitingForEntries);
            throw new IllegalStateException("the log is closed");
          };
      var _ =
          CompletableFuture.runAsync(() -> commitCommands(voter, 1), Thread::startVirtualThread);
      Uninterruptibles.awaitUninterruptibly(applyStarted);

      assertTimeoutPreemptively(TIMEOUT, voter::stop);
      state.beforeApply = () -> {};
      startVoter(voter, List.of());

      assertThat(state.commandCount).isEqualTo(1);
      voter.stop();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void attemptsAFailingSnapshotOnceDuringStop(boolean failsInCapture) throws IOException {
    var state = new CommandCounter();
    AtomicInteger attemptCount = failSnapshots(state, failsInCapture);
    try (TcpExchange exchange = createExchange()) {
      RaftVoter voter = createVoter(exchange, state);
      startVoter(voter, List.of("n0"));
      commitCommands(voter, 3);

      assertTimeoutPreemptively(TIMEOUT, voter::stop);

      assertThat(attemptCount).hasValue(1);
      startVoter(voter, List.of());
      assertThat(state.commandCount).isEqualTo(3);
      voter.stop();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsCommittingWhileSnapshotsFail(boolean failsInCapture) throws IOException {
    var state = new CommandCounter();
    AtomicInteger attemptCount = failSnapshots(state, failsInCapture);
    try (TcpExchange exchange = createExchange()) {
      RaftVoter voter = createVoter(exchange, state);
      startVoter(voter, List.of("n0"));
      commitCommands(voter, SNAPSHOT_INTERVAL_ENTRY_COUNT);
      await().atMost(TIMEOUT).until(() -> attemptCount.get() > 0);

      commitCommands(voter, 500);

      assertThat(voter.hasFailed()).isFalse();
      assertThat(attemptCount).hasValueLessThan(10);
      voter.stop();
    }
  }

  @Test
  void stopsAndReportsTheCauseAfterApplyingAnEntryFailed() throws IOException {
    var state = new CommandCounter();
    var attemptCount = new AtomicInteger();
    var failure = new NoSuchMethodError("the jar was replaced");
    state.beforeApply =
        () -> {
          attemptCount.incrementAndGet();
          throw failure;
        };
    try (TcpExchange exchange = createExchange()) {
      RaftVoter voter = createVoter(exchange, state);
      startVoter(voter, List.of("n0"));
      var _ =
          CompletableFuture.runAsync(() -> commitCommands(voter, 1), Thread::startVirtualThread);

      await().atMost(TIMEOUT).until(voter::hasFailed);

      assertThat(voter.getApplyFailure()).isSameAs(failure);
      assertTimeoutPreemptively(TIMEOUT, voter::stop);
      assertThat(attemptCount).hasValue(1);
    }
  }

  @Test
  void campaignsOnRequestInEachNewTerm() throws IOException {
    try (TcpExchange exchange = createExchange()) {
      RaftVoter voter = createVoter(exchange, new CommandCounter());
      // The other voter does not exist, so a campaign with a pre-vote never raises the term.
      voter.start(List.of("n0", "n1"), 0);

      await()
          .atMost(TIMEOUT)
          .until(() -> {
            voter.startElection(voter.getState().term());
            return voter.getState().term() >= 2;
          });
      voter.stop();
    }
  }

  @Test
  void endsThePendingElectionOfAVoterOnceItHearsFromTheWinner() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    List<String> nodes = List.of("n0", "n1");
    try (Closer closer = Closer.create()) {
      List<RaftVoter> voters = new ArrayList<>();
      for (String node : nodes) {
        var exchange = new TcpExchange(config, node);
        closer.register(exchange::close);
        var counter = new CommandCounter();
        counter.writeAllowed.countDown();
        var voter =
            new RaftVoter(
                node, directory.resolve(node), exchange, counter, new PermissivePolicy(), () -> {});
        closer.register(voter::stop);
        exchange.start();
        voter.start(nodes, voters.size());
        voters.add(voter);
      }

      // With two voters, the follower has voted for its leader.
      await()
          .atMost(TIMEOUT)
          .until(() ->
              voters.stream()
                  .map(RaftVoter::getState)
                  .anyMatch(state -> state.followedLeader() != null && !state.isElectionPending()));
    }
  }

  @Test
  void keepsItsLeadershipWhileASnapshotChunkIsInTransit() throws IOException {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    List<String> nodes = List.of("n0", "n1");
    var chunkSent = new CompletableFuture<Boolean>();
    try (Closer closer = Closer.create()) {
      List<RaftVoter> voters = new ArrayList<>();
      for (String node : nodes) {
        var exchange = new TcpExchange(config, node);
        closer.register(exchange::close);
        Exchange stallingExchange =
            Reflection.newProxy(
                Exchange.class,
                (_, method, arguments) -> {
                  if (method.getName().equals("call")
                      && arguments[1].toString().contains("INSTALL_SNAPSHOT")) {
                    chunkSent.complete(true);
                    return new CompletableFuture<>();
                  }
                  return method.invoke(exchange, arguments);
                });
        var counter = new CommandCounter();
        counter.writeAllowed.countDown();
        var voter =
            new RaftVoter(
                node,
                directory.resolve(node),
                stallingExchange,
                counter,
                new PermissivePolicy(),
                () -> {});
        closer.register(voter::stop);
        exchange.start();
        voter.start(nodes, voters.size());
        voters.add(voter);
      }
      await()
          .atMost(TIMEOUT)
          .until(() -> voters.stream().anyMatch(voter -> voter.getState().leaderTerm() > 0));
      voters.sort(Comparator.comparingLong(voter -> voter.getState().leaderTerm()));
      RaftVoter follower = voters.getFirst();
      RaftVoter leader = voters.getLast();
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .ignoreExceptions()
          .until(() -> {
            leader.commitCommand(new byte[100 << 10]);
            leader.maintainLog();
            follower.maintainLog();
            try (Stream<Path> files = Files.walk(directory)) {
              return files.noneMatch(
                  file -> file.getFileName().toString().matches("log_(0-.*|inprogress_0)"));
            }
          });
      follower.stop();
      follower.deleteStorage();
      follower.start(List.of(), 1);
      assertThat(chunkSent).succeedsWithin(TIMEOUT);

      await()
          .during(Duration.ofSeconds(6))
          .atMost(Duration.ofSeconds(20))
          .until(() -> leader.getState().leaderTerm() > 0);
    }
  }

  @Test
  void commitsAfterALeadershipTransferThatFailsAtOnce() throws Exception {
    ClusterConfig config = TestConfigs.createConfig(directory, 2, "sources: []");
    List<String> nodes = List.of("n0", "n1");
    try (Closer closer = Closer.create()) {
      List<RaftVoter> voters = new ArrayList<>();
      for (String node : nodes) {
        var exchange = new TcpExchange(config, node);
        closer.register(exchange::close);
        Exchange failingExchange =
            Reflection.newProxy(
                Exchange.class,
                (_, method, arguments) ->
                    method.getName().equals("call")
                            && arguments[1].toString().contains("START_ELECTION")
                        ? CompletableFuture.failedFuture(new IOException("the link is down"))
                        : method.invoke(exchange, arguments));
        var counter = new CommandCounter();
        counter.writeAllowed.countDown();
        var voter =
            new RaftVoter(
                node,
                directory.resolve(node),
                failingExchange,
                counter,
                new PermissivePolicy(),
                () -> {});
        closer.register(voter::stop);
        exchange.start();
        voter.start(nodes, voters.size());
        voters.add(voter);
      }
      await()
          .atMost(TIMEOUT)
          .until(() -> voters.stream().anyMatch(voter -> voter.getState().leaderTerm() > 0));
      int leaderIndex = voters.getFirst().getState().leaderTerm() > 0 ? 0 : 1;
      RaftVoter leader = voters.get(leaderIndex);
      leader.commitCommand(new byte[] {1});
      // With a direct executor, the request has always failed by the time that Ratis checks it.
      Field executor = leader.getDivision().getClass().getDeclaredField("serverExecutor");
      executor.setAccessible(true);
      Object pool = executor.get(leader.getDivision());
      executor.set(leader.getDivision(), MoreExecutors.newDirectExecutorService());

      assertThatThrownBy(() -> leader.transferLeadership(nodes.get(1 - leaderIndex)))
          .hasMessageContaining("COMPLETED_EXCEPTIONALLY");
      executor.set(leader.getDivision(), pool);

      assertThat(leader.commitCommand(new byte[] {2})).isEmpty();
    }
  }

  /** Returns the count of failed attempts. */
  private static AtomicInteger failSnapshots(CommandCounter state, boolean failsInCapture) {
    var attemptCount = new AtomicInteger();
    Runnable failure =
        () -> {
          attemptCount.incrementAndGet();
          throw new NoSuchMethodError("the jar was replaced");
        };
    if (failsInCapture) {
      state.beforeCapture = failure;
    } else {
      state.beforeWrite = failure;
    }
    return attemptCount;
  }

  private static boolean isStopWaitingForEntries() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Stream::of)
        .anyMatch(frame -> frame.getMethodName().equals("stopAndJoin"));
  }

  private TcpExchange createExchange() throws IOException {
    return new TcpExchange(TestConfigs.createConfig(directory, 1, "sources: []"), "n0");
  }

  private RaftVoter createVoter(TcpExchange exchange, CommandCounter state) {
    return new RaftVoter(
        "n0", directory.resolve("query-log"), exchange, state, new PermissivePolicy(), () -> {});
  }

  private static void startVoter(RaftVoter voter, List<String> foundingVoters) throws IOException {
    voter.start(foundingVoters, 0);
    await().atMost(TIMEOUT).until(() -> voter.getState().leaderTerm() > 0);
  }

  private static void commitCommands(RaftVoter voter, int count) {
    try (ExecutorService executor = Executors.newFixedThreadPool(128)) {
      IntStream.range(0, count)
          .mapToObj(index -> executor.submit(() -> voter.commitCommand(Ints.toByteArray(index))))
          .toList()
          .forEach(Futures::getUnchecked);
    }
  }
}
