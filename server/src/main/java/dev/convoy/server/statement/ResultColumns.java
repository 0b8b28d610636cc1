package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.types.SqlType;
import java.util.Collections;
import java.util.List;

/**
 * The names and types of the columns of a result.
 *
 * @param declaredTypes the types that a client is told, which lack derived modifiers
 */
public record ResultColumns(List<String> names, List<SqlType> types, List<SqlType> declaredTypes) {
  public ResultColumns(List<String> names, List<SqlType> types) {
    this(names, types, types);
  }

  public static ResultColumns of(BoundQuery query) {
    return new ResultColumns(query.columnNames(), query.getColumnTypes(), query.declaredTypes());
  }

  public static ResultColumns ofReturning(BoundStatement.Write write) {
    return new ResultColumns(
        write.returningNames(), write.getReturningTypes(), write.getDeclaredReturningTypes());
  }

  public static ResultColumns ofText(String... names) {
    return new ResultColumns(List.of(names), Collections.nCopies(names.length, SqlType.TEXT));
  }
}
