package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What is known about the columns of enclosing queries: equal expressions, and ranges. */
record OuterScope(
    Map<Column, Expression> replacements, Map<Column, ValueRange> ranges, boolean isSubquery) {
  static final OuterScope EMPTY = new OuterScope(Map.of(), Map.of(), false);

  /**
   * Returns the scope of a subquery whose outer rows come from {@code left}. A constant column is
   * replaced by its value, and a column of a higher level by a column of {@code left} that equals
   * it, so that the reference no longer skips a level.
   */
  OuterScope enter(PlanNode left, RewriteContext context) {
    Map<Column, Expression> newReplacements = new HashMap<>(replacements);
    Map<Column, ValueRange> newRanges = new HashMap<>(ranges);
    collectEqualities(left, left, context, newReplacements);
    context
        .ranges
        .getRanges(left)
        .forEach(
            (column, range) -> {
              newRanges.put(column, range);
              Object value = range.findSingleValue();
              if (value != null
                  && isInterchangeable(column.type())
                  && ValueRange.isWithinType(column.type(), value)) {
                newReplacements.put(column, ValueRange.createConstant(column.type(), value));
              }
            });
    // An earlier replacement may name a column that this level has just replaced.
    newReplacements.replaceAll(
        (_, expression) -> Expressions.substitute(expression, Map.copyOf(newReplacements)));
    return new OuterScope(newReplacements, newRanges, true);
  }

  Expression substitute(Expression expression, RewriteContext context) {
    return context.ranges.foldSingleValues(
        replacements.isEmpty() ? expression : Expressions.substitute(expression, replacements),
        ranges);
  }

  private static void collectEqualities(
      PlanNode node, PlanNode root, RewriteContext context, Map<Column, Expression> replacements) {
    switch (node) {
      case Filter filter -> {
        for (Expression conjunct : Expressions.getConjuncts(filter.predicate())) {
          if (conjunct instanceof Comparison(ComparisonOperator operator, Column left, Column right)
              && Predicates.isEquality(operator)
              && left.type().equals(right.type())
              && isInterchangeable(left.type())) {
            Set<Column> free = context.properties.getFreeColumns(root);
            Column outer = free.contains(left) ? left : right;
            Column inner = free.contains(left) ? right : left;
            if (free.contains(outer) && context.isComputable(inner, root)) {
              replacements.put(outer, inner);
            }
          } else if (conjunct instanceof Comparison(var operator, Column column, Parameter value)
              && operator == ComparisonOperator.EQUAL
              && holdsAllValues(column.type(), value.type())
              && isInterchangeable(column.type())
              && context.isComputable(column, root)) {
            replacements.put(column, new Parameter(value.index(), column.type(), value.sample()));
          }
        }
        collectEqualities(filter.input(), root, context, replacements);
      }
      case Join join when join.kind() == JoinKind.FULL -> {}
      case Join join when join.kind() == JoinKind.INNER ->
          node.getInputs().forEach(input -> collectEqualities(input, root, context, replacements));
      case Project _, Join _, Apply _ ->
          collectEqualities(node.getInputs().getFirst(), root, context, replacements);
      default -> {}
    }
  }

  /** An integer is compared with a wider one without a cast. */
  private static boolean holdsAllValues(SqlType type, SqlType other) {
    return type.equals(other)
        || (type.kind() == TypeKind.BIGINT && other.isInteger())
        || (type.kind() == TypeKind.INTEGER && other.kind() == TypeKind.SMALLINT);
  }

  /**
   * Returns whether any value equal to one of {@code type} can stand for it. A wide numeric
   * compares with all scales.
   */
  static boolean isInterchangeable(SqlType type) {
    return type.isEqualityIdentity()
        && type.getPhysicalType() != PhysicalType.NUMERIC
        && type.elementType() == null;
  }
}
