package dev.convoy.storage;

import dev.convoy.plan.catalog.TableDescriptor;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * What a reader sees: the transactions committed through {@code version}, and the prepares of its
 * own {@code transaction} with a statement number below {@code statementNumber}.
 *
 * @param outcomes includes every commit on this shard above the replica's resolved version, through
 *     {@code version}
 * @param writeFingerprint the sum of {@link #hashWriteNumber} over those prepares
 * @param changes the changed rows to read instead of the visible ones, or null
 */
public record ReadSnapshot(
    long version,
    List<Outcome> outcomes,
    @Nullable TransactionId transaction,
    int statementNumber,
    long writeFingerprint,
    @Nullable RowChanges changes) {
  /**
   * The writes to indexes are numbered from here. They change only the upper half of a fingerprint,
   * so they may reach a shard later, also during a scan of a table.
   */
  public static final int FIRST_INDEX_WRITE_NUMBER = 1 << 30;

  public ReadSnapshot(
      long version,
      List<Outcome> outcomes,
      @Nullable TransactionId transaction,
      int statementNumber,
      long writeFingerprint) {
    this(version, outcomes, transaction, statementNumber, writeFingerprint, null);
  }

  /** Creates the snapshot of a reader without writes of its own. */
  public ReadSnapshot(long version, List<Outcome> outcomes) {
    this(version, outcomes, null, 0, 0);
  }

  public static long hashWriteNumber(int writeNumber) {
    long hash = new SplittableRandom(writeNumber).nextLong();
    return writeNumber >= FIRST_INDEX_WRITE_NUMBER ? hash << Integer.SIZE : hash;
  }

  /**
   * Returns whether prepares with {@code fingerprint} are all that a scan of {@code table} must
   * see.
   */
  public boolean matchesFingerprint(long fingerprint, TableDescriptor table) {
    return table.isIndexStorage()
        ? fingerprint == writeFingerprint
        : (int) fingerprint == (int) writeFingerprint;
  }
}
