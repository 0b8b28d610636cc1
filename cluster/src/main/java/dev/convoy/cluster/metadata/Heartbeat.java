package dev.convoy.cluster.metadata;

import dev.convoy.cluster.HorizonStatus;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.storage.TransactionId;
import dev.convoy.types.Tag;
import dev.convoy.types.io.ClusterVersion;
import dev.convoy.types.io.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's periodic report, which renews its lease. It is not logged.
 *
 * @param nextSequence every transaction of the epoch below it has finished, unless it is in {@code
 *     activeSequences}
 */
@Tag("Heartbeat")
public record Heartbeat(
    long epoch,
    NodeHealth health,
    OldestSnapshot oldestSnapshot,
    long nextSequence,
    Set<Long> activeSequences,
    long knownTopologyVersion) {
  /**
   * What a gateway holds back.
   *
   * @param version no snapshot of this gateway, open or future, is older
   * @param isOpen whether an open snapshot has that version; the other fields describe it
   * @param processId its session, or 0
   */
  public record OldestSnapshot(long version, boolean isOpen, long ageMillis, int processId) {
    public static OldestSnapshot ofVersion(long version) {
      return new OldestSnapshot(version, false, 0, 0);
    }
  }

  /**
   * Every field is true of some past moment, so a deposed leader may send it.
   *
   * @param suspectNodeIds the nodes that queries and leaderships should avoid
   * @param unavailableNodeIds the nodes that are not up
   * @param fullNodeIds the nodes whose disks have no room for inserts
   * @param hasIncompleteShard whether the committed writes of some shard are on no running node
   */
  @Tag("Reply")
  public record Reply(
      boolean hasEpochEnded,
      long version,
      ClusterVersion clusterVersion,
      @Nullable Topology topology,
      List<Integer> suspectNodeIds,
      List<Integer> unavailableNodeIds,
      List<Integer> fullNodeIds,
      boolean hasIncompleteShard,
      EncodedLoads loads,
      HorizonStatus horizon) {}

  /** The load of each node in percent. The leader encodes it once for many replies. */
  @Tag("EncodedLoads")
  public record EncodedLoads(byte[] bytes) {
    private record Loads(Map<Integer, Integer> percentsByNodeId) {}

    static EncodedLoads encode(Map<Integer, Integer> percentsByNodeId) {
      return new EncodedLoads(RecordCodec.encode(new Loads(percentsByNodeId)));
    }

    public Map<Integer, Integer> decode() {
      return RecordCodec.decode(bytes, Loads.class).percentsByNodeId();
    }
  }

  /** Returns the period of the heartbeats, which bounds the leader's load in a large cluster. */
  public static Duration getInterval(Topology topology) {
    return Duration.ofMillis(Math.clamp(5L * topology.nodes().size(), 250, 1000));
  }

  boolean hasFinished(TransactionId transaction) {
    return transaction.epoch() == epoch
        && transaction.sequence() < nextSequence
        && !activeSequences.contains(transaction.sequence());
  }
}
