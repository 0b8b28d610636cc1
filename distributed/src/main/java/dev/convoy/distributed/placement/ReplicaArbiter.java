package dev.convoy.distributed.placement;

import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one {@link ReplicaLoads} for all coordinators of a large cluster, each of which sees too
 * few queries to know the load. Its choice is only a hint: without an answer, a coordinator chooses
 * by itself.
 */
final class ReplicaArbiter {
  private static final Endpoint<Claim, Grant> CLAIM =
      new Endpoint<>("query.claim", TrafficClass.CONTROL, Claim.class, Grant.class);
  private static final Endpoint<Claim, Void> MOVE =
      Endpoint.createOneWay("query.move", TrafficClass.CONTROL, Claim.class);
  private static final Endpoint<Release, Void> RELEASE =
      Endpoint.createOneWay("query.release", TrafficClass.CONTROL, Release.class);
  private static final Duration TIMEOUT = Duration.ofMillis(50);

  private final Transport transport;
  private final ReplicaLoads loads = new ReplicaLoads();

  private record Claim(long attemptId, int shapeHash, List<int[]> candidates) {}

  private record Grant(int[] nodeIds) {}

  private record Release(long attemptId, Map<Integer, Long> shardCpuNanos) {}

  ReplicaArbiter(Transport transport) {
    this.transport = transport;
    transport.registerHandler(
        CLAIM, (_, claim) -> CompletableFuture.completedFuture(grantReplicas(claim)));
    transport.registerReceiver(MOVE, (_, claim) -> grantReplicas(claim));
    transport.registerReceiver(RELEASE, (_, release) -> completeQuery(release));
  }

  /**
   * Asks {@code arbiterId} for one of the {@code candidates} of each shard. Returns null if it does
   * not answer within a short time.
   */
  int @Nullable [] claimReplicas(
      int arbiterId, long attemptId, PlanNode plan, List<int[]> candidates) {
    Grant grant =
        transport
            .call(arbiterId, CLAIM, new Claim(attemptId, hashShape(plan), candidates), TIMEOUT)
            .exceptionally(_ -> null)
            .join();
    return grant == null ? null : grant.nodeIds();
  }

  /** Replaces an earlier claim by one with a single candidate for each shard. */
  void moveReplicas(int arbiterId, long attemptId, PlanNode plan, List<int[]> candidates) {
    transport.send(arbiterId, MOVE, new Claim(attemptId, hashShape(plan), candidates));
  }

  /** See {@link ReplicaLoads#completeQuery}. */
  void releaseReplicas(int arbiterId, long attemptId, Map<Integer, Long> shardCpuNanos) {
    transport.send(arbiterId, RELEASE, new Release(attemptId, shardCpuNanos));
  }

  private synchronized Grant grantReplicas(Claim claim) {
    return new Grant(
        loads.assignReplicas(
            claim.attemptId(), claim.shapeHash(), claim.candidates(), System.nanoTime()));
  }

  private synchronized void completeQuery(Release release) {
    loads.completeQuery(release.attemptId(), release.shardCpuNanos(), System.nanoTime());
  }

  /** Hashes the operators and the tables of a plan, but not its constants. */
  private static int hashShape(PlanNode plan) {
    int hash =
        (plan instanceof Scan scan ? scan.table().name() : plan.getClass().getName()).hashCode();
    for (PlanNode input : plan.getInputs()) {
      hash = 31 * hash + hashShape(input);
    }
    return hash;
  }
}
