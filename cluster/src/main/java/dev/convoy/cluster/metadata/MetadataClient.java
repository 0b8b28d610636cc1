package dev.convoy.cluster.metadata;

import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.LeaderClient;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Sends requests to the leader of the metadata group. */
public final class MetadataClient {
  /** How long a request waits for a leader. */
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);

  private final LeaderClient leaders;

  public MetadataClient(LeaderClient leaders) {
    this.leaders = leaders;
    leaders.relayEndpoints(
        MetadataProtocol.EXECUTE,
        MetadataProtocol.READ,
        MetadataProtocol.HEARTBEAT,
        MetadataProtocol.FIND_FINISHED,
        MetadataProtocol.STATUS);
  }

  /** Logs {@code command}. The future fails if the state machine rejects it. */
  public <R extends MetadataReply> CompletableFuture<R> execute(
      MetadataCommand command, Class<R> replyType, Duration timeout) {
    return call(MetadataProtocol.EXECUTE, command, timeout)
        .thenApply(
            reply -> {
              if (reply instanceof MetadataReply.Rejected rejected) {
                throw rejected.toException();
              }
              return replyType.cast(reply);
            });
  }

  public CompletableFuture<MetadataReply.Done> execute(MetadataCommand command) {
    return execute(command, MetadataReply.Done.class, TIMEOUT);
  }

  /** Makes a linearizable read. */
  public CompletableFuture<ViewUpdate> read(ViewUpdate.Request request) {
    return leaders
        .read(
            Topology.METADATA_GROUP_ID,
            MetadataProtocol.READ,
            request,
            TIMEOUT,
            MetadataProtocol.ClaimedUpdate::claim)
        .thenApply(MetadataProtocol.ClaimedUpdate::update);
  }

  public CompletableFuture<Heartbeat.Reply> sendHeartbeat(Heartbeat heartbeat) {
    return call(MetadataProtocol.HEARTBEAT, heartbeat, HEARTBEAT_TIMEOUT);
  }

  /**
   * Returns those of {@code transactions} that have committed or never will. A silent gateway that
   * owns one of {@code contended} loses its lease early.
   */
  public CompletableFuture<List<TransactionId>> findFinished(
      Set<TransactionId> transactions, Set<TransactionId> contended) {
    return call(
            MetadataProtocol.FIND_FINISHED,
            new MetadataProtocol.Pending(transactions, contended),
            TIMEOUT)
        .thenApply(MetadataProtocol.Finished::transactions);
  }

  public CompletableFuture<ClusterStatus> getStatus() {
    return call(MetadataProtocol.STATUS, new MetadataProtocol.StatusRequest(), TIMEOUT);
  }

  private <Q, R> CompletableFuture<R> call(Endpoint<Q, R> endpoint, Q request, Duration timeout) {
    return leaders.call(Topology.METADATA_GROUP_ID, endpoint, request, timeout);
  }
}
