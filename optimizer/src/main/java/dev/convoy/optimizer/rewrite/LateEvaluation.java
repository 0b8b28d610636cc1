package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Evaluates a select-list item of a view or derived table that can fail only on the rows that the
 * enclosing query keeps, as PostgreSQL does by merging the two queries. The item moves above the
 * joins, filters and limits that do not read it. {@link GuardedItems} then moves it into its
 * conditional readers.
 */
final class LateEvaluation {
  /**
   * A plan as {@code rest}, followed by {@code steps}, which keep all rows and append {@code
   * columns}.
   */
  private record Split(PlanNode rest, List<UnaryOperator<PlanNode>> steps, Set<Column> columns) {
    Split(PlanNode whole) {
      this(whole, List.of(), Set.of());
    }

    Split withRest(PlanNode newRest) {
      return new Split(newRest, steps, columns);
    }

    Split addStep(UnaryOperator<PlanNode> step, Collection<Column> outputs) {
      return new Split(
          rest,
          ImmutableLists.concatenate(steps, List.of(step)),
          Set.copyOf(ImmutableLists.concatenate(columns, outputs)));
    }

    PlanNode applySteps(PlanNode input) {
      PlanNode plan = input;
      for (UnaryOperator<PlanNode> step : steps) {
        plan = step.apply(plan);
      }
      return plan;
    }
  }

  private final RewriteContext context;
  private final PlanProperties properties;
  private final ReturnedTimeItems returnedTimeItems;

  private LateEvaluation(PlanNode plan, RewriteContext context) {
    this.context = context;
    this.properties = context.properties;
    this.returnedTimeItems = new ReturnedTimeItems(plan, context);
  }

  /** Returns {@code plan} itself if nothing moves. */
  static PlanNode rewrite(PlanNode plan, RewriteContext context) {
    return new LateEvaluation(plan, context).moveItems(plan);
  }

  private PlanNode moveItems(PlanNode plan) {
    return Plans.rewriteBottomUp(
        plan,
        node ->
            switch (node) {
              case Filter _, Limit _ -> moveAbove(node, JoinKind.SEMI);
              case Join join -> moveAbove(node, join.kind());
              case Apply apply when !keepsEachRowOnce(apply) -> moveAbove(node, apply.kind());
              default -> node;
            });
  }

  private boolean keepsEachRowOnce(Apply apply) {
    return apply.kind() == JoinKind.SINGLE
        || apply.kind() == JoinKind.MARK
        || (apply.kind() == JoinKind.LEFT
            && properties.hasAtMostOneMatch(apply.right(), apply.condition()));
  }

  /** {@code node} treats its inputs as a join of {@code kind} does. */
  private PlanNode moveAbove(PlanNode node, JoinKind kind) {
    Set<Column> readColumns = context.getReadColumns(node);
    boolean returnsPairs = kind == JoinKind.INNER || kind == JoinKind.LEFT || kind == JoinKind.FULL;
    List<Split> splits = new ArrayList<>();
    for (PlanNode input : node.getInputs()) {
      boolean isFirst = splits.isEmpty();
      // PostgreSQL evaluates a grouped query as a whole, and a join may repeat each group often.
      boolean isMovable = returnsPairs ? !isGrouped(input) : isFirst;
      boolean isNullExtended = kind == JoinKind.FULL || (kind == JoinKind.LEFT && !isFirst);
      splits.add(isMovable ? splitSteps(input, readColumns, isNullExtended) : new Split(input));
    }
    if (splits.stream().allMatch(split -> split.steps().isEmpty())) {
      return node;
    }
    PlanNode plan = node.withInputs(splits.stream().map(Split::rest).toList());
    for (Split split : splits) {
      plan = split.applySteps(plan);
    }
    return plan;
  }

  private static boolean isGrouped(PlanNode node) {
    return node instanceof Aggregate
        || ((node instanceof Project || node instanceof Filter)
            && isGrouped(node.getInputs().getFirst()));
  }

  /**
   * Separates the failing computations at the top of {@code node} that {@code required} does not
   * depend on. If {@code isNullExtended}, they must be NULL for a row of NULLs.
   */
  private Split splitSteps(PlanNode node, Set<Column> required, boolean isNullExtended) {
    if ((!properties.canFail(node) && returnedTimeItems.isEmpty()) || properties.isVolatile(node)) {
      return new Split(node);
    }
    Split split =
        switch (node) {
          case Project project -> splitProject(project, required, isNullExtended);
          case Apply apply when keepsEachRowOnce(apply) && !isNullExtended ->
              splitApply(apply, required);
          default -> new Split(node);
        };
    return split.steps().isEmpty() ? new Split(node) : split;
  }

  private Split splitProject(Project project, Set<Column> required, boolean isNullExtended) {
    List<Assignment> computed =
        project.assignments().stream()
            .filter(item -> !item.column().equals(item.expression()))
            .toList();
    Predicate<Assignment> isPinned =
        item ->
            required.contains(item.column())
                || (isNullExtended
                    && !Nullability.isNullOn(
                        item.expression(), properties.getOutputColumns(project.input())));
    Set<Column> requiredBelow = new HashSet<>(required);
    computed.stream()
        .filter(isPinned)
        .forEach(item -> Expressions.collectColumns(item.expression(), requiredBelow));
    Split input = splitSteps(project.input(), requiredBelow, isNullExtended);
    List<Assignment> early = new ArrayList<>();
    List<Assignment> late = new ArrayList<>();
    for (Assignment item : computed) {
      boolean isLate =
          !isPinned.test(item)
              && (ExpressionFailures.canFail(item.expression())
                  || returnedTimeItems.containsItem(item.column(), item.expression())
                  || Predicates.readsAny(item.expression(), input.columns()));
      (isLate ? late : early).add(item);
    }
    Split split = input.withRest(Plans.appendColumns(input.rest(), early));
    return late.isEmpty()
        ? split
        : split.addStep(
            plan -> Plans.appendColumns(plan, late),
            late.stream().map(Assignment::column).toList());
  }

  private Split splitApply(Apply apply, Set<Column> required) {
    List<Column> outputs =
        apply.getOutputColumns().stream()
            .filter(column -> context.isAppendedBy(column, apply))
            .toList();
    Set<Column> readColumns = context.getReadColumns(apply);
    boolean isPinned = !Collections.disjoint(outputs, required);
    Split input =
        splitSteps(
            apply.left(),
            isPinned ? Set.copyOf(ImmutableLists.concatenate(required, readColumns)) : required,
            false);
    boolean isLate =
        !isPinned
            && (PlanProperties.canNodeFail(apply)
                || properties.canFail(apply.right())
                || !Collections.disjoint(readColumns, input.columns()));
    return isLate
        ? input.addStep(plan -> Plans.replaceFirstInput(apply, plan), outputs)
        : input.withRest(Plans.replaceFirstInput(apply, input.rest()));
  }
}
