package dev.convoy.types.function;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.time.TimeField;
import java.util.function.Predicate;

/** Reads the field or unit, such as 'month', that the first argument of a call names. */
final class FieldArguments {
  private FieldArguments() {}

  static boolean hasField(Arguments call, Predicate<TimeField> predicate) {
    TimeField field = call.hasValue(0) ? TimeField.findField(call.getText(0)) : null;
    return field != null && predicate.test(field);
  }

  static TimeField getField(Arguments call) {
    TimeField field = TimeField.findField(call.getText(0));
    if (field == null) {
      throw createUnrecognizedUnit(call);
    }
    return field;
  }

  static TimeField getUnit(Arguments call) {
    TimeField field = getField(call);
    if (!field.isUnit()) {
      throw createUnrecognizedUnit(call);
    }
    return field;
  }

  static SqlException createUnsupportedUnit(Arguments call) {
    return SqlException.createUnsupported(
        "unit \"" + call.getText(0) + "\" for type " + call.getType(1));
  }

  private static SqlException createUnrecognizedUnit(Arguments call) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "unit \"" + call.getText(0) + "\" not recognized for type " + call.getType(1));
  }
}
