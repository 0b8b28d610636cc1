package dev.convoy.server.session;

import dev.convoy.parser.ParsedStatement;
import dev.convoy.server.statement.ResultColumns;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.function.TypeCoercion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed statement, which is bound anew at each execution. */
public final class PreparedQuery {
  /** Drivers prepare a statement again when they get this error. */
  public static final String RESULT_TYPE_CHANGED = "cached plan must not change result type";

  private final @Nullable ParsedStatement parsed;
  private List<SqlType> parameterTypes;
  private @Nullable List<SqlType> describedTypes;

  /**
   * {@code parsed} is null for an empty query. A parameter type is UNKNOWN or missing if it is to
   * be inferred.
   */
  public PreparedQuery(@Nullable ParsedStatement parsed, List<SqlType> parameterTypes) {
    this.parsed = parsed;
    this.parameterTypes = parameterTypes;
  }

  public @Nullable ParsedStatement getParsed() {
    return parsed;
  }

  public List<SqlType> getParameterTypes() {
    return parameterTypes;
  }

  public SqlType getParameterType(int index) {
    return index < parameterTypes.size() ? parameterTypes.get(index) : SqlType.UNKNOWN;
  }

  void setParameterTypes(List<SqlType> inferredTypes) {
    parameterTypes = inferredTypes;
  }

  /** Raises 0A000 if the client may have been told other result types before. */
  void checkResultTypes(ResultColumns columns) {
    List<SqlType> types = columns.types().stream().map(TypeCoercion::removeModifiers).toList();
    if (describedTypes != null && !describedTypes.equals(types)) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, RESULT_TYPE_CHANGED);
    }
    describedTypes = types;
  }
}
