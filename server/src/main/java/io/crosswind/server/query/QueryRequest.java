package io.crosswind.server.query;

import io.crosswind.planner.optimizer.context.PlannerOptions;
import io.crosswind.planner.schema.SessionSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query to run.
 *
 * @param parameterValues PostgreSQL's text, with null for NULL
 * @param timeoutMillis the session's {@code statement_timeout}, or 0 for none
 * @param receivedNanos {@code System.nanoTime()} when the request arrived; estimated and actual
 *     time count from it
 */
public record QueryRequest(
    String user,
    AnalyzedQuery query,
    List<@Nullable String> parameterValues,
    SessionSettings settings,
    PlannerOptions options,
    long timeoutMillis,
    long receivedNanos) {}
