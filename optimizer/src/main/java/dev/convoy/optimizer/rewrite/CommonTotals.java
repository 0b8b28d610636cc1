package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The form of a range aggregate in which the totals of the {@link CommonRange common rows} are
 * right rows of the range join, at one common position:
 *
 * <pre>
 * RangeGroupJoin[merge](L, states of the edge rows UNION ALL PartialAggregate[keys](common rows))
 * </pre>
 *
 * Holds because every range contains that position. It saves the join with the totals, and their
 * exchange if the rows are already partitioned by key.
 */
final class CommonTotals {
  static final List<String> STRATEGIES = List.of("range_join_with_totals");

  private CommonTotals() {}

  /**
   * Returns each row of {@code left} with the results of {@code calls}; empty unless constants give
   * a common range.
   */
  static Optional<PlanNode> createGroupJoin(
      PlanNode left,
      RangeCorrelation correlation,
      List<AggregateCall> calls,
      RewriteContext context) {
    if (correlation.dimensions().size() != 1
        || correlation.equalities().isEmpty()
        || correlation.hasCoarsePosition()
        || context.properties.canFail(correlation.inner())
        || !calls.stream()
            .allMatch(call -> PartialAggregates.isMergeable(call) && RowStates.isSupported(call))) {
      return Optional.empty();
    }
    RangeJoins joins = new RangeJoins(context);
    RangeJoins.Inputs inputs = joins.createInputs(left, correlation);
    CommonRange common = joins.findCommonRange(inputs).orElse(null);
    Constant commonPosition = common == null ? null : common.findPosition();
    Column position = inputs.ranges().getFirst().position();
    List<Column> keys = inputs.getRightKeys().stream().distinct().toList();
    if (common == null || commonPosition == null || keys.contains(position)) {
      return Optional.empty();
    }
    List<AggregateCall> partials = joins.copyCalls(calls);
    List<Assignment> states =
        partials.stream()
            .map(call -> new Assignment(call.output(), RowStates.createState(call)))
            .toList();
    List<PlanNode> branches = new ArrayList<>();
    common
        .selectEdgeRows(inputs.right())
        .forEach(rows -> branches.add(Plans.appendColumns(rows, states)));
    PlanNode totals =
        Plans.appendColumns(
            new Aggregate(common.selectCommonRows(inputs.right()), keys, partials, true),
            List.of(new Assignment(position, commonPosition)));
    // The branches are in position order, so that ordered rows of a key stay ordered.
    branches.add(inputs.ranges().getFirst().lower() == null ? 0 : 1, totals);
    return Optional.of(
        inputs.createGroupJoin(
            joins.createUnion(totals.getOutputColumns(), branches),
            IntStream.range(0, calls.size())
                .mapToObj(
                    index ->
                        PartialAggregates.createMerge(
                            calls.get(index), partials.get(index).output()))
                .toList()));
  }
}
