package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import org.jspecify.annotations.Nullable;

/** The frame of a window function. */
public record WindowFrame(Unit unit, Bound start, Bound end, Exclusion exclusion) {
  public static final WindowFrame DEFAULT =
      new WindowFrame(
          Unit.RANGE,
          new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new Bound(BoundKind.CURRENT_ROW, null),
          Exclusion.NO_OTHERS);

  /** What the offsets count. */
  public enum Unit {
    ROWS,
    RANGE,
    GROUPS
  }

  /** The position of a frame end. */
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  /** The EXCLUDE clause. */
  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  /**
   * One frame end. For PRECEDING and FOLLOWING, {@code value} is the bigint offset under ROWS and
   * GROUPS, and under RANGE the sort key plus or minus the offset, in the representation of the
   * sort key.
   */
  public record Bound(BoundKind kind, @Nullable Column value) {}
}
