package dev.convoy.cluster.metadata;

import dev.convoy.cluster.HorizonStatus;
import dev.convoy.cluster.HorizonStatus.Holder;
import dev.convoy.cluster.shard.RetentionLimit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/** Finds what holds back the horizon, on the metadata leader. Not thread-safe. */
final class HorizonTracker {
  private final MetadataState state;
  // When this leader first saw each current hold that has no age of its own.
  private Map<Hold, Long> startNanosByHold = Map.of();

  private record Hold(Holder holder, long version, int nodeId, int processId) {}

  private record AgedHold(Hold hold, long ageMillis) {}

  HorizonTracker(MetadataState state) {
    this.state = state;
  }

  /** {@code heartbeats} has the last one of each node whose lease has not expired, by node id. */
  HorizonStatus describeHorizon(Map<Integer, Heartbeat> heartbeats, IntPredicate isDown, long now) {
    Map<Hold, Long> startNanos = new HashMap<>();
    state
        .findLoggedHolds()
        .forEach((holder, version) -> startNanos.put(new Hold(holder, version, 0, 0), now));
    List<AgedHold> holds = new ArrayList<>();
    long obstructingVersion = RetentionLimit.NO_VERSION;
    for (Map.Entry<Integer, Heartbeat> entry : heartbeats.entrySet()) {
      int nodeId = entry.getKey();
      Heartbeat.OldestSnapshot oldest = entry.getValue().oldestSnapshot();
      if (isDown.test(nodeId)) {
        startNanos.put(new Hold(Holder.SILENT_NODE, oldest.version(), nodeId, 0), now);
        continue;
      }
      obstructingVersion =
          Math.max(obstructingVersion, entry.getValue().health().obstructingVersion());
      if (oldest.isOpen()) {
        Holder holder = oldest.processId() == 0 ? Holder.BACKGROUND_TASK : Holder.SESSION;
        holds.add(
            new AgedHold(
                new Hold(holder, oldest.version(), nodeId, oldest.processId()),
                oldest.ageMillis()));
      }
    }
    startNanos.replaceAll(startNanosByHold::getOrDefault);
    startNanosByHold = startNanos;
    startNanos.forEach(
        (hold, nanos) -> holds.add(new AgedHold(hold, TimeUnit.NANOSECONDS.toMillis(now - nanos))));
    AgedHold first =
        holds.stream()
            .min(
                Comparator.<AgedHold>comparingLong(aged -> aged.hold().version())
                    .thenComparingLong(aged -> -aged.ageMillis()))
            .orElseGet(() -> new AgedHold(new Hold(Holder.NONE, state.getHorizon(), 0, 0), 0));
    Hold hold = first.hold();
    return new HorizonStatus(
        Math.max(hold.version(), state.getHorizon()),
        hold.holder(),
        first.ageMillis(),
        hold.nodeId(),
        hold.processId(),
        obstructingVersion);
  }
}
