package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No rule inlines a chain of expressions that each read the previous one several times. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChainedExpressionTest {
  private static final int STEP_COUNT = 40;
  private static final List<String> STEPS =
      List.of(
          "CASE WHEN x > 90 THEN x - 2 ELSE x + 5 END",
          "CASE WHEN x > lane_id THEN x ELSE greatest(x, lane_id) END",
          "x / (x + 1)");

  private final TestPlanner planner = TestPlanner.createForCluster();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), max(x) FROM chained WHERE x > 20",
        "SELECT region, sum(x) FROM chained JOIN lanes USING (lane_id) GROUP BY region",
        "SELECT x, count(*) FROM chained JOIN lanes ON x = distance_km GROUP BY x",
        "SELECT x FROM chained JOIN lanes USING (lane_id) ORDER BY x LIMIT 5",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY x), count(DISTINCT x) FROM chained GROUP BY lane_id",
        "SELECT sum(x) OVER (PARTITION BY lane_id ORDER BY x) FROM chained",
        "SELECT CASE WHEN lane_id > 5 THEN x END FROM chained",
        "SELECT (SELECT count(*) FROM chained WHERE x = distance_km) FROM lanes",
        "SELECT (SELECT x FROM chained WHERE x < distance_km ORDER BY x DESC LIMIT 1) FROM lanes",
        "SELECT (SELECT x FROM chained ORDER BY abs(x - distance_km) LIMIT 1) FROM lanes",
        "SELECT distance_km IN (SELECT x FROM chained) FROM lanes",
        "SELECT distance_km > ALL (SELECT x FROM chained c WHERE c.lane_id = l.lane_id) FROM lanes l",
        "SELECT DISTINCT ON (l.lane_id) x FROM lanes l JOIN chained ON x < distance_km ORDER BY l.lane_id, x",
        "SELECT l.lane_id, sum(x) FROM lanes l JOIN chained c ON c.lane_id = l.lane_id AND x < distance_km GROUP BY 1",
        "SELECT count(*) FROM lanes l FULL JOIN chained c ON x BETWEEN distance_km AND distance_km + 5 AND c.lane_id = l.lane_id"
      })
  void plansReadersOfChain(String query) {
    for (String step : STEPS) {
      assertThat(planner.explainQuery(createChain("cost", step) + query)).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM lanes l WHERE distance_km IN (%s SELECT x FROM chained)",
        "SELECT distance_km > ANY (%s SELECT x FROM chained) FROM lanes l",
        "SELECT (%s SELECT sum(x) FROM chained) FROM lanes l",
        "SELECT (%s SELECT x FROM chained ORDER BY x LIMIT 1) FROM lanes l"
      })
  void plansCorrelatedChain(String query) {
    for (String step : STEPS) {
      String chain = createChain("cost + l.lane_id", step.replace("lane_id", "l.lane_id"));
      assertThat(planner.explainQuery(query.formatted(chain))).isNotEmpty();
      assertThat(planner.explainQuery(query.formatted(createChain("cost + l.lane_id", step))))
          .isNotEmpty();
    }
  }

  private static String createChain(String first, String step) {
    StringBuilder sql =
        new StringBuilder("WITH c0 AS (SELECT lane_id, " + first + " x FROM shipments)");
    for (int index = 1; index <= STEP_COUNT; index++) {
      sql.append(", c%d AS (SELECT lane_id, %s x FROM c%d)".formatted(index, step, index - 1));
    }
    return sql + ", chained AS (SELECT * FROM c" + STEP_COUNT + ") ";
  }
}
