package dev.convoy.types.aggregate;

import dev.convoy.types.vector.Batch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Search in the NULL flags of one batch. */
final class NullFlags {
  private static final boolean[] NO_NULLS = new boolean[Batch.MAX_ROW_COUNT];

  private NullFlags() {}

  /** Returns the first NULL row in {@code [start, end)}, or -1. The search is vectorized. */
  static int findNull(boolean @Nullable [] nulls, int start, int end) {
    if (nulls == null || start == end) {
      return -1;
    }
    int offset = nulls[start] ? 0 : Arrays.mismatch(nulls, start, end, NO_NULLS, start, end);
    return offset < 0 ? -1 : start + offset;
  }
}
