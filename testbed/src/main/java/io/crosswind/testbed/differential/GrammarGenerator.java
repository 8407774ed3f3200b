package io.crosswind.testbed.differential;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableListMultimap;
import io.crosswind.testbed.workload.SqlResources;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates queries from the grammar in this package's resources. Each needs a combination that
 * unrestricted random queries almost never have, such as a WITH query that is both joined and
 * united.
 */
final class GrammarGenerator {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([A-Z_]+)}|\\[([^]]*)]");
  private static final Pattern REPETITION = Pattern.compile("<<(\\d+) (.*?)>>");
  private static final ImmutableListMultimap<String, String> RULES = readRules();

  private final Choices choices;
  private final Map<String, String> fixedTexts = new HashMap<>();

  private GrammarGenerator(List<TestTable> tables, long seed) {
    choices = new Choices(seed);
    TestTable first = choices.pickItem(tables);
    TestTable second = choices.pickItem(tables);
    fixedTexts.put("A", TestTable.quoteName(first.name()));
    fixedTexts.put("B", TestTable.quoteName(second.name()));
    fixedTexts.put("C", TestTable.quoteName(choices.pickItem(tables).name()));
    for (TestTable.Column left : choices.shuffleItems(first.columns())) {
      for (TestTable.Column right : choices.shuffleItems(second.columns())) {
        if (left.type().kind().listComparableKinds().contains(right.type().kind())) {
          fixedTexts.putIfAbsent("V", TestTable.quoteName(left.name()));
          fixedTexts.putIfAbsent("W", TestTable.quoteName(right.name()));
        }
      }
    }
    List.of("PARTITION", "ORDER").forEach(name -> fixedTexts.put(name, expandRule(name)));
  }

  static Fragment generateQuery(String startRule, List<TestTable> tables, long seed) {
    String sql = new GrammarGenerator(tables, seed).expandRule(startRule);
    return Fragment.of(REPETITION.matcher(sql).replaceAll(GrammarGenerator::expandRepetition));
  }

  private static String expandRepetition(MatchResult match) {
    return IntStream.rangeClosed(1, Integer.parseInt(match.group(1)))
        .mapToObj(number ->
            Matcher.quoteReplacement(match.group(2).replace("#", Integer.toString(number))))
        .collect(joining(", "));
  }

  private String expandRule(String name) {
    String text = fixedTexts.get(name);
    return text != null ? text : expandAlternative(RULES.get(name));
  }

  private String expandAlternative(List<String> alternatives) {
    return PLACEHOLDER
        .matcher(choices.pickItem(alternatives))
        .replaceAll(match ->
            Matcher.quoteReplacement(
                match.group(1) != null
                    ? expandRule(match.group(1))
                    : expandAlternative(
                        Splitter.on('|').splitToList(requireNonNull(match.group(2))))));
  }

  private static ImmutableListMultimap<String, String> readRules() {
    var rules = ImmutableListMultimap.<String, String>builder();
    Stream.of(
            "preconditions.sql",
            "special-values.sql",
            "memory.sql",
            "interactions.sql",
            "fan-out.sql",
            "overruns.sql")
        .map(name -> SqlResources.readText(GrammarGenerator.class, name))
        .flatMap(grammar -> Splitter.on("\n-- rule ").splitToStream(grammar).skip(1))
        .map(rule -> rule.replaceAll("(?m)^--.*", "").split("\n", 2))
        .forEach(rule ->
            rules.putAll(
                rule[0], Splitter.on(";\n").trimResults().omitEmptyStrings().split(rule[1])));
    return rules.build();
  }
}
