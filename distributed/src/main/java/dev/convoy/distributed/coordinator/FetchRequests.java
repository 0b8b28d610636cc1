package dev.convoy.distributed.coordinator;

import dev.convoy.distributed.placement.ReplicaSelector;
import dev.convoy.distributed.schedule.FetchKeys;
import dev.convoy.distributed.schedule.QueryRequest;
import dev.convoy.distributed.worker.AttemptStart;
import dev.convoy.distributed.worker.FetchService;
import dev.convoy.distributed.worker.NodeAttempt;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.transport.Transport;
import dev.convoy.types.io.RecordCodec;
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
  private final AttemptStart.Program program;
  private final QueryRequest query;
  private final LongAdder cpuNanos = new LongAdder();

  /** {@code batches} never fails. It completes with nothing if the node has declined or is lost. */
  record Request(
      int nodeId, List<Integer> shardIds, CompletableFuture<Optional<List<byte[]>>> batches) {}

  FetchRequests(
      FetchTimeout timeout,
      Transport transport,
      ReplicaSelector selector,
      NodeAttempt local,
      AttemptStart.Program program,
      QueryRequest query) {
    this.timeout = timeout;
    this.transport = transport;
    this.selector = selector;
    this.local = local;
    this.program = program;
    this.query = query;
  }

  /** Asks few nodes for {@code shardIds}. A shard without a healthy replica is in no request. */
  List<Request> sendRequests(Exchange fetch, FetchKeys keys, List<Integer> shardIds) {
    return selector.selectFewestNodes(shardIds, query.replicaNodeIds()).entrySet().stream()
        .map(
            entry ->
                new Request(
                    entry.getKey(),
                    entry.getValue(),
                    sendRequest(
                        fetch,
                        keys.restrictInput(entry.getValue()),
                        entry.getKey(),
                        entry.getValue())))
        .toList();
  }

  /** Returns the CPU time of the other nodes. Complete once the attempt has its reports. */
  long getCpuNanos() {
    return cpuNanos.sum();
  }

  private CompletableFuture<Optional<List<byte[]>>> sendRequest(
      Exchange fetch, PlanNode input, int nodeId, List<Integer> shardIds) {
    AttemptStart start =
        new AttemptStart(
            ThreadLocalRandom.current().nextLong(),
            RecordCodec.encodeSharing(program.withRoot(input)),
            query.getReadTokens(shardIds));
    long startNanos = System.nanoTime();
    CompletableFuture<Optional<List<byte[]>>> batches =
        transport
            .call(nodeId, FetchService.ENDPOINT, start, timeout.getTimeout(), local.getCounters())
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
