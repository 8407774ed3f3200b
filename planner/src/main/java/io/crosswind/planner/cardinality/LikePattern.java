package io.crosswind.planner.cardinality;

import java.util.function.Predicate;

/** The pattern of LIKE or ILIKE, for matching sampled values. Escapes are not interpreted. */
record LikePattern(String pattern, boolean ignoresCase) implements Predicate<String> {
  private static final double PREFIX_CHARACTER_SELECTIVITY = 0.35;
  private static final double INFIX_CHARACTER_SELECTIVITY = 0.55;

  /** Backtracks only to the last {@code %}, so the time is at most quadratic. */
  @Override
  public boolean test(String text) {
    int patternIndex = 0;
    int textIndex = 0;
    int wildcardIndex = -1;
    int wildcardTextIndex = 0;
    while (textIndex < text.length()) {
      boolean hasPattern = patternIndex < pattern.length();
      if (hasPattern && pattern.charAt(patternIndex) == '%') {
        wildcardIndex = patternIndex++;
        wildcardTextIndex = textIndex;
      } else if (hasPattern
          && (pattern.charAt(patternIndex) == '_'
              || pattern.regionMatches(ignoresCase, patternIndex, text, textIndex, 1))) {
        patternIndex++;
        textIndex++;
      } else if (wildcardIndex >= 0) {
        patternIndex = wildcardIndex + 1;
        textIndex = ++wildcardTextIndex;
      } else {
        return false;
      }
    }
    return pattern.substring(patternIndex).chars().allMatch(character -> character == '%');
  }

  /** Returns the selectivity that the number of literal characters suggests. */
  double guessSelectivity() {
    long literalCount = pattern.chars().filter(unit -> unit != '%' && unit != '_').count();
    return Math.max(
        1e-3,
        Math.pow(
            pattern.startsWith("%") ? INFIX_CHARACTER_SELECTIVITY : PREFIX_CHARACTER_SELECTIVITY,
            (double) literalCount));
  }
}
