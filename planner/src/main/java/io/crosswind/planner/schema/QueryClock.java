package io.crosswind.planner.schema;

import io.crosswind.planner.schema.LogicalTable.Partition;
import java.time.Instant;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The times that a query sees at every site. It also gives them to deparsed definitions: each
 * statement at a source is a transaction of its own, so a view would otherwise see another time in
 * each.
 *
 * @param transactionTime the value of {@code now()}
 * @param statementTime the value of {@code statement_timestamp()}
 */
public record QueryClock(Instant transactionTime, Instant statementTime) {
  /** A clock call or quoted text in a deparsed definition. */
  private static final Pattern CLOCK_CALL =
      Pattern.compile(
          "(?<![\\w.])(?:(now|transaction_timestamp|statement_timestamp)\\(\\)"
              + "|(CURRENT_DATE|CURRENT_TIME|CURRENT_TIMESTAMP|LOCALTIME|LOCALTIMESTAMP)\\b(\\(\\d\\))?)"
              + "|\\('((?i:now|today|tomorrow|yesterday))'::(?:text|character varying|bpchar)\\)(?=::(?:date|time|timestamp)(?![\\w.]))"
              + "|'[^']*+'|\"[^\"]*+\"");

  private static final Map<String, String> TYPES_BY_KEYWORD =
      Map.of(
          "CURRENT_DATE", "date",
          "CURRENT_TIME", "timetz",
          "CURRENT_TIMESTAMP", "timestamptz",
          "LOCALTIME", "time",
          "LOCALTIMESTAMP", "timestamp");

  /** Returns the clock of a query that is a transaction of its own. */
  public static QueryClock of(Instant time) {
    return new QueryClock(time, time);
  }

  /** Returns whether a deparsed {@code definition} reads the clock. */
  public static boolean hasClockCall(String definition) {
    return !of(Instant.EPOCH).bindDefinition(definition).equals(definition);
  }

  /**
   * Returns {@code catalog} with these times in the definitions of the views behind {@code names}.
   */
  public Catalog bindViews(Catalog catalog, Set<TableName> names) {
    Map<TableName, LogicalTable> tables = null;
    for (TableName name : names) {
      LogicalTable table = catalog.tables().get(name);
      if (table != null
          && PartitionSummary.of(table).traits().stream()
              .anyMatch(traits -> traits.clockDefinition() != null)) {
        tables = tables == null ? new HashMap<>(catalog.tables()) : tables;
        tables.put(
            name,
            new LogicalTable(
                name,
                table.columns(),
                table.primaryKey(),
                table.partitionColumn(),
                table.partitions().stream()
                    .map(each -> new Partition(bindView(each.table()), each.values()))
                    .toList(),
                table.copies().stream().map(this::bindView).toList()));
      }
    }
    return tables == null ? catalog : catalog.withTables(tables);
  }

  private SourceTable bindView(SourceTable table) {
    String definition = table.traits().clockDefinition();
    if (definition == null) {
      return table;
    }
    return table.withClockDefinition(bindDefinition(definition));
  }

  /** Returns a view's {@code definition} with a constant in place of each clock call. */
  public String bindDefinition(String definition) {
    return CLOCK_CALL
        .matcher(definition)
        .replaceAll(match -> Matcher.quoteReplacement(formatValue(match)));
  }

  /**
   * Returns SQL for a text of the timestamptz {@code instantSql}, in the session's time zone, that
   * every date and time type accepts. A numeric offset is limited to 15:59, so the text names a
   * POSIX zone, whose sign is the opposite.
   */
  public static String formatLiteralSql(String instantSql) {
    return "pg_catalog.translate(pg_catalog.to_char(%s, 'YYYY/MM/DD HH24:MI:SS.US \"ZONE\"OF'), '+-/', '-+-')"
        .formatted(instantSql);
  }

  private static String formatInstant(Instant now) {
    return "CAST('" + now + "' AS pg_catalog.timestamptz)";
  }

  /** CAST, unlike {@code ::}, is also valid where the call was a FROM item. */
  private String formatValue(MatchResult match) {
    String instant =
        formatInstant(
            "statement_timestamp".equals(match.group(1)) ? statementTime : transactionTime);
    if (match.group(4) != null) {
      String date = "CAST(%s AS pg_catalog.date)".formatted(instant);
      return switch (match.group(4).toLowerCase(Locale.ROOT)) {
        case "today" -> date;
        case "tomorrow" -> "pg_catalog.date_pli(%s, 1)".formatted(date);
        case "yesterday" -> "pg_catalog.date_mii(%s, 1)".formatted(date);
        default -> instant;
      };
    }
    if (match.group(2) == null) {
      return match.group(1) == null ? match.group() : instant;
    }
    return "CAST(%s AS pg_catalog.%s%s)"
        .formatted(
            instant,
            TYPES_BY_KEYWORD.get(match.group(2)),
            Objects.requireNonNullElse(match.group(3), ""));
  }
}
