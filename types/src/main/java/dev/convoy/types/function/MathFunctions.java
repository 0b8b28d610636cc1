package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BIGINT;
import static dev.convoy.types.SqlType.DOUBLE;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.NUMERIC;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.Cancellation;
import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.kernel.DoublePaths;
import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.kernel.NumericPaths;
import dev.convoy.types.numeric.Decimal128;
import dev.convoy.types.numeric.DecimalPowers;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.numeric.Fractions;
import dev.convoy.types.numeric.NumberRanges;
import dev.convoy.types.numeric.ScaledLongs;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Rounding, powers, logarithms, trigonometry and other functions of numbers. */
final class MathFunctions {
  /** The next factorial has more digits than a numeric holds. */
  private static final int MAX_FACTORIAL_ARGUMENT = 32_177;

  private static final DoubleUnaryOperator EXP = LibraryMath.findUnary("exp");
  private static final DoubleUnaryOperator LOG = LibraryMath.findUnary("log");
  private static final DoubleUnaryOperator LOG10 = LibraryMath.findUnary("log10");
  private static final DoubleUnaryOperator SIN = LibraryMath.findUnary("sin");
  private static final DoubleUnaryOperator COS = LibraryMath.findUnary("cos");
  private static final DoubleUnaryOperator TAN = LibraryMath.findUnary("tan");
  private static final DoubleUnaryOperator ASIN = LibraryMath.findUnary("asin");
  private static final DoubleUnaryOperator ACOS = LibraryMath.findUnary("acos");
  private static final DoubleBinaryOperator POW = LibraryMath.findBinary("pow");
  private static final DoubleBinaryOperator ATAN2 = LibraryMath.findBinary("atan2");

  private MathFunctions() {}

  static void register(FunctionTable table) {
    table
        .define(
            "require_fraction",
            SqlType.BOOLEAN,
            List.of(DOUBLE),
            call -> {
              Fractions.checkFraction(call.getDouble(0));
              return true;
            })
        .markFailing();
    registerRounding(table);
    registerPowers(table);
    registerTrigonometry(table);
    table
        .define("factorial", NUMERIC, List.of(BIGINT), call -> computeFactorial(call.getLong(0)))
        .markFailing();
    table.define(
        "sign",
        DOUBLE,
        List.of(DOUBLE),
        call -> call.getDouble(0) > 0 ? 1.0 : call.getDouble(0) < 0 ? -1.0 : 0.0);
    table.define(
        "sign", NUMERIC, List.of(NUMERIC), call -> BigDecimal.valueOf(call.getDecimal(0).signum()));
    table.define("scale", INTEGER, List.of(NUMERIC), call -> (long) call.getDecimal(0).scale());
    table.define(
        "min_scale",
        INTEGER,
        List.of(NUMERIC),
        call -> (long) Decimals.trimScale(call.getDecimal(0)).scale());
    table.define(
        "trim_scale", NUMERIC, List.of(NUMERIC), call -> Decimals.trimScale(call.getDecimal(0)));
    table
        .define("random", DOUBLE, List.of(), call -> ThreadLocalRandom.current().nextDouble())
        .markVolatile();
    for (SqlType type : List.of(INTEGER, BIGINT)) {
      table
          .define(
              "gcd",
              type,
              List.of(type, type),
              call -> NumberRanges.checkInteger(getInteger(call, 0).gcd(getInteger(call, 1)), type))
          .markFailing();
      table
          .define(
              "lcm",
              type,
              List.of(type, type),
              call ->
                  NumberRanges.checkInteger(
                      computeLcm(getInteger(call, 0), getInteger(call, 1)), type))
          .markFailing();
    }
    for (SqlType type : List.of(DOUBLE, NUMERIC)) {
      table
          .define(
              "width_bucket",
              INTEGER,
              List.of(type, type, type, INTEGER),
              MathFunctions::computeBucket)
          .markFailing()
          .withFastPath(call -> type.equals(NUMERIC) ? createBucketPath(call) : null);
    }
  }

  private static void registerRounding(FunctionTable table) {
    defineTotal(table, "round", Math::rint);
    defineTotal(table, "trunc", value -> value < 0 ? Math.ceil(value) : Math.floor(value));
    defineTotal(table, "ceil ceiling", Math::ceil);
    defineTotal(table, "floor", Math::floor);
    defineRounding(table, "round", List.of(NUMERIC, INTEGER), RoundingMode.HALF_UP);
    defineRounding(table, "trunc", List.of(NUMERIC, INTEGER), RoundingMode.DOWN);
    defineRounding(table, "ceil ceiling", List.of(NUMERIC), RoundingMode.CEILING);
    defineRounding(table, "floor", List.of(NUMERIC), RoundingMode.FLOOR);
  }

  private static Overload defineRounding(
      FunctionTable table, String names, List<SqlType> parameters, RoundingMode mode) {
    return table
        .define(
            names,
            NUMERIC,
            parameters,
            call -> Decimals.round(call.getDecimal(0), getDigitCount(call), mode))
        .requireOnly(1)
        .withResultType(MathFunctions::deriveRoundedType)
        .withFastPath(call -> createRoundingPath(call, mode));
  }

  private static long getDigitCount(Arguments call) {
    if (call.getCount() == 1) {
      return 0;
    }
    return call.hasValue(1) ? call.getLong(1) : -1;
  }

  private static SqlType deriveRoundedType(Arguments call) {
    SqlType type = call.getType(0);
    long scale = getDigitCount(call);
    return type.precision() < 0 || scale < 0 || scale > SqlType.MAX_LONG_PRECISION
        ? NUMERIC
        : SqlType.createNumeric(type.precision() - type.scale() + 1 + (int) scale, (int) scale);
  }

  private static @Nullable FastPath createRoundingPath(Arguments call, RoundingMode mode) {
    long scale = getDigitCount(call);
    SqlType type = call.getType(0);
    if (ArithmeticOperators.hasLongResult(call)
        && type.getPhysicalType() == PhysicalType.LONG
        && scale <= type.scale()) {
      return LongPaths.createRounding(ScaledLongs.getPowerOfTen(type.scale() - (int) scale), mode);
    }
    return scale < 0 || scale > Byte.MAX_VALUE
        ? null
        : NumericPaths.createOperation((value, _) -> value.tryRound((int) scale, mode));
  }

  private static void registerPowers(FunctionTable table) {
    defineTotal(table, "cbrt ||/", LibraryMath.findUnary("cbrt"));
    definePartial(
        table,
        "sqrt |/",
        value -> {
          if (value < 0) {
            throw Decimals.createNegativeRoot();
          }
          return Math.sqrt(value);
        });
    definePartial(
        table,
        "exp",
        value ->
            NumberRanges.checkFloat(
                EXP.applyAsDouble(value),
                DOUBLE,
                Double.isInfinite(value),
                Double.isInfinite(value)));
    definePartial(table, "ln", value -> LOG.applyAsDouble(checkLogarithmArgument(value)));
    definePartial(table, "log log10", value -> LOG10.applyAsDouble(checkLogarithmArgument(value)));
    table
        .define(
            "^ power pow",
            DOUBLE,
            List.of(DOUBLE, DOUBLE),
            call -> computePower(call.getDouble(0), call.getDouble(1)))
        .markFailing();
    table
        .define("sqrt", NUMERIC, List.of(NUMERIC), call -> Decimals.sqrt(call.getDecimal(0)))
        .markFailing();
    // The rounding of stddev, which differs from that of sqrt.
    table
        .define(
            "sqrt_keep_scale",
            NUMERIC,
            List.of(NUMERIC),
            call -> Decimals.sqrt(call.getDecimal(0), call.getDecimal(0).scale()))
        .markFailing();
    table
        .define("exp", NUMERIC, List.of(NUMERIC), call -> DecimalPowers.exp(call.getDecimal(0)))
        .markFailing();
    table
        .define("ln", NUMERIC, List.of(NUMERIC), call -> DecimalPowers.ln(call.getDecimal(0)))
        .markFailing();
    table
        .define(
            "log log10",
            NUMERIC,
            List.of(NUMERIC),
            call -> DecimalPowers.log(BigDecimal.TEN, call.getDecimal(0)))
        .markFailing();
    table
        .define(
            "log",
            NUMERIC,
            List.of(NUMERIC, NUMERIC),
            call -> DecimalPowers.log(call.getDecimal(0), call.getDecimal(1)))
        .markFailing();
    table
        .define(
            "^ power pow",
            NUMERIC,
            List.of(NUMERIC, NUMERIC),
            call -> DecimalPowers.power(call.getDecimal(0), call.getDecimal(1)))
        .markFailing();
  }

  private static void registerTrigonometry(FunctionTable table) {
    table.define("pi", DOUBLE, List.of(), call -> Math.PI);
    table.define(
        "atan2",
        DOUBLE,
        List.of(DOUBLE, DOUBLE),
        call -> ATAN2.applyAsDouble(call.getDouble(0), call.getDouble(1)));
    defineTotal(table, "atan", LibraryMath.findUnary("atan"));
    defineTotal(table, "sinh", LibraryMath.findUnary("sinh"));
    defineTotal(table, "cosh", LibraryMath.findUnary("cosh"));
    defineTotal(table, "tanh", LibraryMath.findUnary("tanh"));
    defineTotal(table, "degrees", value -> value / (Math.PI / 180));
    defineTotal(table, "radians", value -> value * (Math.PI / 180));
    definePartial(
        table, "sin", value -> SIN.applyAsDouble(checkMagnitude(value, Double.MAX_VALUE)));
    definePartial(
        table, "cos", value -> COS.applyAsDouble(checkMagnitude(value, Double.MAX_VALUE)));
    definePartial(
        table, "tan", value -> TAN.applyAsDouble(checkMagnitude(value, Double.MAX_VALUE)));
    definePartial(
        table, "cot", value -> 1 / TAN.applyAsDouble(checkMagnitude(value, Double.MAX_VALUE)));
    definePartial(table, "asin", value -> ASIN.applyAsDouble(checkMagnitude(value, 1)));
    definePartial(table, "acos", value -> ACOS.applyAsDouble(checkMagnitude(value, 1)));
  }

  private static Overload defineTotal(
      FunctionTable table, String names, DoubleUnaryOperator function) {
    return table
        .define(names, DOUBLE, List.of(DOUBLE), call -> function.applyAsDouble(call.getDouble(0)))
        .withFastPath(call -> DoublePaths.createMapping(function));
  }

  private static void definePartial(
      FunctionTable table, String names, DoubleUnaryOperator function) {
    defineTotal(table, names, function).markFailing();
  }

  private static double checkLogarithmArgument(double value) {
    DecimalPowers.checkLogarithmSign(value);
    return value;
  }

  private static double checkMagnitude(double value, double limit) {
    if (Math.abs(value) > limit) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input " + value + " is out of range");
    }
    return value;
  }

  private static double computePower(double base, double exponent) {
    if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    DecimalPowers.checkPowerArguments(
        base, exponent, Double.isNaN(exponent) || Math.floor(exponent) == exponent);
    boolean hasInfinity = Double.isInfinite(base) || Double.isInfinite(exponent);
    return NumberRanges.checkFloat(
        POW.applyAsDouble(base, exponent), DOUBLE, hasInfinity, hasInfinity || base == 0);
  }

  private static BigInteger getInteger(Arguments call, int index) {
    return BigInteger.valueOf(call.getLong(index));
  }

  private static BigDecimal computeFactorial(long count) {
    if (count < 0 || count > MAX_FACTORIAL_ARGUMENT) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "factorial of " + count + " is out of range");
    }
    BigInteger product = BigInteger.ONE;
    for (long factor = 2; factor <= count; factor++) {
      Cancellation.checkCancellation();
      product = product.multiply(BigInteger.valueOf(factor));
    }
    return new BigDecimal(product);
  }

  private static BigInteger computeLcm(BigInteger left, BigInteger right) {
    return left.signum() == 0 ? left : left.multiply(right).abs().divide(left.gcd(right));
  }

  private static long computeBucket(Arguments call) {
    int direction = Integer.signum(BoxedValues.compare(call.getValue(2), call.getValue(1)));
    long count = call.getLong(3);
    boolean isDouble = call.getType(0).equals(DOUBLE);
    if (count <= 0
        || direction == 0
        || (isDouble
            && (Double.isNaN(call.getDouble(0))
                || !Double.isFinite(call.getDouble(2) - call.getDouble(1))))) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET,
          "width_bucket needs a positive count and two different finite bounds");
    }
    if (direction * BoxedValues.compare(call.getValue(0), call.getValue(1)) < 0) {
      return 0;
    }
    if (direction * BoxedValues.compare(call.getValue(0), call.getValue(2)) >= 0) {
      return NumberRanges.checkInteger(count + 1, INTEGER);
    }
    if (isDouble) {
      double offset = call.getDouble(0) - call.getDouble(1);
      double width = call.getDouble(2) - call.getDouble(1);
      double quotient =
          Double.isFinite(count * offset) ? count * offset / width : count * (offset / width);
      // The sum is rounded before it is truncated, as in PostgreSQL.
      return NumberRanges.checkInteger((long) (quotient + 1), INTEGER);
    }
    BigDecimal low = call.getDecimal(1);
    return call.getDecimal(0)
            .subtract(low)
            .multiply(BigDecimal.valueOf(count))
            .divide(call.getDecimal(2).subtract(low), 0, RoundingMode.DOWN)
            .longValue()
        + 1;
  }

  /** The fast path of {@code width_bucket} for numerics, with constant ascending bounds. */
  private static @Nullable FastPath createBucketPath(Arguments call) {
    Decimal128 width = new Decimal128();
    if (!call.hasValue(1)
        || !call.hasValue(2)
        || !call.hasValue(3)
        || call.getLong(3) <= 0
        || call.getLong(3) == Integer.MAX_VALUE
        || !width.trySetValue(call.getDecimal(2).subtract(call.getDecimal(1)))
        || width.getSign() <= 0
        || !width.isCompact()) {
      return null;
    }
    long count = call.getLong(3);
    Decimal128 factor = new Decimal128();
    factor.setValue(count, 0);
    return NumericPaths.createOperation(
        (value, low) -> {
          boolean fits =
              value.trySubtract(low)
                  && value.tryMultiply(factor)
                  && value.tryRound(width.getScale(), RoundingMode.FLOOR)
                  && value.isCompact();
          value.setValue(
              Math.clamp(Math.floorDiv(value.getLow(), width.getLow()) + 1, 0, count + 1), 0);
          return fits;
        });
  }
}
