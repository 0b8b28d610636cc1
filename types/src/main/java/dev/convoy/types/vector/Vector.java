package dev.convoy.types.vector;

import dev.convoy.types.SqlType;
import org.jspecify.annotations.Nullable;

/** The values of one column for a sequence of rows. */
public sealed interface Vector permits FlatVector, DictionaryVector, ConstantVector {
  SqlType getType();

  int getRowCount();

  /** Returns false only if no row is NULL. */
  boolean mayHaveNulls();

  boolean isNull(int row);

  /** Returns the boxed value of {@code row}. */
  @Nullable Object getValue(int row);

  /** Returns the rows without an encoding; a flat vector returns itself. */
  FlatVector flatten();
}
