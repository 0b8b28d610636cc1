package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The rule for functions with a side effect: a call is made once for each row that reaches it,
 * whether or not its result is read. So all operators above it must read their whole input exactly
 * once. Below any other, the number of calls depends on the plan, and the statement raises 0A000.
 */
final class SideEffects {
  private final BindingContext context;
  private final Set<Integer> spoolIdsWithCalls = new HashSet<>();

  /** Calls and reads of the spools that have some. */
  private int effectCount;

  private int callCount;

  private SideEffects(BindingContext context) {
    this.context = context;
  }

  /** Returns the plan of a statement in a form from which the optimizer removes no call. */
  static PlanNode enforceCalls(BindingContext context, PlanNode plan) {
    if (context.hasSequenceCall) {
      SequenceOrder.checkPlan(context, plan);
      SequenceCallPositions.checkPlan(context, plan);
    }
    if (context.sideEffectCount == 0) {
      return enforceSequenceCalls(context, plan);
    }
    SideEffects effects = new SideEffects(context);
    PlanNode enforced = effects.rewriteNode(plan);
    if (effects.callCount != context.sideEffectCount) {
      throw createFailure("in an expression that is dropped or repeated");
    }
    return enforceSequenceCalls(context, enforced);
  }

  private static PlanNode enforceSequenceCalls(BindingContext context, PlanNode plan) {
    return GuardedSequenceCalls.guardCalls(
        context, UnreadSequenceCalls.enforceCalls(context, plan));
  }

  /** Returns the conjuncts of {@code predicate}. Those with a call are guarded by the others. */
  static List<Expression> listGuardedConjuncts(Expression predicate) {
    List<Expression> conjuncts = Expressions.getConjuncts(predicate);
    List<Expression> calls = conjuncts.stream().filter(Expressions::hasSideEffect).toList();
    List<Expression> others = new ArrayList<>(conjuncts);
    if (!others.removeAll(calls)) {
      return conjuncts;
    }
    Expression guard = Expressions.createConjunction(others);
    // The guard is the only evaluation of a volatile conjunct.
    others.removeIf(Expressions::isVolatile);
    others.add(PlanBuilder.createGuarded(guard, Expressions.createConjunction(calls)));
    return others;
  }

  static SqlException createFailure(String position) {
    return SqlException.createUnsupported("a function with a side effect " + position);
  }

  private PlanNode rewriteNode(PlanNode node) {
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : node.getInputs()) {
      int previousCount = effectCount;
      boolean isFirst = inputs.isEmpty();
      PlanNode rewritten = rewriteNode(input);
      inputs.add(effectCount > previousCount ? forceResults(rewritten) : rewritten);
      if (effectCount > previousCount) {
        checkWholeRead(node, isFirst);
        if (node instanceof With with && input.equals(with.producer())) {
          spoolIdsWithCalls.add(with.spoolId());
        }
      }
    }
    int ownCount =
        NodeExpressions.getExpressions(node).stream().mapToInt(SideEffects::countCalls).sum();
    if (ownCount > 0
        && (node instanceof Apply
            || (node instanceof Join join && join.kind() != JoinKind.INNER))) {
      throw createFailure("in the condition of an outer or lateral join");
    }
    callCount += ownCount;
    effectCount +=
        node instanceof SpoolScan scan && spoolIdsWithCalls.contains(scan.spoolId()) ? 1 : ownCount;
    return node.withInputs(List.copyOf(inputs));
  }

  private void checkWholeRead(PlanNode reader, boolean isFirstInput) {
    String construct =
        switch (reader) {
          case Project _,
              Sort _,
              Aggregate _,
              Window _,
              TopNPerKey _,
              Expand _,
              UnionAll _,
              With _ ->
              null;
          case Limit limit ->
              limit.count() instanceof Constant(_, Object count)
                      && (count == null
                          || ((Long) count > 0
                              && context.properties.isUnique(limit.input(), Set.of())))
                  ? null
                  : "LIMIT";
          case Apply apply when apply.kind() == JoinKind.SINGLE || apply.kind() == JoinKind.MARK ->
              isFirstInput && apply.mark() == null ? null : "a subquery expression";
          case Filter _ -> "a condition";
          default -> "a join, a set operation or a recursion";
        };
    if (construct != null) {
      throw createFailure("below " + construct);
    }
  }

  /**
   * Adds a filter that is always true, and reads the results for which {@code node} makes calls or
   * reads its input.
   */
  private PlanNode forceResults(PlanNode node) {
    List<Column> results =
        switch (node) {
          case Project project ->
              project.assignments().stream()
                  .filter(item -> Expressions.hasSideEffect(item.expression()))
                  .map(Assignment::column)
                  .toList();
          case Aggregate _, Values _ -> node.getOutputColumns();
          default -> List.of();
        };
    return readResults(context, node, results);
  }

  static PlanNode readResults(BindingContext context, PlanNode node, List<Column> results) {
    if (results.isEmpty()) {
      return node;
    }
    return new Filter(node, createReadCondition(context, List.copyOf(results)));
  }

  /** Returns a condition that is always true, and reads {@code values}. */
  static Expression createReadCondition(BindingContext context, List<Expression> values) {
    return context.factory.createComparison(
        ComparisonOperator.GREATER_OR_EQUAL,
        context.factory.createCall("concat", values),
        new Constant(SqlType.TEXT, ""));
  }

  /** Returns whether {@code node} is a filter by a result of {@link #createReadCondition}. */
  static boolean isReadFilter(PlanNode node) {
    return node instanceof Filter filter
        && filter.predicate()
            instanceof Comparison(ComparisonOperator operator, Call call, Constant(_, String bound))
        && operator == ComparisonOperator.GREATER_OR_EQUAL
        && call.function().name().equals("concat")
        && bound.isEmpty();
  }

  private static int countCalls(Expression value) {
    return (Expressions.isSideEffectCall(value) ? 1 : 0)
        + value.getOperands().stream().mapToInt(SideEffects::countCalls).sum();
  }
}
