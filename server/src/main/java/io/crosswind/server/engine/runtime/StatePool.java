package io.crosswind.server.engine.runtime;

import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Lends each running task a state of its own, and creates no more states than run at once. */
public final class StatePool<T> {
  private final Supplier<T> factory;
  private final Deque<T> idleStates = new ConcurrentLinkedDeque<>();
  private final Queue<T> allStates = new ConcurrentLinkedQueue<>();

  public StatePool(Supplier<T> factory) {
    this.factory = factory;
  }

  public void useState(Consumer<T> action) {
    T state = idleStates.poll();
    if (state == null) {
      state = factory.get();
      allStates.add(state);
    }
    action.accept(state);
    idleStates.push(state);
  }

  public List<T> listStates() {
    return List.copyOf(allStates);
  }
}
