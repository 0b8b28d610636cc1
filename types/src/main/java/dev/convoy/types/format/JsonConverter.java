package dev.convoy.types.format;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import dev.convoy.types.JsonOutput;
import dev.convoy.types.Jsonb;
import dev.convoy.types.Jsonb.Kind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts SQL values to JSON, as {@code to_json} does. */
public final class JsonConverter {
  private static final Pattern HOUR_OFFSET = Pattern.compile("([+-]\\d\\d)( BC)?$");

  private JsonConverter() {}

  /** Returns the JSON text of a boxed {@code value}. */
  public static String formatValue(
      SqlType type, @Nullable Object value, EvaluationContext context) {
    if (value == null) {
      return "null";
    }
    if (type.elementType() != null) {
      return formatArray(type.getScalarType(), (List<?>) value, ",", context);
    }
    if (value instanceof Boolean || value instanceof Jsonb || type.isInteger()) {
      return value.toString();
    }
    String text = TextFormat.format(type, value, context);
    return switch (type.kind()) {
      case JSON, NUMERIC -> text;
      case REAL, DOUBLE -> Double.isFinite((Double) value) ? text : JsonOutput.quoteString(text);
      case TIMESTAMP, TIMESTAMPTZ ->
          JsonOutput.quoteString(
              HOUR_OFFSET
                  .matcher(text.replace(' ', 'T').replace("TBC", " BC"))
                  .replaceFirst("$1:00$2"));
      default -> JsonOutput.quoteString(text);
    };
  }

  public static String formatArray(
      SqlType elementType, List<?> elements, String separator, EvaluationContext context) {
    Iterable<String> texts =
        Iterables.transform(elements, element -> formatValue(elementType, element, context));
    return Joiner.on(separator).appendTo(new StringBuilder("["), texts).append(']').toString();
  }

  /** Returns {@code key} as a JSON string. Raises {@code nullState} for NULL. */
  public static String formatKey(
      SqlType type, @Nullable Object key, SqlState nullState, EvaluationContext context) {
    if (key == null) {
      throw new SqlException(nullState, "null value not allowed for object key");
    }
    if (type.elementType() != null
        || type.kind() == TypeKind.JSON
        || type.kind() == TypeKind.JSONB) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "key value must be scalar, not array, composite, or json");
    }
    String json = formatValue(type, key, context);
    return JsonText.getKind(json) == Kind.STRING ? json : JsonOutput.quoteString(json);
  }

  /** Returns the boxed json or jsonb value of the valid text {@code json}. */
  public static Object createValue(SqlType type, String json) {
    return type.kind() == TypeKind.JSONB ? JsonText.parse(json) : json;
  }
}
