package io.crosswind.testbed.workload;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A generator of similar queries.
 *
 * @param name may start with a class and a dot; the benchmark reports each class separately
 * @param weight relative frequency in a benchmark trace; 0 excludes the template from traces
 */
public record QueryTemplate(String name, int weight, Function<RandomGenerator, Query> generator) {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");
  private static final Pattern DEFINITION =
      Pattern.compile("^-- (\\w+) weight=(\\d+)\\R([^;]+);", Pattern.MULTILINE);

  /** Creates a template from SQL with {@code ${name}} placeholders. */
  public QueryTemplate(
      String name,
      int weight,
      String sqlPattern,
      Function<RandomGenerator, Map<String, Object>> parameterGenerator) {
    this(
        name,
        weight,
        random -> substituteParameters(name, sqlPattern, parameterGenerator.apply(random)));
  }

  /** Reads a resource in which each statement follows a line {@code -- NAME weight=N}. */
  static List<QueryTemplate> readTemplates(
      String resourceName, Function<RandomGenerator, Map<String, Object>> parameterGenerator) {
    return DEFINITION
        .matcher(SqlResources.readText(QueryTemplate.class, resourceName))
        .results()
        .map(match ->
            new QueryTemplate(
                match.group(1),
                Integer.parseInt(match.group(2)),
                match.group(3),
                parameterGenerator))
        .toList();
  }

  /** Returns a query with parameters drawn from {@code random}. */
  public Query createQuery(RandomGenerator random) {
    return generator.apply(random);
  }

  private static Query substituteParameters(
      String name, String sqlPattern, Map<String, Object> parameters) {
    String sql =
        PLACEHOLDER
            .matcher(sqlPattern)
            .replaceAll(
                match -> Matcher.quoteReplacement(getValue(name, parameters, match.group(1))));
    return new Query(name, sql, parameters);
  }

  private static String getValue(
      String name, Map<String, Object> parameters, String parameterName) {
    Object value = parameters.get(parameterName);
    if (value == null) {
      throw new IllegalStateException(
          "template %s uses the undefined parameter %s".formatted(name, parameterName));
    }
    return value.toString();
  }
}
