package dev.convoy.types.kernel;

import dev.convoy.types.vector.FlatVector;
import java.util.stream.IntStream;
import dev.convoy.types.vector.Vector;
import dev.convoy.types.numeric.ScaledLongs;
import java.util.stream.LongStream;
import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.numeric.Decimal128;
/**
 * Numeric division without an integer division, in short loops whose iterations overlap. A floating-point quotient gives the scale, and is within 2^19 of the unscaled result; so its remainder fits a long and can be computed modulo 2^64. Other rows use {@link Decimal128#tryDivide}.
 */
public final class QuotientPath implements FastPath {
private static final int MAX_DIVIDEND_BITS = 53;
private static final int MAX_DIVISOR_BITS = 42;
private static final int MAX_OPERAND_SCALE = 15;
private static final int MIN_WEIGHT = -8;
private static final int MAX_WEIGHT = 3;
/** The powers of ten modulo 2^64. */
private static final long[] WRAPPED_POWERS = LongStream.iterate(1, power -> power * 10).limit(Byte.MAX_VALUE + 1).toArray();
/** The powers of 10,000 from {@link #MIN_WEIGHT} on. */
private static final double[] GROUP_POWERS = IntStream.rangeClosed(MIN_WEIGHT, MAX_WEIGHT).mapToDouble(weight -> Math.pow(10_000, weight)).toArray();
/** The powers of ten from {@code -MAX_OPERAND_SCALE} on. */
private static final double[] SCALE_FACTORS = IntStream.rangeClosed(-MAX_OPERAND_SCALE, MAX_OPERAND_SCALE).mapToDouble(exponent -> Math.pow(10, exponent)).toArray();

private final NumericOperand dividends = new NumericOperand();
private final NumericOperand divisors = new NumericOperand();
private final Decimal128 quotient = new Decimal128();
private final Decimal128 operand = new Decimal128();
private double[] reciprocals = new double[0];
private int[] scales = new int[0];
private int[] otherRows = new int[0];

@Override public boolean tryApply(Vector[] arguments, FlatVector output) {
NumericVector result = (NumericVector) output;
int rowCount = result.getRowCount();
dividends.load(arguments[0]);
divisors.load(arguments[1]);
if (scales.length < rowCount) { reciprocals = new double[rowCount]; scales = new int[rowCount]; otherRows = new int[rowCount]; }
int otherCount = selectScales(rowCount);
divideRows(result);
for (int i = 0; i < otherCount; i++) {
int row = otherRows[i];
if (result.isNull(row)) { quotient.setValue(0, 0); }
else if (!(dividends.tryLoadRow(row, quotient) && divisors.tryLoadRow(row, operand) && quotient.tryDivide(operand))) { return false; }
result.setDecimal(row, quotient);
}
return true;
}

/**
 * The weight by which PostgreSQL chooses the scale is that of the quotient in base 10,000, unless both operands start with the same group of digits. Then the quotient is within a factor 2 of a power of 10,000. Returns the number of other rows.
 */
private int selectScales(int rowCount) {
int otherCount = 0;
for (int row = 0; row < rowCount; row++) {
long dividend = Math.abs(dividends.getUnscaled()[row]);
long divisor = Math.abs(divisors.getUnscaled()[row]);
int dividendScale = dividends.getScales()[row];
int divisorScale = divisors.getScales()[row];
reciprocals[row] = 1.0 / divisor;
double value = dividend * reciprocals[row] * SCALE_FACTORS[(divisorScale & MAX_OPERAND_SCALE) - (dividendScale & MAX_OPERAND_SCALE) + MAX_OPERAND_SCALE];
// 1233 / 16384 approximates the logarithm of 2 in base 10,000.
int weight = Math.clamp((Math.getExponent(value) * 1233L) >> 14, MIN_WEIGHT, MAX_WEIGHT);
double power = GROUP_POWERS[weight - MIN_WEIGHT];
int scale = 16 - 4 * weight;
long excess = (dividend >>> MAX_DIVIDEND_BITS) | ((divisor - 1) >>> MAX_DIVISOR_BITS) | ((dividendScale | divisorScale) >>> 4);
int otherMask = (int) ((-excess | (scale - Math.max(dividendScale, divisorScale)) | Double.doubleToRawLongBits(value - 2.001 * power) | Double.doubleToRawLongBits(9999 * power - value)) >> 63);
scales[row] = scale;
otherRows[otherCount] = row;
otherCount -= otherMask;
}
return otherCount;
}

/** Gives the other rows arbitrary values. */
private void divideRows(NumericVector result) {
for (int row = 0, rowCount = result.getRowCount(); row < rowCount; row++) {
long sign = (dividends.getUnscaled()[row] ^ divisors.getUnscaled()[row]) >> 63;
long dividend = Math.abs(dividends.getUnscaled()[row]);
long divisor = Math.abs(divisors.getUnscaled()[row]);
int shift = (scales[row] + divisors.getScales()[row] - dividends.getScales()[row]) & Byte.MAX_VALUE;
long upper = (long) (dividend * reciprocals[row] * ScaledLongs.getDoublePowerOfTen(shift) * 0x1p-18);
long remainder = dividend * WRAPPED_POWERS[shift] - (upper << 18) * divisor;
// The rounded quotient of the remainder, or one less.
long rest = (long) Math.floor(remainder * reciprocals[row] + 0.499);
rest += (divisor - 1 - 2 * (remainder - rest * divisor)) >>> 63;
upper = (upper ^ sign) - sign;
rest = (rest ^ sign) - sign;
quotient.setValue((upper + (rest >> 18)) >> 46, (upper << 18) + rest, scales[row]);
result.setDecimal(row, quotient);
}}
}
