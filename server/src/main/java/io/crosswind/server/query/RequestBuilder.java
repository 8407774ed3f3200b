package io.crosswind.server.query;

import java.time.Instant;

/** Builds a request again, for a takeover or after a schema change. */
public interface RequestBuilder {
  /** Analyzes, authorizes and rewrites {@code query} exactly as its submission did. Blocks. */
  QueryRequest buildRequest(ClientQuery query, Instant submissionTime);
}
