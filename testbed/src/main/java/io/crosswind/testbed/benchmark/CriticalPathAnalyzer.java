package io.crosswind.testbed.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import io.crosswind.testbed.wan.Link;
import io.crosswind.testbed.wan.Topology;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Derives the {@link CriticalPath} from a Crosswind query report.
 *
 * @param regionsBySite the region of each node and each source server
 */
record CriticalPathAnalyzer(Topology topology, Map<String, String> regionsBySite) {

  /** Returns empty if no stage of the final plan has finished. */
  Optional<CriticalPath> analyzeReport(JsonNode report) {
    Map<Integer, JsonNode> stagesById = new LinkedHashMap<>();
    for (JsonNode stage : report.path("stages")) {
      if (stage.path("is_in_final_plan").asBoolean()
          && stage.path("state").asText().equals("finished")) {
        stagesById.put(stage.path("id").asInt(), stage);
      }
    }
    String coordinator = report.path("node").asText();
    return findLastProducer(List.copyOf(stagesById.values()), coordinator)
        .map(last -> followProducers(report, stagesById, last));
  }

  private CriticalPath followProducers(
      JsonNode report, Map<Integer, JsonNode> stagesById, JsonNode last) {
    String coordinator = report.path("node").asText();
    double propagationMillis = 0;
    double sourceMillis = 0;
    // No stage can start before planning has ended and its assignment has arrived.
    double nodeMillis =
        Math.max(
            0,
            stagesById.values().stream()
                .mapToDouble(stage ->
                    stage.path("start_ms").asDouble() - getDelayMillis(coordinator, getNode(stage)))
                .min()
                .orElseThrow());
    String consumerNode = coordinator;
    for (Optional<JsonNode> next = Optional.of(last); next.isPresent(); ) {
      JsonNode stage = next.get();
      String node = getNode(stage);
      String site = stage.path("site").asText();
      propagationMillis += getDelayMillis(node, consumerNode);
      if (site.equals(node)) {
        nodeMillis += getBusyMillis(stage);
      } else {
        propagationMillis += 2 * getDelayMillis(node, site);
        sourceMillis += getBusyMillis(stage);
      }
      consumerNode = node;
      next =
          findLastProducer(
              stage
                  .path("inputs")
                  .valueStream()
                  .map(id -> stagesById.get(id.asInt()))
                  .filter(Objects::nonNull)
                  .toList(),
              node);
    }
    propagationMillis += getDelayMillis(coordinator, consumerNode);
    double actualMillis = report.path("actual_ms").asDouble();
    double deliveryMillis = Math.max(0, actualMillis - estimateArrivalMillis(last, coordinator));
    return new CriticalPath(
        propagationMillis,
        Math.max(0, actualMillis - propagationMillis - sourceMillis - nodeMillis - deliveryMillis),
        sourceMillis,
        nodeMillis + deliveryMillis);
  }

  private Optional<JsonNode> findLastProducer(List<JsonNode> stages, String consumerNode) {
    return stages.stream()
        .max(Comparator.comparingDouble(stage -> estimateArrivalMillis(stage, consumerNode)));
  }

  /** A report has only each stage's longest transfer, which is not that to its own node. */
  private double estimateArrivalMillis(JsonNode stage, String consumerNode) {
    boolean hasRemoteOutput = stage.path("bytes").asLong() > 0;
    double networkMillis =
        getNode(stage).equals(consumerNode) && hasRemoteOutput
            ? 2 * getDelayMillis(consumerNode, stage.path("site").asText())
            : stage.path("network_ms").asDouble();
    return stage.path("start_ms").asDouble() + getBusyMillis(stage) + networkMillis;
  }

  private double getDelayMillis(String fromSite, String toSite) {
    return fromSite.equals(toSite)
        ? 0
        : topology.getConditions(new Link(getRegion(fromSite), getRegion(toSite))).rttMillis() / 2;
  }

  private String getRegion(String site) {
    return Objects.requireNonNull(regionsBySite.get(site), () -> "no region for site " + site);
  }

  private static String getNode(JsonNode stage) {
    return stage.path("node").asText();
  }

  private static double getBusyMillis(JsonNode stage) {
    return stage.path("queue_ms").asDouble() + stage.path("source_ms").asDouble();
  }
}
