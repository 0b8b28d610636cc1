package dev.convoy.types.numeric;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class BatchDividerTest {
  private static final int ROW_COUNT = 8;

  private final Random random = new Random(1);

  @Test
  void dividesAsDecimalsDoes() {
    BatchDivider divider = new BatchDivider();
    Decimal128 quotient = new Decimal128();
    long[] lowHalves = new long[ROW_COUNT];
    byte[] scales = new byte[ROW_COUNT];
    int batchCount = Integer.getInteger("division.batchCount", 50_000);
    int acceptedCount = 0;
    for (int batch = 0; batch < batchCount; batch++) {
      long[] left = createValues(52);
      long[] right = createValues(45);
      int leftScale = random.nextInt(random.nextBoolean() ? 7 : 25);
      int rightScale = random.nextInt(random.nextBoolean() ? 3 : 12);
      if (!divider.tryDivide(left, leftScale, right, rightScale, ROW_COUNT, lowHalves, scales)) {
        continue;
      }
      acceptedCount++;
      for (int row = 0; row < ROW_COUNT; row++) {
        BigDecimal dividend = BigDecimal.valueOf(left[row], leftScale);
        BigDecimal divisor = BigDecimal.valueOf(right[row], rightScale);
        quotient.setValue(divider.getHighHalves()[row], lowHalves[row], scales[row]);
        if (right[row] != 0) {
          assertThat(quotient.toBigDecimal())
              .as("%s / %s", dividend, divisor)
              .isEqualTo(Decimals.divide(dividend, divisor));
        }
      }
    }
    assertThat(acceptedCount).isBetween(batchCount / 4, batchCount - 1);
  }

  /** Favours the values at which leading digits change, and the divisors that cause ties. */
  private long[] createValues(int maxBitCount) {
    boolean isSigned = random.nextBoolean();
    return LongStream.generate(
            () ->
                switch (random.nextInt(4)) {
                  case 0 -> 1L << random.nextInt(maxBitCount);
                  case 1 ->
                      ScaledLongs.getPowerOfTen(random.nextInt(maxBitCount * 3 / 10 - 3))
                          * (random.nextBoolean()
                              ? random.nextInt(1, 4)
                              : random.nextInt(9998, 10_001));
                  default -> random.nextLong(1L << random.nextInt(maxBitCount));
                })
        .map(base -> Math.abs(base + random.nextInt(-1, 2)))
        .map(magnitude -> isSigned && random.nextBoolean() ? -magnitude : magnitude)
        .limit(ROW_COUNT)
        .toArray();
  }
}
