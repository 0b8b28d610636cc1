package dev.convoy.server.statement;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.PostgresTypes;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names and types of the columns of a result.
 *
 * @param declaredTypes the types that a client is told, which lack derived modifiers
 * @param elementOids see {@link BoundQuery#elementOids}; null if there are none
 */
public record ResultColumns(
    List<String> names,
    List<SqlType> types,
    List<SqlType> declaredTypes,
    @Nullable Map<Integer, Integer> elementOids) {
  public ResultColumns {
    elementOids = (elementOids == null || elementOids.isEmpty()) ? null : elementOids;
  }

  public ResultColumns(List<String> names, List<SqlType> types, List<SqlType> declaredTypes) {
    this(names, types, declaredTypes, Map.of());
  }

  public ResultColumns(List<String> names, List<SqlType> types) {
    this(names, types, types);
  }

  public static ResultColumns of(BoundQuery query) {
    return new ResultColumns(
        query.columnNames(), query.getColumnTypes(), query.declaredTypes(), query.elementOids());
  }

  public static ResultColumns ofReturning(BoundStatement.Write write) {
    return new ResultColumns(
        write.returningNames(),
        write.getReturningTypes(),
        write.getDeclaredReturningTypes(),
        write.getReturningElementOids());
  }

  public ResultColumns withElementOids(@Nullable Map<Integer, Integer> newOids) {
    return new ResultColumns(names, types, declaredTypes, newOids);
  }

  public @Nullable Integer findElementOid(int index) {
    return elementOids == null ? null : elementOids.get(index);
  }

  /** The OID of an array of a user's type follows that of the type. */
  public int getTypeOid(int index) {
    Integer elementOid = findElementOid(index);
    return elementOid == null ? PostgresTypes.getOid(declaredTypes.get(index)) : elementOid + 1;
  }

  public static ResultColumns ofText(String... names) {
    return new ResultColumns(List.of(names), Collections.nCopies(names.length, SqlType.TEXT));
  }
}
