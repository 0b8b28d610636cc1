package dev.convoy.cluster.metadata;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.membership.ClusterKnowledge;
import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.membership.Witness;
import dev.convoy.cluster.placement.RepairPlanner;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.DurableFiles;
import dev.convoy.cluster.raft.Eras;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.ReplicatedState;
import dev.convoy.cluster.schema.LostColumns;
import dev.convoy.cluster.schema.LostRewrites;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.schema.TableRewrite;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.Appended;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The state machine of the metadata group. Readers and the apply thread share one lock. */
public final class MetadataState implements ReplicatedState {
  private static final String FILE_NAME = "metadata";
  private static final String LINEAGE_FILE_NAME = "lineage";
  private static final long SKIPPED_VERSION_COUNT = 1_000_000_000;
  private static final long SKIPPED_ID_COUNT = 10_000;
  private static final long TABLE_IDS_PER_ERA = 1L << 32;
  private static final long SHARD_ERAS_PER_ERA = 1_000_000;
  private static final MetadataReply DONE = new MetadataReply.Done();

  public static final Factory<MetadataState> FACTORY =
      new Factory<>() {
        @Override
        public MetadataState createState(Path workDirectory, Runnable corruptionListener) {
          return new MetadataState();
        }

        @Override
        public boolean isFileIntact(Path directory, String name, String checksum) {
          try {
            return DurableFiles.readFile(directory.resolve(name)).isPresent();
          } catch (IOException e) {
            return false;
          }
        }
      };

  private final EpochTable epochs = new EpochTable();
  private final CommitLog commitLog = new CommitLog();
  private final CatalogState catalog = new CatalogState();
  private final OutcomeArchive archive = new OutcomeArchive(commitLog);
  private final RewriteArchive rewrites = new RewriteArchive();
  private final Lineage lineage = new Lineage();
  private @Nullable Topology topology;
  private long index;

  private record Image(
      long index,
      @Nullable Topology topology,
      EpochTable.Image epochs,
      CommitLog.Image commitLog,
      CatalogState.Image catalog,
      @Appended OutcomeArchive.@Nullable Image archive,
      @Appended @Nullable Map<Long, List<TableRewrite>> rewrites) {}

  @Override
  public MetadataReply apply(byte[] command, LogPosition position) {
    return apply(RecordCodec.decode(command, MetadataCommand.class), position);
  }

  synchronized MetadataReply apply(MetadataCommand command, LogPosition position) {
    index = position.index();
    lineage.advanceTo(position);
    return rejectOnFailure(() -> execute(command));
  }

  private MetadataReply execute(MetadataCommand command) {
    switch (command) {
      case MetadataCommand.Initialize(Topology initial) -> {
        if (topology == null) {
          topology = initial;
          commitLog.addShards(initial.getShardCount());
        }
      }
      case MetadataCommand.RegisterGateway(NodeDescriptor node, long nonce) -> {
        return register(node, nonce);
      }
      case MetadataCommand.CommitBatch batch -> {
        return epochs.commitOnce(batch, request -> rejectOnFailure(() -> commit(request)));
      }
      case MetadataCommand.CommitGroup(var batches) -> {
        return new MetadataReply.BatchResults(
            batches.stream().map(batch -> rejectOnFailure(() -> execute(batch))).toList());
      }
      case MetadataCommand.AllocateTableId _ -> {
        return new MetadataReply.AllocatedId(catalog.allocateTableId());
      }
      case MetadataCommand.ExpireEpochs(List<Long> expired) -> expired.forEach(epochs::expire);
      case MetadataCommand.RecordProgress progress ->
          recordProgress(
              new MetadataCommand.RecordProgress(
                  catalog.limitHorizon(progress.horizon()), progress.shards()));
      case MetadataCommand.SetStatistics statistics -> catalog.setStatistics(statistics, index);
      case MetadataCommand.ReplaceTopology(long expectedVersion, Topology replacement) -> {
        if (getTopology().version() == expectedVersion) {
          setTopology(replacement);
        }
      }
      case MetadataCommand.CompleteMove(int groupId, List<Integer> targetNodeIds) -> {
        if (getTopology().getGroup(groupId).targetNodeIds().equals(targetNodeIds)) {
          setTopology(getTopology().withGroup(groupId, ReplicaSet.createStable(targetNodeIds)));
        }
      }
      case MetadataCommand.RemoveNode(int nodeId, boolean isAbandoned) ->
          removeNode(nodeId, isAbandoned);
      case MetadataCommand.AbandonNode(int nodeId) -> {
        if (!getTopology().retiredNodeIds().contains(nodeId)) {
          setTopology(getTopology().withLeavingNode(nodeId, true));
        }
      }
      case MetadataCommand.BeginTerm term -> beginTerm(term);
      case MetadataCommand.CheckEvidence evidence -> checkEvidence(evidence);
      case MetadataCommand.ReleaseOutcomes(var resolvedVersions) -> {
        resolvedVersions.forEach(archive::releaseEntries);
        resolvedVersions.forEach(rewrites::releaseEntries);
      }
      case MetadataCommand.RecordSurvivingLog(int shardId, LogPosition end) ->
          archive.retainSurvivors(shardId, end);
      case MetadataCommand.AllocateEra _ -> {
        return new MetadataReply.AllocatedId(lineage.allocateShardEra());
      }
      case MetadataCommand.FenceShard(int shardId, long era) -> lineage.fenceShard(shardId, era);
      case MetadataCommand.AcceptShardLoss(List<Integer> shardIds) -> acceptLoss(shardIds);
    }
    return DONE;
  }

  private void beginTerm(MetadataCommand.BeginTerm command) {
    long previousEra = Eras.getEra(lineage.getTerm());
    boolean isLossAccepted = lineage.beginTerm(command);
    long eraCount = Eras.getEra(lineage.getTerm()) - previousEra;
    Long registrationNumber = command.registrationNumber();
    if (eraCount > 0 && registrationNumber != null) {
      skipToRangesOfEra(Eras.getEra(lineage.getTerm()), registrationNumber);
    }
    if (eraCount > 0) {
      skipNumbers(eraCount);
      lineage.skipShardEras(eraCount * SKIPPED_ID_COUNT);
      topology =
          getTopology().withVersion(getTopology().version() + eraCount * SKIPPED_VERSION_COUNT);
    }
    if (isLossAccepted && registrationNumber != null) {
      // A lost entry may have ended any of them, whereupon the shards aborted its prepares.
      epochs.listLiveEpochs().forEach(epochs::expire);
      commitChanges(LostColumns.planBoundary(catalog.allocateTableId()));
    }
    if (isLossAccepted) {
      acceptLoss(IntStream.range(0, getTopology().getShardCount()).boxed().toList());
    }
  }

  /** No count bounds the numbers in the lost entries, so each era gets ranges of its own. */
  private void skipToRangesOfEra(long era, long knownRegistrationNumber) {
    catalog.skipTableIds(Math.max(0, era * TABLE_IDS_PER_ERA - catalog.allocateTableId()));
    lineage.skipShardEras(Math.max(0, era * SHARD_ERAS_PER_ERA - lineage.allocateShardEra()));
    // A row id has too few bits for such ranges.
    epochs.skipRegistrationsThrough(knownRegistrationNumber);
  }

  /**
   * The end of an earlier era may be lost, and with it numbers that shards and clients have seen.
   */
  private void skipNumbers(long eraCount) {
    commitLog.skipVersions(eraCount * SKIPPED_VERSION_COUNT);
    epochs.skipRegistrations(eraCount * SKIPPED_ID_COUNT);
    catalog.skipTableIds(eraCount * SKIPPED_ID_COUNT);
  }

  private void checkEvidence(MetadataCommand.CheckEvidence evidence) {
    if (!lineage.covers(evidence.mark())) {
      lineage.recordLoss(
          "node "
              + evidence.nodeId()
              + " has seen an entry "
              + evidence.mark().position().index()
              + " that its log lacks");
    } else if (evidence.version() > commitLog.getVersion()) {
      lineage.recordLoss(
          "a shard on node "
              + evidence.nodeId()
              + " has version "
              + evidence.version()
              + ", and its log ends at version "
              + commitLog.getVersion());
    }
  }

  private void recordProgress(MetadataCommand.RecordProgress progress) {
    List<MetadataCommand.ShardProgress> reports =
        progress.shards().stream()
            .filter(report -> !lineage.isFenced(report.shardId(), report.position()))
            .toList();
    commitLog.recordProgress(
        new MetadataCommand.RecordProgress(progress.horizon(), reports), index);
  }

  private static MetadataReply rejectOnFailure(Supplier<MetadataReply> action) {
    try {
      return action.get();
    } catch (SqlException e) {
      return new MetadataReply.Rejected(e.getState(), e.getMessage());
    }
  }

  private MetadataReply register(NodeDescriptor node, long nonce) {
    if (getTopology().retiredNodeIds().contains(node.nodeId())) {
      throw new SqlException(
          SqlState.ADMIN_SHUTDOWN,
          "node "
              + node.nodeId()
              + " was removed from the cluster; to rejoin it needs a new id and an empty data directory");
    }
    topology = getTopology().withNode(node);
    long epoch = epochs.register(node.nodeId(), nonce);
    return new MetadataReply.Registered(epoch, topology, epochs.hasRegisteredOnce(node.nodeId()));
  }

  private MetadataReply commit(CommitRequest request) {
    if (request.participants().stream()
        .anyMatch(participant -> participant.resolvedVersion() > commitLog.getVersion())) {
      // The shard would take this commit for one that it has already resolved, and drop it.
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "the shards are ahead of the commit log: a majority of the metadata group lost its data");
    }
    for (CommitRequest.Participant participant : request.participants()) {
      if (lineage.isFenced(participant.shardId(), participant.position())) {
        throw CommitRequest.Participant.createFenceFailure(participant.shardId());
      }
    }
    List<Long> droppedTableIds = catalog.commit(request, commitLog.getVersion() + 1, index);
    commitLog.commit(request, droppedTableIds, index);
    archive.addCommit(request);
    rewrites.addCommit(request, commitLog.getVersion(), droppedTableIds);
    return new MetadataReply.Committed(commitLog.getVersion());
  }

  private void acceptLoss(List<Integer> shardIds) {
    // A repeated command may follow RecordSurvivingLog, which a running replica never sends again.
    archive.acceptLoss(shardIds.stream().filter(id -> !commitLog.isLossPending(id)).toList());
    commitLog.acceptLoss(shardIds, index);
    commitChanges(catalog.planRepairs(shardIds));
    commitChanges(rewrites.planRepairs(catalog.getSchema(), shardIds));
  }

  private void commitChanges(List<SchemaChange> changes) {
    if (!changes.isEmpty()) {
      var _ = commit(new CommitRequest(new TransactionId(0, 0), List.of(), List.of(), changes));
    }
  }

  private void removeNode(int nodeId, boolean isAbandoned) {
    Topology current = getTopology();
    if (current.retiredNodeIds().contains(nodeId)) {
      return;
    }
    current.requireNode(nodeId);
    if (isAbandoned) {
      if (current.metadataGroup().nodeIds().contains(nodeId)) {
        skipNumbers(1);
      }
      // Only logs of release 0.1.0 have this entry. A commit of repairs would shift their versions.
      commitLog.acceptLoss(
          current.listHostedGroupIds(nodeId).stream()
              .filter(groupId -> groupId != Topology.METADATA_GROUP_ID)
              .toList(),
          index);
    } else {
      RepairPlanner.requireReplacements(current, nodeId);
    }
    setTopology(current.withLeavingNode(nodeId, isAbandoned));
  }

  private void setTopology(Topology replacement) {
    topology = replacement;
    replacement.retiredNodeIds().forEach(epochs::expireNode);
  }

  /**
   * Returns the entries that the leader of {@code term} must apply before it answers, given what
   * its node knows.
   *
   * @param randomIds returns nonzero random numbers
   */
  synchronized List<MetadataCommand> listOpeningCommands(
      long term, Witness witness, Supplier<Topology> initialTopology, LongSupplier randomIds) {
    ClusterKnowledge knowledge = witness.getKnowledge();
    List<MetadataCommand> commands = new ArrayList<>();
    if (topology == null) {
      // After an accepted loss of the whole log, the shards stay where they are.
      Topology known = witness.getTopology();
      commands.add(
          new MetadataCommand.Initialize(known.version() > 0 ? known : initialTopology.get()));
    }
    if (!hasBegunTerm(term)) {
      commands.add(
          new MetadataCommand.BeginTerm(
              knowledge.clusterId() == 0 ? randomIds.getAsLong() : knowledge.clusterId(),
              randomIds.getAsLong(),
              knowledge.metadataFloor().acceptedEra(),
              knowledge.getRegistrationNumber()));
    }
    List<Integer> loggedIds = topology == null ? List.of() : topology.retiredNodeIds();
    knowledge.retiredIds().stream()
        .filter(nodeId -> !loggedIds.contains(nodeId))
        .sorted()
        .forEach(nodeId -> commands.add(new MetadataCommand.AbandonNode(nodeId)));
    return commands;
  }

  synchronized boolean hasBegunTerm(long term) {
    return term > 0 && lineage.getTerm() == term;
  }

  synchronized HistoryMark getMark() {
    return lineage.getMark();
  }

  /**
   * Returns whether this history has {@code mark}. Throws XX001 if the mark is of another cluster,
   * or if the history is known to lack committed entries.
   */
  synchronized boolean verifyMark(HistoryMark mark) {
    ClusterKnowledge.requireSameCluster(lineage.getMark().clusterId(), mark.clusterId());
    Optional<String> loss = lineage.findLoss();
    if (loss.isPresent()) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "the metadata group has lost committed entries: "
              + loss.get()
              + ". Restore a backup, or run 'convoy admin accept-data-loss'");
    }
    return lineage.covers(mark);
  }

  public synchronized boolean hasLostEntries() {
    return lineage.findLoss().isPresent();
  }

  synchronized CommitFloor getFloor(int shardId) {
    LogPosition position = commitLog.getPosition(shardId);
    return new CommitFloor(
        position,
        lineage.getShardEra(shardId),
        commitLog.isLossPending(shardId) ? Long.MAX_VALUE : 0);
  }

  synchronized Topology getTopology() {
    return requireNonNull(topology, "the first entry initializes the topology");
  }

  synchronized MetadataUpdate createUpdate(MetadataUpdate.Request request) {
    return new MetadataUpdate(
        index,
        commitLog.getVersion(),
        findNewerTopology(request.knownTopologyVersion()),
        catalog.createUpdate(
            request.knownIndex(), request.knownVersion(), Eras.getEra(lineage.getTerm())),
        commitLog.listUpdates(request.knownIndex(), request.knownVersion()));
  }

  synchronized @Nullable Topology findNewerTopology(long knownVersion) {
    return getTopology().version() > knownVersion ? topology : null;
  }

  synchronized long getVersion() {
    return commitLog.getVersion();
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
    return commitLog.isLossPending(shardId)
        ? Optional.of(
            commitLog.createLossEntry(
                shardId,
                archive.findSurvivors(shardId),
                catalog.getTableIds(),
                LostRewrites.listAll(catalog.getSchema()).stream()
                    .flatMap(lost -> lost.listSourceDrops().stream())
                    .toList()))
        : commitLog.findDueEntry(shardId, overdueVersion, isHorizonDue);
  }

  synchronized boolean hasReleasableOutcome(int shardId, long maxVersion) {
    return archive.hasReleasableEntry(shardId, maxVersion);
  }

  synchronized boolean hasEnded(long epoch) {
    return epochs.hasEnded(epoch);
  }

  synchronized List<Long> listRegistrationNonces() {
    return epochs.capture().epochs().stream().map(EpochTable.Epoch::nonce).toList();
  }

  synchronized Map<String, String> getProperties() {
    return catalog.getProperties();
  }

  synchronized List<Long> listLiveEpochs() {
    return epochs.listLiveEpochs();
  }

  /** Returns the version of each table whose statistics are stale, by table id. */
  public synchronized Map<Long, Long> listStaleTables() {
    return catalog.listStaleTables();
  }

  @Override
  public synchronized Capture capture() {
    Image image =
        new Image(
            index,
            topology,
            epochs.capture(),
            commitLog.capture(),
            catalog.capture(),
            archive.capture(),
            rewrites.captureImage());
    Lineage.Image lineageImage = lineage.capture();
    // The mark identifies the content; each file has a checksum of its own.
    String checksum = index + "-" + Long.toHexString(lineage.getMark().termId());
    return new Capture() {
      @Override
      public Map<String, String> writeTo(Path directory) throws IOException {
        DurableFiles.writeFile(directory.resolve(FILE_NAME), RecordCodec.encode(image));
        DurableFiles.writeFile(
            directory.resolve(LINEAGE_FILE_NAME), RecordCodec.encode(lineageImage));
        return Map.of(FILE_NAME, checksum, LINEAGE_FILE_NAME, checksum);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public synchronized void restore(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    Image image = RecordCodec.decode(readIntactFile(file), Image.class);
    Path lineageFile = directory.resolve(LINEAGE_FILE_NAME);
    // A snapshot of release 0.1.0 has no lineage.
    lineage.restore(
        Files.exists(lineageFile)
            ? RecordCodec.decode(readIntactFile(lineageFile), Lineage.Image.class)
            : Lineage.Image.EMPTY);
    index = image.index();
    topology = image.topology();
    epochs.restore(image.epochs());
    commitLog.restore(image.commitLog());
    catalog.restore(image.catalog());
    archive.restore(image.archive());
    rewrites.restoreImage(image.rewrites());
  }

  private static byte[] readIntactFile(Path file) throws IOException {
    return DurableFiles.readFile(file).orElseThrow(() -> new IOException(file + " is corrupt"));
  }

  @Override
  public void close() {}
}
