package dev.convoy.cluster.metadata;

import dev.convoy.cluster.membership.HistoryMark;
import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.cluster.raft.CommitFloor;
import dev.convoy.cluster.raft.LogPosition;
import java.util.List;
import java.util.Random;

/** Gives the simulation the access to a {@link MetadataState} that its leader has. */
public final class MetadataDriver {
  private final MetadataState state = new MetadataState();

  public MetadataReply apply(MetadataCommand command, LogPosition position) {
    return state.apply(command, position);
  }

  public List<MetadataCommand> listOpeningCommands(
      long term, HistoryTracker history, Topology initial, Random random) {
    return OpeningCommands.listCommands(
        state, term, history, () -> initial, () -> random.nextLong(1, Long.MAX_VALUE));
  }

  public boolean hasBegunTerm(long term) {
    return state.hasBegunTerm(term);
  }

  public boolean verifyMark(HistoryMark mark) {
    return state.verifyMark(mark);
  }

  public boolean hasLostEntries() {
    return state.hasLostEntries();
  }

  public boolean hasEnded(long epoch) {
    return state.hasEnded(epoch);
  }

  public HistoryMark getMark() {
    return state.getMark();
  }

  public Topology getTopology() {
    return state.getTopology();
  }

  public CommitFloor getFloor(int shardId) {
    return state.getFloor(shardId);
  }

  public MetadataSnapshot createView() {
    return MetadataSnapshot.EMPTY.applyUpdate(
        state.createUpdate(new MetadataUpdate.Request(0, 0, 0)));
  }
}
