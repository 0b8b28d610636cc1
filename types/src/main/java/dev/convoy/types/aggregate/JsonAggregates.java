package dev.convoy.types.aggregate;

import dev.convoy.types.Cancellation;
import dev.convoy.types.MemoryReservation;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.ValueMemory;
import dev.convoy.types.format.JsonConverter;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.Vector;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates that build a JSON array or object. They have no session, so the binder converts
 * the arguments whose text depends on one.
 */
public final class JsonAggregates {
  /** A {@code json_agg} of rows that are already converted to json. */
  public static final String ROW_AGGREGATE = "convoy_json_row_agg";

  private static final Set<String> NAMES =
      Set.of("json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg", ROW_AGGREGATE);

  private JsonAggregates() {}

  public static boolean containsAggregate(String name) {
    return NAMES.contains(name);
  }

  static @Nullable AggregateSignature resolveCall(
      String name, List<SqlType> types, List<SqlType> orderTypes) {
    return types.size() != (buildsObject(name) ? 2 : 1)
        ? null
        : new AggregateSignature(
            name, types, orderTypes, name.startsWith("jsonb") ? SqlType.JSONB : SqlType.JSON);
  }

  private static boolean buildsObject(String name) {
    return name.endsWith("_object_agg");
  }

  static void appendResult(String name, Batch arguments, int[] rows, FlatVector output) {
    boolean isObject = buildsObject(name);
    Vector keys = arguments.getVector(0);
    Vector values = arguments.getVector(isObject ? 1 : 0);
    boolean breaksLines =
        !isObject && (name.equals(ROW_AGGREGATE) || values.getType().elementType() != null);
    StringBuilder json = new StringBuilder(isObject ? "{ " : "[");
    try (MemoryReservation reservation = ValueMemory.createReservation()) {
      long reservedLength = ValueMemory.MIN_RESERVED_BYTES / 4;
      for (int index = 0; index < rows.length; index++) {
        if (json.length() > reservedLength) {
          Cancellation.checkCancellation();
          reservedLength = json.length() * 5L / 4;
          reservation.resize(4 * reservedLength);
        }
        Object value = values.getValue(rows[index]);
        json.append(index == 0 ? "" : breaksLines && value != null ? ", \n " : ", ");
        if (isObject) {
          json.append(
                  JsonConverter.formatKey(
                      keys.getType(),
                      keys.getValue(rows[index]),
                      SqlState.INVALID_PARAMETER_VALUE,
                      EvaluationContext.DEFAULT))
              .append(" : ");
        }
        json.append(JsonConverter.formatValue(values.getType(), value, EvaluationContext.DEFAULT));
      }
      json.append(isObject ? " }" : "]");
      output.appendValue(
          rows.length == 0 ? null : JsonConverter.createValue(output.getType(), json.toString()));
    }
  }
}
