package io.crosswind.planner.error;

import org.jspecify.annotations.Nullable;

/**
 * A serializable error.
 *
 * @param position 1-based character index in the client's SQL text, or 0 if there is none
 * @param retryAfterMillis when the client should resubmit a refused query, or 0
 * @param cause null unless some code treats this error differently from others with its SQLSTATE
 * @param source the source whose outage, missing schema or failed check causes this error, if any
 */
public record QueryError(
    String sqlState,
    String message,
    @Nullable String detail,
    @Nullable String hint,
    int position,
    long retryAfterMillis,
    Kind kind,
    @Nullable Cause cause,
    @Nullable String source) {

  /** A message may quote a whole value, and reports and retries copy it many times. */
  public static final int MAX_TEXT_LENGTH = 64 << 10;

  private static final String ELLIPSIS = "...";

  /** The errors that their SQLSTATE does not identify. */
  public enum Cause {
    /** The client cancelled the query or disconnected. A timeout has the same SQLSTATE. */
    CLIENT_CANCELLATION,
    /** A source has no server with a live gateway, and no failure of the source explains that. */
    NO_REACHABLE_SERVER,
    /** A node has other versions of PostgreSQL, ICU or the C library than the coordinator. */
    LIBRARY_MISMATCH,
    /** The keys or rows that a statement sends to a source exceed the memory or the limit. */
    OVERSIZED_PARAMETERS,
    /** A partition has a row outside its declared values. */
    PARTITION_GUARD,
    /** The result exceeds {@code limits.max_result_mb}, as it would under every plan. */
    RESULT_LIMIT,
    /** A source lacks a partition's table, as the catalog already says. */
    MISSING_PARTITION,
    /** A node has dropped the rows that a stage or a transfer was to read. */
    RELEASED_ROWS,
    /** A spool exceeds its share of a node's spill space. */
    SPILL_LIMIT
  }

  /** What the coordinator can do about an error. */
  public enum Kind {
    /** The query fails. */
    PERMANENT,
    /**
     * The site lost its connection, snapshot or process; the stage may succeed if it runs again.
     */
    TRANSIENT,
    /** A source table no longer matches the catalog; the query must be analyzed again. */
    SCHEMA_CHANGED
  }

  public QueryError {
    message = truncateText(message, MAX_TEXT_LENGTH);
  }

  public QueryError(
      String sqlState,
      String message,
      @Nullable String detail,
      @Nullable String hint,
      int position,
      long retryAfterMillis,
      Kind kind) {
    this(sqlState, message, detail, hint, position, retryAfterMillis, kind, null, null);
  }

  /** Never splits a surrogate pair, which would not survive encoding. */
  public static String truncateText(String text, int maxLength) {
    if (text.length() <= maxLength) {
      return text;
    }
    int end = maxLength - ELLIPSIS.length();
    return text.substring(0, Character.isLowSurrogate(text.charAt(end)) ? end - 1 : end) + ELLIPSIS;
  }

  public static QueryError ofCancellation(String message) {
    return of(SqlState.QUERY_CANCELED, message).withCause(Cause.CLIENT_CANCELLATION);
  }

  public static QueryError of(String sqlState, String message) {
    return new QueryError(sqlState, message, null, null, 0, 0, Kind.PERMANENT);
  }

  /** Returns a refusal that tells the client to resubmit after {@code retryAfterMillis}. */
  public static QueryError ofRefusal(String sqlState, String message, long retryAfterMillis) {
    return new QueryError(
        sqlState,
        message,
        null,
        "retry_after_ms=" + retryAfterMillis,
        0,
        retryAfterMillis,
        Kind.PERMANENT);
  }

  /** Returns the error of a {@link QueryException}, or an internal error for any other failure. */
  public static QueryError fromThrowable(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof QueryException queryException) {
        return queryException.getError();
      }
    }
    return of(SqlState.INTERNAL_ERROR, "internal error: " + failure);
  }

  public QueryError withKind(Kind newKind) {
    return new QueryError(
        sqlState, message, detail, hint, position, retryAfterMillis, newKind, cause, source);
  }

  public QueryError withCause(@Nullable Cause newCause) {
    return new QueryError(
        sqlState, message, detail, hint, position, retryAfterMillis, kind, newCause, source);
  }

  public QueryError withSource(@Nullable String newSource) {
    return new QueryError(
        sqlState, message, detail, hint, position, retryAfterMillis, kind, cause, newSource);
  }

  public QueryError withDetail(String newDetail) {
    return new QueryError(
        sqlState, message, newDetail, hint, position, retryAfterMillis, kind, cause, source);
  }

  public QueryError withMessage(String newMessage) {
    return new QueryError(
        sqlState, newMessage, detail, hint, position, retryAfterMillis, kind, cause, source);
  }

  /** Drops a position that refers to other text than the client's. */
  public QueryError withoutPosition() {
    return new QueryError(
        sqlState, message, detail, hint, 0, retryAfterMillis, kind, cause, source);
  }
}
