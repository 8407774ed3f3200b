package io.crosswind.server.source.postgresql;

import io.crosswind.server.postgres.Command;
import java.util.Map;

/** Computes a value that is equal on two servers if their rules for a time zone are. */
public final class TimeZoneDigest {
  /**
   * Samples the UTC offset every day from 1840 to 2100, and bisects each change to the second.
   * PostgreSQL does not report the release of its time zone database.
   */
  private static final String SQL =
      """
      WITH RECURSIVE sample AS (
        SELECT epoch, pg_catalog.date_part('timezone', pg_catalog.to_timestamp(epoch)) AS utc_offset
        FROM pg_catalog.generate_series(-4102444800, 4102444800, 86400) epoch
      ), change (low, high, utc_offset) AS (
        SELECT epoch, epoch + 86400, utc_offset
        FROM (SELECT *, pg_catalog.lead(utc_offset) OVER (ORDER BY epoch) AS next_offset FROM sample) pair
        WHERE next_offset IS DISTINCT FROM utc_offset
        UNION ALL
        SELECT CASE WHEN is_before THEN middle ELSE low END, CASE WHEN is_before THEN high ELSE middle END, utc_offset
        FROM change, LATERAL (SELECT (low + high) / 2 AS middle) m,
          LATERAL (SELECT pg_catalog.date_part('timezone', pg_catalog.to_timestamp(middle)) = utc_offset AS is_before) b
        WHERE high - low > 1
      )
      SELECT pg_catalog.md5(pg_catalog.string_agg(
        low || ' ' || utc_offset::int || ' ' || pg_catalog.to_char(pg_catalog.to_timestamp(low), 'TZ'), ',' ORDER BY low))
      FROM change WHERE high - low = 1\
      """;

  private TimeZoneDigest() {}

  /** Returns the settings under which {@link #createCommand} describes {@code zone}. */
  public static Map<String, String> listSettings(String zone) {
    return Map.of("TimeZone", zone, "jit", "off");
  }

  public static Command createCommand() {
    return Command.of(SQL);
  }
}
