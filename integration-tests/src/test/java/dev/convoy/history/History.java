package dev.convoy.history;

import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the clients and the fault injector observed. Times are from System.nanoTime, and an unknown
 * version is 0.
 */
final class History {
  static final long UNKNOWN_VERSION = 0;

  /** What a client was told about its write. */
  enum Outcome {
    COMMITTED,
    FAILED,
    UNKNOWN
  }

  /** One request to a node, from before it was sent until after its last reply. */
  record Span(int nodeId, long startTime, long endTime) {}

  record Write(int writeId, Span span, Outcome outcome, long commitVersion) {
    boolean isMultiShardCommit() {
      return outcome == Outcome.COMMITTED && WriteKind.fromWriteId(writeId) == WriteKind.INSERT;
    }
  }

  /**
   * A successful read.
   *
   * @param traceCounts the number of traces of each write from {@code firstWriteId} on
   * @param appendOrders the write ids in each row that APPEND updates
   */
  record Read(
      Span span,
      long snapshotVersion,
      int firstWriteId,
      List<Integer> traceCounts,
      List<List<Integer>> appendOrders) {}

  record Failure(Span span, String operation, String sqlState, String message) {}

  /**
   * A fault, until all nodes had recovered. The clients of {@code affectedNodeIds} may get errors.
   */
  record Fault(String description, long startTime, long endTime, Set<Integer> affectedNodeIds) {
    /** A description starts with the kind of the fault. */
    String getKindName() {
      return description.split(" ", 2)[0];
    }
  }

  final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  final Queue<Failure> failures = new ConcurrentLinkedQueue<>();
  final Queue<Fault> faults = new ConcurrentLinkedQueue<>();

  /** The violations that one observation shows by itself. */
  final Queue<Violation> violations = new ConcurrentLinkedQueue<>();

  final AtomicInteger schemaChangeCount = new AtomicInteger();
  final AtomicInteger refreshCount = new AtomicInteger();
  final AtomicInteger indexComparisonCount = new AtomicInteger();

  /** The compared answers whose plan read an index. */
  final AtomicInteger indexPlanCount = new AtomicInteger();

  final AtomicInteger partialIndexPlanCount = new AtomicInteger();

  private final Instant originInstant = Instant.now();
  private final long originTime = System.nanoTime();

  /** Returns the number of rows that the commits of {@link Suite#KEYED} have changed. */
  int countKeyedChanges() {
    return writes.stream()
        .filter(write -> write.outcome() == Outcome.COMMITTED)
        .map(write -> WriteKind.fromWriteId(write.writeId()))
        .filter(kind -> kind.getSuite() == Suite.KEYED)
        .mapToInt(kind -> kind.getTraceCount() * KeyedSql.GROUP_ROW_COUNT)
        .sum();
  }

  /** Formats a time so that it can be found in the nodes' logs. */
  String formatTime(long time) {
    return originInstant
        .plusNanos(time - originTime)
        .truncatedTo(java.time.temporal.ChronoUnit.MILLIS)
        .toString()
        .substring("2000-01-01T".length());
  }

  /** Formats a request with the latest fault that began before it ended. */
  String formatSpan(Span span) {
    String fault =
        faults.stream()
            .filter(candidate -> candidate.startTime() <= span.endTime())
            .reduce((_, later) -> later)
            .map(
                latest ->
                    (latest.endTime() < span.startTime() ? ", after " : ", during ")
                        + latest.description())
            .orElse("");
    return "[node "
        + span.nodeId()
        + ", "
        + formatTime(span.startTime())
        + " to "
        + formatTime(span.endTime())
        + fault
        + "]";
  }
}
