package dev.convoy.distributed.cache;

import dev.convoy.execution.OperatorContext;
import dev.convoy.execution.aggregate.AggregateOperator;
import dev.convoy.execution.operator.Concatenation;
import dev.convoy.execution.operator.MapOperator;
import dev.convoy.plan.evaluation.CompiledFilter;
import dev.convoy.plan.evaluation.ExpressionCompiler;
import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Values;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.BatchSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Subtracts the groups of deleted rows from the result of an aggregation. The result then needs the
 * row count of each group, which decides whether it exists, and the value count of each sum, which
 * decides whether that is NULL. A minimum or maximum stays valid unless a deleted row equals it.
 * Other sums are excluded: a floating-point one would keep the rounding errors of deleted rows, and
 * one of unconstrained numerics their scale.
 */
final class AggregateCorrection {
  private static final Set<String> EXTREME_NAMES = Set.of("min", "max");

  private final Aggregate original;
  private final List<AggregateCall> storedCalls;
  private final Column rowCount;
  private final Map<Column, Column> valueCountsBySum = new HashMap<>();
  // A plan's own columns have no negative ids.
  private int nextColumnId = Integer.MIN_VALUE / 2;

  private AggregateCorrection(Aggregate original) {
    this.original = original;
    storedCalls = new ArrayList<>(original.aggregates());
    rowCount = addCount(List.of(), null);
    for (AggregateCall call : original.aggregates()) {
      if (call.name().equals("sum")) {
        valueCountsBySum.put(call.output(), addCount(call.arguments(), call.filter()));
      }
    }
  }

  static @Nullable AggregateCorrection tryCreate(Aggregate aggregate) {
    // A group of 1.0 and 1.00 could keep the key of a deleted row.
    return aggregate.aggregates().stream().allMatch(AggregateCorrection::isCorrectable)
            && aggregate.keys().stream().allMatch(key -> key.type().isEqualityIdentity())
        ? new AggregateCorrection(aggregate)
        : null;
  }

  private static boolean isCorrectable(AggregateCall call) {
    return EXTREME_NAMES.contains(call.name())
        || call.name().equals("count")
        || (call.name().equals("sum")
            && call.arguments().getFirst().type().getPhysicalType() == PhysicalType.LONG);
  }

  private Column addCount(List<Column> arguments, @Nullable Column filter) {
    for (AggregateCall call : storedCalls) {
      if (call.equals(
          new AggregateCall(call.output(), "count", arguments, false, filter, List.of()))) {
        return call.output();
      }
    }
    Column count = createColumn(SqlType.BIGINT);
    storedCalls.add(new AggregateCall(count, "count", arguments, false, filter, List.of()));
    return count;
  }

  private Column createColumn(SqlType type) {
    return new Column(nextColumnId++, "correction", type);
  }

  /** Returns the original aggregation, followed by the counts that a correction needs. */
  Aggregate getStoredAggregate() {
    return new Aggregate(original.input(), original.keys(), storedCalls, original.isPartial());
  }

  boolean hasExtremes() {
    return storedCalls.stream().anyMatch(call -> EXTREME_NAMES.contains(call.name()));
  }

  /**
   * Returns {@code groups} without {@code deletedGroups}. All three have the columns of the stored
   * aggregation.
   *
   * @param invalidator runs if the result is wrong, because a deleted row may be an extreme
   */
  BatchSource subtractGroups(
      BatchSource groups,
      BatchSource deletedGroups,
      Runnable invalidator,
      OperatorContext context) {
    EvaluationContext evaluation = context.getEvaluationContext();
    ExpressionFactory factory = new ExpressionFactory(evaluation);
    List<Assignment> added = new ArrayList<>();
    original.keys().forEach(key -> added.add(new Assignment(key, key)));
    List<Assignment> subtracted = new ArrayList<>(added);
    List<Assignment> results = new ArrayList<>(added);
    List<AggregateCall> calls = new ArrayList<>(storedCalls);
    List<Expression> lostExtremes = new ArrayList<>();
    for (AggregateCall call : storedCalls) {
      Column output = call.output();
      Constant nullValue = new Constant(output.type(), null);
      added.add(new Assignment(output, output));
      if (EXTREME_NAMES.contains(call.name())) {
        Column deletedExtreme = createColumn(output.type());
        added.add(new Assignment(deletedExtreme, nullValue));
        subtracted.add(new Assignment(output, nullValue));
        subtracted.add(new Assignment(deletedExtreme, output));
        calls.add(new AggregateCall(deletedExtreme, call.name(), List.of(deletedExtreme)));
        lostExtremes.add(new Comparison(ComparisonOperator.EQUAL, output, deletedExtreme));
      } else {
        subtracted.add(new Assignment(output, factory.createCall("-", List.of(output))));
      }
      Column valueCount = valueCountsBySum.get(output);
      results.add(
          new Assignment(
              output,
              valueCount == null
                  ? output
                  : new Case(List.of(isPositive(valueCount), output, nullValue))));
    }
    List<Column> stored = getStoredAggregate().getOutputColumns();
    Values partials = new Values(added.stream().map(Assignment::column).toList(), List.of());
    Aggregate merge = ScanAggregation.createMerge(partials, original.keys(), calls);
    BatchSource merged =
        AggregateOperator.create(
            merge,
            Concatenation.of(
                List.of(
                    MapOperator.createProjection(groups, stored, added, evaluation),
                    MapOperator.createProjection(deletedGroups, stored, subtracted, evaluation))),
            context);
    List<Column> layout = merge.getOutputColumns();
    if (!original.keys().isEmpty()) {
      merged = MapOperator.createFilter(merged, layout, isPositive(rowCount), layout, evaluation);
    }
    for (Expression isLost : lostExtremes) {
      CompiledFilter filter = ExpressionCompiler.compileFilter(isLost, layout, evaluation);
      merged =
          new MapOperator(
              merged,
              batch -> {
                if (filter.selectRows(batch, new int[batch.getRowCount()]) > 0) {
                  invalidator.run();
                }
                return batch;
              });
    }
    return MapOperator.createProjection(merged, layout, results, evaluation);
  }

  private static Expression isPositive(Column count) {
    return new Comparison(ComparisonOperator.GREATER, count, new Constant(SqlType.BIGINT, 0L));
  }
}
