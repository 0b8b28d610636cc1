package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Requires the right column {@code position} to be non-NULL and within the bounds. A missing bound
 * is open; a NULL bound matches nothing.
 */
public record RangeCondition(
    Column position, @Nullable RangeBound lower, @Nullable RangeBound upper) {
  /** Returns the left columns that hold the bounds. */
  public List<Column> listBoundColumns() {
    return Stream.of(lower, upper).filter(Objects::nonNull).map(RangeBound::column).toList();
  }
}
