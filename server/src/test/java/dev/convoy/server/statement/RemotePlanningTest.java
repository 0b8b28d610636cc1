package dev.convoy.server.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.server.settings.Setting;
import dev.convoy.server.settings.Settings;
import dev.convoy.transport.Transport;
import dev.convoy.transport.TransportConfiguration;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  private static final Catalog WITH_INDEX = new OneTable(TABLE, List.of(INDEX));
  private static final String SELF_JOIN =
      "SELECT a.key FROM events a JOIN events b ON a.key = b.key";

  private static final BoundQuery SELF_JOIN_QUERY = bindQuery(SELF_JOIN, 0, WITH_INDEX);
  private static final int SHARD_COUNT = 64;

  private final Transport clientTransport = startTransport(1);
  private final Transport plannerTransport = startTransport(2);
  private final RemotePlanning client =
      new RemotePlanning(clientTransport, () -> List.of(2), Duration.ofSeconds(60));

  private record OneTable(TableDescriptor table, List<IndexDescriptor> indexes) implements Catalog {
    @Override
    public Optional<TableDescriptor> findTable(String schema, String name) {
      return Optional.of(table).filter(_ -> schema.equals(table.schema()));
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

  @BeforeEach
  void connectNodes() {
    clientTransport.setPeer(2, plannerTransport.getListenAddress());
    client.setBasis(new PlanningBasis(1, SHARD_COUNT, 1, 64, 1, true));
  }

  @AfterEach
  void closeNodes() {
    clientTransport.close();
    plannerTransport.close();
  }

  @Test
  void returnsThePlanAndItsReads() {
    try (var _ = startService()) {
      RemotePlan remote =
          requestPlan(SELF_JOIN, 0)
              .awaitPlan(SELF_JOIN_QUERY, WITH_INDEX, SHARD_COUNT)
              .orElseThrow();
      assertThat(remote.executable().root().toString()).contains("events_by_key");

      assertThat(remote.reads()).containsExactly(new RelationRead("public", "events", null));
    }
  }

  @Test
  void discardsAPlanForAnotherSchema() {
    try (var _ = startService()) {
      RemotePlanning.PendingPlan pending = requestPlan(SELF_JOIN, 0);
      assertThat(awaitPlan(pending, new OneTable(TABLE, List.of()))).isEmpty();
      assertThat(awaitPlan(pending, new OneTable(TABLE.withTableId(3), List.of(INDEX)))).isEmpty();
      assertThat(awaitPlan(pending, new OneTable(TABLE, List.of(INDEX)))).isPresent();
    }
  }

  @Test
  void discardsAPlanForAnotherShardCountOrBinding() {
    try (var _ = startService()) {
      RemotePlanning.PendingPlan pending = requestPlan(SELF_JOIN, 0);
      BoundQuery query = bindQuery(SELF_JOIN, 0, WITH_INDEX);
      BoundQuery otherQuery = bindQuery(SELF_JOIN + " AND a.id > 1", 0, WITH_INDEX);
      assertThat(pending.awaitPlan(query, WITH_INDEX, SHARD_COUNT)).isPresent();
      assertThat(pending.awaitPlan(query, WITH_INDEX, 2 * SHARD_COUNT)).isEmpty();
      assertThat(pending.awaitPlan(otherQuery, WITH_INDEX, SHARD_COUNT)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "now()",
        "statement_timestamp()",
        "current_date",
        "DATE 'today'",
        "'{now}'::timestamp[]",
        "age(TIMESTAMP '1970-01-01')",
        "now() > '1970-01-02'"
      })
  void doesNotReuseAPlanThatDependsOnTheClock(String value) {
    try (var _ = startService()) {
      String sql = SELF_JOIN.replace("SELECT", "SELECT " + value + ",");
      assertThat(
              requestPlan(sql, 0)
                  .awaitPlan(bindQuery(sql, 0, WITH_INDEX), WITH_INDEX, SHARD_COUNT)
                  .orElseThrow())
          .isNotEqualTo(
              requestPlan(sql, 2)
                  .awaitPlan(bindQuery(sql, 2, WITH_INDEX), WITH_INDEX, SHARD_COUNT)
                  .orElseThrow());
    }
  }

  @Test
  void resolvesNamesInTheSearchPathOfTheRequest() {
    try (var _ = startService()) {
      assertThat(requestPlan(SELF_JOIN, 0).awaitPlan(SELF_JOIN_QUERY, WITH_INDEX, SHARD_COUNT))
          .isPresent();
      Settings settings = Settings.DEFAULTS.withValue(Setting.SEARCH_PATH, "staging");
      assertThat(
              client
                  .requestPlan(SELF_JOIN, List.of(), settings, EvaluationContext.DEFAULT, false)
                  .orElseThrow()
                  .awaitPlan(SELF_JOIN_QUERY, WITH_INDEX, SHARD_COUNT))
          .isEmpty();
    }
  }

  @Test
  void refusesAFunctionOfTheSession() {
    try (var _ = startService()) {
      assertThat(
              requestPlan(SELF_JOIN + " AND current_user = 'a'", 0)
                  .awaitPlan(SELF_JOIN_QUERY, WITH_INDEX, SHARD_COUNT))
          .isEmpty();
    }
  }

  @Test
  void plansOnlyReplayedQueriesDuringTheWarmUp() {
    try (PlanningService service = startService()) {
      service.setWarmingUp(true);
      assertThat(
              client
                  .requestPlan(
                      SELF_JOIN, List.of(), Settings.DEFAULTS, EvaluationContext.DEFAULT, true)
                  .orElseThrow()
                  .awaitPlan(SELF_JOIN_QUERY, WITH_INDEX, SHARD_COUNT))
          .isPresent();
      assertThat(requestPlan(SELF_JOIN, 0).awaitPlan(SELF_JOIN_QUERY, WITH_INDEX, SHARD_COUNT))
          .isEmpty();
    }
  }

  @Test
  void avoidsAPlannerThatHasFailed() {
    assertThat(requestPlan(SELF_JOIN, 0).awaitPlan(SELF_JOIN_QUERY, WITH_INDEX, SHARD_COUNT))
        .isEmpty();
    assertThat(
            client.requestPlan(
                SELF_JOIN, List.of(), Settings.DEFAULTS, EvaluationContext.DEFAULT, false))
        .isEmpty();
  }

  private RemotePlanning.PendingPlan requestPlan(String sql, int epochDay) {
    return client
        .requestPlan(sql, List.of(), Settings.DEFAULTS, createEvaluation(epochDay), false)
        .orElseThrow();
  }

  private static Optional<RemotePlan> awaitPlan(
      RemotePlanning.PendingPlan pending, Catalog catalog) {
    return pending.awaitPlan(bindQuery(SELF_JOIN, 0, catalog), catalog, SHARD_COUNT);
  }

  private static BoundQuery bindQuery(String sql, int epochDay, Catalog catalog) {
    return SessionlessBinder.bindSelect(
        new Statement.Select(SqlParser.parseQuery(sql)),
        List.of(),
        SqlFunctionProvider.NONE,
        Map.of(),
        catalog,
        SearchPath.DEFAULT,
        createEvaluation(epochDay),
        new HashSet<>());
  }

  private static EvaluationContext createEvaluation(int epochDay) {
    long time = TimeUnit.DAYS.toMicros(epochDay);
    return new EvaluationContext("UTC", time, time);
  }

  private PlanningService startService() {
    return new PlanningService(
        plannerTransport,
        () -> new PlanningService.VersionedCatalog(WITH_INDEX, 1),
        new PlanCache(1 << 20),
        Duration.ofSeconds(60));
  }

  private static Transport startTransport(int nodeId) {
    return Transport.start(
        new TransportConfiguration(
            nodeId, "test", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null));
  }
}
