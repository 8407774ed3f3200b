package io.crosswind.server.scheduling;

/**
 * How fast a server has recently worked off its queue.
 *
 * @param slowdown the elapsed seconds per idle second of queued work, or 0 if unknown
 * @param statementSeconds the typical idle seconds of the statements that were measured
 * @param stallSeconds how long statements have claimed every connection without any of them ending
 * @param longStallSeconds the same for long statements, and the connections that they may use
 */
public record DrainRate(
    double slowdown, double statementSeconds, double stallSeconds, double longStallSeconds) {
  public static final DrainRate UNKNOWN = new DrainRate(0, 0);

  public DrainRate(double slowdown, double statementSeconds) {
    this(slowdown, statementSeconds, 0, 0);
  }
}
