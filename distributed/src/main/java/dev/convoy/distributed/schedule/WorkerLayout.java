package dev.convoy.distributed.schedule;

import dev.convoy.plan.node.Placement;
import dev.convoy.types.Tag;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The workers of one attempt. The coordinator's worker has the index {@code workers.size()}.
 *
 * @param rotation the first worker of every SomeWorkers placement
 * @param workersPerShard if above 1, that many consecutive workers each read a share of one shard
 */
@Tag("WorkerLayout")
public record WorkerLayout(
    List<Worker> workers,
    int coordinatorNodeId,
    int shardCount,
    int rotation,
    int workersPerShard,
    SplitShards splitShards) {
  /** A worker and the shards that it reads. */
  @Tag("Worker")
  public record Worker(int nodeId, List<Integer> shardIds) {}

  public WorkerLayout(List<Worker> workers, int coordinatorNodeId, int shardCount, int rotation) {
    this(workers, coordinatorNodeId, shardCount, rotation, 1, SplitShards.NONE);
  }

  /** Returns the shards that a worker owns, followed by the split shards that it helps to read. */
  public Stream<Integer> getReadShardIds(int workerIndex) {
    return workerIndex == getCoordinatorIndex()
        ? Stream.empty()
        : Stream.concat(
                workers.get(workerIndex).shardIds().stream(), splitShards.getShardIds(workerIndex))
            .distinct();
  }

  /** Returns, by shard, the node whose worker owns it. */
  public int[] getOwnerNodeIds() {
    int[] nodeIds = new int[shardCount];
    workers.forEach(
        worker -> worker.shardIds().forEach(shardId -> nodeIds[shardId] = worker.nodeId()));
    return nodeIds;
  }

  /** Returns the same workers under another coordinator. */
  public WorkerLayout withCoordinator(int nodeId) {
    return new WorkerLayout(workers, nodeId, shardCount, rotation, workersPerShard, splitShards);
  }

  /**
   * Returns the same workers, with the single-worker stages on {@code nodeId} if it has a worker.
   */
  public WorkerLayout withRelayNode(int nodeId) {
    int[] indexes = getWorkerIndexes(new Placement.AllWorkers(), nodeId);
    return indexes.length == 0
        ? this
        : new WorkerLayout(
            workers, coordinatorNodeId, shardCount, indexes[0], workersPerShard, splitShards);
  }

  /** Returns the position of a worker among the workers of its shard. */
  public int getShareIndex(int workerIndex) {
    return workerIndex % workersPerShard;
  }

  public int getCoordinatorIndex() {
    return workers.size();
  }

  /** Returns the worker through which {@code Routing.Relayed} moves spread keys. */
  public int getRelayIndex() {
    return rotation % workers.size();
  }

  public int getNodeId(int workerIndex) {
    return workerIndex == workers.size() ? coordinatorNodeId : workers.get(workerIndex).nodeId();
  }

  public int[] getWorkerIndexes(Placement placement) {
    int count = workers.size();
    return switch (placement) {
      case Placement.Coordinator _ -> new int[] {getCoordinatorIndex()};
      case Placement.AllWorkers _ -> IntStream.range(0, count).toArray();
      case Placement.SomeWorkers(int requestedWidth) -> {
        int width = Math.min(requestedWidth, count);
        yield IntStream.range(0, width).map(i -> (rotation + i * count / width) % count).toArray();
      }
    };
  }

  /** Returns the indexes of the workers of {@code placement} on one node. */
  public int[] getWorkerIndexes(Placement placement, int nodeId) {
    int[] indexes = getWorkerIndexes(placement);
    int count = 0;
    for (int index : indexes) {
      indexes[count] = index;
      count += getNodeId(index) == nodeId ? 1 : 0;
    }
    return Arrays.copyOf(indexes, count);
  }

  public int[] getNodeIds(Placement placement) {
    int[] nodeIds = getWorkerIndexes(placement);
    BitSet seen = new BitSet();
    int count = 0;
    for (int index : nodeIds) {
      int nodeId = getNodeId(index);
      if (!seen.get(nodeId)) {
        seen.set(nodeId);
        nodeIds[count++] = nodeId;
      }
    }
    return Arrays.copyOf(nodeIds, count);
  }

  /**
   * Returns, for each hash bucket, the position of its receiver in {@link
   * #getWorkerIndexes(Placement)}.
   */
  public int[] getBucketReceivers(Placement placement) {
    if (!(placement instanceof Placement.AllWorkers)) {
      return IntStream.range(0, getWorkerIndexes(placement).length).toArray();
    }
    int[] receivers = new int[shardCount * workersPerShard];
    Arrays.setAll(receivers, bucket -> bucket % workers.size());
    for (int index = 0; index < workers.size(); index++) {
      for (int shardId : workers.get(index).shardIds()) {
        receivers[shardId * workersPerShard + getShareIndex(index)] = index;
      }
    }
    return receivers;
  }
}
