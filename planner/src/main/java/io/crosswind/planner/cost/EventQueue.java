package io.crosswind.planner.cost;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The clock and the pending events of a discrete-event simulation. Not thread-safe. */
public final class EventQueue {
  private record Event(double timeSeconds, long sequenceNumber, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Double.compare(timeSeconds, other.timeSeconds);
      return order != 0 ? order : Long.compare(sequenceNumber, other.sequenceNumber);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private double nowSeconds;
  private long nextSequenceNumber;

  public double getNowSeconds() {
    return nowSeconds;
  }

  public void scheduleAfter(double delaySeconds, Runnable action) {
    events.add(new Event(nowSeconds + Math.max(0, delaySeconds), nextSequenceNumber++, action));
  }

  /** Runs events in order of time until {@code isDone} holds or none is left. */
  public void runUntil(BooleanSupplier isDone) {
    while (!events.isEmpty() && !isDone.getAsBoolean()) {
      Event event = events.remove();
      nowSeconds = event.timeSeconds();
      event.action().run();
    }
  }
}
