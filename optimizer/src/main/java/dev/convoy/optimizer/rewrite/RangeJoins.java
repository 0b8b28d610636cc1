package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.property.Determinism;
import dev.convoy.types.ImmutableLists;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans an aggregate or an ORDER BY with LIMIT over a {@link RangeCorrelation} by sorting, so that
 * the pairs of outer and inner rows are never enumerated.
 */
final class RangeJoins {
  /** Both inputs of a range join, with every key and bound as a column. */
  record Inputs(PlanNode left, PlanNode right, List<JoinKey> keys, List<RangeCondition> ranges) {
    List<Column> getRightKeys() {
      return keys.stream().map(JoinKey::right).toList();
    }

    RangeGroupJoin createGroupJoin(PlanNode newRight, List<AggregateCall> calls) {
      RangeCondition range = ranges.getFirst();
      return new RangeGroupJoin(
          left,
          newRight,
          keys,
          range.position(),
          range.lower(),
          range.upper(),
          ranges.size() > 1 ? ranges.getLast() : null,
          calls);
    }
  }

  /** The right rows that can match, each once. The plans have the right input's column ids. */
  private record Split(List<PlanNode> edgeRows, PlanNode commonRows) {}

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
                    || aggregate.aggregates().stream()
                        .allMatch(
                            call -> PartialAggregates.isMergeable(call) && !call.isDistinct()));
  }

  /** Returns the correlation of a limit that {@link #createAsOfJoin} can plan. */
  Optional<RangeCorrelation> findForLimit(Limit limit, Expression guard) {
    if (Limits.findReadCount(limit).orElse(0) == 0) {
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
  AsOfJoin createAsOfJoin(PlanNode left, RangeCorrelation correlation, Limit limit) {
    Inputs inputs = createInputs(left, correlation);
    RangeCondition range = inputs.ranges().getFirst();
    long count = Limits.findReadCount(limit).orElseThrow();
    List<SortKey> order =
        limit.order().isEmpty()
            ? List.of(new SortKey(range.position(), false, false))
            : limit.order();
    // For one row per key, sorting the candidates of all workers costs less than an exchange of
    // their own.
    PlanNode right =
        reduceCommonRows(
            inputs,
            common -> new TopNPerKey(common, inputs.getRightKeys(), order, count, count == 1));
    return new AsOfJoin(
        inputs.left(),
        right,
        inputs.keys(),
        order,
        range.position(),
        range.lower(),
        range.upper(),
        count);
  }

  /** Returns each row of {@code left} with the results of {@code calls}. */
  PlanNode createGroupJoin(PlanNode left, RangeCorrelation correlation, List<AggregateCall> calls) {
    Inputs inputs = createInputs(left, correlation);
    if (calls.stream().allMatch(PartialAggregates::isMergeable)) {
      return correlation.hasCoarsePosition()
          ? joinGroupedPositions(
              new Inputs(
                  inputs.left(), selectReachableRows(inputs), inputs.keys(), inputs.ranges()),
              calls)
          : findCommonRange(inputs)
              .map(common -> aggregateCommonRows(inputs, common, calls))
              .orElseGet(() -> inputs.createGroupJoin(inputs.right(), calls));
    }
    if (!calls.stream()
        .allMatch(call -> call.isDistinct() || PartialAggregates.isIdempotent(call))) {
      return inputs.createGroupJoin(selectReachableRows(inputs), calls);
    }
    // These aggregates ignore duplicates, so one common row per key and argument value is enough.
    List<Column> keys =
        CorrelationLifter.prependKeys(
            inputs.getRightKeys(),
            List.copyOf(
                NodeExpressions.getReadColumns(
                    Plans.createAggregate(inputs.right(), List.of(), calls))));
    PlanNode reduced =
        reduceCommonRows(inputs, common -> new TopNPerKey(common, keys, List.of(), 1));
    // A join without keys sorts on one worker, whereas all workers remove the duplicates of a day.
    return inputs.createGroupJoin(
        inputs.keys().isEmpty() && correlation.hasCoarsePosition()
            ? Plans.createAggregate(
                reduced,
                ImmutableLists.concatenate(keys, List.of(inputs.ranges().getFirst().position())),
                List.of())
            : reduced,
        calls);
  }

  /** Returns whether two evaluations of {@code plan} give the same rows. */
  static boolean isRepeatable(PlanNode plan) {
    return !Plans.containsMatch(
        plan,
        node ->
            node instanceof RecursiveUnion union
                ? union.isDistinct()
                    && !union.columns().stream()
                        .allMatch(column -> column.type().isEqualityIdentity())
                : node instanceof Apply || !Determinism.isDeterministic(node));
  }

  Inputs createInputs(PlanNode left, RangeCorrelation correlation) {
    Projection outer = context.createProjection(left);
    Projection inner = context.createProjection(correlation.inner());
    List<JoinKey> keys =
        correlation.equalities().stream()
            .map(
                key ->
                    new JoinKey(
                        outer.addColumn("key", key.right()),
                        inner.addColumn("key", key.left()),
                        key.operator().isNullSafe()))
            .toList();
    List<RangeCondition> ranges =
        correlation.dimensions().stream()
            .map(
                bounds ->
                    new RangeCondition(
                        inner.addColumn("position", bounds.getFirst().left()),
                        createBound(
                            bounds, ComparisonOperator::isLowerBound, correlation.guard(), outer),
                        createBound(
                            bounds, ComparisonOperator::isUpperBound, correlation.guard(), outer)))
            .toList();
    return new Inputs(outer.build(), inner.build(), keys, ranges);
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
   * Returns the common range of the first dimension. One that is only known at run time costs a
   * second scan, which pays off for time: outer rows are usually a short period of a long history.
   */
  Optional<CommonRange> findCommonRange(Inputs inputs) {
    RangeCondition range = inputs.ranges().getFirst();
    return isRepeatable(inputs.right())
        ? CommonRange.find(inputs.left(), range, context)
            .filter(common -> common.isConstant() || RangeCorrelation.isTime(range.position()))
        : Optional.empty();
  }

  /**
   * Returns the right input with its common rows replaced by a subset of them that gives the same
   * results.
   */
  private PlanNode reduceCommonRows(Inputs inputs, UnaryOperator<PlanNode> reducer) {
    return findCommonRange(inputs)
        .map(
            common -> {
              Split split = splitRows(inputs, common);
              return createUnion(
                  inputs.right().getOutputColumns(),
                  ImmutableLists.concatenate(
                      split.edgeRows(), List.of(reducer.apply(split.commonRows()))));
            })
        .orElse(inputs.right());
  }

  /**
   * Outer rows that bound a range by their own position are edge rows. If the common range is only
   * known at run time, they get a plain scan of their own, which {@link RangeSelfJoins} can merge
   * with the left input.
   */
  private Split splitRows(Inputs inputs, CommonRange common) {
    RowSource left = RowSource.findScan(inputs.left(), context.properties::findProducer);
    RowSource right = RowSource.findScan(inputs.right(), _ -> null);
    if (!common.isConstant() && left != null && right != null && left.scansSameTable(right)) {
      Scan scan = RowSource.createCommonScan(left, right, context.ids);
      RowSource outer = left.moveTo(scan);
      RowSource inner = right.moveTo(scan);
      RangeCondition range = inputs.ranges().getFirst();
      RowSource remainder = inner.subtract(outer);
      if (remainder != null
          && Stream.of(range.lower(), range.upper())
              .anyMatch(
                  bound ->
                      bound != null
                          && outer
                              .getDefinition(bound.column())
                              .equals(inner.getDefinition(range.position())))) {
        PlanNode rest = remainder.createPlan();
        return new Split(
            ImmutableLists.concatenate(
                List.of(inner.restrict(outer.conjuncts()).createPlan()),
                common.selectEdgeRows(rest)),
            common.selectCommonRows(rest));
      }
    }
    return new Split(
        common.selectEdgeRows(inputs.right()), common.selectCommonRows(inputs.right()));
  }

  /** Each of {@code branches} produces {@code columns}, and is copied. */
  PlanNode createUnion(List<Column> columns, List<PlanNode> branches) {
    List<PlanCopier.Copy> copies =
        branches.stream().map(branch -> PlanCopier.copy(branch, context.ids)).toList();
    return branches.size() == 1
        ? branches.getFirst()
        : new UnionAll(
            copies.stream().map(PlanCopier.Copy::plan).toList(),
            columns,
            copies.stream().map(copy -> columns.stream().map(copy::getColumn).toList()).toList());
  }

  /** Aggregates the inner rows per key and position before the range join. */
  private PlanNode joinGroupedPositions(Inputs inputs, List<AggregateCall> calls) {
    List<AggregateCall> partials = copyCalls(calls);
    Aggregate grouped =
        Plans.createAggregate(
            inputs.right(),
            ImmutableLists.concatenate(
                inputs.getRightKeys(), List.of(inputs.ranges().getFirst().position())),
            partials);
    return inputs.createGroupJoin(
        grouped,
        IntStream.range(0, calls.size())
            .mapToObj(
                index ->
                    PartialAggregates.createMerge(calls.get(index), partials.get(index).output()))
            .toList());
  }

  /**
   * Joins the edge rows by range, and combines the results with those of the common rows, which
   * need one range less.
   */
  private PlanNode aggregateCommonRows(
      Inputs inputs, CommonRange common, List<AggregateCall> calls) {
    List<AggregateCall> edgeCalls = copyCalls(calls);
    Split split = splitRows(inputs, common);
    PlanNode edges =
        inputs.createGroupJoin(
            createUnion(inputs.right().getOutputColumns(), split.edgeRows()), edgeCalls);
    PlanCopier.Copy copy =
        PlanCopier.copy(
            Plans.createAggregate(split.commonRows(), inputs.getRightKeys(), calls), context.ids);
    Aggregate totals = (Aggregate) copy.plan();
    List<JoinKey> keys =
        inputs.keys().stream()
            .map(key -> new JoinKey(key.left(), copy.getColumn(key.right()), key.isNullSafe()))
            .toList();
    PlanNode joined;
    if (inputs.ranges().size() == 1) {
      joined =
          Plans.createJoin(
              JoinKind.LEFT,
              edges,
              totals,
              ImmutableLists.concatenate(
                  common.createOuterConjuncts(),
                  keys.stream().map(Predicates::createEquality).toList()));
    } else {
      RangeCondition second = inputs.ranges().getLast();
      Projection outer = context.createProjection(edges);
      Expression guard = Expressions.createConjunction(common.createOuterConjuncts());
      RangeCondition guarded =
          new RangeCondition(
              copy.getColumn(second.position()),
              guardBound(second.lower(), guard, outer),
              guardBound(second.upper(), guard, outer));
      joined =
          joinGroupedPositions(
              new Inputs(outer.build(), totals.input(), keys, List.of(guarded)),
              totals.aggregates());
    }
    return combineResults(joined, calls, edgeCalls, copy::getColumn);
  }

  /**
   * Appends the outputs of {@code calls}, from those of {@code edgeCalls} and from the common rows'
   * results.
   */
  PlanNode combineResults(
      PlanNode joined,
      List<AggregateCall> calls,
      List<AggregateCall> edgeCalls,
      UnaryOperator<Column> getCommonResult) {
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
                          getCommonResult.apply(call.output()),
                          context));
                })
            .toList());
  }

  PlanNode selectReachableRows(Inputs inputs) {
    return findCommonRange(inputs)
        .map(common -> common.selectReachableRows(inputs.right()))
        .orElse(inputs.right());
  }

  private static @Nullable RangeBound guardBound(
      @Nullable RangeBound bound, Expression guard, Projection outer) {
    return bound == null
        ? null
        : new RangeBound(
            outer.addColumn("bound", Predicates.createGuarded(guard, bound.column())),
            bound.isInclusive());
  }

  List<AggregateCall> copyCalls(List<AggregateCall> calls) {
    return calls.stream().map(call -> PartialAggregates.copyCall(call, context)).toList();
  }
}
