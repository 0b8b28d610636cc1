package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import java.util.List;

/**
 * The OIDs that a cast of a name to a type such as regclass gives. They are bigints whose precision
 * identifies that type, so that they print as names behind subqueries, groupings and set
 * operations. A {@link SqlType#CATALOG_VECTOR} gets its text in the same way.
 */
final class ObjectNames {
  private static final List<String> TYPE_NAMES = List.of("regclass", "regtype", "regnamespace");
  private static final List<String> OID_FUNCTION_NAMES = List.of("min", "max", "nullif");
  private static final int FIRST_PRECISION = SqlType.CATALOG_OID.precision() - 1;

  private ObjectNames() {}

  /** Marks {@code value}, the result of a cast to {@code typeName}, if it is an OID. */
  static Expression markOid(Expression value, String typeName) {
    int index = TYPE_NAMES.indexOf(typeName);
    return index >= 0 && value.type().isInteger()
        ? new Cast(value, new SqlType(TypeKind.BIGINT, FIRST_PRECISION - index, 0, null), false)
        : value;
  }

  /**
   * Marks the result of a function such as {@code to_regclass}, and unmarks those that return an
   * oid.
   */
  static Expression markLookup(Expression value, String functionName) {
    if (OID_FUNCTION_NAMES.contains(functionName) && isMarkedOid(value.type())) {
      return new Cast(value, SqlType.BIGINT, false);
    }
    return functionName.startsWith("to_")
        ? markOid(value, functionName.substring("to_".length()))
        : value;
  }

  static boolean isMarkedOid(SqlType type) {
    return type.kind() == TypeKind.BIGINT && type.precision() <= FIRST_PRECISION;
  }

  static boolean isMarked(SqlType type) {
    return isMarkedOid(type) || type.isZeroBasedArray();
  }

  /** Returns the name of {@code value} if it is a marked OID, else {@code value}. */
  static Expression bindName(Scope scope, ExpressionBinder expressions, Expression value) {
    if (!isMarked(value.type())) {
      return value;
    }
    SqlType elementType = value.type().elementType();
    if (elementType != null && !value.type().equals(SqlType.CATALOG_VECTOR)) {
      return new Cast(value, SqlType.createArray(elementType), false);
    }
    CallBinder calls = new CallBinder(scope, expressions);
    return value.type().equals(SqlType.CATALOG_VECTOR)
        ? calls.bindScalarCall("array_to_string", List.of(value, new Constant(SqlType.TEXT, " ")))
        : calls.bindScalarCall(getTypeName(value.type()) + "out", List.of(value));
  }

  /** Replaces the marked OIDs among the values of a statement's {@code result} by their names. */
  static Relation bindNames(BindingContext context, Relation result) {
    if (result.values().stream().noneMatch(value -> isMarked(value.type()))) {
      return result;
    }
    Relation projected = result.projectValues(context);
    Scope scope = Scope.createRoot(context);
    ExpressionBinder expressions = scope.enterClause(Clause.VALUES);
    PlanBuilder rows = new PlanBuilder(context, projected.plan());
    List<Expression> values =
        projected.values().stream()
            .map(value -> rows.prepareExpression(bindName(scope, expressions, value)))
            .toList();
    return projected.withPlan(rows.getPlan()).withValues(values);
  }

  private static String getTypeName(SqlType type) {
    return TYPE_NAMES.get(FIRST_PRECISION - type.precision());
  }
}
