package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.PolicyProvider;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.types.Cancellation;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.time.EvaluationContext;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Planning does not grow exponentially with repeated expressions, and can be cancelled. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PlanningLimitsTest {
  private static final int STEP_COUNT = 40;

  private final TestPlanner planner = TestPlanner.createForCluster();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM chained WHERE x > 5",
        "SELECT x, count(*) FROM chained GROUP BY x ORDER BY x LIMIT 5",
        "SELECT sum(x) FROM chained JOIN lanes USING (lane_id) WHERE x > distance_km GROUP BY region",
        "SELECT count(*) FROM lanes LEFT JOIN chained USING (lane_id) WHERE x > 5 OR x IS NULL",
        "SELECT count(*) FROM chained c WHERE x > 5 OR EXISTS (SELECT FROM lanes WHERE lane_id = c.lane_id)",
        "SELECT count(*) FROM chained c WHERE x NOT IN (SELECT x FROM chained WHERE lane_id = c.lane_id)",
        "SELECT (SELECT avg(cost) FROM shipments WHERE lane_id = c.lane_id AND cost < c.x) FROM chained c",
        "SELECT 1 FROM shipments s WHERE cost > (SELECT avg(x) FROM chained WHERE lane_id = s.lane_id AND x < s.cost)"
      })
  void plansChainedExpressions(String query) {
    StringBuilder sql = new StringBuilder("WITH c0 AS (SELECT lane_id, cost x FROM shipments)");
    for (int step = 1; step <= STEP_COUNT; step++) {
      sql.append(
          ", c%d AS (SELECT lane_id, CASE WHEN x > 100 THEN x * 0.9 ELSE x END x FROM c%d)"
              .formatted(step, step - 1));
    }
    assertThat(
            planner.explainQuery(sql + ", chained AS (SELECT * FROM c" + STEP_COUNT + ") " + query))
        .hasSizeLessThan(STEP_COUNT * 2000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CASE WHEN (%s) BETWEEN 1 AND 5 THEN lane_id ELSE 2 END",
        "CASE (%s) WHEN 1 THEN lane_id WHEN 2 THEN 3 ELSE 4 END",
        "nullif(%s, customer_id)",
        "greatest(%s, customer_id)",
        "CASE WHEN (%s) IN (lane_id, customer_id) THEN 1 ELSE 2 END"
      })
  void plansNestedExpressions(String pattern) {
    String expression = "lane_id";
    for (int step = 0; step < STEP_COUNT; step++) {
      expression = pattern.replace("%s", expression);
    }
    assertThat(planner.explainQuery("SELECT count(*) FROM shipments WHERE " + expression + " > 1"))
        .hasSizeLessThan(STEP_COUNT * 2000);
  }

  @Test
  void checksCancellationForEachBranchThatGetsDomain() {
    int rowCount = 50;
    String rows =
        IntStream.range(0, rowCount)
            .mapToObj(index -> "(%1$d, distance_km + %1$d)".formatted(index))
            .collect(Collectors.joining(", "));
    AtomicInteger checkCount = new AtomicInteger();
    Runnable check =
        () -> {
          // The frames are this lambda, Cancellation and its caller.
          if (StackWalker.getInstance()
              .walk(
                  frames ->
                      frames
                          .limit(3)
                          .anyMatch(frame -> frame.getClassName().endsWith(".DomainPushdown")))) {
            checkCount.incrementAndGet();
          }
        };
    var _ =
        Cancellation.callWithCheck(
            check,
            () ->
                planner.planQuery(
                    "SELECT k, avg(v) FROM lanes, LATERAL (VALUES "
                        + rows
                        + ") u (k, v) GROUP BY k"));
    assertThat(checkCount).hasValueGreaterThanOrEqualTo(rowCount);
  }

  @Test
  void cancelsParsingBindingAndOptimization() {
    String sql = TestPlanner.createNestedQuery(3);
    Statement.Bindable statement =
        (Statement.Bindable) SqlParser.parseStatements(sql).getFirst().statement();
    Binder binder =
        new Binder(planner.catalog(), EvaluationContext.DEFAULT, SqlFunctionProvider.NONE);
    BoundQuery query =
        (BoundQuery) binder.bind(statement, List.of(), ReadListener.NONE, PolicyProvider.NONE);
    Supplier<Optimizer> rewrite =
        () ->
            new Optimizer(
                query.plan(),
                query.ids(),
                planner.catalog(),
                planner.settings(),
                EvaluationContext.DEFAULT);
    SqlException reason = new SqlException(SqlState.QUERY_CANCELED, "cancelled");
    Runnable check =
        () -> {
          throw reason;
        };
    for (Supplier<?> phase :
        List.<Supplier<?>>of(
            () -> SqlParser.parseStatements(sql),
            () -> binder.bind(statement, List.of(), ReadListener.NONE, PolicyProvider.NONE),
            rewrite,
            rewrite.get()::findPlan)) {
      assertThatThrownBy(() -> Cancellation.callWithCheck(check, phase)).isSameAs(reason);
    }
  }
}
