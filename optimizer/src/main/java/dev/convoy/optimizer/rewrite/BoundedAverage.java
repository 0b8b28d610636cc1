package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.With;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CoercionContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Filters outer rows by a condition that is monotonic in an average over their range, without
 * computing most of the averages. If the condition has the same value at both of the key's {@link
 * AverageLimits}, it has that value in between, and the row is decided on its own shard. Only the
 * other rows enter the range join, whose inner rows can then collapse between the few remaining
 * bounds ({@link RangeCollapse}).
 */
final class BoundedAverage {
  /**
   * The undecided fraction of the candidate rows, divided by the edge rows per common row
   * (journal/decisions/execution/range_joins_at_scale.md).
   */
  private static final double UNDECIDED_FRACTION = 0.2;

  private final Expression condition;
  private final Expression average;
  private final List<AggregateCall> calls;
  private final RewriteContext context;

  private BoundedAverage(
      Expression condition, Expression average, List<AggregateCall> calls, RewriteContext context) {
    this.condition = condition;
    this.average = average;
    this.calls = calls;
    this.context = context;
  }

  /**
   * Matches an inequality that reads the results of {@code aggregate} only as one quotient of a sum
   * and its count.
   */
  static Optional<BoundedAverage> find(
      Expression condition, Aggregate aggregate, RewriteContext context) {
    List<AggregateCall> calls = aggregate.aggregates();
    if (calls.size() != 2
        || calls.getFirst().arguments().size() != 1
        || !(condition instanceof Comparison comparison)
        || !(comparison.operator().isLowerBound() || comparison.operator().isUpperBound())
        || !Predicates.isPure(condition)) {
      return Optional.empty();
    }
    List<Column> value = calls.getFirst().arguments();
    Column sum = calls.getFirst().output();
    Column count = calls.getLast().output();
    if (!calls.equals(
            List.of(new AggregateCall(sum, "sum", value), new AggregateCall(count, "count", value)))
        || !AverageLimits.isSupported(value.getFirst().type())) {
      return Optional.empty();
    }
    Expression average =
        context.createTotalCall(
            "/",
            context.factory.coerce(sum, SqlType.NUMERIC, CoercionContext.IMPLICIT),
            context.factory.coerce(count, SqlType.NUMERIC, CoercionContext.IMPLICIT));
    return hasOneMonotonicOperand(condition, average)
        ? Optional.of(new BoundedAverage(condition, average, calls, context))
        : Optional.empty();
  }

  /**
   * Exact addition, subtraction and multiplication are monotonic in each operand; a division also
   * rounds.
   */
  private static boolean hasOneMonotonicOperand(Expression expression, Expression average) {
    Set<Column> results = Expressions.getColumns(average);
    List<Expression> operands =
        expression.getOperands().stream()
            .filter(operand -> Predicates.readsAny(operand, results))
            .toList();
    return operands.size() == 1
        && (operands.getFirst().equals(average)
            || (operands.getFirst() instanceof Call call
                && call.type().equals(SqlType.NUMERIC)
                && Set.of("+", "-", "*").contains(call.function().name())
                && hasOneMonotonicOperand(call, average)));
  }

  /**
   * Returns the rows of {@code outerRows} that satisfy the condition, or empty unless constants
   * give a common range.
   */
  Optional<PlanNode> createPlan(PlanNode outerRows, RangeCorrelation correlation) {
    RangeJoins joins = new RangeJoins(context);
    RangeJoins.Inputs inputs = joins.createInputs(outerRows, correlation);
    boolean isSupported =
        inputs.ranges().size() == 1
            && !correlation.hasCoarsePosition()
            && correlation.getPosition().type().getPhysicalType() == PhysicalType.LONG
            && Set.copyOf(inputs.getRightKeys()).size() == inputs.keys().size()
            && !inputs.keys().isEmpty();
    return isSupported
        ? joins
            .findCommonRange(inputs)
            .filter(CommonRange::isConstant)
            .map(common -> createPlan(outerRows.getOutputColumns(), inputs, common, joins))
        : Optional.empty();
  }

  private PlanNode createPlan(
      List<Column> columns, RangeJoins.Inputs inputs, CommonRange common, RangeJoins joins) {
    PlanCopier.Copy commonCopy =
        PlanCopier.copy(
            Plans.createAggregate(
                common.selectCommonRows(inputs.right()), inputs.getRightKeys(), calls),
            context.ids);
    AverageLimits limits = new AverageLimits((Aggregate) commonCopy.plan(), context);
    SpoolScan totals = createSpool(limits.getTotals());
    AverageLimits.Result bounds =
        limits.computeLimits(
            summarizeEdges(inputs, common),
            inputs.keys(),
            () -> PlanCopier.copy(totals, context.ids));

    Projection thresholds = context.createProjection(bounds.plan());
    Expression holdsAtLow = testAt(bounds.low(), thresholds);
    Expression holdsAtHigh = testAt(bounds.high(), thresholds);
    Column anyLimit =
        Expressions.getColumns(holdsAtLow).stream()
            .filter(thresholds.build().getOutputColumns()::contains)
            .findFirst()
            .orElseThrow();
    Projection candidates =
        context.createProjection(
            new Filter(
                Plans.createJoin(
                    JoinKind.LEFT,
                    inputs.left(),
                    thresholds.build(),
                    matchKeys(inputs, bounds.keys())),
                new Or(List.of(holdsAtLow, holdsAtHigh, new IsNull(anyLimit)))));
    Column isDecided =
        candidates.addColumn(
            "decided",
            new Coalesce(List.of(new And(List.of(holdsAtLow, holdsAtHigh)), Constant.FALSE)));
    PlanNode candidateRows =
        Plans.selectColumns(
            candidates.build(),
            ImmutableLists.concatenate(inputs.left().getOutputColumns(), List.of(isDecided)));
    SpoolScan candidateScan = createSpool(candidateRows);

    PlanNode undecided =
        new Filter(
            candidateScan,
            context.createCall(
                "with_selectivity",
                new Not(isDecided),
                new Constant(
                    SqlType.DOUBLE, Math.min(1, UNDECIDED_FRACTION * common.estimateEdgeRatio()))));
    List<AggregateCall> edgeCalls = joins.copyCalls(calls);
    PlanNode edges =
        new RangeJoins.Inputs(undecided, inputs.right(), inputs.keys(), inputs.ranges())
            .createGroupJoin(
                joins.createUnion(
                    inputs.right().getOutputColumns(), common.selectEdgeRows(inputs.right())),
                edgeCalls);
    PlanNode joined =
        Plans.createJoin(
            JoinKind.LEFT,
            edges,
            totals,
            matchKeys(inputs, inputs.getRightKeys().stream().map(commonCopy::getColumn).toList()));
    PlanNode exact = joins.combineResults(joined, calls, edgeCalls, commonCopy::getColumn);
    PlanNode union =
        joins.createUnion(
            columns, List.of(new Filter(candidateScan, isDecided), new Filter(exact, condition)));
    return new With(
        totals.spoolId(),
        limits.getTotals(),
        new With(candidateScan.spoolId(), candidateRows, union));
  }

  private SpoolScan createSpool(PlanNode producer) {
    SpoolScan scan =
        new SpoolScan(
            context.ids.allocateId(), producer.getOutputColumns(), producer.getOutputColumns());
    context.properties.registerSpool(scan.spoolId(), producer);
    return scan;
  }

  private static List<Expression> matchKeys(RangeJoins.Inputs inputs, List<Column> rightKeys) {
    return IntStream.range(0, rightKeys.size())
        .mapToObj(
            index ->
                Predicates.createEquality(
                    new JoinKey(
                        inputs.keys().get(index).left(),
                        rightKeys.get(index),
                        inputs.keys().get(index).isNullSafe())))
        .toList();
  }

  /**
   * A range takes a suffix of the edge rows below the common range, which come first, and a prefix
   * of those above.
   */
  private RangeDeviations summarizeEdges(RangeJoins.Inputs inputs, CommonRange common) {
    RangeCondition range = inputs.ranges().getFirst();
    Column isSuffix = context.ids.createColumn("is_suffix", SqlType.BOOLEAN);
    List<PlanNode> edges = new ArrayList<>();
    for (PlanNode rows : common.selectEdgeRows(inputs.right())) {
      edges.add(
          Plans.appendColumns(
              rows,
              List.of(
                  new Assignment(
                      isSuffix,
                      edges.isEmpty() && range.lower() != null ? Constant.TRUE : Constant.FALSE))));
    }
    RangeDeviations.Results results =
        new RangeDeviations.Results(
            createBigint("count"), createBigint("mean"), createBigint("low"), createBigint("high"));
    PlanNode rows = new RangeJoins(context).createUnion(edges.getFirst().getOutputColumns(), edges);
    return (RangeDeviations)
        PlanCopier.copy(
                new RangeDeviations(
                    rows,
                    inputs.getRightKeys(),
                    range.position(),
                    isSuffix,
                    calls.getFirst().arguments().getFirst(),
                    results),
                context.ids)
            .plan();
  }

  private Column createBigint(String name) {
    return context.ids.createColumn(name, SqlType.BIGINT);
  }

  /**
   * Returns the condition with {@code limit} as the average, and adds what it can compute once per
   * key to {@code perKey}.
   */
  private Expression testAt(Column limit, Projection perKey) {
    Expression test =
        Predicates.replaceTopDown(
            condition, part -> part.equals(average) ? Optional.of(limit) : Optional.empty());
    return new PerKeyEvaluation(context).narrowComparison(test, Set.of(limit), perKey);
  }
}
