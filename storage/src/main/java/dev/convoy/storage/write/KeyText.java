package dev.convoy.storage.write;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.PaddedText;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.BytesVector;
import dev.convoy.types.vector.Vector;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Formats a key for an error. A replica does this while it applies a log entry, so it takes bounded
 * memory and fails for no value.
 */
final class KeyText {
  private static final int MAX_VALUE_BYTES = 8 << 10;
  private static final String OMITTED_VALUE = "...";

  private KeyText() {}

  /** Returns the text of a non-NULL value, or an ellipsis for a wide one. */
  static String formatValue(SqlType type, Vector keys, int row) {
    if (keys instanceof BytesVector bytes
        && bytes.getOffsets()[row + 1] - bytes.getOffsets()[row] > MAX_VALUE_BYTES) {
      return OMITTED_VALUE;
    }
    Object value = requireNonNull(keys.getValue(row));
    if (estimateBytes(type.getScalarType(), value) > MAX_VALUE_BYTES) {
      return OMITTED_VALUE;
    }
    try {
      return TextFormat.format(type, value, EvaluationContext.DEFAULT);
    } catch (SqlException unknownEnumLabel) {
      return OMITTED_VALUE;
    }
  }

  /** Includes the padding and the zeros that only the text of {@code value} has. */
  private static long estimateBytes(SqlType scalarType, @Nullable Object value) {
    return switch (value) {
      case List<?> elements ->
          elements.stream().mapToLong(element -> estimateBytes(scalarType, element)).sum();
      case String text ->
          Math.max(text.length(), scalarType.kind() == TypeKind.CHAR ? scalarType.precision() : 1);
      case PaddedText padded -> 1L + padded.text().length() + padded.spaceCount();
      case BigDecimal decimal ->
          BoxedValues.estimateFlatBytes(decimal) + Math.abs((long) decimal.scale());
      case null, default -> BoxedValues.estimateFlatBytes(value);
    };
  }
}
