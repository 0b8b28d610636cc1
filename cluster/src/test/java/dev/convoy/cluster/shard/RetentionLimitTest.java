package dev.convoy.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.runtime.MemoryPool;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.storage.write.PayloadEncoder;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.FlatVector;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionLimitTest {
  private static final int ROW_COUNT = 100_000;
  // Its reserve is 1 MiB.
  private static final long DISK_BYTES = 8 << 20;
  private static final TableDescriptor TABLE =
      new TableDescriptor(
          1,
          "public",
          "numbers",
          List.of(new ColumnDescriptor("number", SqlType.BIGINT, false, null)),
          TableDistribution.SHARDED,
          0,
          List.of(),
          List.of());

  /** The deleted rows take about 450 kB of disk and 16 kB of heap. */
  @ParameterizedTest
  @CsvSource({
    "7000000, 100000000, false",
    "2000000, 100000000, false",
    "1200000, 100000000, true",
    "0, 100000000, true",
    "7000000, 64000, true"
  })
  void obstructsOnlyWhileEndingTheSnapshotWouldFreeScarceSpace(
      long usableBytes, long heapBytes, boolean isObstructing, @TempDir Path directory) {
    DiskSpace diskSpace = new DiskSpace(() -> usableBytes, () -> DISK_BYTES);
    RetentionLimit limit = new RetentionLimit(diskSpace, new MemoryPool(heapBytes));
    try (ReplicaStore store =
        new ReplicaStore(directory, Runnable::run, _ -> {}, () -> true, diskSpace)) {
      Batch rows =
          new Batch(
              ROW_COUNT,
              FlatVector.of(SqlType.BIGINT, new Random(1).longs(ROW_COUNT).boxed().toList()));
      commitWrite(store, 1, new long[0], PayloadEncoder.encodeRows(TABLE, rows, 1));
      assertThat(limit.findObstructingVersion(List.of(store))).isEqualTo(RetentionLimit.NO_VERSION);

      commitWrite(
          store, 2, LongStream.range(0, ROW_COUNT / 2).map(i -> 2 * i + 1).toArray(), new byte[0]);
      assertThat(limit.findObstructingVersion(List.of(store)))
          .isEqualTo(isObstructing ? 1 : RetentionLimit.NO_VERSION);

      store.apply(new ShardCommand.Resolve(List.of(), 2, 2));
      assertThat(limit.findObstructingVersion(List.of(store))).isEqualTo(RetentionLimit.NO_VERSION);
    }
  }

  private static void commitWrite(
      ReplicaStore store, long version, long[] deletedRowIds, byte[] payload) {
    TransactionId transaction = new TransactionId(1, version);
    store.apply(new ShardCommand.Prepare(transaction, 0, 0, TABLE, deletedRowIds, 0, payload));
    store.apply(new ShardCommand.Resolve(List.of(new Outcome(transaction, version)), version, 1));
  }
}
