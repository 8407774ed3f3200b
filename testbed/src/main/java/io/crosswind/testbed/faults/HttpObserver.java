package io.crosswind.testbed.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import io.crosswind.testbed.fleet.CrosswindNode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Sends single HTTP requests, without retries, and adds the responses to a query's history. */
final class HttpObserver implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Longer than most faults, so that the response of a paused node is seen when it resumes. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private final FaultTimeline timeline;
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  HttpObserver(FaultTimeline timeline) {
    this.timeline = timeline;
  }

  /** Submits the query with its name as the Idempotency-Key. */
  void submitQuery(QueryHistory history, CrosswindNode node) {
    boolean wasAcknowledged = history.getAcknowledgement() != null;
    ObjectNode submission = JSON.createObjectNode().put("sql", history.query.sql());
    history.getSettings().forEach(submission.putObject("settings")::put);
    String body = submission.toString();
    try {
      HttpResponse<String> response =
          sendRequest(
              createRequest(node, "")
                  .header("Content-Type", "application/json")
                  .header("Idempotency-Key", history.name)
                  .POST(HttpRequest.BodyPublishers.ofString(body)));
      int status = response.statusCode();
      if (status == 202) {
        JsonNode reply = JSON.readTree(response.body());
        history.observeAcknowledgement(
            node.getId(), reply.path("id").asText(), reply.path("estimated_ms").asDouble());
        return;
      }
      history.recordEvent("refused by " + node.getId(), status + " " + response.body());
      if (wasAcknowledged && status != 503) {
        history.reportViolation(
            Promise.IDEMPOTENT_SUBMISSION, status + " for a known key: " + response.body());
      }
      if (history.timeoutMillis != 0 && status == 400 && response.body().contains("\"57014\"")) {
        return;
      }
      if ((status != 429 && status != 503)
          || response.headers().firstValue("Retry-After").isEmpty()) {
        history.reportViolation(Promise.RETRY_HINT, status + " " + response.body());
      }
    } catch (IOException e) {
      history.recordEvent("no reply to the submission from " + node.getId(), e);
    }
  }

  /** Reads the report of an acknowledged query, and returns whether it showed a final state. */
  boolean readReport(QueryHistory history, CrosswindNode node, int waitMillis) {
    QueryHistory.FinalReport earlierReport = history.getFinalReport();
    boolean wasAnswered = history.getAnswerNanos() != null;

    try {
      String body = readBody(history, node, "GET", "?wait_ms=" + waitMillis);
      if (history.observeReport(node.getId(), JSON.readValue(body, ObjectNode.class))) {
        return true;
      }
      if (earlierReport != null || wasAnswered) {
        history.reportViolation(Promise.CATCH_UP, node.getId() + " reports " + body);
      }
    } catch (IOException e) {
      history.recordEvent("no report from " + node.getId(), e);
    }
    return false;
  }

  /** Cancels an acknowledged query. */
  void cancelQuery(QueryHistory history, CrosswindNode node) {
    history.recordEvent("cancellation sent to " + node.getId(), "");
    try {
      String body = readBody(history, node, "DELETE", "");
      if (!history.observeReport(node.getId(), JSON.readValue(body, ObjectNode.class))) {
        history.reportViolation(Promise.TIMELY_INTERRUPTION, "the cancellation returned " + body);
      }
    } catch (IOException e) {
      history.recordEvent("no reply to the cancellation from " + node.getId(), e);
    }
  }

  /** Returns the states in the node's list of queries by ID, or an empty map without a list. */
  Map<String, String> listStates(CrosswindNode node) {
    var statesById = new HashMap<String, String>();
    try {
      for (JsonNode report :
          JSON.readTree(readResource(node, "/v1/queries").orElse("{}")).path("queries")) {
        statesById.put(report.path("id").asText(), report.path("state").asText());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return statesById;
  }

  /**
   * Reads all pages of a succeeded query, alternating among {@code nodes}. Returns false if none of
   * them serves some page.
   */
  boolean readResult(QueryHistory history, List<CrosswindNode> nodes) {
    var rows = new ArrayList<String>();
    String parameters = "";
    int failureCount = 0;
    for (int requestIndex = 0; failureCount < nodes.size(); requestIndex++) {
      CrosswindNode node = nodes.get(requestIndex % nodes.size());
      try {
        JsonNode page = JSON.readTree(readBody(history, node, "GET", "/results" + parameters));
        for (JsonNode row : page.path("rows")) {
          rows.add(CheckedQuery.formatRow(Streams.stream(row).map(JsonNode::textValue).toList()));
        }
        if (!page.hasNonNull("next_cursor")) {
          history.observeRows(node.getId(), rows);
          return true;
        }
        parameters = "?cursor=" + URLEncoder.encode(page.path("next_cursor").asText(), UTF_8);
        failureCount = 0;
      } catch (IOException e) {
        history.recordEvent("no result from " + node.getId(), e);
        failureCount++;
      }
    }
    return false;
  }

  /** Returns the body of a resource that belongs to no query, if the node serves it. */
  Optional<String> readResource(CrosswindNode node, String path) {
    try {
      return Optional.of(
              sendRequest(
                  HttpRequest.newBuilder(node.getHttpUri().resolve(path)).timeout(REQUEST_TIMEOUT)))
          .filter(response -> response.statusCode() == 200)
          .map(HttpResponse::body);
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns whether more disks were lost than a result is promised to survive. */
  boolean mayResultBeLost(QueryHistory history) {
    return timeline.hasDoubleDiskLossSince(history.submitNanos);
  }

  private String readBody(QueryHistory history, CrosswindNode node, String method, String suffix)
      throws IOException {
    String id = requireNonNull(history.getAcknowledgement()).id();
    HttpResponse<String> response =
        sendRequest(
            createRequest(node, "/" + id + suffix)
                .method(method, HttpRequest.BodyPublishers.noBody()));
    if (response.statusCode() == 200) {
      return response.body();
    }
    String description =
        "%d from %s: %s".formatted(response.statusCode(), node.getId(), response.body());
    if (response.statusCode() == 404) {
      history.reportViolation(Promise.NEVER_LOST, description);
    } else if (response.statusCode() == 410 && !mayResultBeLost(history)) {
      history.reportViolation(Promise.DURABLE_RESULT, description);
    }
    throw new IOException(description);
  }

  private static HttpRequest.Builder createRequest(CrosswindNode node, String suffix) {
    return HttpRequest.newBuilder(node.getHttpUri().resolve("/v1/queries" + suffix))
        .timeout(REQUEST_TIMEOUT);
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request) throws IOException {
    try {
      // The request's own timeout ends with the headers.
      return client
          .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
          .get(2 * REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw new IOException("the response stopped before its end", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(e.toString());
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
