package io.crosswind.planner.constant;

/** A value for estimates. Times and intervals are in seconds. {@code number} is NaN for text. */
public record ApproximateValue(ValueScale scale, String text, double number) {
  public static ApproximateValue ofText(ValueScale scale, String text) {
    return new ApproximateValue(scale, text, scale.parseValue(text));
  }
}
