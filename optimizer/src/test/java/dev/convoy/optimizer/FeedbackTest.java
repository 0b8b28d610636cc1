package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.explain.PlanExplainer;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.ExchangeLimit;
import dev.convoy.plan.node.ExchangeObservation;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Feeds observations to the optimizer, and checks the plans that follow. */
class FeedbackTest {
  private static final long MIN_ROW_COUNT = 250_000;

  private final TestPlanner planner = TestPlanner.createForCluster();

  @Test
  void partitionsAnOuterSideThatOutgrowsItsKeyShipment() {
    Optimizer optimizer =
        createOptimizer(
            "SELECT count(*) FROM shipments s WHERE s.cost = 100 AND s.carrier_id = 7 AND s.weight_kg < 500 AND EXISTS (SELECT FROM invoices i WHERE i.invoice_id = s.shipment_id)");
    OptimizedPlan first = optimizer.findPlan();
    assertThat(describePlan(first))
        .contains("Exchange broadcast")
        .doesNotContain("from all workers to all workers");

    correctLastExchange(
        optimizer,
        first,
        (exchange, limit) ->
            new ExchangeObservation(
                exchange.exchangeId(), 20 * limit.rowCount(), false, List.of()));

    assertThat(describePlan(optimizer.findPlan()))
        .contains("Exchange hash [invoice_id]")
        .doesNotContain("Exchange broadcast");
  }

  @Test
  void findsRepeatedKeysOnceAGroupKeyProvesUnique() {
    Optimizer optimizer =
        createOptimizer(
            "SELECT count(*) FROM shipments s WHERE EXISTS (SELECT FROM shipments p WHERE p.status = s.status AND p.shipment_id <> s.shipment_id)");
    OptimizedPlan first = optimizer.findPlan();
    assertThat(describePlan(first)).doesNotContain("key_hash");

    correctLastExchange(
        optimizer,
        first,
        (exchange, limit) ->
            new ExchangeObservation(exchange.exchangeId(), limit.rowCount(), true, List.of()));

    assertThat(describePlan(optimizer.findPlan())).contains("key_hash");
  }

  @ParameterizedTest
  @CsvSource({
    "JOIN, 42, spreading [42]",
    "LEFT JOIN, 42, spreading [42]",
    "LEFT JOIN, , spreading [NULL]",
    "RIGHT JOIN, 42, Filter invoice_id IN (42)",
    "FULL JOIN, 42, Filter invoice_id IN (42)"
  })
  void spreadsAKeyThatTurnsOutToBeFrequent(String kind, Long value, String expectedText) {
    Optimizer optimizer =
        createOptimizer(
            "SELECT max(coalesce(s.cost, 0) - coalesce(i.amount, 0)) FROM invoices i "
                + kind
                + " shipments s ON i.invoice_id = s.shipment_id");
    OptimizedPlan first = optimizer.findPlan();
    assertThat(describePlan(first)).doesNotContain(expectedText);

    correctLastExchange(
        optimizer,
        first,
        (exchange, limit) ->
            new ExchangeObservation(
                exchange.exchangeId(),
                2 * limit.keyRowCount(),
                false,
                List.of(
                    new ExchangeObservation.FrequentKey(
                        List.of(new Constant(SqlType.BIGINT, value)), limit.keyRowCount()))));

    assertThat(describePlan(optimizer.findPlan())).contains(expectedText);
  }

  @Test
  void tracesAKeyThatIsRenamedAndRenamedBack() {
    Column key = new Column(1, "key", SqlType.BIGINT);
    Column copy = new Column(2, "copy", SqlType.BIGINT);
    PlanNode renamed =
        new Project(new Values(List.of(key), List.of()), List.of(new Assignment(copy, key)));
    PlanNode groups =
        new Aggregate(
            new Project(renamed, List.of(new Assignment(key, copy))),
            List.of(key),
            List.of(),
            true);
    Optimizer optimizer = createOptimizer("SELECT count(*) FROM shipments");
    OptimizedPlan template = optimizer.findPlan();
    Exchange exchange =
        (Exchange)
            TestPlanner.listNodes(template).stream()
                .filter(Exchange.class::isInstance)
                .findFirst()
                .orElseThrow();
    OptimizedPlan plan =
        new OptimizedPlan(
            new PhysicalPlan(exchange.withInputs(List.of(groups)), null),
            Collections.nCopies(5, template.estimates().getFirst()),
            0,
            List.of(),
            template.counters());

    assertThatNoException()
        .isThrownBy(
            () ->
                optimizer.correctEstimates(
                    plan,
                    new ExchangeObservation(exchange.exchangeId(), 2, true, List.of()),
                    new ExchangeLimit(exchange.exchangeId(), 1, 1)));
  }

  private Optimizer createOptimizer(String sql) {
    BoundQuery query = (BoundQuery) planner.catalog().bindStatement(sql);
    return new Optimizer(
        query.plan(),
        query.ids(),
        planner.catalog(),
        planner.settings(),
        EvaluationContext.DEFAULT);
  }

  private static void correctLastExchange(
      Optimizer optimizer,
      OptimizedPlan plan,
      BiFunction<Exchange, ExchangeLimit, ExchangeObservation> observer) {
    Exchange exchange =
        (Exchange)
            TestPlanner.listNodes(plan).stream()
                .filter(Exchange.class::isInstance)
                .toList()
                .getLast();
    ExchangeLimit limit = optimizer.addLimits(plan, MIN_ROW_COUNT).limits().getLast();
    optimizer.correctEstimates(plan, observer.apply(exchange, limit), limit);
  }

  private static String describePlan(OptimizedPlan plan) {
    PhysicalPlanVerifier.verifyPlan(plan.plan());
    return String.join("\n", PlanExplainer.explainPlan(plan, false, List.of()));
  }
}
