package dev.convoy.cluster.gateway;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deletes and then inserts on one table, ready for one shard or, if it is replicated, for all. */
record EncodedWrite(
    TableDescriptor table,
    int statementNumber,
    int writeNumber,
    long[] deletedRowIds,
    byte[] payload,
    long @Nullable [] checkedRowIds) {
  /** Returns the leading parts of a payload that is too large for one log entry. */
  List<ShardCommand> createChunks(TransactionId transaction) {
    List<ShardCommand> chunks = new ArrayList<>();
    for (int chunkIndex = 0; chunkIndex < countChunks(); chunkIndex++) {
      int offset = chunkIndex * ShardCommand.MAX_CHUNK_BYTES;
      chunks.add(
          new ShardCommand.PayloadChunk(
              transaction,
              writeNumber,
              chunkIndex,
              Arrays.copyOfRange(payload, offset, offset + ShardCommand.MAX_CHUNK_BYTES),
              statementNumber));
    }
    return chunks;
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
        checkedRowIds);
  }

  private int countChunks() {
    return Math.max(0, payload.length - 1) / ShardCommand.MAX_CHUNK_BYTES;
  }
}
