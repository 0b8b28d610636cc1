package dev.convoy.optimizer.binder;

import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.function.TypeCoercion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a statement: values during execution, or placeholders whose types are being
 * inferred.
 */
final class Parameters {
  private final @Nullable List<Constant> values;
  private final List<SqlType> types;
  private final Map<Integer, Integer> oidsByIndex = new HashMap<>();

  private Parameters(@Nullable List<Constant> values, List<SqlType> types) {
    this.values = values;
    this.types = new ArrayList<>(types);
  }

  static Parameters createValues(List<Constant> values) {
    return new Parameters(values, List.of());
  }

  static Parameters createPlaceholders(List<SqlType> declaredTypes) {
    return new Parameters(null, declaredTypes);
  }

  /** Returns parameter {@code number}. A placeholder is a column whose id is {@code -number}. */
  Expression getParameter(int number) {
    if (values == null) {
      while (types.size() < number) {
        types.add(SqlType.UNKNOWN);
      }
      return new Column(-number, "$" + number, types.get(number - 1));
    }
    if (number > values.size()) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
    }
    return values.get(number - 1);
  }

  /**
   * Gives each untyped placeholder in {@code expression} the type to which it is cast. Returns
   * {@code expression}.
   */
  Expression inferTypes(Expression expression) {
    if (values == null) {
      if (expression instanceof Cast(Column column, SqlType type, _)
          && column.id() < 0
          && types.get(-column.id() - 1).kind() == TypeKind.UNKNOWN) {
        types.set(-column.id() - 1, TypeCoercion.removeModifiers(type));
      }
      expression.getOperands().forEach(this::inferTypes);
    }
    return expression;
  }

  /** Describes {@code value} as oid or oid[] to the client, if it is an untyped placeholder. */
  void inferOidType(Expression value, boolean isArray) {
    if (value instanceof Column column
        && column.id() < 0
        && column.type().kind() == TypeKind.UNKNOWN) {
      oidsByIndex.put(
          -column.id() - 1, isArray ? PostgresTypes.OID_ARRAY_OID : PostgresTypes.OID_TYPE_OID);
    }
  }

  /** Returns the type OIDs that differ from those of {@link #getTypes}, by parameter index. */
  Map<Integer, Integer> getInferredOids() {
    return Map.copyOf(oidsByIndex);
  }

  /** Returns the declared and inferred types; text where nothing determines one. */
  List<SqlType> getTypes() {
    return types.stream()
        .map(type -> type.kind() == TypeKind.UNKNOWN ? SqlType.TEXT : type)
        .toList();
  }
}
