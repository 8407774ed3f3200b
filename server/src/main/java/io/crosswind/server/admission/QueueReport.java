package io.crosswind.server.admission;

import java.util.List;
import java.util.Map;

/** What one node publishes about its queues. It replaces that node's previous report. */
record QueueReport(
    List<Entry> entries, SiteStalls stalls, Map<String, Integer> queryCountsByGroup) {
  static final QueueReport EMPTY = new QueueReport(List.of(), SiteStalls.NONE, Map.of());

  /**
   * The sender's queries at one resource, in the units of {@link Demand#amount}.
   *
   * @param waitingAmount the work of the queries that wait for their plans or their start
   * @param utilization the fraction of the resource that its started queries would use
   */
  record Entry(
      Resource resource,
      int startedCount,
      float startedAmount,
      float utilization,
      float waitingAmount) {}
}
