package dev.convoy.cluster.metadata;

import dev.convoy.cluster.ReshardStatus;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.ShardLayout;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.IndexBuild;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.RestoreState;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The part of {@link MetadataState} that adds, switches and releases shard maps. */
final class ReshardState {
  private static final ShardMap NO_MAP = ShardMap.createInitial(0);

  private final EpochTable epochs;
  private final CommitLog commitLog;
  private final CatalogState catalog;
  private final OutcomeArchive archive;
  private final TopologyState topology;
  private final CommitState commits;

  // See ReshardProgress.
  private final Map<Long, Long> copiedVersions = new TreeMap<>();
  private final Set<Integer> copiedUnits = new TreeSet<>();
  private ShardMap source = NO_MAP;
  private ShardMap target = NO_MAP;
  private long passCount;
  private @Nullable CopyPass pass;
  private ReshardStatus.@Nullable State endState;
  private @Nullable String failure;

  ReshardState(
      EpochTable epochs,
      CommitLog commitLog,
      CatalogState catalog,
      OutcomeArchive archive,
      TopologyState topology,
      CommitState commits) {
    this.epochs = epochs;
    this.commitLog = commitLog;
    this.catalog = catalog;
    this.archive = archive;
    this.topology = topology;
    this.commits = commits;
  }

  void executeCommand(ShardMap map, ReshardCommand command, long index) {
    if (!(command instanceof ReshardCommand.Start) && !map.equals(getLayout().target())) {
      throw createConflict("the resharding to " + map.shardCount() + " shards has ended");
    }
    switch (command) {
      case ReshardCommand.Start(var placement) -> startResharding(map, placement, index);
      case ReshardCommand.BeginPass(CopyPass next) -> beginPass(next);
      case ReshardCommand.CommitUnit unit -> commitUnit(unit);
      case ReshardCommand.SwitchMaps _ -> switchMaps(index);
      case ReshardCommand.Cancel cancel -> cancelResharding(cancel.failure(), index);
    }
  }

  private void startResharding(ShardMap map, List<ReplicaSet> placement, long index) {
    ShardLayout layout = getLayout();
    if (map.equals(layout.target())) {
      return;
    }
    if (layout.target() != null || map.firstGroupId() < layout.computeNextGroupId()) {
      throw createConflict("another resharding has started");
    }
    CatalogContents contents = catalog.getSchema();
    if (!contents.getMap(CatalogMap.PENDING_LOSSES).isEmpty()
        || !contents.getMap(CatalogMap.DAMAGED_TABLES).isEmpty()
        || !contents.getMap(CatalogMap.DAMAGED_COPIES).isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot reshard while convoy.data_loss lists a damaged table or a pending shard");
    }
    if (contents.getMap(CatalogMap.RESTORED_TABLES).values().stream()
        .anyMatch(
            restoreId ->
                restoreId != RestoreState.UNPRIVILEGED_ID
                    || !catalog.getClusterVersion().isAtLeast(ClusterVersion.V5))) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot reshard during a restore; finish it, or drop its tables");
    }
    placement.forEach(group -> group.nodeIds().forEach(topology.getTopology()::requireNode));
    restoreProgress(
        new ReshardProgress(layout.current(), map, Map.of(), 0, null, Set.of(), null, null));
    publishTopology(topology.getTopology().withTargetMap(map, placement), index);
  }

  private void beginPass(CopyPass next) {
    if (next.number() != passCount + 1
        || next.version() < commitLog.getHorizon()
        || next.items().stream()
            .anyMatch(
                item -> item.baseVersion() != copiedVersions.getOrDefault(item.getStorageId(), 0L))
        || pass != null) {
      throw createConflict("pass " + next.number() + " of the resharding is outdated");
    }
    passCount++;
    pass = next;
    copiedUnits.clear();
  }

  private boolean isInCatalog(CopyPass.Item item) {
    return catalog.getTableIds().contains(item.getStorageId());
  }

  private void commitUnit(ReshardCommand.CommitUnit command) {
    CopyPass current = pass;
    if (current == null
        || current.number() != command.passNumber()
        || copiedUnits.contains(command.unit())
        || epochs.hasEnded(command.request().transaction().epoch())) {
      throw createConflict(
          "unit %d of pass %d is outdated".formatted(command.unit(), command.passNumber()));
    }
    var _ = commits.publishCommit(command.request(), (_, _) -> List.of());
    copiedUnits.add(command.unit());
    if (copiedUnits.size() == current.units().getUnitCount()) {
      current.items().forEach(item -> copiedVersions.put(item.getStorageId(), current.version()));
      copiedVersions.keySet().retainAll(catalog.getTableIds());
      copiedUnits.clear();
      pass = null;
    }
  }

  private void switchMaps(long index) {
    if (pass != null || !catalog.getTableIds().stream().allMatch(this::isCopyCurrent)) {
      throw createConflict("the new shards lack committed rows");
    }
    List<SchemaChange> restartedBuilds = new ArrayList<>();
    IndexBuild build = new IndexBuild(commitLog.getVersion() + 1, null, new long[0]);
    catalog
        .getSchema()
        .getMap(CatalogMap.INDEXES)
        .forEach(
            (indexId, state) -> {
              if (state.build() != null) {
                restartedBuilds.add(
                    new SchemaChange.Put(
                        CatalogMap.INDEXES.createEntry(
                            indexId, new IndexState(state.descriptor(), build))));
              }
            });
    // The switch takes a version of its own, so that a snapshot's version determines its map.
    var _ =
        commits.commitTransaction(
            new CommitRequest(new TransactionId(0, 0), List.of(), List.of(), restartedBuilds));
    copiedVersions.clear();
    endState = ReshardStatus.State.FINISHED;
    publishLayout(getLayout().switchToTarget(commitLog.getVersion()), index);
  }

  /**
   * The rows of an index are derived from its table, once the index is ready. A build that has not
   * begun moves to the new map.
   */
  private boolean isCopyCurrent(long storageId) {
    long copiedVersion = copiedVersions.getOrDefault(storageId, 0L);
    TableStates tables = catalog.getTableStates();
    return catalog
        .getSchema()
        .findIndex(storageId)
        .map(
            index ->
                index.descriptor().isReady()
                    ? tables.getVersion(index.descriptor().tableId()) <= copiedVersion
                    : !index.hasPlannedBuild() && copiedVersion == 0)
        .orElseGet(() -> tables.getVersion(storageId) <= copiedVersion);
  }

  private void cancelResharding(@Nullable String cause, long index) {
    restoreProgress(
        new ReshardProgress(
            source,
            target,
            Map.of(),
            passCount,
            null,
            Set.of(),
            cause == null ? ReshardStatus.State.CANCELLED : ReshardStatus.State.FAILED,
            cause));
    publishLayout(getLayout().releaseTarget(), index);
  }

  /**
   * Switches to the map of {@code known}, if lost entries had done so. Its shards have all rows,
   * and those of the logged map may be deleted. Call before {@link #acceptLoss}.
   */
  void restoreLostSwitch(Topology known, long index) {
    if (known.hasNewerShardMapThan(topology.getTopology())) {
      restoreProgress(
          new ReshardProgress(
              getLayout().current(),
              known.getLayout().current(),
              Map.of(),
              0,
              null,
              Set.of(),
              ReshardStatus.State.FINISHED,
              null));
      publishTopology(topology.getTopology().withShardsOf(known), index);
      publishLayout(getLayout().releaseTarget().releaseRetiredMaps(Long.MAX_VALUE), index);
    }
  }

  /**
   * Removes every map but the current one, since each may disagree with what remains after a loss.
   * The nodes keep their files while the loss is uninspected. Returns those of {@code groupIds}
   * that still exist.
   */
  List<Integer> acceptLoss(List<Integer> groupIds, long index) {
    // A node that has missed the switch may have the last copy of some rows.
    publishLayout(getLayout().forgetReplacedMaps(), index);
    if (getLayout().target() != null) {
      cancelResharding("an operator accepted a loss of data", index);
    }
    commits.commitChanges(
        catalog.getSchema().getMap(CatalogMap.RETAINED_SNAPSHOTS).entrySet().stream()
            .filter(entry -> getLayout().findRetiredMap(entry.getValue().version()).isPresent())
            .<SchemaChange>map(
                entry ->
                    new SchemaChange.Put(
                        CatalogMap.RETAINED_SNAPSHOTS.createEntry(entry.getKey(), null)))
            .toList());
    releaseRetiredMaps(Long.MAX_VALUE, index);
    return groupIds.stream().filter(commitLog::containsGroup).toList();
  }

  void releaseRetiredMaps(long horizon, long index) {
    if (topology.findTopology() != null) {
      publishLayout(getLayout().releaseRetiredMaps(horizon), index);
    }
  }

  /** Keeps unchanged and dropped tables from holding back the horizon. */
  void advanceUnchangedCopies() {
    if (pass != null && pass.items().stream().noneMatch(this::isInCatalog)) {
      pass = null;
    }
    copiedVersions.replaceAll(
        (id, version) -> isCopyCurrent(id) ? commitLog.getVersion() : version);
  }

  /** Lowers {@code horizon} so that the shards can still tell which changes are not copied. */
  long limitHorizon(long horizon) {
    return copiedVersions.values().stream()
        .reduce(pass == null ? horizon : Math.min(horizon, pass.version()), Math::min);
  }

  private ShardLayout getLayout() {
    return topology.getTopology().getLayout();
  }

  private void publishLayout(ShardLayout layout, long index) {
    if (!layout.equals(getLayout())) {
      publishTopology(topology.getTopology().withLayout(layout), index);
    }
  }

  private void publishTopology(Topology replacement, long index) {
    topology.setTopology(replacement);
    commitLog.setGroups(replacement.getLayout().current(), replacement.listShardGroupIds(), index);
    archive.removeReleasedGroups();
  }

  private static SqlException createConflict(String message) {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, message);
  }

  /** Returns null if the cluster has never been resharded. */
  @Nullable ReshardProgress captureProgress() {
    return target.equals(NO_MAP)
        ? null
        : new ReshardProgress(
            source,
            target,
            new TreeMap<>(copiedVersions),
            passCount,
            pass,
            new TreeSet<>(copiedUnits),
            endState,
            failure);
  }

  void restoreProgress(@Nullable ReshardProgress saved) {
    ReshardProgress progress =
        saved != null
            ? saved
            : new ReshardProgress(NO_MAP, NO_MAP, Map.of(), 0, null, Set.of(), null, null);
    source = progress.source();
    target = progress.target();
    copiedVersions.clear();
    copiedVersions.putAll(progress.copiedVersions());
    passCount = progress.passCount();
    pass = progress.pass();
    copiedUnits.clear();
    copiedUnits.addAll(progress.copiedUnits());
    endState = progress.endState();
    failure = progress.failure();
  }
}
