package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BIGINT;
import static dev.convoy.types.SqlType.DATE;
import static dev.convoy.types.SqlType.DOUBLE;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.NUMERIC;
import static dev.convoy.types.SqlType.REAL;
import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.SqlType.TIMESTAMP;
import static java.util.Objects.requireNonNull;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.Interval;
import dev.convoy.types.Jsonb;
import dev.convoy.types.PaddedText;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.NumberTemplate;
import dev.convoy.types.format.RecordFormat;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.kernel.NumericPaths;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.VectorHasher;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions over any type, and the internal functions of the optimizer. */
final class GenericFunctions {
  /**
   * Counts up from a random start, so that the ids of two nodes collide with negligible
   * probability.
   */
  private static final AtomicLong NEXT_ROW_ID =
      new AtomicLong(UUID.randomUUID().getLeastSignificantBits());

  private GenericFunctions() {}

  static void register(FunctionTable table) {
    table.defineTemplate("greatest", types -> createExtremum("GREATEST", types, 1));
    table.defineTemplate("least", types -> createExtremum("LEAST", types, -1));
    table.defineTemplate(
        "num_nulls",
        types ->
            new Overload(
                    INTEGER,
                    StringFunctions.typeUnknownsAsText(types),
                    call -> call.getCount() - countValues(call))
                .acceptNulls());
    table.defineTemplate(
        "num_nonnulls",
        types ->
            new Overload(
                    INTEGER,
                    StringFunctions.typeUnknownsAsText(types),
                    GenericFunctions::countValues)
                .acceptNulls());
    table.defineTemplate("nullif", GenericFunctions::createNullIf);
    table.defineTemplate(RecordFormat.CONSTRUCTOR_NAME, GenericFunctions::createRecord);
    table.defineTemplate(
        "representation",
        types ->
            types.size() != 1
                ? null
                : new Overload(BIGINT, types, call -> computeRepresentation(call.getValue(0))));
    Coarsening.register(table);
    table.defineTemplate("key_hash", GenericFunctions::createKeyHash);
    // Returns its first argument. The second tells the optimizer for which fraction of rows that is
    // true.
    table
        .define(
            "with_selectivity",
            SqlType.BOOLEAN,
            List.of(SqlType.BOOLEAN, SqlType.DOUBLE),
            call -> call.getValue(0))
        .withFastPath(
            _ ->
                (arguments, result) -> {
                  System.arraycopy(
                      ((LongVector) arguments[0].flatten()).getValues(),
                      0,
                      ((LongVector) result).getValues(),
                      0,
                      result.getRowCount());
                  return true;
                });
    table.defineTemplate("hash_bucket", HashBucket::createOverload);
    table.defineTemplate("position_bucket", GenericFunctions::createPositionBucket);
    table
        .define(
            "check_limit",
            BIGINT,
            List.of(BIGINT),
            call -> checkRowCount(call.getLong(0), "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT))
        .markFailing();
    table
        .define(
            "check_offset",
            BIGINT,
            List.of(BIGINT),
            call -> checkRowCount(call.getLong(0), "OFFSET", SqlState.INVALID_ROW_COUNT_IN_OFFSET))
        .markFailing();
    table
        .define("unique_row_id", BIGINT, List.of(), call -> NEXT_ROW_ID.getAndIncrement())
        .markVolatile();
    table
        .define("gen_random_uuid", SqlType.UUID, List.of(), call -> UUID.randomUUID())
        .markVolatile();
    for (SqlType type : List.of(INTEGER, BIGINT, NUMERIC, REAL, DOUBLE)) {
      table
          .define("to_char", TEXT, List.of(type, TEXT), GenericFunctions::formatNumber)
          .markFailing();
    }
  }

  /** The arguments are each field of the record, followed by its text. */
  private static @Nullable Overload createRecord(List<SqlType> types) {
    if (types.size() % 2 != 0) {
      return null;
    }
    List<SqlType> parameterTypes =
        IntStream.range(0, types.size())
            .mapToObj(
                index -> index % 2 == 0 ? TypeCoercion.removeModifiers(types.get(index)) : TEXT)
            .toList();
    return new Overload(
            SqlType.RECORD,
            parameterTypes,
            call -> RecordFormat.createValue(parameterTypes, call.copyValues()))
        .acceptNulls();
  }

  /**
   * {@code position_bucket(x, width, modulus)} divides the stored long of x, rounding down.
   * Long.MAX_VALUE means no modulus.
   */
  private static @Nullable Overload createPositionBucket(List<SqlType> types) {
    if (types.size() != 3 || types.getFirst().getPhysicalType() != PhysicalType.LONG) {
      return null;
    }
    return new Overload(
            BIGINT,
            List.of(types.getFirst(), BIGINT, BIGINT),
            call ->
                computeBucket(
                    LongVector.toLong(call.getType(0), requireNonNull(call.getValue(0))),
                    call.getLong(1),
                    call.getLong(2)))
        .withFastPath(
            constants ->
                !constants.hasValue(1) || !constants.hasValue(2)
                    ? null
                    : (arguments, result) -> {
                      long width = constants.getLong(1);
                      long modulus = constants.getLong(2);
                      long[] positions = ((LongVector) arguments[0].flatten()).getValues();
                      long[] buckets = ((LongVector) result).getValues();
                      computeBuckets(
                          positions, Math.max(1, width), modulus, buckets, result.getRowCount());
                      return true;
                    });
  }

  /**
   * Divides only when a position leaves the bucket of the previous one, which is rare in ordered
   * rows.
   */
  private static void computeBuckets(
      long[] positions, long width, long modulus, long[] buckets, int rowCount) {
    long first = 0;
    long last = -1;
    long bucket = 0;
    for (int row = 0; row < rowCount; row++) {
      long position = positions[row];
      if (position < first || position > last) {
        // An end that overflows makes the interval empty.
        first = position - Math.floorMod(position, width);
        last = first + (width - 1);
        bucket = computeBucket(position, width, modulus);
      }
      buckets[row] = bucket;
    }
  }

  /** {@code key_hash(x, bitCount)} is the low bits of a hash that agrees with equality. */
  private static @Nullable Overload createKeyHash(List<SqlType> types) {
    if (types.size() != 2 || types.getFirst().kind() == TypeKind.UNKNOWN) {
      return null;
    }
    return new Overload(
            BIGINT,
            List.of(types.getFirst(), BIGINT),
            call ->
                VectorHasher.hashValue(call.getType(0), call.getValue(0))
                    & ~(-1L << call.getLong(1)))
        .withFastPath(
            constants ->
                !constants.hasValue(1)
                    ? null
                    : (arguments, result) -> {
                      long mask = ~(-1L << constants.getLong(1));
                      long[] hashes = ((LongVector) result).getValues();
                      VectorHasher.hashVector(arguments[0], hashes);
                      for (int row = 0; row < result.getRowCount(); row++) {
                        hashes[row] &= mask;
                      }
                      return true;
                    });
  }

  private static long computeBucket(long position, long width, long modulus) {
    long bucket = Math.floorDiv(position, Math.max(1, width));
    return modulus == Long.MAX_VALUE ? bucket : Math.floorMod(bucket, Math.max(1, modulus));
  }

  private static long checkRowCount(long count, String clause, SqlState negativeState) {
    if (count < 0) {
      throw new SqlException(negativeState, clause + " must not be negative");
    }
    return count;
  }

  private static @Nullable Overload createExtremum(String name, List<SqlType> types, int sign) {
    if (types.isEmpty()) {
      return null;
    }
    SqlType common = TypeCoercion.getCommonType(name, types);
    BoxedValues.checkOrder(common, name);
    return new Overload(
            common,
            Collections.nCopies(types.size(), common),
            call -> {
              Object best = null;
              for (int i = 0; i < call.getCount(); i++) {
                if (call.hasValue(i)
                    && (best == null || sign * BoxedValues.compare(call.getValue(i), best) > 0)) {
                  best = call.getValue(i);
                }
              }
              return best;
            })
        .acceptNulls()
        .withFastPath(
            call ->
                ArithmeticOperators.hasLongResult(call) ? LongPaths.createExtremum(sign) : null);
  }

  /**
   * The result has the first argument's type, unless the comparison converts that to another kind
   * of number or to text.
   */
  private static @Nullable Overload createNullIf(List<SqlType> types) {
    if (types.size() != 2) {
      return null;
    }
    SqlType first = types.getFirst();
    SqlType compared = getNullIfComparisonType(first, types.getLast());
    boolean keepsType =
        first.kind() == compared.kind()
            || (first.isInteger() && compared.isInteger())
            || TypeCoercion.isCatalogText(first)
            || first.equals(REAL)
            || first.equals(DATE)
            || first.equals(TIMESTAMP);
    SqlType type =
        first.isOid() ? SqlType.OID : keepsType ? first : TypeCoercion.removeModifiers(compared);
    SqlType boxed =
        compared.kind() == TypeKind.CHAR ? compared : TypeCoercion.removeModifiers(compared);
    return new Overload(
            type,
            List.of(type, compared),
            call -> {
              Object value = call.getValue(0);
              return value == null
                      || BoxedValues.compare(
                              type.hasSameRepresentation(boxed)
                                  ? value
                                  : Casts.convertValue(
                                      value, type, boxed, CastMode.COMPARISON, call),
                              call.getValue(1))
                          == 0
                  ? null
                  : value;
            })
        .acceptNulls()
        .withFastPath(
            call ->
                ArithmeticOperators.hasLongResult(call)
                        && (call.getType(0).hasSameRepresentation(call.getType(1))
                            || hasStoredZero(call, 1))
                    ? LongPaths.createNullIf()
                    : call.getResultType().kind() == TypeKind.NUMERIC
                        ? NumericPaths.createNullIf()
                        : null);
  }

  /** The result is the same if {@code second} is replaced by it, as a kernel's resolution does. */
  private static SqlType getNullIfComparisonType(SqlType first, SqlType second) {
    SqlType compared = TypeCoercion.getComparisonType(first, second);
    return switch (compared.kind()) {
      case CHAR -> SqlType.TRIMMED_CHAR;
      case ARRAY -> TypeCoercion.removeModifiers(compared);
      default -> compared;
    };
  }

  /** Zero is the same stored long at every scale. */
  private static boolean hasStoredZero(Arguments constants, int index) {
    return constants.getType(index).getPhysicalType() == PhysicalType.LONG
        && constants.getValue(index) instanceof BigDecimal number
        && number.signum() == 0;
  }

  private static long countValues(Arguments call) {
    return IntStream.range(0, call.getCount()).filter(call::hasValue).count();
  }

  /**
   * Returns a number that differs between values that are equal but distinguishable. For an array
   * it is a 64-bit hash.
   */
  private static long computeRepresentation(@Nullable Object value) {
    return switch (value) {
      case BigDecimal decimal -> decimal.scale();
      case Double number -> Double.doubleToLongBits(number);
      case PaddedText padded -> padded.spaceCount();
      case Jsonb jsonb ->
          VectorHasher.hashBytes(
              jsonb.getBuffer(), jsonb.getOffset(), jsonb.getOffset() + jsonb.getByteCount());
      case Interval interval -> ((long) interval.months() << 32) + interval.days();
      case List<?> elements -> {
        long hash = 0;
        for (Object element : elements) {
          hash = Long.rotateLeft((hash + computeRepresentation(element)) * 0x9E3779B97F4A7C15L, 29);
        }
        yield hash;
      }
      case null, default -> 0;
    };
  }

  private static String formatNumber(Arguments call) {
    NumberTemplate template =
        call.getCompiled(
            call.getText(1),
            NumberTemplate.class,
            text -> {
              call.reserveElements(text.length());
              return new NumberTemplate(text);
            });
    return switch (requireNonNull(call.getValue(0))) {
      case Double number -> template.formatFloat(number, call.getType(0).equals(REAL) ? 6 : 15);
      case Long number -> template.formatDecimal(BigDecimal.valueOf(number));
      default -> template.formatDecimal(call.getDecimal(0));
    };
  }
}
