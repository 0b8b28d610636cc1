package dev.convoy.cluster.metadata;

import dev.convoy.cluster.membership.ClusterKnowledge;
import dev.convoy.cluster.membership.HistoryTracker;
import dev.convoy.cluster.placement.Topology;
import dev.convoy.types.io.ClusterVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The entries that a new metadata leader must apply before it answers. */
final class OpeningCommands {
  private OpeningCommands() {}

  /**
   * Returns the entries that {@code state} lacks in {@code term}, given what its node knows.
   *
   * @param randomIds returns nonzero random numbers
   */
  static List<MetadataCommand> listCommands(
      MetadataState state,
      long term,
      HistoryTracker history,
      Supplier<Topology> initialTopology,
      LongSupplier randomIds) {
    ClusterKnowledge knowledge = history.getKnowledge();
    Topology topology = state.findTopology();
    Topology known = history.getTopology();
    boolean lacksSwitch =
        topology != null
            && known.hasNewerShardMapThan(topology)
            && hasSurvivingShard(known, topology, knowledge);
    List<MetadataCommand> commands = new ArrayList<>();
    // A lost entry may have raised the version. A version below MIN_SUPPORTED waits for no
    // finalization, since no build that serves at it can run beside this one.
    ClusterVersion minVersion =
        topology == null && known.version() == 0
            ? ClusterVersion.LATEST
            : history.getClusterVersion();
    if (topology == null) {
      // After an accepted loss of the whole log, the shards stay where they are.
      commands.add(
          new MetadataCommand.Initialize(known.version() > 0 ? known : initialTopology.get()));
    }
    if (!state.hasBegunTerm(term)) {
      commands.add(
          new MetadataCommand.BeginTerm(
              knowledge.clusterId() == 0 ? randomIds.getAsLong() : knowledge.clusterId(),
              randomIds.getAsLong(),
              knowledge.metadataFloor().acceptedEra(),
              knowledge.getRegistrationNumber(),
              minVersion,
              lacksSwitch ? known : null));
    }
    List<Integer> loggedIds = topology == null ? List.of() : topology.retiredNodeIds();
    knowledge.retiredIds().stream()
        .filter(nodeId -> !loggedIds.contains(nodeId))
        .sorted()
        .forEach(nodeId -> commands.add(new MetadataCommand.AbandonNode(nodeId)));
    return commands;
  }

  /**
   * The surviving metadata members of {@code logged} have missed the switch, and keep the old
   * shards.
   */
  private static boolean hasSurvivingShard(
      Topology known, Topology logged, ClusterKnowledge knowledge) {
    return known.listCurrentGroupIds().stream()
        .flatMap(groupId -> known.getGroup(groupId).nodeIds().stream())
        .anyMatch(
            nodeId ->
                !knowledge.retiredIds().contains(nodeId)
                    && !logged.metadataGroup().nodeIds().contains(nodeId));
  }
}
