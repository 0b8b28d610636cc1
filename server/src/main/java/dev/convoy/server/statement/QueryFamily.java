package dev.convoy.server.statement;

import dev.convoy.plan.catalog.Catalog;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.types.BoxedValues;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The queries that differ only in their <em>values</em>, under one environment and one set of
 * definitions. Their plans are cached under {@link #getId}, so they end with it. Thread-safe.
 */
final class QueryFamily implements PlanCache.Sized {
  private static final int BYTES_PER_VALUE = 256;
  private static final int FREQUENT_KEY_BYTES = 2048;
  private static final AtomicLong NEXT_ID = new AtomicLong();

  private final long id = NEXT_ID.getAndIncrement();
  private volatile List<Object> definitions;
  private volatile WeakReference<Catalog> checkedCatalog = new WeakReference<>(null);
  // The values of the first query; null for each that a later query has changed.
  private final AtomicReferenceArray<@Nullable Constant> fixedValues;
  private final long valueBytes;
  private final AtomicBoolean isRepeated = new AtomicBoolean();
  private volatile @Nullable List<ValueUse> knownUses;

  /**
   * @param definitions the catalog objects that the plans depend on. The catalog version does not
   *     cover the spread keys and the readiness of indexes.
   * @param firstValues empty if all values are expected to vary
   */
  QueryFamily(List<Object> definitions, int valueCount, List<Constant> firstValues) {
    this.definitions = definitions;
    fixedValues = new AtomicReferenceArray<>(valueCount);
    for (int index = 0; index < firstValues.size(); index++) {
      fixedValues.set(index, firstValues.get(index));
    }
    valueBytes = estimateBytes(firstValues);
  }

  static long estimateBytes(List<? extends Expression> values) {
    long byteCount = 0;
    for (Expression value : values) {
      byteCount +=
          value instanceof Constant constant ? BoxedValues.estimateBytes(constant.value()) : 0;
    }
    return byteCount;
  }

  /** Returns whether this has been called before. */
  boolean recordRepetition() {
    return isRepeated.getAndSet(true);
  }

  long getId() {
    return id;
  }

  /** {@code lister} returns the definitions as they are in {@code catalog}. */
  boolean isValidFor(Catalog catalog, Function<Catalog, List<Object>> lister) {
    if (checkedCatalog.refersTo(catalog)) {
      return true;
    }
    // Each commit creates a catalog, but keeps these instances, which compare quickly.
    List<Object> current = lister.apply(catalog);
    boolean isValid = current.equals(definitions);
    if (isValid) {
      definitions = current;
      checkedCatalog = new WeakReference<>(catalog);
    }
    return isValid;
  }

  /** Returns whether the value at {@code index} has differed among the queries so far. */
  boolean recordValue(int index, Constant value) {
    Constant fixed = fixedValues.get(index);
    if (fixed != null && !fixed.equals(value)) {
      fixedValues.set(index, null);
      return true;
    }
    return fixed == null;
  }

  /** Returns the use of each value. {@code template} has a parameter for each. */
  List<ValueUse> getUses(Supplier<PlanNode> template, Catalog catalog) {
    List<ValueUse> uses = knownUses;
    if (uses == null) {
      uses = ValueUseAnalyzer.analyzePlan(template.get(), fixedValues.length(), catalog);
      knownUses = uses;
    }
    return uses;
  }

  @Override
  public long estimateBytes() {
    return valueBytes + (long) BYTES_PER_VALUE * fixedValues.length() + FREQUENT_KEY_BYTES;
  }
}
