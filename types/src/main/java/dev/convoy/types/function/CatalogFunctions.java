package dev.convoy.types.function;

import dev.convoy.types.ErrorDetail;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Functions that clients use in their catalog queries. */
final class CatalogFunctions {
  private static final Pattern NAME_PART =
      Pattern.compile(
          "\\G\\s*(?:\"((?:[^\"]|\"\")++)\"|([\\p{L}_][\\p{L}\\p{N}_$]*))\\s*(?:\\.(?=.)|$)");

  private CatalogFunctions() {}

  static void register(FunctionTable table) {
    table
        .define(
            "parse_ident",
            SqlType.createArray(SqlType.TEXT),
            List.of(SqlType.TEXT),
            CatalogFunctions::splitQualifiedName)
        .markFailing();
    // convoy_require(value, state, message) raises the SqlState of that name if only the value is
    // NULL. convoy_require(value, kind, name) raises that no object of that ObjectKind has the
    // name.
    table.defineTemplate(
        "convoy_require",
        types ->
            types.size() != 3
                ? null
                : new Overload(
                        types.getFirst(),
                        List.of(types.getFirst(), SqlType.TEXT, SqlType.TEXT),
                        call -> {
                          if (!call.hasValue(0) && call.hasValue(2)) {
                            throw createLookupError(call.getText(1), call.getText(2));
                          }
                          return call.getValue(0);
                        })
                    .acceptNulls()
                    .markFailing());
  }

  static void registerSetFunctions(FunctionTable table) {
    table.defineTemplate(
        "generate_subscripts",
        types ->
            types.size() != 2 || types.getFirst().elementType() == null
                ? null
                : new Overload(
                    SqlType.INTEGER,
                    List.of(types.getFirst(), SqlType.INTEGER),
                    call ->
                        LongStream.rangeClosed(
                                1, call.getLong(1) == 1 ? call.getElements(0).size() : 0)
                            .iterator()));
  }

  private static List<String> splitQualifiedName(Arguments call) {
    String name = call.getText(0);
    List<String> parts = new ArrayList<>();
    Matcher matcher = NAME_PART.matcher(name);
    int end = -1;
    while (matcher.find()) {
      parts.add(
          matcher.group(1) != null
              ? matcher.group(1).replace("\"\"", "\"")
              : matcher.group(2).toLowerCase(Locale.ROOT));
      call.reserveElements(parts.size());
      end = matcher.end();
    }
    if (end != name.length()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "string is not a valid identifier: \"" + name + "\"");
    }
    return parts;
  }

  /** Any role can call convoy_require, and must not put values into an operational error. */
  private static SqlState getLookupState(String name) {
    return Stream.of(
            SqlState.UNDEFINED_OBJECT,
            SqlState.UNDEFINED_TABLE,
            SqlState.FEATURE_NOT_SUPPORTED,
            SqlState.INVALID_CATALOG_NAME,
            SqlState.INVALID_SCHEMA_NAME)
        .filter(state -> state.name().equals(name))
        .findFirst()
        .orElse(SqlState.INVALID_PARAMETER_VALUE);
  }

  private static SqlException createLookupError(String stateOrKind, String messageOrName) {
    return Stream.of(ErrorDetail.ObjectKind.values())
        .filter(kind -> kind.name().equals(stateOrKind))
        .findFirst()
        .map(kind -> ErrorDetail.UndefinedName.createError(kind, messageOrName))
        .orElseGet(() -> new SqlException(getLookupState(stateOrKind), messageOrName));
  }
}
