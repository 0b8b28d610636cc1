package dev.convoy.server.statement;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.Ints;
import dev.convoy.optimizer.binder.BoundQuery;
import dev.convoy.optimizer.memo.SearchDecisions;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.expression.IdAllocator;
import dev.convoy.types.time.EvaluationContext;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * A node's one cache of plans, for all sessions. It has two kinds of entries: what is known about a
 * query for all of its values, and the {@link PreparedPlan}s for some of them. {@link PlanSelector}
 * describes their use. Thread-safe.
 */
public final class PlanCache {
  private static final int ENTRY_BYTES = 256;
  private static final int MAX_ENVIRONMENT_COUNT = 4;
  private static final int MAX_RECORDED_TASK_COUNT = 40_000;
  private static final int MAX_RECENT_TEXT_COUNT = 4096;

  private final Cache<Key<?>, Sized> entries;
  private final LoadingCache<PlanEnvironment, Map<Long, SearchDecisions>> decisions =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_ENVIRONMENT_COUNT)
          .build(CacheLoader.from(PlanCache::createDecisionMap));
  // By the hash of a text: whether its last execution needed no binding.
  private final Cache<Integer, Boolean> recentTexts =
      CacheBuilder.newBuilder().maximumSize(MAX_RECENT_TEXT_COUNT).build();

  private final LongAdder searchCount = new LongAdder();

  interface Sized {
    long estimateBytes();
  }

  /** The key of an entry of type {@code V}. */
  interface Key<V extends Sized> extends Sized {
    Class<V> getEntryType();
  }

  PlanCache(long capacityBytes) {
    entries =
        CacheBuilder.newBuilder()
            .maximumWeight(capacityBytes)
            .<Key<?>, Sized>weigher(
                (key, entry) ->
                    Ints.saturatedCast(ENTRY_BYTES + key.estimateBytes() + entry.estimateBytes()))
            .build();
  }

  /** Returns whether the next execution of {@code sql} will probably need no planner. */
  public boolean expectsPlan(String sql) {
    return Boolean.TRUE.equals(recentTexts.getIfPresent(sql.hashCode()));
  }

  /** Returns whether {@link #recordExecution} has had {@code sql} recently. */
  boolean isRecent(String sql) {
    return recentTexts.getIfPresent(sql.hashCode()) != null;
  }

  void recordExecution(String sql, boolean hadPlan) {
    if (!Objects.equals(recentTexts.getIfPresent(sql.hashCode()), hadPlan)) {
      recentTexts.put(sql.hashCode(), hadPlan);
    }
  }

  <V extends Sized> @Nullable V findEntry(Key<V> key) {
    return key.getEntryType().cast(entries.getIfPresent(key));
  }

  <V extends Sized> void putEntry(Key<V> key, V entry) {
    entries.put(key, entry);
  }

  /** Returns how many queries have been optimized for this cache. */
  public long getSearchCount() {
    return searchCount.sum();
  }

  /** Returns an optimizer that replays the decisions of earlier searches in {@code environment}. */
  Optimizer createOptimizer(
      BoundQuery query,
      Catalog catalog,
      PlanEnvironment environment,
      EvaluationContext evaluation) {
    searchCount.increment();
    Optimizer optimizer =
        new Optimizer(
            query.plan(),
            new IdAllocator(query.ids().getNextId()),
            catalog,
            environment.settings(),
            evaluation);
    optimizer.shareDecisions(decisions.getUnchecked(environment));
    return optimizer;
  }

  private static Map<Long, SearchDecisions> createDecisionMap() {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(MAX_RECORDED_TASK_COUNT)
        .<Long, SearchDecisions>weigher((_, recorded) -> recorded.taskCount())
        .build()
        .asMap();
  }
}
