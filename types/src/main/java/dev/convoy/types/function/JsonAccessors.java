package dev.convoy.types.function;

import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.JSON;
import static dev.convoy.types.SqlType.JSONB;
import static dev.convoy.types.SqlType.TEXT;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.convoy.types.JsonOutput;
import dev.convoy.types.Jsonb;
import dev.convoy.types.Jsonb.Kind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.JsonStep;
import dev.convoy.types.format.JsonText;
import dev.convoy.types.format.ParsedElements;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.kernel.JsonbPaths;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The functions that read parts of a document, which is a String for json and a {@link Jsonb} for
 * jsonb.
 */
final class JsonAccessors {
  static final SqlType TEXT_ARRAY = SqlType.createArray(TEXT);

  private JsonAccessors() {}

  static void register(FunctionTable table) {
    for (SqlType type : List.of(JSON, JSONB)) {
      defineExtraction(table, type, type, "->", "#>", type + "_extract_path");
      defineExtraction(table, type, TEXT, "->>", "#>>", type + "_extract_path_text");
      table
          .define(
              "convoy_json_field",
              TEXT,
              List.of(type, SqlType.BOOLEAN),
              call -> convertField(getDocument(call), call))
          .markFailing();
      table
          .define(
              "convoy_json_array_field",
              TEXT_ARRAY,
              List.of(type, SqlType.BOOLEAN),
              JsonAccessors::convertToTextArray)
          .markFailing();
      table.define(
          type + "_typeof", TEXT, List.of(type), call -> getKind(getDocument(call)).getTypeName());
      table
          .define(
              type + "_array_length",
              INTEGER,
              List.of(type),
              call -> countValues(requireKind(call, Kind.ARRAY)))
          .markFailing();
    }
    table.define(
        "jsonb_pretty", TEXT, List.of(JSONB), call -> JsonOutput.format(call.getJsonb(0), true));
    table
        .define(
            "json_strip_nulls", JSON, List.of(JSON), call -> JsonText.stripNulls(call.getText(0)))
        .markFailing();
  }

  private static void defineExtraction(
      FunctionTable table,
      SqlType type,
      SqlType resultType,
      String stepSymbol,
      String pathSymbol,
      String name) {
    table.defineOverload(
        stepSymbol,
        createExtraction(
            resultType, List.of(type, TEXT), call -> List.of(JsonStep.ofKey(call.getText(1)))));
    table.defineOverload(
        stepSymbol,
        createExtraction(
            resultType,
            List.of(type, INTEGER),
            call -> List.of(JsonStep.ofIndex(call.getLong(1)))));
    table.defineOverload(
        pathSymbol,
        createExtraction(
            resultType,
            List.of(type, TEXT_ARRAY),
            call -> JsonStep.parsePath(call.getElements(1))));
    table.defineTemplate(
        name,
        types ->
            types.size() < 2
                ? null
                : createExtraction(
                    resultType,
                    IntStream.range(0, types.size())
                        .mapToObj(index -> index == 0 ? type : TEXT)
                        .toList(),
                    call -> JsonStep.parsePath(call.copyValues().subList(1, call.getCount()))));
  }

  private static Overload createExtraction(
      SqlType resultType, List<SqlType> types, Function<Arguments, List<JsonStep>> pathReader) {
    boolean isJsonb = types.getFirst().equals(JSONB);
    return new Overload(
            resultType,
            types,
            call -> {
              Object value =
                  getDocument(call) instanceof String json ? trimJson(json) : getDocument(call);
              for (JsonStep step : pathReader.apply(call)) {
                value = value == null ? null : findChild(value, step);
              }
              return value != null && resultType.equals(TEXT) ? convertToText(value) : value;
            })
        // A json value may contain an escape that text cannot represent.
        .markFailingUnless(_ -> isJsonb)
        .withFastPath(
            constants ->
                isJsonb && IntStream.range(1, types.size()).allMatch(constants::hasValue)
                    ? JsonbPaths.createExtraction(pathReader.apply(constants))
                    : null);
  }

  /** The binder splits {@code json_each} into one function for the keys and one for the values. */
  static void registerSetFunctions(FunctionTable table) {
    for (SqlType type : List.of(JSON, JSONB)) {
      table
          .define(
              type + "_object_keys",
              TEXT,
              List.of(type),
              call ->
                  requireKind(call, Kind.OBJECT) instanceof Jsonb object
                      ? IntStream.range(0, object.getChildCount())
                          .mapToObj(object::getKey)
                          .iterator()
                      : Streams.stream(JsonText.iterateChildren(call.getText(0)))
                          .map(JsonText.Child::key)
                          .iterator())
          .markFailing();
      defineExpansion(table, type + "_array_elements", type, Kind.ARRAY);
      defineExpansion(table, "convoy_" + type + "_each", type, Kind.OBJECT);
      table
          .define(
              "convoy_" + type + "_to_record",
              type,
              List.of(type),
              call ->
                  Collections.singleton(call.hasValue(0) ? requireKind(call, Kind.OBJECT) : null)
                      .iterator())
          .acceptNulls()
          .markFailing();
      table
          .define(
              "convoy_" + type + "_to_recordset",
              type,
              List.of(type),
              call ->
                  streamValues(requireKind(call, Kind.ARRAY))
                      .map(element -> requireKind(call, element, Kind.OBJECT))
                      .iterator())
          .markFailing();
    }
  }

  private static void defineExpansion(FunctionTable table, String name, SqlType type, Kind kind) {
    table
        .define(name, type, List.of(type), call -> streamValues(requireKind(call, kind)).iterator())
        .markFailing();
    table
        .define(
            name + "_text",
            TEXT,
            List.of(type),
            call ->
                streamValues(requireKind(call, kind)).map(JsonAccessors::convertToText).iterator())
        .markFailing();
  }

  /** Removes the white space around a value. PostgreSQL keeps that before a scalar. */
  private static String trimJson(String json) {
    Kind kind = getKind(json);
    return kind == Kind.OBJECT || kind == Kind.ARRAY ? json.strip() : json.stripTrailing();
  }

  private static Object getDocument(Arguments call) {
    return requireNonNull(call.getValue(0));
  }

  private static Kind getKind(Object document) {
    return document instanceof Jsonb jsonb ? jsonb.getKind() : JsonText.getKind((String) document);
  }

  private static Object requireKind(Arguments call, Kind expected) {
    return requireKind(call, getDocument(call), expected);
  }

  private static Object requireKind(Arguments call, Object document, Kind expected) {
    if (getKind(document) != expected) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot call "
              + call.getSignature().name().replace("convoy_", "")
              + " on a non-"
              + expected.getTypeName());
    }
    return document;
  }

  private static long countValues(Object document) {
    return document instanceof Jsonb jsonb
        ? jsonb.getChildCount()
        : JsonText.countChildren((String) document);
  }

  /** Creates each element or member value only when it is read. */
  private static Stream<?> streamValues(Object document) {
    return document instanceof Jsonb jsonb
        ? IntStream.range(0, jsonb.getChildCount()).mapToObj(jsonb::getChild)
        : Streams.stream(JsonText.iterateChildren((String) document)).map(JsonText.Child::json);
  }

  private static @Nullable Object findChild(Object document, JsonStep step) {
    if (document instanceof Jsonb jsonb) {
      long range =
          step.findRange(
              jsonb.getBuffer(), jsonb.getOffset(), jsonb.getOffset() + jsonb.getByteCount());
      return range < 0 ? null : jsonb.sliceRange(range);
    }
    return step.findChild((String) document);
  }

  private static @Nullable String convertToText(Object document) {
    return switch (getKind(document)) {
      case NULL -> null;
      case STRING ->
          (document instanceof Jsonb jsonb ? jsonb : JsonText.parse((String) document)).getText();
      case NUMBER, BOOLEAN, ARRAY, OBJECT -> document.toString();
    };
  }

  /**
   * Returns the input text for a column of {@code json_to_record}. The second argument says that
   * the column holds JSON.
   */
  private static @Nullable String convertField(Object value, Arguments call) {
    return Boolean.TRUE.equals(call.getValue(1)) && getKind(value) == Kind.STRING
        ? value.toString()
        : convertToText(value);
  }

  /** Converts a field for an array column of {@code json_to_record}. */
  private static @Nullable Object convertToTextArray(Arguments call) {
    Object document = getDocument(call);
    if (getKind(document) == Kind.ARRAY) {
      // As in PostgreSQL, the first element decides the number of dimensions.
      if (streamValues(document).limit(1).noneMatch(element -> getKind(element) == Kind.ARRAY)) {
        return ParsedElements.collectElements(
            streamValues(document).map(element -> convertField(element, call)));
      }
      if (streamValues(document)
          .allMatch(element -> getKind(element) == Kind.ARRAY && countValues(element) == 0)) {
        return List.of();
      }
      throw SqlException.createUnsupported("a multidimensional array");
    }
    if (getKind(document) == Kind.OBJECT) {
      throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "expected JSON array");
    }
    String text = convertToText(document);
    return text == null ? null : TextFormat.parse(TEXT_ARRAY, text, call.getContext());
  }
}
