package io.crosswind.testbed.workload;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * SQL with {@code ${name}} placeholders, and the generator of their values.
 *
 * @param weight relative frequency in a benchmark trace; 0 excludes the template from traces
 */
public record QueryTemplate(
    String name,
    int weight,
    String sqlPattern,
    Function<RandomGenerator, Map<String, Object>> parameterGenerator) {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");
  private static final Pattern DEFINITION =
      Pattern.compile("^-- (\\w+) weight=(\\d+)\\R([^;]+);", Pattern.MULTILINE);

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
    Map<String, Object> parameters = parameterGenerator.apply(random);
    String sql =
        PLACEHOLDER
            .matcher(sqlPattern)
            .replaceAll(match -> Matcher.quoteReplacement(getValue(parameters, match.group(1))));
    return new Query(name, sql, parameters);
  }

  private String getValue(Map<String, Object> parameters, String parameterName) {
    Object value = parameters.get(parameterName);
    if (value == null) {
      throw new IllegalStateException(
          "template %s uses the undefined parameter %s".formatted(name, parameterName));
    }
    return value.toString();
  }
}
