package dev.convoy.cluster.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.convoy.cluster.lock.RowKeys;
import dev.convoy.cluster.metadata.CommitRequest.TableChange;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.DeletedRange;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.write.RowLists;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deletes and then inserts on one table, ready for one shard or, if it is replicated, for all.
 *
 * @param change the rows that the write adds to the totals of its statement
 * @param lockKeys the ascending {@link RowKeys} of the changed rows; null if they are unknown
 * @param checkedKeys those of {@code checkedRowIds}
 */
record EncodedWrite(
    TableDescriptor table,
    int statementNumber,
    int writeNumber,
    TableChange change,
    long[] deletedRowIds,
    byte[] payload,
    long[] checkedRowIds,
    boolean isDeleteOptional,
    long @Nullable [] lockKeys,
    long[] checkedKeys,
    @Nullable DeletedRange deletedRange) {
  private static final int OVERHEAD_BYTES = 256;

  static EncodedWrite createRangeDelete(
      TableDescriptor table,
      int statementNumber,
      int writeNumber,
      DeletedRange range,
      long rowCount) {
    return new EncodedWrite(
        table,
        statementNumber,
        writeNumber,
        new TableChange(table.tableId(), 0, rowCount),
        new long[0],
        new byte[0],
        new long[0],
        false,
        null,
        new long[0],
        range);
  }

  /**
   * Returns one write with the rows of {@code writes}, which commute, and with the numbers of the
   * last. Returns {@code writes} if that needs another encoding, or a chunk.
   */
  static List<EncodedWrite> mergeWrites(List<EncodedWrite> writes) {
    EncodedWrite last = writes.getLast();
    if (writes.size() == 1
        || !writes.stream()
            .allMatch(
                write -> write.table.equals(last.table) && RowLists.canConcatenate(write.payload))
        || writes.stream().mapToLong(EncodedWrite::estimateBytes).sum()
            > ShardCommand.MAX_CHUNK_BYTES) {
      return writes;
    }
    return List.of(
        new EncodedWrite(
            last.table,
            last.statementNumber,
            last.writeNumber,
            writes.stream().map(EncodedWrite::change).reduce(TableChange::add).orElseThrow(),
            Longs.concat(writes.stream().map(EncodedWrite::deletedRowIds).toArray(long[][]::new)),
            RowLists.concatenatePayloads(Lists.transform(writes, EncodedWrite::payload)),
            new long[0],
            writes.stream().anyMatch(EncodedWrite::isDeleteOptional),
            RowKeys.sortDistinct(
                Longs.concat(
                    writes.stream()
                        .map(write -> requireNonNull(write.lockKeys))
                        .toArray(long[][]::new))),
            new long[0],
            null));
  }

  long estimateBytes() {
    return OVERHEAD_BYTES
        + payload.length
        + (long) Long.BYTES
            * (deletedRowIds.length
                + checkedRowIds.length
                + (lockKeys == null ? 0 : lockKeys.length));
  }

  /** Returns a leading part of a payload that is too large for one log entry. */
  ShardCommand createChunk(TransactionId transaction, int chunkIndex) {
    int offset = chunkIndex * ShardCommand.MAX_CHUNK_BYTES;
    return new ShardCommand.PayloadChunk(
        transaction,
        writeNumber,
        chunkIndex,
        Arrays.copyOfRange(payload, offset, offset + ShardCommand.MAX_CHUNK_BYTES),
        statementNumber);
  }

  ShardCommand createPrepare(TransactionId transaction) {
    byte[] lastChunk =
        countChunks() == 0
            ? payload
            : Arrays.copyOfRange(
                payload, countChunks() * ShardCommand.MAX_CHUNK_BYTES, payload.length);
    return new ShardCommand.Prepare(
        transaction,
        statementNumber,
        writeNumber,
        table,
        deletedRowIds,
        countChunks(),
        lastChunk,
        checkedRowIds,
        isDeleteOptional,
        deletedRange);
  }

  int countChunks() {
    return Math.max(0, payload.length - 1) / ShardCommand.MAX_CHUNK_BYTES;
  }
}
