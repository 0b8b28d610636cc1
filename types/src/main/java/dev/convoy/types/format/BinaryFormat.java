package dev.convoy.types.format;

import dev.convoy.types.ByteString;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.time.Timestamps;
import dev.convoy.types.vector.DoubleVector;
import dev.convoy.types.vector.FlatVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The binary form of values: big-endian, with dates and timestamps counted from 2000-01-01. */
public final class BinaryFormat {
  private static final long EPOCH_DATE = 10_957;
  private static final long EPOCH_TIMESTAMP = EPOCH_DATE * Timestamps.MICROSECONDS_PER_DAY;
  private static final int NUMERIC_NEGATIVE = 0x4000;

  /** The signs of NaN, infinity and negative infinity. */
  private static final Set<Integer> NUMERIC_SPECIAL_SIGNS = Set.of(0xC000, 0xD000, 0xF000);

  private static final int MAX_NUMERIC_SCALE = 0x3FFF;
  private static final int MAX_DIMENSION_COUNT = 6;
  private static final int JSONB_VERSION = 1;
  private static final int GROUP_DIGITS = 4;
  private static final int GROUP_BASE = 10_000;

  private BinaryFormat() {}

  /** Returns the boxed value of {@code bytes}. Raises 22P03. */
  public static Object parse(SqlType type, byte[] bytes) {
    return parse(type, bytes, ObjectNames.NONE);
  }

  private static Object parse(SqlType type, byte[] bytes, ObjectNames names) {
    Object value = parseUntruncated(type, bytes);
    return type.getScalarType().kind() == TypeKind.NAME ? names.truncateNames(value) : value;
  }

  /** As {@link #parse(SqlType, byte[])}, but a {@code name} may exceed 63 bytes. */
  public static Object parseUntruncated(SqlType type, byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    try {
      Object value = readValue(type, input);
      if (!input.hasRemaining()) {
        return value;
      }
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION, "insufficient binary data for type " + type, e);
    }
    throw new SqlException(
        SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type " + type);
  }

  public static ValueParser createParser(SqlType type, ObjectNames names) {
    return (bytes, offset, length, target) ->
        target.appendValue(parse(type, Arrays.copyOfRange(bytes, offset, offset + length), names));
  }

  public static ValueWriter createWriter(SqlType type) {
    return switch (type.kind()) {
      case BOOLEAN ->
          (vector, row, output) -> output.writeByte((int) TextFormat.getLong(vector, row));
      case SMALLINT ->
          (vector, row, output) -> writeShort((int) TextFormat.getLong(vector, row), output);
      case INTEGER, OID, REGCLASS, REGTYPE, REGNAMESPACE, REGROLE, REGPROC, REGPROCEDURE ->
          (vector, row, output) -> writeInt((int) TextFormat.getLong(vector, row), output);
      case ENUM -> TextFormat.createWriter(type, EvaluationContext.DEFAULT);
      case BIGINT, TIME ->
          (vector, row, output) -> writeLong(TextFormat.getLong(vector, row), output);
      case NUMERIC ->
          (vector, row, output) ->
              writeDecimal((BigDecimal) TextFormat.getObject(vector, row), output);
      case REAL ->
          (vector, row, output) ->
              writeInt(
                  Float.floatToIntBits((float) ((DoubleVector) vector).getValues()[row]), output);
      case DOUBLE ->
          (vector, row, output) ->
              writeLong(Double.doubleToLongBits(((DoubleVector) vector).getValues()[row]), output);
      case TEXT, VARCHAR, CHAR, NAME, JSON, BYTEA, UNKNOWN -> Strings.createWriter(type);
      case JSONB ->
          (vector, row, output) -> {
            output.writeByte(JSONB_VERSION);
            Strings.write(TextFormat.getObject(vector, row).toString(), output);
          };
      case DATE ->
          (vector, row, output) ->
              writeInt(
                  (int)
                      encodeTime(
                          TextFormat.getLong(vector, row), EPOCH_DATE, Timestamps.INFINITE_DATE),
                  output);
      case TIMESTAMP, TIMESTAMPTZ ->
          (vector, row, output) ->
              writeLong(
                  encodeTime(
                      TextFormat.getLong(vector, row),
                      EPOCH_TIMESTAMP,
                      Timestamps.INFINITE_TIMESTAMP),
                  output);
      case INTERVAL ->
          (vector, row, output) -> {
            Interval value = (Interval) TextFormat.getObject(vector, row);
            writeLong(value.microseconds(), output);
            writeInt(value.days(), output);
            writeInt(value.months(), output);
          };
      case UUID ->
          (vector, row, output) -> {
            UUID value = (UUID) TextFormat.getObject(vector, row);
            writeLong(value.getMostSignificantBits(), output);
            writeLong(value.getLeastSignificantBits(), output);
          };
      case BYTE_CHAR ->
          (vector, row, output) ->
              output.writeByte(
                  ((String) TextFormat.getObject(vector, row)).chars().findFirst().orElse(0));
      case RECORD ->
          (vector, row, output) -> writeRecord((List<?>) TextFormat.getObject(vector, row), output);
      case ARRAY, VECTOR, ZERO_BASED_ARRAY, MIXED_BASE_ARRAY ->
          (vector, row, output) ->
              writeArray(
                  type,
                  PostgresTypes.getOid(type.getScalarType()),
                  (List<?>) TextFormat.getObject(vector, row),
                  output);
    };
  }

  private static Object readValue(SqlType type, ByteBuffer input) {
    return switch (type.kind()) {
      case BOOLEAN -> input.get() != 0;
      case SMALLINT -> (long) input.getShort();
      case INTEGER -> (long) input.getInt();
      case BIGINT -> input.getLong();
      case NUMERIC -> Decimals.constrain(readDecimal(input), type);
      case REAL -> (double) input.getFloat();
      case DOUBLE -> input.getDouble();
      case JSON -> JsonText.validate((String) readValue(SqlType.TEXT, input));
      case JSONB -> {
        int version = input.get();
        checkField(version == JSONB_VERSION, "version number", version, "jsonb");
        yield JsonText.parse(
            Strings.decode(readBytes(input, input.remaining()), 0, input.limit() - 1));
      }
      case BYTEA -> new ByteString(readBytes(input, input.remaining()));
      case TIME -> {
        long time = input.getLong();
        if (time < 0 || time > Timestamps.MICROSECONDS_PER_DAY) {
          throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "time out of range");
        }
        yield time;
      }
      case NAME -> readValue(SqlType.TEXT, input);
      case ENUM -> type.getEnumType().getSortKey((String) readValue(SqlType.TEXT, input));
      case TEXT, VARCHAR, CHAR, UNKNOWN ->
          Strings.constrain(
              Strings.decode(readBytes(input, input.remaining()), 0, input.limit()), type, false);
      case DATE ->
          decodeTime(input.getInt(), EPOCH_DATE, Timestamps.INFINITE_DATE, Timestamps::checkDate);
      case TIMESTAMP, TIMESTAMPTZ ->
          decodeTime(
              input.getLong(),
              EPOCH_TIMESTAMP,
              Timestamps.INFINITE_TIMESTAMP,
              Timestamps::checkTimestamp);
      case INTERVAL -> {
        long microseconds = input.getLong();
        int days = input.getInt();
        yield new Interval(input.getInt(), days, microseconds);
      }
      case UUID -> new UUID(input.getLong(), input.getLong());
      case OID, REGCLASS, REGTYPE, REGNAMESPACE, REGROLE, REGPROC, REGPROCEDURE ->
          Integer.toUnsignedLong(input.getInt());
      case BYTE_CHAR -> {
        int code = Byte.toUnsignedInt(input.get());
        yield Strings.constrain(code == 0 ? "" : Character.toString(code), type, false);
      }
      case RECORD -> throw RecordFormat.createInputError();
      case ARRAY, VECTOR, ZERO_BASED_ARRAY, MIXED_BASE_ARRAY -> readArray(type, input);
    };
  }

  private static long encodeTime(long value, long epoch, long infinity) {
    if (Math.abs(value) == infinity) {
      return value > 0 ? infinity : ~infinity;
    }
    return value - epoch;
  }

  private static long decodeTime(
      long value, long epoch, long infinity, LongUnaryOperator rangeCheck) {
    if (value == infinity || value == ~infinity) {
      return Long.signum(value) * infinity;
    }
    return rangeCheck.applyAsLong(value + epoch);
  }

  private static BigDecimal readDecimal(ByteBuffer input) {
    int groupCount = Short.toUnsignedInt(input.getShort());
    int weight = input.getShort();
    int sign = Short.toUnsignedInt(input.getShort());
    int scale = Short.toUnsignedInt(input.getShort());
    if (NUMERIC_SPECIAL_SIGNS.contains(sign)) {
      throw SqlException.createUnsupported("a numeric NaN or infinity");
    }
    checkField(sign == 0 || sign == NUMERIC_NEGATIVE, "sign", sign, "numeric");
    checkField(scale <= MAX_NUMERIC_SCALE, "scale", scale, "numeric");
    StringBuilder digits = new StringBuilder("0");
    for (int i = 0; i < groupCount; i++) {
      int group = input.getShort();
      checkField(group >= 0 && group < GROUP_BASE, "digit", group, "numeric");
      digits.append(Integer.toString(GROUP_BASE + group), 1, 1 + GROUP_DIGITS);
    }
    BigInteger magnitude = Decimals.parseDigits(digits.toString());
    return new BigDecimal(
            sign == 0 ? magnitude : magnitude.negate(), (groupCount - 1 - weight) * GROUP_DIGITS)
        .setScale(scale, RoundingMode.DOWN);
  }

  private static void writeDecimal(BigDecimal value, ByteWriter output) {
    int fractionGroupCount = Math.ceilDiv(value.scale(), GROUP_DIGITS);
    String digits =
        value.signum() == 0
            ? ""
            : value.abs().movePointRight(fractionGroupCount * GROUP_DIGITS).toPlainString();
    int groupCount = Math.ceilDiv(digits.length(), GROUP_DIGITS);
    int weight = groupCount == 0 ? 0 : groupCount - fractionGroupCount - 1;
    int end = digits.length();
    while (digits.startsWith("0000", end - GROUP_DIGITS)) {
      end -= GROUP_DIGITS;
      groupCount--;
    }
    writeShort(groupCount, output);
    writeShort(weight, output);
    writeShort(value.signum() < 0 ? NUMERIC_NEGATIVE : 0, output);
    writeShort(value.scale(), output);
    for (int start = end - groupCount * GROUP_DIGITS; start < end; start += GROUP_DIGITS) {
      writeShort(Integer.parseInt(digits, Math.max(start, 0), start + GROUP_DIGITS, 10), output);
    }
  }

  private static List<@Nullable Object> readArray(SqlType type, ByteBuffer input) {
    SqlType elementType = type.getScalarType();
    int dimensionCount = input.getInt();
    checkField(dimensionCount >= 0, "number of dimensions", dimensionCount, "array");
    if (dimensionCount > MAX_DIMENSION_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "number of array dimensions (%d) exceeds the maximum allowed (%d)"
              .formatted(dimensionCount, MAX_DIMENSION_COUNT));
    }
    int nullFlag = input.getInt();
    checkField(nullFlag == 0 || nullFlag == 1, "flags", nullFlag, "array");
    int elementOid = input.getInt();
    if (elementOid != PostgresTypes.getOid(elementType)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "binary data has array element type "
              + elementOid
              + " instead of expected "
              + PostgresTypes.getOid(elementType)
              + " ("
              + elementType
              + ")");
    }
    if (dimensionCount == 0) {
      return new ArrayList<>();
    }
    int elementCount = input.getInt();
    if (dimensionCount != 1 || input.getInt() != ArrayText.getLowerBound(type)) {
      throw SqlException.createUnsupported("an array with several dimensions or explicit bounds");
    }
    checkField(elementCount >= 0, "length", elementCount, "array");
    try (ParsedElements elements = new ParsedElements()) {
      for (int i = 0; i < elementCount; i++) {
        int length = input.getInt();
        checkField(length >= -1, "element length", length, "array");
        elements.add(length < 0 ? null : parseUntruncated(elementType, readBytes(input, length)));
      }
      return elements.toList();
    }
  }

  private static void checkField(boolean isValid, String fieldName, int value, String typeName) {
    if (!isValid) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "invalid %s %d in a binary %s".formatted(fieldName, value, typeName));
    }
  }

  /** As {@link #createWriter(SqlType)}. An array names {@code elementOid} unless that is null. */
  public static ValueWriter createWriter(SqlType type, @Nullable Integer elementOid) {
    return elementOid == null
        ? createWriter(type)
        : (vector, row, output) ->
            writeArray(type, elementOid, (List<?>) TextFormat.getObject(vector, row), output);
  }

  private static void writeArray(
      SqlType type, int elementOid, List<?> elements, ByteWriter output) {
    SqlType elementType = type.getScalarType();
    FlatVector vector = FlatVector.of(elementType, elements);
    boolean hasDimension = !elements.isEmpty() || type.kind() == TypeKind.VECTOR;
    writeInt(hasDimension ? 1 : 0, output);
    writeInt(vector.mayHaveNulls() ? 1 : 0, output);
    writeInt(elementOid, output);
    if (hasDimension) {
      writeInt(elements.size(), output);
      writeInt(ArrayText.getLowerBound(type), output);
    }
    writeWithLengths(vector, output);
  }

  private static void writeRecord(List<?> value, ByteWriter output) {
    List<RecordFormat.Field> fields = RecordFormat.getFields(value);
    writeInt(fields.size(), output);
    for (RecordFormat.Field field : fields) {
      int oid = PostgresTypes.getOid(field.type());
      writeInt(oid, output);
      if (field.value() != null && PostgresTypes.isUserOid(oid & ~1)) {
        if ((oid & 1) == 1) {
          throw SqlException.createUnsupported(
              "the binary format of a record with an array of an enum");
        }
        // The binary format of an enum is its text.
        writeWithLengths(FlatVector.of(SqlType.TEXT, List.of(field.text())), output);
        continue;
      }
      writeWithLengths(
          FlatVector.of(field.type(), Collections.singletonList(field.value())), output);
    }
  }

  /** Writes each value of {@code vector} after its length, which is -1 for NULL. */
  private static void writeWithLengths(FlatVector vector, ByteWriter output) {
    ValueWriter writer = createWriter(vector.getType());
    for (int i = 0; i < vector.getRowCount(); i++) {
      int lengthOffset = output.extend(Integer.BYTES);
      if (!vector.isNull(i)) {
        writer.writeValue(vector, i, output);
      }
      output.setInt(
          lengthOffset,
          Integer.reverseBytes(
              vector.isNull(i) ? -1 : output.getSize() - lengthOffset - Integer.BYTES));
    }
  }

  private static byte[] readBytes(ByteBuffer input, int length) {
    Objects.checkFromIndexSize(input.position(), length, input.limit());
    byte[] bytes = new byte[length];
    input.get(bytes);
    return bytes;
  }

  private static void writeShort(int value, ByteWriter output) {
    output.writeByte(value >> 8);
    output.writeByte(value);
  }

  private static void writeInt(int value, ByteWriter output) {
    output.writeInt(Integer.reverseBytes(value));
  }

  private static void writeLong(long value, ByteWriter output) {
    output.writeLong(Long.reverseBytes(value));
  }
}
