package dev.convoy.cluster.node;

import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.gateway.TopologyCache;
import dev.convoy.cluster.membership.PeerStateExchange;
import dev.convoy.cluster.migration.ShardLogVerifier;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.types.SqlException;

/** Opens and deletes this node's replicas as the topology demands, once that is safe. */
record ReplicaReconciler(
    Gateway gateway,
    TopologyCache topology,
    PeerStateExchange exchange,
    NodeDirectory directory,
    ShardLogVerifier logVerifier,
    LocalReplicas replicas,
    ReleaseCheck releaseCheck) {
  void reconcileReplicas() {
    boolean mayOpenShards =
        gateway.hasRegistered()
            && logVerifier.tryVerifyLogs(
                topology.getTopology(), exchange.getHistory().getKnowledge().retiredIds());
    Topology current = topology.getTopology();
    try {
      if (current.version() > directory.getSavedTopologyVersion()) {
        // Saved first, as a second record of the successors of a deleted replica.
        directory.saveEvidence(exchange);
      }
    } catch (SqlException e) {
      if (mayOpenShards) {
        replicas.reconcile(current, false, releaseCheck);
      }
      throw e;
    }

    if (mayOpenShards) {
      replicas.reconcile(current, true, releaseCheck);
    } else {
      replicas.openMetadataReplica(current);
    }
  }
}
