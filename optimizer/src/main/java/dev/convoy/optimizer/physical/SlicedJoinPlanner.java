package dev.convoy.optimizer.physical;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.rewrite.RangeBuckets;
import dev.convoy.optimizer.rewrite.RowStates;
import dev.convoy.plan.catalog.TimeSlices;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.FunctionSignature;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a range self join on an index with {@link RangeSlices}, so that the rows of spread keys
 * stay spread.
 */
public final class SlicedJoinPlanner {
  /** Rows that were written before their key was spread are not resident. */
  private static final double MIN_MOVED_FRACTION = 0.001;

  /** A worker's slices in a day of left rows and in the day of their other bound. */
  private static final double TOTALS_PER_GROUP = 6;

  private final RangeSelfJoin join;
  private final PlanningContext context;
  private final CostModel model;
  private final Column position;
  private final List<Column> keys;

  private SlicedJoinPlanner(RangeSelfJoin join, PlanningContext context) {
    this.join = join;
    this.context = context;
    model = context.model();
    position = join.order().getFirst().column();
    keys = join.keys().stream().map(JoinKey::left).toList();
  }

  public static void planSelfJoin(
      RangeSelfJoin join,
      PlanSet input,
      RelationEstimate estimate,
      PlanningContext context,
      PlanSet output) {
    SlicedJoinPlanner planner = new SlicedJoinPlanner(join, context);
    if (!planner.isApplicable()) {
      return;
    }
    for (Candidate rows : input.getCandidates()) {
      Spread spread = rows.distribution.spread();
      Column key = rows.distribution.findShardKey(planner.keys);
      if (spread != null && !spread.isCollected() && key != null) {
        output.addCandidate(planner.createJoin(rows, key, spread.keys(), estimate));
      }
    }
  }

  private boolean isApplicable() {
    return TimeSlices.isSliceable(position.type())
        && !keys.contains(position)
        && (selectsFirstRow() || join.aggregates().stream().allMatch(RowStates::isSupported))
        && isWholePeriodShift(join.lower())
        && isWholePeriodShift(join.upper());
  }

  private boolean selectsFirstRow() {
    return join.aggregates().stream()
        .allMatch(call -> call.name().equals(RangeSelfJoin.FIRST_VALUE));
  }

  private boolean isWholePeriodShift(RangeSelfJoin.@Nullable Bound bound) {
    if (bound == null || bound.value().equals(position)) {
      return true;
    }
    boolean hasEqualDays =
        context.expressions().getEvaluationContext().getZone().getRules().isFixedOffset();
    return bound.value() instanceof Call(FunctionSignature function, List<Expression> arguments)
        && Set.of("+", "-").contains(function.name())
        && arguments.getFirst().equals(position)
        && arguments.getLast() instanceof Constant shift
        && RangeBuckets.findShift(hasEqualDays ? SqlType.TIMESTAMP : position.type(), shift)
            .stream()
            .anyMatch(microseconds -> microseconds % TimeSlices.PERIOD == 0);
  }

  private Candidate createJoin(
      Candidate rows, Column key, Set<Constant> spreadKeys, RelationEstimate estimate) {
    AggregateSplit split =
        selectsFirstRow()
            ? new AggregateSplit(List.of(), join.aggregates())
            : requireNonNull(AggregateSplit.splitCalls(join.aggregates(), context.ids()));
    RangeSelfJoin merging =
        new RangeSelfJoin(
            join.input(),
            join.role(),
            join.keys(),
            join.order(),
            join.lower(),
            join.upper(),
            split.mergingCalls(),
            join.columns());
    Candidate states = addStates(rows, split, NodeExpressions.getReadColumns(merging));
    RangeSlices.Definition definition =
        new RangeSlices.Definition(
            Stream.concat(Stream.of(key), keys.stream()).distinct().toList(),
            List.copyOf(spreadKeys),
            join.order(),
            join.role(),
            split.mergingCalls().stream()
                .limit(split.partialCalls().size())
                .map(
                    call ->
                        new AggregateCall(
                            call.arguments().getFirst(), call.name(), call.arguments()))
                .toList(),
            context.ids().createColumn("receiver", SqlType.BIGINT));
    double movedRowCount =
        rows.estimate.rowCount()
                * SpreadEstimator.estimateFraction(rows, key, spreadKeys)
                * Math.max(MIN_MOVED_FRACTION, 1 - estimateResidentFraction(rows, position))
            + TOTALS_PER_GROUP * SpreadEstimator.countReducedRows(rows, key, spreadKeys, keys, 1);
    Candidate input = addSlices(states, definition, movedRowCount);
    return input.addOperator(
        merging,
        input.distribution.renameColumns(join.columns(), join.columns()),
        estimate,
        KeyedPlanner.getSelfJoinWork(join, rows, estimate),
        model);
  }

  /**
   * Returns {@code columns} of {@code rows}, with the result of each partial call over each single
   * row.
   */
  private Candidate addStates(Candidate rows, AggregateSplit split, Set<Column> columns) {
    Map<Column, Expression> states = new HashMap<>();
    split.partialCalls().forEach(call -> states.put(call.output(), RowStates.createState(call)));
    List<Assignment> assignments =
        columns.stream()
            .map(column -> new Assignment(column, states.getOrDefault(column, column)))
            .toList();
    return rows.addOperator(
        new Project(rows.node, assignments),
        rows.distribution.renameColumns(List.copyOf(columns), List.copyOf(columns)),
        CardinalityEstimator.estimateProject(rows.estimate, assignments),
        states.values().stream()
            .mapToDouble(state -> CostModel.getExpressionWork(state, rows.estimate.rowCount()))
            .sum(),
        model);
  }

  /**
   * Returns the resident rows of {@code states}, followed by the rows and totals from other
   * workers.
   */
  private Candidate addSlices(
      Candidate states, RangeSlices.Definition definition, double movedRowCount) {
    List<Column> columns = states.node.getOutputColumns();
    double copyWork = CostModel.getCopyWork(states.estimate);
    // Each of the two readers bears half of the spool's cost.
    Candidate reader =
        new Candidate(
            new SpoolScan(context.ids().allocateId(), columns, columns),
            List.of(states),
            states.distribution,
            states.estimate,
            states.busiestFraction,
            (states.getCostOfWork(copyWork, model) - states.getCost()) / 2);
    Function<RangeSlices.Step, PlanNode> createStep =
        step -> new RangeSlices(reader.node, step, definition);
    Candidate resident =
        reader.addOperator(
            createStep.apply(RangeSlices.Step.KEEP),
            states.distribution,
            states.estimate,
            copyWork,
            model);
    RelationEstimate moved = states.estimate.withRowCount(movedRowCount);
    Distribution relay = Distribution.createArbitrary(Distribution.ONE_WORKER);
    Candidate received =
        reader
            .addOperator(
                createStep.apply(RangeSlices.Step.SUMMARIZE),
                Distribution.createArbitrary(Distribution.ALL_WORKERS),
                moved,
                copyWork,
                model)
            .addExchange(relay, model)
            .addOperator(
                createStep.apply(RangeSlices.Step.DISTRIBUTE),
                relay,
                CardinalityEstimator.appendColumns(moved, List.of(definition.receiver())),
                CostModel.getRangeSortWork(moved, keys),
                model)
            .addExchange(
                Distribution.createHashed(Distribution.ALL_WORKERS, List.of(definition.receiver())),
                model);
    return new Candidate(
        new UnionAll(List.of(resident.node, received.node), columns, List.of(columns, columns)),
        List.of(resident, received),
        states.distribution,
        states.estimate,
        states.busiestFraction,
        // Random costs would rarely favor a plan with this many operators.
        model.isRandomized() ? states.getCost() - resident.getCost() - received.getCost() : 0);
  }

  /**
   * Returns the fraction of {@code rows} that an index has placed by the timestamp {@code column}.
   */
  static double estimateResidentFraction(Candidate rows, Column column) {
    if (rows.index != null) {
      return column.equals(rows.index.findSortColumn()) ? 1 : 0;
    }
    if (rows.node instanceof Project && rows.inputs.getFirst().node instanceof Aggregate) {
      // These rows are as few as the totals, wherever they belong.
      return 1;
    }
    double rowCount = 0;
    double residentCount = 0;
    for (int index = 0; index < rows.inputs.size(); index++) {
      Candidate input = rows.inputs.get(index);
      Column source = SpreadEstimator.findSourceColumn(rows, index, column);
      if (source != null) {
        rowCount += input.estimate.rowCount();
        residentCount += input.estimate.rowCount() * estimateResidentFraction(input, source);
      }
    }
    return rowCount == 0 || rows.node instanceof Exchange ? 0 : residentCount / rowCount;
  }
}
