package dev.convoy.optimizer.physical;

import dev.convoy.plan.catalog.SpreadKeyHashes;
import dev.convoy.plan.catalog.TableDescriptor;
import dev.convoy.plan.catalog.TableDistribution;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.KeyRestrictions;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import dev.convoy.types.vector.ShardFunction;
import dev.convoy.types.vector.VectorHasher;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shards that a plan can read, from the constants that its filters compare with shard
 * keys.
 */
public final class ShardPruner {
  private final int shardCount;
  private final Function<TableDescriptor, Set<Constant>> spreadKeys;
  private final Set<PlanNode> visited = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Integer> shardIds = new TreeSet<>();

  private ShardPruner(int shardCount, Function<TableDescriptor, Set<Constant>> spreadKeys) {
    this.spreadKeys = spreadKeys;
    this.shardCount = shardCount;
  }

  /**
   * Returns the shards that hold all rows that {@code plan} reads from sharded tables, or null for
   * all shards. The rows of a table's {@code spreadKeys} may be on any shard.
   */
  public static @Nullable List<Integer> findShards(
      PlanNode plan, int shardCount, Function<TableDescriptor, Set<Constant>> spreadKeys) {
    ShardPruner pruner = new ShardPruner(shardCount, spreadKeys);
    return pruner.collectShards(plan) && !pruner.shardIds.isEmpty()
        ? List.copyOf(pruner.shardIds)
        : null;
  }

  /** Returns whether every sharded scan below {@code node} is restricted. */
  private boolean collectShards(PlanNode node) {
    return !visited.add(node)
        || switch (node) {
          case Filter(Scan scan, Expression predicate) -> collectShards(scan, predicate);
          case Scan scan -> collectShards(scan, scan.filter());
          default -> node.getInputs().stream().allMatch(this::collectShards);
        };
  }

  private boolean collectShards(Scan scan, Expression predicate) {
    if (scan.table().distribution() != TableDistribution.SHARDED) {
      return true;
    }
    int keyIndex = scan.ordinals().indexOf(scan.table().shardKey());
    if (keyIndex < 0) {
      return false;
    }
    for (Expression conjunct : Expressions.getConjuncts(predicate)) {
      List<Constant> values = KeyRestrictions.findValues(conjunct, scan.columns().get(keyIndex));
      if (!values.isEmpty() && !containsSpreadKey(scan, values)) {
        values.forEach(
            value ->
                shardIds.add(
                    ShardFunction.getShardOfValue(value.type(), value.value(), shardCount)));
        return true;
      }
    }
    return false;
  }

  private boolean containsSpreadKey(Scan scan, List<Constant> values) {
    SpreadKeyHashes hashes = new SpreadKeyHashes(List.copyOf(spreadKeys.apply(scan.table())));
    return values.stream()
        .anyMatch(
            value -> hashes.containsHash(VectorHasher.hashValue(value.type(), value.value())));
  }
}
