package dev.convoy.cluster.metadata;

import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.shard.Resolution;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.storage.Outcome;
import dev.convoy.storage.ShardCommand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The latest version, and for each shard the commits that it has not yet resolved. */
final class CommitLog {
  private final List<Shard> shards = new ArrayList<>();

  /** The drops that some shard has not yet logged. */
  private final List<ShardCommand.DropTable> drops = new ArrayList<>();

  private long version;
  private long horizon;

  record Image(
      long version, long horizon, List<ShardCommand.DropTable> drops, List<ShardImage> shards) {}

  record ShardImage(
      LogPosition position,
      long resolvedVersion,
      long changedVersion,
      long horizon,
      boolean isLossAccepted,
      long changeIndex,
      List<Outcome> outcomes) {}

  /** The entry that brings a shard up to date. Without {@code isUrgent}, only its horizon lags. */
  record DueEntry(int shardId, boolean isUrgent, ShardEntry entry) {}

  private static final class Shard {
    /** Covers every committed prepare, and the entry that resolved {@link #resolvedVersion}. */
    LogPosition position = LogPosition.START;

    long resolvedVersion;

    /** The last version that the shard must learn of. */
    long changedVersion;

    long horizon;
    boolean isLossAccepted;

    /** The metadata entry that last changed what a snapshot gets for this shard. */
    long changeIndex;

    final ArrayDeque<Outcome> outcomes = new ArrayDeque<>();
  }

  void addShards(int shardCount) {
    Stream.generate(Shard::new).limit(shardCount).forEach(shards::add);
  }

  long getVersion() {
    return version;
  }

  long getHorizon() {
    return horizon;
  }

  /** Publishes the next version. */
  void commit(CommitRequest request, List<Long> droppedTableIds, long index) {
    Outcome outcome = new Outcome(request.transaction(), ++version);
    for (CommitRequest.Participant participant : request.participants()) {
      Shard shard = shards.get(participant.shardId());
      shard.outcomes.add(outcome);
      shard.position = shard.position.max(participant.position());
      shard.changedVersion = version;
      shard.changeIndex = index;
    }
    for (long tableId : droppedTableIds) {
      drops.add(new ShardCommand.DropTable(tableId, version));
      shards.forEach(shard -> shard.changedVersion = version);
    }
  }

  /** Makes the shards continue from whatever their remaining replicas hold. */
  void acceptLoss(List<Integer> shardIds) {
    version++;
    for (int shardId : shardIds) {
      shards.get(shardId).isLossAccepted = true;
      shards.get(shardId).changedVersion = version;
    }
  }

  void recordProgress(MetadataCommand.RecordProgress progress, long index) {
    horizon = Math.clamp(progress.horizon(), horizon, version);
    for (MetadataCommand.ShardProgress report : progress.shards()) {
      Shard shard = shards.get(report.shardId());
      shard.position = shard.position.max(report.position());
      shard.resolvedVersion = Math.max(shard.resolvedVersion, report.version());
      shard.horizon = Math.max(shard.horizon, report.horizon());
      shard.isLossAccepted &= shard.resolvedVersion < shard.changedVersion;
      shard.changeIndex = index;
      while (!shard.outcomes.isEmpty()
          && shard.outcomes.getFirst().version() <= shard.resolvedVersion) {
        shard.outcomes.removeFirst();
      }
    }
    drops.removeIf(
        drop -> shards.stream().allMatch(shard -> shard.resolvedVersion >= drop.version()));
  }

  /**
   * Returns the shards changed after {@code knownIndex}, with the outcomes above {@code
   * knownVersion}.
   */
  List<ViewUpdate.ShardUpdate> listUpdates(long knownIndex, long knownVersion) {
    List<ViewUpdate.ShardUpdate> updates = new ArrayList<>();
    for (int shardId = 0; shardId < shards.size(); shardId++) {
      Shard shard = shards.get(shardId);
      if (shard.changeIndex > knownIndex) {
        List<Outcome> outcomes =
            shard.outcomes.reversed().stream()
                .takeWhile(outcome -> outcome.version() > knownVersion)
                .toList();
        updates.add(
            new ViewUpdate.ShardUpdate(
                shardId, shard.position, shard.resolvedVersion, outcomes.reversed()));
      }
    }
    return updates;
  }

  List<DueEntry> listDueEntries(IntPredicate isShardIdle) {
    List<DueEntry> entries = new ArrayList<>();
    for (int shardId = 0; shardId < shards.size(); shardId++) {
      Shard shard = shards.get(shardId);
      boolean isUrgent = shard.changedVersion > shard.resolvedVersion;
      if (isShardIdle.test(shardId)
          && (isUrgent || shard.horizon < Math.min(horizon, shard.changedVersion))) {
        Resolution resolution =
            new Resolution(shard.resolvedVersion, version, List.copyOf(shard.outcomes));
        List<ShardCommand> commands =
            List.copyOf(
                drops.stream().filter(drop -> drop.version() > shard.resolvedVersion).toList());
        entries.add(
            new DueEntry(
                shardId,
                isUrgent,
                new ShardEntry(resolution, shard.isLossAccepted, horizon, List.of(), commands)));
      }
    }
    return entries;
  }

  long countOutcomes() {
    return shards.stream().mapToLong(shard -> shard.outcomes.size()).sum();
  }

  Image capture() {
    List<ShardImage> images =
        shards.stream()
            .map(
                shard ->
                    new ShardImage(
                        shard.position,
                        shard.resolvedVersion,
                        shard.changedVersion,
                        shard.horizon,
                        shard.isLossAccepted,
                        shard.changeIndex,
                        List.copyOf(shard.outcomes)))
            .toList();
    return new Image(version, horizon, List.copyOf(drops), images);
  }

  void restore(Image image) {
    version = image.version();
    horizon = image.horizon();
    drops.clear();
    drops.addAll(image.drops());
    shards.clear();
    for (ShardImage saved : image.shards()) {
      Shard shard = new Shard();
      shard.position = saved.position();
      shard.resolvedVersion = saved.resolvedVersion();
      shard.changedVersion = saved.changedVersion();
      shard.horizon = saved.horizon();
      shard.isLossAccepted = saved.isLossAccepted();
      shard.changeIndex = saved.changeIndex();
      shard.outcomes.addAll(saved.outcomes());
      shards.add(shard);
    }
  }
}
