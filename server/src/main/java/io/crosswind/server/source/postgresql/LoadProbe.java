package io.crosswind.server.source.postgresql;

import io.crosswind.server.postgres.Command;
import io.crosswind.server.postgres.CommandResult;
import io.crosswind.server.source.ProbeSample;
import java.util.concurrent.CompletableFuture;

/**
 * Measures load on the server's own clock. The probe reads the clock in a loop; a gap of over 200
 * microseconds between two readings is time in which the backend had no processor.
 */
final class LoadProbe {
  private static final String SQL =
      """
      SELECT b, e, c, date_part('epoch', clock_timestamp() - statement_timestamp()) AS s, x,
             repeat('0', $2::int) AS p, a
      FROM (SELECT count(backend_xmin) FILTER (WHERE NOT is_own) AS b,
                   count(wait_event) FILTER (WHERE is_own AND state = 'active') AS x,
                   count(*) FILTER (WHERE is_own AND state = 'active' AND pid <> pg_backend_pid()) AS a
            FROM pg_stat_get_activity(NULL), starts_with(application_name, 'crosswind ') AS is_own
            WHERE datid IS NOT NULL) AS activity,
           (SELECT coalesce(sum(gap), 0) AS e, coalesce(sum(gap) FILTER (WHERE gap < 0.0002), 0) AS c
            FROM (SELECT date_part('epoch', reading - lag(reading) OVER ()) AS gap
                  FROM (SELECT clock_timestamp() AS reading, generate_series(1, $1::int)) AS readings
                 ) AS gaps) AS totals\
      """;

  private LoadProbe() {}

  static CompletableFuture<ProbeSample> sendProbe(
      ControlConnection control, int clockReadCount, int paddingByteCount) {
    long startNanos = System.nanoTime();
    return control
        .submitCommand(
            Command.of(SQL, Integer.toString(clockReadCount), Integer.toString(paddingByteCount))
                .withCaching())
        .thenApply(result -> {
          CommandResult.Row row = result.getFirstRow();
          double roundTripSeconds =
              Math.max(0, (System.nanoTime() - startNanos) / 1e9 - row.getDouble(3));
          return new ProbeSample(
              roundTripSeconds,
              (int) row.getLong(0),
              row.getDouble(1),
              row.getDouble(2),
              (int) row.getLong(4),
              (int) row.getLong(6));
        });
  }
}
