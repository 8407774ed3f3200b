package io.crosswind.server.execution.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.FairSemaphore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Limits the Java stages that join, group or sort at once, because each needs megabytes even if it
 * spills.
 *
 * <p>A stage that starts before its inputs are complete holds a <i>streaming permit</i>. Its
 * producers may get none, so a stage whose inputs are complete also queues for a slot. The holder
 * of a slot waits for no other stage, which rules out a deadlock.
 *
 * <p>Stages whose state cannot spill may each fit into memory alone, and all fail together. Once
 * one has failed beside another large stage, the stages of its shape are <i>exclusive</i>: they run
 * one at a time, unless their inputs are much smaller than its own. See
 * journal/bugs/bug-overload-31.md.
 */
final class OperatorSlots {
  private static final long HEAP_BYTES_PER_STAGE = 128 << 20;
  private static final int MIN_STREAMING_PERMIT_COUNT = 2;

  /** A stage within these limits is as cheap as its inputs, and needs no slot. */
  private static final long MAX_SMALL_INPUT_BYTE_COUNT = 256 << 10;

  private static final double MAX_SMALL_IDLE_SECONDS = 0.1;

  /** A small stage with less work starts at once. */
  private static final double MIN_QUEUED_IDLE_SECONDS = 0.005;

  private static final Duration SMALL_PERMIT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration LARGE_PERMIT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration EXCLUSIVE_PERMIT_TIMEOUT = Duration.ofSeconds(5);
  private static final long INPUT_TIMEOUT_MILLIS = 1000;

  private static final Duration EXCLUSIVE_SHAPE_LIFETIME = Duration.ofMinutes(10);
  private static final int MAX_EXCLUSIVE_SHAPE_COUNT = 1000;

  /** A stage with less than this fraction of the failed stage's input bytes is not exclusive. */
  private static final double MIN_EXCLUSIVE_INPUT_FRACTION = 0.25;

  /** For each shape, the input byte count of its last stage that ran out of memory. */
  private final Cache<List<Object>, Long> exclusiveShapes =
      Caffeine.newBuilder()
          .expireAfterWrite(EXCLUSIVE_SHAPE_LIFETIME)
          .maximumSize(MAX_EXCLUSIVE_SHAPE_COUNT)
          .executor(Runnable::run)
          .build();

  private final ExpiringPermits exclusivePermits = new ExpiringPermits(1, EXCLUSIVE_PERMIT_TIMEOUT);
  private final AtomicInteger runningLargeStageCount = new AtomicInteger();
  private final AtomicInteger startedLargeStageCount = new AtomicInteger();

  /** Small stages run on virtual threads, and hundreds at once would delay all others. */
  private final ExpiringPermits smallStagePermits;

  /** Large stages beyond the cores would only share them, and take each other's memory. */
  private final ExpiringPermits largeStagePermits;

  private final int maxUnqueuedLargeStageCount;
  private final AtomicInteger largeStageCount = new AtomicInteger();

  private final FairSemaphore streamingPermits;
  private final LocalSlots slots;

  OperatorSlots(int coreCount, long heapByteCount) {
    int permitCount =
        Math.max(MIN_STREAMING_PERMIT_COUNT, (int) (heapByteCount / HEAP_BYTES_PER_STAGE));
    streamingPermits = new FairSemaphore(permitCount - permitCount / 4, permitCount / 4);
    slots = new LocalSlots(Math.min(coreCount, permitCount), 2 * permitCount);
    smallStagePermits = new ExpiringPermits(coreCount, SMALL_PERMIT_TIMEOUT);
    largeStagePermits = new ExpiringPermits(coreCount, LARGE_PERMIT_TIMEOUT);
    maxUnqueuedLargeStageCount = Math.max(MIN_STREAMING_PERMIT_COUNT, coreCount);
  }

  static boolean hasBlockingOperator(Relation relation) {
    return Relations.contains(
        relation,
        operator ->
            switch (operator) {
              case Relation.Input _, Relation.Values _, Relation.Filter _, Relation.Project _ ->
                  false;
              case Relation.Limit limit -> !limit.order().isEmpty();
              case Relation.SetOperation operation ->
                  operation.operator() != Relation.SetOperator.UNION_ALL;
              default -> true;
            });
  }

  /**
   * Runs {@code action} when {@code stage} may start. Calls {@code onQueued} if it must queue, and
   * {@code onExclusive} with true if its shape is exclusive, then with false if its complete inputs
   * exempt it.
   */
  void runStage(
      Stage stage,
      List<List<Spool>> inputs,
      String user,
      Runnable onQueued,
      Consumer<Boolean> onExclusive,
      Runnable action,
      CancellationToken cancellation) {
    var request = new Request(stage, inputs, user, onQueued, cancellation, System.nanoTime());
    if (request.getIdleSeconds() <= MAX_SMALL_IDLE_SECONDS) {
      runInSlot(request, action);
      return;
    }
    var hasRun = new AtomicBoolean();
    if (!isExclusive(request)) {
      runLargeStage(
          request,
          () -> {
            // The stage may have become exclusive while it was queued.
            if (!isExclusive(request)) {
              hasRun.set(true);
              runAndRecordMemoryFailure(request, action);
            }
          });
    }
    if (!hasRun.get()) {
      onExclusive.accept(true);
      if (!inputs.isEmpty()) {
        cancellation.await(StageInputs.watchInputs(stage, inputs));
      }
      Runnable recordingAction = () -> runAndRecordMemoryFailure(request, action);
      if (hasExemptInputs(request)) {
        onExclusive.accept(false);
        runLargeStage(request, recordingAction);
      } else {
        request.runWithPermit(exclusivePermits, () -> runInSlot(request, recordingAction));
      }
    }
  }

  private boolean isExclusive(Request request) {
    return exclusiveShapes.getIfPresent(request.computeShape()) != null;
  }

  /** The inputs of {@code request} must be complete. */
  private boolean hasExemptInputs(Request request) {
    Long failedByteCount = exclusiveShapes.getIfPresent(request.computeShape());
    return failedByteCount != null
        && StageInputs.countBytes(request.inputs())
            < MIN_EXCLUSIVE_INPUT_FRACTION * failedByteCount;
  }

  /** A stage can fail before its inputs are complete, so their size is updated when they are. */
  private void recordExclusiveShape(Request request) {
    List<Object> shape = request.computeShape();
    List<List<Spool>> inputs = request.inputs();
    long partialByteCount = StageInputs.countBytes(inputs);
    exclusiveShapes.put(shape, partialByteCount);
    if (!inputs.isEmpty()) {
      // A spool completes under its lock, and countBytes takes the locks of the others.
      var _ =
          StageInputs.watchInputs(request.stage(), inputs)
              .thenRunAsync(
                  () ->
                      exclusiveShapes
                          .asMap()
                          .replace(shape, partialByteCount, StageInputs.countBytes(inputs)),
                  Thread::startVirtualThread);
    }
  }

  /** A stage that runs out of memory alone gains nothing from being exclusive. */
  private void runAndRecordMemoryFailure(Request request, Runnable action) {
    int startNumber = startedLargeStageCount.incrementAndGet();
    boolean hasStartedAlone = runningLargeStageCount.incrementAndGet() == 1;
    try {
      action.run();
    } catch (QueryException failure) {
      if (failure.getError().sqlState().equals(SqlState.OUT_OF_MEMORY)) {
        if (hasStartedAlone && startedLargeStageCount.get() == startNumber) {
          exclusiveShapes.invalidate(request.computeShape());
        } else {
          recordExclusiveShape(request);
        }
      }
      throw failure;
    } finally {
      runningLargeStageCount.decrementAndGet();
    }
  }

  private void runLargeStage(Request request, Runnable action) {
    try {
      if (largeStageCount.incrementAndGet() > maxUnqueuedLargeStageCount
          && request.tryAwaitInputs()) {
        request.runWithPermit(largeStagePermits, () -> runInSlot(request, action));
      } else {
        runInSlot(request, action);
      }
    } finally {
      largeStageCount.decrementAndGet();
    }
  }

  private record Request(
      Stage stage,
      List<List<Spool>> inputs,
      String user,
      Runnable onQueued,
      CancellationToken cancellation,
      long assignedNanos) {
    /** Returns the stage's input types and operators, which do not depend on literals. */
    List<Object> computeShape() {
      List<Object> shape = new ArrayList<>();
      stage.inputs().forEach(input -> shape.add(input.types()));
      if (stage.operation() instanceof Operation.Evaluate evaluation) {
        Relations.visit(evaluation.relation(), operator -> shape.add(operator.getClass()));
      }
      return shape;
    }

    double getIdleSeconds() {
      return stage.work().expected().cpuSeconds();
    }

    /** Returns false if the inputs are slow, so that the stage should start before their end. */
    boolean tryAwaitInputs() {
      return inputs.isEmpty()
          || cancellation.await(
              StageInputs.watchInputs(stage, inputs)
                  .thenApply(_ -> true)
                  .completeOnTimeout(false, INPUT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
    }

    void runWithPermit(ExpiringPermits permits, Runnable action) {
      try (var permit = permits.requestPermit(user, getIdleSeconds(), assignedNanos)) {
        onQueued.run();
        cancellation.await(permit.granted);
        action.run();
      }
    }
  }

  private void runInSlot(Request request, Runnable action) {
    List<List<Spool>> inputs = request.inputs();
    double idleSeconds = request.getIdleSeconds();
    try (FairSemaphore.Permit permit = streamingPermits.requestPermit(request.user())) {
      CompletableFuture<Boolean> grant = permit.getGrant();
      if (!grant.isDone() && !inputs.isEmpty()) {
        request
            .cancellation()
            .await(
                CompletableFuture.anyOf(grant, StageInputs.watchInputs(request.stage(), inputs)));
      }
      if (grant.isDone()) {
        action.run();
        return;
      }
    }
    if (idleSeconds <= MAX_SMALL_IDLE_SECONDS
        && StageInputs.countBytes(inputs) <= MAX_SMALL_INPUT_BYTE_COUNT) {
      if (idleSeconds < MIN_QUEUED_IDLE_SECONDS) {
        action.run();
      } else {
        request.runWithPermit(smallStagePermits, action);
      }
      return;
    }
    request.onQueued().run();
    // Every stage queues as a short one, so it either gets a slot or the stall is reported.
    try (var slot =
        slots.requestSlot(
            request.user(),
            Math.min(idleSeconds, MAX_SMALL_IDLE_SECONDS),
            request.assignedNanos())) {
      request.cancellation().await(slot.granted);
      action.run();
    }
  }

  /** See {@link LocalSlots#checkRunningStages}. */
  void checkRunningStages() {
    slots.checkRunningStages();
  }

  double getStallSeconds() {
    return streamingPermits.hasSharedPermit() ? 0 : slots.getStallSeconds();
  }
}
