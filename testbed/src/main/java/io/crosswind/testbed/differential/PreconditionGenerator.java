package io.crosswind.testbed.differential;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableListMultimap;
import io.crosswind.testbed.workload.SqlResources;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates queries from the grammar in {@code preconditions.sql}. Each needs a combination that
 * unrestricted random queries almost never have, such as a WITH query that is both joined and
 * united.
 */
final class PreconditionGenerator {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}|\\[([^]]*)]");
  private static final ImmutableListMultimap<String, String> RULES = readRules();

  private final Choices choices;
  private final Map<String, String> fixedTexts = new HashMap<>();

  private PreconditionGenerator(List<TestTable> tables, long seed) {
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

  static Fragment generateQuery(List<TestTable> tables, long seed) {
    return Fragment.of(new PreconditionGenerator(tables, seed).expandRule("QUERY"));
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
    String grammar = SqlResources.readText(PreconditionGenerator.class, "preconditions.sql");
    var rules = ImmutableListMultimap.<String, String>builder();
    Splitter.on("\n-- rule ")
        .splitToStream(grammar)
        .skip(1)
        .map(rule -> rule.replaceAll("(?m)^--.*", "").split("\n", 2))
        .forEach(rule ->
            rules.putAll(
                rule[0], Splitter.on(";\n").trimResults().omitEmptyStrings().split(rule[1])));
    return rules.build();
  }
}
