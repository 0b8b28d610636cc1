package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.node.PlanPrinter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MemoSearchTest {
  private static final String LANE_TOTAL =
      """
      SELECT max((SELECT sum(p.cost) FROM shipments p WHERE p.customer_id = s.customer_id))
      FROM shipments s WHERE s.shipment_id <= %d""";

  private static final List<String> QUERIES =
      List.of(
          LANE_TOTAL.formatted(1000),
          TestPlanner.createNestedQuery(4),
          "SELECT l.region, count(DISTINCT s.carrier_id) FROM lanes l FULL JOIN shipments s USING (lane_id) GROUP BY ROLLUP (1) ORDER BY 2",
          "WITH t AS MATERIALIZED (SELECT lane_id, sum(cost) AS total FROM shipments GROUP BY 1) SELECT * FROM t WHERE total > (SELECT avg(total) FROM t)",
          "SELECT name FROM carriers c WHERE c.carrier_id NOT IN (SELECT carrier_id FROM shipments) UNION SELECT 'x' ORDER BY 1 LIMIT 3 OFFSET 2",
          "SELECT sum(cost) OVER (PARTITION BY lane_id), rank() OVER (ORDER BY cost) FROM shipments JOIN lanes USING (lane_id) LEFT JOIN carriers USING (carrier_id)",
          "SELECT (SELECT count(*) FROM shipments p WHERE p.lane_id = s.lane_id AND p.cost > s.cost) FROM shipments s");

  private final TestPlanner planner = TestPlanner.createForCluster();

  @Test
  void costsThreeFormsSideBySide() {
    assertThat(planner.planQuery(LANE_TOTAL.formatted(10)).subqueries().getFirst().forms())
        .extracting(OptimizedPlan.CostedForm::name)
        .contains("batched_apply", "magic_set", "unnest");
  }

  @Test
  void changesFormWithOuterSize() {
    assertThat(planner.explainQuery(LANE_TOTAL.formatted(10)))
        .containsPattern("batched_apply.*chosen");
    assertThat(planner.explainQuery(LANE_TOTAL.formatted(100_000_000)))
        .containsPattern("unnest.*chosen");
  }

  @Test
  void listsChosenFormWithLowestCost() {
    for (String sql : QUERIES) {
      for (OptimizedPlan.SubqueryAlternatives subquery : planner.planQuery(sql).subqueries()) {
        double minCost =
            subquery.forms().stream()
                .mapToDouble(OptimizedPlan.CostedForm::cost)
                .min()
                .orElseThrow();
        assertThat(subquery.forms())
            .filteredOn(OptimizedPlan.CostedForm::isChosen)
            .singleElement()
            .matches(form -> form.cost() == minCost);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"UNNEST", "MAGIC_SET", "BATCHED_APPLY"})
  void usesForcedStrategy(SubqueryStrategy strategy) {
    assertThat(planner.withSearch(strategy, 1000, 0).explainQuery(LANE_TOTAL.formatted(10)))
        .containsPattern(strategy.getSettingValue() + ".*chosen");
  }

  @Test
  void returnsCompletePlanWithoutBudget() {
    for (String sql : QUERIES) {
      assertThat(
              planner
                  .withSearch(SubqueryStrategy.AUTO, 0, 0)
                  .planQuery(sql)
                  .counters()
                  .isBudgetExhausted())
          .isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource(SubqueryStrategy.class)
  void returnsValidPlansUnderRandomCosts(SubqueryStrategy strategy) {
    TestPlanner smallPlanner = new TestPlanner(new StatisticsCatalog(2000), planner.settings());
    for (String sql : QUERIES) {
      Set<String> plans = new HashSet<>();
      for (long seed = 1; seed <= 20; seed++) {
        plans.add(
            PlanPrinter.print(
                smallPlanner
                    .withSearch(strategy, OptimizerSettings.DEFAULT_TASK_BUDGET, seed)
                    .planQuery(sql)
                    .plan()
                    .root()));
      }
      assertThat(plans).hasSizeGreaterThan(1);
    }
  }

  @Test
  void growsPolynomiallyWithNestingDepth() {
    int shallowCount = planner.planQuery(TestPlanner.createNestedQuery(10)).counters().groupCount();
    assertThat(planner.planQuery(TestPlanner.createNestedQuery(20)).counters().groupCount())
        .isLessThan(5 * shallowCount);
  }

  @Test
  void ordersManyJoinsWithoutCrossProduct() {
    String tables =
        IntStream.range(0, 16)
            .mapToObj(index -> "lanes l" + index)
            .collect(Collectors.joining(", "));
    String chain =
        IntStream.range(0, 15)
            .mapToObj(
                index ->
                    "l%d.distance_km = l%d.lane_id".formatted(index * 7 % 16, (index + 1) * 7 % 16))
            .collect(Collectors.joining(" AND "));
    assertThat(planner.explainQuery("SELECT count(*) FROM " + tables + " WHERE " + chain))
        .doesNotContain("NestedLoopJoin");
  }
}
