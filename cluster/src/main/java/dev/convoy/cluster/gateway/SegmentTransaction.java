package dev.convoy.cluster.gateway;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A transaction that inserts encoded segments into given shards. The caller keeps the indexes equal
 * to their tables. Used by one thread.
 */
public final class SegmentTransaction implements AutoCloseable {
  private final Gateway gateway;
  private final Snapshot snapshot;
  private final long maxInFlightBytes;
  private final TransactionContext context;
  private final Participants participants;
  private final Map<Long, CommitRequest.TableChange> changes = new TreeMap<>();
  private int writeCount;
  private long inFlightBytes;
  private boolean mayHaveCommitted;

  /** {@code snapshot} has the shard map and the indexes. */
  public SegmentTransaction(Gateway gateway, Snapshot snapshot, long maxInFlightBytes) {
    this.gateway = gateway;
    this.snapshot = snapshot;
    this.maxInFlightBytes = maxInFlightBytes;
    context = new TransactionContext(gateway, IsolationLevel.READ_COMMITTED);
    participants = context.getParticipants();
  }

  /** Sends {@code payload} to one shard, or to all for a replicated table. */
  public void insertPayload(TableDescriptor table, int shardIndex, byte[] payload, int rowCount) {
    int writeNumber = ++writeCount;
    CompletableFuture<EncodedWrite> write =
        CompletableFuture.completedFuture(
            new EncodedWrite(
                table,
                context.getStatementNumber(),
                writeNumber,
                new CommitRequest.TableChange(table.tableId(), rowCount, 0),
                new long[0],
                payload,
                new long[0],
                false,
                null,
                new long[0],
                null));
    ShardMap shardMap = snapshot.getShardMap();
    for (int groupId :
        table.distribution() == TableDistribution.REPLICATED
            ? shardMap.listGroupIds()
            : List.of(shardMap.getGroupId(shardIndex))) {
      if (inFlightBytes >= maxInFlightBytes) {
        awaitWrites();
      }
      var _ = participants.enqueue(groupId, table, context.getStatementNumber(), write);
      inFlightBytes += payload.length;
    }
    recordChange(table.tableId(), rowCount);
    snapshot
        .getContents()
        .listIndexes(table.tableId())
        .forEach(index -> recordChange(index.descriptor().getIndexId(), 0));
  }

  private void recordChange(long tableId, int rowCount) {
    changes.merge(
        tableId,
        new CommitRequest.TableChange(tableId, rowCount, 0),
        CommitRequest.TableChange::add);
  }

  private void awaitWrites() {
    participants.await(participants.drain());
    inFlightBytes = 0;
  }

  /** Commits the segments together with {@code schemaChanges}. */
  public void commit(List<SchemaChange> schemaChanges) {
    awaitWrites();
    context.requireNoAcceptedLoss();
    CommitRequest request =
        new CommitRequest(
            participants.getTransaction(),
            participants.listPrepared(),
            List.copyOf(changes.values()),
            schemaChanges,
            snapshot.getShardMap().version());
    mayHaveCommitted = true;
    try {
      var _ = gateway.commit(request);
    } catch (SqlException failure) {
      mayHaveCommitted = failure.getState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
      throw failure;
    }
  }

  @Override
  public void close() {
    context.close();
    if (!mayHaveCommitted) {
      gateway.getLease().finishTransaction(participants.getTransaction());
      var _ = participants.abort();
    }
  }
}
