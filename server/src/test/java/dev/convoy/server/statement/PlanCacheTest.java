package dev.convoy.server.statement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.SubqueryStrategy;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.binder.SearchPath;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
import dev.convoy.optimizer.explain.PlanExplainer;
import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.ColumnStatistics;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.TableStatistics;
import dev.convoy.plan.catalog.ViewDescriptor;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.template.PlanDigest;
import dev.convoy.types.SqlType;
import dev.convoy.types.time.EvaluationContext;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PlanCacheTest {
  private static final long FREQUENT_CUSTOMER = 7;
  private static final List<ColumnDescriptor> COLUMNS =
      Stream.of("id", "customer", "day", "cost")
          .map(name -> new ColumnDescriptor(name, SqlType.INTEGER, false, null))
          .toList();
  private static final TableDescriptor TABLE =
      new TableDescriptor(
          1, "public", "events", COLUMNS, TableDistribution.SHARDED, 0, List.of(), List.of());
  private static final String BY_CUSTOMER =
      "SELECT sum(cost) FROM events WHERE customer = %d AND day >= %d AND day <= %d";
  private static final String BY_DAYS =
      "SELECT customer, sum(cost) FROM events WHERE day >= %d AND day <= %d GROUP BY customer";
  private static final String BY_FACTORS =
      "SELECT customer, sum(cost * %d), sum(id * %d) FROM events GROUP BY customer";

  private final PlanCache cache = new PlanCache(16 << 20);
  private Catalog catalog = new EventCatalog(List.of(createIndex(List.of())));
  private long catalogVersion = 1;
  private int shardCount = 8;

  /** Ten million events of 100,000 customers, on the days 0 to 1,000. */
  private record EventCatalog(List<IndexDescriptor> indexes) implements Catalog {
    @Override
    public Optional<TableDescriptor> findTable(String schema, String name) {
      return Optional.of(TABLE).filter(_ -> schema.equals(TABLE.schema()));
    }

    @Override
    public Optional<ViewDescriptor> findView(String schema, String name) {
      return Optional.empty();
    }

    @Override
    public List<TableDescriptor> getTables() {
      return List.of(TABLE);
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
      return new TableStatistics(
          1e7,
          List.of(
              describeColumn(10_000_000),
              describeColumn(100_000, new ColumnStatistics.FrequentValue(FREQUENT_CUSTOMER, 0.2)),
              describeColumn(1000),
              describeColumn(500)));
    }

    private static ColumnStatistics describeColumn(
        long maximum, ColumnStatistics.FrequentValue... frequentValues) {
      return new ColumnStatistics(
          (double) maximum, 0, 4, List.of(0L, maximum), List.of(frequentValues), false);
    }
  }

  @Test
  void reusesPlanOnlyForEqualConstantsAndEnvironment() {
    String sql = "SELECT customer, count(*) FROM events WHERE cost IN (1, %d) GROUP BY customer";
    planQuery(sql, 2);
    planQuery(sql, 2);
    assertThat(cache.getSearchCount()).isEqualTo(1);
    planQuery(sql, 3);
    catalogVersion++;
    planQuery(sql, 2);
    shardCount++;
    planQuery(sql, 2);
    assertThat(cache.getSearchCount()).isEqualTo(4);
  }

  @Test
  @Timeout(60)
  void skipsExponentiallyLargeExpression() {
    Expression shared = Constant.TRUE;
    for (int depth = 0; depth < 60; depth++) {
      shared = new And(List.of(shared, shared));
    }
    PlanNode values =
        new Values(List.of(new Column(0, "value", SqlType.BOOLEAN)), List.of(List.of(shared)));
    assertThat(createKey(bindQuery("SELECT true").withPlan(values))).isNull();
    assertThat(createKey(bindQuery("SELECT true"))).isNotNull();
  }

  @Test
  void fillsEachOperandIntoTheGenericPlan() {
    for (int factor = 2; factor < 20; factor++) {
      assertThat(printPlan(planQuery(BY_FACTORS, factor, 100)))
          .contains("cost * " + factor, "id * 100");
    }
    assertThat(cache.getSearchCount()).isEqualTo(4);
  }

  @Test
  void distinguishesEqualFromUnequalOperands() {
    for (int first = 2; first < 6; first++) {
      for (int second = 2; second < 6; second++) {
        assertThat(printPlan(planQuery(BY_FACTORS, first, second)))
            .contains("cost * " + first, "id * " + second);
      }
    }
    long searchCount = cache.getSearchCount();
    assertThat(printPlan(planQuery(BY_FACTORS, 8, 8))).contains("cost * 8", "id * 8");
    assertThat(printPlan(planQuery(BY_FACTORS, 9, 8))).contains("cost * 9", "id * 8");
    assertThat(cache.getSearchCount()).isEqualTo(searchCount);
  }

  @Test
  void searchesOnlyOnceForAGenericPlanThatLacksADerivedFilter() {
    String sql =
        "SELECT count(*) FROM events a JOIN events b ON a.id = b.id AND b.day >= a.day WHERE a.day >= %d";
    for (int day = 900; day < 910; day++) {
      assertThat(printPlan(planQuery(sql, day)).split("day >= " + day, -1)).hasSize(3);
    }
    assertThat(cache.getSearchCount()).isEqualTo(10 + 1);
  }

  @Test
  void servesAllDaysWithOneDigest() {
    Set<PlanDigest> digests = new HashSet<>();
    for (int day = 100; day < 150; day++) {
      ExecutablePlan plan = planQuery(BY_DAYS, day, day + 6);
      assertThat(printPlan(plan)).contains("day >= " + day, "day <= " + (day + 6));
      digests.add(requireNonNull(plan.instance()).template().getDigest());
    }
    assertThat(digests).hasSize(1);
    assertThat(cache.getSearchCount()).isEqualTo(4);
  }

  @Test
  void searchesAgainForARangeOfAnotherSize() {
    for (int day = 100; day < 110; day++) {
      planQuery(BY_DAYS, day, day + 6);
    }
    double narrowCost = planQuery(BY_DAYS, 200, 206).found().cost();
    assertThat(planQuery(BY_DAYS, 10, 900).found().cost()).isGreaterThan(2 * narrowCost);
  }

  @Test
  void usesAPartialIndexExactlyForTheDaysThatItHolds() {
    for (int round = 0; round < 3; round++) {
      for (int day = 509; day >= 490; day--) {
        assertThat(
                printPlan(planQuery(BY_CUSTOMER, 1000 + 50 * round + day, day, day + 6))
                    .contains("recent_events"))
            .as("day %d", day)
            .isEqualTo(day >= 500);
      }
    }
    long searchCount = cache.getSearchCount();
    assertThat(printPlan(planQuery(BY_CUSTOMER, 5, 700, 706))).contains("recent_events");
    assertThat(cache.getSearchCount()).isEqualTo(searchCount);
  }

  @Test
  void plansAFrequentKeyByItself() {
    for (int customer = 1000; customer < 1010; customer++) {
      assertThat(planQuery(BY_CUSTOMER, customer, 500, 999).executable().listFetches()).hasSize(1);
    }
    assertThat(cache.getSearchCount()).isEqualTo(3);
    assertThat(planQuery(BY_CUSTOMER, FREQUENT_CUSTOMER, 500, 999).found().cost())
        .isGreaterThan(2 * planQuery(BY_CUSTOMER, 2000, 500, 999).found().cost());
  }

  @Test
  void passesAHiddenKeyOfANarrowerTypeToASubquery() {
    String sql =
        "SELECT (SELECT max(p.cost) FROM events p WHERE p.customer = e.customer AND p.day >= 600 AND p.cost < e.id) FROM events e WHERE id = %d::smallint";
    for (int id = 1000; id < 1005; id++) {
      assertThat(printPlan(planQuery(sql, id))).contains("cost < " + id);
    }
    assertThat(cache.getSearchCount()).isEqualTo(3);
  }

  @Test
  void followsTheSpreadKeysWithinOneCatalogVersion() {
    for (int customer = 1000; customer < 1005; customer++) {
      planQuery(BY_CUSTOMER, customer, 500, 999);
    }
    catalog = new EventCatalog(List.of(createIndex(List.of(1006L))));
    assertThat(
            planQuery(BY_CUSTOMER, 1006, 500, 999).executable().listFetches().getFirst().routing())
        .isEqualTo(new Routing.Fetch(List.of(new Constant(SqlType.INTEGER, 1006L))));
  }

  private static IndexDescriptor createIndex(List<Object> spreadKeys) {
    TableDescriptor storage =
        new TableDescriptor(
            2,
            IndexDescriptor.STORAGE_SCHEMA,
            "recent_events",
            COLUMNS.subList(1, 4),
            TableDistribution.SHARDED,
            0,
            List.of(),
            List.of(0));
    return new IndexDescriptor(
        1,
        storage,
        List.of(1, 2, 3),
        1,
        "day >= 500",
        spreadKeys,
        true,
        IndexDescriptor.PREDICATE_VERSION,
        null,
        null,
        null);
  }

  private static String printPlan(ExecutablePlan plan) {
    return String.join("\n", PlanExplainer.explainPlan(plan.found(), false, List.of(), false));
  }

  private BoundQuery bindQuery(String sql) {
    return SessionlessBinder.bindSelect(
        new Statement.Select(SqlParser.parseQuery(sql)),
        List.of(),
        SqlFunctionProvider.NONE,
        Map.of(),
        catalog,
        SearchPath.DEFAULT,
        EvaluationContext.DEFAULT,
        new HashSet<>());
  }

  private PlanEnvironment createEnvironment() {
    OptimizerSettings settings =
        new OptimizerSettings(SubqueryStrategy.AUTO, shardCount, shardCount, 1, 1, 10_000, 0, true);
    return new PlanEnvironment(catalogVersion, settings, 1, 0, FalseStatistics.NONE, "UTC", false);
  }

  private Object createKey(BoundQuery query) {
    return new BoundQueryLookup(query, catalog, EvaluationContext.DEFAULT)
        .tryCreateKey(createEnvironment());
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private ExecutablePlan planQuery(String format, Object... values) {
    return BoundQueryLookup.getPlan(
        cache,
        bindQuery(format.formatted(values)),
        catalog,
        createEnvironment(),
        EvaluationContext.DEFAULT,
        false);
  }
}
