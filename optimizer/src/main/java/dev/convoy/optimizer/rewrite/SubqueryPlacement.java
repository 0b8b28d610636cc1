package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Evaluates a scalar subquery on one input of a join if its result is a key for the other input:
 *
 * <pre>
 * Filter[r.t = m](Apply(Join[l.k = r.k](L, R), m := S(l, r.k))) = Filter[r.t = m](Join[l.k = r.k](Apply(L, m := S(l, l.k)), R))
 * </pre>
 *
 * L may also be the outer rows of an enclosing subquery over R. Requires that S cannot fail,
 * because it is now evaluated for rows of L without a match.
 */
final class SubqueryPlacement {
  private final RewriteContext context;
  private final PlanProperties properties;
  private final Set<PlanNode> detachedSubqueries =
      Collections.newSetFromMap(new IdentityHashMap<>());

  SubqueryPlacement(RewriteContext context) {
    this.context = context;
    this.properties = context.properties;
  }

  PlanNode rewrite(PlanNode node) {
    return switch (node) {
      case Filter(Apply apply, Expression predicate) ->
          findPlacement(apply, predicate)
              .<PlanNode>map(input -> new Filter(input, predicate))
              .orElse(node);
      case Apply apply -> findPlacement(apply, Constant.TRUE).orElseGet(() -> hoistKeys(apply));
      default -> node;
    };
  }

  /** Moves the nested subqueries that no longer read the rows of their own level. */
  private PlanNode hoistKeys(Apply apply) {
    return Plans.containsMatch(apply.right(), detachedSubqueries::remove)
        ? new SubqueryHoisting(context).hoistNested(apply)
        : apply;
  }

  private Optional<PlanNode> findPlacement(Apply apply, Expression predicate) {
    PlanNode subquery = apply.right();
    if ((apply.kind() != JoinKind.INNER
            && apply.kind() != JoinKind.SEMI
            && Plans.findScalarAggregate(apply) == null)
        || !apply.guard().equals(Constant.TRUE)
        || !properties.isCorrelated(subquery)
        || !properties.isUnique(subquery, Set.of())
        || properties.canFail(subquery)
        || properties.isVolatile(apply)) {
      return Optional.empty();
    }
    for (Comparison key :
        Correlation.classify(
                Expressions.getConjuncts(new And(List.of(apply.condition(), predicate))),
                properties.getOutputColumns(subquery))
            .equalities()) {
      Optional<PlanNode> placed =
          context.readsOutput(key.right(), apply.left())
              ? placeSubquery(apply.left(), subquery, key.right())
              : Optional.empty();
      if (key.operator() == ComparisonOperator.EQUAL
          && key.left() instanceof Column
          && placed.isPresent()) {
        // The equality rejects the rows for which the subquery, now a left join, has no row.
        return placed.map(plan -> Plans.createFilter(plan, List.of(apply.condition())));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns {@code node} with the columns of {@code subquery}, evaluated before the join with the
   * rows that supply {@code key}.
   */
  private Optional<PlanNode> placeSubquery(PlanNode node, PlanNode subquery, Expression key) {
    InnerJoinBlock block = InnerJoinBlock.flattenJoins(node);
    if (block.relations().size() > 1) {
      return block.relations().stream()
          .filter(relation -> context.isComputable(key, relation))
          .findFirst()
          .flatMap(keyed -> placeInBlock(block, keyed, subquery, key))
          .map(
              inputs ->
                  Plans.createFilter(
                      block.joinInputs(inputs, context), block.listLocalConjuncts(context)));
    }
    if (node instanceof Filter filter
        && !properties.isCorrelated(filter.input())
        && !properties.getOutputColumns(node).containsAll(properties.getFreeColumns(subquery))) {
      return detachSubquery(subquery, filter.input(), filter.predicate())
          .map(
              detached -> {
                detachedSubqueries.add(detached);
                return createApply(node, detached);
              });
    }
    boolean passesRows =
        node instanceof Filter
            || node instanceof Apply
            || (node instanceof Join join && join.kind() != JoinKind.FULL);
    return passesRows
            && context.isComputable(key, node.getInputs().getFirst())
            && properties.getFreeColumns(subquery).stream()
                .noneMatch(column -> context.isAppendedBy(column, node))
        ? placeSubquery(node.getInputs().getFirst(), subquery, key)
            .map(input -> Plans.replaceFirstInput(node, input))
        : Optional.empty();
  }

  /**
   * Returns the inputs of {@code block}, one of which evaluates {@code subquery}. Empty if the
   * relations that it reads are connected only through {@code keyed}, since their join would be a
   * cross product.
   */
  private Optional<List<PlanNode>> placeInBlock(
      InnerJoinBlock block, PlanNode keyed, PlanNode subquery, Expression key) {
    List<PlanNode> others =
        block.listComponents(keyed, context).stream()
            .map(component -> block.joinInputs(component, context))
            .toList();
    Optional<PlanNode> detached =
        detachSubquery(subquery, keyed, Expressions.createConjunction(block.conjuncts()));
    List<PlanNode> sources =
        others.stream().filter(other -> readsOutput(detached.orElse(subquery), other)).toList();
    if (detached.isPresent() && sources.size() <= 1) {
      PlanNode source = (sources.isEmpty() ? others : sources).getFirst();
      List<PlanNode> inputs = new ArrayList<>(List.of(createApply(source, detached.get()), keyed));
      others.stream().filter(other -> !Plans.isSameNode(other, source)).forEach(inputs::add);
      return Optional.of(inputs);
    }
    return sources.isEmpty()
        ? placeSubquery(keyed, subquery, key)
            .map(input -> ImmutableLists.concatenate(others, List.of(input)))
        : Optional.empty();
  }

  /**
   * Returns {@code subquery} with each column of {@code rows} replaced by the column to which
   * {@code condition} equates it. Empty if one remains, or if {@code condition} already selects at
   * most one row.
   */
  private Optional<PlanNode> detachSubquery(
      PlanNode subquery, PlanNode rows, Expression condition) {
    Map<Column, Column> replacements = new HashMap<>();
    for (Comparison equality :
        Correlation.classify(Expressions.getConjuncts(condition), properties.getOutputColumns(rows))
            .equalities()) {
      if (equality instanceof Comparison(_, Column own, Column other)
          && own.type().equals(other.type())
          && OuterScope.isInterchangeable(own.type())) {
        replacements.put(own, other);
      }
    }
    return Optional.of(Plans.substitute(subquery, replacements))
        .filter(
            detached ->
                !readsOutput(detached, rows) && !properties.hasAtMostOneMatch(rows, condition));
  }

  private boolean readsOutput(PlanNode subquery, PlanNode rows) {
    return !Collections.disjoint(
        properties.getFreeColumns(subquery), properties.getOutputColumns(rows));
  }

  private static PlanNode createApply(PlanNode rows, PlanNode subquery) {
    return new Apply(JoinKind.LEFT, rows, subquery, Constant.TRUE, null, Constant.TRUE);
  }
}
