package dev.convoy.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.bench.client.ConnectionOptions;
import dev.convoy.testing.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/**
 * Plants each kind of fault in a history that a healthy cluster produced, and expects the checker
 * to name it.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PlantedFaultTest {
  private final History recorded = new History();
  private History.Read finalRead;
  private History.Write insert;

  @BeforeAll
  void recordHealthyHistory() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    String hosts =
        IntStream.rangeClosed(1, 3)
            .mapToObj(nodeId -> "127.0.0.1:" + cluster.getSqlPort(nodeId))
            .collect(Collectors.joining(","));
    try (Workload workload =
        new Workload(
            picocli.CommandLine.populateCommand(new ConnectionOptions(), "--hosts", hosts),
            recorded,
            1)) {
      long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      while (recorded.writes.size() < 200 && System.nanoTime() < deadline) {
        Thread.sleep(100);
      }
      workload.finishRun(Duration.ZERO);
    }
    finalRead = List.copyOf(recorded.reads).getLast();
    insert =
        recorded.writes.stream()
            .filter(
                write ->
                    WriteKind.fromWriteId(write.writeId()) == WriteKind.INSERT
                        && write.outcome() == History.Outcome.COMMITTED)
            .toList()
            .getLast();
  }

  /**
   * Returns the promises that the recorded history violates after {@code plant} has changed a copy
   * of it.
   */
  private Set<Promise> findViolatedPromises(Consumer<History> plant) {
    History history = new History();
    history.reads.addAll(recorded.reads);
    history.writes.addAll(recorded.writes);
    plant.accept(history);
    return HistoryChecker.findViolations(history).stream()
        .map(Violation::promise)
        .collect(Collectors.toSet());
  }

  private History.Read createFinalRead(int writeId, int traceCount) {
    List<Integer> traceCounts = new ArrayList<>(finalRead.traceCounts());
    traceCounts.set(writeId, traceCount);
    return new History.Read(
        finalRead.span(), finalRead.snapshotVersion(), 0, traceCounts, List.of());
  }

  private void replaceInsert(History history, History.Outcome outcome, long commitVersion) {
    history.writes.remove(insert);
    history.writes.add(new History.Write(insert.writeId(), insert.span(), outcome, commitVersion));
  }

  @Test
  void acceptsTheHealthyHistory() {
    assertThat(HistoryChecker.findViolations(recorded)).isEmpty();
  }

  @Test
  void catchesAStaleReadThatReportsItsTrueVersion() {
    History.Read early = recorded.reads.element();
    assertThat(
            findViolatedPromises(
                history ->
                    history.reads.add(
                        new History.Read(
                            finalRead.span(),
                            early.snapshotVersion(),
                            early.firstWriteId(),
                            early.traceCounts(),
                            List.of()))))
        .containsExactlyInAnyOrder(Promise.ACKNOWLEDGED_IS_VISIBLE, Promise.MONOTONIC_VERSIONS);
  }

  @Test
  void catchesALostWrite() {
    assertThat(
            findViolatedPromises(
                history -> history.reads.add(createFinalRead(insert.writeId(), 0))))
        .containsExactlyInAnyOrder(Promise.ACKNOWLEDGED_IS_VISIBLE, Promise.VERSION_VISIBILITY);
  }

  @Test
  void catchesAPartialCommit() {
    assertThat(
            findViolatedPromises(
                history ->
                    history.reads.add(
                        createFinalRead(insert.writeId(), WriteKind.INSERT.getTraceCount() - 1))))
        .containsExactly(Promise.ATOMICITY);
  }

  @Test
  void catchesADuplicatedStream() {
    assertThat(
            findViolatedPromises(
                history ->
                    history.reads.add(
                        createFinalRead(insert.writeId(), WriteKind.INSERT.getTraceCount() + 1))))
        .containsExactly(Promise.EXACTLY_ONCE);
  }

  @Test
  void catchesAWriteFromTheFuture() {
    int unsentId = finalRead.traceCounts().size() - 1;
    assertThat(
            findViolatedPromises(
                history ->
                    history.reads.add(
                        createFinalRead(
                            unsentId, WriteKind.fromWriteId(unsentId).getTraceCount()))))
        .containsExactly(Promise.FUTURE_IS_INVISIBLE);
  }

  @Test
  void catchesACommitThatWasReportedAsFailed() {
    assertThat(
            findViolatedPromises(
                history -> replaceInsert(history, History.Outcome.FAILED, History.UNKNOWN_VERSION)))
        .containsExactly(Promise.FAILED_IS_INVISIBLE);
  }

  @Test
  void catchesAWriteAboveTheSnapshot() {
    assertThat(
            findViolatedPromises(
                history ->
                    replaceInsert(
                        history, History.Outcome.COMMITTED, finalRead.snapshotVersion() + 1)))
        .contains(Promise.VERSION_VISIBILITY);
  }

  @Test
  void catchesAnUnknownWriteThatDisappears() {
    Consumer<History> loseAcknowledgement =
        history -> replaceInsert(history, History.Outcome.UNKNOWN, History.UNKNOWN_VERSION);
    assertThat(findViolatedPromises(loseAcknowledgement)).isEmpty();
    assertThat(
            findViolatedPromises(
                loseAcknowledgement.andThen(
                    history -> history.reads.add(createFinalRead(insert.writeId(), 0)))))
        .containsExactly(Promise.VERSION_VISIBILITY);
  }

  @Test
  void catchesUpdatesOutOfCommitOrder() {
    List<List<Integer>> reversedOrders =
        finalRead.appendOrders().stream().map(List::reversed).toList();
    assertThat(
            findViolatedPromises(
                history ->
                    history.reads.add(
                        new History.Read(
                            finalRead.span(),
                            finalRead.snapshotVersion(),
                            0,
                            finalRead.traceCounts(),
                            reversedOrders))))
        .containsExactly(Promise.NO_LOST_UPDATE);
  }

  @Test
  void excusesAnErrorOnlyOnAnAffectedNode() {
    for (int nodeId : List.of(1, 2)) {
      assertThat(
              findViolatedPromises(
                  history -> {
                    history.faults.add(new History.Fault("kill", 0, 10, Set.of(1)));
                    history.failures.add(
                        new History.Failure(
                            new History.Span(nodeId, 1, 2), "read", "08006", "connection lost"));
                  }))
          .isEqualTo(nodeId == 1 ? Set.of() : Set.of(Promise.AVAILABILITY));
    }
  }
}
