package dev.convoy.plan.node;

import dev.convoy.plan.expression.Column;
import dev.convoy.types.ImmutableLists;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reduces the right input of a range group join, {@code rows}, where it is stored. The bounds of
 * the left rows, {@code ranges}, cut the positions of each key into intervals, and every range
 * contains all rows of an interval or none. Each worker returns, for each interval, the keys and
 * position of one of its rows and the partial {@code aggregates} of all of them. It drops rows
 * outside all ranges where that is evident. {@code keys} and {@code range} are those of the join;
 * the position is stored as a long.
 *
 * <p>With {@code secondRange}, a result row stands for a pair of intervals, and has some position
 * in each. The two positions are different columns, and neither is a key.
 *
 * <p>{@code ranges} is cut off at {@code rangeLimit} rows, which bounds the broadcast if there are
 * far more than estimated. If it has that many, every row is an interval of its own.
 */
public record RangeCollapse(
    PlanNode rows,
    PlanNode ranges,
    List<JoinKey> keys,
    RangeCondition range,
    @Nullable RangeCondition secondRange,
    List<AggregateCall> aggregates,
    long rangeLimit)
    implements PlanNode {
  /** Returns the columns of {@code rows} that are returned. */
  public List<Column> getRowColumns() {
    return Stream.concat(
            keys.stream().map(JoinKey::right),
            Stream.of(range, secondRange).filter(Objects::nonNull).map(RangeCondition::position))
        .distinct()
        .toList();
  }

  @Override
  public List<Column> getOutputColumns() {
    return ImmutableLists.concatenate(
        getRowColumns(), aggregates.stream().map(AggregateCall::output).toList());
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(rows, ranges);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new RangeCollapse(
        newInputs.get(0), newInputs.get(1), keys, range, secondRange, aggregates, rangeLimit);
  }
}
