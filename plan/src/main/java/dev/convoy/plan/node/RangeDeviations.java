package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.types.ImmutableLists;
import java.util.List;

/**
 * Summarizes how far a range can move a sum, without moving rows. Each worker splits its rows with
 * a non-NULL {@code value} into any number of sets with equal {@code keys}, and returns one row for
 * each. A <em>selection</em> takes the rows with {@code isSuffix} above some position, and the
 * other rows below some position. For every selection from the set, the sum of {@code value - mean}
 * lies between {@code low} and {@code high}. The limits are tight if the rows arrive in position
 * order.
 *
 * <p>{@code position} and {@code value} are stored as longs, and the value has at most {@link
 * #MAX_PRECISION} digits. The results are bigints in its stored unit. A set has at most {@link
 * #MAX_ROW_COUNT} rows, so that the product of {@code count} and a difference of two values is far
 * from overflow.
 */
public record RangeDeviations(
    PlanNode input,
    List<Column> keys,
    Column position,
    Column isSuffix,
    Column value,
    Results results)
    implements PlanNode {
  public static final int MAX_PRECISION = 13;
  public static final int MAX_ROW_COUNT = 200_000;

  /** The columns that describe one set. {@code mean} is rounded. */
  public record Results(Column count, Column mean, Column low, Column high) {
    public List<Column> getColumns() {
      return List.of(count, mean, low, high);
    }
  }

  @Override
  public List<Column> getOutputColumns() {
    return ImmutableLists.concatenate(keys, results.getColumns());
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new RangeDeviations(newInputs.get(0), keys, position, isSuffix, value, results);
  }
}
