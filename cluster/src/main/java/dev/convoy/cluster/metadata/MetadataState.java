package dev.convoy.cluster.metadata;

import static java.util.Objects.requireNonNull;

import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.placement.RepairPlanner;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.DurableFiles;
import dev.convoy.cluster.raft.LogPosition;
import dev.convoy.cluster.raft.ReplicatedState;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state machine of the metadata group. Readers and the apply thread share one lock. */
public final class MetadataState implements ReplicatedState {
  private static final String FILE_NAME = "metadata";
  private static final long SKIPPED_VERSION_COUNT = 1_000_000_000;
  private static final long SKIPPED_ID_COUNT = 10_000;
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
  private @Nullable Topology topology;
  private long index;

  private record Image(
      long index,
      @Nullable Topology topology,
      EpochTable.Image epochs,
      CommitLog.Image commitLog,
      CatalogState.Image catalog) {}

  @Override
  public synchronized MetadataReply apply(byte[] command, LogPosition position) {
    index = position.index();
    MetadataCommand decoded = RecordCodec.decode(command, MetadataCommand.class);
    return rejectOnFailure(() -> execute(decoded));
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
      case MetadataCommand.AllocateTableId _ -> {
        return new MetadataReply.AllocatedId(catalog.allocateTableId());
      }
      case MetadataCommand.ExpireEpochs(List<Long> expired) -> expired.forEach(epochs::expire);
      case MetadataCommand.RecordProgress progress ->
          commitLog.recordProgress(
              new MetadataCommand.RecordProgress(
                  catalog.limitHorizon(progress.horizon()), progress.shards()),
              index);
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
    }
    return DONE;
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
    return new MetadataReply.Registered(epochs.register(node.nodeId(), nonce), topology);
  }

  private MetadataReply commit(CommitRequest request) {
    if (request.participants().stream()
        .anyMatch(participant -> participant.resolvedVersion() > commitLog.getVersion())) {
      // The shard would take this commit for one that it has already resolved, and drop it.
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "the shards are ahead of the commit log: a majority of the metadata group lost its data");
    }
    List<Long> droppedTableIds = catalog.commit(request, commitLog.getVersion() + 1, index);
    commitLog.commit(request, droppedTableIds, index);
    return new MetadataReply.Committed(commitLog.getVersion());
  }

  private void removeNode(int nodeId, boolean isAbandoned) {
    Topology current = getTopology();
    if (current.retiredNodeIds().contains(nodeId)) {
      return;
    }
    current.requireNode(nodeId);
    if (isAbandoned) {
      if (current.metadataGroup().nodeIds().contains(nodeId)) {
        // The end of this log may be lost, and with it numbers that shards have already seen.
        commitLog.skipVersions(SKIPPED_VERSION_COUNT);
        epochs.skipRegistrations(SKIPPED_ID_COUNT);
        catalog.skipTableIds(SKIPPED_ID_COUNT);
      }
      commitLog.acceptLoss(
          current.listHostedGroupIds(nodeId).stream()
              .filter(groupId -> groupId != Topology.METADATA_GROUP_ID)
              .toList());
    } else {
      RepairPlanner.requireReplacements(current, nodeId);
    }
    setTopology(current.withLeavingNode(nodeId, isAbandoned));
  }

  private void setTopology(Topology replacement) {
    topology = replacement;
    replacement.retiredNodeIds().forEach(epochs::expireNode);
  }

  synchronized boolean isInitialized() {
    return topology != null;
  }

  synchronized Topology getTopology() {
    return requireNonNull(topology, "the first entry initializes the topology");
  }

  synchronized ViewUpdate createUpdate(ViewUpdate.Request request) {
    return new ViewUpdate(
        index,
        commitLog.getVersion(),
        findNewerTopology(request.knownTopologyVersion()),
        catalog.createUpdate(request.knownIndex(), request.knownVersion()),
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
    return commitLog.findDueEntry(shardId, overdueVersion, isHorizonDue);
  }

  synchronized boolean hasEnded(long epoch) {
    return epochs.hasEnded(epoch);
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
        new Image(index, topology, epochs.capture(), commitLog.capture(), catalog.capture());
    return new Capture() {
      @Override
      public Map<String, String> writeTo(Path directory) throws IOException {
        DurableFiles.writeFile(directory.resolve(FILE_NAME), RecordCodec.encode(image));
        // The index identifies the content; the file has a checksum of its own.
        return Map.of(FILE_NAME, Long.toString(image.index()));
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public synchronized void restore(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    Image image =
        RecordCodec.decode(
            DurableFiles.readFile(file).orElseThrow(() -> new IOException(file + " is corrupt")),
            Image.class);
    index = image.index();
    topology = image.topology();
    epochs.restore(image.epochs());
    commitLog.restore(image.commitLog());
    catalog.restore(image.catalog());
  }

  @Override
  public void close() {}
}
