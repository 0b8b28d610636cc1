package dev.convoy.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Computes scalar aggregates over the same rows, or columns of the same single row, with the same
 * correlation, in one Apply.
 */
final class AggregateCoalescing {
  private final RewriteContext context;

  /** The conjuncts of each merged call, by its output, that the common filter lacks. */
  private final Map<Column, List<Expression>> callConjuncts = new HashMap<>();

  AggregateCoalescing(RewriteContext context) {
    this.context = context;
  }

  /** Merges the scalar aggregates of {@code plan}. */
  PlanNode coalesceAggregates(PlanNode plan) {
    return Plans.rewriteBottomUp(
        Plans.rewriteBottomUp(
            plan,
            node ->
                node instanceof Apply apply
                        && Plans.findScalarAggregate(apply) instanceof Aggregate aggregate
                        && !context.properties.isVolatile(aggregate)
                    ? absorb(apply.left(), apply, aggregate).orElse(apply)
                    : node),
        node ->
            node instanceof Apply apply
                    && Plans.findScalarAggregate(apply) instanceof Aggregate aggregate
                ? addFilters(apply, aggregate)
                : node);
  }

  /**
   * Follows all merges: the conjuncts in which the merged subqueries differ become FILTER clauses,
   * and their disjunction filters the input.
   */
  private PlanNode addFilters(Apply apply, Aggregate aggregate) {
    List<Expression> conditions =
        aggregate.aggregates().stream()
            .map(
                call ->
                    Expressions.createConjunction(
                        callConjuncts.getOrDefault(call.output(), List.of())))
            .toList();
    if (conditions.stream().allMatch(Constant.TRUE::equals)) {
      return apply;
    }
    Projection input =
        context.createProjection(
            new PredicatePushdown(context)
                .rewrite(new Filter(aggregate.input(), new Or(conditions))));
    Map<Expression, Column> filters = new HashMap<>();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.aggregates()) {
      Expression condition = conditions.get(calls.size());
      Column filter =
          condition.equals(Constant.TRUE)
              ? call.filter()
              : filters.computeIfAbsent(
                  call.filter() == null ? condition : new And(List.of(condition, call.filter())),
                  value -> input.addColumn("filter", value));
      calls.add(
          new AggregateCall(
              call.output(),
              call.name(),
              call.arguments(),
              call.isDistinct(),
              filter,
              call.order()));
    }
    return apply.withInputs(
        List.of(apply.left(), Plans.createAggregate(input.build(), List.of(), List.copyOf(calls))));
  }

  /** Merges {@code node} into an earlier Apply if both look up the same row. */
  PlanNode coalesceLookup(PlanNode node) {
    return node instanceof Apply apply && apply.kind() == JoinKind.LEFT && isLookup(apply)
        ? absorb(apply.left(), apply, apply.right()).orElse(node)
        : node;
  }

  private boolean isLookup(Apply apply) {
    return (apply.kind() == JoinKind.LEFT || apply.kind() == JoinKind.INNER)
        && apply.condition().equals(Constant.TRUE)
        && !(apply.right() instanceof Aggregate)
        && context.properties.isUnique(apply.right(), Set.of())
        && !context.properties.canFail(apply.right())
        && !context.properties.isVolatile(apply.right());
  }

  private Optional<PlanNode> mergeSubqueries(Apply earlier, PlanNode added) {
    if (added instanceof Aggregate aggregate) {
      return Plans.findScalarAggregate(earlier) instanceof Aggregate existing
          ? new Merger().mergeAggregates(existing, aggregate)
          : Optional.empty();
    }
    return isLookup(earlier) ? new Merger().mergeLookups(earlier.right(), added) : Optional.empty();
  }

  /** Returns {@code node} with the outputs of {@code added}, if an Apply in it can compute them. */
  private Optional<PlanNode> absorb(PlanNode node, Apply apply, PlanNode added) {
    if (node.getInputs().isEmpty() || definesInputOf(node, added)) {
      return Optional.empty();
    }
    if (node instanceof Apply earlier && earlier.guard().equals(apply.guard())) {
      Optional<PlanNode> merged =
          mergeSubqueries(earlier, added)
              .map(right -> earlier.withInputs(List.of(earlier.left(), right)));
      if (merged.isPresent()) {
        return merged;
      }
    }
    boolean isTransparent =
        node instanceof Project
            || node instanceof Apply
            || node instanceof Filter
            || (node instanceof Limit limit && !limit.isBarrier());
    // Below a filter or limit the aggregate is evaluated for more outer rows.
    if (!isTransparent || (!(node instanceof Project) && context.properties.canFail(added))) {
      return Optional.empty();
    }
    return absorb(node.getInputs().getFirst(), apply, added)
        .map(
            input ->
                node instanceof Project project
                    ? Plans.extendProject(project, input, added.getOutputColumns())
                    : Plans.replaceFirstInput(node, input));
  }

  /** Returns whether {@code reader} reads a column that {@code node} adds to its first input. */
  private boolean definesInputOf(PlanNode node, PlanNode reader) {
    return context.properties.getFreeColumns(reader).stream()
        .anyMatch(column -> context.isAppendedBy(column, node));
  }

  /**
   * Merges two subtrees that differ only in their column ids, their projections and their top
   * filter.
   */
  private final class Merger {
    private final Map<Column, Column> renames = new HashMap<>();
    private List<Expression> firstOnly = List.of();
    private List<Expression> secondOnly = List.of();

    Optional<PlanNode> mergeAggregates(Aggregate first, Aggregate second) {
      boolean allowsDifference =
          !context.properties.canFail(first) && !context.properties.canFail(second);
      return merge(first.input(), second.input(), allowsDifference)
          .map(
              input -> {
                List<AggregateCall> renamed =
                    ((Aggregate)
                            NodeExpressions.mapColumns(
                                second, column -> renames.getOrDefault(column, column)))
                        .aggregates();
                List<AggregateCall> calls = ImmutableLists.concatenate(first.aggregates(), renamed);
                recordConjuncts(first.aggregates(), firstOnly);
                recordConjuncts(renamed, secondOnly);
                return Plans.createAggregate(input, List.of(), calls);
              });
    }

    Optional<PlanNode> mergeLookups(PlanNode first, PlanNode second) {
      return merge(first, second, false)
          .map(
              rows ->
                  Plans.appendColumns(
                      rows,
                      second.getOutputColumns().stream()
                          .filter(renames::containsKey)
                          .map(
                              column -> new Assignment(column, requireNonNull(renames.get(column))))
                          .toList()));
    }

    private void recordConjuncts(List<AggregateCall> calls, List<Expression> conjuncts) {
      if (!conjuncts.isEmpty()) {
        calls.forEach(
            call -> callConjuncts.merge(call.output(), conjuncts, ImmutableLists::concatenate));
      }
    }

    private Optional<PlanNode> merge(PlanNode first, PlanNode second, boolean allowsDifference) {
      if (first instanceof Project project) {
        return merge(project.input(), second, allowsDifference)
            .map(input -> appendComputed(input, project));
      }
      if (second instanceof Project project) {
        return merge(first, project.input(), allowsDifference)
            .map(input -> appendComputed(input, project));
      }
      if (first instanceof Filter left && second instanceof Filter right) {
        return merge(left.input(), right.input(), false)
            .flatMap(
                input ->
                    mergeFilters(
                        input,
                        getConjuncts(left.predicate()),
                        getConjuncts(right.predicate()),
                        allowsDifference));
      }
      if (first instanceof Limit left && second instanceof Limit right) {
        return merge(left.input(), right.input(), false)
            .filter(
                _ ->
                    NodeExpressions.mapColumns(
                            right, column -> renames.getOrDefault(column, column))
                        .withInputs(left.getInputs())
                        .equals(left))
            .map(input -> left.withInputs(List.of(input)));
      }
      if (first instanceof Join left
          && second instanceof Join right
          && left.kind() == right.kind()
          && left.mark() == null) {
        return merge(left.left(), right.left(), false)
            .flatMap(
                leftInput ->
                    merge(left.right(), right.right(), false)
                        .filter(
                            _ ->
                                Set.copyOf(getConjuncts(left.condition()))
                                    .equals(Set.copyOf(getConjuncts(right.condition()))))
                        .map(rightInput -> left.withInputs(List.of(leftInput, rightInput))));
      }
      return first instanceof Scan left
              && second instanceof Scan right
              && left.table().equals(right.table())
          ? Optional.of(mergeScans(left, right))
          : Optional.empty();
    }

    private List<Expression> getConjuncts(Expression predicate) {
      return Expressions.getConjuncts(Expressions.substitute(predicate, renames));
    }

    private PlanNode appendComputed(PlanNode input, Project project) {
      return Plans.appendComputed(
          input, project, expression -> Expressions.substitute(expression, renames));
    }

    private Optional<PlanNode> mergeFilters(
        PlanNode input, List<Expression> first, List<Expression> second, boolean allowsDifference) {
      List<Expression> common = first.stream().filter(second::contains).toList();
      // The node remains even without conjuncts, so that further subqueries match it.
      Filter merged = new Filter(input, Expressions.createConjunction(common));
      if (common.containsAll(first) && common.containsAll(second)) {
        return Optional.of(merged);
      }
      firstOnly = first.stream().filter(conjunct -> !common.contains(conjunct)).toList();
      secondOnly = second.stream().filter(conjunct -> !common.contains(conjunct)).toList();
      if (!allowsDifference
          || !ImmutableLists.concatenate(firstOnly, secondOnly).stream()
              .allMatch(conjunct -> context.isComputable(conjunct, input))) {
        return Optional.empty();
      }
      return Optional.of(merged);
    }

    private Scan mergeScans(Scan first, Scan second) {
      List<Column> columns = new ArrayList<>(first.columns());
      List<Integer> ordinals = new ArrayList<>(first.ordinals());
      for (int index = 0; index < second.columns().size(); index++) {
        int existingIndex = ordinals.indexOf(second.ordinals().get(index));
        if (existingIndex >= 0) {
          renames.put(second.columns().get(index), columns.get(existingIndex));
        } else {
          columns.add(second.columns().get(index));
          ordinals.add(second.ordinals().get(index));
        }
      }
      return new Scan(first.table(), List.copyOf(columns), List.copyOf(ordinals));
    }
  }
}
