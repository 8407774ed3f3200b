package io.crosswind.server.local;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses grouping sets over two equal output columns, as in {@code SELECT m, m ... GROUP BY ROLLUP
 * (1, 2)}. PostgreSQL keeps them apart, but their canonical text is {@code ROLLUP (m, m)}, which
 * means one column and has other subtotals.
 */
final class GroupingSetCheck {
  private static final String QUERY_PREFIX = "{QUERY ";
  private static final Pattern LOCATION = Pattern.compile(" :(\\w*location|stmt_len) -?\\d+");
  private static final Pattern GROUP_REFERENCE =
      Pattern.compile(
          " :ressortgroupref (\\d+) :resorigtbl \\d+ :resorigcol -?\\d+ :resjunk \\w+}$");

  private GroupingSetCheck() {}

  static void checkTree(QueryTree tree) {
    String text = tree.nodeText();
    if (!text.contains(" :groupingSets (")) {
      return;
    }
    for (int start = text.indexOf(QUERY_PREFIX);
        start >= 0;
        start = text.indexOf(QUERY_PREFIX, start + 1)) {
      if (!findField(text, start, "groupingSets").isEmpty()) {
        checkBlock(findField(text, start, "targetList"), findField(text, start, "groupClause"));
      }
    }
  }

  private static void checkBlock(String targetList, String groupClause) {
    Set<String> groupedExpressions = new HashSet<>();
    for (String target : listNodes(targetList)) {
      Matcher reference = GROUP_REFERENCE.matcher(target);
      if (reference.find()
          && groupClause.contains(" :tleSortGroupRef " + reference.group(1) + " ")
          && !groupedExpressions.add(
              LOCATION.matcher(findField(target, 0, "expr")).replaceAll(""))) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "ROLLUP, CUBE and GROUPING SETS over two equal output columns are not supported");
      }
    }
  }

  /** Returns the node or list in a field of the node at {@code nodeStart}; empty if it has none. */
  private static String findField(String text, int nodeStart, String fieldName) {
    String prefix = " :" + fieldName + " ";
    for (int index = nodeStart + 1; text.charAt(index) != '}'; index = skipElement(text, index)) {
      if (text.startsWith(prefix, index)) {
        int start = index + prefix.length();
        return text.startsWith("<>", start) ? "" : text.substring(start, skipElement(text, start));
      }
    }
    return "";
  }

  private static List<String> listNodes(String list) {
    List<String> nodes = new ArrayList<>();
    for (int start = list.indexOf('{'); start >= 0; ) {
      int end = skipElement(list, start);
      nodes.add(list.substring(start, end));
      start = list.indexOf('{', end);
    }
    return nodes;
  }

  /** Returns the index after the node, list, escape sequence or character at {@code start}. */
  private static int skipElement(String text, int start) {
    int index = start;
    int depth = 0;
    do {
      switch (text.charAt(index++)) {
        case '\\' -> index++;
        case '{', '(' -> depth++;
        case '}', ')' -> depth--;
        default -> {}
      }
    } while (depth > 0);
    return index;
  }
}
