package dev.convoy.storage;

import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.types.SqlException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One shard replica. Thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class ReplicaStore implements AutoCloseable {
  /**
   * Creates an empty store and clears {@code directory}: durable state is a checkpoint plus the log
   * after it.
   */
  public ReplicaStore(
      Path directory, Executor compactionExecutor, Consumer<SqlException> corruptionListener) {}

  public CommandResult apply(ShardCommand command) {
    throw new UnsupportedOperationException();
  }

  public TableReader createReader(ReadSnapshot snapshot) {
    throw new UnsupportedOperationException();
  }

  public long getResolvedVersion() {
    throw new UnsupportedOperationException();
  }

  public long getHorizon() {
    throw new UnsupportedOperationException();
  }

  public List<TransactionId> getPendingTransactions() {
    throw new UnsupportedOperationException();
  }

  public Set<Long> getTableIds() {
    throw new UnsupportedOperationException();
  }

  public Optional<ShardCommand.Compact> planCompaction() {
    throw new UnsupportedOperationException();
  }

  public long estimateRowCount(long tableId) {
    throw new UnsupportedOperationException();
  }

  public long getStoredBytes() {
    throw new UnsupportedOperationException();
  }

  public TableSummary summarizeTable(TableDescriptor table) {
    throw new UnsupportedOperationException();
  }

  public Checkpoint createCheckpoint() {
    throw new UnsupportedOperationException();
  }

  public void restoreCheckpoint(Path checkpointDirectory) throws IOException {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
