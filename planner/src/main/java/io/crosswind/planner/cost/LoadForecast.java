package io.crosswind.planner.cost;

/**
 * How a site's load is expected to change.
 *
 * @param persistenceSeconds the median time for which the current load will last
 * @param laterSlowdown the slowdown of a single stage after that: the site's long-run average
 */
public record LoadForecast(double persistenceSeconds, double laterSlowdown) {
  public static final LoadForecast CONSTANT = new LoadForecast(Double.POSITIVE_INFINITY, 1);
}
