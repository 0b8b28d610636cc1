package dev.convoy.cluster.migration.shard;

import com.google.common.collect.Maps;
import dev.convoy.storage.CommandResult;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.migration.CommandReplay;
import dev.convoy.storage.migration.LegacyCommand;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.write.ReplicaState;
import dev.convoy.storage.write.TransactionState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The frozen layout and rules of the entries that precede the first cluster version. */
public final class LegacyShardLog {
  private LegacyShardLog() {}

  /** Every commit on one shard with a version in {@code (baseVersion, version]}, ascending. */
  @Tag("Resolution")
  public record Resolution(long baseVersion, long version, List<Outcome> outcomes) {}

  @Tag("ShardEntry")
  public record ShardEntry(
      Resolution resolution,
      boolean isLossAccepted,
      long horizon,
      List<TransactionId> finishedTransactions,
      List<LegacyCommand> commands) {}

  /** Returns nothing if {@code bytes} has an entry of the current format. */
  public static Optional<ShardEntry> tryDecodeEntry(byte[] bytes) {
    return RecordCodec.isEncodingOf(bytes, ShardEntry.class)
        ? Optional.of(RecordCodec.decode(bytes, ShardEntry.class))
        : Optional.empty();
  }

  /** Returns the commands' results, or nothing if the entry names a commit that the shard lacks. */
  public static Optional<List<CommandResult>> replayEntry(ShardEntry entry, ReplicaStore store) {
    return store.replayLegacyEntry(
        replay -> {
          if (!tryResolve(entry, replay)) {
            return Optional.empty();
          }
          if (hasPrepareOfFormat3(entry)) {
            replay.abortUnverifiedTransactions();
          }
          return Optional.of(entry.commands().stream().map(replay::applyCommand).toList());
        });
  }

  /** The resolution of such an entry has every commit of formats 1 and 2. */
  private static boolean hasPrepareOfFormat3(ShardEntry entry) {
    return entry.resolution().version() > 0
        && entry.commands().stream()
            .anyMatch(
                command ->
                    command instanceof LegacyCommand.Prepare prepare && !prepare.isUnverified());
  }

  private static boolean tryResolve(ShardEntry entry, CommandReplay replay) {
    ReplicaState state = replay.state();
    if (entry.isLossAccepted()) {
      entry.commands().stream()
          .filter(LegacyCommand.ReconcileTables.class::isInstance)
          .forEach(replay::applyCommand);
      state.forgetRejections();
    }
    Resolution resolution = entry.resolution();
    long resolvedVersion = state.resolvedVersion;
    List<Outcome> commits =
        resolution.outcomes().stream()
            .filter(outcome -> outcome.version() > resolvedVersion)
            .toList();
    Set<TransactionId> pending =
        new HashSet<>(Maps.filterValues(state.transactions, TransactionState::isPending).keySet());
    List<Outcome> outcomes = new ArrayList<>(commits);
    outcomes.removeIf(commit -> !pending.remove(commit.transaction()));
    if (!entry.isLossAccepted()
        && (resolution.baseVersion() > resolvedVersion || outcomes.size() < commits.size())) {
      return false;
    }
    for (TransactionId finished : entry.finishedTransactions()) {
      if (pending.remove(finished)) {
        outcomes.add(new Outcome(finished, Outcome.ABORTED));
      }
    }
    var _ =
        replay.applyCommand(
            new LegacyCommand.Resolve(outcomes, resolution.version(), entry.horizon()));
    return true;
  }
}
