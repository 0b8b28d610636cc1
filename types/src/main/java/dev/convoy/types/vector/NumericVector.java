package dev.convoy.types.vector;

import dev.convoy.types.BoxedValues;
import dev.convoy.types.SqlType;
import dev.convoy.types.numeric.Decimal128;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * Numerics with a scale per row. A row is <em>compact</em>, {@code unscaled[i] * 10^-scales[i]}
 * with a scale from 0 to 127, unless its scale is {@link #WIDE}. A wide row is stored in 128 bits
 * if it fits a {@link Decimal128}, and as a BigDecimal otherwise. Scales are never negative in
 * boxed values.
 */
public final class NumericVector extends FlatVector {
  /**
   * The scale entry of a row whose value is only available from {@link #tryLoad} and {@link
   * #getDecimal}.
   */
  public static final byte WIDE = -1;

  private static final int BOXED_VALUE_BYTES = 104;

  private long[] unscaled = new long[0];
  private byte[] scales = new byte[0];
  // The next three arrays grow only once a row needs them. A boxed row has the wide scale WIDE.
  private long[] highHalves = new long[0];
  private byte[] wideScales = new byte[0];
  private BigDecimal[] boxedValues = new BigDecimal[0];
  private boolean hasWideRows;
  private long boxedDigitBytes;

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
    return !hasWideRows;
  }

  public BigDecimal getDecimal(int row) {
    if (scales[row] != WIDE) {
      return BigDecimal.valueOf(unscaled[row], scales[row]);
    }
    Decimal128 value = new Decimal128();
    return tryLoad(row, value) ? value.toBigDecimal() : boxedValues[row];
  }

  /** Copies a non-NULL row to {@code target}. Returns false if it does not fit. */
  public boolean tryLoad(int row, Decimal128 target) {
    if (row >= highHalves.length) {
      target.setValue(unscaled[row], scales[row]);
      return true;
    }
    int scale = getWideScale(row);
    target.setValue(getHighHalf(row), unscaled[row], scale);
    return scale != WIDE;
  }

  /**
   * Returns the scale of any row, or {@link #WIDE} if it is boxed. The vector must not be compact.
   * Quotients are compact or wide at random, so a branch would be mispredicted.
   */
  public int getWideScale(int row) {
    int scale = scales[row];
    return scale & (wideScales[row] | ~(scale >> 31));
  }

  /** Returns the upper 64 bits of a row that is not boxed. The vector must not be compact. */
  public long getHighHalf(int row) {
    long sign = unscaled[row] >> 63;
    return sign ^ ((sign ^ highHalves[row]) & (scales[row] >> 31));
  }

  /** Returns the heap of the boxed values among the rows {@code [start, end)}. */
  public long estimateBoxedBytes(int start, int end) {
    long byteCount = 0;
    for (int row = start; row < Math.min(end, boxedValues.length); row++) {
      if (!isNull(row) && getWideScale(row) == WIDE) {
        byteCount += BOXED_VALUE_BYTES + BoxedValues.countDigitBytes(boxedValues[row]);
      }
    }
    return byteCount;
  }

  /** Returns the value of {@code scales[0, count)}, or {@link #WIDE} if they differ. */
  public static int findUniformScale(byte[] scales, int count) {
    return count > 0 && Arrays.equals(scales, 0, count - 1, scales, 1, count) ? scales[0] : WIDE;
  }

  /** Completes all rows, whose lower 64 bits and scales the owner has written. */
  public void setHighHalves(long[] values) {
    long wideMask = 0;
    for (int row = 0; row < rowCount && wideMask == 0; row++) {
      wideMask = Decimal128.getWideMask(values[row], unscaled[row]);
    }
    if (wideMask != 0) {
      enableWideRows();
      System.arraycopy(values, 0, highHalves, 0, rowCount);
      System.arraycopy(scales, 0, wideScales, 0, rowCount);
      markWideRows(values, unscaled, scales, rowCount);
    }
  }

  private static void markWideRows(long[] highHalves, long[] lowHalves, byte[] scales, int count) {
    for (int row = 0; row < count; row++) {
      scales[row] |= (byte) Decimal128.getWideMask(highHalves[row], lowHalves[row]);
    }
  }

  public void setDecimal(int row, Decimal128 value) {
    unscaled[row] = value.getLow();
    if (hasWideRows) {
      highHalves[row] = value.getHigh();
      wideScales[row] = (byte) value.getScale();
      scales[row] = (byte) (value.getScale() | value.getWideMask());
    } else if (value.isCompact()) {
      scales[row] = (byte) value.getScale();
    } else {
      setWide(row, value.getHigh(), (byte) value.getScale());
    }
  }

  public void setDecimal(int row, BigDecimal decimal) {
    BigDecimal value =
        decimal.scale() < 0 ? decimal.setScale(0, RoundingMode.UNNECESSARY) : decimal;
    if (value.scale() <= Byte.MAX_VALUE && value.precision() <= SqlType.MAX_LONG_PRECISION) {
      unscaled[row] = value.scaleByPowerOfTen(value.scale()).longValue();
      scales[row] = (byte) value.scale();
      return;
    }
    Decimal128 wide = new Decimal128();
    if (wide.trySetValue(value)) {
      setDecimal(row, wide);
    } else {
      setBoxed(row, value);
    }
  }

  private void enableWideRows() {
    if (highHalves.length < scales.length) {
      highHalves = Arrays.copyOf(highHalves, scales.length);
      wideScales = Arrays.copyOf(wideScales, scales.length);
    }
    hasWideRows = true;
  }

  private void setWide(int row, long highHalf, byte scale) {
    enableWideRows();
    highHalves[row] = highHalf;
    wideScales[row] = scale;
    scales[row] = WIDE;
  }

  private void setBoxed(int row, BigDecimal value) {
    if (boxedValues.length < scales.length) {
      boxedValues = Arrays.copyOf(boxedValues, scales.length);
    }
    boxedValues[row] = value;
    boxedDigitBytes += BoxedValues.countDigitBytes(value);
    setWide(row, 0, WIDE);
  }

  @Override
  public int compareRows(int row, FlatVector other, int otherRow) {
    NumericVector numeric = (NumericVector) other;
    if (scales[row] != WIDE && scales[row] == numeric.scales[otherRow]) {
      return Long.compare(unscaled[row], numeric.unscaled[otherRow]);
    }
    Decimal128 left = new Decimal128();
    Decimal128 right = new Decimal128();
    return tryLoad(row, left) && numeric.tryLoad(otherRow, right) && left.trySubtract(right)
        ? left.getSign()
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
    if (hasWideRows) {
      hasWideRows = false;
      boxedValues = new BigDecimal[0];
      boxedDigitBytes = 0;
      Arrays.fill(scales, (byte) 0);
    }
  }

  @Override
  void growValues(int newCapacity) {
    unscaled = Arrays.copyOf(unscaled, newCapacity);
    scales = Arrays.copyOf(scales, newCapacity);
    if (hasWideRows) {
      enableWideRows();
    }
  }

  @Override
  void copyRange(FlatVector source, int offset, int start, int count) {
    NumericVector input = (NumericVector) source;
    System.arraycopy(input.unscaled, offset, unscaled, start, count);
    System.arraycopy(input.scales, offset, scales, start, count);
    if (!input.isCompact() && containsWideRow(start, count)) {
      enableWideRows();
      System.arraycopy(input.highHalves, offset, highHalves, start, count);
      System.arraycopy(input.wideScales, offset, wideScales, start, count);
    }
    for (int i = 0; input.boxedValues.length > 0 && i < count; i++) {
      copyBoxed(input, offset + i, start + i);
    }
  }

  @Override
  void copySelected(FlatVector source, int[] rows, int offset, int start, int count) {
    NumericVector input = (NumericVector) source;
    for (int i = 0; i < count; i++) {
      unscaled[start + i] = input.unscaled[rows[offset + i]];
      scales[start + i] = input.scales[rows[offset + i]];
    }
    if (!input.isCompact() && containsWideRow(start, count)) {
      enableWideRows();
      for (int i = 0; i < count; i++) {
        highHalves[start + i] = input.highHalves[rows[offset + i]];
        wideScales[start + i] = input.wideScales[rows[offset + i]];
      }
    }
    for (int i = 0; input.boxedValues.length > 0 && i < count; i++) {
      copyBoxed(input, rows[offset + i], start + i);
    }
  }

  private boolean containsWideRow(int start, int count) {
    for (int row = start; row < start + count; row++) {
      if (scales[row] == WIDE) {
        return true;
      }
    }
    return false;
  }

  private void copyBoxed(NumericVector source, int sourceRow, int row) {
    if (source.getWideScale(sourceRow) == WIDE) {
      setBoxed(row, source.boxedValues[sourceRow]);
    }
  }

  @Override
  long getValueBytes() {
    return 9L * (scales.length + highHalves.length)
        + (long) BOXED_VALUE_BYTES * boxedValues.length
        + boxedDigitBytes;
  }
}
