package dev.convoy.server.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.SubqueryStrategy;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RemotePlanningTest {
  private static final ColumnDescriptor KEY =
      new ColumnDescriptor("key", SqlType.INTEGER, false, null);
  private static final TableDescriptor TABLE =
      new TableDescriptor(
          1,
          "public",
          "events",
          List.of(new ColumnDescriptor("id", SqlType.BIGINT, false, null), KEY),
          TableDistribution.SHARDED,
          0,
          List.of(),
          List.of());
  private static final IndexDescriptor INDEX =
      new IndexDescriptor(
          1,
          new TableDescriptor(
              2,
              IndexDescriptor.STORAGE_SCHEMA,
              "events_by_key",
              List.of(KEY),
              TableDistribution.SHARDED,
              0,
              List.of(),
              List.of(0)),
          List.of(1),
          1,
          null,
          List.of(),
          true);
  private static final PlanCache.Environment ENVIRONMENT =
      new PlanCache.Environment(
          1,
          new OptimizerSettings(
              SubqueryStrategy.AUTO, 64, 64, 64, OptimizerSettings.DEFAULT_TASK_BUDGET),
          1,
          0,
          "UTC");

  private final Transport clientTransport = startTransport(1);
  private final Transport plannerTransport = startTransport(2);
  private final RemotePlanning client =
      startService(clientTransport, new OneTable(TABLE, List.of()));
  private final AtomicInteger requestCount = new AtomicInteger();
  private final IdAllocator ids = new IdAllocator();
  private final PlanNode selfJoin = createSelfJoin();

  private record OneTable(TableDescriptor table, List<IndexDescriptor> indexes) implements Catalog {
    @Override
    public Optional<TableDescriptor> findTable(String schema, String name) {
      return Optional.of(table);
    }

    @Override
    public Optional<ViewDescriptor> findView(String schema, String name) {
      return Optional.empty();
    }

    @Override
    public List<TableDescriptor> getTables() {
      return List.of(table);
    }

    @Override
    public List<ViewDescriptor> getViews() {
      return List.of();
    }

    @Override
    public List<IndexDescriptor> getIndexes(long tableId) {
      return indexes;
    }

    @Override
    public TableStatistics getStatistics(long tableId) {
      return TableStatistics.UNKNOWN;
    }
  }

  @AfterEach
  void closeNodes() {
    client.close();
    clientTransport.close();
    plannerTransport.close();
  }

  @Test
  void returnsThePlanThatTheCallerWouldFind() {
    Catalog catalog = new OneTable(TABLE, List.of(INDEX));
    try (var _ = startService(plannerTransport, new OneTable(TABLE, List.of()))) {
      PlanCache.Entry remote = requestPlan(catalog).orElseThrow();
      assertThat(remote.executable().root().toString()).contains("events_by_key");
      assertThat(remote)
          .isEqualTo(
              PlanCache.Entry.search(
                  new Optimizer(
                      selfJoin, ids, catalog, ENVIRONMENT.settings(), EvaluationContext.DEFAULT),
                  ENVIRONMENT));
    }
  }

  @Test
  void ignoresAnIndexThatTheSnapshotOfTheQueryLacks() {
    try (var _ = startService(plannerTransport, new OneTable(TABLE, List.of(INDEX)))) {
      PlanCache.Entry remote = requestPlan(new OneTable(TABLE, List.of())).orElseThrow();
      assertThat(remote.executable().root().toString()).doesNotContain("events_by_key");
    }
  }

  @Test
  void refusesATableThatDiffersFromItsOwn() {
    try (var _ = startService(plannerTransport, new OneTable(TABLE.withTableId(3), List.of()))) {
      assertThat(requestPlan(new OneTable(TABLE, List.of()))).isEmpty();
    }
  }

  @Test
  void avoidsAPlannerThatHasFailed() {
    assertThat(requestPlan(new OneTable(TABLE, List.of()))).isEmpty();
    assertThat(requestPlan(new OneTable(TABLE, List.of()))).isEmpty();
    assertThat(requestCount).hasValue(1);
  }

  private Optional<PlanCache.Entry> requestPlan(Catalog catalog) {
    clientTransport.setPeer(2, plannerTransport.getListenAddress());
    return client.requestPlan(
        PlanRequest.tryCreate(selfJoin, ids, catalog, ENVIRONMENT, EvaluationContext.DEFAULT)
            .orElseThrow(),
        List.of(2),
        requestCount::incrementAndGet);
  }

  private PlanNode createSelfJoin() {
    Scan left = new Scan(TABLE, List.of(ids.createColumn("key", KEY.type())), List.of(1));
    Scan right = new Scan(TABLE, List.of(ids.createColumn("key", KEY.type())), List.of(1));
    return new Join(
        JoinKind.INNER,
        left,
        right,
        new Comparison(
            ComparisonOperator.EQUAL, left.columns().getFirst(), right.columns().getFirst()),
        null);
  }

  private static RemotePlanning startService(Transport transport, Catalog catalog) {
    return new RemotePlanning(
        transport,
        () -> new RemotePlanning.VersionedCatalog(catalog, 1),
        new PlanCache(1 << 20),
        Duration.ofSeconds(60));
  }

  private static Transport startTransport(int nodeId) {
    return Transport.start(
        new TransportConfiguration(
            nodeId, "test", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
  }
}
