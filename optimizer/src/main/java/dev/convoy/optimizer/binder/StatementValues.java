package dev.convoy.optimizer.binder;

import com.google.common.collect.Lists;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A relation with one row for each statement of a write set: the constants in which they differ.
 */
final class StatementValues {
  private static final int MAX_TEMPLATE_COUNT = 64;

  /** Another function may derive its result type from the value of a constant argument. */
  private static final Set<String> PARAMETERIZABLE_OPERATORS = Set.of("+", "-", "*", "||");

  private final BindingContext context;
  private final int statementCount;
  private final Map<Column, IntFunction<Expression>> valuesByColumn = new LinkedHashMap<>();

  StatementValues(BindingContext context, int statementCount) {
    this.context = context;
    this.statementCount = statementCount;
  }

  /** {@code values} returns the constant for a statement's index. */
  void addColumn(Column column, IntFunction<Expression> values) {
    valuesByColumn.put(column, values);
  }

  /**
   * Returns an expression that equals {@code expressions[i]} in row i. Expressions that differ only
   * in constants share a template, and a CASE selects among the templates.
   */
  Expression mergeExpressions(List<Expression> expressions) {
    if (expressions.stream().allMatch(expressions.getFirst()::equals)) {
      return expressions.getFirst();
    }
    Map<List<?>, Column> columnsByPosition = new LinkedHashMap<>();
    List<Map<Column, Expression>> constants = new ArrayList<>();
    List<Expression> templates = new ArrayList<>();
    for (Expression expression : expressions) {
      constants.add(new HashMap<>());
      templates.add(createTemplate(expression, columnsByPosition, constants.getLast()));
    }
    for (Column column : columnsByPosition.values()) {
      addColumn(
          column,
          index -> constants.get(index).getOrDefault(column, new Constant(column.type(), null)));
    }
    return selectTemplate(templates);
  }

  /** As {@link #mergeExpressions}, for each column of {@code rows}. */
  List<Expression> mergeRows(List<List<Expression>> rows) {
    return IntStream.range(0, rows.getFirst().size())
        .mapToObj(ordinal -> mergeExpressions(Lists.transform(rows, row -> row.get(ordinal))))
        .toList();
  }

  Values createPlan() {
    List<IntFunction<Expression>> columnValues = List.copyOf(valuesByColumn.values());
    return new Values(
        List.copyOf(valuesByColumn.keySet()),
        IntStream.range(0, statementCount)
            .mapToObj(
                index -> {
                  Expression[] row = new Expression[columnValues.size()];
                  Arrays.setAll(row, column -> columnValues.get(column).apply(index));
                  return List.of(row);
                })
            .toList());
  }

  /** Replaces constants of {@code expression} by columns, and puts them into {@code constants}. */
  private Expression createTemplate(
      Expression expression,
      Map<List<?>, Column> columnsByPosition,
      Map<Column, Expression> constants) {
    if (expression instanceof Constant(SqlType type, _) && type.kind() != TypeKind.UNKNOWN) {
      Column column =
          columnsByPosition.computeIfAbsent(
              List.of(constants.size(), type), _ -> context.ids.createColumn("constant", type));
      constants.put(column, expression);
      return column;
    }
    boolean isParameterizable =
        switch (expression) {
          case Comparison _, Case _, Coalesce _ -> true;
          case Call call -> PARAMETERIZABLE_OPERATORS.contains(call.function().name());
          default -> false;
        };
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : expression.getOperands()) {
      operands.add(
          operand instanceof Constant && !isParameterizable
              ? operand
              : createTemplate(operand, columnsByPosition, constants));
    }
    return expression.withOperands(List.copyOf(operands));
  }

  private Expression selectTemplate(List<Expression> templates) {
    List<Expression> distinct = templates.stream().distinct().toList();
    if (distinct.size() == 1) {
      return distinct.getFirst();
    }
    if (distinct.size() > MAX_TEMPLATE_COUNT) {
      throw SqlException.createUnsupported(
          "a write set with more than " + MAX_TEMPLATE_COUNT + " expressions for one column");
    }
    Column selector = context.ids.createColumn("template_index", SqlType.BIGINT);
    addColumn(selector, index -> createIndexConstant(distinct.indexOf(templates.get(index))));
    List<Expression> operands = new ArrayList<>();
    for (int index = 0; index < distinct.size() - 1; index++) {
      operands.add(new Comparison(ComparisonOperator.EQUAL, selector, createIndexConstant(index)));
      operands.add(distinct.get(index));
    }
    operands.add(distinct.getLast());
    return new Case(List.copyOf(operands));
  }

  static Constant createIndexConstant(int index) {
    return new Constant(SqlType.BIGINT, (long) index);
  }
}
