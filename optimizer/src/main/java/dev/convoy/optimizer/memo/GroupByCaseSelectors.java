package dev.convoy.optimizer.memo;

import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.property.Determinism;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Aggregates the values of a pivot before its conditions are evaluated:
 *
 * <pre>Aggregate[K, sum(CASE WHEN p(C) THEN x END)](R)
 *   = Aggregate[K, sum(CASE WHEN p(C) THEN s END)](Aggregate[K + C, s := sum(x)](R))</pre>
 *
 * Likewise for min, max and count. The inner aggregate can then move below the join that supplies
 * C. Requires that p and x are pure, and that equal values of C are identical.
 */
final class GroupByCaseSelectors implements ExplorationRule {
  private static final double MAX_GROUP_FRACTION = 0.05;

  @Override
  public List<PlanNode> deriveAlternatives(PlanNode expression, Memo memo) {
    if (!(expression instanceof Aggregate aggregate)
        || aggregate.isPartial()
        || aggregate.aggregates().size() < 2
        || !(aggregate.input() instanceof Project project)
        || !JoinGraph.isBlock(project.input())
        || !Determinism.isDeterministic(project)
        || PlanProperties.canNodeFail(project)) {
      return List.of();
    }
    Map<Column, Expression> definitions = new HashMap<>();
    project.assignments().forEach(item -> definitions.put(item.column(), item.expression()));
    Set<Column> keys = new LinkedHashSet<>(aggregate.keys());
    if (!keys.stream().allMatch(key -> key.equals(definitions.get(key)))) {
      return List.of();
    }
    List<Assignment> states =
        new ArrayList<>(keys.stream().map(key -> new Assignment(key, key)).toList());
    Map<Map.Entry<String, Column>, AggregateCall> innerCalls = new LinkedHashMap<>();
    List<AggregateCall> mergingCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.aggregates()) {
      String mergingName = call.findMergingName();
      // A floating-point or interval sum of the rows that no condition selects could overflow.
      if (mergingName == null
          || call.filter() != null
          || call.arguments().size() != 1
          || !(definitions.get(call.arguments().getFirst())
              instanceof Case(List<Expression> operands))
          || operands.size() != 3
          || !((call.name().equals("sum") ? removeWidening(operands.get(1)) : operands.get(1))
              instanceof Column value)
          || !(operands.getLast() instanceof Constant otherwise)
          || otherwise.value() != null
          || !(value.type().isInteger() || value.type().kind() == TypeKind.NUMERIC)) {
        return List.of();
      }
      Column state =
          innerCalls
              .computeIfAbsent(
                  Map.entry(call.name(), value),
                  _ ->
                      new AggregateCall(
                          memo.context.ids().createColumn(call.name(), call.output().type()),
                          call.name(),
                          List.of(value)))
              .output();
      Expressions.collectColumns(operands.getFirst(), keys);
      states.add(memo.createAssignment("filter", operands.getFirst()));
      mergingCalls.add(
          new AggregateCall(
              call.output(),
              mergingName,
              List.of(state),
              false,
              states.getLast().column(),
              List.of()));
    }
    RelationEstimate rows = memo.getEstimate(project.input());
    if (keys.isEmpty()
        || !keys.stream().allMatch(key -> key.type().isEqualityIdentity())
        || !memo.isPromising(rows.getGroupCount(keys, 1) <= MAX_GROUP_FRACTION * rows.rowCount())) {
      return List.of();
    }
    innerCalls.values().forEach(call -> states.add(new Assignment(call.output(), call.output())));
    PlanNode groups =
        new Aggregate(project.input(), List.copyOf(keys), List.copyOf(innerCalls.values()), false);
    return List.of(
        new Aggregate(new Project(groups, states), aggregate.keys(), mergingCalls, false));
  }

  /** CASE drops the precision of a numeric, which does not change a sum. */
  private static Expression removeWidening(Expression value) {
    return value instanceof Cast cast
            && cast.type().equals(SqlType.NUMERIC)
            && cast.operand().type().kind() == TypeKind.NUMERIC
        ? cast.operand()
        : value;
  }
}
