package dev.convoy.optimizer.rewrite;

import com.google.common.collect.Sets;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;

/**
 * Removes the barriers that a plan does not need, since the keys of joins do not pass one. A
 * barrier is <em>plain</em> if its input is one filter on a scan, and that filter cannot fail.
 *
 * <p>No rule knows about a removed barrier. Instead the rewritten plan is checked: each scan of the
 * table must be directly below a filter that implies the conditions of all plain barriers of that
 * table, and that has no other conjunct that can fail. Otherwise the plan is rewritten again, with
 * the barriers of that table.
 */
public final class PlainBarriers {
  /** The inputs of the plain barriers, by table id. */
  private final Map<Long, List<Filter>> filtersByTableId = new HashMap<>();

  private final ExpressionSimplifier simplifier;

  private PlainBarriers(EvaluationContext evaluation) {
    simplifier = new ExpressionSimplifier(evaluation);
  }

  /** For a caller that keeps the order of the filters, or that reports no error of the plan. */
  public static PlanNode removeAll(PlanNode boundPlan) {
    return removeBarriers(boundPlan, _ -> true);
  }

  /** Returns the result of {@code rewriter} for {@code boundPlan} without unneeded barriers. */
  static PlanNode rewrite(
      PlanNode boundPlan, EvaluationContext evaluation, UnaryOperator<PlanNode> rewriter) {
    PlainBarriers barriers = new PlainBarriers(evaluation);
    barriers.collectFilters(boundPlan);
    Set<Long> tableIds = barriers.filtersByTableId.keySet();
    while (!tableIds.isEmpty()) {
      PlanNode plan = rewriter.apply(removeBarriers(boundPlan, tableIds::contains));
      Set<Long> exposedIds = new HashSet<>();
      barriers.collectExposedTables(plan, Constant.TRUE, exposedIds, Sets.newIdentityHashSet());
      if (!tableIds.removeAll(exposedIds)) {
        return plan;
      }
    }
    return rewriter.apply(boundPlan);
  }

  private static PlanNode removeBarriers(PlanNode plan, LongPredicate includesTableId) {
    return Plans.rewriteBottomUp(
        plan,
        node ->
            isPlain(node) && includesTableId.test(getTableId(getFilter(node)))
                ? getFilter(node)
                : node);
  }

  private static boolean isPlain(PlanNode node) {
    return node instanceof Limit limit
        && limit.isBarrier()
        && limit.input() instanceof Filter(Scan _, Expression condition)
        && !ExpressionFailures.canRaise(condition)
        && !Expressions.isVolatile(condition);
  }

  private static Filter getFilter(PlanNode barrier) {
    return (Filter) barrier.getInputs().getFirst();
  }

  private static long getTableId(Filter filter) {
    return ((Scan) filter.input()).table().tableId();
  }

  private void collectFilters(PlanNode node) {
    if (isPlain(node)) {
      filtersByTableId
          .computeIfAbsent(getTableId(getFilter(node)), _ -> new ArrayList<>())
          .add(getFilter(node));
    }
    node.getInputs().forEach(this::collectFilters);
  }

  /** {@code predicate} is that of the parent of {@code node}, or TRUE if that is no filter. */
  private void collectExposedTables(
      PlanNode node, Expression predicate, Set<Long> tableIds, Set<PlanNode> visited) {
    if (node instanceof Scan scan && !isProtected(scan, Expressions.getConjuncts(predicate))) {
      tableIds.add(scan.table().tableId());
    }
    if (!visited.add(node)) {
      return;
    }
    Expression own = node instanceof Filter filter ? filter.predicate() : Constant.TRUE;
    node.getInputs().forEach(input -> collectExposedTables(input, own, tableIds, visited));
  }

  private boolean isProtected(Scan scan, List<Expression> conjuncts) {
    List<Expression> required =
        filtersByTableId.getOrDefault(scan.table().tableId(), List.of()).stream()
            .flatMap(filter -> simplifier.simplifyToConjuncts(moveToScan(filter, scan)).stream())
            .toList();
    return required.isEmpty()
        || (required.stream().allMatch(conjunct -> Implication.isImplied(conjunct, conjuncts))
            && conjuncts.stream()
                .allMatch(
                    conjunct ->
                        required.contains(conjunct)
                            || !(ExpressionFailures.needsGuard(conjunct)
                                || Expressions.isVolatile(conjunct))));
  }

  /** Returns the predicate of {@code filter} over the columns of {@code target}. */
  private static Expression moveToScan(Filter filter, Scan target) {
    Scan source = (Scan) filter.input();
    Map<Column, Column> renames = new HashMap<>();
    for (int index = 0; index < source.columns().size(); index++) {
      int targetIndex = target.ordinals().indexOf(source.ordinals().get(index));
      if (targetIndex >= 0) {
        renames.put(source.columns().get(index), target.columns().get(targetIndex));
      }
    }
    return Expressions.substitute(filter.predicate(), renames);
  }
}
