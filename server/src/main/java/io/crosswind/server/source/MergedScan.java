package io.crosswind.server.source;

import static java.util.Objects.requireNonNull;

import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.KeyedScan;
import io.crosswind.planner.plan.StageProgress;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.BatchBuilder;
import io.crosswind.server.batch.TextColumn;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.source.ScanMerger.Member;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One scan for several statements, which share a snapshot. It stores the rows of all their keys,
 * and runs each statement on those. Equal statements simply run once.
 *
 * <p>No member gets a row before the whole scan has succeeded. After any error each runs alone, so
 * it never gets another member's error.
 */
final class MergedScan implements StatementListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(MergedScan.class);
  private static final long MAX_HEAP_BYTE_COUNT = 8 << 20;

  /** With {@link #TIMEOUT_FACTOR}, bounds the delay that an underestimated member imposes. */
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(5);

  private static final double TIMEOUT_FACTOR = 20;

  /** How long a statement runs on for the other members after one has been cancelled. */
  private static final Duration CANCELLATION_DELAY = Duration.ofMillis(1_200);

  private static final QueryError MEMBER_CANCELLED =
      QueryError.ofCancellation("a member of the merged scan was cancelled");

  private final OwnedServer server;
  private final List<Member> members;
  private final List<List<Batch>> batchesByMember;
  private final CancellationToken cancellation = new CancellationToken();
  private long heapByteCount;

  MergedScan(OwnedServer server, List<Member> members) {
    this.server = server;
    this.members = members;
    batchesByMember = Stream.<List<Batch>>generate(ArrayList::new).limit(members.size()).toList();
  }

  /** Runs the scan in the first member's {@code grant}, and completes every member's result. */
  void executeMembers(ExecutionGrant grant) {
    List<CancellationToken.Registration> registrations =
        members.stream()
            .map(member -> member.cancellation.onCancel(() -> handleCancellation(grant)))
            .toList();
    try {
      members.forEach(member -> member.listener.markMerged(members.size()));
      SourceTiming timing =
          grant.executeStatement(
              this::createStatement, members.size(), this, this::addBatch, cancellation);
      Metrics.counter("crosswind.source.merged.statements", "server", server.getConfig().name())
          .increment(members.size());
      for (int index = 0; index < members.size(); index++) {
        // The later chunks have omitted a member that was cancelled.
        if (!members.get(index).cancellation.isCancelled()) {
          members
              .get(index)
              .result
              .complete(Optional.of(new ScanMerger.Result(batchesByMember.get(index), timing)));
        }
      }
    } catch (QueryException failure) {
      LOGGER.debug(
          "a merged scan failed at server {}: {}", server.getConfig().name(), failure.getMessage());
      if (!cancellation.isCancelled()) {
        members.getFirst().recordFailure();
      }
    } finally {
      registrations.forEach(CancellationToken.Registration::close);
      members.forEach(member -> member.result.complete(Optional.empty()));
    }
  }

  @Override
  public void markRunning() {
    members.forEach(member -> member.listener.markRunning());
  }

  @Override
  public void setSnapshotTaken(boolean isTaken) {
    members.forEach(member -> member.listener.setSnapshotTaken(isTaken));
  }

  @Override
  public void recordScanProgress(StageProgress.ScanProgress progress) {
    members.forEach(member -> member.listener.recordScanProgress(progress));
  }

  /** A chunked scan is rarely restarted, because its next chunk omits the cancelled member. */
  private void handleCancellation(ExecutionGrant grant) {
    long cancelNanos = System.nanoTime();
    if (members.stream().allMatch(member -> member.cancellation.isCancelled())) {
      cancellation.cancel(MEMBER_CANCELLED);
      return;
    }
    if (members.getFirst().scan == null) {
      // The others need all the work of an equal statement.
      return;
    }
    CompletableFuture.delayedExecutor(CANCELLATION_DELAY.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> {
          if (grant.hasStatementOlderThan(cancelNanos)) {
            cancellation.cancel(MEMBER_CANCELLED);
          }
        });
  }

  /** Returns the statement of the members that are not cancelled. */
  private SourceStatement createStatement() {
    List<Integer> indexes =
        IntStream.range(0, members.size())
            .filter(index -> !members.get(index).cancellation.isCancelled())
            .boxed()
            .toList();
    if (indexes.isEmpty()) {
      cancellation.cancel(MEMBER_CANCELLED);
      throw new QueryException(MEMBER_CANCELLED);
    }
    Member first = members.get(indexes.getFirst());
    if (first.scan == null) {
      // No member takes longer than it would alone.
      return first.statement.createMerged(
          first.statement.sql(),
          first.statement.inputs(),
          first.statement.columnTypes(),
          members.stream()
              .mapToLong(member -> member.statement.timeoutMillis())
              .max()
              .orElseThrow());
    }
    return createKeyedStatement(indexes, first.scan);
  }

  /** The first column of the statement is the index of a member. */
  private SourceStatement createKeyedStatement(List<Integer> indexes, KeyedScan scan) {
    List<List<String>> keys =
        indexes.stream()
            .flatMap(index -> members.get(index).keys.stream())
            .distinct()
            .map(List::of)
            .toList();
    List<SourceStatement.Input> inputs = new ArrayList<>();
    inputs.add(new SourceStatement.Input(BatchBuilder.createBatches(1, keys), 1));
    var branches = new StringJoiner(" UNION ALL ");
    for (int index : indexes) {
      Member member = members.get(index);
      int precedingCount = countParameters(inputs);
      branches.add(
          "%sSELECT %d, * FROM (%s) AS member"
              .formatted(
                  member.statement.formatComment(),
                  index,
                  KeyedScan.bindPlaceholders(
                      requireNonNull(member.scan).memberSql(), number -> precedingCount + number)));
      inputs.addAll(member.statement.inputs());
    }
    // The two parameters of a range follow all inputs.
    int parameterCount = countParameters(inputs);
    Member first = members.get(indexes.getFirst());
    String scanSql =
        KeyedScan.bindPlaceholders(
            scan.scanSql(), number -> number == 1 ? 1 : parameterCount + number - 1);
    List<ValueType> columnTypes = new ArrayList<>(first.statement.columnTypes());
    if (!columnTypes.isEmpty()) {
      columnTypes.addFirst(Types.INTEGER);
    }
    return first.statement.createMerged(
        "WITH %s AS MATERIALIZED (%s) %s".formatted(KeyedScan.ROWS_NAME, scanSql, branches),
        inputs,
        columnTypes,
        MIN_TIMEOUT.toMillis()
            + (long) (1e3 * TIMEOUT_FACTOR * server.getDisk().predictIdleSeconds(first.statement)));
  }

  private static int countParameters(List<SourceStatement.Input> inputs) {
    return inputs.stream().mapToInt(SourceStatement.Input::columnCount).sum();
  }

  /** Gives {@code batch} to all equal members, or divides it into runs of one member's rows. */
  private void addBatch(Batch batch) {
    if (members.getFirst().scan == null) {
      countHeapBytes(batch);
      batchesByMember.forEach(batches -> batches.add(batch));
      return;
    }
    TextColumn indexes = batch.columns().getFirst();
    Batch values = batch.selectColumns(IntStream.range(1, batch.vectors().size()).boxed().toList());
    for (int start = 0, end = 0; start < batch.rowCount(); start = end) {
      String index = requireNonNull(indexes.getString(start));
      while (end < batch.rowCount() && index.equals(indexes.getString(end))) {
        end++;
      }
      Batch rows = values.sliceRows(start, end);
      countHeapBytes(rows);
      batchesByMember.get(Integer.parseInt(index)).add(rows);
    }
  }

  private void countHeapBytes(Batch rows) {
    heapByteCount += rows.getHeapByteCount();
    if (heapByteCount > MAX_HEAP_BYTE_COUNT) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the merged result exceeds %d bytes".formatted(MAX_HEAP_BYTE_COUNT));
    }
  }
}
