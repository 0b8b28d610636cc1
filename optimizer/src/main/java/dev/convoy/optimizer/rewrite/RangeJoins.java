package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.property.Nullability;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans an aggregate or an ORDER BY with LIMIT over a {@link RangeCorrelation} by sorting, so that
 * the pairs of outer and inner rows are never enumerated.
 */
final class RangeJoins {
  /** Both inputs of a range join, with every key and bound as a column. */
  private record Inputs(
      PlanNode left,
      PlanNode right,
      List<JoinKey> keys,
      RangeCondition range,
      @Nullable RangeCondition secondRange) {
    Column getPosition() {
      return range.position();
    }

    List<Column> getRightKeys() {
      return keys.stream().map(JoinKey::right).toList();
    }

    RangeGroupJoin createGroupJoin(PlanNode newRight, List<AggregateCall> calls) {
      return new RangeGroupJoin(
          left, newRight, keys, range.position(), range.lower(), range.upper(), secondRange, calls);
    }
  }

  private final RewriteContext context;

  RangeJoins(RewriteContext context) {
    this.context = context;
  }

  /**
   * Returns the correlation of an aggregate without keys that {@link #createGroupJoin} can plan.
   */
  Optional<RangeCorrelation> findForAggregate(Aggregate aggregate, Expression guard) {
    return RangeCorrelation.find(aggregate.input(), guard, context)
        .filter(
            range ->
                range.dimensions().size() == 1
                    || aggregate.aggregates().stream().allMatch(RangeJoins::supportsSecondRange));
  }

  private static boolean supportsSecondRange(AggregateCall call) {
    return PartialAggregates.isMergeable(call) && !call.isDistinct();
  }

  /** Returns the correlation of a limit that {@link #createAsOfJoin} can plan. */
  Optional<RangeCorrelation> findForLimit(Limit limit, Expression guard) {
    if (limit.order().isEmpty() || Limits.findReadCount(limit).orElse(0) == 0) {
      return Optional.empty();
    }
    return RangeCorrelation.find(limit.input(), guard, context)
        .filter(
            range ->
                range.dimensions().size() == 1
                    && Nullability.isNullOn(
                        range.getPosition(), Expressions.getColumns(range.getPosition())));
  }

  /**
   * Returns each row of {@code left} with the rows that {@code limit} reads, or with a NULL
   * position.
   */
  AsOfJoin createAsOfJoin(PlanNode left, RangeCorrelation range, Limit limit) {
    Inputs inputs = createInputs(left, range);
    return new AsOfJoin(
        inputs.left(),
        inputs.right(),
        inputs.keys(),
        limit.order(),
        inputs.getPosition(),
        inputs.range().lower(),
        inputs.range().upper(),
        Limits.findReadCount(limit).orElseThrow());
  }

  /** Returns each row of {@code left} with the results of {@code calls}. */
  PlanNode createGroupJoin(PlanNode left, RangeCorrelation range, List<AggregateCall> calls) {
    Inputs inputs = createInputs(left, range);
    if (inputs.secondRange() != null || !calls.stream().allMatch(PartialAggregates::isMergeable)) {
      return inputs.createGroupJoin(inputs.right(), calls);
    }
    if (range.hasCoarsePosition()) {
      List<AggregateCall> partials =
          calls.stream().map(call -> PartialAggregates.copyCall(call, context)).toList();
      Aggregate grouped =
          Plans.createAggregate(
              inputs.right(),
              Plans.concatenate(inputs.getRightKeys(), List.of(inputs.getPosition())),
              partials);
      return inputs.createGroupJoin(
          grouped,
          IntStream.range(0, calls.size())
              .mapToObj(
                  index ->
                      PartialAggregates.createMerge(calls.get(index), partials.get(index).output()))
              .toList());
    }
    ValueRange common = findCommonRange(inputs);
    return common == null || !isRepeatable(inputs.right())
        ? inputs.createGroupJoin(inputs.right(), calls)
        : splitCommonRange(inputs, common, calls);
  }

  private Inputs createInputs(PlanNode left, RangeCorrelation range) {
    Projection outer = context.createProjection(left);
    Projection inner = context.createProjection(range.inner());
    List<JoinKey> keys =
        range.equalities().stream()
            .map(
                key ->
                    new JoinKey(
                        outer.addColumn("key", key.right()),
                        inner.addColumn("key", key.left()),
                        key.operator().isNullSafe()))
            .toList();
    List<RangeCondition> conditions =
        range.dimensions().stream()
            .map(
                bounds ->
                    new RangeCondition(
                        inner.addColumn("position", bounds.getFirst().left()),
                        createBound(bounds, Predicates::isLowerBound, range.guard(), outer),
                        createBound(bounds, Predicates::isUpperBound, range.guard(), outer)))
            .toList();
    return new Inputs(
        outer.build(),
        inner.build(),
        keys,
        conditions.getFirst(),
        conditions.size() > 1 ? conditions.getLast() : null);
  }

  private static @Nullable RangeBound createBound(
      List<Comparison> bounds,
      Predicate<ComparisonOperator> isSelected,
      Expression guard,
      Projection outer) {
    return bounds.stream()
        .filter(bound -> isSelected.test(bound.operator()))
        .findFirst()
        .map(
            bound ->
                new RangeBound(
                    outer.addColumn("bound", Predicates.createGuarded(guard, bound.right())),
                    Predicates.isInclusive(bound.operator())))
        .orElse(null);
  }

  /**
   * Returns the positions that lie inside the range of every outer row, if constants prove that
   * there are any.
   */
  private @Nullable ValueRange findCommonRange(Inputs inputs) {
    Map<Column, ValueRange> ranges = context.ranges.getRanges(inputs.left());
    ValueRange.End lower = findTightestEnd(inputs.range().lower(), ranges, ValueRange::upper);
    ValueRange.End upper = findTightestEnd(inputs.range().upper(), ranges, ValueRange::lower);
    ValueRange common = new ValueRange(lower, upper);
    return (lower == null) != (inputs.range().lower() == null)
            || (upper == null) != (inputs.range().upper() == null)
            || common.isEmpty()
        ? null
        : common;
  }

  private static ValueRange.@Nullable End findTightestEnd(
      @Nullable RangeBound bound,
      Map<Column, ValueRange> ranges,
      Function<ValueRange, ValueRange.@Nullable End> selector) {
    ValueRange range = bound == null ? null : ranges.get(bound.column());
    ValueRange.End end = range == null ? null : selector.apply(range);
    return bound == null || end == null
        ? null
        : new ValueRange.End(end.value(), bound.isInclusive() || !end.isInclusive());
  }

  /** Returns whether two evaluations of {@code plan} give the same rows. */
  static boolean isRepeatable(PlanNode plan) {
    return !Plans.containsMatch(
        plan,
        node ->
            node instanceof Limit
                || node instanceof TopNPerKey
                || node instanceof Window
                || node instanceof Apply
                || NodeExpressions.getExpressions(node).stream().anyMatch(Expressions::isVolatile));
  }

  /**
   * Aggregates the rows in {@code common} once per key, where they are stored. Only the rows on
   * either side of it take part in the range join.
   */
  private PlanNode splitCommonRange(Inputs inputs, ValueRange common, List<AggregateCall> calls) {
    List<Column> columns = inputs.right().getOutputColumns();
    List<PlanNode> edges = new ArrayList<>();
    List<List<Column>> edgeColumns = new ArrayList<>();
    for (ValueRange side :
        List.of(new ValueRange(common.lower(), null), new ValueRange(null, common.upper()))) {
      for (Expression isInside : side.toConjuncts(inputs.getPosition())) {
        PlanCopier.Copy edge =
            PlanCopier.copy(new Filter(inputs.right(), new Not(isInside)), context.ids);
        edges.add(edge.plan());
        edgeColumns.add(columns.stream().map(edge::getColumn).toList());
      }
    }
    List<AggregateCall> edgeCalls =
        calls.stream().map(call -> PartialAggregates.copyCall(call, context)).toList();
    PlanNode ranged =
        inputs.createGroupJoin(
            new UnionAll(List.copyOf(edges), columns, List.copyOf(edgeColumns)), edgeCalls);

    PlanCopier.Copy totals =
        PlanCopier.copy(
            Plans.createAggregate(
                Plans.createFilter(inputs.right(), common.toConjuncts(inputs.getPosition())),
                inputs.getRightKeys(),
                calls),
            context.ids);
    PlanNode joined =
        Plans.createJoin(
            JoinKind.LEFT,
            ranged,
            totals.plan(),
            inputs.keys().stream()
                .map(
                    key ->
                        new Comparison(
                            key.isNullSafe()
                                ? ComparisonOperator.NOT_DISTINCT
                                : ComparisonOperator.EQUAL,
                            key.left(),
                            totals.getColumn(key.right())))
                .toList());
    return Plans.appendColumns(
        joined,
        IntStream.range(0, calls.size())
            .mapToObj(
                index -> {
                  AggregateCall call = calls.get(index);
                  return new Assignment(
                      call.output(),
                      PartialAggregates.combine(
                          call,
                          edgeCalls.get(index).output(),
                          totals.getColumn(call.output()),
                          context));
                })
            .toList());
  }
}
