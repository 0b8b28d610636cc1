package dev.convoy.optimizer;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.optimizer.explain.PlanExplainer;
import dev.convoy.optimizer.memo.SearchDecisions;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Plans SQL against a {@link StatisticsCatalog}, and verifies each plan. */
record TestPlanner(StatisticsCatalog catalog, OptimizerSettings settings) {
  /** Plans for five million shipments a day on 64 nodes with one worker each. */
  static TestPlanner createForCluster() {
    return new TestPlanner(
        new StatisticsCatalog(5_000_000),
        new OptimizerSettings(
            SubqueryStrategy.AUTO, 64, 64, 64, OptimizerSettings.DEFAULT_TASK_BUDGET));
  }

  /** As {@link #createForCluster}, with an index of the shipments by lane. */
  static TestPlanner createWithLaneIndex() {
    TestPlanner planner = createForCluster();
    planner.catalog.addIndex(
        "shipments_by_lane",
        "shipments",
        "lane_id, shipped_at, shipment_id, carrier_id, ship_date, promised_at, delivered_at, service_level, cost",
        null,
        true);
    return planner;
  }

  TestPlanner withSearch(SubqueryStrategy strategy, int taskBudget, long costNoiseSeed) {
    return new TestPlanner(
        catalog,
        new OptimizerSettings(
            strategy,
            settings.shardCount(),
            settings.workerCount(),
            settings.nodeCount(),
            settings.replicaCount(),
            taskBudget,
            costNoiseSeed,
            settings.usesIndexes()));
  }

  BoundQuery bindQuery(String sql) {
    return (BoundQuery) catalog.bindStatement(sql);
  }

  OptimizedPlan optimizeQuery(String sql) {
    BoundQuery query = bindQuery(sql);
    return Optimizer.optimize(
        query.plan(), query.ids(), catalog, settings, EvaluationContext.DEFAULT);
  }

  /** As {@link #planQuery}, and replays or adds to {@code decisions}. */
  OptimizedPlan planWithDecisions(String sql, Map<Long, SearchDecisions> decisions) {
    BoundQuery query = (BoundQuery) catalog.bindStatement(sql);
    Optimizer optimizer =
        new Optimizer(query.plan(), query.ids(), catalog, settings, EvaluationContext.DEFAULT);
    optimizer.shareDecisions(decisions);
    OptimizedPlan plan = optimizer.findPlan();
    PhysicalPlanVerifier.verifyPlan(plan.plan());
    return plan;
  }

  OptimizedPlan planQuery(String sql) {
    OptimizedPlan plan = optimizeQuery(sql);
    PhysicalPlanVerifier.verifyPlan(plan.plan());
    return plan;
  }

  String explainQuery(String sql) {
    return String.join("\n", PlanExplainer.explainPlan(planQuery(sql), true, List.of()));
  }

  /**
   * Returns the streams of {@code plan}: one from each sender to each receiving node, or between
   * each worker and the relay.
   */
  int countStreams(OptimizedPlan plan) {
    return countStreams(
        plan.plan().root(),
        new Placement.Coordinator(),
        new CostModel(settings.workerCount(), settings.nodeCount(), 0));
  }

  private static int countStreams(PlanNode node, Placement placement, CostModel model) {
    return node instanceof Exchange exchange
        ? model.getWidth(exchange.source())
                * (exchange.routing() instanceof Routing.Relayed
                    ? 1
                    : model.getNodeCount(placement))
            + countStreams(exchange.input(), exchange.source(), model)
        : node.getInputs().stream().mapToInt(input -> countStreams(input, placement, model)).sum();
  }

  /** Returns the nodes of {@code plan} in pre-order. */
  static List<PlanNode> listNodes(OptimizedPlan plan) {
    List<PlanNode> nodes = new ArrayList<>();
    collectNodes(plan.plan().root(), nodes);
    return nodes;
  }

  /** Returns the estimated row count of the largest exchange. */
  static double getMaxExchangedRowCount(OptimizedPlan plan) {
    List<PlanNode> nodes = listNodes(plan);
    return IntStream.range(0, nodes.size())
        .filter(index -> nodes.get(index) instanceof Exchange)
        .mapToDouble(index -> plan.estimates().get(index).rowCount())
        .max()
        .orElse(0);
  }

  /**
   * Returns a query with {@code depth} nested EXISTS, each of which reads its parent and the
   * outermost table.
   */
  static String createNestedQuery(int depth) {
    StringBuilder sql =
        new StringBuilder(
            "SELECT count(*) FROM shipments s0 WHERE s0.ship_date = DATE '2026-12-28'");
    for (int level = 1; level <= depth; level++) {
      sql.append(
          " AND EXISTS (SELECT 1 FROM shipments s%1$d WHERE s%1$d.customer_id = s%2$d.customer_id AND s%1$d.lane_id = s0.lane_id"
              .formatted(level, level - 1));
    }
    return sql + ")".repeat(depth);
  }

  private static void collectNodes(PlanNode node, List<PlanNode> nodes) {
    nodes.add(node);
    node.getInputs().forEach(input -> collectNodes(input, nodes));
  }
}
