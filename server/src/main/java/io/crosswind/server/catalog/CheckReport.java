package io.crosswind.server.catalog;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The findings of {@code crosswind check}. */
public final class CheckReport {
  private final List<String> errors = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private final List<String> details = new ArrayList<>();

  public void addError(String message) {
    errors.add("error: " + message);
  }

  public void addWarning(String message) {
    warnings.add("warning: " + message);
  }

  public void addSuccess(String message) {
    details.add("ok: " + message);
  }

  /** Names and values come from sources, and must not control the terminal. */
  public static String removeControlCharacters(String text) {
    return text.replaceAll("[\\p{Cc}&&[^\\n]]", "?");
  }

  public boolean isValid() {
    return errors.isEmpty();
  }

  /** Returns the errors, the warnings, what is in order, and the totals. */
  public String formatReport() {
    return Stream.of(errors, warnings, details)
        .flatMap(List::stream)
        .map(line -> removeControlCharacters(line) + "\n")
        .collect(
            joining(
                "", "", "errors: %d, warnings: %d\n".formatted(errors.size(), warnings.size())));
  }
}
