package io.crosswind.testbed.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A data set, its placement on sources, and the query templates that run against it. */
public record Workload(
    String name, List<Source> sources, List<Table> tables, List<QueryTemplate> templates) {

  /** A source database and the region that hosts it. */
  public record Source(String name, String region) {
    /**
     * Returns the sources {@code PREFIX_1} to {@code PREFIX_count}, round-robin over the regions.
     */
    public static List<Source> listNumbered(String prefix, List<String> regions, int count) {
      checkArgument(count >= 1, "the source count must be at least 1, got %s", count);
      return IntStream.range(0, count)
          .mapToObj(
              index -> new Source(prefix + "_" + (index + 1), regions.get(index % regions.size())))
          .toList();
    }

    /** Returns up to {@code count} distinct names from {@code firstIndex} on, wrapping around. */
    public static List<String> selectNames(List<Source> sources, int firstIndex, int count) {
      return IntStream.range(firstIndex, firstIndex + Math.min(count, sources.size()))
          .mapToObj(index -> sources.get(index % sources.size()).name())
          .toList();
    }
  }

  /** Returns the template with the given name. */
  public QueryTemplate getTemplate(String templateName) {
    return templates.stream()
        .filter(template -> template.name().equals(templateName))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "workload %s has no template %s".formatted(name, templateName)));
  }

  /** Returns a copy with only the templates whose names match {@code namePattern}. */
  public Workload selectTemplates(Pattern namePattern) {
    return new Workload(
        name,
        sources,
        tables,
        templates.stream()
            .filter(template -> namePattern.matcher(template.name()).matches())
            .toList());
  }

  /** Returns the templates that occur in benchmark traces. */
  public List<QueryTemplate> listWeightedTemplates() {
    return templates.stream().filter(template -> template.weight() > 0).toList();
  }

  /** Returns one query of every template, including templates with weight 0. */
  public List<Query> createOneQueryPerTemplate(long seed) {
    var random = new SplittableRandom(seed);
    return templates.stream().map(template -> template.createQuery(random)).toList();
  }

  /** Returns a query of a template that is drawn with probability proportional to its weight. */
  public Query drawQuery(RandomGenerator random) {
    int remainingWeight = random.nextInt(templates.stream().mapToInt(QueryTemplate::weight).sum());
    for (QueryTemplate template : templates) {
      remainingWeight -= template.weight();
      if (remainingWeight < 0) {
        return template.createQuery(random);
      }
    }
    throw new AssertionError("the drawn weight exceeds the sum of the template weights");
  }
}
