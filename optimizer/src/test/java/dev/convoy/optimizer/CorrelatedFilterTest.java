package dev.convoy.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.node.RangeGroupJoin;
import dev.convoy.plan.node.RangeSelfJoin;
import org.junit.jupiter.api.Test;

final class CorrelatedFilterTest {
  @Test
  void usesARangeJoinBesideDateArithmetic() {
    String sql =
        "SELECT (SELECT max(p.shipped_at::date + 30) FILTER (WHERE p.shipment_id < s.shipment_id) FROM shipments p WHERE p.lane_id = s.lane_id) FROM shipments s";
    assertThat(TestPlanner.listNodes(TestPlanner.createForCluster().planQuery(sql)))
        .anyMatch(node -> node instanceof RangeGroupJoin || node instanceof RangeSelfJoin);
  }
}
