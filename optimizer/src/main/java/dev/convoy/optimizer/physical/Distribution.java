package dev.convoy.optimizer.physical;

import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.node.JoinKey;
import dev.convoy.plan.node.Placement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows of a relation are: the physical property of the search.
 *
 * @param isReplicated whether every worker of {@code placement} has all rows; otherwise each row is
 *     on one worker
 * @param hashKeys the values whose hash selects a row's worker, each as a set of columns that hold
 *     it; empty if unknown
 * @param spread the exceptions to the only hash key, on all workers; null if there are none
 */
public record Distribution(
    Placement placement,
    boolean isReplicated,
    List<Set<Column>> hashKeys,
    @Nullable Spread spread) {
  static final Placement ALL_WORKERS = new Placement.AllWorkers();
  static final Placement ONE_WORKER = new Placement.SomeWorkers(1);
  public static final Distribution COORDINATOR = createArbitrary(new Placement.Coordinator());

  static Distribution createArbitrary(Placement placement) {
    return new Distribution(placement, false, List.of(), null);
  }

  static Distribution createReplicated(Placement placement) {
    return new Distribution(placement, !isSingleton(placement), List.of(), null);
  }

  static Distribution createHashed(Placement placement, List<Column> keys) {
    return new Distribution(
        placement,
        false,
        isSingleton(placement) ? List.of() : keys.stream().map(Set::of).toList(),
        null);
  }

  Distribution withSpread(@Nullable Spread newSpread) {
    return new Distribution(placement, isReplicated, hashKeys, newSpread);
  }

  static boolean isSingleton(Placement placement) {
    return placement instanceof Placement.Coordinator || placement.equals(ONE_WORKER);
  }

  boolean isSingleton() {
    return isSingleton(placement);
  }

  boolean satisfies(Distribution required) {
    if (!placement.equals(required.placement) || isReplicated != required.isReplicated) {
      return false;
    }
    if (!required.hashKeys.isEmpty() && required.hashKeys.size() != hashKeys.size()) {
      return false;
    }
    for (int index = 0; index < required.hashKeys.size(); index++) {
      if (!hashKeys.get(index).containsAll(required.hashKeys.get(index))) {
        return false;
      }
    }
    return required.hashKeys.isEmpty() || Spread.satisfies(spread, required.spread);
  }

  /** Returns whether a worker that has a row also has all rows with the same {@code keys}. */
  boolean colocates(List<Column> keys) {
    return isSingleton()
        || isReplicated
        || findKeyIndexes(keys) != null
        || (spread != null && spread.isCollected() && findShardKey(keys) != null);
  }

  /**
   * Returns the one of {@code keys} whose shard selects a row's worker unless the value is spread;
   * null if there is none.
   */
  @Nullable Column findShardKey(List<Column> keys) {
    if (hashKeys.size() == 1 && placement.equals(ALL_WORKERS)) {
      for (Column key : keys) {
        if (hashKeys.getFirst().contains(key)) {
          return key;
        }
      }
    }
    return null;
  }

  /**
   * Returns the index in {@code keys} of each hash key, or null unless there are hash keys, all
   * occur and no value is spread.
   */
  @Nullable List<Integer> findKeyIndexes(List<Column> keys) {
    List<Integer> indexes = new ArrayList<>();
    for (Set<Column> hashKey : hashKeys) {
      int index = 0;
      while (index < keys.size() && !hashKey.contains(keys.get(index))) {
        index++;
      }
      if (index == keys.size()) {
        return null;
      }
      indexes.add(index);
    }
    return indexes.isEmpty() || spread != null ? null : indexes;
  }

  /**
   * Returns this distribution for an output whose {@code targets[i]} holds the values of {@code
   * sources[i]}.
   */
  Distribution renameColumns(List<? extends Expression> sources, List<Column> targets) {
    List<Set<Column>> renamedKeys = new ArrayList<>();
    for (Set<Column> hashKey : hashKeys) {
      Set<Column> renamed = new LinkedHashSet<>();
      for (int index = 0; index < sources.size(); index++) {
        if (sources.get(index) instanceof Column source && hashKey.contains(source)) {
          renamed.add(targets.get(index));
        }
      }
      if (renamed.isEmpty()) {
        return createArbitrary(placement);
      }
      renamedKeys.add(renamed);
    }
    return new Distribution(placement, isReplicated, renamedKeys, spread);
  }

  /**
   * Returns this distribution after an inner join has made the columns of each of {@code keys}
   * equal.
   */
  Distribution addEqualities(List<JoinKey> keys) {
    List<Set<Column>> extendedKeys = new ArrayList<>();
    for (Set<Column> hashKey : hashKeys) {
      Set<Column> extended = new LinkedHashSet<>(hashKey);
      for (JoinKey key : keys) {
        if (hashKey.contains(key.left()) || hashKey.contains(key.right())) {
          extended.add(key.left());
          extended.add(key.right());
        }
      }
      extendedKeys.add(extended);
    }
    return new Distribution(placement, isReplicated, extendedKeys, spread);
  }
}
