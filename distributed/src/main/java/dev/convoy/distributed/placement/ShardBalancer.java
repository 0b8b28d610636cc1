package dev.convoy.distributed.placement;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Evens out a greedy assignment of shards to nodes, which can give one node two shards while
 * another has none.
 */
final class ShardBalancer {
  private final Map<Integer, List<Integer>> shardsByNode;
  private final IntFunction<List<Integer>> candidates;
  private final int fairShare;

  private ShardBalancer(
      Map<Integer, List<Integer>> shardsByNode,
      IntFunction<List<Integer>> candidates,
      int fairShare) {
    this.shardsByNode = shardsByNode;
    this.candidates = candidates;
    this.fairShare = fairShare;
  }

  /**
   * Moves shards between the nodes that {@code candidates} lists for them, until no node with over
   * {@code fairShare} can be relieved.
   */
  static void balanceShards(
      Map<Integer, List<Integer>> shardsByNode,
      IntFunction<List<Integer>> candidates,
      int fairShare) {
    ShardBalancer balancer = new ShardBalancer(shardsByNode, candidates, fairShare);
    for (int nodeId : List.copyOf(shardsByNode.keySet())) {
      boolean hasMoved = true;
      while (hasMoved && balancer.getShardIds(nodeId).size() > fairShare) {
        hasMoved = balancer.moveOneShard(nodeId, new HashSet<>(Set.of(nodeId)));
      }
    }
  }

  /** Follows an augmenting path: the target of a shard may in turn pass on one of its own. */
  private boolean moveOneShard(int nodeId, Set<Integer> visitedNodeIds) {
    List<Integer> shardIds = getShardIds(nodeId);
    for (int index = 0; index < shardIds.size(); index++) {
      for (int targetId : candidates.apply(shardIds.get(index))) {
        if (visitedNodeIds.add(targetId)
            && (getShardIds(targetId).size() < fairShare
                || moveOneShard(targetId, visitedNodeIds))) {
          shardsByNode
              .computeIfAbsent(targetId, _ -> new ArrayList<>())
              .add(shardIds.remove(/* index */ index));
          return true;
        }
      }
    }
    return false;
  }

  private List<Integer> getShardIds(int nodeId) {
    return shardsByNode.getOrDefault(nodeId, List.of());
  }
}
