package dev.convoy.cluster.node;

import static dev.convoy.cluster.node.BackgroundThreads.TICK;

import com.google.common.annotations.VisibleForTesting;
import dev.convoy.cluster.Cluster;
import dev.convoy.cluster.ClusterConfig;
import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.HorizonStatus;
import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.NodeRole;
import dev.convoy.cluster.NodeState;
import dev.convoy.cluster.PredicateBinder;
import dev.convoy.cluster.Resharding;
import dev.convoy.cluster.Sequences;
import dev.convoy.cluster.ShardSize;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.WarmUpPhase;
import dev.convoy.cluster.Zones;
import dev.convoy.cluster.backup.BackupService;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.gateway.IndexBuildWorker;
import dev.convoy.cluster.gateway.RetainedSnapshots;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.index.RemoteScanService;
import dev.convoy.cluster.loss.LossRecovery;
import dev.convoy.cluster.loss.ReplacedShardRecovery;
import dev.convoy.cluster.membership.Evidence;
import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.membership.PeerStateExchange;
import dev.convoy.cluster.metadata.Epochs;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataService;
import dev.convoy.cluster.metadata.MetadataState;
import dev.convoy.cluster.migration.ShardLogVerifier;
import dev.convoy.cluster.placement.InitialPlacement;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.cluster.raft.RaftHost;
import dev.convoy.cluster.raft.SyncRecordFile;
import dev.convoy.cluster.reshard.CopyWorker;
import dev.convoy.cluster.reshard.ReshardServices;
import dev.convoy.cluster.reshard.Resharder;
import dev.convoy.cluster.shard.GroupReadToken;
import dev.convoy.cluster.shard.KeyLookupService;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.cluster.shard.ShardService;
import dev.convoy.cluster.shard.ShardState;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.runtime.NodeResources;
import dev.convoy.storage.scan.TableReader;
import dev.convoy.transport.ProcessTable;
import dev.convoy.transport.Transport;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** One running node: its gateway, its replicas and its background work. */
public final class ClusterNode implements Cluster {
  private static final Duration RECONCILE_INTERVAL = Duration.ofMillis(250);
  private static final Duration COMPACTION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration STATISTICS_INTERVAL = Duration.ofMillis(500);

  private final BackgroundThreads threads = new BackgroundThreads();
  private final NodeDirectory directory;
  private final ShardLogVerifier logVerifier;
  private final TopologyCache topology;
  private final LeaderClient leaders;
  private final MetadataClient metadata;
  private final ShardClient shards;
  private final SyncRecordFile syncRecordFile;
  private final RaftHost host;
  private final MetadataService metadataService;
  private final ShardService shardService;
  private final LocalReplicas replicas;
  private final Gateway gateway;
  private final UpgradeBarrier barrier;
  private final PeerDirectory peers;
  private final PeerStateExchange exchange;
  private final HistoryTracker history;
  private final MarkFile markFile;
  private final RecoveryCommands commands;
  private final HeartbeatSender heartbeats;
  private final GroupReconciler groups;
  private final StatisticsCollector statistics;
  private final RemoteScanService scans;
  private final IndexBuilder indexBuilder;
  private final BackupService backups;
  private final Resharder resharder;
  private final ReplacedShardRecovery replacedShards;
  private final int nodeId;
  private final HealthTracker health;

  private ClusterNode(
      ClusterConfig config,
      Transport transport,
      NodeResources resources,
      PredicateBinder predicateBinder)
      throws IOException {
    nodeId = config.localNode().nodeId();
    Topology seed = InitialPlacement.createSeedTopology(config.initialNodes());
    directory =
        new NodeDirectory(
            config.dataDirectory(),
            nodeId,
            config.clusterIdAssignment(),
            transport.getAdmission()::getTable);

    Evidence evidence = directory.readEvidence();
    ProcessTable savedProcesses = directory.readProcesses(evidence.knowledge().clusterId());
    transport.getAdmission().open(savedProcesses);
    Topology savedTopology = directory.readTopology().orElse(seed);
    barrier =
        new UpgradeBarrier(config, transport, savedTopology, evidence.knowledge().retiredIds());
    try {
      barrier.awaitMembers(directory.getFormatVersion());
      directory.prepareFiles();
    } catch (IOException | RuntimeException failure) {
      directory.close();
      throw failure;
    }
    logVerifier = new ShardLogVerifier(config.dataDirectory(), transport);
    topology = new TopologyCache(transport, savedTopology, config.initialNodes());
    leaders = new LeaderClient(transport, this::listCandidateIds);
    exchange =
        new PeerStateExchange(new SecureRandom().nextLong(1, Long.MAX_VALUE), evidence, topology);
    history = exchange.getHistory();
    history.recordClusterVersion(directory.getFormatVersion());
    metadata = new MetadataClient(leaders, nodeId, history);
    peers =
        new PeerDirectory(config.localNode(), transport, topology, exchange, directory, metadata);
    shards = new ShardClient(leaders);
    Executor encodingExecutor = threads.createFixedPool("encoding", resources.getCoreCount());
    Executor compactionExecutor =
        threads.createLowPriorityPool("compaction", Math.max(1, resources.getCoreCount() / 4));
    Executor raftExecutor = threads.createCachedPool("raft");
    syncRecordFile =
        new SyncRecordFile(
            config.syncRecordLocation(), nodeId, config.dataDirectory(), peers.getIncarnation());
    host =
        new RaftHost(
            transport,
            peers,
            directory.getReplicaDirectory(),
            syncRecordFile,
            config.electionTimeout(),
            raftExecutor);
    host.loadSyncRecord();
    markFile = new MarkFile(syncRecordFile, history);
    // A metadata member reports its sync record instead, which confirm-disks --force can override.
    if (!host.hasFiles(Topology.METADATA_GROUP_ID)) {
      markFile.restoreMark(
          directory.getOpenedFormatVersion(), savedProcesses.processes().get(nodeId));
    }
    metadataService =
        new MetadataService(
            transport,
            shards,
            history,
            config.replacementDelay(),
            () -> createInitialTopology(config));
    shardService =
        new ShardService(
            transport,
            config.dataDirectory(),
            encodingExecutor,
            resources.getMemoryPool(),
            shardId -> metadata.readFloor(shardId, MetadataClient.TIMEOUT),
            metadata.getAcceptedLosses(),
            Epochs::getNodeId);
    replicas =
        new LocalReplicas(
            nodeId, host, topology, metadataService, shardService, compactionExecutor);
    scans = new RemoteScanService(transport, leaders, shardService, resources);
    gateway =
        new Gateway(
            config.localNode(),
            transport,
            metadata,
            shards,
            scans,
            new KeyLookupService(transport, leaders, shardService),
            topology,
            encodingExecutor,
            resources.getMemoryPool(),
            predicateBinder);
    shardService.setReleaseCheck(groupId -> topology.getTopology().getLayout().isReleased(groupId));
    addSuspectListener(transport::probe);
    gateway.addHeartbeatListener(reply -> shardService.setFullPeers(reply.fullNodeIds()));
    heartbeats = new HeartbeatSender(gateway, topology);
    health =
        new HealthTracker(host, gateway, heartbeats, topology, replicas, shardService, resources);
    gateway.addHeartbeatListener(health::recordClusterHealth);
    gateway.addHeartbeatListener(_ -> history.recordClusterVersion(health.getClusterVersion()));
    groups =
        new GroupReconciler(
            nodeId,
            host,
            topology,
            gateway,
            metadata,
            shardService.getRowLocks(),
            health::isSuspect);
    commands =
        new RecoveryCommands(
            transport, exchange, peers, metadata, new LostSwitchSearch(transport, topology, host));
    peers.startAnswering(host, raftExecutor);
    commands.startAnswering(replicas, directory, raftExecutor);
    replacedShards =
        new ReplacedShardRecovery(
            transport,
            gateway,
            metadata,
            topology,
            host,
            groupId ->
                ShardState.createFactory(
                    groupId, compactionExecutor, () -> false, shardService.getDiskSpace()));
    statistics = new StatisticsCollector(gateway, metadata, shards, encodingExecutor);
    backups =
        new BackupService(
            this,
            gateway,
            metadata,
            transport,
            resources,
            config.dataDirectory().resolve("transfers"));
    resharder =
        new Resharder(
            transport,
            leaders,
            new ReshardServices(
                gateway,
                metadata,
                metadataService,
                shards,
                new CopyWorker(gateway, topology, shardService, resources, encodingExecutor)
                    .createDispatcher(transport),
                statistics::spreadFrequentKeys));
    indexBuilder =
        new IndexBuilder(
            transport,
            gateway,
            leaders,
            statistics,
            new IndexBuildWorker(gateway, shardService, resources)
                .createDispatcher(transport, topology),
            resharder,
            () -> metadataService.findLeadingReplica().isPresent());
  }

  /** A request for a group that does not exist goes to this node, which refuses it. */
  private List<Integer> listCandidateIds(int groupId) {
    Topology known = topology.getTopology();
    return known.hasGroup(groupId) ? known.getGroup(groupId).listHostIds() : List.of(nodeId);
  }

  /**
   * Starts a node, which recovers in the background. Blocks at the {@link UpgradeBarrier}. The
   * caller closes {@code transport} later.
   */
  public static ClusterNode start(
      ClusterConfig config,
      Transport transport,
      NodeResources resources,
      PredicateBinder predicateBinder) {
    int nodeId = config.localNode().nodeId();
    if (nodeId < 1 || nodeId > Epochs.MAX_NODE_ID) {
      throw new IllegalArgumentException(
          "node id " + nodeId + " is not between 1 and " + Epochs.MAX_NODE_ID);
    }
    if (config.initialNodes().stream().anyMatch(node -> node.nodeId() == nodeId)) {
      // Refuses impossible settings now, not when this node first leads.
      var _ = createInitialTopology(config);
    }
    try {
      ClusterNode node = new ClusterNode(config, transport, resources, predicateBinder);
      node.startBackgroundWork(config, transport);
      return node;
    } catch (IOException e) {
      throw new SqlException(
          SqlState.IO_ERROR,
          "cannot use data directory " + config.dataDirectory() + ": " + e.getMessage(),
          e);
    }
  }

  private static Topology createInitialTopology(ClusterConfig config) {
    return InitialPlacement.createTopology(
        config.initialNodes(), config.initialShardMap(), config.replicaCount());
  }

  private void startBackgroundWork(ClusterConfig config, Transport transport) {
    Discovery discovery = new Discovery(transport, history, peers, heartbeats, metadataService);
    // The first heartbeat would otherwise report no free space.
    shardService.checkDiskSpace();
    threads.repeat(
        "discovery",
        Discovery.INTERVAL,
        () -> {
          if (topology.getTopology().version() == 0) {
            barrier.announceAddress();
          }
          discovery.contactPeers();
        });
    threads.repeat(
        "evidence",
        TICK,
        new EvidenceRecorder(exchange, directory, peers, replicas)::recordEvidence);
    threads.repeat(
        "heartbeat",
        TICK,
        () -> {
          transport.getAdmission().setClusterId(history.getKnowledge().clusterId());
          leaders.probeOverdueNodes();
          heartbeats.sendHeartbeatIfDue(health::describeHealth);
        });
    threads.repeat(
        "replica",
        TICK,
        () -> {
          host.loadSyncRecord();
          host.runPeriodicTasks(config.maxLogBytes());
          shardService.checkDiskSpace();
          shardService.checkReservations();
        });
    threads.repeat("mark", TICK, markFile::saveMark);
    threads.repeat("format", TICK, this::updateFormatVersion);
    threads.repeat(
        "placement",
        TICK,
        new ReplicaReconciler(
                gateway,
                topology,
                exchange,
                directory,
                logVerifier,
                replicas,
                new ReleaseCheck(gateway, topology))
            ::reconcileReplicas);
    threads.repeat(
        "membership",
        RECONCILE_INTERVAL,
        () -> {
          if (gateway.hasRegistered()) {
            groups.reconcile(replicas.getLeaders());
          }
        });
    threads.repeat("metadata", MetadataService.TICK, metadataService::runPeriodicTasks);
    threads.repeat(
        "orphan",
        OrphanCleaner.INTERVAL,
        new OrphanCleaner(shardService, metadata, shards, gateway)::abortOrphans);
    threads.repeat("compaction-planning", COMPACTION_INTERVAL, shardService::proposeCompactions);
    threads.repeat(
        "backup",
        BackupService.TICK,
        () ->
            backups.runPeriodicTasks(
                metadataService
                    .findLeadingReplica()
                    .map(leader -> leader.getState().getContents())));
    threads.repeat("losses", COMPACTION_INTERVAL, shardService::verifyLosses);
    threads.repeat("replaced-shards", COMPACTION_INTERVAL, replacedShards::recoverRows);
    threads.repeat(
        "index",
        COMPACTION_INTERVAL,
        () -> {
          scans.expireCursors();
          indexBuilder.resumeBuilds();
        });
    threads.repeat("retention", COMPACTION_INTERVAL, health::checkRetention);
    repeatOnMetadataLeader("resharding", STATISTICS_INTERVAL, resharder::resumeResharding);
    repeatOnMetadataLeader(
        "snapshot-expiry",
        COMPACTION_INTERVAL,
        state ->
            getRetainedSnapshots().releaseExpiredSnapshots(state.getContents(), describeHorizon()));
    repeatOnMetadataLeader(
        "loss-recovery",
        COMPACTION_INTERVAL,
        state -> {
          if (!state.hasUnloggedLoss()) {
            new LossRecovery(gateway, shards, replacedShards).recoverRows();
          }
        });
    StatisticsRefresher refresher = new StatisticsRefresher(gateway, statistics);
    repeatOnMetadataLeader(
        "statistics",
        STATISTICS_INTERVAL,
        state -> {
          statistics.analyzeStaleTables(state.listStaleTables());
          refresher.refreshTables(state.listChangedTables());
        });
  }

  private void updateFormatVersion() {
    directory.raiseFormatVersion(history.getClusterVersion());
    if (!directory.getOpenedFormatVersion().isAtLeast(ClusterVersion.MIN_SUPPORTED)
        && getState() == NodeState.UP) {
      markFile.saveMark();
      directory.completeUpgrade();
    }
  }

  private void repeatOnMetadataLeader(
      String name, Duration interval, Consumer<MetadataState> task) {
    threads.repeat(
        name,
        interval,
        () ->
            metadataService
                .findLeadingReplica()
                .ifPresent(leader -> task.accept(leader.getState())));
  }

  @Override
  public CompletableFuture<TableReader> openShard(byte[] readToken) {
    GroupReadToken read = RecordCodec.decode(readToken, GroupReadToken.class);
    return shardService.openShardAsync(read.groupId(), read.token());
  }

  @VisibleForTesting
  RemoteScanService getScans() {
    return scans;
  }

  /**
   * A replica that has moved away is kept until the queries that could be reading it have ended.
   */
  public void trackQueries(Supplier<Duration> oldestQueryAge) {
    replicas.trackQueries(oldestQueryAge);
  }

  /** Calls {@code listener} at least once a second with each node that is recovering or silent. */
  public void addSuspectListener(IntConsumer listener) {
    gateway.addHeartbeatListener(reply -> reply.suspectNodeIds().forEach(listener::accept));
  }

  /**
   * Calls {@code listener} at least once a second with the query load of each node that holds data.
   */
  public void addLoadListener(Consumer<Map<Integer, Integer>> listener) {
    gateway.addHeartbeatListener(reply -> listener.accept(reply.loads().decode()));
  }

  /** Calls {@code listener} at least once a second. */
  public void addZoneListener(Consumer<Zones> listener) {
    gateway.addHeartbeatListener(_ -> listener.accept(new Zones(topology.getTopology().nodes())));
  }

  @Override
  public NodeState getState() {
    return health.getState();
  }

  @Override
  public Snapshot acquireSnapshot() {
    return gateway.acquireSnapshot();
  }

  @Override
  public Transaction beginTransaction(IsolationLevel isolationLevel) {
    return gateway.beginTransaction(isolationLevel);
  }

  @Override
  public void analyzeTables(List<TableDescriptor> tables) {
    tables.forEach(table -> statistics.analyzeTable(table.tableId()));
  }

  @Override
  public boolean awaitIndex(IndexDescriptor index) {
    return indexBuilder.awaitIndex(index);
  }

  @Override
  public List<ShardSize> measureTableBytes() {
    return Futures.await(
        Futures.collectAll(
            topology.getTopology().listCurrentGroupIds().stream()
                .map(shards::measureShard)
                .toList()));
  }

  @Override
  public Sequences getSequences() {
    return gateway.getSequences();
  }

  @Override
  public RetainedSnapshots getRetainedSnapshots() {
    return new RetainedSnapshots(gateway);
  }

  public BackupService getBackups() {
    return backups;
  }

  @Override
  public long allocateUniqueId() {
    return gateway.allocateIds(1);
  }

  @Override
  public Resharding getResharding() {
    return resharder;
  }

  @Override
  public ClusterStatus getStatus() {
    return health.addInactiveShards(Futures.await(metadata.getStatus()));
  }

  @Override
  public boolean isMetadataLeader() {
    return leaders.getKnownLeaderId(Topology.METADATA_GROUP_ID) == nodeId;
  }

  @Override
  public List<Integer> listPlannerNodeIds() {
    int leaderId = leaders.getKnownLeaderId(Topology.METADATA_GROUP_ID);
    return topology.getTopology().nodes().stream()
        .filter(node -> !node.hasRole(NodeRole.DATA) && node.nodeId() != leaderId)
        .map(NodeDescriptor::nodeId)
        .toList();
  }

  @Override
  public boolean isRetired(int nodeId) {
    return topology.getTopology().retiredNodeIds().contains(nodeId);
  }

  @Override
  public ClusterStatus getKnownMembers() {
    return health.getKnownMembers();
  }

  @Override
  public HorizonStatus describeHorizon() {
    return health.getHorizon();
  }

  @Override
  public List<ClusterStatus.ZoneStatus> describeKnownZones() {
    return health.describeKnownZones();
  }

  @Override
  public void removeNode(int nodeId) {
    Futures.await(metadata.execute(new MetadataCommand.RemoveNode(nodeId, false)));
  }

  @Override
  public String abandonNode(int nodeId) {
    return commands.abandonNode(nodeId);
  }

  @Override
  public String confirmDisks(boolean isForced) {
    return commands.confirmDisks(isForced);
  }

  @Override
  public List<String> acceptDataLoss() {
    return commands.acceptDataLoss();
  }

  @Override
  public void finalizeUpgrade() {
    Futures.await(
        metadata.execute(
            new MetadataCommand.RaiseClusterVersion(getStatus().requireCommonVersion())));
  }

  @Override
  public boolean isAvoided() {
    return health.isSuspect(nodeId);
  }

  @Override
  public void trackWarmUp(Supplier<WarmUpPhase> phase) {
    health.trackWarmUp(phase);
  }

  @Override
  public void announceShutdown() {
    health.announceShutdown();
  }

  @Override
  public void handOverLeadership() {
    host.prepareShutdown();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      replicas
          .getLeaders()
          .forEach(
              (groupId, leader) -> executor.execute(() -> groups.handOverGroup(groupId, leader)));
    }
  }

  @Override
  public Map<String, Long> getMetrics() {
    return new ClusterMetrics(
            gateway, leaders, replicas, shardService, metadataService, describeHorizon())
        .collectMetrics();
  }

  @Override
  public CompletableFuture<Throwable> getFatalFailure() {
    return host.getFatalFailure();
  }

  @Override
  public void close() {
    backups.close();
    indexBuilder.close();
    leaders.close();
    threads.stopLoops();
    host.close();
    threads.close();
    markFile.saveMark();
    syncRecordFile.close();
    shardService.releaseMemory();
    try (directory) {
      directory.saveEvidence(exchange);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
