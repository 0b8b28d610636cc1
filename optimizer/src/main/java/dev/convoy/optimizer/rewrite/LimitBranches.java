package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.ImmutableLists;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Removes two kinds of conjunct from below a correlated {@code ORDER BY ... LIMIT n}, so that only
 * keys and a range remain.
 */
final class LimitBranches {
  private final RewriteContext context;

  LimitBranches(RewriteContext context) {
    this.context = context;
  }

  PlanNode rewrite(PlanNode node) {
    if (!(node instanceof Limit limit)
        || Limits.findReadCount(limit).stream()
            .noneMatch(count -> count > 0 && count < Long.MAX_VALUE)
        || !(Plans.skipProject(limit.input()) instanceof Filter filter)
        || !context.properties.isCorrelated(filter)
        || !Predicates.isPure(filter.predicate())
        || !RangeJoins.isRepeatable(limit.input())) {
      return node;
    }
    List<Expression> conjuncts = Expressions.getConjuncts(filter.predicate());
    for (Expression conjunct : conjuncts) {
      List<Expression> others =
          conjuncts.stream().filter(other -> !other.equals(conjunct)).toList();
      if (conjunct instanceof Or or && isLexicographicBound(or, filter)) {
        List<PlanNode> branches =
            or.operands().stream()
                .map(
                    operand ->
                        rewrite(
                            selectLeading(
                                limit,
                                Plans.createFilter(
                                    filter.input(),
                                    ImmutableLists.concatenate(others, List.of(operand))),
                                0)))
                .toList();
        PlanNode union = new RangeJoins(context).createUnion(limit.getOutputColumns(), branches);
        return Plans.replaceFirstInput(limit, union);
      }
      if (rejectsOneRow(conjunct, filter) && !hasFailingValue(limit)) {
        return Plans.replaceFirstInput(
            limit,
            new Filter(
                selectLeading(limit, Plans.createFilter(filter.input(), others), 1), conjunct));
      }
    }
    return node;
  }

  /**
   * {@code p.a < s.a OR (p.a = s.a AND ...)} selects two disjoint sets, each of which supplies its
   * own leading rows.
   */
  private boolean isLexicographicBound(Or or, PlanNode rows) {
    Set<Column> innerColumns = context.properties.getOutputColumns(rows);
    return or.operands().size() == 2
        && Stream.of(or.operands(), or.operands().reversed())
            .anyMatch(
                pair ->
                    Correlation.findOrientedComparison(pair.getFirst(), innerColumns)
                            instanceof
                            Comparison(
                                ComparisonOperator operator,
                                Expression inner,
                                Expression outer)
                        && (operator == ComparisonOperator.LESS
                            || operator == ComparisonOperator.GREATER)
                        && !context.isComputable(or, rows)
                        && Correlation.classify(
                                Expressions.getConjuncts(pair.getLast()), innerColumns)
                            .equalities()
                            .contains(new Comparison(ComparisonOperator.EQUAL, inner, outer)));
  }

  /**
   * {@code p.key <> s.x} rejects one row at most, or all of them, so it can filter the n + 1
   * leading rows.
   */
  private boolean rejectsOneRow(Expression conjunct, Filter filter) {
    return Correlation.findOrientedComparison(conjunct, context.properties.getOutputColumns(filter))
            instanceof Comparison(ComparisonOperator operator, Column key, Expression outer)
        && operator == ComparisonOperator.NOT_EQUAL
        && !(outer instanceof Constant)
        && context.properties.getNonNullColumns(filter.input()).contains(key)
        && context.properties.isUnique(filter, Set.of(key));
  }

  /** The values are now also computed for the rejected row. */
  private static boolean hasFailingValue(Limit limit) {
    return limit.input() instanceof Project project && PlanProperties.canNodeFail(project);
  }

  /**
   * Returns the rows that {@code limit} would read in place of those of its filter, and {@code
   * extraCount} more.
   */
  private static Limit selectLeading(Limit limit, PlanNode rows, int extraCount) {
    return new Limit(
        limit.input() instanceof Project project
            ? Plans.extendProject(project, rows, rows.getOutputColumns())
            : rows,
        limit.order(),
        Predicates.createBigint(Limits.findReadCount(limit).orElseThrow() + extraCount),
        Predicates.ZERO,
        false);
  }
}
