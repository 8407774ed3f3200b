package io.crosswind.server.admission;

import io.crosswind.planner.plan.Site;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Tells a lasting overload from a burst. A burst may fill a queue up to {@code max_queue_ms}. A
 * queue that stays full adds latency but no throughput, so while a resource keeps refusing queries,
 * its limit is halved.
 */
final class OverloadTracker {
  static final double OVERLOAD_WAIT_FRACTION = 0.5;

  /** An overload ends this fraction of {@code max_queue_ms} after its last planned refusal. */
  private static final double DURATION_FRACTION = 0.3;

  private final Map<Object, Long> endNanosByResource = new ConcurrentHashMap<>();
  private final LongSupplier nanoClock;

  OverloadTracker(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  double getMaxWaitSeconds(Resource resource, double maxQueueSeconds) {
    Long endNanos = endNanosByResource.get(toKey(resource));
    return endNanos != null && endNanos - nanoClock.getAsLong() > 0
        ? OVERLOAD_WAIT_FRACTION * maxQueueSeconds
        : maxQueueSeconds;
  }

  /** Returns when the overload ends unless another query is refused. */
  long recordRefusal(Resource resource, double maxQueueSeconds) {
    long endNanos = nanoClock.getAsLong() + (long) (DURATION_FRACTION * maxQueueSeconds * 1e9);
    endNanosByResource.put(toKey(resource), endNanos);
    return endNanos;
  }

  /** The copies of a source fill together, because a plan takes the one with the shortest queue. */
  private static Object toKey(Resource resource) {
    return resource instanceof Resource.SiteResource(Site.Server server)
        ? server.source()
        : resource;
  }
}
