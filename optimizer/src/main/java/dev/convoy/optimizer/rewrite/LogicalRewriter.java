package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Turns a bound plan into a normalized plan without Apply, in which each subquery is a Choice of
 * forms.
 */
public final class LogicalRewriter {
  private LogicalRewriter() {}

  /** Returns an equivalent plan with the same output columns, in the same order. */
  public static PlanNode rewrite(
      PlanNode boundPlan, IdAllocator ids, EvaluationContext evaluation) {
    return PlainBarriers.rewrite(boundPlan, evaluation, plan -> applyRules(plan, ids, evaluation));
  }

  private static PlanNode applyRules(
      PlanNode boundPlan, IdAllocator ids, EvaluationContext evaluation) {
    RewriteContext context = new RewriteContext(ids, evaluation);
    context.simplifier.addLiteralColumns(boundPlan);
    Canonicalizer canonicalizer = new Canonicalizer(context);
    PlanNode plan =
        canonicalizer.rewrite(
            RepeatedAggregates.shareAggregates(
                Plans.rewriteBottomUp(
                    CountedScalars.rewrite(boundPlan, context),
                    node -> UncorrelatedScalars.rewrite(node, context)),
                context),
            true);
    List<Assignment> results =
        boundPlan.getOutputColumns().stream()
            .map(column -> new Assignment(column, canonicalizer.getSource(column)))
            .toList();
    List<Column> required =
        boundPlan.getOutputColumns().stream().map(canonicalizer::getSource).toList();
    plan = normalize(plan, required, context);
    PlanNode normalized = plan;
    plan = applyRule(plan, new SpoolRestriction(context)::rewrite, required, context);
    plan = applyRule(plan, new SpoolKeyRestriction(context)::rewrite, required, context);
    plan = applyRule(plan, new ZeroCounts(plan, required, context)::rewrite, required, context);
    PlanNode spooled = AggregateSpooling.rewrite(plan, context);
    if (!Plans.isSameNode(spooled, plan)) {
      plan = normalize(spooled, required, context);
    }
    plan = rewriteLookups(plan, required, context);
    if (Plans.containsMatch(plan, Apply.class::isInstance)) {
      plan = normalize(new SubqueryNormalizer(context).rewrite(plan), required, context);
      plan = new PerKeyEvaluation(context).moveExpressions(plan);
      plan = new Unnester(context).rewrite(joinKeyLists(plan, context), required);
    } else {
      plan = joinKeyLists(plan, context);
    }
    BarrierDepths.checkRewrite(normalized, plan);
    return plan.getOutputColumns().equals(boundPlan.getOutputColumns())
        ? plan
        : new Project(plan, results);
  }

  /**
   * Rewrites the lookups that would compare all pairs of rows into forms that have keys or ranges.
   */
  private static PlanNode rewriteLookups(
      PlanNode original, List<Column> required, RewriteContext context) {
    SubqueryPlacement placement = new SubqueryPlacement(context);
    ExtremeRows extremes = new ExtremeRows(context);
    UnaryOperator<PlanNode> placeSubquery =
        node -> {
          PlanNode equivalent = extremes.findEquivalent(node).orElse(node);
          PlanNode placed = placement.rewrite(equivalent);
          return Plans.isSameNode(placed, equivalent) ? node : placed;
        };
    PlanNode plan = original;
    for (UnaryOperator<PlanNode> rule :
        List.<UnaryOperator<PlanNode>>of(
            new AggregateCoalescing(context)::coalesceLookup,
            new DistanceBounds(context)::rewrite,
            new JoinsToSubqueries(context)::rewrite,
            placeSubquery,
            new LimitBranches(context)::rewrite,
            new PrefixBindings(context)::rewrite,
            node -> new FirstOfBranches(context).rewrite(new NearestRows(context).rewrite(node)))) {
      plan = applyRule(plan, rule, required, context);
    }
    return plan;
  }

  private static PlanNode joinKeyLists(PlanNode plan, RewriteContext context) {
    return Plans.rewriteBottomUp(plan, node -> KeyListJoins.rewrite(node, context));
  }

  private static PlanNode applyRule(
      PlanNode plan, UnaryOperator<PlanNode> rule, List<Column> required, RewriteContext context) {
    PlanNode rewritten = Plans.rewriteBottomUp(plan, rule);
    return Plans.isSameNode(rewritten, plan) ? plan : normalize(rewritten, required, context);
  }

  private static PlanNode normalize(PlanNode plan, List<Column> required, RewriteContext context) {
    return ColumnPruning.pruneColumns(
        new PredicatePushdown(context).rewrite(plan), required, context);
  }
}
