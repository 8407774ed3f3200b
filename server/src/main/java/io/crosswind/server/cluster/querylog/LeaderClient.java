package io.crosswind.server.cluster.querylog;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.cluster.membership.GossipMembership;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.exchange.Exchange;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Calls the leader of the query log, and retries across elections. Thread-safe. */
final class LeaderClient {
  static final Duration LATE_ANSWER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration LEADER_CHECK_INTERVAL = Duration.ofMillis(250);

  /** Applies once the leader misses a heartbeat, so that a call follows an election promptly. */
  private static final Duration ELECTION_CHECK_INTERVAL = Duration.ofMillis(25);

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(10);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(100);

  /** Long enough for a leader's failure to be detected and another to be elected. */
  private static final Duration ELECTION_GRACE = Duration.ofSeconds(5);

  /** SQL text at its limit of characters takes up to 4 MiB in UTF-8. */
  private static final int MAX_COMMAND_BYTE_COUNT = 5 << 20;

  /** With its headers, below the 64 KiB at which a message queues behind result transfers. */
  private static final int MAX_PART_BYTE_COUNT = 60 << 10;

  /** How long an entry of a large statement may take beyond its round trips. */
  private static final Duration MAX_UPLOAD_DELAY = Duration.ofMillis(250);

  private final UploadWindow uploadWindow = new UploadWindow(TRANSACTION_TIMEOUT);
  private final Exchange exchange;
  private final GossipMembership membership;
  private volatile Set<String> activeVoters = Set.of();
  private volatile long leaderSeenNanos;
  private volatile long commitNanos = System.nanoTime();
  private volatile boolean isClosed;

  LeaderClient(Exchange exchange, GossipMembership membership) {
    this.exchange = exchange;
    this.membership = membership;
  }

  boolean isOpen() {
    return !isClosed;
  }

  /** Called periodically, so that {@link #hasQuorum} knows when the leader was last seen. */
  void observeLeader() {
    membership
        .findLeader()
        .flatMap(membership::findStatus)
        .ifPresent(leader -> {
          leaderSeenNanos = System.nanoTime();
          activeVoters = leader.role().activeVoters();
        });
  }

  /**
   * Stays true during an election, while a majority of voters is alive, and while this node
   * reconnects after a pause.
   */
  boolean hasQuorum() {
    observeLeader();
    return !isClosed
        && ((hasLiveMajority() && System.nanoTime() - leaderSeenNanos < ELECTION_GRACE.toNanos())
            || (!activeVoters.isEmpty() && membership.isResuming()));
  }

  private boolean hasLiveMajority() {
    Set<String> voters = activeVoters;
    return voters.stream().filter(membership::isAlive).count() > voters.size() / 2;
  }

  /**
   * Like {@link #createElectionWait}, but also after an outage. The new leader then commits
   * outcomes just before its status announces it.
   */
  BooleanSupplier createMajorityWait() {
    long deadlineNanos = System.nanoTime() + ELECTION_GRACE.toNanos();
    return () ->
        !isClosed && (hasQuorum() || hasLiveMajority()) && System.nanoTime() - deadlineNanos < 0;
  }

  boolean isQuorumDraining() {
    Set<String> voters = activeVoters;
    return voters.stream().anyMatch(membership::isDraining)
        && voters.stream()
                .filter(voter -> membership.isAlive(voter) && !membership.isDraining(voter))
                .count()
            <= voters.size() / 2;
  }

  String describeQuorum() {
    List<String> voters = membership.listConfiguredVoters();
    List<String> reachable = voters.stream().filter(membership::isAlive).toList();
    String description = "voters: %s; reachable: %s".formatted(voters, reachable);
    if (!membership.getLogView().doesLogExist()) {
      return description
          + "; a new log needs every voter and every other node; missing: "
          + membership.listMissingNodes();
    }
    List<String> incomplete =
        reachable.stream()
            .filter(node ->
                membership
                    .findStatus(node)
                    .filter(status -> status.role().isLogComplete())
                    .isEmpty())
            .toList();
    return incomplete.isEmpty()
        ? description
        : description + "; without a complete log: " + incomplete;
  }

  void close() {
    isClosed = true;
  }

  /** {@code retryConditions} returns the condition for each log entry. */
  Command.Result commitCommand(
      Command command, Duration callTimeout, Supplier<BooleanSupplier> retryConditions) {
    byte[] bytes = ClusterState.encodeCommand(command);
    Function<Command, Command.Result> committer =
        entry -> commitEntry(entry, callTimeout, retryConditions.get());
    Function<Command, Command.Result> uploader =
        isLargeSave(command, bytes.length)
            ? entry ->
                uploadWindow.commitEntry(computeUploadLatency(), () -> committer.apply(entry))
            : committer;
    if (bytes.length <= MAX_PART_BYTE_COUNT) {
      return uploader.apply(command);
    }
    if (bytes.length > MAX_COMMAND_BYTE_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a query log entry is limited to %d bytes, got %d"
              .formatted(MAX_COMMAND_BYTE_COUNT, bytes.length));
    }
    List<List<Byte>> parts = Lists.partition(Bytes.asList(bytes), MAX_PART_BYTE_COUNT);
    Command.Result result;
    do {
      long uploadId = ThreadLocalRandom.current().nextLong();
      for (int index = 0; index < parts.size(); index++) {
        var _ =
            uploader.apply(
                new Command.AppendPart(uploadId, index, Bytes.toArray(parts.get(index))));
      }
      result = committer.apply(new Command.ExecuteParts(uploadId, parts.size()));
    } while (result.outcome() == Command.Outcome.PARTS_MISSING);
    return result;
  }

  /** {@link CommandBatcher} sends a command of over {@code MAX_BATCH_BYTE_COUNT} alone. */
  private static boolean isLargeSave(Command command, int byteCount) {
    return byteCount > CommandBatcher.MAX_BATCH_BYTE_COUNT
        && command instanceof Command.Batch(List<Command> commands)
        && commands.size() == 1
        && commands.getFirst() instanceof Command.Save;
  }

  /** A commit takes a round trip to the leader, and one from there to a follower. */
  private Duration computeUploadLatency() {
    return MAX_UPLOAD_DELAY.plusMillis(
        2L
            * activeVoters.stream()
                .filter(membership::isAlive)
                .mapToInt(membership::getRttMillis)
                .max()
                .orElse(0));
  }

  private Command.Result commitEntry(
      Command command, Duration callTimeout, BooleanSupplier shouldRetry) {
    Command.Result result =
        callLeader(
            new LogService.Commit(command, getLocalIncarnation()),
            Command.Result.class,
            callTimeout,
            shouldRetry);
    commitNanos = System.nanoTime();
    return result;
  }

  /**
   * Repeats the call after {@code callTimeout} or a change of leader, but still accepts a slow
   * leader's first answer.
   */
  <R> R callLeader(
      Object request, Class<R> type, Duration callTimeout, BooleanSupplier shouldRetry) {
    CompletableFuture<R> firstAnswer = new CompletableFuture<>();
    for (Duration delay = MIN_RETRY_DELAY;
        ;
        delay = Collections.min(List.of(delay.multipliedBy(2), MAX_RETRY_DELAY))) {
      Optional<String> leader = membership.findLeader();
      try {
        if (leader.isPresent()) {
          CompletableFuture<R> call =
              exchange.call(leader.get(), request, type, LATE_ANSWER_TIMEOUT);
          awaitAnswer(
              CompletableFuture.anyOf(call.thenAccept(firstAnswer::complete), firstAnswer),
              leader,
              callTimeout);
        }
      } catch (QueryException failure) {
        if (!isRetryable(failure.getError())) {
          throw failure;
        }
      }
      if (firstAnswer.isDone()) {
        return firstAnswer.join();
      }
      if (!shouldRetry.getAsBoolean()) {
        throw hasQuorum()
            ? LogService.createRefusal("its leader did not answer in time")
            : createQuorumRefusal();
      }
      Uninterruptibles.sleepUninterruptibly(delay);
    }
  }

  private void awaitAnswer(
      CompletableFuture<Object> answer, Optional<String> leader, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    do {
      Duration interval =
          leader.filter(exchange::isLinkSilent).isPresent()
              ? ELECTION_CHECK_INTERVAL
              : LEADER_CHECK_INTERVAL;
      new CancellationToken().await(Timeouts.completeOnTimeout(answer.copy(), false, interval));
    } while (!answer.isDone()
        && membership.findLeader().equals(leader)
        && System.nanoTime() - deadlineNanos < 0);
  }

  BooleanSupplier createElectionWait() {
    long deadlineNanos = System.nanoTime() + ELECTION_GRACE.toNanos();
    return () -> hasQuorum() && System.nanoTime() < deadlineNanos;
  }

  /**
   * Like {@link #createElectionWait}, but lasts up to {@code TRANSACTION_TIMEOUT} while other
   * commands of this node commit. A new leader first works off what accumulated during its
   * election.
   */
  BooleanSupplier createProgressWait() {
    BooleanSupplier electionWait = createElectionWait();
    BooleanSupplier transactionWait = createTransactionWait();
    return () ->
        electionWait.getAsBoolean()
            || (hasQuorum()
                && transactionWait.getAsBoolean()
                && System.nanoTime() - commitNanos < ELECTION_GRACE.toNanos());
  }

  BooleanSupplier createTransactionWait() {
    long deadlineNanos = System.nanoTime() + TRANSACTION_TIMEOUT.toNanos();
    return () -> !isClosed && System.nanoTime() - deadlineNanos < 0;
  }

  long getLocalIncarnation() {
    return membership.getIncarnation(membership.getLocalNode());
  }

  QueryException createQuorumRefusal() {
    return LogService.createRefusal("no quorum (%s)".formatted(describeQuorum()));
  }

  static boolean isRetryable(QueryError error) {
    return !error.sqlState().equals(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }
}
