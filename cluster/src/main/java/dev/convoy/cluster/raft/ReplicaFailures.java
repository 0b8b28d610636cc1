package dev.convoy.cluster.raft;

import dev.convoy.types.SqlException;
import java.util.concurrent.CompletableFuture;

/** Creates the 57P03 failures of one replica. A {@code predicate} relates the node to the group. */
record ReplicaFailures(int localNodeId, JRaftNode node) {
  SqlException createUnavailable(String predicate) {
    return Futures.createUnavailable(
        "node " + localNodeId + " " + predicate + " " + node.getGroupId());
  }

  <T> CompletableFuture<T> createFailedFuture(String predicate) {
    return CompletableFuture.failedFuture(createUnavailable(predicate));
  }
}
