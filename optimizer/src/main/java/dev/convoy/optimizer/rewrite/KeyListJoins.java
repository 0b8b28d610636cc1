package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a list of composite keys into a join:
 *
 * <pre>
 * Filter[(a = 1 AND b = 2) OR ...](R) = SemiJoin(Filter[a IN (1, ...) AND b IN (2, ...)](R), Values)
 * </pre>
 *
 * The lists on single columns select shards, blocks and indexes.
 */
final class KeyListJoins {
  private static final int MIN_KEY_COUNT = 8;

  private KeyListJoins() {}

  static PlanNode rewrite(PlanNode node, RewriteContext context) {
    if (!(node instanceof Filter(PlanNode input, Expression predicate))) {
      return node;
    }
    List<Map<Expression, List<Expression>>> keyLists = new ArrayList<>();
    List<Expression> below = new ArrayList<>();
    List<Expression> above = new ArrayList<>();
    for (Expression conjunct : Expressions.getConjuncts(predicate)) {
      Map<Expression, List<Expression>> keys = findKeys(conjunct);
      if (!Predicates.isPure(conjunct) || !context.isComputable(conjunct, input)) {
        above.add(conjunct);
      } else if (keys != null) {
        keyLists.add(keys);
        keys.forEach(
            (field, values) ->
                below.add(
                    context.simplifier.simplify(
                        context.factory.createInList(field, values.stream().distinct().toList()))));
      } else {
        below.add(conjunct);
      }
    }
    if (keyLists.isEmpty()) {
      return node;
    }
    PlanNode result = Plans.createFilter(input, below);
    for (Map<Expression, List<Expression>> keys : keyLists) {
      result = createJoin(result, keys, context);
    }
    return Plans.createFilter(result, above);
  }

  /**
   * Returns each field's constants in the order of the keys, or null if {@code conjunct} is no key
   * list.
   */
  private static @Nullable Map<Expression, List<Expression>> findKeys(Expression conjunct) {
    if (!(conjunct instanceof Or(List<Expression> operands)) || operands.size() < MIN_KEY_COUNT) {
      return null;
    }
    Map<Expression, List<Expression>> keys = new LinkedHashMap<>();
    for (int index = 0; index < operands.size(); index++) {
      List<Expression> equalities = Expressions.getConjuncts(operands.get(index));
      for (Expression equality : equalities) {
        if (!(equality
                instanceof
                Comparison(ComparisonOperator operator, Expression field, Constant value))
            || operator != ComparisonOperator.EQUAL) {
          return null;
        }
        List<Expression> values = keys.computeIfAbsent(field, _ -> new ArrayList<>());
        if (values.size() != index) {
          return null;
        }
        values.add(value);
      }
      if (equalities.size() != keys.size() || keys.size() < 2) {
        return null;
      }
    }
    return keys;
  }

  private static PlanNode createJoin(
      PlanNode input, Map<Expression, List<Expression>> keys, RewriteContext context) {
    List<Column> columns = new ArrayList<>();
    List<Expression> equalities = new ArrayList<>();
    List<List<Expression>> fields = new ArrayList<>();
    keys.forEach(
        (field, values) -> {
          List<SqlType> types = values.stream().map(Expression::type).distinct().toList();
          // The common type of char and text is char, which would drop a text's trailing spaces.
          SqlType type =
              types.size() == 1
                  ? types.getFirst()
                  : TypeCoercion.isString(field.type())
                      ? SqlType.TEXT
                      : TypeCoercion.removeModifiers(TypeCoercion.getCommonType("IN", types));
          columns.add(context.ids.createColumn("key", type));
          equalities.add(
              context.factory.createComparison(ComparisonOperator.EQUAL, field, columns.getLast()));
          fields.add(
              values.stream()
                  .map(value -> context.factory.coerce(value, type, CoercionContext.IMPLICIT))
                  .toList());
        });
    List<List<Expression>> rows =
        IntStream.range(0, fields.getFirst().size())
            .mapToObj(index -> fields.stream().map(values -> values.get(index)).toList())
            .toList();
    return Plans.createJoin(
        JoinKind.SEMI, input, new Values(List.copyOf(columns), rows), equalities);
  }
}
