package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.types.function.EvaluationContext;
import java.util.List;

/**
 * Turns a bound plan into a normalized plan without Apply, in which each subquery is a Choice of
 * forms.
 */
public final class LogicalRewriter {
  private LogicalRewriter() {}

  /** Returns an equivalent plan with the same output columns, in the same order. */
  public static PlanNode rewrite(
      PlanNode boundPlan, IdAllocator ids, EvaluationContext evaluation) {
    RewriteContext context = new RewriteContext(ids, evaluation);
    Canonicalizer canonicalizer = new Canonicalizer(context);
    PlanNode plan = canonicalizer.rewrite(boundPlan, true);
    List<Assignment> results =
        boundPlan.getOutputColumns().stream()
            .map(column -> new Assignment(column, canonicalizer.getSource(column)))
            .toList();
    List<Column> required =
        boundPlan.getOutputColumns().stream().map(canonicalizer::getSource).toList();
    plan = normalize(plan, required, context);
    PlanNode late = new LateEvaluation(context).rewrite(plan);
    if (!Plans.isSameNode(late, plan)) {
      plan = ColumnPruning.pruneColumns(late, required, context);
    }
    if (Plans.containsMatch(plan, Apply.class::isInstance)) {
      plan = normalize(new SubqueryNormalizer(context).rewrite(plan), required, context);
      plan = new PerKeyEvaluation(context).moveExpressions(plan);
      plan = new Unnester(context).rewrite(plan, required);
    }
    return plan.getOutputColumns().equals(boundPlan.getOutputColumns())
        ? plan
        : new Project(plan, results);
  }

  private static PlanNode normalize(PlanNode plan, List<Column> required, RewriteContext context) {
    return ColumnPruning.pruneColumns(
        new PredicatePushdown(context, true).rewrite(plan), required, context);
  }
}
