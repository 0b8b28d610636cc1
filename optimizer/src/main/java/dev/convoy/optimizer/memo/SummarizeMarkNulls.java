package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.JoinEstimator;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;

/**
 * Splits a mark join with the test {@code x = y} into an equijoin, which can be partitioned on x,
 * and counts of R:
 *
 * <pre>
 * mark = CASE WHEN found THEN true WHEN count(*) > 0 AND (x IS NULL OR count(y) < count(*)) THEN NULL ELSE false END
 * </pre>
 *
 * Without it an uncorrelated NOT IN has to broadcast R, because a NULL anywhere in R decides every
 * miss.
 */
final class SummarizeMarkNulls implements ExplorationRule {
  /** Below this size, broadcasting R costs less than the extra stages. */
  private static final double MIN_ROW_COUNT = 20_000;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Join join)
        || join.mark() == null
        || !join.condition().equals(Constant.TRUE)
        || !memo.isPromising(memo.getEstimate(join.right()).rowCount() >= MIN_ROW_COUNT)) {
      return List.of();
    }
    Comparison test =
        JoinEstimator.findEquality(
            join.mark().test(), memo.getEstimate(join.left()), memo.getEstimate(join.right()));
    if (test == null
        || test.operator() != ComparisonOperator.EQUAL
        || !(test.right() instanceof Column value)
        || ExpressionFailures.hasRaise(test)
        || Expressions.isVolatile(test)) {
      return List.of();
    }
    IdAllocator ids = memo.context.ids();
    Column isFound = ids.createColumn("is_found", SqlType.BOOLEAN);
    Column rowCount = ids.createColumn("row_count", SqlType.BIGINT);
    Column valueCount = ids.createColumn("value_count", SqlType.BIGINT);
    SpooledInput spool = new SpooledInput(join.right(), memo);
    PlanNode counts =
        spool.readCopy(
            new Aggregate(
                join.right(),
                List.of(),
                List.of(
                    new AggregateCall(rowCount, "count", List.of()),
                    new AggregateCall(valueCount, "count", List.of(value))),
                false));
    PlanNode lookup =
        new Join(
            JoinKind.MARK,
            join.left(),
            spool.readOriginal(),
            test,
            new Mark(isFound, Constant.TRUE));
    Expression isUnknown =
        new And(
            List.of(
                new Comparison(
                    ComparisonOperator.GREATER, rowCount, new Constant(SqlType.BIGINT, 0L)),
                new Or(
                    List.of(
                        new IsNull(test.left()),
                        new Comparison(ComparisonOperator.LESS, valueCount, rowCount)))));
    List<Assignment> assignments = new ArrayList<>();
    memo.getEstimate(join.left())
        .columns()
        .keySet()
        .forEach(column -> assignments.add(new Assignment(column, column)));
    assignments.add(
        new Assignment(
            join.mark().output(),
            new Case(
                List.of(
                    isFound,
                    Constant.TRUE,
                    isUnknown,
                    new Constant(SqlType.BOOLEAN, null),
                    Constant.FALSE))));
    return List.of(
        spool.defineFor(
            new Project(
                new Join(JoinKind.INNER, lookup, counts, Constant.TRUE, null), assignments)));
  }
}
