package io.crosswind.testbed.process;

import com.google.common.base.Throwables;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs blocking actions concurrently. */
public final class Parallel {
  private Parallel() {}

  /**
   * Applies {@code action} to each item on its own thread, waits for all, and rethrows a failure.
   */
  public static <T> void runForEach(Collection<T> items, Consumer<T> action) {
    try (var executor = Executors.newCachedThreadPool()) {
      CompletableFuture.allOf(
              items.stream()
                  .map(item -> CompletableFuture.runAsync(() -> action.accept(item), executor))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(Throwables.getCausalChain(e).get(1));
      throw e;
    }
  }
}
