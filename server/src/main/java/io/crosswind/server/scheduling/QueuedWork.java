package io.crosswind.server.scheduling;

/**
 * The statements that wait for the first slot of a lease.
 *
 * @param idleSeconds the expected idle seconds of the shortest statement
 * @param byteCount the expected output of all statements
 * @param ageSeconds the time since the query arrived, which orders the queue
 */
public record QueuedWork(String user, double idleSeconds, double byteCount, double ageSeconds) {

  /**
   * Returns the time since the deadline by which a gateway orders its queue; negative before it.
   */
  public double getOverdueSeconds() {
    return ageSeconds - SlotScheduler.computeDeadlineSeconds(idleSeconds);
  }

  public QueuedWork withAgeSeconds(double newAgeSeconds) {
    return new QueuedWork(user, idleSeconds, byteCount, newAgeSeconds);
  }
}
