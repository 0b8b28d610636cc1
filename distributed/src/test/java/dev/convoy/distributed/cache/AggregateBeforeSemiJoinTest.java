package dev.convoy.distributed.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.AggregateCall;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Placement;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.RuntimeFilter;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AggregateBeforeSemiJoinTest {
  private static final Column KEY = new Column(0, "key", SqlType.BIGINT);
  private static final Column OTHER = new Column(1, "other", SqlType.BIGINT);
  private static final Column BUILD_KEY = new Column(2, "build_key", SqlType.BIGINT);
  private static final TableDescriptor TABLE =
      new TableDescriptor(
          1,
          "public",
          "pairs",
          Stream.of(KEY, OTHER)
              .map(column -> new ColumnDescriptor(column.name(), column.type(), true, null))
              .toList(),
          TableDistribution.SHARDED,
          0,
          List.of(),
          List.of());
  private static final Scan SCAN = new Scan(TABLE, List.of(KEY, OTHER), List.of(0, 1));

  private static Aggregate createPlan(JoinKind kind, Expression residual, Column groupKey) {
    HashJoin join =
        new HashJoin(
            kind,
            SCAN,
            new Values(List.of(BUILD_KEY), List.of()),
            List.of(new JoinKey(KEY, BUILD_KEY, false)),
            residual,
            null,
            false,
            false,
            List.of(new RuntimeFilter(0, BUILD_KEY)),
            List.of(KEY, OTHER));
    return new Aggregate(
        join,
        List.of(groupKey),
        List.of(new AggregateCall(new Column(3, "count", SqlType.BIGINT), "count", List.of())),
        true);
  }

  @Test
  void aggregatesScanWhenJoinDropsWholeGroups() {
    Aggregate plan = createPlan(JoinKind.SEMI, Constant.TRUE, KEY);
    PlanNode rewritten = AggregateBeforeSemiJoin.rewritePlan(plan);
    assertThat(rewritten.getOutputColumns()).isEqualTo(plan.getOutputColumns());
    assertThat(rewritten.getInputs().getFirst()).isEqualTo(plan.withInputs(List.of(SCAN)));
  }

  @Test
  void keepsJoinBelowSumThatMayOverflow() {
    AggregateCall sum =
        new AggregateCall(new Column(3, "sum", SqlType.DOUBLE), "sum", List.of(OTHER));
    Aggregate plan =
        new Aggregate(
            createPlan(JoinKind.SEMI, Constant.TRUE, KEY).input(),
            List.of(KEY),
            List.of(sum),
            true);
    assertThat(AggregateBeforeSemiJoin.rewritePlan(plan)).isEqualTo(plan);
  }

  @Test
  void removesDuplicatesOfScanBeforeExchange() {
    Exchange exchange =
        new Exchange(
            0,
            createPlan(JoinKind.SEMI, Constant.TRUE, KEY).input(),
            new Placement.AllWorkers(),
            new Routing.Broadcast());
    PlanNode rewritten =
        AggregateBeforeSemiJoin.rewritePlan(
            new Aggregate(exchange, List.of(OTHER), List.of(), false));
    PlanNode join = rewritten.getInputs().getFirst().getInputs().getFirst();
    assertThat(join.getInputs().getFirst())
        .isEqualTo(new Aggregate(SCAN, List.of(KEY, OTHER), List.of(), true));

    Aggregate counting =
        (Aggregate) createPlan(JoinKind.SEMI, Constant.TRUE, KEY).withInputs(List.of(exchange));
    assertThat(AggregateBeforeSemiJoin.rewritePlan(counting)).isEqualTo(counting);
  }

  @Test
  void keepsJoinThatChangesGroups() {
    for (Aggregate plan :
        List.of(
            createPlan(JoinKind.SEMI, Constant.TRUE, OTHER),
            createPlan(JoinKind.SEMI, new IsNull(OTHER), KEY),
            createPlan(JoinKind.INNER, Constant.TRUE, KEY))) {
      assertThat(AggregateBeforeSemiJoin.rewritePlan(plan)).isEqualTo(plan);
    }
  }
}
