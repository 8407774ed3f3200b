package io.crosswind.server.source.postgresql;

import io.crosswind.planner.schema.Column;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.source.PageSample;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Formats the statement that summarizes a page sample at the source, so that no row leaves it. */
final class SampleQuery {
  /** Limits the wait for the table's lock, and the time for which it is held. */
  static final String SETTINGS_SQL =
      "SELECT set_config('lock_timeout', '100ms', true), set_config('statement_timeout', '10s', true)";

  /** Values of other types, which may have no ordering, are compared by their text. */
  private static final Pattern ORDERED_TYPE =
      Pattern.compile(
          "smallint|integer|bigint|real|double precision|date|(numeric|timestamp)[ (),\\d]*(with(out)? time zone)?");

  /** A larger value is not fetched from TOAST storage, and counts as unique. */
  private static final int MAX_VALUE_BYTE_COUNT = 1000;

  private static final int MAX_VALUE_LENGTH = 256;

  /** The frequency of a value that is on fewer pages of a sample is mostly noise. */
  private static final int MIN_COMMON_PAGE_COUNT = 10;

  /** A bucket of a column in storage order needs several pages, or its width is mostly noise. */
  private static final int SAMPLED_BUCKET_COUNT = 25;

  /**
   * A {@link PageSample.ColumnSample} from the values {@code v{n}} and widths {@code w{n}} of
   * {@code sample}.
   */
  private static final String COLUMN_SQL =
      """
      (WITH grouped AS (
        SELECT v{n} AS value, count(*) AS row_count, count(DISTINCT page) AS page_count
        FROM sample WHERE v{n} IS NOT NULL GROUP BY 1
      ), common AS (
        SELECT * FROM grouped WHERE row_count > 1 AND page_count >= {min_page_count}
        ORDER BY row_count DESC, value LIMIT 100)
      SELECT json_build_object('valueCount', value_count, 'averageWidthBytes', width,
        'commonValues', ARRAY(SELECT value::text FROM common ORDER BY row_count DESC, value),
        'commonRowCounts', ARRAY(SELECT row_count FROM common ORDER BY row_count DESC, value),
        'rareDistinctCount', distinct_count + wide_count,
        'singlePageCount', single_page_count + wide_count,
        'pageOccurrenceCount', occurrence_count + wide_count,
        'histogramBounds', (
          SELECT coalesce((percentile_disc(ARRAY(SELECT generate_series(0, {bucket_count}) / {bucket_count}::float8))
            WITHIN GROUP (ORDER BY v{n}))::text[], '{}')
          FROM sample WHERE v{n} NOT IN (SELECT value FROM common)),
        'correlation', (
          SELECT coalesce(corr(rank, position), 0) FROM (
            SELECT row_number() OVER (ORDER BY v{n}, position) AS rank, position
            FROM sample WHERE v{n} IS NOT NULL) AS ranked))
      FROM (SELECT count(w{n}) AS value_count, count(w{n}) - count(v{n}) AS wide_count,
              coalesce(avg(w{n}), 0)::int AS width FROM sample) AS totals,
        (SELECT count(*) AS distinct_count, count(*) FILTER (WHERE page_count = 1) AS single_page_count,
           coalesce(sum(page_count), 0) AS occurrence_count
         FROM grouped WHERE value NOT IN (SELECT value FROM common)) AS rare)\
      """;

  private SampleQuery() {}

  /**
   * Returns a statement whose row holds the row count, a JSON object for each of {@code columns},
   * and the seconds since its transaction began. With an equal {@code seed}, a larger {@code
   * pageFraction} chooses a superset of the pages.
   */
  static String formatSql(TableName table, List<Column> columns, double pageFraction, int seed) {
    var values = new StringJoiner(", ");
    var results = new StringJoiner(", ");
    values.add("row_number() OVER () AS position");
    values.add("(tableoid::bigint << 32) + (ctid::text::point)[0]::bigint AS page");
    results.add("(SELECT count(*) FROM sample)");
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      values.add("%s AS v%d".formatted(formatValue(column), index));
      values.add(
          "pg_column_size(%s) AS w%d".formatted(SqlText.quoteIdentifier(column.name()), index));
      results.add(
          COLUMN_SQL
              .replace("{n}", Integer.toString(index))
              .replace(
                  "{bucket_count}", Integer.toString(pageFraction < 1 ? SAMPLED_BUCKET_COUNT : 100))
              .replace(
                  "{min_page_count}",
                  Integer.toString(pageFraction < 1 ? MIN_COMMON_PAGE_COUNT : 1)));
    }
    results.add("date_part('epoch', clock_timestamp() - now())");
    return "WITH sample AS (SELECT %s FROM %s TABLESAMPLE SYSTEM (%s) REPEATABLE (%s)) SELECT %s"
        .formatted(values, SqlText.quoteTableName(table), 100 * pageFraction, seed, results);
  }

  /** {@code concat} calls the type's output function, where a cast could call a user's function. */
  private static String formatValue(Column column) {
    String name = SqlText.quoteIdentifier(column.name());
    return ORDERED_TYPE.matcher(column.type().name()).matches()
        ? name
        : "CASE WHEN pg_column_size(%1$s) <= %2$s THEN left(concat(%1$s), %3$s) END COLLATE \"C\""
            .formatted(name, MAX_VALUE_BYTE_COUNT, MAX_VALUE_LENGTH);
  }
}
