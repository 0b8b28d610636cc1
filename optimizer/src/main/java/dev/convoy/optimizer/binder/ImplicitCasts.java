package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.InList;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.CoercionContext;
import dev.convoy.types.function.TypeCoercion;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The types to which PostgreSQL casts operands. They differ from those of a bound expression where
 * only one system has an overload for the operands' own types.
 *
 * @param exactConstants see {@link BindingContext#exactConstants}
 */
record ImplicitCasts(IdentityHashMap<Expression, Constant> exactConstants) {
  /** Returns {@code operand} as it was before its parent converted it. */
  Expression getSource(Expression operand) {
    Constant exact = exactConstants.get(operand);
    if (exact != null) {
      return exact;
    }
    return operand instanceof Cast cast
            && !cast.isExplicit()
            && TypeCoercion.canCoerce(cast.operand().type(), cast.type(), CoercionContext.IMPLICIT)
        ? cast.operand()
        : operand;
  }

  /** Returns the source of {@code operand}, with an explicit cast unless it has {@code type}. */
  Expression castSource(Expression operand, SqlType type) {
    Expression source = getSource(operand);
    SqlType target = TypeCoercion.removeModifiers(type);
    if (source instanceof Constant(_, String text) && TypeCoercion.isString(target)) {
      return new Constant(target, text);
    }
    return source instanceof Constant || TypeCoercion.removeModifiers(source.type()).equals(target)
        ? source
        : new Cast(source, target, true);
  }

  SqlType getOperandType(Expression parent, int index) {
    List<Expression> operands = parent.getOperands();
    return switch (parent) {
      case Comparison _ -> getComparedType(operands.get(index), operands.get(1 - index));
      case InList list -> getComparedType(list.operand(), list.values().getFirst());
      case Call call -> getArgumentType(call.function().name(), operands, index);
      default -> operands.get(index).type();
    };
  }

  private SqlType getComparedType(Expression operand, Expression other) {
    return getComparedType(getSource(operand).type(), getSource(other).type());
  }

  private static SqlType getComparedType(SqlType type, SqlType otherType) {
    boolean hasMixedOperator =
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT -> otherType.isInteger();
          case NUMERIC, VARCHAR, CHAR -> false;
          default -> true;
        };
    return hasMixedOperator ? type : TypeCoercion.getComparisonType(type, otherType);
  }

  private SqlType getArgumentType(String name, List<Expression> arguments, int index) {
    SqlType target = arguments.get(index).type();
    SqlType source = getSource(arguments.get(index)).type();
    if (name.equals("nullif")) {
      return getComparedType(arguments.get(index), arguments.get(1 - index));
    }
    if (index == 0 && name.matches(".*(equal|less|greater)_(any|all)")) {
      return getComparedType(source, target);
    }
    return switch (name) {
      case "+", "-", "*", "/" ->
          arguments.stream().allMatch(argument -> argument.type().isInteger())
                  || (source.kind() == TypeKind.REAL
                      && arguments.stream().allMatch(argument -> argument.type().equals(target)))
              ? source
              : target;
      case "||" ->
          arguments.stream().allMatch(argument -> argument.type().elementType() == null)
              ? SqlType.TEXT
              : target;
      case "date_part" -> source.kind() == TypeKind.DATE ? SqlType.TIMESTAMP : target;
      case "length", "char_length", "character_length" ->
          source.kind() == TypeKind.CHAR ? source : target;
      default -> target;
    };
  }
}
