package io.crosswind.server.engine.runtime;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Lends each running task a state of its own, and creates no more states than run at once. While
 * the node is short of memory, tasks take turns with the existing states instead.
 */
public final class StatePool<T> {
  private final StageContext context;
  private final Supplier<T> factory;
  private final BlockingDeque<T> idleStates = new LinkedBlockingDeque<>();
  private final List<T> allStates = new ArrayList<>();

  public StatePool(StageContext context, Supplier<T> factory) {
    this.context = context;
    this.factory = factory;
  }

  /** Another task may wait for {@code action}, which must neither block nor yield to a task. */
  public void useState(Consumer<T> action) {
    T state = acquireState();
    try {
      action.accept(state);
    } finally {
      idleStates.push(state);
    }
  }

  public synchronized List<T> listStates() {
    return List.copyOf(allStates);
  }

  private T acquireState() {
    T idleState = idleStates.poll();
    if (idleState != null) {
      return idleState;
    }
    synchronized (this) {
      if (allStates.isEmpty() || context.hasOptionalMemory()) {
        allStates.add(factory.get());
        return allStates.getLast();
      }
    }
    return Uninterruptibles.takeUninterruptibly(idleStates);
  }
}
