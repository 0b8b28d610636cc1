package dev.convoy.execution.hash;

import dev.convoy.execution.OperatorContext;
import dev.convoy.runtime.SpillFile;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchBuilder;
import dev.convoy.types.vector.BatchSizes;
import dev.convoy.types.vector.RowPartitioner;
import dev.convoy.types.vector.VectorHasher;
import java.util.Arrays;
import java.util.List;

/**
 * Writes rows to spill files by the hash of their keys. Each {@code depth} uses an independent
 * hash, so that a partition can be partitioned again.
 */
public final class SpillPartitions implements AutoCloseable {
  public static final int PARTITION_COUNT = 32;

  private static final int BUFFERED_ROW_COUNT = 512;

  private final int[] keyIndexes;
  private final long seed;
  private final SpillFile[] files = new SpillFile[PARTITION_COUNT];
  private final VectorHasher hasher = new VectorHasher();
  private final RowPartitioner partitioner = new RowPartitioner(PARTITION_COUNT);
  private final long[] hashes = new long[Batch.MAX_ROW_COUNT];
  private final int[] partitions = new int[Batch.MAX_ROW_COUNT];
  private BatchBuilder[] buffers = new BatchBuilder[PARTITION_COUNT];

  /** Without {@code keyIndexes}, all rows go to partition 0. */
  public SpillPartitions(
      List<SqlType> types, int[] keyIndexes, int depth, OperatorContext context) {
    this.keyIndexes = keyIndexes;
    this.seed = VectorHasher.hashLong(depth + 1L);
    Arrays.setAll(files, _ -> context.createSpillFile(types));
    Arrays.setAll(buffers, _ -> new BatchBuilder(types));
  }

  public void writeBatch(Batch batch) {
    int rowCount = batch.getRowCount();
    if (keyIndexes.length > 0) {
      hasher.hashRows(batch, keyIndexes, hashes);
      for (int row = 0; row < rowCount; row++) {
        partitions[row] = (int) VectorHasher.hashLong(hashes[row] ^ seed) & (PARTITION_COUNT - 1);
      }
    }
    partitioner.partitionRows(partitions, rowCount);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      int count = partitioner.getRowCount(partition);
      if (buffers[partition].getRowCount() + count > BUFFERED_ROW_COUNT) {
        flushBuffer(partition);
      }
      buffers[partition].appendSelected(
          batch, partitioner.getRows(), partitioner.getOffset(partition), count);
      if (BatchSizes.measureRows(buffers[partition].toBatch(), 0, buffers[partition].getRowCount())
          > BatchSizes.MAX_BYTES / PARTITION_COUNT) {
        flushBuffer(partition);
      }
    }
  }

  private void flushBuffer(int partition) {
    files[partition].writeBatch(buffers[partition].toBatch());
    buffers[partition].clear();
  }

  /** Ends the writing, and returns the file of each partition. */
  public List<SpillFile> finishFiles() {
    for (int partition = 0; partition < buffers.length; partition++) {
      flushBuffer(partition);
    }
    buffers = new BatchBuilder[0];
    return List.of(files);
  }

  /** Deletes the files. */
  @Override
  public void close() {
    for (SpillFile file : files) {
      file.close();
    }
  }
}
