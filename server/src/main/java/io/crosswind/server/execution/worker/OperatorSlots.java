package io.crosswind.server.execution.worker;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.plan.Stage;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.FairSemaphore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the Java stages that join, group or sort at once, because each needs megabytes even if it
 * spills.
 *
 * <p>A stage that starts before its inputs are complete holds a <i>streaming permit</i>. Its
 * producers may get none, so a stage whose inputs are complete also queues for a slot. The holder
 * of a slot waits for no other stage, which rules out a deadlock.
 */
final class OperatorSlots {
  private static final long HEAP_BYTES_PER_STAGE = 128 << 20;
  private static final int MIN_STREAMING_PERMIT_COUNT = 2;

  /** A stage within these limits is as cheap as its inputs, and never queues. */
  private static final long MAX_SMALL_INPUT_BYTE_COUNT = 256 << 10;

  private static final double MAX_SMALL_IDLE_SECONDS = 0.1;

  private final FairSemaphore streamingPermits;
  private final LocalSlots slots;

  OperatorSlots(int coreCount, long heapByteCount) {
    int permitCount =
        Math.max(MIN_STREAMING_PERMIT_COUNT, (int) (heapByteCount / HEAP_BYTES_PER_STAGE));
    streamingPermits = new FairSemaphore(permitCount - permitCount / 4, permitCount / 4);
    slots = new LocalSlots(Math.min(coreCount, permitCount));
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

  /** Runs {@code action} when {@code stage} may start. Calls {@code onQueued} if it must queue. */
  void runStage(
      Stage stage,
      List<List<Spool>> inputs,
      String user,
      Runnable onQueued,
      Runnable action,
      CancellationToken cancellation) {
    long assignedNanos = System.nanoTime();
    double idleSeconds = stage.work().expected().idleSeconds();
    try (FairSemaphore.Permit permit = streamingPermits.requestPermit(user)) {
      CompletableFuture<Boolean> grant = permit.getGrant();
      if (!grant.isDone() && !inputs.isEmpty()) {
        cancellation.await(CompletableFuture.anyOf(grant, StageInputs.watchInputs(stage, inputs)));
      }
      if (grant.isDone()) {
        action.run();
        return;
      }
    }
    if (idleSeconds <= MAX_SMALL_IDLE_SECONDS
        && StageInputs.countBytes(inputs) <= MAX_SMALL_INPUT_BYTE_COUNT) {
      action.run();
      return;
    }
    onQueued.run();
    // Every stage queues as a short one, so it either gets a slot or the stall is reported.
    try (var slot =
        slots.requestSlot(user, Math.min(idleSeconds, MAX_SMALL_IDLE_SECONDS), assignedNanos)) {
      cancellation.await(slot.granted);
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
