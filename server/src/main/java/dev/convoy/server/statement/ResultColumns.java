package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.types.SqlType;
import java.util.Collections;
import java.util.List;

/** The names and types of the columns of a result. */
public record ResultColumns(List<String> names, List<SqlType> types) {
  public static ResultColumns of(BoundQuery query) {
    return new ResultColumns(query.columnNames(), query.getColumnTypes());
  }

  public static ResultColumns ofText(String... names) {
    return new ResultColumns(List.of(names), Collections.nCopies(names.length, SqlType.TEXT));
  }
}
