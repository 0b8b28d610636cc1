package dev.convoy.cluster.metadata;

import dev.convoy.cluster.ClusterStatus;
import dev.convoy.cluster.raft.LeaderClaim;
import dev.convoy.storage.TransactionId;
import dev.convoy.transport.Endpoint;
import dev.convoy.transport.TrafficClass;
import java.util.List;
import java.util.Set;

/** The requests that the metadata leader serves. */
final class MetadataProtocol {
  static final Endpoint<MetadataCommand, MetadataReply> EXECUTE =
      new Endpoint<>(
          "metadata.execute", TrafficClass.CONTROL, MetadataCommand.class, MetadataReply.class);
  static final Endpoint<ViewUpdate.Request, ClaimedUpdate> READ =
      new Endpoint<>(
          "metadata.read", TrafficClass.CONTROL, ViewUpdate.Request.class, ClaimedUpdate.class);
  static final Endpoint<Heartbeat, Heartbeat.Reply> HEARTBEAT =
      new Endpoint<>(
          "metadata.heartbeat", TrafficClass.CONTROL, Heartbeat.class, Heartbeat.Reply.class);
  static final Endpoint<Pending, Finished> FIND_FINISHED =
      new Endpoint<>("metadata.findFinished", TrafficClass.CONTROL, Pending.class, Finished.class);
  static final Endpoint<StatusRequest, ClusterStatus> STATUS =
      new Endpoint<>(
          "metadata.status", TrafficClass.CONTROL, StatusRequest.class, ClusterStatus.class);

  private MetadataProtocol() {}

  /** Old pending transactions of a shard; {@code contended} are those that block others. */
  record Pending(Set<TransactionId> transactions, Set<TransactionId> contended) {}

  record Finished(List<TransactionId> transactions) {}

  record StatusRequest() {}

  record ClaimedUpdate(LeaderClaim claim, ViewUpdate update) {}
}
