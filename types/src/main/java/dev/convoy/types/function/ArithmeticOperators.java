package dev.convoy.types.function;

import static dev.convoy.types.SqlType.BIGINT;
import static dev.convoy.types.SqlType.DOUBLE;
import static dev.convoy.types.SqlType.INTEGER;
import static dev.convoy.types.SqlType.NUMERIC;
import static dev.convoy.types.SqlType.REAL;
import static dev.convoy.types.SqlType.SMALLINT;

import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlType;
import dev.convoy.types.kernel.DoublePaths;
import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.kernel.LongPaths;
import dev.convoy.types.kernel.NumericPaths;
import dev.convoy.types.numeric.Decimal128;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.numeric.NumberRanges;
import dev.convoy.types.numeric.ScaledLongs;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;

/** The arithmetic and bitwise operators of the number types. */
final class ArithmeticOperators {
  static final List<SqlType> INTEGER_TYPES = List.of(SMALLINT, INTEGER, BIGINT);

  /** Past this precision a derived numeric type is unconstrained. */
  private static final int MAX_DERIVED_PRECISION = 1000;

  private ArithmeticOperators() {}

  static void register(FunctionTable table) {
    for (SqlType type : INTEGER_TYPES) {
      registerIntegers(table, type);
      registerBitwise(table, type);
    }
    registerNumerics(table);
    for (char symbol : new char[] {'+', '-', '*', '/'}) {
      for (SqlType left : List.of(REAL, DOUBLE)) {
        for (SqlType right : List.of(REAL, DOUBLE)) {
          SqlType type = left.equals(right) ? left : DOUBLE;
          table
              .define(
                  String.valueOf(symbol),
                  type,
                  List.of(left, right),
                  call -> computeFloat(symbol, call.getDouble(0), call.getDouble(1), type))
              .markFailing()
              .withFastPath(call -> DoublePaths.createArithmetic(symbol, type.equals(REAL)));
        }
      }
    }
    for (SqlType type : List.of(REAL, DOUBLE)) {
      table.define("+", type, List.of(type), call -> call.getValue(0));
      table.define("-", type, List.of(type), call -> -call.getDouble(0));
      table.define("@ abs", type, List.of(type), call -> Math.abs(call.getDouble(0)));
    }
  }

  private static void registerIntegers(FunctionTable table, SqlType type) {
    long maximum = NumberRanges.getMaximum(type);
    List<SqlType> pair = List.of(type, type);
    table
        .define("+", type, pair, call -> computeInteger(call, Math::addExact))
        .markFailing()
        .withFastPath(call -> LongPaths.createAddition(1, ~maximum, maximum));
    table
        .define("-", type, pair, call -> computeInteger(call, Math::subtractExact))
        .markFailing()
        .withFastPath(call -> LongPaths.createAddition(-1, ~maximum, maximum));
    table
        .define("*", type, pair, call -> computeInteger(call, Math::multiplyExact))
        .markFailing()
        .withFastPath(
            call ->
                type.equals(BIGINT)
                    ? LongPaths.createCheckedProduct()
                    : LongPaths.createNarrowProduct(maximum));
    table
        .define(
            "/",
            type,
            pair,
            call ->
                computeInteger(call, (left, right) -> Math.divideExact(left, checkDivisor(right))))
        .markFailingUnless(
            call -> call.hasValue(1) && call.getLong(1) != 0 && call.getLong(1) != -1)
        .withFastPath(call -> LongPaths.createDivision(false));
    table
        .define("% mod", type, pair, call -> call.getLong(0) % checkDivisor(call.getLong(1)))
        .markFailingUnless(call -> call.hasValue(1) && call.getLong(1) != 0)
        .withFastPath(call -> LongPaths.createDivision(true));
    table.define("+", type, List.of(type), call -> call.getValue(0));
    table
        .define("-", type, List.of(type), ArithmeticOperators::negateInteger)
        .markFailing()
        .withFastPath(call -> LongPaths.createLinear(0, -1, 0, -maximum, maximum));
    table
        .define(
            "@ abs",
            type,
            List.of(type),
            call -> call.getLong(0) < 0 ? negateInteger(call) : call.getLong(0))
        .markFailing()
        .withFastPath(call -> LongPaths.createMapping(0, -maximum, maximum, Math::abs));
  }

  private static void registerBitwise(FunctionTable table, SqlType type) {
    int shiftMask = type.equals(BIGINT) ? 63 : 31;
    int unusedBitCount = Long.numberOfLeadingZeros(NumberRanges.getMaximum(type)) - 1;
    Map.<String, LongBinaryOperator>of(
            "&",
            (left, right) -> left & right,
            "|",
            (left, right) -> left | right,
            "#",
            (left, right) -> left ^ right)
        .forEach(
            (symbol, operator) ->
                table
                    .define(
                        symbol,
                        type,
                        List.of(type, type),
                        call -> operator.applyAsLong(call.getLong(0), call.getLong(1)))
                    .withFastPath(_ -> LongPaths.createCombination(operator)));
    table.define("~", type, List.of(type), call -> ~call.getLong(0));
    table.define(
        "<<",
        type,
        List.of(type, INTEGER),
        call ->
            ((call.getLong(0) << (call.getLong(1) & shiftMask)) << unusedBitCount)
                >> unusedBitCount);
    table.define(
        ">>",
        type,
        List.of(type, INTEGER),
        call -> call.getLong(0) >> (call.getLong(1) & shiftMask));
  }

  private static void registerNumerics(FunctionTable table) {
    List<SqlType> pair = List.of(NUMERIC, NUMERIC);
    table
        .define(
            "+",
            NUMERIC,
            pair,
            call -> Decimals.checkRange(call.getDecimal(0).add(call.getDecimal(1))))
        .withResultType(ArithmeticOperators::deriveSumType)
        .withFastPath(call -> createNumericAddition(call, 1));
    table
        .define(
            "-",
            NUMERIC,
            pair,
            call -> Decimals.checkRange(call.getDecimal(0).subtract(call.getDecimal(1))))
        .withResultType(ArithmeticOperators::deriveSumType)
        .withFastPath(call -> createNumericAddition(call, -1));
    table
        .define(
            "*", NUMERIC, pair, call -> Decimals.multiply(call.getDecimal(0), call.getDecimal(1)))
        .withResultType(ArithmeticOperators::deriveProductType)
        .withFastPath(
            call ->
                hasLongResult(call)
                    ? LongPaths.createNarrowProduct(Long.MAX_VALUE)
                    : NumericPaths.createProduct());
    Predicate<Arguments> hasSafeDivisor =
        call -> call.hasValue(1) && call.getDecimal(1).signum() != 0;
    table
        .define("/", NUMERIC, pair, call -> Decimals.divide(call.getDecimal(0), call.getDecimal(1)))
        .markFailingUnless(hasSafeDivisor)
        .withFastPath(_ -> NumericPaths.createQuotient());
    table
        .define(
            "% mod",
            NUMERIC,
            pair,
            call -> call.getDecimal(0).subtract(divideIntegral(call).multiply(call.getDecimal(1))))
        .markFailingUnless(hasSafeDivisor)
        .withFastPath(_ -> NumericPaths.createOperation(Decimal128::tryTakeRemainder));
    table
        .define("div", NUMERIC, pair, call -> Decimals.checkRange(divideIntegral(call)))
        .markFailingUnless(hasSafeDivisor);
    table
        .define("+", NUMERIC, List.of(NUMERIC), call -> call.getValue(0))
        .withResultType(call -> call.getType(0));
    table
        .define("-", NUMERIC, List.of(NUMERIC), call -> call.getDecimal(0).negate())
        .withResultType(call -> call.getType(0))
        .withFastPath(
            call ->
                hasLongResult(call)
                    ? LongPaths.createLinear(0, -1, 0, Long.MIN_VALUE, Long.MAX_VALUE)
                    : NumericPaths.createOperation(
                        (value, _) -> {
                          value.negateIf(true);
                          return true;
                        }));
    table
        .define("@ abs", NUMERIC, List.of(NUMERIC), call -> call.getDecimal(0).abs())
        .withResultType(call -> call.getType(0))
        .withFastPath(
            call ->
                hasLongResult(call)
                    ? LongPaths.createMapping(0, Long.MIN_VALUE, Long.MAX_VALUE, Math::abs)
                    : NumericPaths.createOperation(
                        (value, _) -> {
                          value.negateIf(value.getSign() < 0);
                          return true;
                        }));
  }

  static boolean hasLongResult(Arguments call) {
    return call.getResultType().getPhysicalType() == PhysicalType.LONG;
  }

  private static SqlType deriveSumType(Arguments call) {
    SqlType cover = TypeCoercion.coverNumerics(call.getType(0), call.getType(1));
    return deriveType(call, cover.precision() + 1, cover.scale());
  }

  private static SqlType deriveProductType(Arguments call) {
    return deriveType(
        call,
        call.getType(0).precision() + call.getType(1).precision(),
        call.getType(0).scale() + call.getType(1).scale());
  }

  private static SqlType deriveType(Arguments call, int precision, int scale) {
    boolean isBounded =
        call.getType(0).precision() > 0
            && call.getType(1).precision() > 0
            && precision <= MAX_DERIVED_PRECISION;
    return isBounded ? SqlType.createNumeric(precision, scale) : NUMERIC;
  }

  private static FastPath createNumericAddition(Arguments call, int sign) {
    if (!hasLongResult(call)) {
      return NumericPaths.createOperation(sign > 0 ? Decimal128::tryAdd : Decimal128::trySubtract);
    }
    int scale = call.getResultType().scale();
    return LongPaths.createWeightedSum(
        ScaledLongs.getPowerOfTen(scale - call.getType(0).scale()),
        sign * ScaledLongs.getPowerOfTen(scale - call.getType(1).scale()));
  }

  private static BigDecimal divideIntegral(Arguments call) {
    checkDivisor(call.getDecimal(1).signum());
    return call.getDecimal(0).divide(call.getDecimal(1), 0, RoundingMode.DOWN);
  }

  private static long computeInteger(Arguments call, LongBinaryOperator exactOperator) {
    try {
      return NumberRanges.checkInteger(
          exactOperator.applyAsLong(call.getLong(0), call.getLong(1)), call.getResultType());
    } catch (ArithmeticException overflow) {
      throw NumberRanges.createOutOfRange(call.getResultType());
    }
  }

  private static long negateInteger(Arguments call) {
    return NumberRanges.checkInteger(
        BigInteger.valueOf(call.getLong(0)).negate(), call.getResultType());
  }

  private static long checkDivisor(long divisor) {
    if (divisor == 0) {
      throw Decimals.createDivisionByZero();
    }
    return divisor;
  }

  private static double computeFloat(char symbol, double left, double right, SqlType type) {
    if (symbol == '/' && right == 0 && !Double.isNaN(left)) {
      throw Decimals.createDivisionByZero();
    }
    boolean hasInfinity = Double.isInfinite(left) || Double.isInfinite(right);
    boolean isZeroValid = symbol == '+' || symbol == '-' || left == 0 || right == 0 || hasInfinity;
    return NumberRanges.checkFloat(
        DoublePaths.compute(symbol, left, right), type, hasInfinity, isZeroValid);
  }
}
