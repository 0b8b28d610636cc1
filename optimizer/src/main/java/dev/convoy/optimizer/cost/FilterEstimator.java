package dev.convoy.optimizer.cost;

import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.plan.template.ParameterValues;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates predicates. Conjuncts are independent, except for the bounds on one column, which form
 * one range.
 */
public final class FilterEstimator {
  static final double INEQUALITY_SELECTIVITY = 1.0 / 3;
  private static final double FUNCTION_SELECTIVITY = 0.2;

  private static final double UNKNOWN_SELECTIVITY = 0.5;

  private static final Set<String> PREFIX_FUNCTIONS = Set.of("~~", "starts_with", "^@");

  /** How many of a table's prefixes or patterns match one text. */
  private static final double MATCHING_PREFIX_COUNT = 2;

  private final RelationEstimate input;
  private final Map<Column, ColumnEstimate> restricted = new LinkedHashMap<>();
  private double selectivity = 1;

  /** The selectivity of the restrictions of clustered columns. */
  private double blockFraction = 1;

  private FilterEstimator(RelationEstimate input, List<Expression> conjuncts) {
    this.input = input;
    for (Expression conjunct : conjuncts) {
      OptionalDouble sampled =
          isDescribedByStatistics(conjunct)
              ? OptionalDouble.empty()
              : SampleEstimator.estimateSelectivity(input, conjunct);
      selectivity *= Math.clamp(sampled.orElseGet(() -> applyConjunct(conjunct)), 0, 1);
    }
    restricted.forEach((column, estimate) -> selectivity *= applyRange(column, estimate));
  }

  /** Returns the estimate for the rows of {@code input} that satisfy {@code conjuncts}. */
  public static RelationEstimate estimateFilter(RelationEstimate input, List<Expression> filter) {
    if (filter.isEmpty()) {
      return input;
    }
    List<Expression> conjuncts = ParameterValues.bindSamples(filter);
    FilterEstimator estimator = new FilterEstimator(input, conjuncts);
    NewRowsEstimator corrector = NewRowsEstimator.create(input, conjuncts);
    if (corrector != null) {
      estimator.raiseSelectivity(corrector);
    }
    RelationEstimate sample = input.withRowCount(input.rowCount() * estimator.selectivity);
    Map<Column, ColumnEstimate> columns = new LinkedHashMap<>(sample.columns());
    estimator.restricted.forEach(
        (column, estimate) ->
            columns.computeIfPresent(
                column,
                (_, sampled) ->
                    estimate.withDistinctCount(
                        Math.min(estimate.distinctCount(), sampled.distinctCount()))));
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Not(IsNull(Column column))) {
        columns.computeIfPresent(column, (_, estimate) -> estimate.withNullFraction(0));
      }
    }
    columns.replaceAll(
        (_, column) ->
            column.isClustered()
                ? column.withBlockFraction(column.blockFraction() * estimator.blockFraction)
                : column);
    if (corrector != null) {
      columns.replaceAll(
          (column, estimate) ->
              estimator.restricted.containsKey(column)
                  ? estimate
                  : corrector.correctFrequentValues(column, estimate, sample.rowCount()));
    }
    return new RelationEstimate(sample.rowCount(), columns);
  }

  public static double estimateSelectivity(RelationEstimate input, List<Expression> filter) {
    List<Expression> conjuncts = ParameterValues.bindSamples(filter);
    NewRowsEstimator corrector = NewRowsEstimator.create(input, conjuncts);
    if (corrector == null) {
      return estimateFromAnalysis(input, conjuncts);
    }
    FilterEstimator estimator = new FilterEstimator(input, conjuncts);
    estimator.raiseSelectivity(corrector);
    return estimator.selectivity;
  }

  /** As {@link #estimateSelectivity}, without the new rows of {@code input}. */
  static double estimateFromAnalysis(RelationEstimate input, List<Expression> conjuncts) {
    return conjuncts.isEmpty() ? 1 : new FilterEstimator(input, conjuncts).selectivity;
  }

  /** More rows within the ranges of ascending columns also have more values, in more blocks. */
  private void raiseSelectivity(NewRowsEstimator corrector) {
    double rowCount = Math.max(1, selectivity * input.rowCount());
    double factor = Math.min(input.rowCount(), corrector.correctRowCount(rowCount)) / rowCount;
    if (factor > 1) {
      selectivity = factor * rowCount / input.rowCount();
      blockFraction = Math.max(blockFraction, selectivity);
      restricted.replaceAll(
          (_, column) ->
              column.isAscending()
                      && !column.hasRecurringValues()
                      && Double.isFinite(column.minimum())
                  ? column.withDistinctCount(factor * column.distinctCount())
                  : column);
    }
  }

  private static boolean isDescribedByStatistics(Expression conjunct) {
    return switch (conjunct) {
      case Comparison(var operator, Column _, Constant value) ->
          operator == ComparisonOperator.EQUAL || value.value() instanceof Number;
      case Comparison(var operator, Constant value, Column column) ->
          isDescribedByStatistics(new Comparison(operator, column, value));
      case Comparison(_, Column _, Parameter _) -> true;
      case InList(Column _, _), IsNull(Column _), Not(IsNull(Column _)) -> true;
      default -> false;
    };
  }

  private double estimateOperand(Expression predicate) {
    return estimateFromAnalysis(input, Expressions.getConjuncts(predicate));
  }

  private double applyConjunct(Expression conjunct) {
    return switch (conjunct) {
      case Constant constant -> Boolean.TRUE.equals(constant.value()) ? 1 : 0;
      case Comparison comparison when comparison.left() instanceof Constant ->
          applyComparison(comparison.operator().commute(), comparison.right(), comparison.left());
      case Comparison comparison ->
          applyComparison(comparison.operator(), comparison.left(), comparison.right());
      case InList list -> applyValues(list.operand(), list.values());
      case IsNull isNull ->
          Math.max(input.estimateExpression(isNull.operand()).nullFraction(), 0.001);
      case Not not -> Math.max(1 - estimateOperand(not.operand()), 0.05);
      case And and -> estimateOperand(and);
      case Or or -> {
        double rejected = 1;
        for (Expression operand : or.operands()) {
          rejected *= 1 - estimateOperand(operand);
        }
        yield 1 - rejected;
      }
      case Call call
          when call.function().name().equals("with_selectivity")
              && call.arguments().getLast() instanceof Constant(_, Double fraction)
              && !fraction.isNaN() ->
          fraction;
      case Call call when PREFIX_FUNCTIONS.contains(call.function().name()) ->
          Math.min(
              FUNCTION_SELECTIVITY,
              MATCHING_PREFIX_COUNT
                  / input.estimateExpression(call.arguments().getLast()).distinctCount());
      case Call call -> ExpressionFailures.isSpeculativeCheck(call) ? 1 : FUNCTION_SELECTIVITY;
      case Column column when input.getColumn(column).statistics() != null ->
          estimateValue(input.getColumn(column), true);
      case Coalesce(List<Expression> operands)
          when operands.equals(List.of(operands.getFirst(), Constant.FALSE)) ->
          estimateOperand(operands.getFirst());
      case Coalesce _ when ExpressionFailures.isTrueUnlessRaising(conjunct) -> 1;
      case Column _, Parameter _, Cast _, Case _, Coalesce _ -> UNKNOWN_SELECTIVITY;
    };
  }

  private double applyComparison(ComparisonOperator operator, Expression left, Expression right) {
    return switch (operator) {
      case EQUAL, NOT_DISTINCT, IDENTICAL ->
          right instanceof Constant constant
              ? applyValues(left, List.of(constant))
              : right instanceof Parameter
                  ? applyValues(left, List.of(new Constant(right.type(), null)))
                  : estimateEquality(left, right);
      case NOT_EQUAL ->
          Math.max(
              1 - estimateOperand(new Comparison(ComparisonOperator.EQUAL, left, right)), 0.05);
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          left instanceof Column column && right instanceof Constant constant
              ? applyBound(column, operator, constant)
              : INEQUALITY_SELECTIVITY;
    };
  }

  private double estimateEquality(Expression left, Expression right) {
    return 1
        / Math.max(
            input.estimateExpression(left).distinctCount(),
            input.estimateExpression(right).distinctCount());
  }

  /** Restricts {@code operand} to {@code values}, and returns the selectivity. */
  private double applyValues(Expression operand, List<Constant> values) {
    if (!(operand instanceof Column column)) {
      // A function of a column often has far fewer values than the column.
      return values.size() / Math.min(input.estimateExpression(operand).distinctCount(), 200);
    }
    ColumnEstimate estimate = restricted.getOrDefault(column, input.getColumn(column));
    if (estimate.distinctCount() <= 1 && estimate.maxFrequency() >= 1) {
      return 1 - estimate.nullFraction();
    }
    double fraction = 0;
    double maxFraction = 0;
    for (Constant value : values) {
      double valueFraction = estimateValue(estimate, value.value());
      fraction += valueFraction;
      maxFraction = Math.max(maxFraction, valueFraction);
    }
    restricted.put(
        column,
        estimate
            .withNullFraction(0)
            .withMaxFrequency(fraction > 0 ? maxFraction / fraction : 1)
            .withDistinctCount(Math.min(values.size(), estimate.distinctCount())));
    blockFraction *= estimate.isClustered() ? Math.min(1, fraction) : 1;
    return fraction;
  }

  private static double estimateValue(ColumnEstimate estimate, @Nullable Object value) {
    ColumnStatistics statistics = estimate.statistics();
    double remainingFraction = 1 - estimate.nullFraction();
    if (statistics == null
        || value == null
        || estimate.distinctCount() < statistics.distinctCount() / 2) {
      return remainingFraction / estimate.distinctCount();
    }
    for (ColumnStatistics.FrequentValue frequent : statistics.frequentValues()) {
      if (frequent.hasValue(value)) {
        return frequent.fraction();
      }
      remainingFraction -= frequent.fraction();
    }
    if (Histogram.isUnseen(estimate, value) && !estimate.isSkewed()) {
      return (1 - estimate.nullFraction()) / estimate.distinctCount();
    }
    double remainingCount =
        Math.max(1, estimate.distinctCount() - statistics.frequentValues().size());
    return Math.max(remainingFraction / remainingCount, 0.01 / estimate.distinctCount());
  }

  /**
   * Narrows the range of {@code column}; {@link #applyRange} accounts for it once all bounds are
   * known.
   */
  private double applyBound(Column column, ComparisonOperator operator, Constant bound) {
    ColumnEstimate estimate = restricted.getOrDefault(column, input.getColumn(column));
    boolean isAbove =
        operator == ComparisonOperator.GREATER || operator == ComparisonOperator.LESS_OR_EQUAL;
    double position =
        isAbove ? Histogram.getNextPosition(bound.value()) : Histogram.getPosition(bound.value());
    if (Double.isNaN(position)
        || Double.isNaN(Histogram.getFraction(estimate.statistics(), position, position))) {
      return INEQUALITY_SELECTIVITY;
    }
    boolean isLower =
        operator == ComparisonOperator.GREATER || operator == ComparisonOperator.GREATER_OR_EQUAL;
    restricted.put(
        column,
        isLower
            ? estimate
                .withNullFraction(0)
                .withBounds(Math.max(estimate.minimum(), position), estimate.maximum())
            : estimate
                .withNullFraction(0)
                .withBounds(estimate.minimum(), Math.min(estimate.maximum(), position)));
    return 1 - estimate.nullFraction();
  }

  private double applyRange(Column column, ColumnEstimate narrowed) {
    ColumnEstimate original = input.getColumn(column);
    boolean isUnchanged =
        narrowed.minimum() == original.minimum() && narrowed.maximum() == original.maximum();
    if (isUnchanged || narrowed.distinctCount() < original.distinctCount()) {
      return 1;
    }
    double fraction = Histogram.estimateFraction(narrowed) / Histogram.estimateFraction(original);
    // A range keeps at least one value.
    double kept =
        Double.isNaN(fraction)
            ? 1
            : Math.clamp(fraction, Math.min(1 / original.distinctCount(), 0.1), 1);
    // A few frequent integers can hold most of the rows.
    double valueCount =
        column.type().isInteger() && narrowed.getSpan() >= 0
            ? narrowed.getSpan() + 1
            : Double.POSITIVE_INFINITY;
    restricted.put(
        column, narrowed.withDistinctCount(Math.min(narrowed.distinctCount() * kept, valueCount)));
    blockFraction *= original.isClustered() ? kept : 1;
    return kept;
  }
}
