package io.crosswind.server.exchange;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/** The progress of one message over its first link. Thread-safe. */
public final class Transmission {
  /** States only advance. */
  public enum State {
    /** No byte has been written to a connection. */
    QUEUED,
    /** The message is in TCP, which delivers it unless the connection closes. */
    SENDING,
    /** The next node has acknowledged it, or it is too small to be acknowledged. */
    DELIVERED,
    /** It was withdrawn or dropped, or its connection has closed. */
    LOST
  }

  private final AtomicReference<State> state = new AtomicReference<>(State.QUEUED);
  private final Runnable lossListener;

  public Transmission() {
    this(() -> {});
  }

  /** {@code lossListener} runs at most once, not after a withdrawal, and must not block. */
  Transmission(Runnable lossListener) {
    this.lossListener = lossListener;
  }

  public State getState() {
    return Objects.requireNonNull(state.get());
  }

  /** Returns whether a second copy on the same route could only delay this one. */
  public boolean isInTransit() {
    State current = getState();
    return current == State.QUEUED || current == State.SENDING;
  }

  /** Returns true if no byte of the message has been or will be sent. */
  public boolean tryWithdraw() {
    return state.compareAndSet(State.QUEUED, State.LOST);
  }

  /** Returns false if the message has been withdrawn. */
  public boolean tryStart() {
    return state.compareAndSet(State.QUEUED, State.SENDING);
  }

  public void markDelivered() {
    state.compareAndSet(State.SENDING, State.DELIVERED);
  }

  public void markLost() {
    State previous =
        state.getAndUpdate(current -> current == State.DELIVERED ? current : State.LOST);
    if (previous == State.QUEUED || previous == State.SENDING) {
      lossListener.run();
    }
  }
}
