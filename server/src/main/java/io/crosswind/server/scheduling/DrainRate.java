package io.crosswind.server.scheduling;

/**
 * How fast a server has recently worked off its queue.
 *
 * @param slowdown the elapsed seconds per idle second of queued work, or 0 if unknown
 * @param statementSeconds the typical idle seconds of the statements that were measured
 */
public record DrainRate(double slowdown, double statementSeconds) {
  public static final DrainRate UNKNOWN = new DrainRate(0, 0);
}
