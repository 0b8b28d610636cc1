package dev.convoy.plan.node;

import dev.convoy.plan.catalog.TimeSlices;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.types.ImmutableLists;
import java.util.List;

/**
 * Physical only: one step in preparing the input of a {@link RangeSelfJoin} whose first key has
 * spread values. Each bound of the join must differ from the position by whole periods of {@link
 * TimeSlices}.
 *
 * <p>A row of a spread key is joined on the worker that owns the shard of its {@link TimeSlices
 * slice}. Both of its bounds lie in slices of that worker, so its range contains all or none of the
 * rows between two consecutive slices of that worker, and one <em>total</em> can stand for them: a
 * right row with the position of one of them and their merged states. A row is <em>resident</em> if
 * it is on that worker already, has another key, or has no position.
 */
public record RangeSlices(PlanNode input, Step step, Definition definition) implements PlanNode {
  /** What this node returns. */
  public enum Step {
    /** The resident rows. */
    KEEP,
    /** The other rows, and a total of the worker's right rows for each spread key and slice. */
    SUMMARIZE,
    /**
     * From all results of SUMMARIZE: the rows and the totals that each worker needs, with their
     * receiver.
     */
    DISTRIBUTE
  }

  /**
   * What all steps share.
   *
   * @param keys the keys of the join, starting with the one that has {@code spreadKeys}
   * @param merges calls that merge a state column, which is both their argument and their output.
   *     If there are none, a total is the first of its rows in {@code order}, as an as-of join
   *     needs.
   * @param receiver a bigint whose hash selects the worker that needs a row
   */
  public record Definition(
      List<Column> keys,
      List<Constant> spreadKeys,
      List<SortKey> order,
      Column role,
      List<AggregateCall> merges,
      Column receiver) {

    public Column position() {
      return order.getFirst().column();
    }
  }

  @Override
  public List<Column> getOutputColumns() {
    return step == Step.DISTRIBUTE
        ? ImmutableLists.concatenate(input.getOutputColumns(), List.of(definition.receiver()))
        : input.getOutputColumns();
  }

  @Override
  public List<PlanNode> getInputs() {
    return List.of(input);
  }

  @Override
  public PlanNode withInputs(List<PlanNode> newInputs) {
    return new RangeSlices(newInputs.getFirst(), step, definition);
  }
}
