package io.crosswind.server.execution.worker;

import io.crosswind.planner.dataflow.FragmentInputAnalysis;
import io.crosswind.planner.plan.Operation;
import io.crosswind.server.batch.Spool;
import io.crosswind.server.concurrent.CancellationToken;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Ends the wait of an aggregate without keys once an empty input has decided that it gets no row.
 * Such a stage has no required input, because it still yields a row.
 */
final class AggregateInputs {
  private AggregateInputs() {}

  /** Blocks while that is undecided. Returns {@code inputs}, or as many empty ones. */
  static List<List<Spool>> skipUnneededInputs(
      Operation operation, List<List<Spool>> inputs, CancellationToken cancellation) {
    if (inputs.size() < 2) {
      return inputs;
    }
    List<Integer> decisiveIndexes =
        switch (operation) {
          case Operation.Evaluate evaluation ->
              FragmentInputAnalysis.listAggregatedInputs(evaluation.relation());
          case Operation.LocalSql sql -> sql.aggregatedInputs();
          default -> List.of();
        };
    var hasEmptyInput = new CompletableFuture<Boolean>();
    var undecidedCount = new AtomicInteger(decisiveIndexes.size());
    for (int index : decisiveIndexes) {
      List<Spool> spools = inputs.get(index);
      // With the other inputs complete, there is nothing left to skip.
      CompletableFuture<?> otherInputs =
          watchCompletion(
              IntStream.range(0, inputs.size())
                  .filter(other -> other != index)
                  .mapToObj(inputs::get)
                  .flatMap(List::stream)
                  .toList());
      var _ =
          CompletableFuture.anyOf(otherInputs, watchCompletion(spools), watchFirstRow(spools))
              .whenCompleteAsync(
                  (_, _) -> {
                    boolean isEmpty =
                        spools.stream()
                            .allMatch(spool -> spool.isFinished() && spool.getRowCount() == 0);
                    if (isEmpty || undecidedCount.decrementAndGet() == 0) {
                      hasEmptyInput.complete(isEmpty);
                    }
                  },
                  Thread::startVirtualThread);
    }
    return !decisiveIndexes.isEmpty() && cancellation.await(hasEmptyInput)
        ? Collections.nCopies(inputs.size(), List.of())
        : inputs;
  }

  private static CompletableFuture<?> watchCompletion(List<Spool> spools) {
    return CompletableFuture.allOf(
        spools.stream().map(Spool::getCompletion).toArray(CompletableFuture<?>[]::new));
  }

  private static CompletableFuture<?> watchFirstRow(List<Spool> spools) {
    var hasRow = new CompletableFuture<Boolean>();
    spools.forEach(spool -> watchFirstRow(spool, hasRow));
    return hasRow;
  }

  private static void watchFirstRow(Spool spool, CompletableFuture<Boolean> hasRow) {
    CompletableFuture<Boolean> nextChange = spool.findNextChange();
    if (spool.getRowCount() > 0) {
      hasRow.complete(true);
    } else if (nextChange != null) {
      var _ =
          nextChange.thenRunAsync(() -> watchFirstRow(spool, hasRow), Thread::startVirtualThread);
    }
  }
}
