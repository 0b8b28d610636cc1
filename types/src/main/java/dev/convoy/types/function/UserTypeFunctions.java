package dev.convoy.types.function;

import dev.convoy.types.EnumType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The functions of enums, and the one that enforces the constraints of a domain. */
public final class UserTypeFunctions {
  /**
   * Takes a value, whether it violates a constraint, whether that is NOT NULL, and the message.
   * Returns the value.
   */
  public static final String DOMAIN_CHECK_NAME = "convoy_check_domain";

  private UserTypeFunctions() {}

  static void register(FunctionTable table) {
    table.defineTemplate("enum_first", types -> createBound(types, List::getFirst));
    table.defineTemplate("enum_last", types -> createBound(types, List::getLast));
    table.defineTemplate("enum_range", UserTypeFunctions::createRange);
    table.defineTemplate(
        DOMAIN_CHECK_NAME,
        types ->
            types.size() != 4
                ? null
                : new Overload(
                        types.getFirst(),
                        List.of(types.getFirst(), SqlType.BOOLEAN, SqlType.BOOLEAN, SqlType.TEXT),
                        UserTypeFunctions::checkDomain)
                    .acceptNulls()
                    .markFailing());
  }

  private static @Nullable Object checkDomain(Arguments call) {
    if (Boolean.TRUE.equals(call.getValue(1))) {
      throw new SqlException(
          Boolean.TRUE.equals(call.getValue(2))
              ? SqlState.NOT_NULL_VIOLATION
              : SqlState.CHECK_VIOLATION,
          String.valueOf(call.getValue(3)));
    }
    return call.getValue(0);
  }

  private static @Nullable Overload createBound(
      List<SqlType> types, Function<List<Long>, Long> selector) {
    EnumType enumType = types.size() == 1 ? types.getFirst().enumType() : null;
    return enumType == null
        ? null
        : new Overload(
                types.getFirst(),
                types,
                _ -> {
                  if (enumType.labels().isEmpty()) {
                    throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "enum " + enumType + " contains no values");
                  }
                  return selector.apply(enumType.sortKeys());
                })
            .acceptNulls()
            .markFailing();
  }

  private static @Nullable Overload createRange(List<SqlType> types) {
    SqlType type =
        types.stream().filter(candidate -> candidate.enumType() != null).findFirst().orElse(null);
    if (type == null || types.size() > 2) {
      return null;
    }
    return new Overload(
            SqlType.createArray(type),
            Collections.nCopies(types.size(), type),
            call -> {
              long lower =
                  types.size() == 2 && call.getValue(0) instanceof Long key ? key : Long.MIN_VALUE;
              long upper =
                  types.size() == 2 && call.getValue(1) instanceof Long key ? key : Long.MAX_VALUE;
              return type.getEnumType().sortKeys().stream()
                  .filter(key -> key >= lower && key <= upper)
                  .toList();
            })
        .acceptNulls();
  }
}
