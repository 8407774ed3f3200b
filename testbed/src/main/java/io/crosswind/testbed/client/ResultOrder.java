package io.crosswind.testbed.client;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * What a query's outermost ORDER BY and LIMIT determine about its rows.
 *
 * @param sortColumnIndexes output columns whose sequence of values is determined. If a sort key is
 *     not an output column, these are all columns, so that query must define a total order.
 * @param isLimited whether rows that tie with the last row may have been cut off
 */
record ResultOrder(List<Integer> sortColumnIndexes, boolean isLimited) {
  private static final Pattern STRING_LITERAL = Pattern.compile("'[^']*'");
  private static final Pattern INNERMOST_PARENTHESES = Pattern.compile("\\([^()]*\\)");
  private static final Pattern ORDER_BY =
      Pattern.compile("\\border\\s+by\\b(.*?)(\\b(?:limit|offset|fetch)\\b.*)?\\z", Pattern.DOTALL);
  private static final Pattern SORT_KEY =
      Pattern.compile("(?:\\w+\\.)?(\\w+)(?:\\s+(?:asc|desc))?(?:\\s+nulls\\s+\\w+)?");

  static ResultOrder parseQuery(String sql, List<String> columnNames) {
    String outerSql = removeNestedText(sql.toLowerCase(Locale.ROOT));
    Matcher orderBy = ORDER_BY.matcher(outerSql);
    if (!orderBy.find()) {
      return new ResultOrder(List.of(), false);
    }
    var sortColumnIndexes = new ArrayList<Integer>();
    for (String sortKey : Splitter.on(',').trimResults().split(orderBy.group(1))) {
      int columnIndex = findColumnIndex(sortKey, columnNames);
      if (columnIndex < 0) {
        return new ResultOrder(IntStream.range(0, columnNames.size()).boxed().toList(), false);
      }
      sortColumnIndexes.add(columnIndex);
    }
    return new ResultOrder(sortColumnIndexes, orderBy.group(2) != null);
  }

  private static int findColumnIndex(String sortKey, List<String> columnNames) {
    Matcher matcher = SORT_KEY.matcher(sortKey);
    if (!matcher.matches()) {
      return -1;
    }
    String name = matcher.group(1);
    return name.matches("\\d+") ? Integer.parseInt(name) - 1 : columnNames.indexOf(name);
  }

  /** Replaces each string literal and each parenthesized part with {@code ?}. */
  private static String removeNestedText(String sql) {
    String text = STRING_LITERAL.matcher(sql).replaceAll("?");
    while (INNERMOST_PARENTHESES.matcher(text).find()) {
      text = INNERMOST_PARENTHESES.matcher(text).replaceAll("?");
    }
    return text;
  }
}
