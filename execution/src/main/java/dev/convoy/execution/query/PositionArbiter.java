package dev.convoy.execution.query;

import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Sends each wide query to the replica position with the least outstanding work. In a large cluster
 * a coordinator sees too few queries to know that, so one node keeps the count for all. The count
 * is only a hint: without an answer the coordinator chooses by itself.
 */
final class PositionArbiter {
  private static final Endpoint<Claim, Grant> CLAIM =
      new Endpoint<>("query.claim", TrafficClass.CONTROL, Claim.class, Grant.class);
  private static final Endpoint<Release, Void> RELEASE =
      Endpoint.createOneWay("query.release", TrafficClass.CONTROL, Release.class);
  private static final Duration TIMEOUT = Duration.ofMillis(50);
  // A query this old has fallen behind the others, or its coordinator is gone.
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final Transport transport;
  private final Map<Long, Lease> leases = new HashMap<>();

  private record Claim(long attemptId, int positionCount, int weight) {}

  private record Grant(int position) {}

  private record Release(long attemptId) {}

  private record Lease(int position, int weight, long startNanos) {}

  PositionArbiter(Transport transport) {
    this.transport = transport;
    transport.registerHandler(
        CLAIM, (_, claim) -> CompletableFuture.completedFuture(grantPosition(claim)));
    transport.registerReceiver(RELEASE, (_, release) -> removeLease(release.attemptId()));
  }

  /** Asks {@code arbiterId}, and blocks for a short time at most. */
  OptionalInt claimPosition(int arbiterId, long attemptId, int positionCount, int weight) {
    return transport
        .call(arbiterId, CLAIM, new Claim(attemptId, positionCount, weight), TIMEOUT)
        .handle(
            (grant, _) -> grant == null ? OptionalInt.empty() : OptionalInt.of(grant.position()))
        .join();
  }

  void releasePosition(int arbiterId, long attemptId) {
    transport.send(arbiterId, RELEASE, new Release(attemptId));
  }

  private synchronized Grant grantPosition(Claim claim) {
    long now = System.nanoTime();
    leases.values().removeIf(lease -> now - lease.startNanos() > EXPIRY_NANOS);
    int[] loads = new int[claim.positionCount()];
    leases.values().forEach(lease -> loads[lease.position() % loads.length] += lease.weight());
    int start = ThreadLocalRandom.current().nextInt(loads.length);
    int position =
        IntStream.range(start, start + loads.length)
            .map(i -> i % loads.length)
            .boxed()
            .min(Comparator.comparingInt(i -> loads[i]))
            .orElseThrow();
    leases.put(claim.attemptId(), new Lease(position, claim.weight(), now));
    return new Grant(position);
  }

  private synchronized void removeLease(long attemptId) {
    leases.remove(attemptId);
  }
}
