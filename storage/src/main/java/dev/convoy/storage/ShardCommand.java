package dev.convoy.storage;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.Tag;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.Interned;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of a shard's log. Applying a command again has no further effect. */
@Tag("ShardCommand")
public sealed interface ShardCommand {
  /**
   * The most payload bytes in one command. A node holds many copies of each, and the collector
   * gives an array of 1 MiB or more a whole region of 2 MiB.
   */
  int MAX_CHUNK_BYTES = 7 << 17;

  /**
   * Marks rows as deleted and then inserts rows, atomically.
   *
   * @param writeNumber unique among the prepares of the transaction on this shard; a retry repeats
   *     it
   * @param chunkCount how many {@link PayloadChunk} commands precede {@code payload}
   * @param payload the result of {@link PayloadEncoder#encodeRows}, or its last chunk; empty for no
   *     rows
   * @param checkedRowIds distinct rows that stay unchanged and unlocked, but conflict like deleted
   *     ones if another transaction has deleted them
   * @param isDeleteOptional whether {@code deletedRowIds} may name rows that this shard of an index
   *     lacks
   */
  @Tag("Prepare")
  record Prepare(
      TransactionId transaction,
      int statementNumber,
      int writeNumber,
      @Interned TableDescriptor table,
      long[] deletedRowIds,
      int chunkCount,
      byte[] payload,
      long[] checkedRowIds,
      boolean isDeleteOptional,
      @Nullable DeletedRange deletedRange)
      implements ShardCommand {
    public Prepare(
        TransactionId transaction,
        int statementNumber,
        int writeNumber,
        TableDescriptor table,
        long[] deletedRowIds,
        int chunkCount,
        byte[] payload,
        long[] checkedRowIds,
        boolean isDeleteOptional) {
      this(
          transaction,
          statementNumber,
          writeNumber,
          table,
          deletedRowIds,
          chunkCount,
          payload,
          checkedRowIds,
          isDeleteOptional,
          null);
    }

    public Prepare(
        TransactionId transaction,
        int statementNumber,
        int writeNumber,
        TableDescriptor table,
        long[] deletedRowIds,
        int chunkCount,
        byte[] payload) {
      this(
          transaction,
          statementNumber,
          writeNumber,
          table,
          deletedRowIds,
          chunkCount,
          payload,
          new long[0],
          false);
    }
  }

  /**
   * A leading part of a large payload. It is kept until its prepare is accepted, its statement is
   * rolled back or its transaction ends. A rejected prepare may be sent again without its chunks.
   */
  @Tag("PayloadChunk")
  record PayloadChunk(
      TransactionId transaction, int writeNumber, int chunkIndex, byte[] bytes, int statementNumber)
      implements ShardCommand {}

  /**
   * Discards the prepares of the statements in the inclusive range, and rejects those that arrive
   * later.
   */
  @Tag("Rollback")
  record Rollback(TransactionId transaction, int firstStatementNumber, int lastStatementNumber)
      implements ShardCommand {}

  /**
   * Applies {@code outcomes}, then raises the resolved version and the horizon. Lower values change
   * nothing, and the horizon is capped at the resolved version.
   */
  @Tag("Resolve")
  record Resolve(List<Outcome> outcomes, long resolvedVersion, long horizon)
      implements ShardCommand {}

  /**
   * Deletes the rows of a table, dropped at {@code version}, once the horizon reaches that version.
   * It has no effect on a table that an {@link AcceptedLoss} has preserved.
   */
  @Tag("DropTable")
  record DropTable(long tableId, long version) implements ShardCommand {}

  /**
   * Deletes the rows that the losses through {@code lossVersion} have preserved, unless the shard
   * has accepted a later one.
   */
  @Tag("ReleasePreservedRows")
  record ReleasePreservedRows(long lossVersion) implements ShardCommand {}

  /**
   * Forgets a table in which the leader found no row at {@code resolvedVersion}, unless it has a
   * later commit or a pending row. No drop is logged for a table whose creation was rolled back.
   */
  @Tag("RemoveEmptyTable")
  record RemoveEmptyTable(long tableId, long resolvedVersion) implements ShardCommand {}

  /**
   * Merges segments, and recent rows committed through {@code recentRowsVersion}, into one segment.
   * The leader plans it.
   *
   * @param compactionNumber how many compactions precede this one; any other value makes it a no-op
   * @param clusteringOrdinal the column to cluster by, or -1 to choose it from the data
   * @param splitValues ascending values of the table's order column, at which further output
   *     segments may start
   */
  @Tag("Compact")
  record Compact(
      long compactionNumber,
      long tableId,
      long[] segmentIds,
      long recentRowsVersion,
      int clusteringOrdinal,
      @Appended long @Nullable [] splitValues)
      implements ShardCommand {
    public Compact(
        long compactionNumber,
        long tableId,
        long[] segmentIds,
        long recentRowsVersion,
        int clusteringOrdinal) {
      this(compactionNumber, tableId, segmentIds, recentRowsVersion, clusteringOrdinal, null);
    }

    public boolean isFlush() {
      return segmentIds.length == 0 || recentRowsVersion > 0;
    }

    public int getMaxOutputCount() {
      return splitValues == null ? 1 : splitValues.length + 1;
    }

    public Compact withNumber(long number) {
      return new Compact(
          number, tableId, segmentIds, recentRowsVersion, clusteringOrdinal, splitValues);
    }
  }
}
