package io.crosswind.server.concurrent;

import java.util.function.Consumer;

/**
 * Starts the virtual threads that a query waits for. If one of them ended unnoticed, the query
 * would hang until its timeout.
 */
public final class QueryThreads {
  private QueryThreads() {}

  /** {@code failureHandler} gets whatever {@code task} throws, and must end the query. */
  public static void startThread(Runnable task, Consumer<Throwable> failureHandler) {
    Thread.ofVirtual()
        .uncaughtExceptionHandler((_, failure) -> failureHandler.accept(failure))
        .start(task);
  }
}
