package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.With;
import dev.convoy.plan.node.WorkTableScan;
import dev.convoy.plan.property.Determinism;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Stores an aggregate whose result depends on the order of its input, such as a floating-point sum,
 * if a subquery limits or aggregates its groups under a correlation other than equalities. The
 * rewrites that avoid comparing all pairs read those groups several times, and apply only to
 * {@linkplain RangeJoins#isRepeatable repeatable} plans.
 */
final class AggregateSpooling {
  /** What lies above a node, within the innermost subquery. */
  private enum Consumer {
    NONE,
    LIMIT_OR_AGGREGATE,
    LIMIT_OR_AGGREGATE_OVER_RANGE
  }

  private final RewriteContext context;
  private final List<StoredPlan> storedPlans = new ArrayList<>();

  private AggregateSpooling(RewriteContext context) {
    this.context = context;
  }

  static PlanNode rewrite(PlanNode plan, RewriteContext context) {
    return rewriteScope(plan, Consumer.NONE, context);
  }

  /** Defines the new spools above {@code plan}, where all spools that they read are visible. */
  private static PlanNode rewriteScope(PlanNode plan, Consumer consumer, RewriteContext context) {
    AggregateSpooling spooling = new AggregateSpooling(context);
    PlanNode result = spooling.storeAggregates(plan, consumer);
    for (StoredPlan stored : spooling.storedPlans) {
      result = stored.defineFor(result);
    }
    return result;
  }

  private PlanNode storeAggregates(PlanNode node, Consumer consumer) {
    if (node instanceof With) {
      return Plans.mapInputs(node, input -> rewriteScope(input, consumer, context));
    }
    if (consumer == Consumer.LIMIT_OR_AGGREGATE_OVER_RANGE
        && node instanceof Aggregate
        && !Determinism.isDeterministic(node)) {
      CorrelationLifter.Lifted lifted =
          CorrelationLifter.liftCorrelation(node, context).orElse(null);
      if (lifted != null && canStore(lifted.plan())) {
        StoredPlan stored = StoredPlan.create(lifted.plan(), context);
        storedPlans.add(stored);
        return Plans.createFilter(stored.reader(), lifted.conjuncts());
      }
    }
    Consumer next = deriveConsumer(node, consumer);
    return Plans.mapInputs(
        node,
        input ->
            storeAggregates(
                input,
                node instanceof Apply apply && Plans.isSameNode(input, apply.right())
                    ? Consumer.NONE
                    : next));
  }

  /** A stored plan is also evaluated for keys that no outer row has, so it must not fail. */
  private boolean canStore(PlanNode plan) {
    return !context.properties.canFail(plan)
        && !context.properties.isVolatile(plan)
        && !Plans.containsMatch(plan, WorkTableScan.class::isInstance);
  }

  private Consumer deriveConsumer(PlanNode node, Consumer consumer) {
    return switch (consumer) {
      case NONE ->
          node instanceof Limit || node instanceof Aggregate
              ? Consumer.LIMIT_OR_AGGREGATE
              : consumer;
      case LIMIT_OR_AGGREGATE ->
          hasRangeCorrelation(node) ? Consumer.LIMIT_OR_AGGREGATE_OVER_RANGE : consumer;
      case LIMIT_OR_AGGREGATE_OVER_RANGE -> consumer;
    };
  }

  /** Returns whether {@code node} itself reads an outer column other than in an equality. */
  private boolean hasRangeCorrelation(PlanNode node) {
    Set<Column> outerColumns = context.properties.getFreeColumns(node);
    return !outerColumns.isEmpty()
        && NodeExpressions.getExpressions(node).stream()
            .flatMap(expression -> Expressions.getConjuncts(expression).stream())
            .anyMatch(
                part ->
                    Predicates.readsAny(part, outerColumns)
                        && !(node instanceof Filter
                            && part instanceof Comparison comparison
                            && Predicates.isEquality(comparison.operator())));
  }
}
