package dev.convoy.types.function;

import static java.util.Objects.requireNonNull;

import dev.convoy.types.Interval;
import dev.convoy.types.Jsonb;
import dev.convoy.types.PaddedText;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.ParsedElements;
import dev.convoy.types.format.Strings;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.kernel.FloatCastPaths;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.kernel.NumericPaths;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.numeric.NumberRanges;
import dev.convoy.types.numeric.ScaledLongs;
import dev.convoy.types.time.EvaluationContext;
import dev.convoy.types.time.Timestamps;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Conversions of values between the types that {@link TypeCoercion#canCoerce} allows. */
public final class Casts {
  private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private Casts() {}

  /** Returns whether the conversion leaves every stored value as it is. */
  public static boolean isIdentity(SqlType source, SqlType target) {
    if (source.equals(target) || isNameToName(source, target)) {
      return true;
    }
    boolean stripsSpaces = target.kind() == TypeKind.CHAR && source.kind() != TypeKind.CHAR;
    return source.hasSameRepresentation(target)
        && !canFail(source, target)
        && !stripsSpaces
        && !TypeCoercion.isCatalogText(target)
        && source.elementType() == null
        && (target.precision() < 0
            || (source.precision() >= 0 && source.scale() == target.scale()));
  }

  /** Such a conversion changes only the collation, and must not truncate a stored long name. */
  private static boolean isNameToName(SqlType source, SqlType target) {
    return source.kind() == TypeKind.NAME && target.kind() == TypeKind.NAME;
  }

  /**
   * Returns whether the conversion of a date or timestamp can exceed the range of {@code target}.
   */
  public static boolean canExceedTimeRange(SqlType source, SqlType target) {
    if (source.elementType() != null && target.elementType() != null) {
      return canExceedTimeRange(source.elementType(), target.elementType());
    }
    return source.kind() != target.kind()
        && (target.kind() == TypeKind.TIMESTAMP || target.kind() == TypeKind.TIMESTAMPTZ);
  }

  /**
   * Returns whether the conversion raises an error for some value, apart from {@link
   * #canExceedTimeRange}.
   */
  public static boolean canFail(SqlType source, SqlType target) {
    if (source.equals(target)) {
      return false;
    }
    if (source.elementType() != null && target.elementType() != null) {
      return canFail(source.elementType(), target.elementType());
    }
    if (target.kind() == TypeKind.BYTE_CHAR) {
      return true;
    }
    if (target.isOid()) {
      return source.kind() == TypeKind.BIGINT || !(source.isOid() || source.isInteger());
    }
    if (source.isOid() && target.isInteger()) {
      return target.kind() == TypeKind.SMALLINT;
    }
    if (TypeCoercion.isString(target)) {
      return target.precision() >= 0
          && !(TypeCoercion.isString(source)
              && source.precision() >= 0
              && source.precision() <= target.precision());
    }
    if (source.getPhysicalType() == PhysicalType.TEXT || source.kind() == TypeKind.CHAR) {
      return true;
    }
    if (source.kind() == TypeKind.JSONB) {
      return target.kind() != TypeKind.JSON;
    }
    SqlType number = TypeCoercion.toNumeric(source);
    // Rounding may carry into one more digit.
    int integerDigitCount =
        number.precision() < 0
            ? Integer.MAX_VALUE
            : number.precision() - number.scale() + (number.scale() > target.scale() ? 1 : 0);
    return switch (target.kind()) {
      case SMALLINT, INTEGER, BIGINT ->
          source.kind().compareTo(target.kind()) > 0
              && integerDigitCount >= TypeCoercion.toNumeric(target).precision();
      case NUMERIC ->
          source.getPhysicalType() == PhysicalType.DOUBLE
              || (target.precision() > 0
                  && integerDigitCount > target.precision() - target.scale());
      case REAL, DOUBLE ->
          source.kind() == TypeKind.DOUBLE
              || (source.kind() == TypeKind.NUMERIC
                  && (number.precision() < 0 || number.precision() > 37));
      default -> false;
    };
  }

  /** Returns a kernel of one argument. */
  public static FunctionKernel createKernel(
      SqlType source, SqlType target, CastMode mode, EvaluationContext context) {
    Arguments arguments = createArguments(source, target, context);
    return new FunctionKernel(
        arguments,
        true,
        call ->
            isTimeOfInfinity(call.getValue(0), target)
                ? null
                : convertValue(requireNonNull(call.getValue(0)), source, target, mode, call),
        createFastPath(source, target, arguments));
  }

  private static boolean isTimeOfInfinity(@Nullable Object value, SqlType target) {
    return target.kind() == TypeKind.TIME
        && value instanceof Long timestamp
        && Timestamps.isInfinite(timestamp);
  }

  private static Arguments createArguments(
      SqlType source, SqlType target, EvaluationContext context) {
    return new Arguments(
        new FunctionSignature("cast", List.of(source), target, true, true, false), context);
  }

  /** Converts one boxed value as the kernel would. */
  public static Object convertValue(
      Object value, SqlType source, SqlType target, CastMode mode, EvaluationContext context) {
    return convertValue(value, source, target, mode, createArguments(source, target, context));
  }

  static Object convertValue(
      Object value, SqlType source, SqlType target, CastMode mode, Arguments call) {
    if (isNameToName(source, target)) {
      return value;
    }
    if (source.kind() == TypeKind.BYTE_CHAR && target.kind() == TypeKind.INTEGER) {
      return (long) ((String) value).chars().findFirst().orElse(0);
    }
    if (source.isInteger() && target.kind() == TypeKind.BYTE_CHAR) {
      return convertToByteChar((Long) value);
    }
    if (source.isOid() && target.kind() == TypeKind.INTEGER) {
      return (long) ((Long) value).intValue();
    }
    if (TypeCoercion.isString(target)) {
      String text =
          source.kind() == TypeKind.CHAR && target.withCollation(null).equals(SqlType.BPCHAR)
              ? Strings.pad(value.toString(), source)
              : convertToText(value, source, call.getContext());
      return Strings.constrain(text, target, mode == CastMode.EXPLICIT);
    }
    if (value instanceof String || value instanceof PaddedText) {
      SqlType element = target.elementType();
      if (mode == CastMode.EXPLICIT && element != null && TypeCoercion.isString(element)) {
        SqlType texts = SqlType.createArray(SqlType.TEXT);
        return convertValue(
            TextFormat.parse(texts, value.toString(), call.getContext()),
            texts,
            target,
            mode,
            call);
      }
      // The input of these types keeps white space, and so the padding of a char.
      boolean keepsPadding =
          source.kind() == TypeKind.CHAR
              && (target.kind() == TypeKind.BYTEA || target.kind() == TypeKind.JSON);
      return TextFormat.parse(
          target,
          keepsPadding ? Strings.pad(value.toString(), source) : value.toString(),
          call.getContext());
    }
    if (value instanceof Jsonb jsonb && target.kind() != TypeKind.JSONB) {
      return convertJsonb(jsonb, target, mode, call);
    }
    return switch (target.kind()) {
      case BOOLEAN -> value instanceof Long number ? (Object) (number != 0) : value;
      case SMALLINT, INTEGER, BIGINT -> convertToInteger(value, target);
      case NUMERIC -> Decimals.constrain(convertToDecimal(value, source), target);
      case REAL, DOUBLE -> convertToFloat((Number) value, target);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          convertTime((Long) value, source, target, mode, call.getZone());
      case OID, REGCLASS, REGTYPE, REGNAMESPACE, REGROLE, REGPROC, REGPROCEDURE ->
          convertToOid(convertToInteger(value, SqlType.BIGINT), source);
      case ARRAY, VECTOR, ZERO_BASED_ARRAY, MIXED_BASE_ARRAY ->
          ParsedElements.collectElements(
              ((List<?>) value)
                  .stream()
                      .map(
                          element ->
                              element == null || isTimeOfInfinity(element, target.getScalarType())
                                  ? null
                                  : convertValue(
                                      element,
                                      requireNonNull(source.elementType()),
                                      requireNonNull(target.elementType()),
                                      mode,
                                      call)));
      case TEXT, VARCHAR, CHAR, NAME, BYTE_CHAR, UNKNOWN, UUID, RECORD, JSON, JSONB, BYTEA, ENUM ->
          value;
      case INTERVAL -> value instanceof Long time ? new Interval(0, 0, time) : value;
      case TIME ->
          Timestamps.getTime(
              value instanceof Interval interval
                  ? interval.microseconds()
                  : source.kind() == TypeKind.TIMESTAMPTZ
                      ? Timestamps.toLocal((Long) value, call.getZone())
                      : (Long) value);
    };
  }

  private static Object convertJsonb(Jsonb value, SqlType target, CastMode mode, Arguments call) {
    if (target.kind() == TypeKind.JSON) {
      return value.toString();
    }
    boolean isBoolean = target.kind() == TypeKind.BOOLEAN;
    if (value.getKind() != (isBoolean ? Jsonb.Kind.BOOLEAN : Jsonb.Kind.NUMBER)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot cast jsonb "
              + value.getKind().getTypeName()
              + " to type "
              + SqlType.of(target.kind()));
    }
    return isBoolean
        ? (Object) Boolean.parseBoolean(value.getText())
        : convertValue(new BigDecimal(value.getText()), SqlType.NUMERIC, target, mode, call);
  }

  private static long convertToOid(long value, SqlType source) {
    long oid = Integer.toUnsignedLong((int) value);
    if (canFail(source, SqlType.OID) && oid != value) {
      throw NumberRanges.createOutOfRange(SqlType.OID);
    }
    return oid;
  }

  private static Object convertToByteChar(long code) {
    if (code != (byte) code) {
      throw NumberRanges.createOutOfRange(SqlType.BYTE_CHAR);
    }
    return code == 0
        ? ""
        : Strings.constrain(Character.toString((int) code & 0xFF), SqlType.BYTE_CHAR, true);
  }

  static String convertToText(Object value, SqlType source, EvaluationContext context) {
    if (value instanceof PaddedText padded) {
      return padded.text();
    }
    return value instanceof String || value instanceof Boolean || source.isInteger()
        ? value.toString()
        : TextFormat.format(source, value, context);
  }

  /** Returns whether a cast to text gives the output form of a value. */
  static boolean isCastAsOutput(SqlType source) {
    return source.kind() != TypeKind.BOOLEAN && source.kind() != TypeKind.CHAR;
  }

  private static long convertToInteger(Object value, SqlType target) {
    return switch (value) {
      case Boolean flag -> flag ? 1 : 0;
      case BigDecimal decimal ->
          NumberRanges.checkInteger(
              decimal.setScale(0, RoundingMode.HALF_UP).toBigInteger(), target);
      case Double number -> {
        if (!(number >= -0x1p63 && number < 0x1p63)) {
          throw NumberRanges.createOutOfRange(target);
        }
        yield NumberRanges.checkInteger((long) Math.rint(number), target);
      }
      default -> NumberRanges.checkInteger((Long) value, target);
    };
  }

  private static BigDecimal convertToDecimal(Object value, SqlType source) {
    if (value instanceof Double number) {
      if (!Double.isFinite(number)) {
        throw SqlException.createUnsupported("the numeric value " + number);
      }
      return new BigDecimal(number, source.kind() == TypeKind.REAL ? REAL_DIGITS : DOUBLE_DIGITS)
          .stripTrailingZeros();
    }
    return value instanceof Long number ? BigDecimal.valueOf(number) : (BigDecimal) value;
  }

  private static double convertToFloat(Number value, SqlType target) {
    boolean isZero =
        value instanceof BigDecimal decimal ? decimal.signum() == 0 : value.doubleValue() == 0;
    return NumberRanges.checkFloat(
        target.kind() == TypeKind.REAL ? value.floatValue() : value.doubleValue(),
        target,
        value instanceof Double number && number.isInfinite(),
        isZero);
  }

  private static long convertTime(
      long value, SqlType source, SqlType target, CastMode mode, ZoneId zone) {
    if (source.kind() == target.kind()) {
      return value;
    }
    boolean isCompared = mode == CastMode.COMPARISON;
    long local =
        switch (source.kind()) {
          case DATE -> Timestamps.fromDate(isCompared ? Timestamps.clampDate(value) : value);
          case TIMESTAMPTZ -> Timestamps.toLocal(value, zone);
          default -> value;
        };
    long result = Timestamps.convertLocal(local, target, zone);
    // As in PostgreSQL, the local date of the first instant may precede the first date.
    return isCompared || target.kind() == TypeKind.DATE
        ? result
        : Timestamps.checkUnlessInfinite(result);
  }

  private static @Nullable FastPath createFastPath(SqlType source, SqlType target, Arguments call) {
    if (TypeCoercion.isString(target)
        && !TypeCoercion.isCatalogText(target)
        && target.precision() < 0
        && isCastAsOutput(target)
        && isCastAsOutput(source)) {
      return ConcatenationFunctions.createFormattingPath(call);
    }
    if (source.equals(SqlType.BOOLEAN) && target.isInteger()) {
      return LongPaths.createLinear(0, 1, 0, Long.MIN_VALUE, Long.MAX_VALUE);
    }
    if (source.equals(SqlType.DOUBLE)
        && (target.isInteger() || target.kind() == TypeKind.NUMERIC)) {
      return FloatCastPaths.create(target);
    }
    if (source.equals(SqlType.UNKNOWN) || !TypeCoercion.isSameCategory(source, target)) {
      return null;
    }
    if (TypeCoercion.isSameCategory(source, SqlType.DATE)) {
      ZoneId zone = call.getZone();
      long unit = source.kind() == TypeKind.DATE ? Timestamps.MICROSECONDS_PER_DAY : 1;
      return LongPaths.createMapping(
          0,
          (Timestamps.MIN_TIMESTAMP + Timestamps.MAX_ZONE_OFFSET) / unit,
          (Timestamps.MAX_TIMESTAMP - Timestamps.MAX_ZONE_OFFSET) / unit,
          source.equals(SqlType.TIMESTAMP) && target.equals(SqlType.DATE)
              ? Timestamps::toDate
              : value -> convertTime(value, source, target, CastMode.COMPARISON, zone));
    }
    if (!source.isInteger() && source.kind() != TypeKind.NUMERIC) {
      return null;
    }
    return switch (target.getPhysicalType()) {
      case LONG -> createRescaling(source, target);
      case NUMERIC ->
          target.precision() < 0
              ? NumericPaths.createWidening(-1)
              : target.scale() > Byte.MAX_VALUE
                  ? null
                  : NumericPaths.createWidening(target.scale());
      case DOUBLE ->
          target.kind() == TypeKind.DOUBLE ? NumericPaths.createDoubleConversion() : null;
      case TEXT, INTERVAL, OBJECT, BINARY -> null;
    };
  }

  private static FastPath createRescaling(SqlType source, SqlType target) {
    long maximum = NumberRanges.getMaxStoredValue(target);
    if (source.getPhysicalType() != PhysicalType.LONG) {
      return NumericPaths.createOperation((value, _) -> value.tryNarrow(target.scale(), maximum));
    }
    long factor = ScaledLongs.getPowerOfTen(Math.abs(target.scale() - source.scale()));
    if (target.scale() >= source.scale()) {
      return LongPaths.createLinear(0, factor, 0, -maximum / factor, maximum / factor);
    }
    long limit = ScaledLongs.multiplyOrSaturate(maximum, factor);
    return LongPaths.createMapping(
        0, -limit, limit, value -> ScaledLongs.divideRounded(value, factor));
  }
}
