package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over the rows for which {@code filter} is true. {@code count} without arguments is
 * count(*). For an ordered-set aggregate, {@code order} is its WITHIN GROUP clause and {@code
 * arguments} are the direct arguments.
 */
public record AggregateCall(
    Column output,
    String name,
    List<Column> arguments,
    boolean isDistinct,
    @Nullable Column filter,
    List<SortKey> order) {
  public AggregateCall(Column output, String name, List<Column> arguments) {
    this(output, name, arguments, false, null, List.of());
  }
}
