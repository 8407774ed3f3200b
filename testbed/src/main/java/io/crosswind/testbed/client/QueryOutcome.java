package io.crosswind.testbed.client;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a client received for one query. */
public sealed interface QueryOutcome {
  /** An answer; {@code timing} is null unless Crosswind reported it. */
  record Succeeded(Answer answer, @Nullable Timing timing) implements QueryOutcome {}

  /** An error of the server, the connection or the client. */
  record Failed(String sqlState, String message) implements QueryOutcome {
    static final String CONNECTION_FAILURE = "08006";
    static final String QUERY_CANCELED = "57014";
    private static final String INSUFFICIENT_RESOURCES = "53000";

    /** Returns whether the query was refused because of overload. */
    public boolean isRefusal() {
      return sqlState.equals(INSUFFICIENT_RESOURCES);
    }
  }

  /** The times that Crosswind reports with each answer. */
  record Timing(String queryId, double estimatedMillis, double actualMillis, int planSwitchCount) {
    private static final Pattern FINAL_NOTICE =
        Pattern.compile(
            "query_id=(\\S+) estimated_ms=([\\d.]+) actual_ms=([\\d.]+) plan_switches=(\\d+)");

    /** Returns the timing in a query's final NOTICE, or null if {@code text} contains none. */
    static @Nullable Timing parseNotice(String text) {
      Matcher matcher = FINAL_NOTICE.matcher(text);
      if (!matcher.find()) {
        return null;
      }
      return new Timing(
          matcher.group(1),
          Double.parseDouble(matcher.group(2)),
          Double.parseDouble(matcher.group(3)),
          Integer.parseInt(matcher.group(4)));
    }
  }
}
