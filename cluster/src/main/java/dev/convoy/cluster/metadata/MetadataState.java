package dev.convoy.cluster.metadata;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.cluster.HorizonStatus;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.lock.LockQueues;
import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.migration.catalog.LegacyCatalog;
import dev.convoy.cluster.migration.catalog.StoredSchema;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.Eras;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.ReplicatedState;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.CatalogMap;
import dev.convoy.cluster.schema.DefaultCollations;
import dev.convoy.cluster.schema.LostColumns;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.SequencePosition;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.types.SqlException;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of the metadata group, which passes each entry to the part that it concerns.
 * Readers and the apply thread share one lock.
 */
public final class MetadataState implements ReplicatedState {
  private static final MetadataReply DONE = new MetadataReply.Done();

  public static final Factory<MetadataState> FACTORY =
      new Factory<>() {
        @Override
        public MetadataState createState(Path workDirectory, Runnable corruptionListener) {
          return new MetadataState();
        }

        @Override
        public boolean isFileIntact(Path directory, String name, String checksum) {
          return MetadataCheckpoint.isFileIntact(directory.resolve(name));
        }
      };

  private final EpochTable epochs = new EpochTable();
  private final Cache<UpdateRange, PackedShardUpdates> packedUpdates =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(32).build();
  private final CommitLog commitLog = new CommitLog();
  private final CatalogState catalog = new CatalogState();
  private final OutcomeArchive archive = new OutcomeArchive(commitLog);
  private final LockQueues locks = new LockQueues();
  private final Lineage lineage = new Lineage();
  private final TopologyState topology = new TopologyState(epochs);
  private final TermState terms = new TermState(lineage, epochs, commitLog, catalog, topology);
  private final CommitState commits = new CommitState(lineage, commitLog, catalog, archive);
  private final LossState losses = new LossState(commitLog, catalog, archive, commits);
  private final ReshardState resharding =
      new ReshardState(epochs, commitLog, catalog, archive, topology, commits);
  private ClusterVersion clusterVersion = ClusterVersion.UNVERSIONED;
  private long index;

  /** Null from cluster version 4 on. */
  private @Nullable LegacyReplay legacy =
      createLegacyReplay(new LegacyCatalog(catalog.getTableStates()));

  @Override
  public MetadataReply apply(byte[] command, LogPosition position) {
    return apply(RecordCodec.decode(command, MetadataCommand.class), position);
  }

  synchronized MetadataReply apply(MetadataCommand command, LogPosition position) {
    index = position.index();
    lineage.advanceTo(position);
    MetadataReply reply =
        rejectOnFailure(
            () ->
                legacy == null
                    ? execute(command)
                    : legacy.executeCommand(command, index, this::execute));
    locks.removeEndedEpochs(epochs::hasEnded, index);
    return reply;
  }

  private MetadataReply execute(MetadataCommand command) {
    switch (command) {
      case MetadataCommand.Initialize(Topology initial) -> {
        if (topology.findTopology() == null) {
          topology.setTopology(initial);
          commitLog.initializeShards(initial.getLayout().current());
        }
      }
      case MetadataCommand.RegisterGateway(NodeDescriptor node, long nonce) -> {
        return topology.registerNode(node, nonce);
      }
      case MetadataCommand.CommitBatch batch -> {
        return epochs.commitOnce(
            batch.epoch(),
            batch.batchNumber(),
            batch.requests(),
            CommitRequest::transaction,
            request -> rejectOnFailure(() -> commits.commitTransaction(request)));
      }
      case MetadataCommand.CommitGroup(var batches) -> {
        return new MetadataReply.BatchResults(
            batches.stream().map(batch -> rejectOnFailure(() -> execute(batch))).toList());
      }
      case MetadataCommand.LegacyCommitBatch _, MetadataCommand.LegacyCommitGroup _ ->
          throw new IllegalStateException(
              "entry " + index + " has the format of an earlier cluster version");
      case MetadataCommand.ChangeLocks(long epoch, long batchNumber, var added, var released) -> {
        List<Long> liveEpochs = epochs.listLiveEpochs();
        if (liveEpochs.contains(epoch)) {
          locks.applyBatch(epoch, batchNumber, added, released, index);
        }
        return new MetadataReply.LiveEpochs(liveEpochs);
      }
      case MetadataCommand.AllocateTableId _ -> {
        return new MetadataReply.AllocatedId(catalog.allocateTableId());
      }
      case MetadataCommand.AllocateValues(var sequence, long maxCount) -> {
        return catalog.getSequences().allocateValues(sequence, maxCount);
      }
      case MetadataCommand.ReserveValues reserve -> {
        return catalog.getSequences().reserveValues(reserve, index);
      }
      case MetadataCommand.ReleaseValues release -> catalog.getSequences().releaseValues(release);
      case MetadataCommand.SetSequencePosition set -> setSequencePosition(set);
      case MetadataCommand.ExpireEpochs(List<Long> expired) -> expired.forEach(epochs::expire);
      case MetadataCommand.RecordProgress progress -> recordProgress(progress);
      case MetadataCommand.Reshard(ShardMap target, ReshardCommand step) -> {
        return new MetadataReply.ReshardResult(
            rejectOnFailure(
                () -> {
                  resharding.executeCommand(target, step, index);
                  return DONE;
                }));
      }
      case MetadataCommand.SetStatistics statistics -> catalog.setStatistics(statistics, index);
      case MetadataCommand.ReplaceTopology(long expectedVersion, Topology replacement) ->
          topology.replaceTopology(expectedVersion, replacement);
      case MetadataCommand.CompleteMove(int groupId, List<Integer> targetNodeIds) ->
          topology.completeMove(groupId, targetNodeIds);
      case MetadataCommand.RemoveNode removal -> topology.removeNode(removal.nodeId());
      case MetadataCommand.AbandonNode(int nodeId) -> topology.abandonNode(nodeId);
      case MetadataCommand.BeginTerm term -> beginTerm(term);
      case MetadataCommand.RaiseClusterVersion(ClusterVersion version) ->
          raiseClusterVersion(version);
      case MetadataCommand.CheckEvidence evidence -> terms.checkEvidence(evidence);
      case MetadataCommand.ReleaseOutcomes(var resolvedVersions) ->
          losses.releaseOutcomes(resolvedVersions);
      case MetadataCommand.RecordSurvivingLog(int shardId, LogPosition end) ->
          archive.retainSurvivors(shardId, end);
      case MetadataCommand.SkipNumbers(
              long version,
              long registrationNumber,
              boolean isForeign) -> {
        commitLog.skipVersions(Math.max(0, version - commitLog.getVersion()));
        boolean hasEndedEpochs = epochs.retireRegistrations(registrationNumber, isForeign);
        return new MetadataReply.UsedNumbers(
            commitLog.getVersion(), epochs.getLastRegistrationNumber(), hasEndedEpochs);
      }
      case MetadataCommand.AllocateEra _ -> {
        return new MetadataReply.AllocatedId(lineage.allocateShardEra());
      }
      case MetadataCommand.FenceShard(int shardId, long era) -> lineage.fenceShard(shardId, era);
      case MetadataCommand.AcceptShardLoss(List<Integer> shardIds) -> acceptLoss(shardIds, false);
    }
    return DONE;
  }

  private void setSequencePosition(MetadataCommand.SetSequencePosition command) {
    long relationId = command.sequence().relationId();
    if (catalog.getSequences().setPosition(command, commitLog.getVersion() + 1, clusterVersion)
        && catalog.getContents().findRelation(relationId).isPresent()) {
      commits.commitChanges(
          List.of(
              new SchemaChange.Put(
                  CatalogMap.SEQUENCE_RESETS.createEntry(relationId, command.nonce()))));
    }
  }

  private void recordProgress(MetadataCommand.RecordProgress progress) {
    resharding.advanceUnchangedCopies();
    commits.recordProgress(
        new MetadataCommand.RecordProgress(
            resharding.limitHorizon(progress.horizon()), progress.shards()));
    resharding.releaseRetiredMaps(commitLog.getHorizon(), index);
  }

  private void acceptLoss(List<Integer> groupIds, boolean isMetadataLoss) {
    List<Integer> currentIds = resharding.acceptLoss(groupIds, index);
    if (groupIds.isEmpty() || !currentIds.isEmpty()) {
      losses.acceptLoss(currentIds, isMetadataLoss, index);
    }
  }

  private void beginTerm(MetadataCommand.BeginTerm command) {
    ClusterVersion minVersion = command.minClusterVersion();
    if (minVersion != null) {
      raiseClusterVersion(minVersion);
    }
    long previousEra = Eras.getEra(lineage.getTerm());
    boolean isLossAccepted = terms.beginTerm(command);
    if (clusterVersion.isAtLeast(ClusterVersion.V4)
        && Eras.getEra(lineage.getTerm()) > previousEra) {
      // The entries that a new era may lack can have queued or released table locks.
      epochs.listLiveEpochs().forEach(epochs::expire);
    }
    long eraCount = Eras.getEra(lineage.getTerm()) - previousEra;
    if (eraCount > 0 || isLossAccepted) {
      catalog.getSequences().skipEras(catalog.getContents(), Math.max(1, eraCount), isLossAccepted);
    }
    if (!isLossAccepted) {
      return;
    }
    if (command.registrationNumber() != null) {
      // A lost entry may have ended any of them, whereupon the shards aborted its prepares.
      epochs.listLiveEpochs().forEach(epochs::expire);
      commits.commitChanges(LostColumns.planBoundary(catalog.allocateTableId()));
    }
    Topology knownTopology = command.knownTopology();
    if (knownTopology != null) {
      resharding.restoreLostSwitch(knownTopology, index);
    }
    acceptLoss(getShardMap().listGroupIds(), true);
  }

  /** Converts the state to the formats of {@code version}, unless it already has them. */
  private void raiseClusterVersion(ClusterVersion version) {
    ClusterVersion previousVersion = clusterVersion;
    if (!clusterVersion.isAtLeast(version)) {
      clusterVersion = version.requireKnown();
      catalog.setClusterVersion(clusterVersion);
    }
    if (legacy != null && clusterVersion.isAtLeast(ClusterVersion.V4)) {
      catalog.replaceContents(legacy.catalog().convertContents(), index);
      legacy.resumeLosses(losses, lineage.hasAcceptedLoss());
      legacy = null;
    }
    if (!previousVersion.isAtLeast(ClusterVersion.V6) && version.isAtLeast(ClusterVersion.V6)) {
      catalog.replaceContents(DefaultCollations.upgradeContents(catalog.getSchema()), index);
    }
    // A new cluster has no commit, and so no definition.
    if (!previousVersion.isAtLeast(version)
        && version.isAtLeast(ClusterVersion.V6)
        && commitLog.getVersion() > 0) {
      catalog.replaceContents(
          catalog
              .getSchema()
              .withEntry(CatalogMap.PENDING_CONVERSIONS.createEntry(version, previousVersion)),
          index);
    }
  }

  private LegacyReplay createLegacyReplay(LegacyCatalog legacyCatalog) {
    return new LegacyReplay(legacyCatalog, epochs, terms, topology, commits, commitLog, archive);
  }

  static MetadataReply rejectOnFailure(Supplier<MetadataReply> action) {
    try {
      return action.get();
    } catch (SqlException e) {
      return new MetadataReply.Rejected(e.getState(), e.getMessage());
    }
  }

  synchronized boolean hasBegunTerm(long term) {
    return term > 0 && lineage.getTerm() == term;
  }

  public synchronized HistoryMark getMark() {
    return lineage.getMark();
  }

  /** Marks {@code body} for a node whose branch ends with the term {@code knownTermId}. */
  synchronized MetadataProtocol.MarkedReply markReply(long knownTermId, byte[] body) {
    HistoryMark mark = lineage.getMark();
    return new MetadataProtocol.MarkedReply(
        mark,
        commitLog.getVersion(),
        mark.termId() == knownTermId ? null : lineage.listLastTerms(),
        body);
  }

  synchronized boolean verifyMark(HistoryMark mark) {
    return terms.verifyMark(mark);
  }

  synchronized ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  public synchronized boolean hasLostEntries() {
    return lineage.findLoss().isPresent();
  }

  /**
   * Returns whether some shard's position may still be a lost one, which no replica can read at.
   */
  public synchronized boolean hasUnloggedLoss() {
    return getShardMap().listGroupIds().stream().anyMatch(commitLog::isLossPending);
  }

  /** A loss of metadata counts as one of every shard. */
  synchronized long getLastLossVersion() {
    return getShardMap().listGroupIds().stream()
        .mapToLong(commitLog::getLossVersion)
        .max()
        .orElse(0);
  }

  synchronized Optional<SequencePosition> findCertainPosition(
      RelationDescriptor.Sequence sequence, long snapshotVersion) {
    return catalog.getSequences().findCertainPosition(sequence, snapshotVersion);
  }

  synchronized CommitFloor getFloor(int shardId) {
    LogPosition position = commitLog.getPosition(shardId);
    return new CommitFloor(
        position,
        lineage.getShardEra(shardId),
        commitLog.isLossPending(shardId) ? Long.MAX_VALUE : 0);
  }

  public synchronized Optional<ReshardProgress> findReshardProgress() {
    return Optional.ofNullable(resharding.captureProgress());
  }

  synchronized ShardMap getShardMap() {
    return commitLog.getShardMap();
  }

  public synchronized Topology getTopology() {
    return topology.getTopology();
  }

  synchronized @Nullable Topology findTopology() {
    return topology.findTopology();
  }

  private record UpdateRange(long knownIndex, long knownVersion, long index) {}

  synchronized MetadataUpdate createUpdate(MetadataUpdate.Request request) {
    return new MetadataUpdate(
        index,
        commitLog.getVersion(),
        clusterVersion,
        getShardMap(),
        findNewerTopology(request.knownTopologyVersion()),
        catalog.createUpdate(request.knownIndex(), Eras.getEra(lineage.getTerm())),
        packedUpdates
            .asMap()
            .computeIfAbsent(
                new UpdateRange(request.knownIndex(), request.knownVersion(), index),
                range ->
                    PackedShardUpdates.packUpdates(
                        commitLog.listUpdates(range.knownIndex(), range.knownVersion()))),
        locks.createUpdate(request.knownIndex()));
  }

  synchronized @Nullable Topology findNewerTopology(long knownVersion) {
    return getTopology().version() > knownVersion ? getTopology() : null;
  }

  synchronized long getVersion() {
    return commitLog.getVersion();
  }

  public synchronized CatalogContents getContents() {
    return catalog.getSchema();
  }

  /** Returns the oldest version of each kind of logged work that holds back the horizon. */
  synchronized Map<HorizonStatus.Holder, Long> findLoggedHolds() {
    Map<HorizonStatus.Holder, Long> versions = new EnumMap<>(HorizonStatus.Holder.class);
    versions.put(HorizonStatus.Holder.RETAINED_SNAPSHOT, catalog.getRetainedVersion());
    versions.put(HorizonStatus.Holder.INDEX_BUILD, catalog.getBuildVersion());
    versions.put(HorizonStatus.Holder.RESHARDING, resharding.limitHorizon(Long.MAX_VALUE));
    versions.values().removeIf(version -> version == Long.MAX_VALUE);
    return versions;
  }

  synchronized long getHorizon() {
    return commitLog.getHorizon();
  }

  /** Returns how many outcomes, summed over the shards, a new gateway would receive. */
  public synchronized long countUnresolvedOutcomes() {
    return commitLog.countOutcomes();
  }

  synchronized Optional<ShardEntry> findDueEntry(
      int shardId, long overdueVersion, boolean isHorizonDue) {
    if (!commitLog.containsGroup(shardId)) {
      return Optional.empty();
    }
    return commitLog.isLossPending(shardId)
        ? Optional.of(losses.createLossEntry(shardId, clusterVersion))
        : commitLog.findDueEntry(shardId, overdueVersion, isHorizonDue, clusterVersion);
  }

  synchronized boolean hasReleasableOutcome(int shardId, long maxVersion) {
    return commitLog.containsGroup(shardId) && archive.hasReleasableEntry(shardId, maxVersion);
  }

  synchronized boolean hasEnded(long epoch) {
    return epochs.hasEnded(epoch);
  }

  synchronized List<Long> listRegistrationNonces() {
    return epochs.capture().epochs().stream().map(EpochTable.Epoch::nonce).toList();
  }

  synchronized List<Long> listLiveEpochs() {
    return epochs.listLiveEpochs();
  }

  /** Returns the version of each table whose statistics are stale, by table id. */
  public synchronized Map<Long, Long> listStaleTables() {
    return catalog.listStaleTables();
  }

  /** Returns the tables that have changed, but whose statistics are not stale, by table id. */
  public synchronized Map<Long, TableChanges> listChangedTables() {
    return catalog.listChangedTables();
  }

  @Override
  public synchronized Capture capture() {
    return new MetadataCheckpoint(
        new MetadataCheckpoint.Image(
            index,
            topology.findTopology(),
            epochs.capture(),
            commitLog.capture(),
            catalog.captureImage(legacy == null ? null : legacy.catalog().captureSchema()),
            archive.capture(),
            legacy == null ? null : legacy.catalog().captureRewrites(),
            clusterVersion,
            locks.capture(),
            catalog.getSequences().capture(),
            resharding.captureProgress()),
        lineage.capture(),
        lineage.getMark());
  }

  @Override
  public synchronized void restore(Path directory) throws IOException {
    MetadataCheckpoint.Image image = MetadataCheckpoint.readImage(directory);
    clusterVersion =
        requireNonNullElse(image.clusterVersion(), ClusterVersion.UNVERSIONED).requireKnown();
    catalog.setClusterVersion(clusterVersion);
    lineage.restore(MetadataCheckpoint.readLineage(directory));
    index = image.index();
    topology.setTopology(image.topology());
    epochs.restore(image.epochs());
    locks.restore(requireNonNullElse(image.locks(), LockQueues.Image.EMPTY), index);
    catalog.getSequences().restore(requireNonNullElse(image.sequences(), List.of()));
    commitLog.restore(image.commitLog());
    catalog.restoreImage(image.catalog(), index);
    StoredSchema legacySchema = image.catalog().legacySchema();
    legacy =
        legacySchema == null
            ? null
            : createLegacyReplay(
                new LegacyCatalog(catalog.getTableStates(), legacySchema, image.rewrites()));
    archive.restore(image.archive());
    resharding.restoreProgress(image.resharding());
  }

  @Override
  public void close() {}
}
