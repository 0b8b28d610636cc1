package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BOOLEAN;
import static dev.convoy.types.SqlType.JSON;
import static dev.convoy.types.SqlType.JSONB;
import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.function.JsonAccessors.TEXT_ARRAY;

import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.JsonConverter;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The functions that build JSON from SQL values. Each writes text, which its jsonb variant parses.
 */
final class JsonBuilders {
  private JsonBuilders() {}

  static void register(FunctionTable table) {
    for (SqlType type : List.of(JSON, JSONB)) {
      table.defineTemplate("to_" + type, types -> createConversion(type, types));
      defineVariadic(
          table,
          type + "_build_array",
          type,
          call ->
              IntStream.range(0, call.getCount())
                  .mapToObj(index -> formatArgument(call, index))
                  .collect(Collectors.joining(", ", "[", "]")));
      defineVariadic(
          table, type + "_build_object", type, call -> formatObject(call, 0, " : ", ", "));
      table
          .define(
              type + "_object",
              type,
              List.of(TEXT_ARRAY, TEXT_ARRAY),
              call -> JsonConverter.createValue(type, formatTextObject(call)))
          .requireOnly(1)
          .markFailing();
    }
    // The arguments are the flag for line breaks, and the name and the value of each field.
    defineVariadic(
        table,
        "convoy_row_to_json",
        JSON,
        call -> formatObject(call, 1, ":", getSeparator(call, 0)));
    table.defineTemplate(
        "array_to_json",
        types ->
            types.isEmpty() || types.getFirst().elementType() == null
                ? null
                : new Overload(
                        JSON,
                        List.of(types.getFirst(), BOOLEAN),
                        call ->
                            JsonConverter.formatArray(
                                call.getType(0).getScalarType(),
                                call.getElements(0),
                                getSeparator(call, 1),
                                call.getContext()))
                    .requireOnly(1));
  }

  private static @Nullable Overload createConversion(SqlType resultType, List<SqlType> types) {
    if (types.equals(List.of(SqlType.UNKNOWN))) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "could not determine polymorphic type because input has type unknown");
    }
    return types.size() != 1
        ? null
        : new Overload(
                resultType,
                types,
                call -> JsonConverter.createValue(resultType, formatArgument(call, 0)))
            .markFailingUnless(
                _ -> resultType.equals(JSON) || !types.getFirst().getScalarType().equals(JSON));
  }

  private static void defineVariadic(
      FunctionTable table, String name, SqlType resultType, Function<Arguments, String> formatter) {
    table.defineTemplate(
        name,
        types ->
            new Overload(
                    resultType,
                    StringFunctions.typeUnknownsAsText(types),
                    call -> JsonConverter.createValue(resultType, formatter.apply(call)))
                .acceptNulls()
                .markFailing());
  }

  private static String getSeparator(Arguments call, int flagIndex) {
    return call.hasValue(flagIndex) && Boolean.TRUE.equals(call.getValue(flagIndex)) ? ",\n " : ",";
  }

  private static String formatArgument(Arguments call, int index) {
    return JsonConverter.formatValue(call.getType(index), call.getValue(index), call.getContext());
  }

  private static String formatObject(
      Arguments call, int firstIndex, String colon, String separator) {
    if ((call.getCount() - firstIndex) % 2 != 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "argument list must have even number of elements");
    }
    StringJoiner members = new StringJoiner(separator, "{", "}");
    for (int index = firstIndex; index < call.getCount(); index += 2) {
      members.add(
          JsonConverter.formatKey(
                  call.getType(index),
                  call.getValue(index),
                  SqlState.INVALID_PARAMETER_VALUE,
                  call.getContext())
              + colon
              + formatArgument(call, index + 1));
    }
    return members.toString();
  }

  private static String formatTextObject(Arguments call) {
    boolean isInterleaved = call.getCount() == 1;
    List<?> keys = call.getElements(0);
    List<?> values = call.getElements(call.getCount() - 1);
    if (isInterleaved ? keys.size() % 2 != 0 : keys.size() != values.size()) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          isInterleaved
              ? "array must have even number of elements"
              : "mismatched array dimensions");
    }
    StringBuilder members = new StringBuilder("{");
    for (int index = 0; index < keys.size(); index += isInterleaved ? 2 : 1) {
      members
          .append(index == 0 ? "" : ", ")
          .append(
              JsonConverter.formatKey(
                  TEXT, keys.get(index), SqlState.NULL_VALUE_NOT_ALLOWED, call.getContext()))
          .append(" : ")
          .append(
              JsonConverter.formatValue(
                  TEXT, values.get(isInterleaved ? index + 1 : index), call.getContext()));
    }
    return members.append('}').toString();
  }
}
