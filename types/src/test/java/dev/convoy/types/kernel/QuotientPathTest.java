package dev.convoy.types.kernel;

import java.util.stream.Stream;
import java.math.BigDecimal;
import java.util.Random;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.numeric.ScaledLongs;
import dev.convoy.types.kernel.QuotientPath;
import java.util.List;
import dev.convoy.types.SqlType;
import dev.convoy.types.numeric.Decimals;
import dev.convoy.types.vector.Vector;
import org.junit.jupiter.api.Test;
import dev.convoy.types.vector.NumericVector;
import static org.assertj.core.api.Assertions.assertThat;
final class QuotientPathTest {
private final Random random = new Random(1);

@Test void dividesAsDecimalsDoes() {
QuotientPath path = new QuotientPath();
NumericVector result = new NumericVector(SqlType.NUMERIC);
int acceptedCount = 0;
for (int batch = 0; batch < 100_000; batch++) {
List<BigDecimal> dividends = Stream.generate(this::createValue).limit(4).toList();
List<BigDecimal> divisors = Stream.generate(this::createValue).limit(4).toList();
result.reset(4);
if (path.tryApply(new Vector[] {FlatVector.of(SqlType.NUMERIC, dividends), FlatVector.of(SqlType.NUMERIC, divisors)}, result)) {
acceptedCount++;
for (int row = 0; row < 4; row++) { assertThat(result.getValue(row)).as("%s / %s", dividends.get(row), divisors.get(row)).isEqualTo(Decimals.divide(dividends.get(row), divisors.get(row))); }
}}
assertThat(acceptedCount).isGreaterThan(50_000);
}

/** Powers of two give exact ties, and the neighbours of powers of ten change the scale. */
private BigDecimal createValue() {
long base = switch (random.nextInt(4)) {
case 0 -> 1L << random.nextInt(56);
case 1 -> ScaledLongs.getPowerOfTen(random.nextInt(17)) * random.nextInt(1, 4);
default -> random.nextLong() >>> random.nextInt(8, 62);
};
return BigDecimal.valueOf((random.nextBoolean() ? base : -base) + random.nextInt(-1, 2), random.nextInt(random.nextBoolean() ? 4 : 18));
}
}
