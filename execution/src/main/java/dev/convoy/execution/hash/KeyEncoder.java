package dev.convoy.execution.hash;

import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.LongVector;
import java.util.List;
import java.util.function.Function;

/**
 * Maps keys of any types one to one to small longs, once it has seen all keys that have to be told
 * apart.
 */
public final class KeyEncoder {
  private final KeyPacker packer;
  private final KeyScratch scratch = new KeyScratch();

  public KeyEncoder(List<SqlType> keyTypes) {
    packer = new KeyPacker(keyTypes);
  }

  /**
   * Extends the mapping to {@code keys}, which may change all codes. Returns false if the keys are
   * too wide.
   */
  public boolean includeKeys(Batch keys) {
    return packer.packKeys(keys, scratch, true) || packer.widenLayout(keys, scratch, false);
  }

  /** Returns the bits of the largest code. */
  public int getBitCount() {
    return packer.getBitCount();
  }

  /**
   * Returns a function for one thread from keys to their codes, which are borrowed until its next
   * call. A key that was not included may get a negative code, and never that of another key. No
   * key may be included afterwards.
   */
  public Function<Batch, LongVector> createMapping() {
    KeyScratch threadScratch = new KeyScratch();
    LongVector codes = new LongVector(SqlType.BIGINT);
    return keys -> {
      int rowCount = keys.getRowCount();
      packer.packKeys(keys, threadScratch, false);
      codes.reset(rowCount);
      System.arraycopy(threadScratch.getWords(rowCount), 0, codes.getValues(), 0, rowCount);
      return codes;
    };
  }
}
