package io.crosswind.planner.schema;

import java.util.Map;

/**
 * The settings that change the meaning of an expression or the text of a value.
 *
 * <p>Values travel between stages in PostgreSQL's text format. Source stages run under {@link
 * #toPortable()}, and node stages under the settings themselves. If the two differ, a plan has
 * exactly one node stage, which produces the result, and sources evaluate only immutable
 * expressions.
 */
public record SessionSettings(
    String timeZone,
    String dateStyle,
    String intervalStyle,
    int extraFloatDigits,
    String byteaOutput,
    String searchPath) {
  public static SessionSettings createDefault(String timeZone) {
    return new SessionSettings(timeZone, "ISO, MDY", "postgres", 1, "hex", "public");
  }

  /** Returns the closest settings under which the text of every value parses back to that value. */
  public SessionSettings toPortable() {
    return new SessionSettings(
        timeZone,
        "ISO" + dateStyle.substring(dateStyle.indexOf(',')),
        intervalStyle,
        Math.max(1, extraFloatDigits),
        byteaOutput,
        searchPath);
  }

  /** Returns the PostgreSQL parameters for a stage, by name. Stage SQL needs no search path. */
  public Map<String, String> toStageParameters() {
    return Map.of(
        "TimeZone",
        timeZone,
        "DateStyle",
        dateStyle,
        "IntervalStyle",
        intervalStyle,
        "extra_float_digits",
        Integer.toString(extraFloatDigits),
        "bytea_output",
        byteaOutput);
  }
}
