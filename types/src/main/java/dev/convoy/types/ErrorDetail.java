package dev.convoy.types;

import java.io.Serializable;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What code and clients need to know about a {@link SqlException} without reading its message. */
@Tag("ErrorDetail")
public sealed interface ErrorDetail extends Serializable {
  /** The kinds of object that a name can fail to denote. */
  @Tag("ErrorObjectKind")
  enum ObjectKind {
    COLLATION(SqlState.UNDEFINED_OBJECT),
    COLUMN(SqlState.UNDEFINED_COLUMN),
    FUNCTION(SqlState.UNDEFINED_FUNCTION),
    OPERATOR(SqlState.UNDEFINED_FUNCTION),
    PARAMETER(SqlState.UNDEFINED_OBJECT),
    RELATION(SqlState.UNDEFINED_TABLE),
    ROLE(SqlState.UNDEFINED_OBJECT),
    SCHEMA(SqlState.INVALID_SCHEMA_NAME),
    TYPE(SqlState.UNDEFINED_OBJECT);

    private final SqlState undefinedState;

    ObjectKind(SqlState undefinedState) {
      this.undefinedState = undefinedState;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * {@code name} has the qualifiers that the statement gave it. {@code argumentTypes} is null
   * except in a call.
   */
  @Tag("UndefinedName")
  record UndefinedName(ObjectKind kind, String name, @Nullable List<String> argumentTypes)
      implements ErrorDetail {
    public static SqlException createError(ObjectKind kind, String name) {
      return new UndefinedName(kind, name, null)
          .createError(
              kind == ObjectKind.PARAMETER
                  ? "unrecognized configuration parameter \"" + name + "\""
                  : kind + " \"" + name + "\" does not exist");
    }

    public static SqlException createCallError(String functionName, List<String> argumentTypes) {
      UndefinedName function = new UndefinedName(ObjectKind.FUNCTION, functionName, argumentTypes);
      return function.createError(
          "function " + functionName + function.formatArguments() + " does not exist");
    }

    public SqlException createError(String message) {
      return SqlException.createDetailed(kind.undefinedState, message, this);
    }

    public String formatArguments() {
      return argumentTypes == null ? "" : "(" + String.join(", ", argumentTypes) + ")";
    }
  }

  /**
   * {@code description} is a sentence with the offending values, or null if the role may not see
   * them.
   */
  @Tag("ViolatedConstraint")
  record ViolatedConstraint(
      String schema, String tableName, String constraintName, @Nullable String description)
      implements ErrorDetail {}

  /** A NULL for a column that is NOT NULL. */
  @Tag("ViolatedNotNull")
  record ViolatedNotNull(String schema, String tableName, String columnName)
      implements ErrorDetail {}

  /** A prepared statement now has other result columns. Drivers then prepare it again. */
  @Tag("ChangedResultType")
  record ChangedResultType() implements ErrorDetail {}
}
