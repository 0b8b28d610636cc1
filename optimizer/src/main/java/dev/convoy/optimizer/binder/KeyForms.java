package dev.convoy.optimizer.binder;

import dev.convoy.optimizer.rewrite.Predicates;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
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
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.function.FunctionSignature;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The forms in which PostgreSQL 15 compares an expression with a grouping key: after it has added
 * casts, and its planner has simplified both. Forms are only compared, never evaluated.
 */
final class KeyForms {
  /** Tells {@code x IS TRUE} from {@code coalesce(x, false)}, by identity. */
  static final Constant BOOLEAN_TEST_DEFAULT = new Constant(SqlType.BOOLEAN, false);

  private final ImplicitCasts casts;
  private final Set<Expression> splitArrayElements;
  private final Map<Column, Expression> keyExpressions;
  private final IdentityHashMap<Expression, Expression> forms = new IdentityHashMap<>();

  KeyForms(
      ImplicitCasts casts,
      Set<Expression> splitArrayElements,
      Map<Column, Expression> keyExpressions) {
    this.casts = casts;
    this.splitArrayElements = splitArrayElements;
    this.keyExpressions = keyExpressions;
  }

  /** Returns the form of {@code value}, whose parts may already be the columns of keys. */
  Expression getForm(Expression value) {
    Expression form = forms.get(value);
    if (form == null) {
      form = createForm(value);
      forms.put(value, form);
      forms.put(form, form);
    }
    return form;
  }

  private Expression createForm(Expression value) {
    if (value.getOperands().isEmpty()) {
      Expression definition = value instanceof Column column ? keyExpressions.get(column) : null;
      return definition == null ? value : getForm(definition);
    }
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : value.getOperands()) {
      operands.add(
          getForm(casts.castSource(operand, casts.getOperandType(value, operands.size()))));
    }
    Expression form =
        switch (value) {
          case Call call -> createCallForm(call.function().name(), value.type(), operands);
          case Coalesce _ when isBooleanTest(value) ->
              createCallForm("IS TRUE", value.type(), operands);
          case Comparison test when splitArrayElements.contains(test.right()) ->
              new Comparison(
                  test.operator(),
                  operands.getFirst(),
                  createCallForm("ANY", operands.getLast().type(), List.of(operands.getLast())));
          default -> value.withOperands(List.copyOf(operands));
        };
    Expression simplified = simplifyRoot(form, UnaryOperator.identity());
    return simplified.equals(form) ? form : getForm(simplified);
  }

  private static Call createCallForm(String name, SqlType type, List<Expression> arguments) {
    return new Call(
        new FunctionSignature(
            name,
            CallBinder.getTypes(arguments),
            TypeCoercion.removeModifiers(type),
            false,
            false,
            false),
        arguments);
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isBooleanTest(Expression value) {
    return value instanceof Coalesce(List<Expression> operands)
        && operands.getLast() == BOOLEAN_TEST_DEFAULT;
  }

  /** Returns whether the negation of {@code test} is one operator, as IS NOT NULL is. */
  static boolean hasNegatedOperator(Expression test) {
    return test instanceof IsNull
        || test instanceof InList
        || isBooleanTest(test)
        || (test instanceof Comparison comparison && comparison.operator().isNullSafe())
        || (test instanceof Call call && call.function().name().matches(".*_(any|all)"));
  }

  /**
   * Returns an equivalent of {@code value} after one step of PostgreSQL's simplification, or {@code
   * value}. {@code expandKey} returns the expression of an operand that is a key's column.
   */
  static Expression simplifyRoot(Expression value, UnaryOperator<Expression> expandKey) {
    return switch (value) {
      case Not(Expression operand) -> negateCondition(expandKey.apply(operand), value);
      case And _ -> flattenOperands(value, Constant.TRUE, expandKey);
      case Or _ -> flattenOperands(value, Constant.FALSE, expandKey);
      case Comparison(ComparisonOperator operator, Expression left, Constant(_, Boolean right))
          when operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_EQUAL ->
          right == (operator == ComparisonOperator.EQUAL) ? left : new Not(left);
      case Comparison(ComparisonOperator operator, Expression left, Constant right)
          when operator.isNullSafe() && right.value() == null ->
          new IsNull(left);
      case InList(Expression operand, List<Constant> values) when values.size() == 1 ->
          new Comparison(ComparisonOperator.EQUAL, operand, values.getFirst());
      case Cast cast -> simplifyCast(cast, expandKey);
      default -> value;
    };
  }

  private static Expression negateCondition(Expression condition, Expression negation) {
    return switch (condition) {
      case Not(Expression operand) -> operand;
      case And(List<Expression> operands) ->
          new Or(operands.stream().<Expression>map(Not::new).toList());
      case Or(List<Expression> operands) ->
          new And(operands.stream().<Expression>map(Not::new).toList());
      case Comparison(ComparisonOperator operator, Expression left, Expression right)
          when !operator.isNullSafe() ->
          new Comparison(Predicates.negate(operator), left, right);
      case Call(FunctionSignature function, List<Expression> arguments)
          when arguments.size() == 2 && function.name().matches("!?~~?\\*?") ->
          new Call(
              new FunctionSignature(
                  function.name().startsWith("!")
                      ? function.name().substring(1)
                      : "!" + function.name(),
                  function.argumentTypes(),
                  function.resultType(),
                  function.canFail(),
                  function.isStrict(),
                  function.isVolatile()),
              arguments);
      default -> negation;
    };
  }

  private static Expression flattenOperands(
      Expression junction, Constant neutralValue, UnaryOperator<Expression> expandKey) {
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : junction.getOperands()) {
      Expression expanded = expandKey.apply(operand);
      if (junction.getClass().isInstance(expanded)) {
        operands.addAll(expanded.getOperands());
      } else if (!operand.equals(neutralValue)) {
        operands.add(operand);
      }
    }
    return switch (operands.size()) {
      case 0 -> neutralValue;
      case 1 -> operands.getFirst();
      default -> junction.withOperands(List.copyOf(operands));
    };
  }

  /** PostgreSQL applies a length or precision in a second step, and merges adjacent relabelings. */
  private static Expression simplifyCast(Cast cast, UnaryOperator<Expression> expandKey) {
    SqlType source = cast.operand().type();
    if (source.equals(cast.type())) {
      return cast.operand();
    }
    if (source.kind() != cast.type().kind() && cast.type().precision() >= 0) {
      return cast.withOperands(
          List.of(new Cast(cast.operand(), TypeCoercion.removeModifiers(cast.type()), true)));
    }
    return isRelabeling(cast)
            && expandKey.apply(cast.operand()) instanceof Cast inner
            && isRelabeling(inner)
            && isRelabeling(new Cast(inner.operand(), cast.type(), true))
        ? cast.withOperands(inner.getOperands())
        : cast;
  }

  /** Returns whether PostgreSQL calls no function for {@code cast}. */
  private static boolean isRelabeling(Cast cast) {
    SqlType source = cast.operand().type();
    SqlType target = cast.type();
    if (source.kind() != TypeKind.TEXT && source.kind() != TypeKind.VARCHAR) {
      return false;
    }
    return target.precision() < 0
        ? TypeCoercion.isString(target) && !TypeCoercion.isCatalogText(target)
        : target.kind() == source.kind()
            && source.precision() >= 0
            && source.precision() <= target.precision();
  }
}
