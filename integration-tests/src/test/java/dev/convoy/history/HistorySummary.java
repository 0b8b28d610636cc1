package dev.convoy.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats the counts and violations of a history. */
final class HistorySummary {
  private static final int MAX_LISTED_VIOLATION_COUNT = 4;

  private static final Duration MIN_OUTAGE = Duration.ofSeconds(2);

  private record Gap(long startTime, long endTime) {
    long getMillis() {
      return Duration.ofNanos(endTime - startTime).toMillis();
    }
  }

  private HistorySummary() {}

  static String formatSummary(History history, List<Violation> violations) {
    List<String> lines = new ArrayList<>();
    lines.add(
        history.faults.size()
            + " faults, "
            + history.reads.size()
            + " reads, "
            + history.schemaChangeCount
            + " schema changes, "
            + history.refreshCount
            + " refreshes, "
            + history.indexComparisonCount
            + " index comparisons, "
            + history.indexPlanCount
            + " answers from indexes ("
            + history.partialIndexPlanCount
            + " partial), writes "
            + countBy(history.writes, History.Write::outcome)
            + ", errors "
            + countBy(history.failures, History.Failure::sqlState)
            + ", violations "
            + countBy(violations, Violation::promise));
    Map<String, Long> writeGaps =
        history.faults.stream()
            .filter(fault -> fault.affectedNodeIds().size() == 1 || isZoneLoss(fault))
            .collect(
                Collectors.toMap(
                    History.Fault::getKindName,
                    fault -> findLongestWriteGap(history, fault).getMillis(),
                    Math::max,
                    TreeMap::new));
    if (!writeGaps.isEmpty()) {
      lines.add(
          "longest time without a multi-shard commit during a fault of one node or zone, in ms: "
              + writeGaps);
    }
    violations.stream()
        .collect(Collectors.groupingBy(Violation::promise, TreeMap::new, Collectors.toList()))
        .forEach(
            (promise, group) -> {
              lines.add(promise + " (" + promise.getDescription() + ")");
              // Spread over the run, since neighbors usually have one cause.
              IntStream.range(0, MAX_LISTED_VIOLATION_COUNT)
                  .map(index -> index * group.size() / MAX_LISTED_VIOLATION_COUNT)
                  .distinct()
                  .forEach(index -> lines.add("  " + group.get(index).evidence()));
            });
    return String.join("\n", lines);
  }

  /**
   * Returns the kills of one node, and the losses of a zone, during which no write committed for
   * over {@code maxGap}.
   */
  static List<Violation> findSlowResumptions(History history, Duration maxGap) {
    List<Violation> violations = new ArrayList<>();
    for (History.Fault fault : history.faults) {
      Gap gap = findLongestWriteGap(history, fault);
      if ((fault.getKindName().equals(FaultKind.KILL.name()) || isZoneLoss(fault))
          && gap.getMillis() > maxGap.toMillis()) {
        violations.add(
            new Violation(
                Promise.WRITES_RESUME,
                "no commit for %d ms from %s during %s; pending in the middle of it: %s"
                    .formatted(
                        gap.getMillis(),
                        history.formatTime(gap.startTime()),
                        fault.description(),
                        describePendingWrites(
                            history, gap.startTime() + (gap.endTime() - gap.startTime()) / 2))));
      }
    }
    return violations;
  }

  private static boolean isZoneLoss(History.Fault fault) {
    return Set.of(FaultKind.KILL_ZONE.name(), FaultKind.ISOLATE_ZONE.name())
        .contains(fault.getKindName());
  }

  private static List<String> describePendingWrites(History history, long time) {
    return history.writes.stream()
        .filter(write -> write.span().startTime() <= time && time <= write.span().endTime())
        .map(
            write ->
                "%s on node %d until %s"
                    .formatted(
                        WriteKind.fromWriteId(write.writeId()),
                        write.span().nodeId(),
                        history.formatTime(write.span().endTime())))
        .toList();
  }

  /**
   * Lists the periods without a commit, which show the operator that external faults had an effect.
   */
  static String formatOutages(History history) {
    long[] times = listCommitTimes(history);
    return IntStream.range(1, times.length)
        .filter(index -> times[index] - times[index - 1] >= MIN_OUTAGE.toNanos())
        .mapToObj(
            index ->
                Duration.ofNanos(times[index] - times[index - 1]).toMillis()
                    + " ms from "
                    + history.formatTime(times[index - 1]))
        .collect(Collectors.joining(", ", "periods without a multi-shard commit: [", "]"));
  }

  private static long[] listCommitTimes(History history) {
    return history.writes.stream()
        .filter(History.Write::isMultiShardCommit)
        .mapToLong(write -> write.span().endTime())
        .sorted()
        .toArray();
  }

  private static <T, K extends Comparable<K>> Map<K, Long> countBy(
      Collection<T> items, Function<T, K> key) {
    return items.stream().collect(Collectors.groupingBy(key, TreeMap::new, Collectors.counting()));
  }

  private static Gap findLongestWriteGap(History history, History.Fault fault) {
    long[] times = listCommitTimes(history);
    long nextFaultTime =
        history.faults.stream()
            .mapToLong(History.Fault::startTime)
            .filter(time -> time > fault.startTime())
            .min()
            .orElse(Long.MAX_VALUE);
    return IntStream.range(1, times.length)
        .filter(index -> times[index] > fault.startTime() && times[index - 1] < fault.endTime())
        .mapToObj(
            index ->
                new Gap(
                    Math.max(times[index - 1], fault.startTime()),
                    Math.min(times[index], nextFaultTime)))
        .max(Comparator.comparingLong(Gap::getMillis))
        .orElse(new Gap(0, 0));
  }
}
