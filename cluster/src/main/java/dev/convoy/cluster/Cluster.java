package dev.convoy.cluster;

import dev.convoy.cluster.gateway.RetainedSnapshots;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.storage.scan.TableReader;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One node's view of the cluster. All methods are thread-safe, may block, and throw SqlException.
 */
public interface Cluster extends AutoCloseable {
  /** Returns UP or RECOVERING, without blocking. */
  NodeState getState();

  /** Returns the latest committed state: one linearizable read of the metadata group. */
  Snapshot acquireSnapshot();

  /**
   * Returns a reader of the local replica for a {@link Snapshot#getReadToken read token}, once that
   * has caught up. Fails with 57P03 if the replica is recovering or lags behind; another replica
   * may then serve.
   */
  CompletableFuture<TableReader> openShard(byte[] readToken);

  /** Returns the snapshots that outlive a session, for backups. */
  RetainedSnapshots getRetainedSnapshots();

  Sequences getSequences();

  /** Starts a transaction without any message, so every statement can afford one. */
  Transaction beginTransaction(IsolationLevel isolationLevel);

  /** Recomputes the statistics of the tables, and returns once new snapshots have them. */
  void analyzeTables(List<TableDescriptor> tables);

  /**
   * Waits a fraction of a second for the build of a committed index, and returns whether it is
   * ready. Throws the failure of a build, which has then dropped the index.
   */
  boolean awaitIndex(IndexDescriptor index);

  /** Returns a positive value that no other call on any node returns. */
  long allocateUniqueId();

  ClusterStatus getStatus();

  Resharding getResharding();

  /** Returns the nodes that store no shard and do not lead the metadata group, without blocking. */
  List<Integer> listPlannerNodeIds();

  /** Returns the sizes of the tables and indexes on the leader of each shard. */
  List<ShardSize> measureTableBytes();

  /**
   * Returns the last members that this node has seen, without blocking. All are DOWN, and no group
   * has a leader.
   */
  ClusterStatus getKnownMembers();

  /** Returns whether this node believes that it leads the metadata group, without blocking. */
  boolean isMetadataLeader();

  /**
   * Returns whether this node has seen that {@code nodeId} was removed or abandoned, without
   * blocking.
   */
  boolean isRetired(int nodeId);

  /**
   * Starts moving all replicas off {@code nodeId}; the node leaves {@link #getStatus} afterwards.
   */
  void removeNode(int nodeId);

  /**
   * Declares the disk of {@code nodeId} lost for good, so that replicas stop waiting for it. It is
   * refused while any node reaches {@code nodeId}. Returns a description of what may be lost.
   */
  String abandonNode(int nodeId);

  /**
   * Declares that no running node was restored from a backup, so that a majority of the metadata
   * group stops waiting for the other members. Those can return later. Unless {@code isForced}, it
   * is refused if that majority needs a copied or old disk. Returns a description of what may be
   * lost.
   */
  String confirmDisks(boolean isForced);

  /** Lets the groups that have lost committed entries continue. Returns their names. */
  List<String> acceptDataLoss();

  /** Raises the cluster version to that of the nodes' builds. Refused unless all run and agree. */
  void finalizeUpgrade();

  /** Makes queries and leaderships avoid this node, as far as {@code phase} requires. */
  void trackWarmUp(Supplier<WarmUpPhase> phase);

  /** Returns whether queries avoid this node, because others can serve them better. */
  boolean isAvoided();

  /** Makes new queries avoid this node, and returns once the others have had time to learn that. */
  void announceShutdown();

  /**
   * Begins a clean shutdown: other nodes take over the groups that this one leads. Statements keep
   * working until {@link #close}.
   */
  void handOverLeadership();

  /** Returns the horizon according to the last heartbeat, without blocking. */
  HorizonStatus describeHorizon();

  /** Returns the zones according to the last heartbeat, without blocking. */
  List<ClusterStatus.ZoneStatus> describeKnownZones();

  /** Returns the current value of each counter and gauge, by Prometheus metric name. */
  Map<String, Long> getMetrics();

  /** Completes with a failure that requires the node to stop: data of a later cluster version. */
  CompletableFuture<Throwable> getFatalFailure();

  @Override
  void close();
}
