package io.crosswind.testbed.benchmark;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** The shapes that an engine has been sent. A shape is a query's text without its literals. */
final class ShapeHistory {
  private static final Pattern LITERAL = Pattern.compile("(?:uuid )?'[^']*'|\\b\\d+\\b");
  private static final Pattern LITERAL_LIST = Pattern.compile("(?:, \\(\\?\\)|, \\?)++");

  private final Set<String> shapes = ConcurrentHashMap.newKeySet();

  /** Returns whether this is the first query of its shape. Lists of any length are one shape. */
  boolean addQuery(String sql) {
    return shapes.add(LITERAL_LIST.matcher(LITERAL.matcher(sql).replaceAll("?")).replaceAll(""));
  }
}
