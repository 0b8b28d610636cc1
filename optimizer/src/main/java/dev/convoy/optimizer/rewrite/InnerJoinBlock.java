package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.ImmutableLists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The relations and conjuncts of adjacent inner joins, without their written order. */
record InnerJoinBlock(List<PlanNode> relations, List<Expression> conjuncts) {
  static InnerJoinBlock flattenJoins(PlanNode node) {
    if (!(node instanceof Join join)
        || join.kind() != JoinKind.INNER
        || Expressions.isVolatile(join.condition())) {
      return new InnerJoinBlock(List.of(node), List.of());
    }
    InnerJoinBlock left = flattenJoins(join.left());
    InnerJoinBlock right = flattenJoins(join.right());
    return new InnerJoinBlock(
        ImmutableLists.concatenate(left.relations, right.relations),
        Stream.of(left.conjuncts, right.conjuncts, Expressions.getConjuncts(join.condition()))
            .flatMap(List::stream)
            .toList());
  }

  /** Returns the connected components of the relations other than {@code excluded}. */
  List<List<PlanNode>> listComponents(PlanNode excluded, RewriteContext context) {
    List<List<PlanNode>> components = new ArrayList<>();
    relations.stream()
        .filter(relation -> !Plans.isSameNode(relation, excluded))
        .forEach(relation -> components.add(List.of(relation)));
    for (Expression conjunct : conjuncts) {
      List<List<PlanNode>> connected =
          components.stream()
              .filter(
                  component ->
                      component.stream()
                          .anyMatch(relation -> context.readsOutput(conjunct, relation)))
              .toList();
      if (connected.size() > 1 && !context.readsOutput(conjunct, excluded)) {
        components.removeAll(connected);
        components.add(connected.stream().flatMap(List::stream).toList());
      }
    }
    return components;
  }

  /**
   * Joins {@code inputs} in order, on the conjuncts that read several of them and no other
   * relation.
   */
  PlanNode joinInputs(List<PlanNode> inputs, RewriteContext context) {
    Set<Column> missing = new HashSet<>();
    relations.forEach(relation -> missing.addAll(relation.getOutputColumns()));
    PlanNode result = inputs.getFirst();
    missing.removeAll(context.properties.getOutputColumns(result));
    for (PlanNode right : inputs.subList(1, inputs.size())) {
      PlanNode left = result;
      missing.removeAll(context.properties.getOutputColumns(right));
      result =
          Plans.createJoin(
              JoinKind.INNER,
              left,
              right,
              conjuncts.stream()
                  .filter(
                      conjunct ->
                          !Predicates.readsAny(conjunct, missing)
                              && context.readsOutput(conjunct, left)
                              && context.readsOutput(conjunct, right))
                  .toList());
    }
    return result;
  }

  /** Returns the conjuncts that read at most one relation, which {@link #joinInputs} omits. */
  List<Expression> listLocalConjuncts(RewriteContext context) {
    return conjuncts.stream()
        .filter(
            conjunct ->
                relations.stream()
                        .filter(relation -> context.readsOutput(conjunct, relation))
                        .count()
                    < 2)
        .toList();
  }
}
