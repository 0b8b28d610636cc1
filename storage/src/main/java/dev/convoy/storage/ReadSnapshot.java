package dev.convoy.storage;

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
    return new SplittableRandom(writeNumber).nextLong();
  }
}
