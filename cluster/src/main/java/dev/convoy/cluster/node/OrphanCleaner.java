package dev.convoy.cluster.node;

import dev.convoy.cluster.gateway.Gateway;
import dev.convoy.cluster.metadata.MetadataClient;
import dev.convoy.cluster.shard.RowLockService;
import dev.convoy.cluster.shard.ShardClient;
import dev.convoy.cluster.shard.ShardEntry;
import dev.convoy.cluster.shard.ShardService;
import dev.convoy.storage.TransactionId;
import dev.convoy.storage.replica.ReplicaStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Aborts the transactions that stay pending or hold row locks on the shards that this node leads
 * although they have finished: their gateway died, their abort was lost, or a prepare arrived late.
 * A follower does the same for the transactions that its leader may lack.
 */
final class OrphanCleaner {
  /** The period of {@link #abortOrphans}. */
  static final Duration INTERVAL = Duration.ofMillis(250);

  /** A transaction that blocks nobody is checked only in every this many rounds. */
  private static final int ROUNDS_PER_FULL_SCAN = 8;

  private final ShardService shardService;
  private final MetadataClient metadata;
  private final ShardClient shards;
  private final Gateway gateway;
  private final Set<Integer> busyGroupIds = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Set<TransactionId>> previouslyPending = new HashMap<>();
  private long roundCount;

  OrphanCleaner(
      ShardService shardService, MetadataClient metadata, ShardClient shards, Gateway gateway) {
    this.shardService = shardService;
    this.metadata = metadata;
    this.shards = shards;
    this.gateway = gateway;
  }

  void abortOrphans() {
    RowLockService rowLocks = shardService.getRowLocks();
    boolean isFullScan = roundCount++ % ROUNDS_PER_FULL_SCAN == 0;
    shardService
        .getRunningReplicas()
        .forEach(
            (groupId, replica) -> {
              Set<TransactionId> contended = rowLocks.repeatContentions(groupId);
              if (contended.isEmpty() && !isFullScan) {
                return;
              }
              ReplicaStore store = replica.getState().getStore();
              Set<TransactionId> pending = new HashSet<>(rowLocks.listTransactions(groupId));
              pending.addAll(
                  replica.isLeader()
                      ? store.getPendingTransactions()
                      : store.getUncertainTransactions());
              Set<TransactionId> suspects = new HashSet<>(contended);
              if (isFullScan) {
                previouslyPending.getOrDefault(groupId, Set.of()).stream()
                    .filter(pending::contains)
                    .forEach(suspects::add);
                previouslyPending.put(groupId, pending);
              }
              if (!suspects.isEmpty() && busyGroupIds.add(groupId)) {
                var _ =
                    metadata
                        .findFinished(suspects, contended)
                        .thenCompose(
                            finished -> {
                              rowLocks.releaseEnded(groupId, finished);
                              return abortUnlessCommitted(
                                  groupId, finished.stream().filter(store::isPending).toList());
                            })
                        .whenComplete((_, _) -> busyGroupIds.remove(groupId));
              }
            });
  }

  /** The metadata is read after the transactions have finished, so it has those that committed. */
  private CompletableFuture<?> abortUnlessCommitted(int groupId, List<TransactionId> finished) {
    if (finished.isEmpty()) {
      return CompletableFuture.allOf();
    }
    return gateway
        .readMetadata()
        .thenCompose(
            metadata ->
                shards.append(
                    groupId, new ShardEntry(metadata.getResolution(groupId), finished, List.of())));
  }
}
