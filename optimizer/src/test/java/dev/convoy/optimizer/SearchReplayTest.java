package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.convoy.optimizer.memo.SearchDecisions;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SearchReplayTest {
  private static final String DAY = "2026-12-28";
  private final TestPlanner planner = TestPlanner.createWithLaneIndex();
  private final Map<Long, SearchDecisions> decisions = new HashMap<>();

  @Test
  void findsAnEquallyCheapPlanForAnotherDayInFewerTasks() throws IOException {
    int searchedTaskCount = 0;
    int replayedTaskCount = 0;
    for (String recordedSql : FreightTemplates.readQueries().values()) {
      planner.planWithDecisions(recordedSql, decisions);
      String sql = recordedSql.replace(DAY, "2026-12-23");
      OptimizedPlan expected = planner.planQuery(sql);
      OptimizedPlan replayed = planner.planWithDecisions(sql, decisions);
      assertThat(replayed.cost()).as(sql).isCloseTo(expected.cost(), withinPercentage(1));
      searchedTaskCount += expected.counters().taskCount();
      replayedTaskCount += replayed.counters().taskCount();
    }
    assertThat(replayedTaskCount).isLessThan(searchedTaskCount / 3);
  }

  @Test
  void followsTheSelectivityAndTheUsableIndexes() {
    planner
        .catalog()
        .addIndex(
            "recent_by_customer",
            "shipments",
            "customer_id, shipped_at, ship_date, cost",
            "ship_date >= DATE '2026-12-20'",
            true);
    for (String day : List.of("2026-12-10", DAY)) {
      for (double maxCustomerId = 2; maxCustomerId < 2e6; maxCustomerId *= 1.5) {
        String sql =
            """
            SELECT count(*) FROM customers c WHERE c.customer_id < %d AND c.credit_limit <
              (SELECT sum(s.cost) FROM shipments s WHERE s.customer_id = c.customer_id AND s.ship_date = '%s')"""
                .formatted((int) maxCustomerId, day);
        assertThat(planner.planWithDecisions(sql, decisions).cost())
            .as(sql)
            .isCloseTo(planner.planQuery(sql).cost(), withinPercentage(10));
      }
    }
  }

  @Test
  void findsAValidPlanWithTheDecisionsOfAnyOtherQuery() throws IOException {
    Collection<String> queries = FreightTemplates.readQueries().values();
    queries.forEach(sql -> planner.planWithDecisions(sql, decisions));
    for (SearchDecisions foreign : List.copyOf(decisions.values())) {
      for (String sql : queries) {
        double cost = planner.planQuery(sql).cost();
        decisions.replaceAll((_, _) -> new SearchDecisions(foreign.root(), 1e6 * cost, 0));
        assertThat(planner.planWithDecisions(sql, decisions).cost())
            .isCloseTo(cost, withinPercentage(30));
      }
    }
  }
}
