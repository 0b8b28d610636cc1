package dev.convoy.optimizer.rewrite;

import static dev.convoy.optimizer.rewrite.MonotonicFunctions.getVariable;
import static dev.convoy.optimizer.rewrite.MonotonicFunctions.isMonotonic;
import static dev.convoy.optimizer.rewrite.MonotonicFunctions.isTemporalType;
import static dev.convoy.optimizer.rewrite.MonotonicFunctions.isZoneFunction;
import static dev.convoy.optimizer.rewrite.MonotonicFunctions.replaceVariable;
import static java.util.Objects.requireNonNull;

import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.AsOfJoin;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeCollapse;
import dev.convoy.plan.node.RangeDeviations;
import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RangeSelfJoin;
import dev.convoy.plan.node.RangeSlices;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.time.Timestamps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives constant ranges of columns and expressions. A column with a range is not NULL. */
final class RangeAnalysis {
  private final PlanProperties properties;
  private final EvaluationContext evaluation;
  private final IdentityHashMap<PlanNode, Map<Column, ValueRange>> cache = new IdentityHashMap<>();

  RangeAnalysis(PlanProperties properties, EvaluationContext evaluation) {
    this.properties = properties;
    this.evaluation = evaluation;
  }

  Map<Column, ValueRange> getRanges(PlanNode node) {
    Map<Column, ValueRange> ranges = cache.get(node);
    if (ranges == null) {
      ranges = deriveRanges(node);
      ranges.keySet().retainAll(properties.getOutputColumns(node));
      cache.put(node, ranges);
    }
    return ranges;
  }

  /**
   * Returns the range of {@code expression} if it is a constant or monotonic in one column with a
   * range.
   */
  @Nullable ValueRange findRange(Expression expression, Map<Column, ValueRange> ranges) {
    if (expression instanceof Constant constant) {
      return constant.value() == null ? null : ValueRange.createPoint(constant.value());
    }
    if (expression instanceof Column column) {
      return ranges.get(column);
    }
    boolean isMonotonic = isMonotonic(expression);
    ValueRange operandRange =
        isMonotonic || isZoneFunction(expression)
            ? findRange(getVariable(expression), ranges)
            : null;
    if (operandRange == null) {
      return null;
    }
    try {
      ValueRange range =
          new ValueRange(
              mapEnd(expression, operandRange.lower(), 1),
              mapEnd(expression, operandRange.upper(), -1));
      return isMonotonic || mapsInto(expression, operandRange, range) ? range : null;
    } catch (SqlException outOfRange) {
      return null;
    }
  }

  /**
   * Replaces the functions that have one value on {@code ranges}, such as the day of a day's
   * timestamps.
   */
  Expression foldSingleValues(Expression expression, Map<Column, ValueRange> ranges) {
    return ranges.isEmpty()
        ? expression
        : Expressions.rewrite(
            expression,
            node -> {
              if (isImpliedCheck(node, ranges)) {
                return Constant.TRUE;
              }
              ValueRange range =
                  !Predicates.isLeaf(node) && isTemporalType(node.type())
                      ? findRange(node, ranges)
                      : null;
              Object value = range == null ? null : range.findSingleValue();
              return value == null ? node : new Constant(node.type(), value);
            });
  }

  /**
   * Returns whether {@code expression} checks that a time is finite, which {@code ranges} prove.
   */
  boolean isImpliedCheck(Expression expression, Map<Column, ValueRange> ranges) {
    if (!ExpressionFailures.isSpeculativeCheck(expression)) {
      return false;
    }
    Expression time = expression.getOperands().getFirst();
    ValueRange range = findRange(time, ranges);
    return range != null
        && Stream.of(range.lower(), range.upper())
            .allMatch(end -> end != null && isInteriorTime(time.type(), (Long) end.value()));
  }

  /**
   * Returns whether constant folding proves that {@code function} is in {@code range} on all of
   * {@code operandRange}.
   */
  private boolean mapsInto(Expression function, ValueRange operandRange, ValueRange range) {
    Column operand = new Column(0, "operand", getVariable(function).type());
    List<Expression> conditions =
        Expressions.getConjuncts(
            ConstantEvaluator.foldConstants(
                Expressions.createConjunction(
                    range.toConjuncts(replaceVariable(function, operand))),
                evaluation));
    return conditions.stream()
        .allMatch(
            condition -> {
              ValueRange restriction = findRestriction(condition);
              return restriction != null && restriction.contains(operandRange);
            });
  }

  /**
   * Returns the comparisons of {@code targets} with constants that {@code conjuncts} imply, given
   * {@code ranges}.
   */
  List<Expression> inferConjuncts(
      List<Expression> conjuncts, Map<Column, ValueRange> ranges, Set<Column> targets) {
    List<Expression> inferred = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (!ranges.isEmpty()
          && conjunct instanceof Comparison comparison
          && !(comparison.right() instanceof Constant)) {
        for (Comparison oriented : List.of(comparison, Predicates.commute(comparison))) {
          Expression operand = oriented.left();
          boolean isTarget =
              skipConversions(operand) instanceof Column column && targets.contains(column);
          ValueRange range = isTarget ? findRange(oriented.right(), ranges) : null;
          ValueRange matching = range == null ? null : range.findMatchingRange(oriented.operator());
          if (matching != null) {
            inferred.addAll(matching.toConjuncts(operand));
          }
        }
      }
    }
    return inferred;
  }

  /**
   * Returns the operand below a cast, or below date and time functions that constant folding can
   * invert.
   */
  private static Expression skipConversions(Expression expression) {
    if (!Predicates.isPure(expression)) {
      return expression;
    }
    if (isTemporalType(expression.type())
        && (isMonotonic(expression) || isZoneFunction(expression))) {
      return skipConversions(getVariable(expression));
    }
    return expression instanceof Cast cast ? cast.operand() : expression;
  }

  /**
   * Merges the comparisons of one column with constants into one range, and drops what {@code
   * known} implies. Returns FALSE alone if they contradict.
   */
  static List<Expression> mergeRanges(List<Expression> conjuncts, Map<Column, ValueRange> known) {
    Map<Column, ValueRange> ranges = new HashMap<>();
    addRanges(conjuncts, ranges);
    List<Expression> merged = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (findRestriction(conjunct) == null) {
        merged.add(conjunct);
        continue;
      }
      Column column = (Column) conjunct.getOperands().getFirst();
      ValueRange range = ranges.remove(column);
      ValueRange knownRange = known.get(column);
      if (range != null && (knownRange == null ? range : range.intersect(knownRange)).isEmpty()) {
        return List.of(Constant.FALSE);
      }
      if (range != null && (knownRange == null || !range.contains(knownRange))) {
        merged.addAll(range.toConjuncts(column));
      }
    }
    return merged;
  }

  /**
   * Narrows {@code ranges} by the comparisons of a column with a constant among {@code conjuncts}.
   */
  static void addRanges(List<Expression> conjuncts, Map<Column, ValueRange> ranges) {
    for (Expression conjunct : conjuncts) {
      ValueRange range = findRestriction(conjunct);
      if (range != null) {
        ranges.merge((Column) conjunct.getOperands().getFirst(), range, ValueRange::intersect);
      }
    }
  }

  /**
   * Returns the ranges that hold where {@code predicate} is true. A disjunction gives the hull of
   * its operands' ranges.
   */
  private static Map<Column, ValueRange> findImpliedRanges(Expression predicate) {
    Map<Column, ValueRange> ranges = new HashMap<>();
    switch (predicate) {
      case And(List<Expression> operands) ->
          operands.forEach(
              operand ->
                  findImpliedRanges(operand)
                      .forEach(
                          (column, range) -> ranges.merge(column, range, ValueRange::intersect)));
      case Or(List<Expression> operands) -> {
        ranges.putAll(findImpliedRanges(operands.getFirst()));
        // Only a time is likely to be restricted to a narrow hull that prunes.
        ranges.keySet().removeIf(column -> !isTemporalType(column.type()));
        for (int index = 1; index < operands.size() && !ranges.isEmpty(); index++) {
          Map<Column, ValueRange> others = findImpliedRanges(operands.get(index));
          ranges.keySet().retainAll(others.keySet());
          ranges.replaceAll(
              (column, range) -> range.createHull(requireNonNull(others.get(column))));
        }
        ranges.values().removeIf(range -> range.lower() == null && range.upper() == null);
      }
      default -> addRanges(List.of(predicate), ranges);
    }
    return ranges;
  }

  private static @Nullable ValueRange findRestriction(Expression conjunct) {
    return conjunct instanceof Comparison(ComparisonOperator operator, Column _, Constant constant)
            && constant.value() != null
        ? ValueRange.createPoint(constant.value()).findMatchingRange(operator)
        : null;
  }

  private Map<Column, ValueRange> deriveRanges(PlanNode node) {
    Map<Column, ValueRange> ranges = new HashMap<>();
    switch (node) {
      case Filter filter -> {
        ranges.putAll(getRanges(filter.input()));
        findImpliedRanges(filter.predicate())
            .forEach((column, range) -> ranges.merge(column, range, ValueRange::intersect));
      }
      case Project project ->
          project
              .assignments()
              .forEach(
                  item ->
                      putRange(
                          ranges,
                          item.column(),
                          findRange(item.expression(), getRanges(project.input()))));
      case Join join when join.kind() == JoinKind.FULL -> {}
      case Join join when join.kind() == JoinKind.INNER ->
          node.getInputs().forEach(input -> ranges.putAll(getRanges(input)));
      case Apply apply when apply.kind() == JoinKind.INNER ->
          node.getInputs().forEach(input -> ranges.putAll(getRanges(input)));
      case With with -> ranges.putAll(getRanges(with.body()));
      case SpoolScan scan -> {
        PlanNode producer = properties.findProducer(scan.spoolId());
        for (int index = 0; producer != null && index < scan.columns().size(); index++) {
          putRange(
              ranges,
              scan.columns().get(index),
              getRanges(producer).get(scan.producerColumns().get(index)));
        }
      }
      case Scan _,
          Values _,
          UnionAll _,
          RecursiveUnion _,
          WorkTableScan _,
          RangeSelfJoin _,
          RangeCollapse _,
          RangeSlices _,
          RangeDeviations _,
          Choice _,
          HashJoin _,
          Exchange _ -> {}
      case Join _,
          Apply _,
          Aggregate _,
          Window _,
          Sort _,
          Limit _,
          TopNPerKey _,
          Expand _,
          RangeGroupJoin _,
          AsOfJoin _ ->
          ranges.putAll(getRanges(node.getInputs().getFirst()));
    }
    return ranges;
  }

  private static void putRange(
      Map<Column, ValueRange> ranges, Column column, @Nullable ValueRange range) {
    if (range != null && (range.lower() != null || range.upper() != null)) {
      ranges.put(column, range);
    }
  }

  /** {@code direction} is 1 for a lower end and -1 for an upper end. */
  private ValueRange.@Nullable End mapEnd(
      Expression expression, ValueRange.@Nullable End end, int direction) {
    SqlType type = getVariable(expression).type();
    if (end == null || !ValueRange.isWithinType(type, end.value())) {
      return null;
    }
    boolean isInjective =
        isMonotonic(expression)
            && expression instanceof Call call
            && !call.function().name().equals("date_trunc")
            && call.arguments().stream()
                .noneMatch(
                    argument ->
                        argument instanceof Constant(_, Interval interval)
                            && interval.months() != 0);
    // The day of a timestamp before midnight is at most the previous day.
    Object argument =
        !isInjective
                && !end.isInclusive()
                && isTemporalType(type)
                && isInteriorTime(type, (Long) end.value())
            ? (Object) ((Long) end.value() + direction)
            : end.value();
    Object value =
        ConstantEvaluator.evaluate(
            replaceVariable(expression, ValueRange.createConstant(type, argument)), evaluation);
    return value == null ? null : new ValueRange.End(value, end.isInclusive() || !isInjective);
  }

  private static boolean isInteriorTime(SqlType type, long value) {
    return type.kind() == TypeKind.DATE
        ? value > Timestamps.MIN_DATE && value < Timestamps.MAX_DATE
        : value > Timestamps.MIN_TIMESTAMP && value < Timestamps.MAX_TIMESTAMP;
  }
}
