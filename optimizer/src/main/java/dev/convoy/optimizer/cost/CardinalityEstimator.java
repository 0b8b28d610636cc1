package dev.convoy.optimizer.cost;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SetFunctionCall;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Estimates the output of one operator from the estimates of its inputs. */
public final class CardinalityEstimator {
  /** The distinct count of a column that has no statistics. */
  private static final double DEFAULT_DISTINCT_COUNT = 200;

  /** An analysis says nothing about a table that has grown to this many times its rows. */
  private static final double MAX_TRUSTED_GROWTH = 4;

  private static final double SET_FUNCTION_ROW_COUNT = 10;

  // Statistics do not predict the size of a recursion.
  private static final double ITERATION_COUNT = 10;
  private static final double WORK_TABLE_ROW_COUNT = 1000;

  /**
   * The rows that one range adds to a RangeCollapse on one worker. Most keys have no row on most
   * workers.
   */
  private static final double INTERVAL_OCCUPANCY = 0.5;

  private final Catalog catalog;

  private final EstimateCorrections corrections;
  private final int workerCount;

  public CardinalityEstimator(Catalog catalog, EstimateCorrections corrections, int workerCount) {
    this.corrections = corrections;
    this.catalog = catalog;
    this.workerCount = workerCount;
  }

  public EstimateCorrections getCorrections() {
    return corrections;
  }

  /**
   * Returns the estimate for a logical {@code node}. The input of a SpoolScan is its producer. A
   * RangeSelfJoin has its left rows as a second input.
   */
  public RelationEstimate estimateNode(PlanNode node, List<RelationEstimate> inputs) {
    return switch (node) {
      case Scan scan ->
          FilterEstimator.estimateFilter(
              estimateTable(scan), Expressions.getConjuncts(scan.filter()));
      case Values values ->
          appendColumns(new RelationEstimate(values.rows().size(), Map.of()), values.columns());
      case Filter filter ->
          FilterEstimator.estimateFilter(
              inputs.getFirst(), Expressions.getConjuncts(filter.predicate()));
      case Project project -> estimateProject(inputs.getFirst(), project.assignments());
      case Join join -> JoinEstimator.estimateJoin(join, inputs.get(0), inputs.get(1));
      // Below an enclosing domain, a form that ignores that domain has extra rows.
      case Choice choice ->
          renameColumns(
              Collections.min(
                  inputs.reversed(), Comparator.comparingDouble(RelationEstimate::rowCount)),
              choice.columns(),
              choice.columns());
      case Aggregate aggregate ->
          estimateAggregate(aggregate, inputs.getFirst(), aggregate.isPartial() ? workerCount : 1);
      case Window window ->
          appendColumns(
              inputs.getFirst(), window.calls().stream().map(WindowCall::output).toList());
      case Sort _ -> inputs.getFirst();
      case With _ -> inputs.getLast();
      case Limit limit ->
          estimateTop(
              inputs.getFirst(), List.of(), getLimitValue(limit.count(), Double.MAX_VALUE), 1);
      case TopNPerKey top ->
          estimateTop(
              inputs.getFirst(),
              top.keys(),
              (double) top.count(),
              top.isPartial() ? workerCount : 1);
      case UnionAll union -> estimateUnion(union, inputs);
      case RecursiveUnion union ->
          appendColumns(
              new RelationEstimate(
                  inputs.getFirst().rowCount() + ITERATION_COUNT * inputs.getLast().rowCount(),
                  Map.of()),
              union.columns());
      case WorkTableScan scan ->
          appendColumns(new RelationEstimate(WORK_TABLE_ROW_COUNT, Map.of()), scan.columns());
      case Expand expand -> estimateExpand(expand, inputs.getFirst());
      case SpoolScan scan ->
          renameColumns(inputs.getFirst(), scan.producerColumns(), scan.columns());
      case RangeGroupJoin join ->
          appendColumns(
              inputs.getFirst(), join.aggregates().stream().map(AggregateCall::output).toList());
      case RangeSelfJoin join -> {
        RelationEstimate left = inputs.getFirst().withRowCount(inputs.getLast().rowCount());
        yield appendColumns(
            left.selectColumns(join.columns()::contains),
            join.aggregates().stream().map(AggregateCall::output).toList());
      }
      case RangeCollapse collapse -> {
        RelationEstimate rows = inputs.getFirst();
        double rowCount =
            Math.min(
                rows.rowCount(), workerCount * countIntervals(collapse, rows, inputs.getLast()));
        yield appendColumns(
            rows.withRowCount(rowCount).selectColumns(collapse.getRowColumns()::contains),
            collapse.aggregates().stream().map(AggregateCall::output).toList());
      }
      case RangeDeviations deviations ->
          appendColumns(
              estimateAggregate(
                  new Aggregate(deviations.input(), deviations.keys(), List.of(), true),
                  inputs.getFirst(),
                  workerCount),
              deviations.results().getColumns());
      case AsOfJoin join ->
          JoinEstimator.combine(
              inputs.get(0).rowCount() * Math.min((double) join.count(), inputs.get(1).rowCount()),
              inputs.get(0),
              inputs.get(1));
      case Apply _, HashJoin _, RangeSlices _, Exchange _ ->
          throw new IllegalArgumentException(
              "not a node of an unnested logical plan: " + node.getClass().getSimpleName());
    };
  }

  /** Returns the estimate for the columns of {@code scan} over the whole table. */
  public RelationEstimate estimateTable(Scan scan) {
    TableStatistics statistics = catalog.getStatistics(scan.table().tableId());
    // A table that was empty when it was last measured may have been loaded since.
    double rowCount =
        statistics.rowCount() > 0 ? statistics.rowCount() : TableStatistics.UNKNOWN.rowCount();
    TableStatistics.Analysis analysis = statistics.analysis();
    boolean isDescribed =
        statistics.rowCount() > 0
            && (analysis == null || rowCount < MAX_TRUSTED_GROWTH * analysis.rowCount());
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>();
    for (int index = 0; index < scan.columns().size(); index++) {
      Column column = scan.columns().get(index);
      int ordinal = scan.ordinals().get(index);
      boolean isUnique =
          ordinal == TableDescriptor.ROW_ID_ORDINAL
              || scan.table().primaryKey().equals(List.of(ordinal));
      ColumnEstimate estimate =
          ordinal >= 0 && ordinal < statistics.columns().size() && isDescribed
              ? ColumnEstimate.createFromStatistics(
                  column.type(), statistics.columns().get(ordinal), rowCount)
              : ColumnEstimate.createUniform(
                  column.type(), isUnique ? rowCount : DEFAULT_DISTINCT_COUNT);
      columns.put(
          column,
          corrections.correctColumn(
              new EstimateCorrections.TableColumn(scan.table().tableId(), ordinal),
              estimate.withDistinctCount(
                  isUnique ? rowCount : Math.min(rowCount, estimate.distinctCount())),
              rowCount));
    }
    return new RelationEstimate(
        rowCount,
        columns,
        true,
        analysis == null ? null : estimateNewRows(scan, analysis.newRows()));
  }

  private static @Nullable RelationEstimate estimateNewRows(
      Scan scan, TableStatistics.NewRows rows) {
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>();
    for (int index = 0; index < scan.columns().size(); index++) {
      Column column = scan.columns().get(index);
      int ordinal = scan.ordinals().get(index);
      if (ordinal >= 0 && ordinal < rows.columns().size()) {
        columns.put(
            column,
            ColumnEstimate.createFromStatistics(
                column.type(), rows.columns().get(ordinal), rows.rowCount()));
      }
    }
    return columns.isEmpty() ? null : new RelationEstimate(rows.rowCount(), columns, true, null);
  }

  public static RelationEstimate estimateProject(
      RelationEstimate input, List<Assignment> assignments) {
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>();
    for (Assignment assignment : assignments) {
      // A rule may pass on a column that only a scan's filter reads, and that the plan drops.
      if (!assignment.column().equals(assignment.expression())
          || input.containsColumn(assignment.column())) {
        columns.put(assignment.column(), input.estimateExpression(assignment.expression()));
      }
    }
    return new RelationEstimate(input.rowCount(), columns);
  }

  /**
   * Returns the estimate for {@code aggregate} run separately on {@code partitionCount} random
   * partitions of its input.
   */
  public static RelationEstimate estimateAggregate(
      Aggregate aggregate, RelationEstimate input, int partitionCount) {
    double rowCount =
        aggregate.keys().isEmpty()
            ? partitionCount
            : input.getGroupCount(aggregate.keys(), partitionCount);
    double groupCount = input.getGroupCount(aggregate.keys(), 1);
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>();
    for (Column key : aggregate.keys()) {
      ColumnEstimate estimate = input.getColumn(key);
      double distinctCount = Math.min(estimate.distinctCount(), groupCount);
      // One value occurs in at most as many groups as the other keys have combinations.
      double otherCount =
          input.getDistinctCount(
              aggregate.keys().stream().filter(other -> !other.equals(key)).toList());
      double maxFrequency =
          Math.max(
              1 / distinctCount,
              Math.min(estimate.maxFrequency(), otherCount * partitionCount / rowCount));
      columns.put(
          key,
          estimate
              .withDistinctCount(distinctCount)
              .withMaxFrequency(maxFrequency)
              .withNullFraction(Math.min(estimate.nullFraction(), maxFrequency)));
    }
    for (AggregateCall call : aggregate.aggregates()) {
      boolean isGroupSize =
          call.name().equals("count") && partitionCount == 1 && !aggregate.keys().isEmpty();
      columns.put(
          call.output(),
          isGroupSize
              ? ColumnEstimate.createGroupSizes(
                  input.rowCount() / rowCount,
                  rowCount,
                  aggregate.keys().stream().anyMatch(key -> input.getColumn(key).isSkewed()))
              : ColumnEstimate.createUniform(
                  call.output().type(),
                  call.name().equals("min") || call.name().equals("max")
                      ? Math.min(rowCount, input.getDistinctCount(call.arguments()))
                      : rowCount));
    }
    return new RelationEstimate(rowCount, columns);
  }

  /**
   * Returns the estimate for keeping {@code count} rows per key in each of {@code partitionCount}
   * random partitions.
   */
  public static RelationEstimate estimateTop(
      RelationEstimate input, List<Column> keys, double count, int partitionCount) {
    // Keeping n rows per key is like keeping one in each of n times as many partitions.
    double rowCount =
        keys.isEmpty()
            ? count * partitionCount
            : input.getGroupCount(
                keys, (int) Math.clamp(count * partitionCount, 1, Integer.MAX_VALUE));
    RelationEstimate sample = input.withRowCount(Math.min(input.rowCount(), rowCount));
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>(sample.columns());
    double maxFrequency = count * partitionCount / sample.rowCount();
    if (keys.size() == 1) {
      ColumnEstimate key = input.getColumn(keys.getFirst());
      columns.put(
          keys.getFirst(),
          key.withMaxFrequency(Math.min(key.maxFrequency(), maxFrequency))
              .withNullFraction(Math.min(key.nullFraction(), maxFrequency)));
    }
    return new RelationEstimate(sample.rowCount(), columns);
  }

  /**
   * Returns the value of the count or offset of a Limit, or {@code defaultValue} if it is NULL or
   * not a constant.
   */
  public static double getLimitValue(Expression expression, double defaultValue) {
    return expression instanceof Constant constant && constant.value() instanceof Long value
        ? (double) Math.max(0, value)
        : defaultValue;
  }

  /** Appends computed columns about whose values nothing is known. */
  public static RelationEstimate appendColumns(RelationEstimate input, List<Column> added) {
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>(input.columns());
    added.forEach(
        column ->
            columns.put(column, ColumnEstimate.createUniform(column.type(), input.rowCount())));
    return new RelationEstimate(input.rowCount(), columns);
  }

  private static RelationEstimate renameColumns(
      RelationEstimate input, List<Column> sources, List<Column> targets) {
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>();
    for (int index = 0; index < targets.size(); index++) {
      columns.put(targets.get(index), input.getColumn(sources.get(index)));
    }
    return new RelationEstimate(input.rowCount(), columns);
  }

  private static RelationEstimate estimateUnion(UnionAll union, List<RelationEstimate> inputs) {
    double rowCount = inputs.stream().mapToDouble(RelationEstimate::rowCount).sum();
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>();
    for (int index = 0; index < union.columns().size(); index++) {
      double distinctCount = 1;
      double maxRepeats = 0;
      ColumnEstimate first =
          inputs.getFirst().getColumn(union.inputColumns().getFirst().get(index));
      boolean hasOneSource = first.statistics() != null;
      double minimum = first.minimum();
      double maximum = first.maximum();
      double totalSpan = 0;
      double byteCount = 0;
      for (int branch = 0; branch < inputs.size(); branch++) {
        ColumnEstimate source =
            inputs.get(branch).getColumn(union.inputColumns().get(branch).get(index));
        distinctCount =
            source.distinctCount() <= 1 && branch > 0
                ? distinctCount + 1
                : Math.max(distinctCount, source.distinctCount());
        byteCount += source.byteCount() * inputs.get(branch).rowCount() / rowCount;
        totalSpan += source.maximum() - source.minimum();
        minimum = Math.min(minimum, source.minimum());
        maximum = Math.max(maximum, source.maximum());
        hasOneSource &= Objects.equals(source.statistics(), first.statistics());
        maxRepeats = Math.max(maxRepeats, source.maxFrequency() * inputs.get(branch).rowCount());
      }
      // Gaps between the ranges of the branches hold no values.
      maximum = Double.isFinite(totalSpan) ? Math.min(maximum, minimum + totalSpan) : maximum;
      Column column = union.columns().get(index);
      columns.put(
          column,
          hasOneSource
              ? first.withBounds(minimum, maximum).withDistinctCount(distinctCount)
              : ColumnEstimate.createUniform(column.type(), distinctCount)
                  .withByteCount(byteCount)
                  .withMaxFrequency(Math.max(1 / distinctCount, maxRepeats / rowCount)));
    }
    return new RelationEstimate(rowCount, columns);
  }

  private static RelationEstimate estimateExpand(Expand expand, RelationEstimate input) {
    double setSize = 1;
    for (SetFunctionCall call : expand.calls()) {
      double callSize = SET_FUNCTION_ROW_COUNT;
      List<Expression> arguments = call.arguments();
      if (arguments.size() == 2
          && arguments.get(0) instanceof Constant(_, Long first)
          && arguments.get(1) instanceof Constant(_, Long last)) {
        callSize = (double) last - (double) first + 1;
      }
      setSize = Math.max(setSize, callSize);
    }
    List<Column> added =
        new ArrayList<>(expand.calls().stream().map(SetFunctionCall::output).toList());
    if (expand.ordinality() != null) {
      added.add(expand.ordinality());
    }
    return appendColumns(input.withRowCount(input.rowCount() * setSize), added);
  }

  /** Returns the most rows that {@code collapse} is expected to return on one worker. */
  private static double countIntervals(
      RangeCollapse collapse, RelationEstimate rows, RelationEstimate ranges) {
    if (collapse.secondRange() == null) {
      return ranges.rowCount() * INTERVAL_OCCUPANCY;
    }
    double count = rows.getDistinctCount(collapse.keys().stream().map(JoinKey::right).toList());
    for (RangeCondition range : List.of(collapse.range(), collapse.secondRange())) {
      count *=
          1
              + range.listBoundColumns().stream()
                  .mapToDouble(bound -> ranges.getColumn(bound).distinctCount())
                  .sum();
    }
    return count;
  }
}
