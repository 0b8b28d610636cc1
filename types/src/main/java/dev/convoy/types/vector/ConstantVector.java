package dev.convoy.types.vector;

import dev.convoy.types.SqlType;
import org.jspecify.annotations.Nullable;

/** One value, possibly NULL, repeated for every row. */
public final class ConstantVector implements Vector {
  private final FlatVector singleRow;
  private final int rowCount;

  /** Repeats row 0 of {@code singleRow}. */
  public ConstantVector(FlatVector singleRow, int rowCount) {
    this.singleRow = singleRow;
    this.rowCount = rowCount;
  }

  public static ConstantVector of(SqlType type, @Nullable Object value, int rowCount) {
    FlatVector singleRow = FlatVector.create(type);
    singleRow.appendValue(value);
    return new ConstantVector(singleRow, rowCount);
  }

  public FlatVector getSingleRow() {
    return singleRow;
  }

  @Override
  public SqlType getType() {
    return singleRow.getType();
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public boolean mayHaveNulls() {
    return singleRow.isNull(0);
  }

  @Override
  public boolean isNull(int row) {
    return singleRow.isNull(0);
  }

  @Override
  public @Nullable Object getValue(int row) {
    return singleRow.getValue(0);
  }

  @Override
  public FlatVector flatten() {
    FlatVector flat = FlatVector.create(getType());
    flat.appendAll(this);
    return flat;
  }
}
