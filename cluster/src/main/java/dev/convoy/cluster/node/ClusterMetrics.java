package dev.convoy.cluster.node;

import dev.convoy.cluster.HorizonStatus;
import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.metadata.MetadataService;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.cluster.shard.ShardService;
import dev.convoy.storage.replica.ReplicaStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The metrics of a node's gateway and replicas. */
record ClusterMetrics(
    Gateway gateway,
    LeaderClient leaders,
    LocalReplicas replicas,
    ShardService shardService,
    MetadataService metadataService,
    HorizonStatus horizon) {
  Map<String, Long> collectMetrics() {
    Map<String, Long> metrics = new TreeMap<>();
    gateway.addMetrics(metrics);
    List<ReplicaStore> stores =
        shardService.getRunningReplicas().values().stream()
            .map(replica -> replica.getState().getStore())
            .toList();
    metrics.put("convoy_replicas", (long) replicas.getReplicaCount());
    metrics.put("convoy_led_groups", (long) replicas.getLeaders().size());
    metrics.put("convoy_leader_retries_total", leaders.getRetryCount());
    metrics.put(
        "convoy_stored_bytes", stores.stream().mapToLong(ReplicaStore::getStoredBytes).sum());
    metrics.put(
        "convoy_pending_transactions",
        stores.stream().mapToLong(store -> store.getPendingTransactions().size()).sum());
    metrics.put("convoy_row_lock_bytes", shardService.getRowLocks().getUsedBytes());
    metrics.put("convoy_disk_full", shardService.getSpareBytes() < 0 ? 1L : 0L);
    metrics.put(
        "convoy_unresolved_outcomes",
        metadataService
            .findLeadingReplica()
            .map(leader -> leader.getState().countUnresolvedOutcomes())
            .orElse(0L));
    metrics.put("convoy_horizon_age_seconds", TimeUnit.MILLISECONDS.toSeconds(horizon.ageMillis()));
    metrics.put("convoy_horizon_holder_node_id", (long) horizon.nodeId());
    metrics.put("convoy_horizon_holder_pid", (long) horizon.processId());
    return metrics;
  }
}
