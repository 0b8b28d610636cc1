package dev.convoy.cluster.raft;

import dev.convoy.types.Tag;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The processes of a node that cannot have synced anything after its {@link SyncRecord}. Any other
 * process that a peer has met last may have run without the record. Both lists are newest first.
 *
 * @param coveredIncarnations the last process that passed the recovery gate, and earlier ones
 * @param waitingIncarnations the later processes that opened the record and did not pass the gate
 */
@Tag("RecordedProcesses")
public record RecordedProcesses(List<Long> coveredIncarnations, List<Long> waitingIncarnations) {
  public static final RecordedProcesses NONE = new RecordedProcesses(List.of(), List.of());

  /** Keeps the record within one page. */
  private static final int MAX_INCARNATION_COUNT = 64;

  public RecordedProcesses withWaitingProcess(long incarnation) {
    return new RecordedProcesses(
        coveredIncarnations, prependIncarnations(Stream.of(incarnation), waitingIncarnations));
  }

  /** Covers the local process, which has passed the gate, and those that peers met before it. */
  public RecordedProcesses withStartedProcess(Membership membership, Collection<Integer> peerIds) {
    Stream<Long> earlierIncarnations =
        Stream.concat(
            waitingIncarnations.stream(),
            peerIds.stream()
                .flatMap(id -> membership.listPreviousIncarnations(id).reversed().stream()));
    return new RecordedProcesses(
        prependIncarnations(
            Stream.concat(Stream.of(membership.getIncarnation()), earlierIncarnations),
            coveredIncarnations),
        List.of());
  }

  /** Returns whether no node in {@code peerIds} has met a process that may outdate the record. */
  boolean isConfirmedBy(Membership membership, Collection<Integer> peerIds) {
    return coveredIncarnations.contains(membership.getIncarnation())
        || peerIds.stream().map(membership::listPreviousIncarnations).allMatch(this::coversLast);
  }

  /** {@code metIncarnations} is oldest first. If it is full, the peer has dropped earlier ones. */
  private boolean coversLast(List<Long> metIncarnations) {
    return metIncarnations.reversed().stream()
        .dropWhile(waitingIncarnations::contains)
        .findFirst()
        .map(coveredIncarnations::contains)
        .orElse(metIncarnations.size() + 1 < Membership.KEPT_INCARNATION_COUNT);
  }

  private static List<Long> prependIncarnations(Stream<Long> newer, List<Long> older) {
    return Stream.concat(newer, older.stream()).distinct().limit(MAX_INCARNATION_COUNT).toList();
  }
}
