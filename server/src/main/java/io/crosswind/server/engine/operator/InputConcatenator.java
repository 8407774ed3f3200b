package io.crosswind.server.engine.operator;

import io.crosswind.planner.error.QueryError;
import io.crosswind.server.batch.Batch;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.batch.SpoolLease;
import io.crosswind.server.concurrent.QueryThreads;
import io.crosswind.server.concurrent.Timeouts;
import io.crosswind.server.engine.runtime.RowSource;
import io.crosswind.server.engine.runtime.SpoolScan;
import io.crosswind.server.engine.runtime.StageContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Returns its inputs one after the other. While the spill space is low, the later ones pause their
 * producers, unless they share one with an earlier input. The current input may still need a
 * connection or a slot that those hold, so they go on if it stalls. See
 * journal/execution-paused-statements.md.
 */
public final class InputConcatenator implements RowSource {
  public static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  private final StageContext context;
  private final Duration stallTimeout;
  private final List<Part> parts = new ArrayList<>();

  /** Spools that are read together. */
  private record Part(List<Spool> spools, List<SpoolLease> leases) {}

  /** Without {@code interleavesProducers}, the spools of one input are in order too. */
  public InputConcatenator(
      StageContext context,
      List<List<Spool>> inputs,
      boolean interleavesProducers,
      Duration stallTimeout) {
    this.context = context;
    this.stallTimeout = stallTimeout;
    for (int index = 0; index < inputs.size(); index++) {
      List<Spool> input = inputs.get(index);
      List<SpoolLease> leases = context.getFlow().getLeases(index);
      int partSize = interleavesProducers ? input.size() : 1;
      for (int start = 0; start < input.size(); start += partSize) {
        parts.add(
            new Part(
                input.subList(start, start + partSize),
                leases.isEmpty() ? leases : leases.subList(start, start + partSize)));
      }
    }
  }

  @Override
  public void produceRows(Consumer<Batch> sink) {
    for (int index = 0; index < parts.size(); index++) {
      Part part = parts.get(index);
      List<SpoolLease> laterLeases =
          parts.stream().skip(index + 1).flatMap(later -> later.leases().stream()).toList();
      laterLeases.forEach(SpoolLease::startWaiting);
      var hasProgressed = new AtomicBoolean();
      var partEnd = new CompletableFuture<Boolean>();
      if (!laterLeases.isEmpty()) {
        QueryThreads.startThread(
            () -> releaseOnStall(laterLeases, hasProgressed, partEnd),
            failure -> context.getCancellation().cancel(QueryError.fromThrowable(failure)));
      }
      try {
        new SpoolScan(context, part.spools(), part.spools().size() == 1, part.leases())
            .produceRows(batch -> {
              hasProgressed.set(true);
              sink.accept(batch);
            });
      } finally {
        partEnd.complete(true);
      }
    }
  }

  /** A wait for this operator's own consumer, or for an input that is at work, is no stall. */
  private void releaseOnStall(
      List<SpoolLease> leases, AtomicBoolean hasProgressed, CompletableFuture<Boolean> partEnd) {
    while (!Timeouts.completeOnTimeout(partEnd.copy(), false, stallTimeout).join()) {
      if (context.getFlow().isInputActive().getAsBoolean()
          || context.getFlow().outputs().stream()
              .anyMatch(each -> each.findBackpressure() != null)) {
        hasProgressed.set(true);
      } else if (!hasProgressed.getAndSet(false)) {
        leases.forEach(SpoolLease::stopBackpressure);
        return;
      }
    }
  }
}
