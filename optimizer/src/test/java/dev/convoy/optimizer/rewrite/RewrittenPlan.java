package dev.convoy.optimizer.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.optimizer.StatisticsCatalog;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.plan.evaluation.ExpressionFormatter;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Choice;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.PlanPrinter;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The rewritten plan of a query on the freight schema. Creating it checks the rewriter's
 * postconditions.
 */
record RewrittenPlan(PlanNode root) {
  private static final StatisticsCatalog CATALOG = new StatisticsCatalog(1000);

  static RewrittenPlan rewriteQuery(String sql) {
    BoundQuery query = (BoundQuery) CATALOG.bindStatement(sql);
    RewrittenPlan plan =
        new RewrittenPlan(
            LogicalRewriter.rewrite(query.plan(), query.ids(), EvaluationContext.DEFAULT));
    assertThat(plan.root().getOutputColumns()).isEqualTo(query.plan().getOutputColumns());
    assertThat(new PlanProperties().getFreeColumns(plan.root())).isEmpty();
    assertThat(plan.listNodes(Apply.class)).isEmpty();
    return plan;
  }

  /**
   * Returns the plan in which every Choice takes {@code strategy}, or its last form if it lacks
   * that.
   */
  RewrittenPlan selectForms(String strategy) {
    return new RewrittenPlan(selectForms(root, strategy));
  }

  /** Returns the distinct nodes of {@code type}, in pre-order. */
  <T extends PlanNode> List<T> listNodes(Class<T> type) {
    List<PlanNode> nodes = new ArrayList<>();
    collectNodes(root, Collections.newSetFromMap(new IdentityHashMap<>()), nodes);
    return nodes.stream().filter(type::isInstance).map(type::cast).toList();
  }

  List<JoinKind> listJoinKinds() {
    return listNodes(Join.class).stream().map(Join::kind).toList();
  }

  /** Returns the predicate directly above each filtered scan, in pre-order. */
  List<String> listScanFilters() {
    return listNodes(Filter.class).stream()
        .filter(filter -> filter.input() instanceof Scan)
        .map(filter -> ExpressionFormatter.format(filter.predicate()))
        .toList();
  }

  String print() {
    return PlanPrinter.print(root);
  }

  private static PlanNode selectForms(PlanNode node, String strategy) {
    if (node instanceof Choice choice) {
      int index = choice.strategies().lastIndexOf(strategy);
      return selectForms(
          index < 0 ? choice.forms().getLast() : choice.forms().get(index), strategy);
    }
    return Plans.mapInputs(node, input -> selectForms(input, strategy));
  }

  private static void collectNodes(PlanNode node, Set<PlanNode> visited, List<PlanNode> nodes) {
    if (visited.add(node)) {
      nodes.add(node);
      node.getInputs().forEach(input -> collectNodes(input, visited, nodes));
    }
  }
}
