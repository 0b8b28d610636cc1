package dev.convoy.types.kernel;

import dev.convoy.types.numeric.Decimal128;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.LongVector;
import dev.convoy.types.vector.NumericVector;
import dev.convoy.types.vector.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads integers and numerics of either representation as unscaled values with a scale per row. */
public final class NumericOperand {
  private final FlatOperand operand = new FlatOperand();
  private byte[] fixedScales = new byte[0];
  private long[] unscaled = new long[0];
  private byte[] scales = fixedScales;
  private @Nullable NumericVector wideSource;

  public void load(Vector vector) {
    FlatVector flat = operand.flatten(vector);
    wideSource = flat instanceof NumericVector numerics && !numerics.isCompact() ? numerics : null;
    if (flat instanceof NumericVector numerics) {
      unscaled = numerics.getUnscaled();
      scales = numerics.getScales();
      return;
    }
    unscaled = ((LongVector) flat).getValues();
    if (fixedScales.length < unscaled.length) {
      fixedScales = new byte[unscaled.length];
      Arrays.fill(fixedScales, (byte) flat.getType().scale());
    }
    scales = fixedScales;
  }

  public long[] getUnscaled() {
    return unscaled;
  }

  /** Returns the scales, which may be {@link NumericVector#WIDE}. */
  public byte[] getScales() {
    return scales;
  }

  /** Returns the scale of the first {@code rowCount} rows, or WIDE if they differ. */
  public int findUniformScale(int rowCount) {
    return NumericVector.findUniformScale(scales, rowCount);
  }

  /** Copies a non-NULL row to {@code target}. Returns false if it does not fit. */
  public boolean tryLoadRow(int row, Decimal128 target) {
    if (wideSource != null) {
      return wideSource.tryLoad(row, target);
    }
    target.setValue(unscaled[row], scales[row]);
    return true;
  }
}
