package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Mark;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.With;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Makes the outer operand of a correlation, as in {@code p.k = 100 / s.x}, raise its error only if
 * an inner row reaches the comparison. The operand becomes NULL where it fails, so it is still a
 * key, and the outer rows for which it fails are tested with EXISTS beforehand.
 */
final class OuterOperandErrors {
  /** An operand, and the rows that are compared with it. */
  private record Comparand(Expression operand, PlanNode rows) {}

  private final RewriteContext context;
  private final Set<Column> outerColumns;
  private final List<Comparand> comparands = new ArrayList<>();

  private OuterOperandErrors(RewriteContext context, Set<Column> outerColumns) {
    this.context = context;
    this.outerColumns = outerColumns;
  }

  static PlanNode deferErrors(PlanNode node, RewriteContext context) {
    if (!(node instanceof Apply apply)) {
      return node;
    }
    OuterOperandErrors errors =
        new OuterOperandErrors(context, context.properties.getFreeColumns(apply.right()));
    PlanNode right = errors.catchErrors(apply.right());
    PlanNode left = apply.left();
    for (Comparand comparand : errors.comparands) {
      left = errors.raiseIfReached(left, comparand, apply.guard());
    }
    return errors.comparands.isEmpty()
        ? node
        : Plans.selectColumns(apply.withInputs(List.of(left, right)), apply.getOutputColumns());
  }

  /** Skips the subtrees that read columns or spools which do not exist outside the subquery. */
  private PlanNode catchErrors(PlanNode node) {
    if (node instanceof With || node instanceof RecursiveUnion) {
      return node;
    }
    if (node instanceof Apply nested) {
      return Plans.replaceFirstInput(nested, catchErrors(nested.left()));
    }
    PlanNode rewritten = Plans.mapInputs(node, this::catchErrors);
    if (!(rewritten instanceof Filter filter)
        || context.properties.isVolatile(filter)
        || Plans.containsMatch(filter, Apply.class::isInstance)) {
      return rewritten;
    }
    List<Expression> conjuncts = Expressions.getConjuncts(filter.predicate());
    PlanNode rows =
        Plans.createFilter(filter.input(), conjuncts.stream().filter(Predicates::isPure).toList());
    return Plans.createFilter(
        filter.input(),
        conjuncts.stream()
            .map(
                conjunct ->
                    conjunct instanceof Comparison
                        ? conjunct.withOperands(
                            conjunct.getOperands().stream()
                                .map(operand -> catchError(operand, rows))
                                .toList())
                        : conjunct)
            .toList());
  }

  private Expression catchError(Expression operand, PlanNode rows) {
    Set<Column> columns = Expressions.getColumns(operand);
    if (columns.isEmpty()
        || !outerColumns.containsAll(columns)
        || !ExpressionFailures.canFail(operand)) {
      return operand;
    }
    comparands.add(new Comparand(operand, rows));
    return DeferredErrors.createTry(operand);
  }

  private PlanNode raiseIfReached(PlanNode left, Comparand comparand, Expression guard) {
    Projection checked = context.createProjection(left);
    Column error =
        checked.addColumn(
            "error",
            Predicates.createGuarded(guard, DeferredErrors.createErrorOf(comparand.operand())));
    Column isReached = context.ids.createColumn("reached", SqlType.BOOLEAN);
    return new Filter(
        new Apply(
            JoinKind.MARK,
            checked.build(),
            PlanCopier.copy(comparand.rows(), context.ids).plan(),
            Constant.TRUE,
            new Mark(isReached, Constant.TRUE),
            Predicates.createIsNotNull(error)),
        new Coalesce(
            List.of(
                DeferredErrors.createRaise(Predicates.createGuarded(isReached, error)),
                Constant.TRUE)));
  }
}
