package dev.convoy.cluster.gateway;

import dev.convoy.cluster.IsolationLevel;
import dev.convoy.cluster.NodeDescriptor;
import dev.convoy.cluster.PredicateBinder;
import dev.convoy.cluster.Sequences;
import dev.convoy.cluster.Snapshot;
import dev.convoy.cluster.Transaction;
import dev.convoy.cluster.index.RemoteScanService;
import dev.convoy.cluster.lock.NodeLockTable;
import dev.convoy.cluster.metadata.CommitRequest;
import dev.convoy.cluster.metadata.Heartbeat;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.metadata.MetadataCommand;
import dev.convoy.cluster.metadata.MetadataReply;
import dev.convoy.cluster.metadata.MetadataSnapshot;
import dev.convoy.cluster.metadata.NodeHealth;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.Futures;
import dev.convoy.cluster.schema.CatalogContents;
import dev.convoy.cluster.schema.IndexState;
import dev.convoy.cluster.schema.SchemaChange;
import dev.convoy.cluster.shard.KeyLookupService;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.runtime.MemoryPool;
import dev.convoy.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The snapshots and transactions of one node. */
public final class Gateway {
  /** How long the metadata group may be silent before this node reports that it is not ready. */
  private static final long CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final MetadataClient metadata;
  private final ShardClient shards;
  private final RemoteScanService scans;
  private final KeyLookupService keyLookups;
  private final TopologyCache topology;
  private final Executor encodingExecutor;
  private final PredicateBinder predicateBinder;
  private final MetadataReader metadataReader;
  private final GatewayLease lease;
  private final Committer committer;
  private final Sequences sequences;
  private final WriteMemory writeMemory;
  private final DeadlockBreaker deadlockBreaker;
  private final LockClient lockClient;
  private final RowLockClient rowLockClient;

  private final Map<Integer, ShardChannel> channels = new ConcurrentHashMap<>();
  private final List<Consumer<Heartbeat.Reply>> heartbeatListeners = new CopyOnWriteArrayList<>();
  private final LongAdder commitCount = new LongAdder();
  private final LongAdder abortCount = new LongAdder();
  private volatile long lastContactNanos = System.nanoTime() - CONTACT_TIMEOUT_NANOS;

  /** {@code memoryPool} bounds the rows that all transactions have not yet prepared. */
  public Gateway(
      NodeDescriptor localNode,
      Transport transport,
      MetadataClient metadata,
      ShardClient shards,
      RemoteScanService scans,
      KeyLookupService keyLookups,
      TopologyCache topology,
      Executor encodingExecutor,
      MemoryPool memoryPool,
      PredicateBinder predicateBinder) {
    this.predicateBinder = predicateBinder;
    this.metadata = metadata;
    this.shards = shards;
    this.scans = scans;
    this.keyLookups = keyLookups;
    this.topology = topology;
    this.encodingExecutor = encodingExecutor;
    NodeLockTable lockTable = new NodeLockTable();
    metadataReader = new MetadataReader(metadata, topology, lockTable);
    lease = new GatewayLease(localNode, metadata, topology);
    rowLockClient = new RowLockClient(transport, shards, lease, metadataReader);
    committer = new Committer(metadata, lease, rowLockClient::reportCommit);
    sequences = new SequenceCache(metadata, this::getLatestSchema);
    writeMemory = new WriteMemory(memoryPool);
    Supplier<List<Integer>> nodeIds =
        () -> getTopology().nodes().stream().map(NodeDescriptor::nodeId).toList();
    deadlockBreaker = new DeadlockBreaker(transport, nodeIds, rowLockClient::findHold);
    lockClient =
        new LockClient(
            transport,
            metadata,
            metadataReader,
            lease,
            lockTable,
            new PeerRouter(transport, nodeIds));
  }

  public Snapshot acquireSnapshot() {
    return new GatewaySnapshot(this, metadataReader.readPinned(), null);
  }

  public Transaction beginTransaction(IsolationLevel isolationLevel) {
    return createTransaction(isolationLevel, encodingExecutor);
  }

  GatewayTransaction createTransaction(IsolationLevel isolationLevel, Executor encoder) {
    return new GatewayTransaction(this, isolationLevel, writeMemory.openAccount(), encoder);
  }

  /** Commits {@code changes} in a transaction of their own. */
  public void changeSchema(SchemaChange... changes) {
    try (GatewayTransaction transaction =
        createTransaction(IsolationLevel.READ_COMMITTED, encodingExecutor)) {
      List.of(changes).forEach(transaction::changeSchema);
      var _ = transaction.commit();
    }
  }

  /** Adds spread keys to a committed index. See {@link WriteContext.KeySpreader}. */
  public IndexDescriptor spreadKeys(IndexDescriptor index, List<@Nullable Object> keys) {
    changeSchema(new SchemaChange.SpreadKeys(index.getIndexId(), index.spreadKeys().size(), keys));
    return readSchema().findIndex(index.getIndexId()).map(IndexState::descriptor).orElse(index);
  }

  /** Returns the schema after a linearizable read. */
  public CatalogContents readSchema() {
    return Futures.await(readMetadata()).catalog().schema();
  }

  /** Returns the newest schema that this node has read. */
  CatalogContents getLatestSchema() {
    return metadataReader.getLatestMetadata().catalog().schema();
  }

  RowLockClient getRowLockClient() {
    return rowLockClient;
  }

  public Sequences getSequences() {
    return sequences;
  }

  KeyLookupService getKeyLookups() {
    return keyLookups;
  }

  public RemoteScanService getScans() {
    return scans;
  }

  /** Makes a linearizable read of the metadata, which also refreshes the topology. */
  public CompletableFuture<MetadataSnapshot> readMetadata() {
    return metadataReader.read();
  }

  /** Returns the first of {@code count} consecutive ids that are unique in the cluster. */
  public long allocateIds(int count) {
    return lease.allocateIds(count);
  }

  /** Returns whether the metadata group has accepted this node and sent it the topology. */
  public boolean hasRegistered() {
    return lease.hasRegistered();
  }

  public void addHeartbeatListener(Consumer<Heartbeat.Reply> listener) {
    heartbeatListeners.add(listener);
  }

  public boolean isInContact() {
    return System.nanoTime() - lastContactNanos < CONTACT_TIMEOUT_NANOS;
  }

  /** Registers if necessary, and renews the lease. */
  public CompletableFuture<Void> sendHeartbeat(NodeHealth health) {
    return lease
        .getEpoch()
        .thenCompose(
            epoch ->
                metadata
                    .sendHeartbeat(
                        lease.createHeartbeat(
                            epoch, health, metadataReader.describeOldestSnapshot()))
                    .thenAccept(reply -> handleHeartbeatReply(epoch, reply)));
  }

  /** Adds this gateway's metrics, by Prometheus name. */
  public void addMetrics(Map<String, Long> metrics) {
    rowLockClient.addMetrics(metrics);
    metrics.put("convoy_commits_total", commitCount.sum());
    metrics.put("convoy_aborts_total", abortCount.sum());
    metrics.put("convoy_open_write_transactions", (long) lease.getActiveTransactionCount());
    metrics.put("convoy_open_snapshots", (long) metadataReader.getPinCount());
    metrics.put("convoy_ended_snapshots_total", metadataReader.getEndedCount());
  }

  private void handleHeartbeatReply(long epoch, Heartbeat.Reply reply) {
    topology.offer(reply.topology());
    metadataReader.observeVersion(reply.version());
    metadataReader.endSnapshots(reply.horizon().obstructingVersion());
    heartbeatListeners.forEach(listener -> listener.accept(reply));
    if (reply.hasEpochEnded()) {
      lease.replaceEpoch(epoch);
    } else {
      lastContactNanos = System.nanoTime();
    }
  }

  long commit(CommitRequest request) {
    long version = committer.commit(request);

    commitCount.increment();
    return version;
  }

  void countAbort() {
    abortCount.increment();
  }

  public long allocateTableId() {
    return Futures.await(
            metadata.execute(
                new MetadataCommand.AllocateTableId(),
                MetadataReply.AllocatedId.class,
                MetadataClient.TIMEOUT))
        .id();
  }

  public PredicateBinder getPredicateBinder() {
    return predicateBinder;
  }

  WriteMemory.Account openWriteAccount() {
    return writeMemory.openAccount();
  }

  ShardChannel getChannel(int shardId) {
    return channels.computeIfAbsent(
        shardId, _ -> new ShardChannel(shardId, shards, metadataReader));
  }

  long getClusterId() {
    return metadata.getClusterId();
  }

  long getMetadataEra() {
    return metadata.getEra();
  }

  Topology getTopology() {
    return topology.getTopology();
  }

  DeadlockBreaker getDeadlockBreaker() {
    return deadlockBreaker;
  }

  MetadataReader getMetadataReader() {
    return metadataReader;
  }

  LockClient getLockClient() {
    return lockClient;
  }

  GatewayLease getLease() {
    return lease;
  }
}
