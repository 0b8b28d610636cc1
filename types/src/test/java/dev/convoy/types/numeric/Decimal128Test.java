package dev.convoy.types.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;

final class Decimal128Test {
  private final Random random = new Random(1);
  private int maxBitCount = 128;

  @Test
  void addsAsBigDecimalDoes() {
    compareOperations(Decimal128::tryAdd, BigDecimal::add);
    compareOperations(Decimal128::trySubtract, BigDecimal::subtract);
  }

  @Test
  void multipliesAsBigDecimalDoes() {
    compareOperations(Decimal128::tryMultiply, BigDecimal::multiply);
  }

  @Test
  void dividesAsDecimalsDoes() {
    compareOperations(Decimal128::tryDivide, Decimals::divide);
    maxBitCount = 56;
    compareOperations(Decimal128::tryDivide, Decimals::divide);
  }

  @Test
  void roundsAsBigDecimalDoes() {
    for (RoundingMode mode :
        List.of(
            RoundingMode.HALF_UP, RoundingMode.DOWN, RoundingMode.FLOOR, RoundingMode.CEILING)) {
      compareOperations(
          (left, right) -> left.tryRound(right.getScale(), mode),
          (left, right) -> left.setScale(right.scale(), mode));
    }
  }

  @Test
  void convertsToNearestDouble() {
    Decimal128 value = new Decimal128();
    for (int i = 0; i < 200_000; i++) {
      // Halfway between two doubles, or one unit in the last digit beside that.
      BigDecimal tie =
          BigDecimal.valueOf(random.nextLong(1L << 53, 1L << 54) | 1)
              .multiply(new BigDecimal(Math.scalb(1.0, random.nextInt(-20, 20))));
      BigDecimal nearTie = tie.add(tie.ulp().multiply(BigDecimal.valueOf(random.nextInt(-1, 2))));
      for (BigDecimal decimal : List.of(createValue(), nearTie, nearTie.negate())) {
        if (value.trySetValue(decimal)) {
          assertThat(value.toDouble()).as("%s", decimal).isEqualTo(decimal.doubleValue());
        }
      }
    }
  }

  private void compareOperations(
      BiPredicate<Decimal128, Decimal128> operation, BinaryOperator<BigDecimal> expected) {
    Decimal128 result = new Decimal128();
    Decimal128 operand = new Decimal128();
    int acceptedCount = 0;
    for (int i = 0; i < 200_000; i++) {
      BigDecimal left = createValue();
      BigDecimal right = createValue();
      if (result.trySetValue(left)
          && operand.trySetValue(right)
          && operation.test(result, operand)) {
        acceptedCount++;
        assertThat(result.toBigDecimal())
            .as("%s and %s", left, right)
            .isEqualTo(expected.apply(left, right));
      }
    }
    assertThat(acceptedCount).isGreaterThan(40_000);
  }

  /** Favours the neighbours of powers of two and ten, at which carries and roundings change. */
  private BigDecimal createValue() {
    BigInteger base =
        switch (random.nextInt(4)) {
          case 0 -> BigInteger.TWO.pow(random.nextInt(maxBitCount));
          case 1 ->
              BigInteger.TEN
                  .pow(random.nextInt(maxBitCount * 3 / 10))
                  .multiply(BigInteger.valueOf(random.nextInt(1, 6)));
          default -> new BigInteger(random.nextInt(maxBitCount), random);
        };
    BigInteger unscaled = base.add(BigInteger.valueOf(random.nextInt(-1, 2)));
    return new BigDecimal(
        random.nextBoolean() ? unscaled : unscaled.negate(),
        random.nextInt(random.nextBoolean() ? 7 : 41));
  }
}
