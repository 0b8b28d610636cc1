package dev.convoy.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ShardLocksTest {
  private static final long[] KEYS = {7};
  private static final TableDescriptor TABLE =
      new TableDescriptor(
          1,
          "public",
          "accounts",
          List.of(new ColumnDescriptor("id", SqlType.BIGINT, false, null)),
          TableDistribution.SHARDED,
          0,
          List.of(0),
          List.of());

  @TempDir Path directory;

  private static RowLockProtocol.Acquire createRequest(TransactionId transaction) {
    List<RowLockProtocol.Read> reads = List.of(new RowLockProtocol.Read(TABLE, new int[0], null));
    return new RowLockProtocol.Acquire(
        transaction, 1, 1, 1, transaction.sequence(), KEYS, null, null, reads, 0);
  }

  /** The release belongs to an earlier statement, which has not written the key. */
  @Test
  void grantsNoKeyOfAnUnappliedPrepareAfterALateRelease() {
    TransactionId writer = new TransactionId(1, 1);
    try (ReplicaStore store =
        new ReplicaStore(
            directory.resolve("work"),
            Runnable::run,
            _ -> {},
            () -> true,
            new DiskSpace(directory))) {
      ShardLocks locks = new ShardLocks(0, store, new Leader(), List.of());
      assertThat(locks.acquire(createRequest(writer))).isDone();
      ShardLocks.Admission admission =
          locks.admitWrites(List.of(new LockSet(writer, TABLE.tableId(), KEYS)));
      locks.release(
          new RowLockProtocol.Release(
              writer, List.of(new RowLockProtocol.Retained(1, new long[0]))));

      CompletableFuture<RowLockProtocol.Reply> reply =
          CompletableFuture.completedFuture(createRequest(new TransactionId(1, 2)))
              .thenComposeAsync(locks::acquire, Thread::startVirtualThread);
      assertThat(reply.copy()).failsWithin(Duration.ofMillis(500));
      locks.markApplied(admission.unapplied());
      assertThat(reply)
          .succeedsWithin(Duration.ofSeconds(30))
          .isInstanceOf(RowLockProtocol.Grant.class);
    }
  }

  private static final class Leader implements ShardLocks.Environment {
    @Override
    public boolean isLeader() {
      return true;
    }

    @Override
    public LogPosition getAppliedPosition() {
      return LogPosition.START;
    }

    @Override
    public void sendNotice(TransactionId transaction, RowLockProtocol.Notice notice) {}

    @Override
    public void checkMemory(long byteCount) {}

    @Override
    public void addMemory(long byteCount) {}

    @Override
    public SqlException createNotLeader() {
      throw new AssertionError("the leader has not changed");
    }
  }
}
