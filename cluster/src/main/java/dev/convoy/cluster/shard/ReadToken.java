package dev.convoy.cluster.shard;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.storage.RowChanges;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.Tag;
import org.jspecify.annotations.Nullable;

/**
 * What a replica needs to read one snapshot.
 *
 * @param position covers every visible prepare, and the entry that resolved the base version
 * @param transaction the reader's transaction, if it has prepared writes on this shard
 * @param writeFingerprint identifies those writes; see {@link ReadSnapshot}
 * @param changes the changed rows to read instead of the visible ones, or null
 */
@Tag("ReadToken")
public record ReadToken(
    LogPosition position,
    Resolution resolution,
    @Nullable TransactionId transaction,
    int statementNumber,
    long writeFingerprint,
    @Nullable RowChanges changes) {
  public ReadToken(
      LogPosition position,
      Resolution resolution,
      @Nullable TransactionId transaction,
      int statementNumber,
      long writeFingerprint) {
    this(position, resolution, transaction, statementNumber, writeFingerprint, null);
  }

  public ReadToken withChanges(RowChanges newChanges) {
    return new ReadToken(
        position, resolution, transaction, statementNumber, writeFingerprint, newChanges);
  }

  /** Returns the token of an earlier committed state, which the caller keeps above the horizon. */
  public ReadToken withVersion(long version) {
    return new ReadToken(
        position,
        new Resolution(resolution.baseVersion(), version, resolution.outcomes()),
        null,
        0,
        0);
  }
}
