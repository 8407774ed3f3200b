package io.crosswind.planner.algebra;

import org.jspecify.annotations.Nullable;

/** The rows of a window partition that a call reads for each row. */
public record WindowFrame(Unit unit, Bound start, Bound end, Exclusion exclusion) {
  public static final WindowFrame DEFAULT =
      new WindowFrame(
          Unit.RANGE,
          new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new Bound(BoundKind.CURRENT_ROW, null),
          Exclusion.NO_OTHERS);

  /** {@code offset} is present for {@code PRECEDING} and {@code FOLLOWING}. */
  public record Bound(BoundKind kind, @Nullable Scalar offset) {}

  public enum Unit {
    ROWS,
    RANGE,
    GROUPS
  }

  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }
}
