package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.TypeCoercion;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * A bound expression as it is compared with grouping keys: an implicit cast equals the explicit
 * one, and derived precisions do not count.
 */
record ExpressionForm(Object label, List<ExpressionForm> operands) {
  /** {@code expandColumn} returns the expression that a column stands for, or the column. */
  static ExpressionForm create(Expression value, Function<Column, Expression> expandColumn) {
    if (value instanceof Column column) {
      Expression definition = expandColumn.apply(column);
      return definition.equals(column)
          ? new ExpressionForm(column, List.of())
          : create(definition, expandColumn);
    }
    List<ExpressionForm> operands =
        value.getOperands().stream()
            .map(operand -> create(getSqlOperand(value, operand), expandColumn))
            .toList();
    // In PostgreSQL, the result of a call has no precision that a cast could remove.
    boolean isRedundantCast =
        value instanceof Cast cast
            && cast.type().equals(SqlType.NUMERIC)
            && cast.operand().type().kind() == TypeKind.NUMERIC
            && operands.getFirst().label() instanceof String;
    return isRedundantCast ? operands.getFirst() : new ExpressionForm(getLabel(value), operands);
  }

  /**
   * Returns {@code operand} with the implicit cast that PostgreSQL gives it in {@code parent}.
   * PostgreSQL has operators on mixed types, but none on varchar.
   */
  static Expression getSqlOperand(Expression parent, Expression operand) {
    String name = parent instanceof Call call ? call.function().name() : "";
    boolean isComparison =
        parent instanceof Comparison
            || parent instanceof InList
            || name.equals("nullif")
            || name.endsWith("_any")
            || name.endsWith("_all");
    if (!(operand instanceof Cast cast) || cast.isExplicit()) {
      return (isComparison || (name.equals("||") && parent.type().elementType() == null))
              && operand.type().kind() == TypeKind.VARCHAR
              && !(operand instanceof Constant)
          ? new Cast(operand, SqlType.TEXT, false)
          : operand;
    }
    boolean hasMixedOperator = isComparison || Set.of("+", "-", "*", "/").contains(name);
    TypeKind source = cast.operand().type().kind();
    boolean isOmitted =
        switch (source) {
          case SMALLINT, INTEGER -> hasMixedOperator && cast.type().isInteger();
          case REAL -> hasMixedOperator;
          case DATE, TIMESTAMP -> isComparison;
          case CHAR -> name.matches("(char_|character_|octet_)?length|!?~~?\\*?");
          default -> false;
        };
    return isOmitted || source == cast.type().kind() ? getSqlOperand(parent, cast.operand()) : cast;
  }

  private static Object getLabel(Expression value) {
    return switch (value) {
      case Constant(SqlType type, Object boxed) ->
          new Constant(
              type.kind() == TypeKind.VARCHAR ? SqlType.TEXT : TypeCoercion.removeModifiers(type),
              boxed);
      case Cast cast -> cast.isExplicit() ? cast.type() : TypeCoercion.removeModifiers(cast.type());
      case Call call -> call.function().name();
      case Comparison comparison -> comparison.operator();
      case InList list -> list.values().stream().map(ExpressionForm::getLabel).toList();
      default -> value.getClass();
    };
  }
}
