package dev.convoy.distributed.coordinator;

import dev.convoy.distributed.cache.CachePlan;
import dev.convoy.distributed.schedule.Fragment;
import dev.convoy.distributed.worker.NodeReport;
import dev.convoy.distributed.worker.PlanProfiler;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.OperatorProfile;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.SpoolScan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sums the reports of all attempts of one query. */
final class StatisticsCollector {
  private final AttemptPlanner planner;
  private final List<CompletableFuture<Map<Integer, NodeReport>>> abandonedReports =
      new ArrayList<>();
  private long firstStartNanos;
  private long lastStartNanos;

  StatisticsCollector(AttemptPlanner planner) {
    this.planner = planner;
  }

  void recordAttemptStart() {
    lastStartNanos = System.nanoTime();
    firstStartNanos = firstStartNanos == 0 ? lastStartNanos : firstStartNanos;
  }

  /** Adds an attempt that failed, or was replaced by a better plan. */
  void addAbandonedAttempt(CoordinatedAttempt attempt) {
    abandonedReports.add(attempt.getReports());
  }

  /** Requires the reports of {@code last}, and completes with those of the abandoned attempts. */
  CompletableFuture<QueryStatistics> collectStatistics(
      @Nullable CoordinatedAttempt last, int attemptCount, int replanCount) {
    return CompletableFuture.allOf(abandonedReports.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> summarizeReports(last, attemptCount, replanCount));
  }

  private QueryStatistics summarizeReports(
      @Nullable CoordinatedAttempt last, int attemptCount, int replanCount) {
    Collection<NodeReport> reports = last == null ? List.of() : last.getReports().join().values();
    List<Collection<NodeReport>> reportsByAttempt = new ArrayList<>(List.of(reports));
    abandonedReports.forEach(abandoned -> reportsByAttempt.add(abandoned.join().values()));
    List<NodeReport> allReports = reportsByAttempt.stream().flatMap(Collection::stream).toList();
    List<OperatorProfile> profiles =
        reports.stream()
            .map(NodeReport::profiles)
            .reduce(
                (first, second) ->
                    IntStream.range(0, first.size())
                        .mapToObj(i -> PlanProfiler.combine(first.get(i), second.get(i)))
                        .toList())
            .orElse(List.of());
    CachePlan cachePlan = last == null ? null : last.getPrepared().cachePlan();
    long checkNanos = cachePlan == null ? 0 : cachePlan.checkCpuNanos();
    Collection<QueryStatistics> fetched =
        last == null ? List.of() : last.getFetcher().getRemoteStatistics();
    return new QueryStatistics(
        planner.getRoundTripCount()
            + allReports.stream().mapToLong(NodeReport::roundTripCount).sum(),
        planner.getRoundTripBound(),
        attemptCount
            + fetched.stream().mapToInt(part -> Math.max(0, part.attemptCount() - 1)).sum(),
        replanCount,
        cachePlan == null ? 0 : cachePlan.getHitCount(),
        allReports.stream().mapToLong(NodeReport::frameCount).sum(),
        allReports.stream().mapToLong(NodeReport::networkBytes).sum(),
        allReports.stream().mapToLong(NodeReport::cpuNanos).sum()
            + (last == null ? 0 : last.getFetcher().getRemoteCpuNanos())
            + checkNanos,
        reportsByAttempt.stream()
                .mapToLong(part -> part.stream().mapToLong(NodeReport::cpuNanos).max().orElse(0))
                .sum()
            + checkNanos / Math.max(1, reports.size()),
        reports.stream().mapToLong(NodeReport::peakMemoryBytes).max().orElse(0),
        reports.stream().mapToLong(NodeReport::spilledBytes).sum(),
        planner.getQueueNanos(),
        Math.max(0, lastStartNanos - firstStartNanos - planner.getQueueNanos()),
        last == null ? List.of() : listStages(last, reports),
        profiles);
  }

  private static List<QueryStatistics.Stage> listStages(
      CoordinatedAttempt attempt, Collection<NodeReport> reports) {
    List<Fragment> fragments = attempt.getPrepared().schedule().fragments();
    List<QueryStatistics.Stage> stages = new ArrayList<>();
    for (int index = fragments.size() - 1; index >= 0; index--) {
      NodeReport.StageTime total = NodeReport.StageTime.ZERO;
      for (NodeReport report : reports) {
        total = total.add(report.stages().get(index));
      }
      Exchange exchange = fragments.get(index).exchange();
      String sources = listSources(exchange.input()).distinct().collect(Collectors.joining(", "));
      stages.add(
          new QueryStatistics.Stage(
              "exchange " + exchange.exchangeId() + " (" + sources + ")",
              total.cpuNanos(),
              total.elapsedNanos()));
    }
    stages.add(attempt.getRootStage());
    return stages;
  }

  private static Stream<String> listSources(PlanNode node) {
    return switch (node) {
      case Scan scan -> Stream.of(scan.table().name());
      case Exchange exchange -> Stream.of("exchange " + exchange.exchangeId());
      case SpoolScan scan -> Stream.of("spool " + scan.spoolId());
      default -> node.getInputs().stream().flatMap(StatisticsCollector::listSources);
    };
  }
}
