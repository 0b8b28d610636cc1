package dev.convoy.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.convoy.cluster.ClusterConfig;
import dev.convoy.cluster.ClusterIdAssignment;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.ShardMap;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.SyncRecordLocation;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.membership.Evidence;
import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataUpdate;
import dev.convoy.cluster.node.NodeDirectoryTest.Identity;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.placement.ReplicaSet;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.cluster.raft.RecoveryDecision;
import dev.convoy.cluster.raft.RunningReplica;
import dev.convoy.cluster.shard.ShardService;
import dev.convoy.cluster.shard.ShardState;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.runtime.DurableFiles;
import dev.convoy.runtime.NodeResources;
import dev.convoy.storage.replica.ReplicaStore;
import dev.convoy.storage.scan.ScanRequest;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.testsupport.PortRange;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import dev.convoy.types.vector.Batch;
import dev.convoy.types.vector.BatchSource;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.assertj.core.extractor.Extractors;

/** Nodes in one process, with real sockets and disks. Node ids start at 1. */
final class TestCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);
  private static final Duration MAX_LAG = Duration.ofSeconds(5);
  private static final long MAX_LOG_BYTES = 32 << 10;
  private static final List<NodeRole> ALL_ROLES = List.of(NodeRole.DATA, NodeRole.METADATA);

  private final Path directory;
  private final PortRange ports = PortRange.reserve();
  private final ShardMap shardMap;
  private final int replicaCount;
  private final Duration replacementDelay;
  private final IntFunction<List<NodeRole>> rolesOfNode;
  private final Map<Integer, NodeDescriptor> descriptors = new TreeMap<>();
  private final List<NodeDescriptor> initialNodes;
  private final Map<Integer, Member> members = new ConcurrentHashMap<>();

  private final Set<Integer> isolatedIds = new HashSet<>();
  private UnaryOperator<Transport> transportDecorator = UnaryOperator.identity();
  private long maxLogBytes = MAX_LOG_BYTES;

  private ClusterIdAssignment clusterIdAssignment;

  private record Member(Transport transport, ClusterNode node, NodeResources resources) {}

  TestCluster(Path directory, int nodeCount, int shardCount, int replicaCount) {
    this(directory, nodeCount, shardCount, replicaCount, ClusterConfig.DEFAULT_REPLACEMENT_DELAY);
  }

  TestCluster(
      Path directory, int nodeCount, int shardCount, int replicaCount, Duration replacementDelay) {
    this(directory, nodeCount, shardCount, replicaCount, replacementDelay, _ -> ALL_ROLES);
  }

  TestCluster(
      Path directory,
      int nodeCount,
      int shardCount,
      int replicaCount,
      Duration replacementDelay,
      IntFunction<List<NodeRole>> rolesOfNode) {
    this(
        directory,
        nodeCount,
        ShardMap.createInitial(shardCount),
        replicaCount,
        replacementDelay,
        rolesOfNode);
  }

  TestCluster(
      Path directory,
      int nodeCount,
      ShardMap shardMap,
      int replicaCount,
      Duration replacementDelay,
      IntFunction<List<NodeRole>> rolesOfNode) {
    this.rolesOfNode = rolesOfNode;
    this.directory = directory;
    this.shardMap = shardMap;
    this.replicaCount = replicaCount;
    this.replacementDelay = replacementDelay;
    initialNodes = IntStream.rangeClosed(1, nodeCount).mapToObj(this::describeNode).toList();
    start(IntStream.rangeClosed(1, nodeCount).toArray());
    waitUntilUp();
  }

  /** Node 1 is the metadata group, and all others store shards. */
  static List<NodeRole> listSeparateRoles(int nodeId) {
    return List.of(nodeId == 1 ? NodeRole.METADATA : NodeRole.DATA);
  }

  ClusterNode getNode(int nodeId) {
    return members.get(nodeId).node();
  }

  ReplicaStore getStore(int nodeId, int shardIndex) {
    return getReplica(nodeId, shardIndex).getState().getStore();
  }

  RunningReplica<ShardState> getReplica(int nodeId, int shardIndex) {
    var shards = (ShardService) Extractors.byName("shardService").apply(getNode(nodeId));
    return shards.getRunningReplicas().get(shardIndex);
  }

  long countLostReplicas(int nodeId) {
    var replicas = (LocalReplicas) Extractors.byName("replicas").apply(getNode(nodeId));
    return replicas.describeWaits().values().stream()
        .filter(wait -> wait.severity() == RecoveryDecision.Severity.LOST)
        .count();
  }

  NodeResources getResources(int nodeId) {
    return members.get(nodeId).resources();
  }

  Path getDirectory(int nodeId) {
    return directory.resolve("node" + nodeId);
  }

  Path getSharedMemoryDirectory(int nodeId) {
    return directory.resolve("shared-memory" + nodeId);
  }

  /** Has the effect of a reboot on the machines of stopped nodes. */
  void clearSharedMemory(int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      FileUtils.deleteDirectory(getSharedMemoryDirectory(nodeId).toFile());
    }
  }

  /** For directories of an earlier format, whose nodes wait for each other. */
  void startConcurrently(int... nodeIds) {
    Arrays.stream(nodeIds).mapToObj(this::startInBackground).toList().forEach(Futures::await);
  }

  CompletableFuture<Void> startInBackground(int nodeId) {
    return CompletableFuture.runAsync(
        () -> start(nodeId), task -> Thread.ofPlatform().daemon().start(task));
  }

  /** Starts stopped nodes, or new nodes that join. */
  void start(int... nodeIds) {
    for (int nodeId : nodeIds) {
      startProcess(nodeId, describeNode(nodeId));
    }
  }

  /**
   * Starts another process as {@code nodeId}, with the port and directory of {@code processId}. The
   * other methods know it by that id.
   */
  void startSecondProcess(int nodeId, int processId) {
    NodeDescriptor first = describeNode(nodeId);
    startProcess(
        processId,
        new NodeDescriptor(nodeId, first.host(), ports.getPort(processId), first.roles()));
  }

  /** Gives a stopped node the port of {@code portIndex}. The other nodes are not told. */
  void changeAddress(int nodeId, int portIndex) {
    NodeDescriptor previous = describeNode(nodeId);
    descriptors.put(
        nodeId,
        new NodeDescriptor(nodeId, previous.host(), ports.getPort(portIndex), previous.roles()));
  }

  /** Applies {@code decorator} to the transport of every node that starts from now on. */
  void decorateTransports(UnaryOperator<Transport> decorator) {
    transportDecorator = decorator;
  }

  /**
   * Starts nodes with {@code assignment} from now on. They ignore the addresses that their
   * directories have saved.
   */
  void assignClusterId(ClusterIdAssignment assignment) {
    clusterIdAssignment = assignment;
    decorateTransports(
        transport ->
            Reflection.newProxy(
                Transport.class,
                (_, method, arguments) -> {
                  if (method.getName().equals("setPeer")) {
                    NodeDescriptor peer = describeNode((Integer) arguments[0]);
                    arguments[1] = new InetSocketAddress(peer.host(), peer.port());
                  }
                  return method.invoke(transport, arguments);
                }));
  }

  /** Applies to the nodes that start from now on. */
  void setMaxLogBytes(long byteCount) {
    maxLogBytes = byteCount;
  }

  Transport getTransport(int nodeId) {
    return members.get(nodeId).transport();
  }

  private void startProcess(int processId, NodeDescriptor node) {
    Transport transport =
        transportDecorator.apply(
            Transport.bind(
                new TransportConfiguration(
                    node.nodeId(),
                    directory.toString(),
                    new InetSocketAddress(node.host(), node.port()),
                    null)));
    ClusterConfig config =
        new ClusterConfig(
            node,
            getDirectory(processId),
            initialNodes.stream().map(this::hideIfIsolated).toList(),
            shardMap,
            replicaCount,
            ClusterConfig.DEFAULT_ELECTION_TIMEOUT,
            replacementDelay,
            maxLogBytes,
            clusterIdAssignment,
            new SyncRecordLocation(getSharedMemoryDirectory(processId), "test"));
    NodeResources resources = new NodeResources(2, 64 << 20, directory, 0);
    members.put(
        processId,
        new Member(
            transport,
            ClusterNode.start(
                config,
                transport,
                resources,
                (_, index, columns) -> SlowPredicate.bindPredicate(index, columns)),
            resources));
  }

  /** No node listens on the first port of the range. */
  private NodeDescriptor hideIfIsolated(NodeDescriptor node) {
    return isolatedIds.contains(node.nodeId())
        ? new NodeDescriptor(node.nodeId(), node.host(), ports.getPort(0), node.roles())
        : node;
  }

  /** Closes the sockets first, so that the nodes vanish as in a crash. */
  void stop(int... nodeIds) {
    List<Member> stopping = IntStream.of(nodeIds).mapToObj(members::remove).toList();
    stopping.forEach(member -> member.transport().close());
    stopping.forEach(member -> member.node().close());
  }

  /** Stops a node as SIGTERM does. */
  void stopCleanly(int nodeId) {
    getNode(nodeId).handOverLeadership();
    stop(nodeId);
  }

  /**
   * Moves a group to {@code targetIds} through node 1, as a repair would, and waits until the move
   * is complete.
   */
  void moveGroup(int groupId, List<Integer> targetIds) {
    MetadataClient metadata = createMetadataClient();
    waitUntil(
        "group " + groupId + " is on the nodes " + targetIds,
        () -> {
          Topology topology =
              Objects.requireNonNull(
                  metadata.read(new MetadataUpdate.Request(0, 0, 0)).join().topology());
          ReplicaSet group = topology.getGroup(groupId);
          if (!group.targetNodeIds().equals(targetIds)) {
            metadata
                .execute(
                    new MetadataCommand.ReplaceTopology(
                        topology.version(),
                        topology.withGroup(groupId, new ReplicaSet(group.nodeIds(), targetIds))))
                .join();
          }
          return group.nodeIds().equals(targetIds);
        });
  }

  MetadataClient createMetadataClient() {
    Transport transport = members.get(1).transport();
    return new MetadataClient(
        new LeaderClient(transport, _ -> List.copyOf(members.keySet())),
        1,
        new HistoryTracker(
            Evidence.NONE,
            new TopologyCache(
                transport, InitialPlacement.createSeedTopology(initialNodes), List.of())));
  }

  /** Waits until a loss is reported, accepts it through {@code nodeId}, and waits for all nodes. */
  void acceptDataLoss(int nodeId) {
    waitUntil(
        "the loss is accepted",
        () -> {
          try {
            return !getNode(nodeId).acceptDataLoss().isEmpty();
          } catch (SqlException _) {
            return false;
          }
        });
    waitUntilUp();
  }

  void writeFormat4Identity(int nodeId) throws IOException {
    DurableFiles.writeFile(
        getDirectory(nodeId).resolve("identity"),
        RecordCodec.encode(new Identity(ClusterVersion.V4.number(), nodeId)));
  }

  static int readFormatVersion(Path identityFile) {
    try {
      return RecordCodec.decode(DurableFiles.readFile(identityFile).orElseThrow(), Identity.class)
          .formatVersion();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Cuts all connections between {@code nodeId} and the others, also those that restart. */
  void isolate(int nodeId) {
    isolatedIds.add(nodeId);
    members.keySet().forEach(otherId -> cutLink(nodeId, otherId));
  }

  void cutLink(int firstId, int secondId) {
    members.get(firstId).transport().removePeer(secondId);
    members.get(secondId).transport().removePeer(firstId);
  }

  void reconnectAll() {
    isolatedIds.clear();
    members
        .values()
        .forEach(
            member ->
                descriptors
                    .values()
                    .forEach(
                        node ->
                            member
                                .transport()
                                .setPeer(
                                    node.nodeId(),
                                    new InetSocketAddress(node.host(), node.port()))));
  }

  /** Returns the files of a node whose relative path matches {@code regex}, in name order. */
  List<Path> listFiles(int nodeId, String regex) {
    return FileUtils.listFiles(getDirectory(nodeId).toFile(), null, true).stream()
        .map(File::toPath)
        .filter(file -> getDirectory(nodeId).relativize(file).toString().matches(regex))
        .sorted()
        .toList();
  }

  void backUpDisk(int nodeId) throws IOException {
    FileUtils.copyDirectory(
        getDirectory(nodeId).toFile(), directory.resolve("backup" + nodeId).toFile());
  }

  void restoreDisk(int nodeId) throws IOException {
    eraseDisk(nodeId);
    Files.move(directory.resolve("backup" + nodeId), getDirectory(nodeId));
  }

  void eraseDisk(int nodeId) throws IOException {
    FileUtils.deleteDirectory(getDirectory(nodeId).toFile());
  }

  void waitUntilUp() {
    waitUntil(
        "all nodes are up",
        () ->
            members.values().stream().allMatch(member -> member.node().getState() == NodeState.UP));
  }

  long sumMetric(String name) {
    return members.values().stream()
        .mapToLong(member -> member.node().getMetrics().get(name))
        .sum();
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout until " + description).isNegative();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
    }
  }

  /** Reads the columns at {@code ordinals} from one replica. */
  List<List<Object>> scanReplica(
      Snapshot snapshot,
      TableDescriptor table,
      List<Integer> ordinals,
      int shardIndex,
      int nodeId) {
    List<List<Object>> rows = new ArrayList<>();
    try (BatchSource source =
        openReplica(snapshot, shardIndex, nodeId)
            .scan(ScanRequest.createUnfiltered(table, ordinals))) {
      for (Batch batch; (batch = source.readBatch()) != null; ) {
        IntStream.range(0, batch.getRowCount()).mapToObj(batch::getRow).forEach(rows::add);
      }
    }
    return rows;
  }

  /** Waits for a replica that lags, where a query would move to another. */
  private TableReader openReplica(Snapshot snapshot, int shardIndex, int nodeId) {
    for (long deadlineNanos = System.nanoTime() + MAX_LAG.toNanos();
        ;
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20))) {
      try {
        return Futures.await(getNode(nodeId).openShard(snapshot.getReadToken(shardIndex)));
      } catch (SqlException e) {
        if (e.getState() != SqlState.CANNOT_CONNECT_NOW || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
      }
    }
  }

  /** Reads each shard from all of its running replicas, and requires that they agree. */
  List<List<Object>> scanTable(Snapshot snapshot, TableDescriptor table, List<Integer> ordinals) {
    List<List<Object>> rows = new ArrayList<>();
    for (int shardIndex : IntStream.range(0, snapshot.getShardMap().shardCount()).toArray()) {
      List<List<List<Object>>> copies =
          snapshot.getReplicaNodeIds(shardIndex).stream()
              .filter(members::containsKey)
              .map(nodeId -> scanReplica(snapshot, table, ordinals, shardIndex, nodeId))
              .toList();
      assertThat(copies.stream().map(Set::copyOf).distinct().count())
          .as("distinct copies of shard " + shardIndex)
          .isOne();
      rows.addAll(copies.getFirst());
    }
    return rows;
  }

  @Override
  public void close() {
    stop(members.keySet().stream().mapToInt(Integer::intValue).toArray());
    ports.close();
  }

  NodeDescriptor describeNode(int nodeId) {
    return descriptors.computeIfAbsent(
        nodeId,
        _ ->
            new NodeDescriptor(
                nodeId,
                InetAddress.getLoopbackAddress().getHostAddress(),
                ports.getPort(nodeId),
                rolesOfNode.apply(nodeId)));
  }
}
