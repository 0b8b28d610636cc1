package dev.convoy.cluster.shard;

import dev.convoy.cluster.migration.shard.LegacyShardLog;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.ReplicatedState;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ReadSnapshot;
import dev.convoy.storage.ShardCommand;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.checkpoint.Checkpoint;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.storage.table.DiskSpace;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Applies {@link ShardEntry} records to a {@link ReplicaStore}. */
public final class ShardState implements ReplicatedState {
  private final int groupId;
  private final ReplicaStore store;
  private final BooleanSupplier hasPeers;

  /** The highest version that a skipped entry would have resolved. Not replicated state. */
  private volatile long skippedVersion;

  private volatile LogPosition appliedPosition = LogPosition.START;
  private volatile Consumer<ShardEntry> entryListener = _ -> {};

  private ShardState(int groupId, BooleanSupplier hasPeers, ReplicaStore store) {
    this.hasPeers = hasPeers;
    this.groupId = groupId;
    this.store = store;
  }

  public static Factory<ShardState> createFactory(
      int groupId, Executor compactionExecutor, BooleanSupplier hasPeers, DiskSpace diskSpace) {
    return new Factory<>() {
      @Override
      public ShardState createState(Path workDirectory, Runnable corruptionListener) {
        return new ShardState(
            groupId,
            hasPeers,
            new ReplicaStore(
                workDirectory,
                compactionExecutor,
                _ -> corruptionListener.run(),
                hasPeers,
                diskSpace));
      }

      @Override
      public boolean isFileIntact(Path directory, String name, String checksum) {
        return Checkpoint.isIntact(directory, new Checkpoint.File(name, checksum));
      }

      @Override
      public boolean isSegmentFile(String name) {
        return Checkpoint.isSegmentFile(name);
      }
    };
  }

  public ReplicaStore getStore() {
    return store;
  }

  /** Returns the position of an entry that has been applied, usually the last. */
  LogPosition getAppliedPosition() {
    return appliedPosition;
  }

  /** {@code listener} runs after each entry, before its reply. It must not block. */
  void setEntryListener(Consumer<ShardEntry> listener) {
    entryListener = listener;
  }

  /** Returns a reader. The token's position must have been applied. */
  TableReader createReader(ReadToken token) {
    Resolution resolution = token.resolution();
    if (store.getResolvedVersion() < resolution.baseVersion()) {
      throw createLossFailure(groupId);
    }
    return store.createReader(
        new ReadSnapshot(
            resolution.version(),
            resolution.outcomes(),
            token.transaction(),
            token.statementNumber(),
            token.writeFingerprint(),
            token.changes()));
  }

  static SqlException createLossFailure(int groupId) {
    return new SqlException(
        SqlState.DATA_CORRUPTED,
        "shard " + groupId + " lacks committed writes: a majority of its replicas lost their data");
  }

  @Override
  public Object apply(byte[] command, LogPosition position) {
    Object reply =
        RecordCodec.isEncodingOf(command, EntryGroup.class)
            ? new EntryGroup.Replies(
                RecordCodec.decode(command, EntryGroup.class).entries().stream()
                    .map(entry -> applyEntry(entry, position))
                    .toList())
            : applyEntry(command, position);
    appliedPosition = position;
    return reply;
  }

  public ShardReply applyEntry(byte[] command, LogPosition position) {
    Optional<LegacyShardLog.ShardEntry> legacyEntry = LegacyShardLog.tryDecodeEntry(command);
    if (legacyEntry.isPresent()) {
      return LegacyShardLog.replayEntry(legacyEntry.get(), store)
          .<ShardReply>map(
              results -> new ShardReply.Applied(position, store.getResolvedVersion(), results))
          .orElseGet(() -> skipEntry(legacyEntry.get().resolution().version()));
    }
    ShardEntry entry = RecordCodec.decode(command, ShardEntry.class);
    if (!tryResolve(entry)) {
      return skipEntry(entry.resolution().version());
    }
    store.raiseClusterVersion(entry.clusterVersion());
    List<CommandResult> results = new ArrayList<>(entry.commands().size());
    for (ShardCommand shardCommand : entry.commands()) {
      results.add(store.apply(shardCommand));
    }
    entryListener.accept(entry);
    return new ShardReply.Applied(position, store.getResolvedVersion(), results);
  }

  private ShardReply skipEntry(long version) {
    if (version > skippedVersion) {
      skippedVersion = version;
    }
    return new ShardReply.Incomplete();
  }

  /**
   * Returns false, and changes nothing, if the entry names a commit that this shard cannot have.
   */
  private boolean tryResolve(ShardEntry entry) {

    // A resolved transaction is pending again after a delayed duplicate of its prepare. It must
    // not commit twice.
    Resolution resolution = entry.resolution().removeThrough(store.getResolvedVersion());
    boolean isComplete = resolution.baseVersion() == store.getResolvedVersion();
    List<Outcome> outcomes = new ArrayList<>();
    if (!resolution.outcomes().isEmpty() || !entry.finishedTransactions().isEmpty()) {
      Set<TransactionId> decided = new HashSet<>();
      Predicate<TransactionId> tryDecide =
          transaction -> store.isPending(transaction) && decided.add(transaction);
      resolution.outcomes().stream()
          .filter(outcome -> tryDecide.test(outcome.transaction()))
          .forEach(outcomes::add);
      isComplete &= outcomes.size() == resolution.outcomes().size();
      entry.finishedTransactions().stream()
          .filter(tryDecide)
          .forEach(transaction -> outcomes.add(new Outcome(transaction, Outcome.ABORTED)));
    }
    ShardCommand.Resolve resolve =
        new ShardCommand.Resolve(outcomes, resolution.version(), entry.horizon());
    if (entry.loss() != null) {
      store.acceptLoss(entry.loss(), resolve);
      return true;
    }
    if (isComplete) {
      store.apply(resolve);
    }
    return isComplete;
  }

  @Override
  public Capture capture() {
    Checkpoint checkpoint = store.createCheckpoint();
    return new Capture() {
      @Override
      public Map<String, String> writeTo(Path directory) throws IOException {
        return checkpoint.writeTo(directory).stream()
            .collect(Collectors.toMap(Checkpoint.File::name, Checkpoint.File::checksum));
      }

      @Override
      public void close() {
        checkpoint.close();
      }
    };
  }

  /** A single replica counts as current, because nothing could replace its intact tables. */
  @Override
  public boolean hasDiverged() {
    return (store.getResolvedVersion() < skippedVersion || store.hasDamagedTable())
        && hasPeers.getAsBoolean();
  }

  @Override
  public boolean needsLogReplay() {
    // A replay beside a corrupt file can skip entries that a replay after its repair applies.
    return store.needsLogReplay()
        || (store.getResolvedVersion() < skippedVersion && !hasPeers.getAsBoolean());
  }

  @Override
  public long getStoredBytes() {
    return store.getStoredBytes();
  }

  @Override
  public long getDeletedBytes() {
    return store.getDeletedBytes();
  }

  @Override
  public boolean isShortOfSpace() {
    return store.isShortOfSpace();
  }

  @Override
  public void restore(Path directory) throws IOException {
    store.restoreCheckpoint(directory);
  }

  @Override
  public void close() {
    store.close();
  }
}
