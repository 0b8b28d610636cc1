package dev.convoy.optimizer.physical;

import static java.util.Objects.requireNonNull;

import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.cost.CostModel;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Assignment;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.HashJoin;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.ScanSplit;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.TopNPerKey;
import dev.convoy.plan.node.UnionAll;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.With;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Chooses how the workers of a shard divide each scan of a finished plan.
 *
 * <p>The search assumes that a scan is partitioned by the hash of its shard key. Dividing by that
 * hash is always valid, but every worker must then decode every key. Two cheaper splits apply where
 * no operator can tell the difference. An operator <em>relies</em> on a column if it may need equal
 * values of it on one worker. A scan whose shard key nothing relies on is divided by segments. If
 * the scans need to agree only with each other, and with no exchange, ranges of the key serve as
 * well, and skip whole segments of a key that grows with time.
 */
public final class ScanSplitPlanner {
  // Several segments, so that few are read by two workers. Prime, because keys may have a stride.
  private static final long KEYS_PER_RANGE_AND_SHARD = 250_007;
  private static final long RANDOMIZED_RANGE_WIDTH = 2;
  private static final long MIN_RANGES_PER_WORKER = 2;

  private final Map<Integer, PlanNode> producers = new HashMap<>();
  private final Map<SpoolUse, Set<Source>> spoolSources = new HashMap<>();
  private final Set<Scan> reliedScans = Collections.newSetFromMap(new IdentityHashMap<>());
  private final IdentityHashMap<PlanNode, Double> rowCounts = new IdentityHashMap<>();
  private boolean needsHash;

  /** What has put the rows of an operator on their workers. */
  private enum Source {
    SCAN,
    EXCHANGE
  }

  private record SpoolUse(int spoolId, Set<Column> reliedColumns) {}

  private ScanSplitPlanner() {}

  /**
   * Returns {@code found} for {@code workersPerShard} workers on each of {@code shardCount} shards.
   */
  public static OptimizedPlan splitScans(
      OptimizedPlan found, int workersPerShard, int shardCount, CostModel model) {
    if (workersPerShard == 1) {
      return found;
    }
    PlanNode root = found.plan().root();
    ScanSplitPlanner planner = new ScanSplitPlanner();
    planner.indexNode(root, found.estimates().iterator());
    planner.findSources(root, Set.of());
    long rangeWidth =
        model.isRandomized() ? RANDOMIZED_RANGE_WIDTH : KEYS_PER_RANGE_AND_SHARD * shardCount;
    ScanSplit keySplit =
        planner.canUseRanges(
                model.isRandomized() ? 0 : MIN_RANGES_PER_WORKER * workersPerShard * rangeWidth)
            ? new ScanSplit.ByKeyRanges(rangeWidth)
            : new ScanSplit.ByKeyHash();
    return new OptimizedPlan(
        new PhysicalPlan(
            planner.rewriteNode(root, keySplit),
            found.plan().shardIds(),
            List.of(),
            workersPerShard),
        found.estimates(),
        found.cost(),
        found.subqueries(),
        found.counters());
  }

  private void indexNode(PlanNode node, Iterator<OptimizedPlan.NodeEstimate> estimates) {
    rowCounts.put(node, estimates.next().rowCount());
    if (node instanceof With with) {
      producers.put(with.spoolId(), with.producer());
    }
    node.getInputs().forEach(input -> indexNode(input, estimates));
  }

  /** Only a unique key is known to cover as many values as it has rows. */
  private boolean canUseRanges(long minRowCount) {
    return !needsHash
        && reliedScans.stream()
            .allMatch(scan -> requireNonNull(scan.findShardKey()).type().isInteger())
        && reliedScans.stream()
            .anyMatch(
                scan ->
                    scan.table().primaryKey().equals(List.of(scan.table().shardKey()))
                        && requireNonNull(rowCounts.get(scan)) >= (double) minRowCount);
  }

  /** Returns the sources that {@code node} relies on, or its consumers through {@code relied}. */
  private Set<Source> findSources(PlanNode node, Set<Column> relied) {
    Set<Source> sources = EnumSet.noneOf(Source.class);
    switch (node) {
      case Scan scan -> {
        Column key = scan.findShardKey();
        if (key != null && scan.split() == null && relied.contains(key)) {
          reliedScans.add(scan);
          sources.add(Source.SCAN);
        }
      }
      case Exchange exchange -> {
        Routing routing = exchange.routing();
        boolean isCopied = routing instanceof Routing.Broadcast || routing instanceof Routing.Merge;
        // Any other routing may leave rows on their worker, because they are partitioned already.
        boolean ignoresSender =
            isCopied || routing instanceof Routing.Hash || routing instanceof Routing.SkewedHash;
        Set<Column> columns = Set.copyOf(exchange.getOutputColumns());
        Set<Source> senderSources =
            findSources(exchange.input(), ignoresSender ? Set.of() : columns);
        needsHash |= !ignoresSender && senderSources.contains(Source.SCAN);
        if (!isCopied && !Collections.disjoint(relied, columns)) {
          sources.add(Source.EXCHANGE);
        }
      }
      case SpoolScan scan -> {
        SpoolUse use =
            new SpoolUse(
                scan.spoolId(), mapColumns(relied, scan.columns(), scan.producerColumns()));
        if (!spoolSources.containsKey(use)) {
          spoolSources.put(
              use, findSources(requireNonNull(producers.get(use.spoolId())), use.reliedColumns()));
        }
        sources.addAll(spoolSources.get(use));
      }
      case With with -> sources.addAll(findSources(with.body(), relied));
      case Project project -> {
        List<Expression> values =
            project.assignments().stream().map(Assignment::expression).toList();
        sources.addAll(
            findSources(project.input(), mapColumns(relied, project.getOutputColumns(), values)));
      }
      case UnionAll union -> {
        for (int i = 0; i < union.inputs().size(); i++) {
          Set<Column> inputRelied =
              mapColumns(relied, union.columns(), union.inputColumns().get(i));
          sources.addAll(findSources(union.inputs().get(i), inputRelied));
        }
      }
      default -> {
        Set<Column> inputRelied = new HashSet<>(relied);
        inputRelied.addAll(listReliedColumns(node, relied));
        node.getInputs().forEach(input -> sources.addAll(findSources(input, inputRelied)));
      }
    }
    needsHash |= sources.size() > 1;
    return sources;
  }

  /** An operator that is not listed relies on all of its input columns. */
  private static List<Column> listReliedColumns(PlanNode node, Set<Column> reliedAbove) {
    return switch (node) {
      case Filter _, Sort _, Limit _, Expand _ -> List.of();
      case Aggregate aggregate -> aggregate.isPartial() ? List.of() : aggregate.keys();
      case TopNPerKey top -> top.isPartial() ? List.of() : top.keys();
      case Window window -> window.partitionKeys();
      // Above a join with a broadcast, either key can stand for the partitioning by the other.
      case HashJoin join ->
          join.keys().stream()
              .map(key -> List.of(key.left(), key.right()))
              .filter(pair -> !join.isBuildShared() || !Collections.disjoint(reliedAbove, pair))
              .flatMap(List::stream)
              .toList();
      default ->
          node.getInputs().stream().flatMap(input -> input.getOutputColumns().stream()).toList();
    };
  }

  /** Returns the columns that {@code values[i]} reads, for each relied {@code targets[i]}. */
  private static Set<Column> mapColumns(
      Set<Column> relied, List<Column> targets, List<? extends Expression> values) {
    Set<Column> mapped = new HashSet<>();
    for (int index = 0; index < targets.size(); index++) {
      if (relied.contains(targets.get(index))) {
        Expressions.collectColumns(values.get(index), mapped);
      }
    }
    return mapped;
  }

  private PlanNode rewriteNode(PlanNode node, ScanSplit keySplit) {
    if (node instanceof Scan scan
        && scan.table().distribution() == TableDistribution.SHARDED
        && scan.split() == null) {
      return scan.withSplit(reliedScans.contains(scan) ? keySplit : new ScanSplit.BySegments());
    }
    return node.withInputs(
        node.getInputs().stream().map(input -> rewriteNode(input, keySplit)).toList());
  }
}
