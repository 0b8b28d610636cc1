package dev.convoy.cluster.simulation;

import dev.convoy.cluster.placement.Topology;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A fault, its end, or an operator's command. It is skipped where it does not apply. */
record Event(Kind kind, int nodeId) {
  enum Kind {
    CRASH(4),
    STOP_CLEANLY(2),
    /** Starts a stopped node, or adds a new one. */
    START(7),
    /** Crashes and starts the node. */
    RESTART(2),
    RESTART_ALL(1),
    /** Restarts the node with an empty disk. */
    ERASE(4),
    /** Restarts the node with its last backup. */
    RESTORE(4),
    BACK_UP(2),
    /** Moves the node to the other side of the partition. */
    PARTITION(2),
    /** Cuts the links of the node to a random half of the others. */
    CUT_LINKS(2),
    PAUSE(1),
    DROP_MESSAGES(1),
    /** Ends partitions, pauses and the loss of messages. */
    HEAL(3),
    /** Lets the replacement delay of the node pass. */
    REPLACE(2),
    REMOVE(3),
    ABANDON(2),
    CONFIRM_DISKS(1),
    /** Restarts the node with a copy of its current files. */
    MOVE_DIRECTORY(2),
    /** Runs {@code confirm-disks --force}. */
    FORCE_DISKS(2),
    /** Restarts the node without its sync record. */
    REBOOT(3),
    /** Restarts the node with its volume on the other of two machines, which keep running. */
    SWITCH_MACHINE(3);

    private final int weight;

    Kind(int weight) {
      this.weight = weight;
    }
  }

  private static final List<Kind> FILE_COPY_KINDS = List.of(Kind.MOVE_DIRECTORY, Kind.FORCE_DISKS);

  private static final List<Kind> MACHINE_KINDS = List.of(Kind.REBOOT, Kind.SWITCH_MACHINE);

  private static final List<Kind> WEIGHTED_KINDS =
      Stream.of(Kind.values())
          .flatMap(kind -> Collections.nCopies(kind.weight, kind).stream())
          .toList();

  /**
   * Each schedule leaves out a random part of the kinds, which makes long runs of the others
   * likely.
   */
  static List<Event> drawEvents(
      Random random, Layout layout, boolean copiesFiles, boolean keepsSyncRecords) {
    List<Kind> omitted =
        Stream.of(Kind.values())
            .filter(
                kind ->
                    (!copiesFiles && FILE_COPY_KINDS.contains(kind))
                        || (!keepsSyncRecords && MACHINE_KINDS.contains(kind))
                        || (kind != Kind.START && random.nextInt(3) == 0))
            .toList();
    List<Kind> kinds = WEIGHTED_KINDS.stream().filter(kind -> !omitted.contains(kind)).toList();
    // Faults that hit the same few nodes overlap in one group.
    List<Integer> nodeIds = IntStream.rangeClosed(1, layout.getNodeCount()).boxed().toList();
    List<Integer> focusIds =
        layout
            .createTopology()
            .getGroup(random.nextBoolean() ? 0 : Topology.METADATA_GROUP_ID)
            .nodeIds();
    List<Integer> weightedIds =
        Stream.of(nodeIds, focusIds, focusIds).flatMap(List::stream).toList();
    return Stream.generate(
            () ->
                new Event(
                    kinds.get(random.nextInt(kinds.size())),
                    weightedIds.get(random.nextInt(weightedIds.size()))))
        .limit(random.nextInt(4, 25))
        .toList();
  }

  /** Parses a list such as {@code CRASH 2, REMOVE 3}. */
  static List<Event> parseEvents(String text) {
    return Stream.of(text.split(", "))
        .map(event -> event.split(" "))
        .map(words -> new Event(Kind.valueOf(words[0]), Integer.parseInt(words[1])))
        .toList();
  }

  @Override
  public String toString() {
    return kind + " " + nodeId;
  }
}
