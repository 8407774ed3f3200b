package io.crosswind.testbed.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;

/**
 * What the reference's EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) says of each table's scans.
 *
 * @param timeSharesByTable the fraction of the execution time that the table's scans took
 * @param pageCountsByTable page accesses, including those of the table's indexes
 */
record ReferencePlan(Map<String, Double> timeSharesByTable, Map<String, Long> pageCountsByTable) {

  static ReferencePlan parsePlan(JsonNode explanation) {
    var plan = new ReferencePlan(new HashMap<>(), new HashMap<>());
    JsonNode root = explanation.path(0);
    plan.addScans(root.path("Plan"), Math.max(1e-3, root.path("Execution Time").asDouble()));
    return plan;
  }

  private void addScans(JsonNode node, double executionMillis) {
    double millis = computeMillis(node);
    long pageCount = countPages(node);
    for (JsonNode child : node.path("Plans")) {
      addScans(child, executionMillis);
      if (child.has("Subplan Name")) {
        millis -= computeMillis(child);
        pageCount -= countPages(child);
      }
    }
    if (node.has("Relation Name")) {
      String table = node.path("Relation Name").asText();
      timeSharesByTable.merge(table, Math.max(0, millis) / executionMillis, Double::sum);
      pageCountsByTable.merge(table, Math.max(0, pageCount), Long::sum);
    }
  }

  private static double computeMillis(JsonNode node) {
    return node.path("Actual Total Time").asDouble() * node.path("Actual Loops").asDouble();
  }

  private static long countPages(JsonNode node) {
    return node.path("Shared Hit Blocks").asLong() + node.path("Shared Read Blocks").asLong();
  }
}
