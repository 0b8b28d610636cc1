package dev.convoy.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Checks a finished history against the promises. */
final class HistoryChecker {
  /** An operation that returned a version. */
  private record VersionEvent(History.Span span, long version, boolean isCommit) {}

  private final History history;
  private final Map<Integer, History.Write> writes = new HashMap<>();
  private final List<Violation> violations;

  /**
   * For each write of unknown version, the newest read that missed it and the oldest that saw it.
   */
  private final Map<Integer, History.Read> newestMisses = new HashMap<>();

  private final Map<Integer, History.Read> oldestHits = new HashMap<>();

  private HistoryChecker(History history) {
    this.history = history;
    history.writes.forEach(write -> writes.put(write.writeId(), write));
    violations = new ArrayList<>(history.violations);
  }

  static List<Violation> findViolations(History history) {
    HistoryChecker checker = new HistoryChecker(history);
    history.reads.forEach(checker::checkRead);
    checker.checkUnknownVersions();
    checker.checkVersionOrder();
    history.failures.forEach(checker::checkFailure);
    return checker.violations;
  }

  private void checkRead(History.Read read) {
    for (int index = 0; index < read.traceCounts().size(); index++) {
      int writeId = read.firstWriteId() + index;
      int traceCount = read.traceCounts().get(index);
      int expectedCount = WriteKind.fromWriteId(writeId).getTraceCount();
      if (traceCount != 0 && traceCount != expectedCount) {
        reportRead(
            traceCount > expectedCount || traceCount < 0 ? Promise.EXACTLY_ONCE : Promise.ATOMICITY,
            read,
            "counted " + traceCount + " of " + expectedCount + " traces of",
            writeId);
      } else {
        checkVisibility(read, writeId, traceCount > 0);
      }
    }
    read.appendOrders().forEach(order -> checkAppendOrder(read, order));
  }

  private void checkVisibility(History.Read read, int writeId, boolean isVisible) {
    History.Write write = writes.get(writeId);
    String observation = isVisible ? "saw" : "missed";
    if (write == null || write.span().startTime() > read.span().endTime()) {
      if (isVisible) {
        reportRead(Promise.FUTURE_IS_INVISIBLE, read, observation, writeId);
      }
      return;
    }
    if (write.outcome() == History.Outcome.FAILED) {
      if (isVisible) {
        reportRead(Promise.FAILED_IS_INVISIBLE, read, observation, writeId);
      }
      return;
    }
    if (!isVisible
        && write.outcome() == History.Outcome.COMMITTED
        && write.span().endTime() < read.span().startTime()) {
      reportRead(Promise.ACKNOWLEDGED_IS_VISIBLE, read, observation, writeId);
    }
    if (read.snapshotVersion() == History.UNKNOWN_VERSION) {
      return;
    }
    if (write.commitVersion() == History.UNKNOWN_VERSION) {
      Comparator<History.Read> byVersion = Comparator.comparingLong(History.Read::snapshotVersion);
      (isVisible ? oldestHits : newestMisses)
          .merge(
              writeId,
              read,
              isVisible ? BinaryOperator.minBy(byVersion) : BinaryOperator.maxBy(byVersion));
    } else if (isVisible != (write.commitVersion() <= read.snapshotVersion())) {
      reportRead(Promise.VERSION_VISIBILITY, read, observation, writeId);
    }
  }

  /**
   * A write whose version no client learned must still have one: no snapshot that sees it may
   * precede one that misses it.
   */
  private void checkUnknownVersions() {
    oldestHits.forEach(
        (writeId, hit) -> {
          History.Read miss = newestMisses.get(writeId);
          if (miss != null && miss.snapshotVersion() >= hit.snapshotVersion()) {
            reportRead(
                Promise.VERSION_VISIBILITY,
                miss,
                "missed, although version " + hit.snapshotVersion() + " saw it,",
                writeId);
          }
        });
  }

  private void checkAppendOrder(History.Read read, List<Integer> writeIds) {
    long previousVersion = History.UNKNOWN_VERSION;
    for (int writeId : writeIds) {
      History.Write write = writes.get(writeId);
      if (write != null && write.commitVersion() != History.UNKNOWN_VERSION) {
        if (write.commitVersion() <= previousVersion) {
          reportRead(
              Promise.NO_LOST_UPDATE,
              read,
              "found an append of version " + previousVersion + " before that of",
              writeId);
        }
        previousVersion = write.commitVersion();
      }
    }
  }

  /**
   * Compares each version with the highest one that any client had received before the request was
   * sent.
   */
  private void checkVersionOrder() {
    List<VersionEvent> events =
        Stream.concat(
                history.reads.stream()
                    .map(read -> new VersionEvent(read.span(), read.snapshotVersion(), false)),
                history.writes.stream()
                    .map(write -> new VersionEvent(write.span(), write.commitVersion(), true)))
            .filter(event -> event.version() != History.UNKNOWN_VERSION)
            .sorted(Comparator.comparingLong(event -> event.span().startTime()))
            .toList();
    PriorityQueue<VersionEvent> running =
        new PriorityQueue<>(Comparator.comparingLong(event -> event.span().endTime()));
    VersionEvent highest = null;
    for (VersionEvent event : events) {
      while (!running.isEmpty() && running.element().span().endTime() < event.span().startTime()) {
        VersionEvent finished = running.remove();
        highest = highest == null || finished.version() > highest.version() ? finished : highest;
      }
      if (highest != null && event.version() < highest.version() + (event.isCommit() ? 1 : 0)) {
        violations.add(
            new Violation(
                Promise.MONOTONIC_VERSIONS,
                formatEvent(event) + " follows " + formatEvent(highest)));
      }
      running.add(event);
    }
  }

  private String formatEvent(VersionEvent event) {
    return (event.isCommit() ? "commit " : "snapshot ")
        + event.version()
        + " "
        + history.formatSpan(event.span());
  }

  private void checkFailure(History.Failure failure) {
    History.Span span = failure.span();
    boolean isAffected =
        history.faults.stream()
            .anyMatch(
                fault ->
                    fault.affectedNodeIds().contains(span.nodeId())
                        && fault.startTime() <= span.endTime()
                        && span.startTime() <= fault.endTime());
    boolean isInternal = failure.sqlState().equals("XX000");
    Promise availability =
        failure.sqlState().equals("57014") ? Promise.NO_TIMEOUT : Promise.AVAILABILITY;
    if (isInternal || (!isAffected && !isConflict(failure))) {
      violations.add(
          new Violation(
              isInternal ? Promise.EXPLICIT_ERRORS : availability,
              failure.operation()
                  + " "
                  + history.formatSpan(span)
                  + " got "
                  + failure.sqlState()
                  + " "
                  + failure.message()));
    }
  }

  /** The driver repeats a statement whose result columns have changed only once. */
  private static boolean isConflict(History.Failure failure) {
    return failure.sqlState().equals("40001")
        || (failure.operation().startsWith(WriteKind.PREPARED_RETURNING.name())
            && failure.message().contains("cached plan must not change result type"));
  }

  private void reportRead(Promise promise, History.Read read, String observation, int writeId) {
    History.Write write = writes.get(writeId);
    violations.add(
        new Violation(
            promise,
            "read at version "
                + read.snapshotVersion()
                + " "
                + history.formatSpan(read.span())
                + " "
                + observation
                + " write "
                + writeId
                + " ("
                + WriteKind.fromWriteId(writeId)
                + ", "
                + (write == null
                    ? "never sent"
                    : write.outcome()
                        + " at version "
                        + write.commitVersion()
                        + " "
                        + history.formatSpan(write.span()))
                + ")"));
  }
}
