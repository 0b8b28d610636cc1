package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.NodeExpressions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An OR of equalities becomes one hash join per equality, also if an operand can fail. */
class DisjunctiveKeysTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "p.shipment_id = s.shipment_id OR p.shipment_id = s.shipment_id + 1",
        "p.shipment_id IN (s.shipment_id - 1, s.shipment_id + 1, s.shipment_id + 2)",
        "p.shipment_id = s.shipment_id OR p.shipment_id + 1 = s.shipment_id",
        "p.shipment_id IN (s.shipment_id, s.status::integer)",
        "p.shipment_id IN (s.shipment_id, s.shipment_id + 1, s.status::integer)"
      })
  void splitsJoinsAndSubqueries(String condition) {
    for (String template :
        new String[] {
          "SELECT count(*) FROM shipments s JOIN shipments p ON %s",
          "SELECT count(p.cost) FROM shipments s LEFT JOIN shipments p ON %s",
          "SELECT sum((SELECT max(p.cost) FROM shipments p WHERE %s)) FROM shipments s",
          "SELECT sum((SELECT count(*) FROM shipments p WHERE %s)) FROM shipments s"
        }) {
      assertThat(comparesPairs(template.formatted(condition))).as(template, condition).isFalse();
    }
  }

  @Test
  void splitsAnOverflowingOperandBesideAnotherKey() {
    assertThat(comparesPairs(createKeyedJoin("s.shipment_id + 1"))).isFalse();
  }

  static String createKeyedJoin(String operand) {
    return "SELECT count(*) FROM shipments s JOIN shipments p ON p.carrier_id = s.carrier_id AND p.shipment_id IN (s.shipment_id, %s)"
        .formatted(operand);
  }

  /**
   * Returns whether the plan of {@code sql} has a join condition without keys, or a conjunct that
   * is an OR.
   */
  static boolean comparesPairs(String sql) {
    return TestPlanner.listNodes(TestPlanner.createForCluster().planQuery(sql)).stream()
        .anyMatch(
            node ->
                (node instanceof HashJoin join
                        && join.keys().isEmpty()
                        && !join.residual().equals(Constant.TRUE))
                    || NodeExpressions.getExpressions(node).stream()
                        .flatMap(expression -> Expressions.getConjuncts(expression).stream())
                        .anyMatch(Or.class::isInstance));
  }
}
