package dev.convoy.server.statement;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.math.DoubleMath;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.memo.SearchDecisions;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.Tag;
import dev.convoy.types.io.RecordCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The recent plans of a node, by {@link PlanTemplate}. When a template comes with other operands,
 * the template itself is optimized. That <em>generic</em> plan is right for all operands, and is
 * used if it has the estimates and the cost of a plan for known ones. Thread-safe.
 */
public final class PlanCache {
  // A plan takes about this many times the size of its encoding.
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 8;
  private static final double MAX_GENERIC_COST_ERROR = 0.02;
  private static final int MAX_ENVIRONMENT_COUNT = 4;
  private static final int MAX_RECORDED_TASK_COUNT = 40_000;

  private final Cache<Key, Entry> entries;
  private final LoadingCache<Environment, Map<Long, SearchDecisions>> decisions =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_ENVIRONMENT_COUNT)
          .build(CacheLoader.from(PlanCache::createDecisionMap));

  /** Everything beside the bound plan and the indexes that decides the optimizer's choice. */
  @Tag("Environment")
  record Environment(
      long catalogVersion,
      OptimizerSettings settings,
      int coreCount,
      long replanRowCount,
      FalseStatistics falseStatistics,
      String timeZone) {
    Environment withCatalogVersion(long version) {
      return new Environment(
          version, settings, coreCount, replanRowCount, falseStatistics, timeZone);
    }
  }

  /** A plan, and its executable form. */
  record Entry(OptimizedPlan found, PhysicalPlan executable) {
    static Entry search(Optimizer optimizer, Environment environment) {
      OptimizedPlan found =
          optimizer
              .findFetchPlan()
              .orElseGet(() -> optimizer.findParallelPlan(environment.coreCount()));
      return new Entry(found, optimizer.addLimits(found, environment.replanRowCount()));
    }

    /** {@code root} must have the shape of the present one. */
    Entry withRoot(PlanNode root) {
      PhysicalPlan plan =
          new PhysicalPlan(
              root, executable.shardIds(), executable.limits(), executable.workersPerShard());
      return new Entry(
          new OptimizedPlan(
              plan, found.estimates(), found.cost(), found.subqueries(), found.counters()),
          plan);
    }

    long estimateBytes() {
      return (long) HEAP_BYTES_PER_ENCODED_BYTE * RecordCodec.encodeSharing(executable).length;
    }

    boolean hasEstimatesOf(Entry other) {
      return found.estimates().equals(other.found.estimates())
          && Objects.equals(executable.shardIds(), other.executable.shardIds())
          && DoubleMath.fuzzyEquals(
              found.cost(), other.found.cost(), MAX_GENERIC_COST_ERROR * found.cost());
    }
  }

  private enum EntryKind {
    /** The plan for the key's operands. */
    SPECIFIC,
    /** The plan for the first operands, with which the generic plan is compared. */
    FIRST,
    GENERIC,
    /** Marks a template whose generic plan is not used. */
    REJECTED
  }

  private record Key(
      Environment environment, ByteBuffer template, EntryKind kind, List<Constant> operands) {
    Key withoutOperands(EntryKind newKind) {
      return new Key(environment, template, newKind, List.of());
    }
  }

  PlanCache(long capacityBytes) {
    entries =
        CacheBuilder.newBuilder()
            .maximumWeight(capacityBytes)
            .weigher(PlanCache::estimateBytes)
            .build();
  }

  /**
   * Returns a cached plan for {@code boundPlan}, or else one from {@code planner}, which gets
   * {@code boundPlan} or its template.
   */
  Entry getPlan(
      PlanNode boundPlan,
      Catalog catalog,
      Environment environment,
      Function<PlanNode, Entry> planner) {
    PlanTemplate template =
        isPlainScan(boundPlan) ? null : PlanTemplate.tryCreate(boundPlan, catalog);
    if (template == null) {
      return planner.apply(boundPlan);
    }
    Key key = new Key(environment, template.getKey(), EntryKind.SPECIFIC, template.getOperands());
    Entry specific = entries.getIfPresent(key);
    if (specific != null) {
      return specific;
    }
    Key genericKey = key.withoutOperands(EntryKind.GENERIC);
    Entry generic = entries.getIfPresent(genericKey);
    if (generic != null) {
      return template.fillPlaceholders(generic);
    }
    Key firstKey = key.withoutOperands(EntryKind.FIRST);
    Key rejectedKey = key.withoutOperands(EntryKind.REJECTED);
    Entry first = entries.getIfPresent(firstKey);
    if (first != null && entries.getIfPresent(rejectedKey) == null) {
      generic = findGenericPlan(template, planner);
      if (generic != null && generic.hasEstimatesOf(first)) {
        entries.put(genericKey, generic);
        return template.fillPlaceholders(generic);
      }
      entries.put(rejectedKey, first);
    }
    specific = planner.apply(boundPlan);
    // Lookups by key rarely repeat their constants.
    if (specific.found().cost() >= SchedulingConfig.MAX_SHORT_COST_MILLIS) {
      entries.put(key, specific);
      if (first == null && !key.operands().isEmpty()) {
        entries.put(firstKey, specific);
      }
    }
    return specific;
  }

  /** Runs {@code optimizer} with the decisions of earlier searches in {@code environment}. */
  Entry searchPlan(Optimizer optimizer, Environment environment) {
    optimizer.shareDecisions(decisions.getUnchecked(environment));
    return Entry.search(optimizer, environment);
  }

  /** Optimizing such a plan takes little longer than computing its key. */
  private static boolean isPlainScan(PlanNode plan) {
    return plan instanceof Scan
        || ((plan instanceof Project || plan instanceof Filter)
            && isPlainScan(plan.getInputs().getFirst()));
  }

  private static Map<Long, SearchDecisions> createDecisionMap() {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(MAX_RECORDED_TASK_COUNT)
        .<Long, SearchDecisions>weigher((_, recorded) -> recorded.taskCount())
        .build()
        .asMap();
  }

  /** Returns null if the optimizer needs an operand, as it does to apply a filter to a sample. */
  private static @Nullable Entry findGenericPlan(
      PlanTemplate template, Function<PlanNode, Entry> planner) {
    try {
      return planner.apply(template.createPlan());
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.UNDEFINED_FUNCTION) {
        throw failure;
      }
      return null;
    }
  }

  private static int estimateBytes(Key key, Entry entry) {

    return Math.clamp(key.template().capacity() + entry.estimateBytes(), 0, Integer.MAX_VALUE);
  }
}
