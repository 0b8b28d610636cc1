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
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps a subquery expression from changing a sequence for rows that do not evaluate it, or before
 * the calls of its only row. The optimizer may ignore the guard of an Apply, and runs an
 * uncorrelated subquery first, even if no row reads it. So the calls themselves get the condition.
 */
final class GuardedSequenceCalls {
  private final BindingContext context;

  private GuardedSequenceCalls(BindingContext context) {
    this.context = context;
  }

  static PlanNode guardCalls(BindingContext context, PlanNode plan) {
    return context.sequenceChangeCount > 0
        ? new GuardedSequenceCalls(context).rewriteNode(plan)
        : plan;
  }

  private PlanNode rewriteNode(PlanNode node) {
    PlanNode rewritten = node.withInputs(node.getInputs().stream().map(this::rewriteNode).toList());
    if (!(rewritten instanceof Apply apply) || !isSubquery(apply)) {
      return rewritten;
    }
    // The spools of rewritten inputs hide their row counts.
    Apply original = (Apply) node;
    boolean hasGuard = !apply.guard().equals(Constant.TRUE);
    if (context.properties.isCorrelated(apply.right())) {
      return hasGuard
          ? apply.withInputs(List.of(apply.left(), addRowGuard(apply.right(), apply.guard())))
          : apply;
    }
    boolean isOrdered = isOrdered(context, original);
    if (isOrdered && followsCalls(original)) {
      return guardUncorrelated(apply, call -> SequenceOrder.findCall(call) != null);
    }
    boolean mayBeUnread = hasGuard || !hasRow(original.left());
    // The guard evaluates all left rows, without the conditions and limits above the Apply. For
    // nextval in any other subquery, a skipped value is preferred to that.
    boolean needsGuard =
        isOrdered
            ? SequenceOrder.changesSequence(apply.right())
            : SequencePipeline.setsSequence(apply.right());
    return mayBeUnread && needsGuard ? guardUncorrelated(apply, SequencePipeline::isChange) : apply;
  }

  /**
   * Returns whether {@link PlanBuilder#prepareResults} has put {@code apply} in its row's order.
   */
  static boolean isOrdered(BindingContext context, Apply apply) {
    return isSubquery(apply)
        && !Collections.disjoint(getResults(apply), context.orderedSubqueryResults);
  }

  /** Returns whether the subquery depends on a sequence call for the only left row. */
  private static boolean followsCalls(Apply apply) {
    return SequenceOrder.usesSequence(apply.right())
        && (containsNode(apply.left(), SpoolScan.class)
            || (SequenceOrder.usesSequence(apply.left()) && SequenceOrder.changesSequence(apply)));
  }

  /** The subquery still runs once, and makes its calls only if some left row passes the guard. */
  private PlanNode guardUncorrelated(Apply apply, Predicate<Expression> isGuardedCall) {
    SharedInput left = new SharedInput(context, apply.left(), apply.left().getOutputColumns());
    PlanNode right =
        guardByRows(apply.right(), new Filter(left.createReader(), apply.guard()), isGuardedCall);
    return left.addDefinition(apply.withInputs(List.of(left.createReader(), right)));
  }

  /** Makes the calls of the uncorrelated {@code subquery} wait for {@code rows}, and need one. */
  private PlanNode guardByRows(
      PlanNode subquery, PlanNode rows, Predicate<Expression> isGuardedCall) {
    Column count = context.ids.createColumn("count", SqlType.BIGINT);
    Expression guard =
        new Comparison(ComparisonOperator.GREATER, count, new Constant(SqlType.BIGINT, 0L));
    PlanNode guarded = addCountGuard(subquery, guard, rows, isGuardedCall);
    if (!context.properties.getFreeColumns(guarded).contains(count)) {
      return guarded;
    }
    return new Project(
        new Apply(
            JoinKind.INNER,
            new Aggregate(
                PlanCopier.copy(rows, context.ids).plan(),
                List.of(),
                List.of(new AggregateCall(count, "count", List.of())),
                false),
            guarded,
            Constant.TRUE,
            null,
            Constant.TRUE),
        subquery.getOutputColumns().stream()
            .map(column -> new Assignment(column, column))
            .toList());
  }

  /** A nested uncorrelated query counts {@code rows} itself, so that it still runs once. */
  private PlanNode addCountGuard(
      PlanNode node, Expression guard, PlanNode rows, Predicate<Expression> isGuardedCall) {
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : node.getInputs()) {
      boolean isNested =
          inputs.isEmpty()
              ? node instanceof With
              : node instanceof Apply apply && isSubquery(apply);
      inputs.add(
          isNested && !context.properties.isCorrelated(input)
              ? guardByRows(input, rows, isGuardedCall)
              : addCountGuard(input, guard, rows, isGuardedCall));
    }
    return guardOwnCalls(node.withInputs(List.copyOf(inputs)), guard, isGuardedCall);
  }

  /** Skips the uncorrelated subtrees, since a guard makes them run for each row. */
  private PlanNode addRowGuard(PlanNode node, Expression guard) {
    if (!context.properties.isCorrelated(node)) {
      return node;
    }
    return guardOwnCalls(
        node.withInputs(node.getInputs().stream().map(input -> addRowGuard(input, guard)).toList()),
        guard,
        SequencePipeline::isChange);
  }

  private static PlanNode guardOwnCalls(
      PlanNode node, Expression guard, Predicate<Expression> isGuardedCall) {
    return NodeExpressions.mapExpressions(
        node,
        expression ->
            Expressions.rewrite(
                expression,
                part -> isGuardedCall.test(part) ? PlanBuilder.createGuarded(guard, part) : part));
  }

  /** Returns whether {@code node} has at most one row, for all outer rows and iterations. */
  static boolean isSingleEvaluation(BindingContext context, PlanNode node) {
    return context.properties.isUnique(node, Set.of())
        && !context.properties.isCorrelated(node)
        && !containsNode(node, WorkTableScan.class);
  }

  static boolean containsNode(PlanNode node, Class<? extends PlanNode> nodeClass) {
    return nodeClass.isInstance(node)
        || node.getInputs().stream().anyMatch(input -> containsNode(input, nodeClass));
  }

  static boolean isSubquery(Apply apply) {
    return apply.kind() == JoinKind.SINGLE || apply.kind() == JoinKind.MARK;
  }

  static List<Column> getResults(Apply subquery) {
    return subquery.mark() == null
        ? subquery.right().getOutputColumns()
        : List.of(subquery.mark().output());
  }

  static boolean hasRow(PlanNode node) {
    return switch (node) {
      case Values values -> !values.rows().isEmpty();
      case Aggregate aggregate -> aggregate.keys().isEmpty();
      case Project project -> hasRow(project.input());
      case Filter filter -> SideEffects.isReadFilter(filter) && hasRow(filter.input());
      case Apply apply -> isSubquery(apply) && hasRow(apply.left());
      default -> false;
    };
  }
}
