package dev.convoy.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import dev.convoy.testsupport.KnownIssues;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The system properties {@code simulation.*} lengthen the runs; see docs/fault-testing.md. */
class RecoverySimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final int SCHEDULE_COUNT = Integer.getInteger("simulation.scheduleCount", 2000);
  private static final int EVENT_COUNT = Integer.getInteger("simulation.eventCount", 2);

  private static final int TIMING_COUNT = 720;

  /** The sequences of events with which release 0.1.0 lost acknowledged writes. */
  enum KnownFault {
    ABANDONED_SOURCE(
        Layout.THREE_NODES,
        "CRASH 2, REMOVE 3, CRASH 3, ERASE 1, START 2, ABANDON 3",
        Violation.Kind.MISSING_WRITE),
    ERASED_SOURCE(
        Layout.THREE_NODES,
        "CRASH 2, REMOVE 3, CRASH 5, ERASE 1, ERASE 3, START 2",
        Violation.Kind.MISSING_WRITE),
    INTERRUPTED_MOVE(
        Layout.SEPARATE_ROLES,
        "CRASH 5, REMOVE 6, CRASH 8, ERASE 4, ERASE 6, START 5",
        Violation.Kind.DIVERGED_SHARD);

    private final Layout layout;
    private final String events;
    private final Violation.Kind violationKind;

    KnownFault(Layout layout, String events, Violation.Kind violationKind) {
      this.layout = layout;
      this.events = events;
      this.violationKind = violationKind;
    }
  }

  /** What a schedule broke, and the disk losses before that. */
  private record Finding(String schedule, Violation violation, List<Event> losses) {
    boolean hasLoss(Event.Kind kind) {
      return losses.stream().anyMatch(event -> event.kind() == kind);
    }

    boolean isSilentLoss() {
      return violation.getKind() == Violation.Kind.MISSING_WRITE
          || violation.getKind() == Violation.Kind.REUSED_VERSION;
    }
  }

  @Test
  void keepsEveryPromiseInRandomSchedules() {
    assertThat(runRandomSchedules(false, Schedule::runRandomEvents)).isEmpty();
  }

  /** A node gets the confirmation of its removal after the leader has begun to add it again. */
  @Test
  void recoversFromADiskLossDuringAMemberChange() {
    Schedule schedule = new Schedule(Layout.THREE_NODES, 5_069_988, false);
    assertThat(runSchedule("simulation-1", schedule, Schedule::runRandomEvents)).isEmpty();
  }

  /** The only log that survives names two voters that have deleted their replicas. */
  @Test
  void recoversFromALogThatMissedTwoMoves() {
    Schedule schedule = new Schedule(Layout.THREE_NODES, 23_164, false).keepSyncRecords();
    assertThat(runSchedule("simulation-2", schedule, Schedule::runRandomEvents)).isEmpty();
  }

  /**
   * Node 2 is restored on a new machine and abandoned through node 1, whose disk is erased before
   * it tells a peer. See journal/fixes/recovery/erased_abandonment_N5.md.
   */
  @Test
  void losesWriteAfterOnlyRecordOfAbandonmentIsErased() throws Exception {
    Schedule schedule = new Schedule(Layout.THREE_NODES, 5_096_708, false).keepSyncRecords();
    Optional<Finding> finding = runSchedule("N5", schedule, Schedule::runRandomEvents);
    KnownIssues.expectFailure(
        "N5", () -> assertThat(finding.filter(Finding::isSilentLoss)).isEmpty());
  }

  /** See journal/fixes/recovery/erased_voter_of_cancelled_move_simulation-3.md. */
  @Test
  void recoversWithTheErasedVoterOfACancelledMove() {
    Schedule schedule = new Schedule(Layout.FIVE_NODES, 7_043_289, false);
    assertThat(runSchedule("simulation-3", schedule, Schedule::runRandomEvents)).isEmpty();
  }

  @Test
  void keepsEveryPromiseInRandomSchedulesWithSyncRecords() {
    assertThat(runRandomSchedules(false, schedule -> schedule.keepSyncRecords().runRandomEvents()))
        .isEmpty();
  }

  @Test
  void keepsEveryPromiseInRandomSchedulesWithSyncRecordsAndCopiedDirectories() {
    assertThat(
            runRandomSchedules(
                false, schedule -> schedule.keepSyncRecords().useFileCopies().runRandomEvents()))
        .isEmpty();
  }

  @Test
  void servesAfterRandomRestartsWhileAMemberIsDown() {
    assertThat(runRandomSchedules(false, schedule -> schedule.runRestartsWithout(1))).isEmpty();
  }

  /** The nodes 1 and 2 commit without node 3, and are then rolled back. No machine reboots. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CRASH 5, CRASH 3, BACK_UP 1, BACK_UP 2, HEAL 1, CRASH 2, RESTORE 1, RESTORE 2, START 3",
        "CRASH 5, CRASH 3, STOP_CLEANLY 1, STOP_CLEANLY 2, START 1, START 2, HEAL 1, HEAL 1, CRASH 2, RESTORE 1, RESTORE 2, HEAL 1, HEAL 1",
        "CRASH 5, CRASH 3, BACK_UP 2, HEAL 1, CRASH 1, RESTORE 2, START 3, HEAL 1, CONFIRM_DISKS 2, HEAL 1, HEAL 1"
      })
  void losesNoWriteSilentlyAfterVolumesAreRolledBack(String events) {
    assertThat(
            runOrderings(
                Layout.THREE_NODES,
                Collections.nCopies(TIMING_COUNT, Event.parseEvents(events)),
                false,
                Schedule::runWithRolledBackMajority))
        .isEmpty();
  }

  @Test
  void keepsEveryPromiseInRandomSchedulesWithCopiedDirectories() {
    assertThat(runRandomSchedules(false, schedule -> schedule.useFileCopies().runRandomEvents()))
        .isEmpty();
  }

  /** The nodes 1 and 2 commit without node 3. Node 1 then fails, and the others are a majority. */
  @ParameterizedTest
  @CsvSource({"RESTORE, CONFIRM_DISKS", "RESTORE, FORCE_DISKS", "MOVE_DIRECTORY, FORCE_DISKS"})
  void keepsEveryPromiseAfterTheConfirmationOfACopy(Event.Kind copy, Event.Kind confirmation) {
    List<Event> events =
        Event.parseEvents(
            "CRASH 5, CRASH 3, BACK_UP 2, HEAL 1, CRASH 1, %s 2, START 3, HEAL 1, %s 2, HEAL 1, HEAL 1"
                .formatted(copy, confirmation));
    assertThat(
            runOrderings(
                Layout.THREE_NODES,
                Collections.nCopies(TIMING_COUNT, events),
                false,
                (schedule, ordering) -> schedule.useFileCopies().runAtRandomTimes(ordering)))
        .isEmpty();
  }

  @Test
  void keepsEveryPromiseInEveryOrderingOfFewEvents() {
    List<Event> alphabet =
        Stream.of(
                Event.Kind.CRASH,
                Event.Kind.START,
                Event.Kind.ERASE,
                Event.Kind.RESTORE,
                Event.Kind.PARTITION,
                Event.Kind.REMOVE,
                Event.Kind.ABANDON)
            .flatMap(kind -> Stream.of(1, 2, 3).map(nodeId -> new Event(kind, nodeId)))
            .collect(Collectors.toCollection(ArrayList::new));
    alphabet.add(new Event(Event.Kind.START, 4));
    List<List<Event>> orderings =
        Lists.cartesianProduct(Collections.nCopies(EVENT_COUNT, alphabet));
    assertThat(runOrderings(Layout.THREE_NODES, orderings, false, Schedule::runEvents)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void findsAKnownFaultOnlyInTheReleasedProtocol(KnownFault fault) {
    List<Event> events = Event.parseEvents(fault.events);
    List<List<Event>> orderings = new ArrayList<>(Collections.nCopies(TIMING_COUNT, events));
    assertThat(runOrderings(fault.layout, orderings, true, Schedule::runAtRandomTimes))
        .anyMatch(finding -> finding.violation().getKind() == fault.violationKind);

    orderings.addAll(Collections2.permutations(events));
    assertThat(runOrderings(fault.layout, orderings, false, Schedule::runAtRandomTimes)).isEmpty();
  }

  /** Each sequence needs one rule: the fence, the restart after one, the check of incarnations. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SEPARATE_ROLES | PAUSE 6, CRASH 4, HEAL 6, ERASE 5, HEAL 6, HEAL 6, START 4",
        "SEPARATE_ROLES | PARTITION 6, PARTITION 4, RESTORE 5, PAUSE 4, PARTITION 6, START 5, START 5",
        "THREE_NODES | CRASH 5, PAUSE 1, STOP_CLEANLY 2, START 2, HEAL 1, PAUSE 3, CRASH 1, RESTORE 2, HEAL 3, HEAL 3"
      })
  void keepsEveryPromiseWhileAReplicaStartsWithoutAMember(Layout layout, String events) {
    assertThat(
            runOrderings(
                layout,
                Collections.nCopies(TIMING_COUNT, Event.parseEvents(events)),
                false,
                Schedule::runAtRandomTimes))
        .isEmpty();
  }

  /** Two of five disks are restored while a third node is down; a majority is abandoned. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "FIVE_NODES | CRASH 4, CRASH 5, BACK_UP 1, BACK_UP 2, HEAL 1, CRASH 3, CRASH 2, RESTORE 1, RESTORE 2, START 4, START 5, HEAL 1, HEAL 1",
        "THREE_NODES | CRASH 3, HEAL 1, CRASH 1, CRASH 2, CRASH 5, START 3, ABANDON 1, ABANDON 2, HEAL 1"
      })
  void losesNoWriteSilentlyAfterTheLossOfSeveralDisks(Layout layout, String events) {
    assertThat(
            runOrderings(
                layout,
                Collections.nCopies(TIMING_COUNT, Event.parseEvents(events)),
                false,
                Schedule::runWithAllDetectableLosses))
        .isEmpty();
  }

  @Test
  void spreadsAnAbandonmentThatOnlyAnIsolatedNodeKnows() {
    List<List<Event>> orderings =
        Collections.nCopies(100, Event.parseEvents("PARTITION 3, ABANDON 2, HEAL 3"));
    assertThat(runOrderings(Layout.FIVE_NODES, orderings, false, Schedule::runAtRandomTimes))
        .isEmpty();
  }

  @Test
  void findsSilentLossesOfTheReleasedProtocolInRandomSchedules() {
    assertThat(runRandomSchedules(true, Schedule::runRandomEvents))
        .anyMatch(finding -> finding.isSilentLoss() && finding.hasLoss(Event.Kind.ABANDON))
        .anyMatch(finding -> finding.isSilentLoss() && !finding.hasLoss(Event.Kind.ABANDON));
  }

  private static List<Finding> runOrderings(
      Layout layout,
      List<List<Event>> orderings,
      boolean isReleasedProtocol,
      BiConsumer<Schedule, List<Event>> runner) {
    List<Finding> findings =
        IntStream.range(0, orderings.size())
            .parallel()
            .mapToObj(
                seed ->
                    runSchedule(
                        orderings.get(seed) + " with seed " + seed,
                        new Schedule(layout, seed, isReleasedProtocol),
                        schedule -> runner.accept(schedule, orderings.get(seed))))
            .flatMap(Optional::stream)
            .toList();
    printSummary(orderings.size() + " orderings", isReleasedProtocol, findings);
    return findings;
  }

  private static List<Finding> runRandomSchedules(
      boolean isReleasedProtocol, Consumer<Schedule> runner) {
    LongAdder appliedLossCount = new LongAdder();
    LongAdder skippedLossCount = new LongAdder();
    List<Finding> findings =
        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULE_COUNT)
            .parallel()
            .mapToObj(
                seed -> {
                  Layout layout = Layout.values()[(int) (seed % Layout.values().length)];
                  Schedule schedule = new Schedule(layout, seed, isReleasedProtocol);
                  Optional<Finding> finding =
                      runSchedule(layout + " with seed " + seed, schedule, runner);
                  appliedLossCount.add(schedule.listAppliedLosses().size());
                  skippedLossCount.add(schedule.getSkippedLossCount());
                  return finding;
                })
            .flatMap(Optional::stream)
            .toList();
    printSummary(
        "%d schedules with %s applied and %s skipped losses"
            .formatted(SCHEDULE_COUNT, appliedLossCount, skippedLossCount),
        isReleasedProtocol,
        findings);
    return findings;
  }

  private static Optional<Finding> runSchedule(
      String name, Schedule schedule, Consumer<Schedule> runner) {
    try {
      runner.accept(schedule);
      return Optional.empty();
    } catch (Violation violation) {
      return Optional.of(new Finding(name, violation, schedule.listAppliedLosses()));
    } catch (RuntimeException e) {
      throw new AssertionError(name, e);
    }
  }

  private static void printSummary(
      String title, boolean isReleasedProtocol, List<Finding> findings) {
    System.out.println(
        title
            + (isReleasedProtocol ? " of the released protocol: " : ": ")
            + findings.size()
            + " violations");
    findings.stream()
        .collect(
            Collectors.groupingBy(
                finding -> finding.violation().getKind(),
                TreeMap::new,
                Collectors.mapping(Finding::schedule, Collectors.toList())))
        .forEach(
            (kind, names) ->
                System.out.println(
                    "  "
                        + names.size()
                        + " "
                        + kind
                        + ", first "
                        + names.stream().limit(8).toList()));
  }
}
