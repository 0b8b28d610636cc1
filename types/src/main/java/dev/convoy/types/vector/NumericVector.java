package dev.convoy.types.vector;

import dev.convoy.types.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * Numerics with a scale per row. A row is <em>compact</em>, {@code unscaled[i] * 10^-scales[i]}
 * with a scale from 0 to 127, unless its scale is {@link #WIDE}. Scales are never negative in boxed
 * values.
 */
public final class NumericVector extends FlatVector {
  /** The scale entry of a row whose value is only available from {@link #getDecimal}. */
  public static final byte WIDE = -1;

  private static final BigDecimal[] NO_WIDE_VALUES = new BigDecimal[0];
  private static final int WIDE_VALUE_BYTES = 104;

  private long[] unscaled = new long[0];
  private byte[] scales = new byte[0];
  private BigDecimal[] wideValues = NO_WIDE_VALUES;

  public NumericVector(SqlType type) {
    super(type);
  }

  public long[] getUnscaled() {
    return unscaled;
  }

  public byte[] getScales() {
    return scales;
  }

  /** Returns true only if no row is wide. */
  public boolean isCompact() {
    return wideValues.length == 0;
  }

  public BigDecimal getDecimal(int row) {
    return scales[row] == WIDE ? wideValues[row] : BigDecimal.valueOf(unscaled[row], scales[row]);
  }

  public void setDecimal(int row, BigDecimal decimal) {
    BigDecimal value =
        decimal.scale() < 0 ? decimal.setScale(0, RoundingMode.UNNECESSARY) : decimal;
    if (value.scale() <= Byte.MAX_VALUE && value.precision() <= SqlType.MAX_LONG_PRECISION) {
      unscaled[row] = value.scaleByPowerOfTen(value.scale()).longValue();
      scales[row] = (byte) value.scale();
      return;
    }
    setWide(row, value);
  }

  private void setWide(int row, BigDecimal value) {
    if (wideValues.length < scales.length) {
      wideValues = Arrays.copyOf(wideValues, scales.length);
    }
    wideValues[row] = value;
    scales[row] = WIDE;
  }

  @Override
  public int compareRows(int row, FlatVector other, int otherRow) {
    NumericVector numeric = (NumericVector) other;
    return scales[row] != WIDE && scales[row] == numeric.scales[otherRow]
        ? Long.compare(unscaled[row], numeric.unscaled[otherRow])
        : getDecimal(row).compareTo(numeric.getDecimal(otherRow));
  }

  @Override
  Object box(int row) {
    return getDecimal(row);
  }

  @Override
  void unbox(int row, Object value) {
    setDecimal(row, (BigDecimal) value);
  }

  @Override
  void releaseValues() {
    if (!isCompact()) {
      wideValues = NO_WIDE_VALUES;
      Arrays.fill(scales, (byte) 0);
    }
  }

  @Override
  void growValues(int newCapacity) {
    unscaled = Arrays.copyOf(unscaled, newCapacity);
    scales = Arrays.copyOf(scales, newCapacity);
  }

  @Override
  void copyRange(FlatVector source, int offset, int start, int count) {
    NumericVector input = (NumericVector) source;
    System.arraycopy(input.unscaled, offset, unscaled, start, count);
    System.arraycopy(input.scales, offset, scales, start, count);
    for (int i = 0; !input.isCompact() && i < count; i++) {
      copyWide(input, offset + i, start + i);
    }
  }

  @Override
  void copySelected(FlatVector source, int[] rows, int offset, int start, int count) {
    NumericVector input = (NumericVector) source;
    for (int i = 0; i < count; i++) {
      unscaled[start + i] = input.unscaled[rows[offset + i]];
      scales[start + i] = input.scales[rows[offset + i]];
    }
    for (int i = 0; !input.isCompact() && i < count; i++) {
      copyWide(input, rows[offset + i], start + i);
    }
  }

  private void copyWide(NumericVector source, int sourceRow, int row) {
    if (source.scales[sourceRow] == WIDE) {
      setWide(row, source.wideValues[sourceRow]);
    }
  }

  @Override
  long getValueBytes() {
    return 9L * scales.length + (long) WIDE_VALUE_BYTES * wideValues.length;
  }
}
