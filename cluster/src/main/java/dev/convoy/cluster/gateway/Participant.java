package dev.convoy.cluster.gateway;

import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.CommitRequest.TableChange;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.shard.ReadToken;
import dev.convoy.cluster.shard.ShardReply;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a transaction has sent to one shard, and what the shard has accepted. Not thread-safe. */
final class Participant {
  private final int shardId;

  /** The last streamed write of each table, by table id. Each completes normally. */
  private final Map<Long, CompletableFuture<?>> lastWritesByTable = new HashMap<>();

  /** Completes normally once no write of the {@link WriteBuffer} is in flight. */
  private CompletableFuture<?> bufferedWrites = CompletableFuture.allOf();

  /** The fingerprint of the accepted writes through each statement that has some. */
  private final NavigableMap<Integer, Long> fingerprints = new TreeMap<>();

  private final NavigableMap<Integer, List<TableChange>> changesByStatement = new TreeMap<>();
  private LogPosition position = LogPosition.START;
  private long resolvedVersion;
  private @Nullable TableDescriptor lastSentTable;
  private int lastSentStatement;

  /** Whether a write has failed or was rolled back. */
  private boolean hasDiscardedWrite;

  /** Whether the shard entered a new era between two writes, and may have dropped the first. */
  private boolean hasChangedEra;

  Participant(int shardId) {
    this.shardId = shardId;
  }

  int getShardId() {
    return shardId;
  }

  /**
   * Adds a write of the current statement, and returns the end of the previous one to {@code
   * table}.
   */
  CompletableFuture<?> addStatementWrite(
      TableDescriptor table, int statementNumber, CompletableFuture<?> end) {
    recordSend(table, statementNumber);
    return Objects.requireNonNullElseGet(
        lastWritesByTable.put(table.tableId(), end), CompletableFuture::allOf);
  }

  void addBufferedWrite(EncodedWrite write, CompletableFuture<?> end) {
    recordSend(write.table(), write.statementNumber());
    bufferedWrites = bufferedWrites.isDone() ? end : CompletableFuture.allOf(bufferedWrites, end);
  }

  private void recordSend(TableDescriptor table, int statementNumber) {
    lastSentStatement = Math.max(lastSentStatement, statementNumber);
    lastSentTable = table;
  }

  CompletableFuture<Void> getStatementWritesEnd() {
    return CompletableFuture.allOf(lastWritesByTable.values().toArray(CompletableFuture<?>[]::new));
  }

  CompletableFuture<?> getBufferedWritesEnd() {
    return bufferedWrites;
  }

  /**
   * Returns whether a write of {@code firstStatement} or a later one may have reached the shard.
   */
  boolean hasSentFrom(int firstStatement) {
    return lastSentStatement >= firstStatement;
  }

  /** A deferred upsert is accepted after the writes of later statements. */
  void recordAcceptance(EncodedWrite write, ShardReply.Applied entry) {
    recordPosition(entry);
    int statementNumber = write.statementNumber();
    Map.Entry<Integer, Long> earlier = fingerprints.lowerEntry(statementNumber);
    fingerprints.putIfAbsent(statementNumber, earlier == null ? 0 : earlier.getValue());
    long hash = ReadSnapshot.hashWriteNumber(write.writeNumber());
    fingerprints.tailMap(statementNumber, true).replaceAll((_, sum) -> sum + hash);
    changesByStatement
        .computeIfAbsent(statementNumber, _ -> new ArrayList<>(1))
        .add(write.change());
  }

  void recordPosition(ShardReply.Applied entry) {
    hasChangedEra |= position.index() > 0 && position.getEra() != entry.position().getEra();
    position = position.max(entry.position());
    resolvedVersion = Math.max(resolvedVersion, entry.resolvedVersion());
  }

  void recordFailure() {
    hasDiscardedWrite = true;
  }

  void recordRollback(int firstStatement) {
    fingerprints.tailMap(firstStatement).clear();
    changesByStatement.tailMap(firstStatement).clear();
    hasDiscardedWrite |= hasSentFrom(firstStatement);
    lastSentStatement = Math.min(lastSentStatement, firstStatement - 1);
  }

  boolean hasAcceptedWrites() {
    return !fingerprints.isEmpty();
  }

  /** Returns a written table if the shard has both accepted and discarded writes. */
  @Nullable TableDescriptor findTableToVerify() {
    return hasDiscardedWrite && hasAcceptedWrites() ? lastSentTable : null;
  }

  /** Returns the rows of the accepted writes by table id. */
  Map<Long, TableChange> sumChanges() {
    Map<Long, TableChange> totals = new HashMap<>();
    for (List<TableChange> changes : changesByStatement.values()) {
      changes.forEach(change -> totals.merge(change.tableId(), change, TableChange::add));
    }
    return totals;
  }

  void requireUnchangedEra() {
    if (hasChangedEra) {
      throw CommitRequest.Participant.createFenceFailure(shardId);
    }
  }

  CommitRequest.Participant describeForCommit() {
    return new CommitRequest.Participant(shardId, position, resolvedVersion);
  }

  /** See {@link Participants#createReadToken}. */
  ReadToken createReadToken(
      MetadataSnapshot metadata, TransactionId transaction, int readingStatement) {
    Map.Entry<Integer, Long> fingerprint = fingerprints.lowerEntry(readingStatement);
    if (fingerprint == null) {
      return metadata.createReadToken(shardId);
    }
    if (position.getEra() < metadata.getPosition(shardId).getEra()) {
      throw CommitRequest.Participant.createFenceFailure(shardId);
    }
    return new ReadToken(
        metadata.getPosition(shardId).max(position),
        metadata.getResolution(shardId),
        transaction,
        readingStatement,
        fingerprint.getValue());
  }
}
