package io.crosswind.testbed.benchmark;

import io.crosswind.testbed.workload.Query;
import java.util.List;

/** The queries of a run in order of arrival, and the disturbances that accompany them. */
public record Trace(List<Arrival> arrivals, List<Disturbance> disturbances) {

  /** The part of a scenario that a query belongs to. Each phase is also reported separately. */
  public enum Phase {
    BACKGROUND,
    BURST,
    CLIFF,
    OVERLOAD,
    RECOVERY
  }

  /** A query and its scheduled arrival, in seconds from the trace's start. */
  public record Arrival(double seconds, Phase phase, Query query) {}
}
