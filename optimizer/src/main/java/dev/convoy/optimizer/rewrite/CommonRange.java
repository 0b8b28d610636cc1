package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.catalog.TimeSlices;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RangeBound;
import dev.convoy.plan.node.RangeCondition;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits the inner rows of a range join into the <em>common</em> rows, whose position lies inside
 * the range of every outer row, and the <em>edge</em> rows. Common rows can be reduced per key on
 * their shards. For a window of 30 days and one day of outer rows, they are 29 of 31 days.
 */
final class CommonRange {
  /** A range that is open at one end is assumed to hold a long history. */
  private static final double OPEN_RANGE_EDGE_RATIO = 0.05;

  private final RewriteContext context;
  private final PlanNode left;
  private final RangeCondition range;

  /**
   * The common positions, if constants determine them; otherwise they are aggregated from the outer
   * rows at run time.
   */
  private final @Nullable ValueRange constantRange;

  private CommonRange(
      RewriteContext context,
      PlanNode left,
      RangeCondition range,
      @Nullable ValueRange constantRange) {
    this.context = context;
    this.left = left;
    this.range = range;
    this.constantRange = constantRange;
  }

  /** Returns empty if the constant limits of the bounds leave no common position. */
  static Optional<CommonRange> find(PlanNode left, RangeCondition range, RewriteContext context) {
    Map<Column, ValueRange> ranges = context.ranges.getRanges(left);
    ValueRange.End lower = findTightestEnd(range.lower(), ranges, ValueRange::upper);
    ValueRange.End upper = findTightestEnd(range.upper(), ranges, ValueRange::lower);
    if ((lower == null) != (range.lower() == null) || (upper == null) != (range.upper() == null)) {
      return Optional.of(new CommonRange(context, left, range, null));
    }
    ValueRange common = new ValueRange(lower, upper);
    return common.isEmpty()
        ? Optional.empty()
        : Optional.of(new CommonRange(context, left, range, common));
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

  /**
   * Returns a timestamp in the common range, or null unless that is a constant range of timestamps.
   */
  @Nullable Constant findPosition() {
    SqlType type = range.position().type();
    if (constantRange == null || !TimeSlices.isSliceable(type)) {
      return null;
    }
    ValueRange.End end =
        constantRange.lower() != null ? constantRange.lower() : constantRange.upper();
    if (end == null || !(end.value() instanceof Long value)) {
      return null;
    }
    long position = end.isInclusive() ? value : value + (constantRange.lower() != null ? 1 : -1);
    return constantRange.contains(ValueRange.createPoint(position))
        ? new Constant(type, position)
        : null;
  }

  boolean isConstant() {
    return constantRange != null;
  }

  /**
   * Estimates the edge rows per common row from the lengths of their constant ranges. Infinite if
   * the edges are open.
   */
  double estimateEdgeRatio() {
    double edgeLength =
        Stream.of(range.lower(), range.upper())
            .filter(Objects::nonNull)
            .mapToDouble(bound -> getLength(context.ranges.getRanges(left).get(bound.column())))
            .sum();
    double commonLength = getLength(constantRange);
    return Double.isInfinite(edgeLength) || commonLength == 0
        ? Double.POSITIVE_INFINITY
        : Double.isInfinite(commonLength) ? OPEN_RANGE_EDGE_RATIO : edgeLength / commonLength;
  }

  private static double getLength(@Nullable ValueRange range) {
    return range != null
            && range.lower() != null
            && range.upper() != null
            && range.lower().value() instanceof Number lower
            && range.upper().value() instanceof Number upper
        ? upper.doubleValue() - lower.doubleValue()
        : Double.POSITIVE_INFINITY;
  }

  /** Returns the conjuncts that an outer row must satisfy to match the common rows. */
  List<Expression> createOuterConjuncts() {
    return Stream.of(range.lower(), range.upper())
        .filter(Objects::nonNull)
        .map(RangeBound::column)
        .filter(
            column -> !isConstant() && !context.properties.getNonNullColumns(left).contains(column))
        .map(Predicates::createIsNotNull)
        .toList();
  }

  /**
   * Returns the rows of {@code right} between the loosest bounds. Constant bounds have already been
   * propagated to it.
   */
  PlanNode selectReachableRows(PlanNode right) {
    List<AggregateCall> limits = new ArrayList<>();
    return isConstant() ? right : joinLimits(right, compareWithLimits(false, limits), limits);
  }

  /** Returns the common rows of {@code right}, under its own column ids. */
  PlanNode selectCommonRows(PlanNode right) {
    if (constantRange != null) {
      return Plans.createFilter(right, constantRange.toConjuncts(range.position()));
    }
    List<AggregateCall> limits = new ArrayList<>();
    return joinLimits(right, compareWithLimits(true, limits), limits);
  }

  /**
   * Returns plans whose union is the edge rows of {@code right}; each must be copied before use.
   */
  List<PlanNode> selectEdgeRows(PlanNode right) {
    if (constantRange != null) {
      // One scan per side, because each then prunes blocks by a plain range.
      return Stream.of(
              new ValueRange(constantRange.lower(), null),
              new ValueRange(null, constantRange.upper()))
          .flatMap(side -> side.toConjuncts(range.position()).stream())
          .<PlanNode>map(isInside -> new Filter(right, new Not(isInside)))
          .toList();
    }
    List<AggregateCall> limits = new ArrayList<>();
    return List.of(
        joinLimits(
            right,
            new And(
                List.of(
                    compareWithLimits(false, limits), new Not(compareWithLimits(true, limits)))),
            limits));
  }

  /**
   * Tests the position against the tightest or the loosest bounds, whose aggregates it adds to
   * {@code limits}.
   */
  private Expression compareWithLimits(boolean isTightest, List<AggregateCall> limits) {
    List<Expression> conjuncts = new ArrayList<>();
    if (range.lower() != null) {
      limits.add(context.createAggregate(isTightest ? "max" : "min", range.lower().column()));
      conjuncts.add(
          new Comparison(
              range.lower().isInclusive()
                  ? ComparisonOperator.GREATER_OR_EQUAL
                  : ComparisonOperator.GREATER,
              range.position(),
              limits.getLast().output()));
    }
    if (range.upper() != null) {
      limits.add(context.createAggregate(isTightest ? "min" : "max", range.upper().column()));
      conjuncts.add(
          new Comparison(
              range.upper().isInclusive()
                  ? ComparisonOperator.LESS_OR_EQUAL
                  : ComparisonOperator.LESS,
              range.position(),
              limits.getLast().output()));
    }
    return Expressions.createConjunction(conjuncts);
  }

  private PlanNode joinLimits(PlanNode right, Expression condition, List<AggregateCall> limits) {
    PlanCopier.Copy aggregate =
        PlanCopier.copy(
            Plans.createAggregate(
                findBoundSource(
                    left,
                    Predicates.getColumns(
                        limits.stream().map(limit -> limit.arguments().getFirst()).toList())),
                List.of(),
                List.copyOf(limits)),
            context.ids);
    return new Join(
        JoinKind.SEMI,
        right,
        aggregate.plan(),
        Expressions.substitute(condition, aggregate.columns()),
        null);
  }

  /**
   * Returns a cheaper plan with at least the values of {@code columns} in {@code node}: it skips
   * the steps that build and join domains.
   */
  private PlanNode findBoundSource(PlanNode node, Set<Column> columns) {
    return switch (node) {
      case Project project when !PlanProperties.canNodeFail(project) -> {
        Project needed =
            new Project(
                project.input(),
                project.assignments().stream()
                    .filter(item -> columns.contains(item.column()))
                    .toList());
        PlanNode input = findBoundSource(project.input(), NodeExpressions.getReadColumns(needed));
        yield Plans.isSameNode(input, project.input())
            ? node
            : Plans.replaceFirstInput(needed, input);
      }
      case Aggregate aggregate
          when aggregate.aggregates().isEmpty()
              && columns.stream().allMatch(column -> column.type().isEqualityIdentity()) ->
          aggregate.input();
      case Join join
          when join.kind() == JoinKind.INNER
              && join.right() instanceof Aggregate
              && context.properties.getOutputColumns(join.left()).containsAll(columns) ->
          findBoundSource(join.left(), columns);
      default -> node;
    };
  }
}
