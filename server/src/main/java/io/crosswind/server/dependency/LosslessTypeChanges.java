package io.crosswind.server.dependency;

import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decides whether text that was stored for one type parses to an equal value of another. */
final class LosslessTypeChanges {
  private static final Pattern MODIFIER =
      Pattern.compile(
          "(?<=^(?:character|character varying|bit varying|numeric|timestamp|time|interval))\\((\\d+)(?:,(-?\\d+))?\\)");

  /** By type, the narrowest other types that have all its values. */
  private static final Map<String, List<String>> WIDER_TYPES =
      Map.of(
          "smallint", List.of("integer", "numeric(5,0)"),
          "integer", List.of("bigint", "numeric(10,0)", "double precision"),
          "bigint", List.of("numeric(19,0)"));

  private LosslessTypeChanges() {}

  /** Both names are as {@code format_type} prints them. */
  static boolean isLossless(String oldType, String newType) {
    if (oldType.equals(newType)) {
      return true;
    }
    if (oldType.endsWith("[]") && newType.endsWith("[]")) {
      return isLossless(
          oldType.substring(0, oldType.length() - 2), newType.substring(0, newType.length() - 2));
    }
    if (WIDER_TYPES.getOrDefault(oldType, List.of()).stream()
        .anyMatch(widerType -> isLossless(widerType, newType))) {
      return true;
    }
    String oldBase = removeModifier(oldType);
    if (!oldBase.equals(removeModifier(newType))) {
      return false;
    }
    Matcher oldModifier = MODIFIER.matcher(oldType);
    Matcher newModifier = MODIFIER.matcher(newType);
    return !newModifier.find()
        || (oldModifier.find()
            && parseScale(newModifier) >= parseScale(oldModifier)
            && parseLength(newModifier) >= parseLength(oldModifier));
  }

  /** Like {@link #isLossless}, but values must also keep their padding, scale and arithmetic. */
  static boolean preservesSemantics(String oldType, String newType) {
    if (!isLossless(oldType, newType)) {
      return false;
    }
    String oldElement = oldType.replace("[]", "");
    String newElement = newType.replace("[]", "");
    if (WIDER_TYPES.containsKey(oldElement)) {
      return WIDER_TYPES.containsKey(newElement);
    }
    if (newElement.startsWith("character(")) {
      return oldElement.equals(newElement);
    }
    Matcher oldModifier = MODIFIER.matcher(oldElement);
    Matcher newModifier = MODIFIER.matcher(newElement);
    return !oldModifier.find()
        || !newModifier.find()
        || parseScale(newModifier) <= Math.max(0, parseScale(oldModifier));
  }

  private static String removeModifier(String type) {
    return type.equals("text") ? "character varying" : MODIFIER.matcher(type).replaceFirst("");
  }

  private static int parseScale(Matcher modifier) {
    return modifier.group(2) == null ? 0 : Integer.parseInt(modifier.group(2));
  }

  /** For {@code numeric}, returns the number of digits before the decimal point. */
  private static int parseLength(Matcher modifier) {
    return Integer.parseInt(modifier.group(1)) - parseScale(modifier);
  }
}
