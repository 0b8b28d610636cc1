package dev.convoy.optimizer.planner;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.cost.CardinalityEstimator;
import dev.convoy.optimizer.cost.ColumnEstimate;
import dev.convoy.optimizer.cost.EstimateCorrections;
import dev.convoy.optimizer.cost.RelationEstimate;
import dev.convoy.optimizer.rewrite.LogicalRewriter;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.catalog.ForwardingCatalog;
import dev.convoy.plan.catalog.IndexDescriptor;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.catalog.TimeSlices;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Suggests indexes for a workload, by planning its queries as if each candidate existed. */
public final class IndexAdvisor {
  /** An index is suggested for a query if it saves this fraction of the cost. */
  private static final double MIN_SAVED_FRACTION = 0.2;

  /** A smaller saving for one execution is not worth the storage and the slower writes. */
  private static final double MIN_SAVED_MILLIS = 1;

  /** A key with this fraction of one shard's rows is assumed to become spread. */
  private static final double SPREAD_KEY_LOAD = 1.0 / 16;

  private static final double ROW_ID_BYTE_COUNT = 3;

  /**
   * Stored blocks have narrower value ranges than whole columns, from which widths are estimated.
   */
  private static final double COMPRESSION_RATIO = 0.45;

  private static final long CANDIDATE_ID = Long.MAX_VALUE;

  /** An index, and the executions that it would have made faster. */
  public record Suggestion(
      TableDescriptor table,
      IndexDescriptor index,
      long executionCount,
      double durationMillis,
      double savedMillis,
      long byteCount) {}

  private record Key(TableDescriptor table, int ordinal) {}

  /** What the queries that gain from one key need and save. */
  private static final class Benefit {
    final Set<Integer> ordinals = new TreeSet<>();
    long executionCount;
    double durationMillis;
    double savedMillis;
  }

  private record CatalogWithCandidate(Catalog catalog, IndexDescriptor candidate)
      implements ForwardingCatalog {
    @Override
    public List<IndexDescriptor> getIndexes(long tableId) {
      return Stream.concat(
              catalog.getIndexes(tableId).stream(),
              Stream.of(candidate).filter(index -> index.tableId() == tableId))
          .toList();
    }
  }

  private final Catalog catalog;
  private final OptimizerSettings settings;
  private final EvaluationContext context;
  private final Map<Key, Benefit> benefits = new LinkedHashMap<>();

  public IndexAdvisor(Catalog catalog, OptimizerSettings settings, EvaluationContext context) {
    this.catalog = catalog;
    this.settings = settings;
    this.context = context;
  }

  /** Adds a query whose {@code executionCount} executions took {@code durationMillis} in total. */
  public void addQuery(BoundQuery query, long executionCount, double durationMillis) {
    double cost = planQuery(query, catalog).cost();
    Key bestKey = null;
    OptimizedPlan bestPlan = null;
    for (Key key : cost > MIN_SAVED_MILLIS ? listKeys(query) : List.<Key>of()) {
      OptimizedPlan plan =
          planQuery(query, new CatalogWithCandidate(catalog, createCoveringIndex(key)));
      if (bestPlan == null || plan.cost() < bestPlan.cost()) {
        bestKey = key;
        bestPlan = plan;
      }
    }
    if (bestKey == null
        || bestPlan == null
        || cost - bestPlan.cost() < Math.max(MIN_SAVED_MILLIS, MIN_SAVED_FRACTION * cost)) {
      return;
    }
    Benefit benefit = benefits.computeIfAbsent(bestKey, _ -> new Benefit());
    List<Integer> tableOrdinals = createCoveringIndex(bestKey).tableOrdinals();
    listScans(bestPlan.plan().root()).stream()
        .filter(scan -> scan.table().tableId() == CANDIDATE_ID)
        .forEach(
            scan ->
                scan.ordinals()
                    .forEach(ordinal -> benefit.ordinals.add(tableOrdinals.get(ordinal))));
    benefit.executionCount += executionCount;
    benefit.durationMillis += durationMillis;
    benefit.savedMillis += durationMillis * (1 - bestPlan.cost() / cost);
  }

  /** Returns the suggestions, the largest saving first. Each query counts only for its best key. */
  public List<Suggestion> getSuggestions() {
    List<Suggestion> suggestions = new ArrayList<>();
    benefits.forEach(
        (key, benefit) -> {
          IndexDescriptor index = createIndex(key, benefit.ordinals);
          suggestions.add(
              new Suggestion(
                  key.table,
                  index,
                  benefit.executionCount,
                  benefit.durationMillis,
                  benefit.savedMillis,
                  estimateByteCount(key.table, index.tableOrdinals())));
        });
    suggestions.sort(Comparator.comparingDouble(Suggestion::savedMillis).reversed());
    return suggestions;
  }

  private OptimizedPlan planQuery(BoundQuery query, Catalog planningCatalog) {
    return Optimizer.optimize(query.plan(), query.ids(), planningCatalog, settings, context);
  }

  /**
   * Returns the columns that the query reads and by which their tables could be partitioned anew.
   */
  private List<Key> listKeys(BoundQuery query) {
    return listScans(LogicalRewriter.rewrite(query.plan(), query.ids(), context)).stream()
        .filter(
            scan ->
                scan.table().distribution() == TableDistribution.SHARDED
                    && !scan.table().isIndexStorage())
        .flatMap(scan -> scan.ordinals().stream().map(ordinal -> new Key(scan.table(), ordinal)))
        .filter(
            key ->
                key.ordinal >= 0
                    && key.ordinal != key.table.shardKey()
                    && !isTime(key.table, key.ordinal))
        .distinct()
        .toList();
  }

  private static List<Scan> listScans(PlanNode root) {
    Set<PlanNode> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    List<PlanNode> nodes = new ArrayList<>(List.of(root));
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getInputs().stream().filter(visited::add).forEach(nodes::add);
    }
    return nodes.stream().filter(Scan.class::isInstance).map(Scan.class::cast).toList();
  }

  private static boolean isTime(TableDescriptor table, int ordinal) {
    SqlType type = table.columns().get(ordinal).type();
    return TimeSlices.isSliceable(type) || type.kind() == TypeKind.DATE;
  }

  private IndexDescriptor createCoveringIndex(Key key) {
    return createIndex(key, IntStream.range(0, key.table.columns().size()).boxed().toList());
  }

  /**
   * The second key column is the time column in whose order the table is stored, if there is one.
   */
  private IndexDescriptor createIndex(Key key, Collection<Integer> readOrdinals) {
    TableDescriptor table = key.table;
    Stream<Integer> timeOrdinal =
        Stream.concat(
                table.sortKey().stream(),
                readOrdinals.stream()
                    .filter(
                        ordinal ->
                            TimeSlices.isSliceable(table.columns().get(ordinal).type())
                                && estimateColumn(table, ordinal).isClustered()))
            .filter(ordinal -> isTime(table, ordinal))
            .limit(1);
    List<Integer> keyOrdinals = Stream.concat(Stream.of(key.ordinal), timeOrdinal).toList();
    List<Integer> ordinals =
        Stream.concat(keyOrdinals.stream(), readOrdinals.stream()).distinct().toList();
    TableDescriptor storage =
        new TableDescriptor(
            CANDIDATE_ID,
            IndexDescriptor.STORAGE_SCHEMA,
            createName(key),
            ordinals.stream().map(table.columns()::get).toList(),
            TableDistribution.SHARDED,
            0,
            List.of(),
            List.of(keyOrdinals.size() - 1));
    RelationEstimate rows = estimateRows(table, List.of(key.ordinal));
    List<@Nullable Object> spreadKeys = new ArrayList<>();
    rows.getFrequentKeys(
            rows.columns().keySet().iterator().next(), SPREAD_KEY_LOAD / settings.shardCount())
        .forEach(value -> spreadKeys.add(value.value()));
    return new IndexDescriptor(
        table.tableId(), storage, ordinals, keyOrdinals.size(), null, spreadKeys, true);
  }

  private String createName(Key key) {
    String prefix = key.table.name() + "_by_" + key.table.columns().get(key.ordinal).name();
    String name = prefix;
    for (int number = 2; catalog.findIndex(key.table.schema(), name).isPresent(); number++) {
      name = prefix + "_" + number;
    }
    return name;
  }

  private ColumnEstimate estimateColumn(TableDescriptor table, int ordinal) {
    return estimateRows(table, List.of(ordinal)).columns().values().iterator().next();
  }

  private RelationEstimate estimateRows(TableDescriptor table, List<Integer> ordinals) {
    List<Column> columns =
        ordinals.stream()
            .map(ordinal -> new Column(ordinal, "", table.columns().get(ordinal).type()))
            .toList();
    return new CardinalityEstimator(catalog, new EstimateCorrections(), 1)
        .estimateTable(new Scan(table, columns, ordinals));
  }

  private long estimateByteCount(TableDescriptor table, List<Integer> ordinals) {
    RelationEstimate rows = estimateRows(table, ordinals);
    return Math.round(
        rows.rowCount() * (ROW_ID_BYTE_COUNT + COMPRESSION_RATIO * rows.getRowByteCount()));
  }
}
