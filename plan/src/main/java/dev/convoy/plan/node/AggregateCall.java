package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.types.aggregate.AggregateRegistry;
import java.util.List;
import java.util.Set;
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
  private static final Set<String> DUPLICATE_INSENSITIVE_NAMES =
      Set.of("min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or", "any_value");

  public AggregateCall(Column output, String name, List<Column> arguments) {
    this(output, name, arguments, false, null, List.of());
  }

  /**
   * Returns the aggregate that merges results of this call over parts of the input, or null if
   * there is none.
   */
  public @Nullable String findMergingName() {
    if (!order.isEmpty()) {
      return null;
    }
    if (DUPLICATE_INSENSITIVE_NAMES.contains(name)) {
      return name;
    }
    if (isDistinct) {
      return null;
    }
    return switch (name) {
      case "count", "regr_count", AggregateRegistry.SUM_COUNTS -> AggregateRegistry.SUM_COUNTS;
      case "sum", AggregateRegistry.SUM_BIGINTS ->
          output.type().isInteger() ? AggregateRegistry.SUM_BIGINTS : "sum";
      case "bit_xor" -> name;
      default -> null;
    };
  }
}
