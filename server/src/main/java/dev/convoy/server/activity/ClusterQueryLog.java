package dev.convoy.server.activity;

import dev.convoy.transport.Endpoint;
import dev.convoy.transport.NodeCalls;
import dev.convoy.transport.TrafficClass;
import dev.convoy.transport.Transport;
import dev.convoy.types.Tag;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the query logs of all nodes on demand, so that a statement itself sends nothing. A null
 * owner stands for all users.
 */
public final class ClusterQueryLog {
  /** The slowest statements, slowest first, of the nodes that have answered. */
  public record Ranking(List<StatementRecord> statements, List<Integer> unreachableNodeIds) {}

  @Tag("SlowestRequest")
  record SlowestRequest(@Nullable RoleIdentity owner, int maxCount) {}

  @Tag("LookupRequest")
  record LookupRequest(@Nullable RoleIdentity owner, long statementId) {}

  @Tag("DurationsReply")
  record DurationsReply(List<Long> serverNanos) {}

  @Tag("RecordsReply")
  record RecordsReply(List<StatementRecord> statements) {}

  private record Candidate(int nodeId, long serverNanos) {}

  private static final Endpoint<SlowestRequest, DurationsReply> DURATIONS =
      new Endpoint<>(
          "query_log.durations",
          TrafficClass.INTERACTIVE,
          SlowestRequest.class,
          DurationsReply.class);
  private static final Endpoint<SlowestRequest, RecordsReply> SLOWEST =
      new Endpoint<>(
          "query_log.slowest", TrafficClass.INTERACTIVE, SlowestRequest.class, RecordsReply.class);
  private static final Endpoint<LookupRequest, RecordsReply> LOOKUP =
      new Endpoint<>(
          "query_log.lookup", TrafficClass.INTERACTIVE, LookupRequest.class, RecordsReply.class);

  private final Transport transport;
  private final QueryLog localLog;

  public ClusterQueryLog(Transport transport, QueryLog localLog) {
    this.transport = transport;
    this.localLog = localLog;
    registerHandler(
        DURATIONS,
        request ->
            new DurationsReply(
                listLocalSlowest(request).map(StatementTrace::getServerNanos).toList()));
    registerHandler(
        SLOWEST,
        request ->
            new RecordsReply(
                listLocalSlowest(request).map(trace -> trace.toRecord(false)).toList()));
    registerHandler(LOOKUP, this::findLocalStatement);
  }

  public QueryLog getLocalLog() {
    return localLog;
  }

  /** Asks for the durations first, so that at most {@code maxCount} records are sent in all. */
  public Ranking rankStatements(List<Integer> nodeIds, @Nullable RoleIdentity owner, int maxCount) {
    Map<Integer, DurationsReply> durations =
        NodeCalls.callNodes(
            transport, nodeIds, DURATIONS, _ -> new SlowestRequest(owner, maxCount));
    Map<Integer, Integer> counts =
        durations.entrySet().stream()
            .flatMap(
                reply ->
                    reply.getValue().serverNanos().stream()
                        .map(nanos -> new Candidate(reply.getKey(), nanos)))
            .sorted(Comparator.comparingLong(Candidate::serverNanos).reversed())
            .limit(maxCount)
            .collect(Collectors.toMap(Candidate::nodeId, _ -> 1, Integer::sum));
    Map<Integer, RecordsReply> records =
        NodeCalls.callNodes(
            transport,
            counts.keySet(),
            SLOWEST,
            nodeId -> new SlowestRequest(owner, counts.getOrDefault(nodeId, 0)));
    return new Ranking(
        records.values().stream()
            .flatMap(reply -> reply.statements().stream())
            .sorted(Comparator.comparingLong(StatementRecord::getServerNanos).reversed())
            .toList(),
        nodeIds.stream()
            .filter(
                nodeId -> !(counts.containsKey(nodeId) ? records : durations).containsKey(nodeId))
            .toList());
  }

  /** Returns a statement with its plan, unless its node no longer has it or does not answer. */
  public Optional<StatementRecord> findStatement(long statementId, @Nullable RoleIdentity owner) {
    return NodeCalls.callNodes(
            transport,
            List.of(StatementIds.getNodeId(statementId)),
            LOOKUP,
            _ -> new LookupRequest(owner, statementId))
        .values()
        .stream()
        .flatMap(reply -> reply.statements().stream())
        .findFirst();
  }

  private Stream<StatementTrace> listLocalSlowest(SlowestRequest request) {
    return localLog.listSlowTraces(request.owner()).stream()
        .sorted(Comparator.comparingLong(StatementTrace::getServerNanos).reversed())
        .limit(request.maxCount());
  }

  private RecordsReply findLocalStatement(LookupRequest request) {
    return new RecordsReply(
        Stream.concat(
                localLog.listRecentTraces(request.owner()).stream(),
                localLog.listSlowTraces(request.owner()).stream())
            .filter(trace -> trace.getId() == request.statementId())
            .limit(1)
            .map(trace -> trace.toRecord(true))
            .toList());
  }

  private <Q, R> void registerHandler(Endpoint<Q, R> endpoint, Function<Q, R> handler) {
    transport.registerHandler(
        endpoint,
        (_, request) ->
            CompletableFuture.supplyAsync(
                () -> handler.apply(request), Thread::startVirtualThread));
  }
}
