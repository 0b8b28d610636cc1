package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SortKey;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import dev.convoy.plan.property.FailingItems;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Moves a select-list item that can fail into the CASE branches, FILTER clauses and guarded
 * subqueries that are its only readers. Column pruning then removes the original item.
 *
 * <p>An instance rewrites one chain of nodes that pass the columns of their first input through. It
 * records the reads on the way down, and substitutes the definitions on the way up.
 */
final class GuardedItems {
  private final RewriteContext context;
  private final ReturnedTimeItems timeItems;
  private final Set<Column> unconditionalReads;
  private final Set<Column> conditionalReads = new HashSet<>();

  /** The definitions of all columns that the chain computes below the current node. */
  private final Map<Column, Expression> definitions = new HashMap<>();

  /** The subset of {@link #definitions} that moves into its readers. */
  private final Map<Column, Expression> movedDefinitions = new HashMap<>();

  private GuardedItems(
      RewriteContext context, Collection<Column> required, ReturnedTimeItems timeItems) {
    this.timeItems = timeItems;
    this.context = context;
    unconditionalReads = new HashSet<>(required);
  }

  /** Returns {@code plan} itself if it has no such item. {@code required} is read for all rows. */
  static PlanNode rewrite(PlanNode plan, Collection<Column> required, RewriteContext context) {
    return new GuardedItems(context, required, new ReturnedTimeItems(plan, context))
        .rewriteChain(plan);
  }

  /**
   * Returns whether {@code node} is a guarded subquery that reads a failing item of its outer rows.
   */
  static boolean guardsFailingItem(PlanNode node, RewriteContext context) {
    return node instanceof Apply apply
        && !apply.guard().equals(Constant.TRUE)
        && FailingItems.dependsOnFailingItem(context.getReadColumns(apply), apply.left());
  }

  private PlanNode rewriteChain(PlanNode node) {
    return switch (node) {
      case Project project -> rewriteProject(project);
      case Aggregate aggregate -> rewriteAggregate(aggregate);
      case Window window -> rewriteWindow(window);
      case Apply apply -> rewriteApply(apply);
      case Filter filter -> rewriteFilter(filter);
      case Sort _, Limit _, TopNPerKey _, Expand _ -> {
        unconditionalReads.addAll(NodeExpressions.getReadColumns(node));
        yield Plans.mapInputs(node, this::rewriteChain);
      }
      default -> {
        unconditionalReads.addAll(NodeExpressions.getReadColumns(node));
        yield Plans.mapInputs(node, this::rewriteSeparateChain);
      }
    };
  }

  private PlanNode rewriteSeparateChain(PlanNode plan) {
    List<Column> required =
        plan.getOutputColumns().stream()
            .filter(
                column -> unconditionalReads.contains(column) || conditionalReads.contains(column))
            .toList();
    return new GuardedItems(context, required, timeItems).rewriteChain(plan);
  }

  /**
   * A filter on the result of a subquery cannot move below the items. So the reads above it count
   * as conditional, and an item that moves is computed again for the rows that pass.
   */
  private PlanNode rewriteFilter(Filter filter) {
    Set<Column> readsAbove = readsSubquery(filter) ? Set.copyOf(unconditionalReads) : Set.of();
    unconditionalReads.removeAll(readsAbove);
    conditionalReads.addAll(readsAbove);
    Expressions.getConjuncts(filter.predicate()).forEach(this::recordReads);
    PlanNode rewritten = substituteDefinitions(Plans.mapInputs(filter, this::rewriteChain));
    List<Assignment> items = new ArrayList<>();
    Map<Column, Column> renamedColumns = new HashMap<>();
    for (Column column : filter.getOutputColumns()) {
      if (readsAbove.contains(column) && movedDefinitions.containsKey(column)) {
        items.add(new Assignment(column, requireNonNull(movedDefinitions.remove(column))));
        renamedColumns.put(column, context.copyColumn(column));
      }
    }
    UnaryOperator<Column> mapper = column -> renamedColumns.getOrDefault(column, column);
    return items.isEmpty()
        ? rewritten
        : Plans.appendColumns(
            Plans.rewriteBottomUp(rewritten, node -> NodeExpressions.mapColumns(node, mapper)),
            items);
  }

  private static boolean readsSubquery(PlanNode node) {
    return node instanceof Apply
        || ((node instanceof Filter || node instanceof Project)
            && readsSubquery(node.getInputs().getFirst()));
  }

  private PlanNode rewriteProject(Project original) {
    Set<Column> guardedColumns = new HashSet<>();
    Plans.getDefinitions(original)
        .forEach(
            (column, definition) -> {
              if (conditionalReads.contains(column) && !unconditionalReads.contains(column)) {
                guardedColumns.add(column);
                Expressions.collectColumns(definition, conditionalReads);
              } else {
                recordReads(definition);
              }
            });
    Project project =
        (Project) substituteDefinitions(Plans.mapInputs(original, this::rewriteChain));
    Plans.getDefinitions(project)
        .forEach(
            (column, definition) -> {
              definitions.put(column, definition);
              if (guardedColumns.contains(column)
                  && Expressions.isSmall(definition)
                  && (ExpressionFailures.canFail(definition)
                      || timeItems.containsItem(column, definition))
                  && !Expressions.isVolatile(definition)) {
                movedDefinitions.put(column, definition);
              }
            });
    return movedDefinitions.isEmpty()
        ? project
        : Plans.extendProject(project, project.input(), project.input().getOutputColumns());
  }

  private PlanNode rewriteAggregate(Aggregate aggregate) {
    unconditionalReads.addAll(aggregate.keys());
    for (AggregateCall call : aggregate.aggregates()) {
      recordCallReads(call.arguments(), call.filter());
      recordCallReads(call.order().stream().map(SortKey::column).toList(), call.filter());
    }
    PlanNode rewritten = Plans.mapInputs(aggregate, this::rewriteChain);
    if (movedDefinitions.isEmpty()) {
      return rewritten;
    }
    Projection input = context.createProjection(rewritten.getInputs().getFirst());
    List<AggregateCall> calls =
        aggregate.aggregates().stream().map(call -> guardCall(call, input)).toList();
    // The chain ends here: no input column of a definition exists above the aggregate.
    movedDefinitions.clear();
    return new Aggregate(input.build(), aggregate.keys(), calls, aggregate.isPartial());
  }

  private AggregateCall guardCall(AggregateCall call, Projection input) {
    return new AggregateCall(
        call.output(),
        call.name(),
        guardArguments(call.arguments(), call.filter(), input),
        call.isDistinct(),
        call.filter(),
        call.order().stream()
            .map(
                key ->
                    new SortKey(
                        guardColumn(key.column(), call.filter(), input),
                        key.isDescending(),
                        key.isNullsFirst()))
            .toList());
  }

  private PlanNode rewriteWindow(Window window) {
    unconditionalReads.addAll(
        NodeExpressions.getReadColumns(
            mapFilteredCalls(window, call -> replaceArguments(call, List.of()))));
    conditionalReads.addAll(NodeExpressions.getReadColumns(window));
    PlanNode rewritten = Plans.mapInputs(window, this::rewriteChain);
    if (movedDefinitions.isEmpty()) {
      return rewritten;
    }
    Projection input = context.createProjection(rewritten.getInputs().getFirst());
    Window guarded =
        mapFilteredCalls(
            window,
            call -> replaceArguments(call, guardArguments(call.arguments(), call.filter(), input)));
    return Plans.replaceFirstInput(guarded, input.build());
  }

  private static Window mapFilteredCalls(Window window, UnaryOperator<WindowCall> mapper) {
    return new Window(
        window.input(),
        window.partitionKeys(),
        window.order(),
        window.calls().stream()
            .map(call -> call.filter() == null ? call : mapper.apply(call))
            .toList());
  }

  private static WindowCall replaceArguments(WindowCall call, List<Column> arguments) {
    return new WindowCall(call.output(), call.name(), arguments, call.filter(), call.frame());
  }

  private PlanNode rewriteApply(Apply apply) {
    Set<Column> readColumns = context.getReadColumns(apply);
    boolean isGuarded =
        !apply.guard().equals(Constant.TRUE) && !Expressions.isVolatile(apply.guard());
    (isGuarded ? conditionalReads : unconditionalReads).addAll(readColumns);
    Expressions.collectColumns(apply.guard(), unconditionalReads);
    PlanNode right = rewriteSeparateChain(apply.right());
    PlanNode left = rewriteChain(apply.left());
    if (Plans.isSameNode(left, apply.left()) && Plans.isSameNode(right, apply.right())) {
      return apply;
    }
    Projection input = context.createProjection(left);
    UnaryOperator<Column> mapper = column -> guardColumn(column, apply.guard(), input);
    right = Plans.rewriteBottomUp(right, node -> NodeExpressions.mapColumns(node, mapper));
    PlanNode guarded = NodeExpressions.mapColumns(apply, mapper);
    return guarded.withInputs(List.of(input.build(), right));
  }

  private void recordCallReads(List<Column> columns, @Nullable Column filter) {
    if (filter == null) {
      unconditionalReads.addAll(columns);
    } else {
      unconditionalReads.add(filter);
      conditionalReads.addAll(columns);
    }
  }

  /** Records the reads of {@code expression}, which is evaluated for every row. */
  private void recordReads(Expression expression) {
    Expressions.collectColumns(expression, conditionalReads);
    visitUnconditionalReads(expression, unconditionalReads::add);
  }

  /** Passes each column that every evaluation of {@code expression} reads to {@code visitor}. */
  static void visitUnconditionalReads(Expression expression, Consumer<Column> visitor) {
    switch (expression) {
      case Column column -> visitor.accept(column);
      case Case _, Coalesce _, And _, Or _ ->
          visitUnconditionalReads(expression.getOperands().getFirst(), visitor);
      default ->
          expression.getOperands().forEach(operand -> visitUnconditionalReads(operand, visitor));
    }
  }

  private PlanNode substituteDefinitions(PlanNode node) {
    // A bare column is passed through. Its readers substitute it themselves.
    return movedDefinitions.isEmpty()
        ? node
        : NodeExpressions.mapExpressions(
            node,
            expression ->
                expression instanceof Column
                    ? expression
                    : Expressions.substitute(expression, movedDefinitions));
  }

  private List<Column> guardArguments(
      List<Column> arguments, @Nullable Column filter, Projection input) {
    return arguments.stream().map(argument -> guardColumn(argument, filter, input)).toList();
  }

  /** Returns a column of {@code input} that equals {@code column} where {@code guard} is true. */
  private Column guardColumn(Column column, @Nullable Expression guard, Projection input) {
    Expression definition = movedDefinitions.get(column);
    return guard == null || definition == null || isGuardedBy(definition, guard)
        ? column
        : input.addColumn(column.name(), Predicates.createGuarded(guard, definition));
  }

  /** Recognizes the guard that the binder adds to an argument in the query block of its call. */
  private boolean isGuardedBy(Expression definition, Expression guard) {
    return definition instanceof Case(List<Expression> operands)
        && operands.size() == 3
        && operands.getLast() instanceof Constant constant
        && constant.value() == null
        && (operands.getFirst().equals(guard)
            || operands.getFirst().equals(Expressions.substitute(guard, definitions)));
  }
}
