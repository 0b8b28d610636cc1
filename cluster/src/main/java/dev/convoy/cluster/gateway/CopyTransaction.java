package dev.convoy.cluster.gateway;

import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.index.IndexRouter;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.metadata.ReshardCommand;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.vector.Batch;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Writes one unit of a resharding to its target map. The rows keep their ids. Thread-safe. */
public final class CopyTransaction implements AutoCloseable {
  private final Gateway gateway;
  private final Participants participants;
  private final WriteContext context;
  private volatile boolean isCommitSent;

  public CopyTransaction(
      Gateway gateway, MetadataSnapshot metadata, ShardMap target, Executor encoder) {
    this.gateway = gateway;
    participants =
        new Participants(gateway, gateway.getLease().beginTransaction(), new LockWaits());
    WriteMemory.Account memory = gateway.openWriteAccount();
    context =
        new WriteContext(
            gateway,
            participants,
            new WriteBuffer(() -> participants, gateway.getMetadataReader(), memory),
            memory,
            new AtomicInteger(),
            () -> 1,
            metadata.withShardMap(target),
            (index, _) -> index,
            encoder);
  }

  /** Returns a writer of {@code table}, or of its {@code index}. */
  public Writer createWriter(TableDescriptor table, @Nullable IndexDescriptor index) {
    return new Writer(table, index);
  }

  /** A parameter {@code tableShards} has the shard index of each table row in the target map. */
  public final class Writer {
    private final TableWriter storage;
    private final @Nullable IndexRouter router;

    private Writer(TableDescriptor table, @Nullable IndexDescriptor index) {
      storage = new TableWriter(context, index == null ? table : index.storage(), (_, _) -> {});
      storage.expectCopiedRows();
      router = index == null ? null : new IndexRouter(index, context.getShardMap().shardCount());
    }

    /** {@code rows} has the stored columns, and then the row id. */
    public void insertRows(Batch rows, int[] tableShards) {
      context.awaitMemory();
      storage.insertRows(
          rows,
          router == null ? tableShards : router.routeRows(rows, row -> tableShards[row]),
          null);
    }

    /** {@code addresses} has the row id, and then the routing columns of an index. */
    public void deleteRows(Batch addresses, int[] tableShards) {
      context.awaitMemory();
      if (router == null) {
        storage.deleteRows(addresses.getVector(0), tableShards);
        return;
      }
      IndexDeletes deletes = new IndexDeletes(context, router.getIndex());
      deletes.addRows(router, AddressedRows.appendShards(addresses, tableShards));
      deletes.startLookups(storage).run();
    }

    public void flushRows() {
      storage.sendBuffers();
    }
  }

  /** Makes the running and later writes throw {@code reason}. */
  public void cancelWrites(SqlException reason) {
    participants.fail(reason);
  }

  /** Commits the flushed rows. Throws 40001 if the unit is outdated, or has already committed. */
  public void commitUnit(long passNumber, int unit) {
    participants.await(participants.drain());
    TransactionId transaction = participants.getTransaction();
    CommitRequest request =
        new CommitRequest(transaction, participants.listPrepared(), List.of(), List.of());
    GatewayLease lease = gateway.getLease();
    // A rejection may answer the repetition of a commit, so only the shards can abort the writes.
    isCommitSent = true;
    MetadataReply.ReshardResult result =
        Futures.await(
            lease
                .executeInEpoch(
                    transaction.epoch(),
                    new MetadataCommand.Reshard(
                        context.getShardMap(),
                        new ReshardCommand.CommitUnit(passNumber, unit, request)),
                    MetadataReply.ReshardResult.class,
                    reply -> reply)
                .whenComplete(
                    (_, failure) -> {
                      if (failure == null) {
                        lease.finishTransaction(transaction);
                      } else {
                        lease.finishAfterEpoch(transaction);
                      }
                    }));
    result.requireSuccess();
  }

  @Override
  public void close() {
    context.memory().close();
    participants.getRowLocks().close();
    if (!isCommitSent) {
      gateway.getLease().finishTransaction(participants.getTransaction());
      var _ = participants.abort();
    }
  }
}
