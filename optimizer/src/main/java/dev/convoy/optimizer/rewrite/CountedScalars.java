package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SequencePipeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * In a statement that calls setval, counts the rows of a scalar subquery before its value is read.
 * A single join may return its first match before the second raises 21000, and no rollback undoes a
 * setval with that value.
 */
final class CountedScalars {
  private CountedScalars() {}

  static PlanNode rewrite(PlanNode plan, RewriteContext context) {
    return SequencePipeline.setsSequence(plan)
        ? Plans.rewriteBottomUp(
            plan,
            node ->
                node instanceof Apply apply && isApplicable(apply, context)
                    ? addRowCount(apply, context)
                    : node)
        : plan;
  }

  private static boolean isApplicable(Apply apply, RewriteContext context) {
    return apply.kind() == JoinKind.SINGLE
        && apply.condition().equals(Constant.TRUE)
        && !SequencePipeline.setsSequence(apply.right())
        && !context.properties.isUnique(apply.right(), Set.of());
  }

  /** The check is above the Apply, so that only the left rows that pass its guard can fail. */
  private static PlanNode addRowCount(Apply apply, RewriteContext context) {
    PlanCopier.Copy rows = PlanCopier.copy(apply.right(), context.ids);
    List<AggregateCall> calls = new ArrayList<>(List.of(context.createAggregate("count")));
    Expression check =
        new IsNull(
            DeferredErrors.createRaise(
                UncorrelatedScalars.createCardinalityError(calls.getFirst().output())));
    List<Assignment> results = new ArrayList<>();
    apply.left().getOutputColumns().forEach(column -> results.add(new Assignment(column, column)));
    for (Column column : apply.right().getOutputColumns()) {
      calls.add(context.createAggregate("any_value", rows.getColumn(column)));
      Expression value = Predicates.createGuarded(check, calls.getLast().output());
      results.add(new Assignment(column, Predicates.createGuarded(apply.guard(), value)));
    }
    PlanNode summary = Plans.createAggregate(rows.plan(), List.of(), List.copyOf(calls));
    return new Project(
        new Apply(JoinKind.LEFT, apply.left(), summary, Constant.TRUE, null, apply.guard()),
        List.copyOf(results));
  }
}
