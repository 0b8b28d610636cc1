package dev.convoy.plan.template;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.TypeKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Replaces values by new parameters, and collects the <em>definition</em> of each: the expression
 * that it stands for. Equal definitions share a parameter.
 */
public final class ValueHider {
  private static final Set<String> ARITHMETIC_OPERATORS = Set.of("+", "-", "*", "/");
  private static final Set<TypeKind> NUMBER_KINDS =
      Set.of(
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.NUMERIC,
          TypeKind.REAL,
          TypeKind.DOUBLE);

  private final Map<Expression, Parameter> parametersByDefinition = new LinkedHashMap<>();

  /** Returns whether {@code expression} has one value that follows from its parameters. */
  public static boolean isComputedValue(Expression expression) {
    return !Expressions.containsMatch(
            expression,
            node ->
                node instanceof Column
                    || (node instanceof Call call && call.function().isVolatile()))
        && ParameterValues.hasParameter(expression);
  }

  /** Returns whether {@code expression} is one of the four operators on numbers. */
  public static boolean isArithmetic(Expression expression) {
    return expression instanceof Call call
        && ARITHMETIC_OPERATORS.contains(call.function().name())
        && call.arguments().stream()
            .allMatch(argument -> NUMBER_KINDS.contains(argument.type().kind()));
  }

  /** Returns the definitions by parameter index. They refer to the parameters of the input. */
  public List<Expression> getDefinitions() {
    return List.copyOf(parametersByDefinition.keySet());
  }

  /** Hides each largest subexpression that passes {@code isHidden}, and contains a parameter. */
  public PlanNode hideValues(PlanNode root, Predicate<Expression> isHidden) {
    return NodeExpressions.mapAllExpressions(root, expression -> hideValues(expression, isHidden));
  }

  /** Hides the {@linkplain #hideOperands constant operands} of all expressions. */
  public PlanNode hideConstants(PlanNode root) {
    return NodeExpressions.mapAllExpressions(
        root, expression -> Expressions.rewrite(expression, this::hideOperands));
  }

  /**
   * Hides the constants, other than NULL, that {@code node} compares with a column or uses in
   * arithmetic. Applications vary these, whereas others usually belong to the form of the query.
   */
  public Expression hideOperands(Expression node) {
    boolean hasValues =
        node instanceof Comparison(_, Expression left, Expression right)
            ? (left instanceof Column && isPlainConstant(right))
                || (right instanceof Column && isPlainConstant(left))
            : isArithmetic(node);
    return hasValues
        ? node.withOperands(
            node.getOperands().stream()
                .map(operand -> isPlainConstant(operand) ? getParameter(operand) : operand)
                .toList())
        : node;
  }

  private Expression hideValues(Expression expression, Predicate<Expression> isHidden) {
    return ParameterValues.hasParameter(expression)
        ? Expressions.replaceLargest(
            expression, node -> isHidden.test(node) ? getParameter(node) : null)
        : expression;
  }

  private static boolean isPlainConstant(Expression operand) {
    return operand instanceof Constant constant
        && constant.value() != null
        && constant.type().kind() != TypeKind.UNKNOWN
        && constant.type().elementType() == null;
  }

  private Expression getParameter(Expression definition) {
    return parametersByDefinition.computeIfAbsent(
        definition, _ -> new Parameter(parametersByDefinition.size(), definition.type()));
  }
}
