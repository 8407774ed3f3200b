package io.crosswind.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.io.CountingOutputStream;
import com.google.common.primitives.Longs;
import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.server.concurrent.CancellationToken;
import io.crosswind.server.concurrent.FairSemaphore;
import io.crosswind.server.query.QueryAccess;
import io.crosswind.server.query.QueryReport;
import io.crosswind.server.query.QueryState;
import io.crosswind.server.query.ResultPage;
import io.crosswind.server.security.AccessControl;
import io.crosswind.server.security.Client;
import io.crosswind.server.sql.policy.UserRights;
import io.crosswind.server.sql.session.MemoryAccount;
import io.crosswind.server.sql.session.QueryDispatcher;
import io.crosswind.server.sql.systemcatalog.ApiJson;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.jspecify.annotations.Nullable;

/** The handlers under {@code /v1/queries}. */
final class QueryEndpoints {
  private static final int MAX_BODY_BYTE_COUNT = 8 << 20;

  private static final long MAX_WAIT_MILLIS = 600_000;
  private static final int MAX_IDEMPOTENCY_KEY_LENGTH = 255;
  private static final int DEFAULT_LIST_LENGTH = 100;
  private static final int MAX_LIST_LENGTH = 1_000;
  private static final List<String> FORMATS = List.of("json", "csv", "csv_raw");

  private static final long PAGE_HEAP_BYTE_COUNT = 64 << 20;
  private static final int RESERVED_PAGE_COUNT = 8;
  private static final long PAGE_QUEUE_MILLIS = 20_000;
  private static final Duration DOWNLOAD_IDLE_TIMEOUT = Duration.ofMinutes(15);

  /** A page stays in memory until its client has read it. */
  private final FairSemaphore pages =
      new FairSemaphore(
          Math.clamp(Runtime.getRuntime().maxMemory() / PAGE_HEAP_BYTE_COUNT, 4, 1000),
          RESERVED_PAGE_COUNT);

  private final AtomicInteger downloadCount = new AtomicInteger();
  private final QueryDispatcher dispatcher;
  private final AccessControl accessControl;

  QueryEndpoints(QueryDispatcher dispatcher, AccessControl accessControl) {
    this.accessControl = accessControl;
    this.dispatcher = dispatcher;
  }

  void submitQuery(Context context) throws IOException {
    try (MemoryAccount memory = dispatcher.createMemoryAccount(RequestGuard.getClient(context))) {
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
    long limit = Math.min(MAX_LIST_LENGTH, readCount(context, "limit", DEFAULT_LIST_LENGTH));
    List<ObjectNode> queries =
        dispatcher.listReports(RequestGuard.getClient(context), limit).stream()
            .limit("true".equals(context.queryParam("unfinished")) ? Long.MAX_VALUE : limit)
            .map(ApiJson::formatSummary)
            .toList();
    context.json(Map.of("queries", queries));
  }

  void getQuery(Context context) {
    context.json(
        formatReport(
            context,
            getReport(context, Math.min(MAX_WAIT_MILLIS, readCount(context, "wait_ms", 0)))));
  }

  void cancelQuery(Context context) {
    dispatcher.cancelQuery(RequestGuard.getClient(context), getReport(context, 0));
    context.json(formatReport(context, getReport(context, 0)));
  }

  void getAnnotations(Context context) {
    QueryReport report = getReport(context, 0);
    context.json(
        ApiJson.formatAnnotations(dispatcher.readAnnotations(report))
            .put("can_share", dispatcher.canManageQuery(RequestGuard.getClient(context), report)));
  }

  void shareQuery(Context context, boolean isShared) {
    dispatcher.shareQuery(RequestGuard.getClient(context), getReport(context, 0), isShared);
    getAnnotations(context);
  }

  private boolean canSeeHiddenRows(Context context, QueryAccess access) {
    UserRights rights = dispatcher.getRights(RequestGuard.getClient(context));
    return access.hasPolicies() ? rights.user().isAdmin() : rights.canReadAllTables();
  }

  /** The counts of a stage, which a switch's reason repeats, precede a granted view's filter. */
  private ObjectNode formatReport(Context context, QueryReport report) {
    ObjectNode json = ApiJson.formatReport(report);
    QueryAccess access = report.access();
    if (access.hasHiddenRows() && !canSeeHiddenRows(context, access)) {
      if (access.hasPolicies()) {
        json.path("stages")
            .forEach(stage -> ((ObjectNode) stage).put("sql", QueryAccess.HIDDEN_SQL));
      }
      json.path("stages")
          .forEach(stage ->
              ((ObjectNode) stage)
                  .putNull("estimated_rows")
                  .putNull("actual_rows")
                  .putNull("bytes")
                  .put("state", "hidden"));
      json.path("switches")
          .forEach(
              planSwitch -> ((ObjectNode) planSwitch).put("reason", QueryAccess.HIDDEN_REASON));
    }
    return json;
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
    boolean acceptsCsv =
        Objects.requireNonNullElse(context.header("Accept"), "").startsWith("text/csv");
    String format =
        Objects.requireNonNullElse(context.queryParam("format"), acceptsCsv ? "csv" : "json");
    if (!FORMATS.contains(format)) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "format must be one of %s, got \"%s\"".formatted(FORMATS, format));
    }
    EndPoint endPoint =
        ServletContextRequest.getServletContextRequest(context.req())
            .getServletChannel()
            .getEndPoint();
    long idleTimeoutMillis = endPoint.getIdleTimeout();
    endPoint.setIdleTimeout(DOWNLOAD_IDLE_TIMEOUT.toMillis());
    downloadCount.incrementAndGet();
    try (var _ =
        pages.acquirePermit(
            RequestGuard.getClient(context).userName(),
            PAGE_QUEUE_MILLIS,
            "other downloads",
            new CancellationToken())) {
      sendResults(context, report, format);
    } finally {
      endPoint.setIdleTimeout(idleTimeoutMillis);
      downloadCount.decrementAndGet();
    }
  }

  boolean hasDownloads() {
    return downloadCount.get() > 0;
  }

  private void sendResults(Context context, QueryReport report, String format) throws IOException {
    Client client = RequestGuard.getClient(context);
    dispatcher.checkResultGrants(client, report);
    ResultPage page = readPage(context, report, context.queryParam("cursor"));
    accessControl.recordEvent("read_result", client, Map.of("query_id", report.id()));
    if (!report.skippedSources().isEmpty()) {
      context.header(
          "Crosswind-Skipped-Sources",
          report.skippedSources().stream()
              .map(source -> URLEncoder.encode(source, StandardCharsets.UTF_8))
              .collect(Collectors.joining(",")));
    }
    if (format.equals("json")) {
      sendJson(context, report, page);
    } else {
      sendCsv(context, report, page, format.equals("csv"));
    }
  }

  void listTables(Context context) {
    context
        .contentType(ContentType.APPLICATION_JSON)
        .result(dispatcher.describeTables(RequestGuard.getClient(context)));
  }

  private static void sendJson(Context context, QueryReport report, ResultPage page)
      throws IOException {
    context.contentType(ContentType.APPLICATION_JSON);
    var output = new CountingOutputStream(context.outputStream());
    try {
      PageWriter.writePage(page, report.skippedSources(), output);
    } catch (RuntimeException failure) {
      if (output.getCount() == 0) {
        throw failure;
      }
      abortResponse(context, failure);
    }
  }

  private static void abortResponse(Context context, Exception failure) {
    ServletContextRequest.getServletContextRequest(context.req())
        .getServletChannel()
        .abort(failure);
  }

  private void sendCsv(
      Context context, QueryReport report, ResultPage firstPage, boolean isForSpreadsheet)
      throws IOException {
    context
        .contentType("text/csv; charset=utf-8")
        .header(
            "Content-Disposition",
            "attachment; filename=\"%s%s.csv\""
                .formatted(report.id(), isForSpreadsheet ? "" : "-raw"));
    // CSV has no end marker, so the body must never be delimited by the end of the connection.
    if (context.protocol().equals("HTTP/1.0")) {
      var counter = new CountingOutputStream(OutputStream.nullOutputStream());
      writeCsv(context, report, firstPage, isForSpreadsheet, counter);
      context.res().setContentLengthLong(counter.getCount());
    } else {
      context.header("Transfer-Encoding", "chunked");
    }
    try {
      context.res().flushBuffer();
      writeCsv(context, report, firstPage, isForSpreadsheet, context.outputStream());
      context.res().flushBuffer();
    } catch (IOException | RuntimeException failure) {
      abortResponse(context, failure);
    }
  }

  private void writeCsv(
      Context context,
      QueryReport report,
      ResultPage firstPage,
      boolean isForSpreadsheet,
      OutputStream output)
      throws IOException {
    var writer = new CsvWriter(firstPage.columns(), isForSpreadsheet, output);
    ResultPage page = firstPage;
    writer.writePage(page);
    while (page.nextCursor() != null) {
      page = readPage(context, report, page.nextCursor());
      writer.writePage(page);
    }
  }

  private ResultPage readPage(Context context, QueryReport report, @Nullable String cursor) {
    return dispatcher
        .readResultPage(RequestGuard.getClient(context), report, cursor)
        .orElseThrow(() ->
            new ApiException(
                HttpStatus.GONE,
                SqlState.UNDEFINED_OBJECT,
                "the result of query %s has expired, is lost, or went to a SQL client"
                    .formatted(report.id())));
  }

  private static byte[] readBody(Context context, MemoryAccount memory) throws IOException {
    byte[] body = memory.readBytes(context.req().getInputStream(), MAX_BODY_BYTE_COUNT + 1);
    if (body.length > MAX_BODY_BYTE_COUNT) {
      throw new ApiException(
          HttpStatus.CONTENT_TOO_LARGE,
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the request body exceeds %d bytes".formatted(MAX_BODY_BYTE_COUNT));
    }
    return body;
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
