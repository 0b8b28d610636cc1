package dev.convoy.optimizer;

import dev.convoy.optimizer.binder.Binder;
import dev.convoy.optimizer.binder.BoundStatement;
import dev.convoy.optimizer.binder.PolicyProvider;
import dev.convoy.optimizer.binder.ReadListener;
import dev.convoy.optimizer.binder.SqlFunctionProvider;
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
import dev.convoy.types.Interval;
import dev.convoy.types.time.EvaluationContext;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tables without rows, with the statistics that 45 days of freight data have. */
public final class StatisticsCatalog implements Catalog {
  private static final int DEFAULT_DAY_COUNT = 45;
  private static final long END_DAY = LocalDate.of(2027, 1, 1).toEpochDay();

  private final Map<String, TableDescriptor> tables = new LinkedHashMap<>();
  private final Map<Long, TableStatistics> statistics = new HashMap<>();
  private final List<IndexDescriptor> indexes = new ArrayList<>();

  public StatisticsCatalog(long shipmentsPerDay) {
    this(shipmentsPerDay, DEFAULT_DAY_COUNT);
  }

  StatisticsCatalog(long shipmentsPerDay, int dayCount) {
    long laneCount = shipmentsPerDay / 100;
    long customerCount = shipmentsPerDay / 5;
    long rowCount = shipmentsPerDay * dayCount;
    ColumnStatistics day = createRange(dayCount, END_DAY - dayCount, END_DAY - 1, true);
    ColumnStatistics time =
        createRange(
            rowCount,
            (END_DAY - dayCount) * Interval.MICROSECONDS_PER_DAY,
            END_DAY * Interval.MICROSECONDS_PER_DAY,
            true);
    ColumnStatistics shipment = createRange(rowCount, 1, rowCount, true);
    ColumnStatistics customer = createZipf(customerCount, 0.06);
    ColumnStatistics amount = createRange(100_000, 40, 1500, false);
    addTable(
        "carriers (carrier_id integer PRIMARY KEY, name text NOT NULL, country text NOT NULL, mode text NOT NULL) WITH (distribution = 'replicated')",
        2000,
        createUniform(2000),
        createUniform(2000),
        createUniform(8),
        createUniform(4));
    addTable(
        "lanes (lane_id integer PRIMARY KEY, origin text NOT NULL, destination text NOT NULL, region text NOT NULL, distance_km integer NOT NULL)",
        laneCount,
        createUniform(laneCount),
        createUniform(900),
        createUniform(900),
        createUniform(8),
        createUniform(2950));
    addTable(
        "customers (customer_id integer PRIMARY KEY, name text NOT NULL, segment text NOT NULL, credit_limit numeric(12, 2))",
        customerCount,
        createUniform(customerCount),
        createUniform(customerCount),
        createUniform(5),
        createUniform(95));
    addTable(
        """
        shipments (shipment_id bigint PRIMARY KEY, lane_id integer NOT NULL, carrier_id integer, customer_id integer NOT NULL,
          ship_date date NOT NULL, shipped_at timestamp NOT NULL, promised_at timestamp NOT NULL, delivered_at timestamp,
          status text NOT NULL, service_level text NOT NULL, weight_kg numeric(9, 1) NOT NULL, cost numeric(12, 2),
          tracking_code text NOT NULL)""",
        rowCount,
        shipment,
        createZipf(laneCount * 95 / 100, 0.4),
        createRange(2000, 1, 2000, false),
        customer,
        day,
        time,
        time,
        time,
        createUniform(3),
        createUniform(3),
        amount,
        amount,
        createUniform(rowCount));
    addTable(
        """
        invoices (invoice_id bigint NOT NULL, shipment_id bigint NOT NULL, customer_id integer NOT NULL, issued_on date NOT NULL,
          due_on date NOT NULL, paid_on date, amount numeric(12, 2) NOT NULL, currency text NOT NULL, status text NOT NULL,
          PRIMARY KEY (shipment_id, invoice_id))""",
        rowCount,
        shipment,
        shipment,
        customer,
        day,
        day,
        day,
        amount,
        createUniform(3),
        createSkewed(3, "disputed", 0.005));
  }

  public BoundStatement bindStatement(String sql) {
    return new Binder(this, EvaluationContext.DEFAULT, SqlFunctionProvider.NONE)
        .bind(
            (Statement.Bindable) SqlParser.parseStatements(sql).getFirst().statement(),
            List.of(),
            ReadListener.NONE,
            PolicyProvider.NONE);
  }

  /**
   * Adds an index whose key is the first two of {@code columnNames}. The key's frequent values are
   * spread.
   */
  void addIndex(
      String name,
      String tableName,
      String columnNames,
      @Nullable String predicateSql,
      boolean isReady) {
    TableDescriptor table = tables.get(tableName);
    List<String> names = table.columns().stream().map(ColumnDescriptor::name).toList();
    List<Integer> ordinals = Stream.of(columnNames.split(", ")).map(names::indexOf).toList();
    TableDescriptor storage =
        new TableDescriptor(
            100L + indexes.size(),
            "public",
            name,
            ordinals.stream().map(table.columns()::get).toList(),
            TableDistribution.SHARDED,
            0,
            List.of(),
            List.of(1));
    List<@Nullable Object> spreadKeys = new ArrayList<>();
    getStatistics(table.tableId())
        .columns()
        .get(ordinals.getFirst())
        .frequentValues()
        .forEach(value -> spreadKeys.add(value.value()));
    indexes.add(
        new IndexDescriptor(
            table.tableId(),
            storage,
            ordinals,
            2,
            predicateSql,
            spreadKeys,
            isReady,
            predicateSql == null ? null : IndexDescriptor.PREDICATE_VERSION,
            null,
            null,
            predicateSql == null ? null : getDefaultCollation()));
  }

  /** Makes the indexes those of an earlier release. */
  void setPredicateVersions(Integer version) {
    indexes.replaceAll(
        index ->
            new IndexDescriptor(
                index.tableId(),
                index.storage(),
                index.tableOrdinals(),
                index.keyColumnCount(),
                index.predicateSql(),
                index.spreadKeys(),
                index.isReady(),
                version,
                null,
                null,
                null));
  }

  private void addTable(String definition, long rowCount, ColumnStatistics... columns) {
    TableDescriptor table =
        ((BoundStatement.CreateTable) bindStatement("CREATE TABLE " + definition)).table();
    long tableId = tables.size() + 1L;
    tables.put(table.name(), table.withTableId(tableId));
    statistics.put(tableId, new TableStatistics((double) rowCount, List.of(columns)));
  }

  private static ColumnStatistics createUniform(long distinctCount) {
    return new ColumnStatistics((double) distinctCount, 0, 10, List.of(), List.of(), false);
  }

  private static ColumnStatistics createSkewed(long distinctCount, Object value, double fraction) {
    return new ColumnStatistics(
        (double) distinctCount,
        0,
        10,
        List.of(),
        List.of(new ColumnStatistics.FrequentValue(value, fraction)),
        false);
  }

  /** The value 1 holds {@code topFraction} of the rows, and the others follow Zipf's law. */
  private static ColumnStatistics createZipf(long distinctCount, double topFraction) {
    double scale = (1 - topFraction) / Math.log((double) distinctCount);
    List<ColumnStatistics.FrequentValue> values =
        LongStream.rangeClosed(1, 32)
            .mapToObj(
                rank ->
                    new ColumnStatistics.FrequentValue(
                        rank, rank == 1 ? topFraction : scale / (double) (rank + 1)))
            .toList();
    return new ColumnStatistics(
        (double) distinctCount, 0, 8, List.of(1L, distinctCount), values, false);
  }

  private static ColumnStatistics createRange(
      long distinctCount, long minimum, long maximum, boolean isClustered) {
    return new ColumnStatistics(
        (double) distinctCount, 0, 8, List.of(minimum, maximum), List.of(), isClustered);
  }

  @Override
  public Optional<TableDescriptor> findTable(String schema, String name) {
    return schema.equals("public") ? Optional.ofNullable(tables.get(name)) : Optional.empty();
  }

  @Override
  public Optional<ViewDescriptor> findView(String schema, String name) {
    return Optional.empty();
  }

  @Override
  public List<TableDescriptor> getTables() {
    return List.copyOf(tables.values());
  }

  @Override
  public List<ViewDescriptor> getViews() {
    return List.of();
  }

  @Override
  public List<IndexDescriptor> getIndexes(long tableId) {
    return indexes.stream().filter(index -> index.tableId() == tableId).toList();
  }

  @Override
  public TableStatistics getStatistics(long tableId) {
    return statistics.getOrDefault(tableId, TableStatistics.UNKNOWN);
  }
}
