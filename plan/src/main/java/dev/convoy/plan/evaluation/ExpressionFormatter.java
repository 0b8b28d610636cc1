package dev.convoy.plan.evaluation;

import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Writes expressions as SQL, for EXPLAIN. */
public final class ExpressionFormatter {
  private static final int MAX_LIST_LENGTH = 20;

  private final Function<Column, String> columnNames;
  private final boolean hidesConstants;

  private ExpressionFormatter(Function<Column, String> columnNames, boolean hidesConstants) {
    this.columnNames = columnNames;
    this.hidesConstants = hidesConstants;
  }

  public static String format(Expression expression) {
    return format(expression, Column::name, false);
  }

  /** If {@code hidesConstants}, writes each constant as a question mark. */
  public static String format(
      Expression expression, Function<Column, String> columnNames, boolean hidesConstants) {
    return new ExpressionFormatter(columnNames, hidesConstants).formatNode(expression);
  }

  private String formatNode(Expression expression) {
    return switch (expression) {
      case Column column -> columnNames.apply(column);
      case Constant constant -> hidesConstants ? "?" : formatConstant(constant);
      case Parameter parameter -> "$" + (parameter.index() + 1);
      case Call call when !isOperator(call) ->
          call.function().name() + "(" + formatList(call.arguments()) + ")";
      case Call call ->
          call.arguments().size() == 1
              ? call.function().name() + formatOperand(call.arguments().getFirst())
              : joinOperands(call, call.function().name());
      case Cast cast ->
          cast.isExplicit()
              ? formatOperand(cast.operand()) + "::" + cast.type()
              : formatNode(cast.operand());
      case Comparison comparison -> joinOperands(comparison, getSymbol(comparison.operator()));
      case And and ->
          and.operands().stream()
              .map(operand -> operand instanceof Or ? formatOperand(operand) : formatNode(operand))
              .collect(Collectors.joining(" AND "));
      case Or or ->
          or.operands().stream()
              .map(operand -> operand instanceof And ? formatOperand(operand) : formatNode(operand))
              .collect(Collectors.joining(" OR "));
      case Not(IsNull(Expression operand)) -> formatOperand(operand) + " IS NOT NULL";
      case Not not -> "NOT " + formatOperand(not.operand());
      case IsNull isNull -> formatOperand(isNull.operand()) + " IS NULL";
      case InList inList ->
          formatOperand(inList.operand()) + " IN (" + formatList(inList.values()) + ")";
      case Coalesce coalesce -> "coalesce(" + formatList(coalesce.operands()) + ")";
      case Case(List<Expression> operands) -> {
        StringBuilder text = new StringBuilder("CASE");
        for (int i = 0; i + 1 < operands.size(); i += 2) {
          text.append(" WHEN ")
              .append(formatNode(operands.get(i)))
              .append(" THEN ")
              .append(formatNode(operands.get(i + 1)));
        }
        yield text + " ELSE " + formatNode(operands.getLast()) + " END";
      }
    };
  }

  private String formatOperand(Expression operand) {
    return switch (operand) {
      case Cast cast when !cast.isExplicit() -> formatOperand(cast.operand());
      case Column _, Constant _, Parameter _, Cast _, Coalesce _, Case _ -> formatNode(operand);
      case Call call when !isOperator(call) -> formatNode(operand);
      default -> "(" + formatNode(operand) + ")";
    };
  }

  private String joinOperands(Expression expression, String symbol) {
    return expression.getOperands().stream()
        .map(this::formatOperand)
        .collect(Collectors.joining(" " + symbol + " "));
  }

  private String formatList(List<? extends Expression> expressions) {
    return expressions.stream()
        .limit(MAX_LIST_LENGTH)
        .map(this::formatNode)
        .collect(Collectors.joining(", ", "", expressions.size() > MAX_LIST_LENGTH ? ", ..." : ""));
  }

  private static boolean isOperator(Call call) {
    return !Character.isLetter(call.function().name().charAt(0));
  }

  private static String formatConstant(Constant constant) {
    Object value = constant.value();
    if (value == null) {
      return "NULL";
    }
    if (value instanceof Boolean || constant.type().isInteger()) {
      return value.toString();
    }
    String text = TextFormat.format(constant.type(), value, EvaluationContext.DEFAULT);
    return value instanceof BigDecimal || value instanceof Double
        ? text
        : "'" + text.replace("'", "''") + "'";
  }

  private static String getSymbol(ComparisonOperator operator) {
    return switch (operator) {
      case EQUAL -> "=";
      case NOT_EQUAL -> "<>";
      case LESS -> "<";
      case LESS_OR_EQUAL -> "<=";
      case GREATER -> ">";
      case GREATER_OR_EQUAL -> ">=";
      case NOT_DISTINCT -> "IS NOT DISTINCT FROM";
      case IDENTICAL -> "IDENTICAL";
    };
  }
}
