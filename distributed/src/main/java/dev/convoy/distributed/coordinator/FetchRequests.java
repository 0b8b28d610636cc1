package dev.convoy.distributed.coordinator;

import dev.convoy.distributed.placement.ReplicaSelector;
import dev.convoy.distributed.schedule.FetchKeys;
import dev.convoy.distributed.schedule.KeyValues;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.worker.AttemptStart;
import dev.convoy.distributed.worker.FetchService;
import dev.convoy.distributed.worker.Invocation;
import dev.convoy.distributed.worker.NodeAttempt;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.plan.template.PlanInstance;
import dev.convoy.transport.Transport;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** Sends the requests of one attempt to the {@link FetchService} of other nodes. */
final class FetchRequests {
  private final FetchTimeout timeout;
  private final Transport transport;
  private final ReplicaSelector selector;
  private final NodeAttempt local;
  private final PlanSender sender;
  private final AttemptStart.Options options;
  private final QueryRequest query;
  private final LongAdder cpuNanos = new LongAdder();

  /** {@code batches} never fails. It completes with nothing if the node has declined or is lost. */
  record Request(
      int nodeId, List<Integer> shardIds, CompletableFuture<Optional<List<byte[]>>> batches) {}

  FetchRequests(
      QueryCoordinator coordinator,
      Transport transport,
      ReplicaSelector selector,
      NodeAttempt local,
      AttemptStart.Options options,
      QueryRequest query) {
    timeout = coordinator.getFetchTimeout();
    sender = coordinator.getPlanSender();
    this.transport = transport;
    this.selector = selector;
    this.local = local;
    this.options = options;
    this.query = query;
  }

  /** Asks few nodes for {@code shardIds}. A shard without a healthy replica is in no request. */
  List<Request> sendRequests(Exchange fetch, FetchKeys keys, List<Integer> shardIds) {
    if (shardIds.isEmpty()) {
      return List.of();
    }
    PlanInstance input = query.getFetchInput(fetch);
    return selector.selectFewestNodes(shardIds, query.replicaNodeIds()).entrySet().stream()
        .map(
            entry ->
                new Request(
                    entry.getKey(),
                    entry.getValue(),
                    sendRequest(
                        fetch,
                        input,
                        keys.selectValues(entry.getValue()),
                        entry.getKey(),
                        entry.getValue())))
        .toList();
  }

  /** Returns the CPU time of the other nodes. Complete once the attempt has its reports. */
  long getCpuNanos() {
    return cpuNanos.sum();
  }

  private CompletableFuture<Optional<List<byte[]>>> sendRequest(
      Exchange fetch, PlanInstance input, KeyValues keys, int nodeId, List<Integer> shardIds) {
    PlanSender.Request start =
        new PlanSender.Request(
            ThreadLocalRandom.current().nextLong(),
            input.template(),
            Invocation.createFetch(input.arguments(), keys, options).encode(),
            query.getReadTokens(shardIds));
    long startNanos = System.nanoTime();
    CompletableFuture<Optional<List<byte[]>>> batches =
        sender
            .sendRequest(
                nodeId, FetchService.ENDPOINT, start, timeout.getTimeout(), local.getCounters())
            .handle(
                (reply, _) -> {
                  timeout.recordLatency(System.nanoTime() - startNanos);
                  if (reply == null) {
                    selector.recordFailure(nodeId);
                    transport.probe(nodeId);
                    return Optional.empty();
                  }
                  cpuNanos.add(reply.report().cpuNanos());
                  local.addProfiles(fetch.input(), reply.report().profiles());
                  Optional<List<byte[]>> received = Optional.ofNullable(reply.batches());
                  long byteCount =
                      received.orElse(List.of()).stream().mapToLong(bytes -> bytes.length).sum();
                  local.getCounters().bytes().add(byteCount);
                  local.addProfiles(fetch, List.of(new OperatorProfile(0, 0, 0, 0, byteCount)));
                  return received;
                });
    local.includeQuery(batches, _ -> {});
    return batches;
  }
}
