package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanCopier;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.SequencePipeline;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps a subquery expression from changing a sequence for rows that do not evaluate it. The
 * optimizer may ignore the guard of an Apply, and runs an uncorrelated subquery even if no row
 * reads it. So the calls themselves get the condition.
 */
record GuardedSequenceCalls(BindingContext context) {
  static PlanNode guardCalls(BindingContext context, PlanNode plan) {
    return context.sequenceChangeCount > 0
        ? new GuardedSequenceCalls(context).rewriteNode(plan)
        : plan;
  }

  private PlanNode rewriteNode(PlanNode node) {
    PlanNode rewritten = node.withInputs(node.getInputs().stream().map(this::rewriteNode).toList());
    if (!(rewritten instanceof Apply apply)
        || (apply.kind() != JoinKind.SINGLE && apply.kind() != JoinKind.MARK)) {
      return rewritten;
    }
    boolean hasGuard = !apply.guard().equals(Constant.TRUE);
    if (context.properties.isCorrelated(apply.right())) {
      return hasGuard
          ? apply.withInputs(
              List.of(
                  apply.left(),
                  addGuard(apply.right(), apply.guard(), context.properties::isCorrelated)))
          : apply;
    }
    boolean mayBeUnread = hasGuard || !hasRow(apply.left());
    return mayBeUnread && SequencePipeline.setsSequence(apply.right())
        ? guardUncorrelated(apply)
        : apply;
  }

  /** The subquery still runs once, and makes its calls only if some left row passes the guard. */
  private PlanNode guardUncorrelated(Apply apply) {
    SharedInput left = new SharedInput(context, apply.left(), apply.left().getOutputColumns());
    PlanCopier.Copy reached =
        PlanCopier.copy(new Filter(left.createReader(), apply.guard()), context.ids);
    Column count = context.ids.createColumn("count", SqlType.BIGINT);
    PlanNode right =
        new Apply(
            JoinKind.INNER,
            new Aggregate(
                reached.plan(),
                List.of(),
                List.of(new AggregateCall(count, "count", List.of())),
                false),
            addGuard(
                apply.right(),
                new Comparison(ComparisonOperator.GREATER, count, new Constant(SqlType.BIGINT, 0L)),
                _ -> true),
            Constant.TRUE,
            null,
            Constant.TRUE);
    List<Assignment> results =
        apply.right().getOutputColumns().stream()
            .map(column -> new Assignment(column, column))
            .toList();
    return left.addDefinition(
        apply.withInputs(List.of(left.createReader(), new Project(right, results))));
  }

  /** Skips the subtrees that fail {@code filter}, since a guard makes them run for each row. */
  private static PlanNode addGuard(PlanNode node, Expression guard, Predicate<PlanNode> filter) {
    if (!filter.test(node)) {
      return node;
    }
    return NodeExpressions.mapExpressions(
        node.withInputs(
            node.getInputs().stream().map(input -> addGuard(input, guard, filter)).toList()),
        expression ->
            Expressions.rewrite(
                expression,
                part ->
                    SequencePipeline.isChange(part)
                        ? PlanBuilder.createGuarded(guard, part)
                        : part));
  }

  static boolean hasRow(PlanNode node) {
    return switch (node) {
      case Values values -> !values.rows().isEmpty();
      case Aggregate aggregate -> aggregate.keys().isEmpty();
      case Project project -> hasRow(project.input());
      case Apply apply ->
          (apply.kind() == JoinKind.SINGLE || apply.kind() == JoinKind.MARK)
              && hasRow(apply.left());
      default -> false;
    };
  }
}
