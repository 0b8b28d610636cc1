package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Rewrites the filter {@code (SELECT count(*) ...) > 0} as EXISTS, and {@code = 0} as NOT EXISTS,
 * if nothing else reads the count.
 */
final class ZeroCounts {
  private final PlanNode plan;
  private final List<Column> required;
  private final RewriteContext context;

  /** {@code plan} is the whole query, and {@code required} are its result columns. */
  ZeroCounts(PlanNode plan, List<Column> required, RewriteContext context) {
    this.plan = plan;
    this.required = required;
    this.context = context;
  }

  PlanNode rewrite(PlanNode node) {
    return node instanceof Filter(Apply apply, Expression predicate)
            && apply.guard().equals(Constant.TRUE)
            && Plans.findScalarAggregate(apply)
                instanceof Aggregate(PlanNode rows, _, List<AggregateCall> calls, _)
            && calls.size() == 1
            && calls
                .getFirst()
                .equals(new AggregateCall(calls.getFirst().output(), "count", List.of()))
            && hasOnlyEqualities(rows)
            && !required.contains(calls.getFirst().output())
            && countReaders(plan, calls.getFirst().output()) == 1
        ? convertTest(
                apply,
                PlanCopier.copy(rows, context.ids).plan(),
                calls.getFirst().output(),
                Expressions.getConjuncts(predicate))
            .orElse(node)
        : node;
  }

  /** A count has more plans than EXISTS under other correlations. */
  private boolean hasOnlyEqualities(PlanNode rows) {
    return !context.properties.canFail(rows)
        && CorrelationLifter.liftCorrelation(rows, context)
            .filter(
                lifted ->
                    Correlation.classify(
                            lifted.conjuncts(), context.properties.getOutputColumns(lifted.plan()))
                        .hasOnlyEqualities())
            .isPresent();
  }

  private static int countReaders(PlanNode node, Column column) {
    return (NodeExpressions.getReadColumns(node).contains(column) ? 1 : 0)
        + node.getInputs().stream().mapToInt(input -> countReaders(input, column)).sum();
  }

  private static Optional<PlanNode> convertTest(
      Apply apply, PlanNode rows, Column count, List<Expression> conjuncts) {
    List<Expression> tests =
        conjuncts.stream()
            .filter(conjunct -> Predicates.readsAny(conjunct, Set.of(count)))
            .toList();
    if (tests.size() != 1
        || !(tests.getFirst()
            instanceof Comparison(ComparisonOperator operator, Column _, Constant(_, Long value)))
        || CountThreshold.getThreshold(operator, value) != 1) {
      return Optional.empty();
    }
    PlanNode selected =
        new Apply(
            CountThreshold.keepsReached(operator) ? JoinKind.SEMI : JoinKind.ANTI,
            apply.left(),
            rows,
            Constant.TRUE,
            null,
            Constant.TRUE);
    // Pruning removes the count, unless a spool returns it.
    return Optional.of(
        Plans.createFilter(
            Plans.replaceFirstInput(apply, selected),
            conjuncts.stream().filter(conjunct -> !tests.contains(conjunct)).toList()));
  }
}
