package io.crosswind.testbed.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import io.crosswind.testbed.fleet.CrosswindNode;
import io.crosswind.testbed.process.TestbedException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Asks the nodes which of them has a role. A role may have moved by the time it is used. */
record RoleFinder(List<CrosswindNode> nodes, HttpObserver http) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern LEADER_METRIC =
      Pattern.compile("^crosswind_query_log_leader\\S* 1", Pattern.MULTILINE);

  Optional<CrosswindNode> findLeader() {
    return nodes.stream()
        .filter(node ->
            http.readResource(node, "/metrics").filter(LEADER_METRIC.asPredicate()).isPresent())
        .findFirst();
  }

  Optional<CrosswindNode> findGateway(String server) {
    return http.readResource(nodes.getFirst(), "/v1/cluster").stream()
        .flatMap(body -> Streams.stream(parseJson(body).path("servers")))
        .filter(entry -> entry.path("name").asText().equals(server))
        .flatMap(entry ->
            nodes.stream().filter(node -> node.getId().equals(entry.path("gateway").asText())))
        .findFirst();
  }

  private static JsonNode parseJson(String body) {
    try {
      return JSON.readTree(body);
    } catch (IOException e) {
      throw new TestbedException("GET /v1/cluster returned " + body, e);
    }
  }
}
