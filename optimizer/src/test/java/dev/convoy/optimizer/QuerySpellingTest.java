package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The estimated work of a plan does not depend on how its query is written. */
final class QuerySpellingTest {
  private static final Pattern ROW_COUNT = Pattern.compile("(?:rows|pairs)=(\\d+)");
  private static final int PERMUTATION_COUNT = 12;

  private final TestPlanner planner =
      new TestPlanner(
          new StatisticsCatalog(100_000),
          new OptimizerSettings(
              SubqueryStrategy.AUTO, 8, 8, 1, OptimizerSettings.DEFAULT_TASK_BUDGET));

  @Test
  void plansCorrelatedMinimumInAnyOrder() {
    assertSimilarWork(
        List.of("lanes l", "customers c", "shipments s"),
        List.of("l.lane_id = s.lane_id", "c.customer_id = s.customer_id"),
        "s.cost = (SELECT min(p.cost) FROM shipments p WHERE p.lane_id = l.lane_id)",
        "(SELECT min(p.cost) FROM shipments p WHERE p.lane_id = s.lane_id) = s.cost",
        "s.cost IN (SELECT min(p.cost) FROM shipments p WHERE p.lane_id = l.lane_id)",
        "(s.lane_id, s.cost) IN (SELECT lane_id, min(cost) FROM shipments GROUP BY lane_id)");
  }

  @Test
  void filtersByUncorrelatedLookupBeforeJoins() {
    assertSimilarWork(
        List.of("shipments a", "shipments b", "lanes l"),
        List.of("a.lane_id = b.lane_id", "l.lane_id = b.lane_id"),
        "a.shipment_id = (SELECT shipment_id FROM invoices WHERE amount = 7)",
        "a.shipment_id = (SELECT max(shipment_id) FROM invoices WHERE amount = 7)");
  }

  @Test
  void mergesSiblingAggregatesIntoPlanOfLinearSize() {
    String plan =
        planner.explainQuery(
            "SELECT "
                + joinItems(
                    index -> "(SELECT count(*) FROM shipments WHERE lane_id = " + index + ")"));
    assertThat(plan).containsOnlyOnce("Scan shipments").hasSizeLessThan(20_000);
  }

  @Test
  void joinsListOfCompositeKeys() {
    assertThat(
            planner.explainQuery(
                "SELECT cost FROM shipments WHERE (lane_id, carrier_id) IN ("
                    + joinItems(index -> "(" + index + ", " + index % 7 + ")")
                    + ")"))
        .contains("HashJoin SEMI")
        .doesNotContain(" OR ");
  }

  private static String joinItems(IntFunction<String> formatter) {
    return IntStream.range(0, 100).mapToObj(formatter).collect(Collectors.joining(", "));
  }

  private void assertSimilarWork(List<String> tables, List<String> conjuncts, String... spellings) {
    Random random = new Random(1);
    Map<String, Double> rowCounts = new HashMap<>();
    for (String spelling : spellings) {
      List<String> from = new ArrayList<>(tables);
      List<String> where = new ArrayList<>(conjuncts);
      where.add(spelling);
      for (int index = 0; index < PERMUTATION_COUNT; index++) {
        Collections.shuffle(from, random);
        Collections.shuffle(where, random);
        String sql =
            "SELECT count(*) FROM "
                + String.join(", ", from)
                + " WHERE "
                + String.join(" AND ", where);
        String plan = planner.explainQuery(sql);
        rowCounts.put(
            sql + "\n" + plan,
            ROW_COUNT
                .matcher(plan)
                .results()
                .mapToDouble(match -> Double.parseDouble(match.group(1)))
                .sum());
      }
    }
    Map.Entry<String, Double> worst =
        Collections.max(rowCounts.entrySet(), Map.Entry.comparingByValue());
    assertThat(worst.getValue())
        .as(worst.getKey())
        .isLessThanOrEqualTo(3 * Collections.min(rowCounts.values()));
  }
}
