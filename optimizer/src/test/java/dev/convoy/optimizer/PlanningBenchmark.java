package dev.convoy.optimizer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * Prints the warm time to parse, bind and optimize, and the memo size, for nested queries and for
 * each SQL file given.
 */
public final class PlanningBenchmark {
  private static final long WARM_UP_NANOS = 3_000_000_000L;
  private static final int RUN_COUNT = 21;

  private PlanningBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    TestPlanner planner = TestPlanner.createForCluster();
    Map<String, String> queries = new LinkedHashMap<>();
    for (int depth : new int[] {1, 2, 4, 6, 10, 15, 20}) {
      queries.put(depth + " levels", TestPlanner.createNestedQuery(depth));
    }
    for (String file : arguments) {
      queries.put(
          Path.of(file).getFileName().toString(), FreightTemplates.readQuery(Path.of(file)));
    }
    queries.forEach(
        (name, sql) -> {
          long warmUpEnd = System.nanoTime() + WARM_UP_NANOS;
          while (System.nanoTime() < warmUpEnd) {
            planner.optimizeQuery(sql);
          }
          long[] times = new long[RUN_COUNT];
          for (int run = 0; run < RUN_COUNT; run++) {
            long start = System.nanoTime();
            planner.optimizeQuery(sql);
            times[run] = System.nanoTime() - start;
          }
          Arrays.sort(times);
          OptimizedPlan.SearchCounters counters = planner.planQuery(sql).counters();
          System.out.printf(
              Locale.ROOT,
              "%-34s %7.2f ms %6d groups %6d expressions %6d tasks%n",
              name,
              (double) times[RUN_COUNT / 2] / 1e6,
              counters.groupCount(),
              counters.expressionCount(),
              counters.taskCount());
        });
  }
}
