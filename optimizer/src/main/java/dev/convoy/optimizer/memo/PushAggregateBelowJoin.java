package dev.convoy.optimizer.memo;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.physical.AggregateSplit;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.With;
import dev.convoy.plan.property.Determinism;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Eager aggregation:
 *
 * <pre>
 * Aggregate[K, f(a)](Join(A, B)) = Aggregate[K, merge(s)](Join(Aggregate[other used columns of A, s := f(a)](A), B))
 * </pre>
 *
 * Holds because all rows of a group of A have the same matches, and pass the same filters above the
 * join. Requires that A is not NULL-extended, which would make count(*) 0 instead of 1, and that
 * equal values of the grouped columns are identical.
 */
final class PushAggregateBelowJoin implements ExplorationRule {
  private static final double MAX_GROUP_FRACTION = 0.3;
  private static final double MAX_FILTER_KEY_FRACTION = 0.01;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Aggregate aggregate) || aggregate.isPartial()) {
      return List.of();
    }
    AggregateSplit split = AggregateSplit.splitCalls(aggregate.aggregates(), memo.context.ids());
    if (split == null) {
      return List.of();
    }
    List<Assignment> arguments =
        NodeExpressions.getReadColumns(
                new Aggregate(aggregate.input(), List.of(), aggregate.aggregates(), false))
            .stream()
            .map(column -> new Assignment(column, column))
            .toList();
    List<PlanNode> alternatives = new ArrayList<>();
    for (boolean isPartial : new boolean[] {false, true}) {
      PlanNode input =
          new Pushdown(split.partialCalls(), isPartial, memo)
              .push(aggregate.input(), new LinkedHashSet<>(aggregate.keys()), arguments);
      if (input == null) {
        break;
      }
      alternatives.add(new Aggregate(input, aggregate.keys(), split.mergingCalls(), false));
    }
    return alternatives;
  }

  /** Input {@code side} of {@code join}, to be grouped by {@code keys}. */
  private record Target(Join join, int side, List<Column> keys, double removedRowCount) {
    /** Text keys cost many times as much as the integer keys that determine them. */
    boolean isBetterThan(@Nullable Target other) {
      return other == null
          || (hasTextKey() == other.hasTextKey()
              ? removedRowCount > other.removedRowCount
              : other.hasTextKey());
    }

    private boolean hasTextKey() {
      return keys.stream().anyMatch(key -> TypeCoercion.isString(key.type()));
    }
  }

  /** Moves one list of partial calls down to the first join, in each form of a subquery. */
  private static final class Pushdown {
    private final List<AggregateCall> calls;
    private final List<Column> states;
    private final boolean isPartial;
    private final Memo memo;
    private final Map<List<Object>, PlanNode> aggregates = new HashMap<>();

    Pushdown(List<AggregateCall> calls, boolean isPartial, Memo memo) {
      this.calls = calls;
      this.states = calls.stream().map(AggregateCall::output).toList();
      this.isPartial = isPartial;
      this.memo = memo;
    }

    /**
     * Returns {@code node} with the columns {@code used} and the states, or null. {@code arguments}
     * are over its columns.
     */
    @Nullable PlanNode push(PlanNode node, Set<Column> used, List<Assignment> arguments) {
      return switch (node) {
        case Project project when Determinism.isDeterministic(project) ->
            pushThroughProject(project, used, arguments);
        case With with -> {
          memo.getGroup(with);
          yield push(with.body(), used, arguments);
        }
        case Choice choice -> pushIntoForms(choice, used, arguments);
        case Join _, Filter _ -> pushIntoJoinOrders(node, used, arguments);
        default -> null;
      };
    }

    private @Nullable PlanNode pushThroughProject(
        Project project, Set<Column> used, List<Assignment> arguments) {
      if (!arguments.stream().allMatch(item -> Expressions.isSmall(item.expression()))) {
        return null;
      }
      Map<Column, Expression> definitions = new HashMap<>();
      project.assignments().forEach(item -> definitions.put(item.column(), item.expression()));
      List<Assignment> inlined =
          arguments.stream()
              .map(
                  item ->
                      new Assignment(
                          item.column(), Expressions.substitute(item.expression(), definitions)))
              .toList();
      // Below the join, an argument is also evaluated for rows without a match.
      if (inlined.stream().anyMatch(item -> ExpressionFailures.hasRaise(item.expression()))) {
        return null;
      }
      List<Assignment> kept =
          new ArrayList<>(
              project.assignments().stream().filter(item -> used.contains(item.column())).toList());
      PlanNode input =
          push(
              project.input(),
              NodeExpressions.getReadColumns(new Project(project.input(), kept)),
              inlined);
      states.forEach(state -> kept.add(new Assignment(state, state)));
      return input == null ? null : new Project(input, kept);
    }

    private @Nullable PlanNode pushIntoForms(
        Choice choice, Set<Column> used, List<Assignment> arguments) {
      IdentityHashMap<PlanNode, PlanNode> pushed = new IdentityHashMap<>();
      for (PlanNode form : choice.forms()) {
        if (pushed.computeIfAbsent(form, _ -> push(form, used, arguments)) == null) {
          return null;
        }
      }
      return new Choice(
          choice.description(),
          ImmutableLists.concatenate(List.copyOf(used), states),
          choice.forms().stream().map(form -> requireNonNull(pushed.get(form))).toList(),
          choice.strategies());
    }

    /**
     * Aggregates the input that shrinks most in any join order. The new aggregate can move further
     * down from there.
     */
    private @Nullable PlanNode pushIntoJoinOrders(
        PlanNode node, Set<Column> used, List<Assignment> arguments) {
      List<PlanNode> expressions = memo.getGroup(node).expressions;
      Target best = null;
      for (PlanNode expression : expressions) {
        if (expression instanceof Join join
            && join.kind() != JoinKind.FULL
            && Determinism.isDeterministic(join)) {
          for (int side = 0; side < (join.kind() == JoinKind.INNER ? 2 : 1); side++) {
            Target target = findTarget(join, side, used, arguments);
            best = target != null && target.isBetterThan(best) ? target : best;
          }
        }
      }
      if (best != null) {
        return createJoin(best, arguments);
      }
      if (expressions.getFirst() instanceof Filter filter && Determinism.isDeterministic(filter)) {
        Set<Column> usedBelow = NodeExpressions.getReadColumns(filter);
        usedBelow.addAll(used);
        PlanNode input = push(filter.input(), usedBelow, arguments);
        return input == null
            ? null
            : memo.insertNode(new Filter(input, filter.predicate()), _ -> true).node;
      }
      return null;
    }

    private @Nullable Target findTarget(
        Join join, int side, Set<Column> used, List<Assignment> arguments) {
      RelationEstimate estimate = memo.getEstimate(join.getInputs().get(side));
      Set<Column> usedBelow = NodeExpressions.getReadColumns(join);
      usedBelow.addAll(used);
      List<Column> keys = usedBelow.stream().filter(estimate::containsColumn).toList();
      // Without keys, an empty input would yield a row.
      if (keys.isEmpty()
          || !keys.stream().allMatch(key -> key.type().isEqualityIdentity())
          || !arguments.stream()
              .allMatch(
                  item ->
                      estimate
                          .columns()
                          .keySet()
                          .containsAll(Expressions.getColumns(item.expression())))) {
        return null;
      }
      double groupCount = estimate.getGroupCount(keys, 1);
      // A few keys filter the rows in their scan, and an aggregate before that join would only
      // repeat the one after it.
      boolean filtersScan =
          (join.kind() == JoinKind.SEMI || join.kind() == JoinKind.ANTI)
              && NodeExpressions.getReadColumns(join).size() == 2
              && memo.getEstimate(join.right()).rowCount()
                  <= MAX_FILTER_KEY_FRACTION * estimate.rowCount();
      return memo.isPromising(
              !filtersScan && groupCount <= MAX_GROUP_FRACTION * estimate.rowCount())
          ? new Target(join, side, keys, estimate.rowCount() - groupCount)
          : null;
    }

    private PlanNode createJoin(Target target, List<Assignment> arguments) {
      List<PlanNode> inputs = new ArrayList<>(target.join().getInputs());
      PlanNode source = inputs.get(target.side());
      // Forms that share their outer side also share its aggregate.
      inputs.set(
          target.side(),
          aggregates.computeIfAbsent(
              List.of(memo.getGroup(source), Set.copyOf(target.keys()), arguments),
              _ -> {
                Set<Assignment> assignments = new LinkedHashSet<>(arguments);
                target.keys().forEach(key -> assignments.add(new Assignment(key, key)));
                Project project = new Project(source, List.copyOf(assignments));
                return new Aggregate(
                    project.isColumnSelection() ? source : project,
                    target.keys(),
                    calls,
                    isPartial);
              }));
      return memo.insertNode(target.join().withInputs(inputs), _ -> true).node;
    }
  }
}
