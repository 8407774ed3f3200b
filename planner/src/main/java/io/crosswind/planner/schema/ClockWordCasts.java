package io.crosswind.planner.schema;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Binds the casts in deparsed SQL that a text constant with a clock word, such as 'now', reaches
 * directly or through COALESCE, a result of CASE, {@code ||}, a case conversion or a trim. The
 * operand stays intact inside the replacement, since GROUP BY may name it.
 */
final class ClockWordCasts {
  private static final Pattern WORD = Pattern.compile("(?i)\\b(now|today|tomorrow|yesterday)\\b");
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<open>\\w*+\\(|\\[|CASE\\b)|(?<close>[)\\]]|END\\b)|(?:'[^']*+')++|\"[^\"]*+\"|\\w++|.",
          Pattern.DOTALL);

  /** Stands for an operand with a clock word in {@link Group#summary}. */
  private static final String WORD_MARKER = "'";

  private static final String TEXT_CAST_REGEX = "::(?:text|character varying|bpchar)(?![\\w.\\[])";
  private static final Pattern TEXT_CAST = Pattern.compile(TEXT_CAST_REGEX);
  private static final Pattern CLOCK_CAST =
      Pattern.compile("::(date|time|timestamp|(?:date|ts|tstz)(?:multi)?range)(?![\\w.])");
  private static final String OPERAND_REGEX =
      "\\s*%s(?:%s)?\\s*".formatted(WORD_MARKER, TEXT_CAST_REGEX);
  private static final Pattern COALESCE_ARGUMENT =
      Pattern.compile("(?:^|,)%s(?:,|$)".formatted(OPERAND_REGEX));
  private static final Pattern SINGLE_ARGUMENT =
      Pattern.compile("(?:(?:BOTH|LEADING|TRAILING) FROM)?" + OPERAND_REGEX);
  private static final Pattern CASE_RESULT =
      Pattern.compile("(?:THEN|ELSE)%s(?:WHEN|ELSE|$)".formatted(OPERAND_REGEX));
  private static final Pattern CONCATENATION_OPERAND =
      Pattern.compile("(?:^| \\|\\|)%s(?:\\|\\| |$)".formatted(OPERAND_REGEX));

  /**
   * An open parenthesis, bracket or CASE.
   *
   * @param startIndex the index of {@code openingToken} in the output
   * @param summary the content, with one character for each literal and nested group
   */
  private record Group(String openingToken, int startIndex, StringBuilder summary) {
    boolean returnsWord() {
      return switch (openingToken) {
        case "COALESCE(" -> COALESCE_ARGUMENT.matcher(summary).find();
        case "CASE" -> CASE_RESULT.matcher(summary).find();
        case "(" -> CONCATENATION_OPERAND.matcher(summary).find();
        case "lower(", "upper(", "initcap(", "btrim(", "ltrim(", "rtrim(", "TRIM(" ->
            SINGLE_ARGUMENT.matcher(summary).matches();
        default -> false;
      };
    }
  }

  private ClockWordCasts() {}

  /** Returns {@code sql} with the timestamptz expression {@code instantSql} in each such cast. */
  static String bindCasts(String sql, String instantSql) {
    if (!WORD.matcher(sql).find()) {
      return sql;
    }
    var output = new StringBuilder();
    Deque<Group> outerGroups = new ArrayDeque<>();
    var group = new Group("", 0, new StringBuilder());
    Matcher token = TOKEN.matcher(sql);
    while (token.find()) {
      String text = token.group();
      int startIndex = output.length();
      output.append(text);
      if (token.group("open") != null) {
        outerGroups.push(group);
        boolean followsQuotedName = sql.startsWith("\"", token.start() - 1);
        group = new Group(followsQuotedName ? "" : text, startIndex, new StringBuilder());
      } else if (token.group("close") != null && !outerGroups.isEmpty()) {
        boolean returnsWord = group.returnsWord();
        Matcher cast = CLOCK_CAST.matcher(sql).region(token.end(), sql.length());
        if (returnsWord && cast.lookingAt()) {
          String operandSql = output.substring(group.startIndex());
          output.setLength(group.startIndex());
          output.append(formatOperand(operandSql, instantSql, !cast.group(1).equals("time")));
        }
        group = outerGroups.pop();
        group.summary().append(returnsWord ? WORD_MARKER : "_");
      } else if (text.startsWith("'")) {
        boolean hasWord =
            WORD.matcher(text).find()
                && TEXT_CAST.matcher(sql).region(token.end(), sql.length()).lookingAt();
        group.summary().append(hasWord ? WORD_MARKER : "_");
      } else {
        group.summary().append(text.startsWith("\"") ? "_" : text);
      }
    }
    return output.toString();
  }

  private static String formatOperand(String operandSql, String instantSql, boolean hasDate) {
    String sql = "CAST(%s AS pg_catalog.text) COLLATE pg_catalog.\"C\"".formatted(operandSql);
    sql = formatReplacement(sql, "now", QueryClock.formatLiteralSql(instantSql));
    if (hasDate) {
      // PostgreSQL rejects a date with hyphens after a time of day.
      String dateSql =
          "pg_catalog.to_char(pg_catalog.date_pli(CAST(%s AS pg_catalog.date), %d), 'YYYYMMDD')";
      sql = formatReplacement(sql, "today", dateSql.formatted(instantSql, 0));
      sql = formatReplacement(sql, "tomorrow", dateSql.formatted(instantSql, 1));
      sql = formatReplacement(sql, "yesterday", dateSql.formatted(instantSql, -1));
    }
    return "(" + sql + ")";
  }

  private static String formatReplacement(String textSql, String word, String valueSql) {
    return "pg_catalog.regexp_replace(%s, '[[:<:]]%s[[:>:]]', %s, 'gi')"
        .formatted(textSql, word, valueSql);
  }
}
