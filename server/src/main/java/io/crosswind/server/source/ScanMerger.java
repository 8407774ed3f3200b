package io.crosswind.server.source;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.TableVersion;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.query.SnapshotReport;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the {@link KeyedScan}s of one shape that are queued at one server. The first to get a slot
 * runs the others too, in a snapshot that is taken after all of them were queued.
 *
 * <p>Merging is only an attempt. After any error each statement runs by itself, so it never gets
 * another statement's error. A shape is not merged for up to a minute after such an error, or while
 * merged statements are not faster than separate ones, as with an index on the key.
 */
final class ScanMerger {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScanMerger.class);
  private static final int MAX_MEMBER_COUNT = 16;

  /** A faster statement reads no table worth sharing. */
  private static final double MIN_SECONDS = 0.004;

  /** Bounds the delay that one underestimated member imposes on the others. */
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  /** How long a merged statement runs on for the other members after one has been cancelled. */
  private static final Duration CANCELLATION_DELAY = Duration.ofMillis(1_200);

  private static final QueryError MEMBER_CANCELLED =
      QueryError.ofCancellation("a member of the merged statement was cancelled");

  private static final double MAX_IDLE_SECONDS = 0.15;
  private static final double MAX_EXPECTED_BYTE_COUNT = 64 * 1024;

  /** A merged statement must take at most this fraction of its members' separate times. */
  private static final double MAX_TIME_FRACTION = 0.8;

  /** With fewer members, the times of two statements differ by chance as much as by merging. */
  private static final int MIN_JUDGED_MEMBER_COUNT = 4;

  private static final Duration SHAPE_RETENTION = Duration.ofMinutes(1);
  private static final int MAX_SHAPE_COUNT = 1_000;

  /** One member's share of a merged statement. */
  record Result(List<Batch> batches, SnapshotReport snapshot, SourceTiming timing) {}

  private record ShapeKey(String sql, List<TableVersion> tables, SessionSettings settings) {}

  private static final class Shape {
    private final Set<Member> queuedMembers = new LinkedHashSet<>();

    /** The time at the server of a statement that runs alone; 0 until one has. */
    private double separateSeconds;

    /** The time at the server of a merged statement, for each of its members; 0 until measured. */
    private double mergedSeconds;

    private boolean hasFailed;

    /** Separate runs go on while this is false, so it also recovers from a change of load. */
    private boolean isWorthMerging() {
      return !hasFailed
          && separateSeconds >= MIN_SECONDS
          && mergedSeconds <= MAX_TIME_FRACTION * separateSeconds;
    }
  }

  /** A statement from its arrival until it runs, alone or merged. Closing it leaves the queue. */
  final class Member implements AutoCloseable {
    /** Completes when another member has taken this one into its statement. */
    final CompletableFuture<Boolean> claim = new CompletableFuture<>();

    /** Completes after {@link #claim}; empty if the statement must run alone after all. */
    final CompletableFuture<Optional<Result>> result = new CompletableFuture<>();

    private final Shape shape;
    private final KeyedScan scan;
    private final SourceStatement statement;
    private final BooleanSupplier leaseBinder;
    private final CancellationToken cancellation;

    private Member(
        Shape shape,
        KeyedScan scan,
        SourceStatement statement,
        BooleanSupplier leaseBinder,
        CancellationToken cancellation) {
      this.cancellation = cancellation;
      this.shape = shape;
      this.scan = scan;
      this.statement = statement;
      this.leaseBinder = leaseBinder;
    }

    @Override
    public void close() {
      synchronized (ScanMerger.this) {
        shape.queuedMembers.remove(this);
      }
    }
  }

  private final String server;
  private final Cache<ShapeKey, Shape> shapes =
      Caffeine.newBuilder()
          .maximumSize(MAX_SHAPE_COUNT)
          .expireAfterWrite(SHAPE_RETENTION)
          .executor(Runnable::run)
          .build();

  ScanMerger(String server) {
    this.server = server;
  }

  /**
   * Queues the only statement of a lease, if it could be merged.
   *
   * @param leaseBinder binds the lease to this server, or returns false if it is suspended
   */
  Optional<Member> addStatement(
      SourceStatement statement, BooleanSupplier leaseBinder, CancellationToken cancellation) {
    if (statement.expectedIdleSeconds() < MIN_SECONDS
        || statement.expectedIdleSeconds() > MAX_IDLE_SECONDS
        || statement.expectedByteCount() > MAX_EXPECTED_BYTE_COUNT
        || statement.inputs().stream()
                .flatMap(input -> input.batches().stream())
                .mapToLong(Batch::getByteCount)
                .sum()
            > MAX_EXPECTED_BYTE_COUNT) {
      return Optional.empty();
    }
    return KeyedScan.parseStatement(statement.sql())
        .map(scan -> {
          var key = new ShapeKey(scan.formatShape(), statement.tables(), statement.settings());
          Shape shape = shapes.get(key, _ -> new Shape());
          var member = new Member(shape, scan, statement, leaseBinder, cancellation);
          synchronized (this) {
            shape.queuedMembers.add(member);
          }
          return member;
        });
  }

  /**
   * Returns {@code leader}, which has a slot, and the members that it claims; none if it is
   * claimed.
   */
  synchronized List<Member> claimMembers(Member leader) {
    Shape shape = leader.shape;
    if (!shape.queuedMembers.remove(leader)) {
      return List.of();
    }
    List<Member> members = new ArrayList<>(List.of(leader));
    Iterator<Member> queue = shape.queuedMembers.iterator();
    while (shape.isWorthMerging() && members.size() < MAX_MEMBER_COUNT && queue.hasNext()) {
      Member member = queue.next();
      if (member.leaseBinder.getAsBoolean()) {
        queue.remove();
        members.add(member);
        member.claim.complete(true);
      }
    }
    return members;
  }

  /** Records the time of a member that ran alone. */
  synchronized void recordSeparateRun(Member member, SourceTiming timing) {
    member.shape.separateSeconds = averageSeconds(member.shape.separateSeconds, timing, 1);
  }

  private static double averageSeconds(double oldSeconds, SourceTiming timing, int memberCount) {
    double seconds = (timing.executionSeconds() - timing.networkSeconds()) / memberCount;
    return oldSeconds == 0 ? seconds : (oldSeconds + seconds) / 2;
  }

  /** Runs the result of {@link #claimMembers}, and completes the result of every member. */
  void executeMembers(List<Member> members, Supplier<ServerSession> session, Runnable onStart) {
    Shape shape = members.getFirst().shape;
    var cancellation = new CancellationToken();
    Executor delayedExecutor =
        CompletableFuture.delayedExecutor(CANCELLATION_DELAY.toMillis(), TimeUnit.MILLISECONDS);
    Runnable onMemberCancelled =
        () -> delayedExecutor.execute(() -> cancellation.cancel(MEMBER_CANCELLED));
    List<CancellationToken.Registration> registrations =
        members.stream().map(member -> member.cancellation.onCancel(onMemberCancelled)).toList();
    try (ServerSession.Snapshot snapshot = session.get().acquireSnapshot(System.nanoTime(), true)) {
      onStart.run();
      var rows = new MergedRows(members.size());
      SourceTiming timing =
          snapshot.executeStatement(
              mergeStatements(members), () -> {}, rows::addBatch, cancellation);
      if (members.size() >= MIN_JUDGED_MEMBER_COUNT) {
        synchronized (this) {
          shape.mergedSeconds = averageSeconds(shape.mergedSeconds, timing, members.size());
        }
      }
      Metrics.counter("crosswind.source.merged.statements", "server", server)
          .increment(members.size());
      SnapshotReport report = snapshot.findReport().orElseThrow();
      for (int index = 0; index < members.size(); index++) {
        members
            .get(index)
            .result
            .complete(Optional.of(new Result(rows.listBatches(index), report, timing)));
      }
    } catch (QueryException failure) {
      LOGGER.debug("a merged statement failed at server {}: {}", server, failure.getMessage());
      synchronized (this) {
        shape.hasFailed |= !cancellation.isCancelled();
      }
    } finally {
      registrations.forEach(CancellationToken.Registration::close);
      members.forEach(member -> member.result.complete(Optional.empty()));
    }
  }

  private static SourceStatement mergeStatements(List<Member> members) {
    SourceStatement first = members.getFirst().statement;
    return new SourceStatement(
        KeyedScan.mergeStatements(
            members.stream().map(member -> member.scan).toList(),
            first.inputs().stream().mapToInt(SourceStatement.Input::columnCount).sum()),
        first.tables(),
        members.stream().flatMap(member -> member.statement.inputs().stream()).toList(),
        -1,
        first.settings(),
        first.user(),
        2 * first.expectedIdleSeconds(),
        first.expectedByteCount() * members.size(),
        TIMEOUT.toMillis());
  }
}
