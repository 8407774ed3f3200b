package io.crosswind.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import io.crosswind.server.query.ResultPage;
import io.crosswind.server.security.Client;
import io.crosswind.server.session.ApiJson;
import io.crosswind.server.session.MemoryAccount;
import io.crosswind.server.session.QueryDispatcher;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The handlers under {@code /v1/queries}. */
final class QueryEndpoints {
  private static final int MAX_BODY_BYTE_COUNT = 8 << 20;
  private static final int CHUNK_BYTE_COUNT = 8192;

  private static final long MAX_WAIT_MILLIS = 600_000;
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;
  private static final int DEFAULT_LIST_LENGTH = 100;

  private final QueryDispatcher dispatcher;

  QueryEndpoints(QueryDispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  void submitQuery(Context context) throws IOException {
    try (MemoryAccount memory = dispatcher.createMemoryAccount()) {
      submitBody(context, memory);
    }
  }

  private void submitBody(Context context, MemoryAccount memory) throws IOException {
    long receivedNanos = System.nanoTime();
    String idempotencyKey = context.header("Idempotency-Key");
    if (idempotencyKey != null
        && (idempotencyKey.isEmpty() || idempotencyKey.length() > MAX_IDEMPOTENCY_KEY_LENGTH)) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "Idempotency-Key must have 1 to %d characters".formatted(MAX_IDEMPOTENCY_KEY_LENGTH));
    }
    Client client = RequestGuard.getClient(context);
    QueryReport report;
    try {
      Submission submission = Submission.parseBody(readBody(context, memory));
      report =
          dispatcher.submitQuery(
              client,
              submission.sql(),
              submission.parameters(),
              submission.settings(),
              idempotencyKey,
              receivedNanos);
    } catch (QueryException | ApiException failure) {
      if (idempotencyKey == null) {
        throw failure;
      }
      // An error would tell the client that nothing is saved under its key.
      report = dispatcher.findSubmission(client, idempotencyKey).orElseThrow(() -> failure);
    }
    context
        .status(HttpStatus.ACCEPTED)
        .header("Location", "/v1/queries/" + report.id())
        .json(
            JsonNodeFactory.instance
                .objectNode()
                .put("id", report.id())
                .put("estimated_ms", report.estimatedMs()));
  }

  void listQueries(Context context) {
    List<ObjectNode> queries =
        dispatcher
            .listReports(
                RequestGuard.getClient(context), readCount(context, "limit", DEFAULT_LIST_LENGTH))
            .stream()
            .map(ApiJson::formatSummary)
            .toList();
    context.json(Map.of("queries", queries));
  }

  void getQuery(Context context) {
    context.json(
        ApiJson.formatReport(
            getReport(context, Math.min(MAX_WAIT_MILLIS, readCount(context, "wait_ms", 0)))));
  }

  void cancelQuery(Context context) {
    dispatcher.cancelQuery(RequestGuard.getClient(context), getReport(context, 0));
    context.json(ApiJson.formatReport(getReport(context, 0)));
  }

  void getResults(Context context) throws IOException {
    QueryReport report = getReport(context, 0);
    if (report.state() != QueryState.SUCCEEDED) {
      throw new ApiException(
          HttpStatus.CONFLICT,
          Objects.requireNonNullElse(
              report.error(),
              QueryError.of(
                  SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                  "query %s is %s; wait for it with ?wait_ms=N"
                      .formatted(report.id(), Ascii.toLowerCase(report.state().name())))));
    }
    ResultPage page =
        dispatcher
            .readResultPage(RequestGuard.getClient(context), report, context.queryParam("cursor"))
            .orElseThrow(() ->
                new ApiException(
                    HttpStatus.GONE,
                    SqlState.UNDEFINED_OBJECT,
                    "the result of query %s has expired, is lost, or went to a SQL client"
                        .formatted(report.id())));
    context.contentType(ContentType.APPLICATION_JSON);
    PageWriter.writePage(page, context.outputStream());
  }

  private static byte[] readBody(Context context, MemoryAccount memory) throws IOException {
    var body = new ByteArrayOutputStream();
    InputStream input = context.req().getInputStream();
    for (byte[] chunk = input.readNBytes(CHUNK_BYTE_COUNT);
        chunk.length > 0;
        chunk = input.readNBytes(CHUNK_BYTE_COUNT)) {
      if (body.size() + chunk.length > MAX_BODY_BYTE_COUNT) {
        throw new ApiException(
            HttpStatus.CONTENT_TOO_LARGE,
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the request body exceeds %d bytes".formatted(MAX_BODY_BYTE_COUNT));
      }
      memory.addBytes(chunk.length);
      body.writeBytes(chunk);
    }
    return body.toByteArray();
  }

  private QueryReport getReport(Context context, long waitMillis) {
    String id = context.pathParam("id");
    return dispatcher
        .findReport(RequestGuard.getClient(context), id, waitMillis)
        .orElseThrow(() ->
            new ApiException(
                HttpStatus.NOT_FOUND,
                SqlState.UNDEFINED_OBJECT,
                "query \"%s\" does not exist".formatted(id)));
  }

  private static long readCount(Context context, String name, long defaultValue) {
    String text = context.queryParam(name);
    Long count = text == null ? Long.valueOf(defaultValue) : Longs.tryParse(text);
    if (count == null || count < 0) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s must be an integer of at least 0, got \"%s\"".formatted(name, text));
    }
    return count;
  }
}
