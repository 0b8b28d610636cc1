package dev.convoy.types.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.convoy.types.Interval;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.numeric.NumberRanges;
import dev.convoy.types.numeric.ScaledLongs;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * The text form of values. Parsers and writers of the common types do not allocate. An OID alias is
 * a number here: {@link ObjectNames} converts its names.
 */
public final class TextFormat {
  private static final Pattern UUID_TEXT = Pattern.compile("(\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");

  /** Parses the common spelling of a stored long, else returns {@link NumberText#NOT_PARSED}. */
  private interface LongParser {
    long tryParse(byte[] bytes, int offset, int length);
  }

  private TextFormat() {}

  /** Returns the boxed value of {@code text}, within the modifiers of {@code type}. */
  public static Object parse(SqlType type, String text, EvaluationContext context) {
    return switch (type.kind()) {
      case BOOLEAN -> parseBoolean(text);
      case SMALLINT, INTEGER, BIGINT -> NumberText.parseInteger(type, text);
      case NUMERIC -> NumberText.parseDecimal(type, text);
      case REAL, DOUBLE -> NumberText.parseFloat(type, text);
      case OID, REGCLASS, REGTYPE, REGNAMESPACE, REGROLE, REGPROC, REGPROCEDURE -> parseOid(text);
      case TEXT, VARCHAR, CHAR, NAME, BYTE_CHAR, UNKNOWN -> Strings.constrain(text, type, false);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parse(type, text, context);
      case INTERVAL -> IntervalParser.parse(text);
      case UUID -> parseUuid(text);
      case JSON -> JsonText.validate(text);
      case JSONB -> JsonText.parse(text);
      case TIME -> DateTimeParser.parseTimeOfDay(text, context);
      case BYTEA -> ByteaText.parse(text);
      case ENUM -> type.getEnumType().getSortKey(text);
      case RECORD -> throw RecordFormat.createInputError();
      case VECTOR -> ArrayText.parseVector(type.getScalarType(), text, context);
      case ARRAY, ZERO_BASED_ARRAY, MIXED_BASE_ARRAY ->
          ArrayText.parse(requireNonNull(type.elementType()), text, context);
    };
  }

  /** Returns the text of a non-NULL boxed value. */
  public static String format(SqlType type, Object value, EvaluationContext context) {
    if (value instanceof String text) {
      return Strings.pad(text, type);
    }
    ByteWriter output = new ByteWriter(48);
    createWriter(type, context).writeValue(FlatVector.of(type, List.of(value)), 0, output);
    return new String(output.getBuffer(), 0, output.getSize(), UTF_8);
  }

  public static ValueParser createParser(SqlType type, EvaluationContext context) {
    ValueParser general =
        (bytes, offset, length, target) ->
            target.appendValue(parse(type, Strings.decode(bytes, offset, length), context));
    return switch (type.kind()) {
      case TEXT, VARCHAR, CHAR, UNKNOWN -> Strings.createParser(type);
      case SMALLINT, INTEGER, BIGINT ->
          createScaledParser(0, NumberRanges.getMaximum(type), general);
      case NUMERIC ->
          type.getPhysicalType() == PhysicalType.LONG
              ? createScaledParser(
                  type.scale(), ScaledLongs.getPowerOfTen(type.precision()) - 1, general)
              : createNumericParser(type, general);
      case DOUBLE -> createDoubleParser(general);
      case DATE ->
          createLongParser(
              (bytes, offset, length) ->
                  length == DateTimeParser.ISO_DATE_LENGTH
                      ? DateTimeParser.tryParseIsoDate(bytes, offset)
                      : NumberText.NOT_PARSED,
              general);
      case TIMESTAMP, TIMESTAMPTZ -> {
        ZoneId zone = type.kind() == TypeKind.TIMESTAMPTZ ? context.getZone() : null;
        yield createLongParser(
            (bytes, offset, length) ->
                DateTimeParser.tryParseIsoTimestamp(bytes, offset, length, zone),
            general);
      }
      case BOOLEAN ->
          createLongParser(
              (bytes, offset, length) ->
                  length == 1 && (bytes[offset] == 't' || bytes[offset] == 'f')
                      ? (bytes[offset] == 't' ? 1 : 0)
                      : NumberText.NOT_PARSED,
              general);
      case REAL, INTERVAL, UUID, NAME, JSON, JSONB, TIME, BYTEA, ENUM, BYTE_CHAR, RECORD -> general;
      case ARRAY, VECTOR, ZERO_BASED_ARRAY, MIXED_BASE_ARRAY -> general;
      case OID, REGCLASS, REGTYPE, REGNAMESPACE, REGROLE, REGPROC, REGPROCEDURE -> general;
    };
  }

  public static ValueWriter createWriter(SqlType type, EvaluationContext context) {
    return switch (type.kind()) {
      case BOOLEAN ->
          (vector, row, output) -> output.writeByte(getLong(vector, row) != 0 ? 't' : 'f');
      case SMALLINT, INTEGER, BIGINT, NUMERIC ->
          type.getPhysicalType() == PhysicalType.LONG
              ? (vector, row, output) ->
                  NumberText.writeScaled(getLong(vector, row), type.scale(), output)
              : TextFormat::writeNumeric;
      case REAL, DOUBLE ->
          (vector, row, output) ->
              Strings.write(
                  NumberText.formatFloat(type, ((DoubleVector) vector).getValues()[row]), output);
      case OID, REGCLASS, REGTYPE, REGNAMESPACE, REGROLE, REGPROC, REGPROCEDURE ->
          createWriter(SqlType.BIGINT, context);
      case TEXT, VARCHAR, CHAR, NAME, BYTE_CHAR, JSON, UNKNOWN -> Strings.createWriter(type);
      case TIME ->
          (vector, row, output) ->
              IntervalText.write(new Interval(0, 0, getLong(vector, row)), output);
      case DATE -> (vector, row, output) -> DateTimeWriter.writeDate(getLong(vector, row), output);
      case TIMESTAMP, TIMESTAMPTZ -> {
        ZoneId zone = type.kind() == TypeKind.TIMESTAMPTZ ? context.getZone() : null;
        yield (vector, row, output) ->
            DateTimeWriter.writeTimestamp(getLong(vector, row), zone, output);
      }
      case INTERVAL ->
          (vector, row, output) -> IntervalText.write((Interval) getObject(vector, row), output);
      case ENUM ->
          (vector, row, output) ->
              Strings.write(type.getEnumType().getLabel(getLong(vector, row)), output);
      case UUID, JSONB, BYTEA ->
          (vector, row, output) -> Strings.write(getObject(vector, row).toString(), output);
      case RECORD ->
          (vector, row, output) ->
              Strings.write(RecordFormat.formatText((List<?>) getObject(vector, row)), output);
      case ARRAY, VECTOR, ZERO_BASED_ARRAY, MIXED_BASE_ARRAY ->
          (vector, row, output) ->
              Strings.write(
                  ArrayText.format(type, (List<?>) getObject(vector, row), context), output);
    };
  }

  static SqlException createSyntaxError(SqlType type, String text) {
    SqlState state =
        switch (type.kind()) {
          case DATE, TIMESTAMP, TIME, TIMESTAMPTZ, INTERVAL -> SqlState.INVALID_DATETIME_FORMAT;
          default -> SqlState.INVALID_TEXT_REPRESENTATION;
        };
    if (state == SqlState.INVALID_DATETIME_FORMAT
        && UnsupportedTimeFormats.containsText(type, text)) {
      return SqlException.createUnsupported("the format of the " + type + " \"" + text + "\"");
    }
    return new SqlException(state, "invalid input syntax for type " + type + ": \"" + text + "\"");
  }

  private static ValueParser createLongParser(LongParser fast, ValueParser general) {
    return (bytes, offset, length, target) -> {
      long value = fast.tryParse(bytes, offset, length);
      if (value != NumberText.NOT_PARSED) {
        ((LongVector) target).appendLong(value);
      } else {
        general.parseValue(bytes, offset, length, target);
      }
    };
  }

  private static ValueParser createScaledParser(int scale, long maximum, ValueParser general) {
    return (bytes, offset, length, target) -> {
      long value = NumberText.tryParseScaled(bytes, offset, length, scale);
      if (value >= -maximum && value <= maximum) {
        ((LongVector) target).appendLong(value);
      } else {
        general.parseValue(bytes, offset, length, target);
      }
    };
  }

  private static ValueParser createNumericParser(SqlType type, ValueParser general) {
    return (bytes, offset, length, target) -> {
      int scale =
          type.precision() < 0
              ? NumberText.countFractionDigits(bytes, offset, length)
              : type.scale();
      long value = NumberText.tryParseScaled(bytes, offset, length, scale);
      if (value != NumberText.NOT_PARSED) {
        NumericVector numerics = (NumericVector) target;
        int row = numerics.extend(1);
        numerics.getUnscaled()[row] = value;
        numerics.getScales()[row] = (byte) scale;
      } else {
        general.parseValue(bytes, offset, length, target);
      }
    };
  }

  private static ValueParser createDoubleParser(ValueParser general) {
    return (bytes, offset, length, target) -> {
      int scale = NumberText.countFractionDigits(bytes, offset, length);
      long value = NumberText.tryParseScaled(bytes, offset, length, scale);
      if (value != NumberText.NOT_PARSED) {
        ((DoubleVector) target)
            .appendDouble(
                Math.copySign(ScaledLongs.toDouble(value, scale), bytes[offset] == '-' ? -1 : 1));
      } else {
        general.parseValue(bytes, offset, length, target);
      }
    };
  }

  private static void writeNumeric(FlatVector vector, int row, ByteWriter output) {
    NumericVector numerics = (NumericVector) vector;
    if (numerics.getScales()[row] == NumericVector.WIDE) {
      Strings.write(numerics.getDecimal(row).toPlainString(), output);
    } else {
      NumberText.writeScaled(numerics.getUnscaled()[row], numerics.getScales()[row], output);
    }
  }

  private static boolean parseBoolean(String text) {
    String word = text.strip().toLowerCase(Locale.ROOT);
    if (!word.isEmpty()) {
      if ("true".startsWith(word)
          || "yes".startsWith(word)
          || word.equals("on")
          || word.equals("1")) {
        return true;
      }
      if ("false".startsWith(word)
          || "no".startsWith(word)
          || word.equals("of")
          || word.equals("off")
          || word.equals("0")) {
        return false;
      }
    }
    throw createSyntaxError(SqlType.BOOLEAN, text);
  }

  /** As in PostgreSQL, a negative number stands for the OID with the same 32 bits. */
  static long parseOid(String text) {
    long value = NumberText.parseInteger(SqlType.OID, text);
    long oid = Integer.toUnsignedLong((int) value);
    if (value != oid && value != (int) value) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value \"" + text + "\" is out of range for type oid");
    }
    return oid;
  }

  private static UUID parseUuid(String text) {
    String body =
        text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
    if (!UUID_TEXT.matcher(body).matches()) {
      throw createSyntaxError(SqlType.UUID, text);
    }
    String digits = body.replace("-", "");
    return new UUID(
        HexFormat.fromHexDigitsToLong(digits, 0, 16),
        HexFormat.fromHexDigitsToLong(digits, 16, 32));
  }

  static long getLong(FlatVector vector, int row) {
    return ((LongVector) vector).getValues()[row];
  }

  static Object getObject(FlatVector vector, int row) {
    return requireNonNull(vector.getValue(row));
  }
}
