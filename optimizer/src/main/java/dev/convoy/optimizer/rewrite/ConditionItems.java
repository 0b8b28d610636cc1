package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Copies a failing select-list item into the filters and join conditions that read it only under a
 * guard, such as a CASE. A condition that can fail restricts the join order and the keys, so only a
 * {@link StrictPlans strict plan} does this.
 */
final class ConditionItems {
  /** {@code items} has the failing definitions that hold on the output rows of {@code plan}. */
  private record Rewritten(PlanNode plan, Map<Column, Expression> items) {}

  private boolean hasChanged;

  private ConditionItems() {}

  /** Returns {@code boundPlan} itself if it has no such condition. */
  static PlanNode inlineItems(PlanNode boundPlan) {
    ConditionItems rewriter = new ConditionItems();
    PlanNode plan = rewriter.rewriteKeepingColumns(boundPlan);
    return rewriter.hasChanged ? plan : boundPlan;
  }

  private PlanNode rewriteKeepingColumns(PlanNode node) {
    return Plans.selectColumns(rewriteNode(node).plan(), node.getOutputColumns());
  }

  private Rewritten rewriteNode(PlanNode node) {
    return switch (node) {
      case Project project -> rewriteProject(project);
      case Join join -> rewriteJoin(join);
      case Filter filter -> {
        Rewritten input = rewriteNode(filter.input());
        yield new Rewritten(
            substituteItems(filter, input.items()).withInputs(List.of(input.plan())),
            input.items());
      }
      case Apply apply -> {
        Rewritten left = rewriteNode(apply.left());
        yield new Rewritten(
            substituteItems(apply, left.items())
                .withInputs(List.of(left.plan(), rewriteKeepingColumns(apply.right()))),
            left.items());
      }
      default -> new Rewritten(Plans.mapInputs(node, this::rewriteKeepingColumns), Map.of());
    };
  }

  private Rewritten rewriteProject(Project project) {
    Rewritten input = rewriteNode(project.input());
    Map<Column, Expression> items = new HashMap<>(input.items());
    Plans.getDefinitions(project)
        .forEach(
            (column, definition) -> {
              Expression item = Expressions.substitute(definition, input.items());
              if (Expressions.isSmall(item)
                  && ExpressionFailures.canFail(item)
                  && !Expressions.isVolatile(item)) {
                items.put(column, item);
              }
            });
    List<Column> operands = items.isEmpty() ? List.of() : input.plan().getOutputColumns();
    return new Rewritten(Plans.extendProject(project, input.plan(), operands), items);
  }

  private Rewritten rewriteJoin(Join join) {
    Rewritten left = rewriteNode(join.left());
    Rewritten right = rewriteNode(join.right());
    Map<Column, Expression> items = new HashMap<>(left.items());
    items.putAll(right.items());
    PlanNode plan = substituteItems(join, items).withInputs(List.of(left.plan(), right.plan()));
    items.keySet().retainAll(plan.getOutputColumns());
    if (join.kind() != JoinKind.INNER) {
      removeNonStrictItems(right, items);
    }
    if (join.kind() == JoinKind.FULL) {
      removeNonStrictItems(left, items);
    }
    return new Rewritten(plan, items);
  }

  /** Removes the items of {@code input} that need not be NULL for a row of NULLs. */
  private static void removeNonStrictItems(Rewritten input, Map<Column, Expression> items) {
    Set<Column> columns = Set.copyOf(input.plan().getOutputColumns());
    items
        .entrySet()
        .removeIf(
            item ->
                columns.contains(item.getKey()) && !Nullability.isNullOn(item.getValue(), columns));
  }

  private PlanNode substituteItems(PlanNode node, Map<Column, Expression> items) {
    return NodeExpressions.mapExpressions(
        node,
        condition -> {
          Map<Column, Expression> guardedItems = new HashMap<>(items);
          boolean isGuarded = false;
          for (Expression conjunct : Expressions.getConjuncts(condition)) {
            // An equality may be a key, which must not fail.
            if (!isGuarded
                || (conjunct instanceof Comparison comparison
                    && Predicates.isEquality(comparison.operator()))) {
              GuardedItems.visitUnconditionalReads(conjunct, guardedItems::remove);
            }
            // An outer join cannot move a conjunct below the select list of its preserved input.
            isGuarded = node instanceof Join join && join.kind() != JoinKind.INNER;
          }
          hasChanged |= Predicates.readsAny(condition, guardedItems.keySet());
          return Expressions.substitute(condition, guardedItems);
        });
  }
}
