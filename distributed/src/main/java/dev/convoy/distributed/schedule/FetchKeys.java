package dev.convoy.distributed.schedule;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.catalog.SpreadKeyHashes;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.KeyRestrictions;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Routing;
import dev.convoy.plan.node.RuntimeFilter;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.SqlType;
import dev.convoy.types.vector.FlatVector;
import dev.convoy.types.vector.KeyFilter;
import dev.convoy.types.vector.ShardFunction;
import dev.convoy.types.vector.VectorHasher;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values to which the scan of a {@link Routing.Fetch} is restricted, and the shards that hold
 * them.
 */
public final class FetchKeys {
  // More values of a column other than the shard key would rarely skip a block.
  private static final int MAX_OTHER_VALUE_COUNT = 128;

  private final Exchange fetch;
  private final Scan scan;
  private final @Nullable Column shardKey;
  private final Map<Column, Set<Constant>> valuesByColumn = new LinkedHashMap<>();
  // The lists are empty if the shard key is unrestricted.
  private final Map<Integer, List<Constant>> keysByShard = new TreeMap<>();
  private boolean hasUnlistedKeys;

  /** {@code runtimeFilters} returns the published filter with an id, or null. */
  public FetchKeys(
      Exchange fetch, IntFunction<@Nullable KeyFilter> runtimeFilters, int shardCount) {
    this.fetch = fetch;
    scan = findScan(fetch);
    shardKey = scan.findShardKey();
    for (RuntimeFilter reference : scan.runtimeFilters()) {
      KeyFilter filter = runtimeFilters.apply(reference.filterId());
      FlatVector keys = filter == null ? null : filter.getKeys();
      if (keys != null
          && keys.getType().elementType() == null
          && (reference.column().equals(shardKey) || keys.getRowCount() <= MAX_OTHER_VALUE_COUNT)) {
        valuesByColumn.merge(
            reference.column(),
            toConstants(keys),
            BinaryOperator.minBy(Comparator.comparingInt(Set::size)));
      }
    }
    if (valuesByColumn.values().stream().noneMatch(Set::isEmpty)) {
      routeKeys(shardCount);
    }
  }

  /** For a replicated table, any one of the returned shards suffices. */
  public List<Integer> getShardIds() {
    return List.copyOf(keysByShard.keySet());
  }

  /** Returns the number of shard keys that runtime filters list. */
  public int getListedKeyCount() {
    return valuesByColumn.getOrDefault(shardKey, Set.of()).size();
  }

  public boolean isReplicated() {
    return scan.table().distribution() == TableDistribution.REPLICATED;
  }

  /** Returns whether all shards must be read, because a join has too many keys to list them. */
  public boolean hasUnlistedKeys() {
    return hasUnlistedKeys;
  }

  /**
   * Returns the input of the fetch for {@code shardIds}. Its scan has the values of the runtime
   * filters in its filter.
   */
  public PlanNode restrictInput(List<Integer> shardIds) {
    return selectValues(shardIds).restrictInput(fetch.input());
  }

  /** Returns the values of the runtime filters, without the shard keys of other shards. */
  public KeyValues selectValues(List<Integer> shardIds) {
    Map<Column, Set<Constant>> values = new LinkedHashMap<>(valuesByColumn);
    if (values.containsKey(shardKey)) {
      Set<Constant> keys = new LinkedHashSet<>();
      shardIds.forEach(shardId -> keys.addAll(requireNonNull(keysByShard.get(shardId))));
      values.put(shardKey, keys);
    }
    List<KeyValues.ColumnValues> columns = new ArrayList<>(values.size());
    values.forEach(
        (column, constants) -> {
          SqlType type = constants.iterator().next().type();
          // Only the constants of the scan's own filter can differ in type, and that filter
          // remains.
          if (constants.stream().allMatch(constant -> constant.type().equals(type))) {
            List<@Nullable Object> boxed = new ArrayList<>(constants.size());
            constants.forEach(constant -> boxed.add(constant.value()));
            columns.add(new KeyValues.ColumnValues(scan.columns().indexOf(column), type, boxed));
          }
        });
    return new KeyValues(columns);
  }

  static Scan findScan(PlanNode node) {
    return node instanceof Scan found ? found : findScan(node.getInputs().getFirst());
  }

  private static Set<Constant> toConstants(FlatVector keys) {
    Set<Constant> constants = new LinkedHashSet<>();
    for (int row = 0; row < keys.getRowCount(); row++) {
      constants.add(new Constant(keys.getType(), keys.getValue(row)));
    }
    return constants;
  }

  private void routeKeys(int shardCount) {
    Collection<Constant> keys = valuesByColumn.get(shardKey);
    for (Expression conjunct : Expressions.getConjuncts(scan.filter())) {
      List<Constant> values =
          shardKey == null ? List.of() : KeyRestrictions.findValues(conjunct, shardKey);
      keys = !values.isEmpty() && (keys == null || values.size() < keys.size()) ? values : keys;
    }
    if (keys == null) {
      hasUnlistedKeys =
          scan.runtimeFilters().stream().anyMatch(filter -> filter.column().equals(shardKey));
      IntStream.range(0, shardCount).forEach(shardId -> keysByShard.put(shardId, List.of()));
      return;
    }
    SpreadKeyHashes spreadKeys =
        new SpreadKeyHashes(((Routing.Fetch) fetch.routing()).spreadKeys());
    for (Constant key : keys) {
      IntStream shardIds =
          spreadKeys.containsHash(VectorHasher.hashValue(key.type(), key.value()))
              ? IntStream.range(0, shardCount)
              : IntStream.of(ShardFunction.getShardOfValue(key.type(), key.value(), shardCount));
      shardIds.forEach(
          shardId -> keysByShard.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(key));
    }
  }
}
