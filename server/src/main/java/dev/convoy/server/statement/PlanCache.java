package dev.convoy.server.statement;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.convoy.distributed.schedule.SchedulingConfig;
import dev.convoy.optimizer.OptimizedPlan;
import dev.convoy.optimizer.OptimizerSettings;
import dev.convoy.optimizer.planner.Optimizer;
import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Repeatability;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.io.ByteWriter;
import dev.convoy.types.io.RecordCodec;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The recent plans of a node's sessions. The key is the whole bound plan, constants included,
 * because the optimizer derives filters and prunes shards from their values. Thread-safe.
 */
public final class PlanCache {
  private static final int MAX_RECORD_COUNT = 20_000;
  // A plan takes about this many times the size of its encoding.
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 8;

  private final Cache<Key, Entry> entries;

  /** Everything beside the bound plan and the indexes that decides the optimizer's choice. */
  record Environment(
      long catalogVersion,
      OptimizerSettings settings,
      int coreCount,
      long replanRowCount,
      String timeZone) {}

  /** A plan, and its executable form. */
  record Entry(OptimizedPlan found, PhysicalPlan executable) {
    static Entry search(Optimizer optimizer, Environment environment) {
      OptimizedPlan found = optimizer.findParallelPlan(environment.coreCount());
      return new Entry(found, optimizer.addLimits(found, environment.replanRowCount()));
    }
  }

  private record Key(Environment environment, ByteBuffer encodedPlan) {}

  PlanCache(long capacityBytes) {
    entries =
        CacheBuilder.newBuilder()
            .maximumWeight(capacityBytes)
            .weigher(PlanCache::estimateBytes)
            .build();
  }

  /** Returns the cached plan for {@code boundPlan}, or else the one from {@code planner}. */
  Entry getPlan(
      PlanNode boundPlan, Catalog catalog, Environment environment, Supplier<Entry> planner) {
    ByteBuffer encodedPlan = new KeyEncoder().encodePlan(boundPlan, catalog);
    if (encodedPlan == null) {
      return planner.get();
    }
    Key key = new Key(environment, encodedPlan);
    Entry entry = entries.getIfPresent(key);
    if (entry == null) {
      entry = planner.get();
      // Lookups by key rarely repeat their constants.
      if (entry.found().cost() >= SchedulingConfig.MAX_SHORT_COST_MILLIS) {
        entries.put(key, entry);
      }
    }
    return entry;
  }

  private static int estimateBytes(Key key, Entry entry) {
    long planBytes = RecordCodec.encodeSharing(entry.executable()).length;
    return Math.clamp(
        key.encodedPlan().capacity() + HEAP_BYTES_PER_ENCODED_BYTE * planBytes,
        0,
        Integer.MAX_VALUE);
  }

  private static final class KeyEncoder {
    private final Set<Long> tableIds = new TreeSet<>();
    private int recordCount;
    private boolean isCacheable = true;

    /** Returns null if {@code plan} is very large, or the optimizer may fold the time into it. */
    @Nullable ByteBuffer encodePlan(PlanNode plan, Catalog catalog) {
      ByteWriter bytes = new ByteWriter();
      RecordCodec.writeSubstituting(plan, this::visitRecord, bytes);
      tableIds.forEach(
          id -> catalog.getIndexes(id).forEach(index -> RecordCodec.write(index, bytes)));
      return isCacheable ? ByteBuffer.wrap(bytes.toByteArray()) : null;
    }

    /** Once the plan is not cacheable, a null ends the traversal. */
    private @Nullable Object visitRecord(Object record) {
      isCacheable &=
          ++recordCount <= MAX_RECORD_COUNT
              && !(record instanceof Expression node && Repeatability.variesByStatement(node));
      if (record instanceof Scan scan) {
        tableIds.add(scan.table().tableId());
      }
      return isCacheable ? record : null;
    }
  }
}
