package dev.convoy.optimizer.memo;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fills the memo with the join orders of a block: a group for each connected set of relations and
 * an expression for each split of it. A block with too many splits gets one greedy order.
 */
final class JoinEnumerator {
  private static final int MAX_EXHAUSTIVE_RELATION_COUNT = 10;
  private static final int MAX_SPLIT_COUNT = 400;

  private record Split(long left, long right) {}

  private final JoinGraph graph;
  private final Memo memo;

  private final long allRelations;
  private final Map<Long, Group> groups = new LinkedHashMap<>();

  private JoinEnumerator(JoinGraph graph, Memo memo) {
    this.graph = graph;

    this.memo = memo;
    allRelations = (1L << graph.relations.size()) - 1;
    for (int index = 0; index < graph.relations.size(); index++) {
      groups.put(1L << index, memo.getGroup(graph.createLeaf(index)));
    }
  }

  /**
   * Returns the group of the join orders of {@code root}, or null unless it is a block of three or
   * more relations.
   */
  static @Nullable Group enumerateOrders(PlanNode root, Memo memo) {
    if (root instanceof Project || !JoinGraph.isBlock(root)) {
      return null;
    }
    JoinGraph graph = new JoinGraph(root);
    if (graph.relations.size() < 3) {
      return null;
    }
    JoinEnumerator enumerator = new JoinEnumerator(graph, memo);
    List<Split> splits = enumerator.findSplits();
    if (splits.isEmpty()) {
      enumerator.addGreedyOrder();
    } else {
      splits.forEach(enumerator::addSplit);
    }
    return enumerator.groups.get(enumerator.allRelations);
  }

  /**
   * Returns all splits without cross products, smaller sets first; none if they are too many or
   * leave a relation out.
   */
  private List<Split> findSplits() {
    if (graph.relations.size() > MAX_EXHAUSTIVE_RELATION_COUNT) {
      return List.of();
    }
    int maxSplitCount = Math.min(MAX_SPLIT_COUNT, memo.getRemainingTaskCount() / 8);
    List<Split> splits = new ArrayList<>();
    boolean[] isConnected = new boolean[(int) allRelations + 1];
    for (int set = 1; set <= allRelations; set++) {
      isConnected[set] = Integer.bitCount(set) == 1;
      for (int right = (set - 1) & set; right != 0; right = (right - 1) & set) {
        int left = set & ~right;
        // An inner join is costed in both directions, so one of the two splits is enough.
        if (isConnected[left]
            && isConnected[right]
            && (left < right || graph.findDependent(right) != null)
            && graph.canJoin(left, right, false)) {
          isConnected[set] = true;
          splits.add(new Split(left, right));
        }
      }
      if (splits.size() > maxSplitCount) {
        return List.of();
      }
    }
    return isConnected[(int) allRelations] ? splits : List.of();
  }

  private void addSplit(Split split) {
    long set = split.left() | split.right();
    PlanNode join = createJoin(split);
    Group group = groups.get(set);
    if (group == null) {
      groups.put(set, memo.insertNode(join, graph.getUsedColumns(set)::contains));
    } else {
      memo.addExpression(group, join);
    }
  }

  private PlanNode createJoin(Split split) {
    PlanNode join =
        graph.createJoin(
            split.left(),
            requireNonNull(groups.get(split.left())).node,
            split.right(),
            requireNonNull(groups.get(split.right())).node);
    if (join instanceof Filter filter) {
      memo.insertNode(filter.input(), _ -> true);
    }
    return join;
  }

  /**
   * Repeatedly makes the join with the smallest result, and a cross product only when no predicate
   * is left.
   */
  private void addGreedyOrder() {
    List<Long> sets = new ArrayList<>(groups.keySet());
    Map<Split, Double> rowCounts = new HashMap<>();
    while (sets.size() > 1) {
      Split best = findSmallestJoin(sets, false, rowCounts);
      best = best == null ? requireNonNull(findSmallestJoin(sets, true, rowCounts)) : best;
      addSplit(best);
      sets.removeAll(List.of(best.left(), best.right()));
      sets.add(best.left() | best.right());
    }
  }

  private @Nullable Split findSmallestJoin(
      List<Long> sets, boolean allowsProduct, Map<Split, Double> rowCounts) {
    Split best = null;
    double bestRowCount = Double.POSITIVE_INFINITY;
    for (long left : sets) {
      for (long right : sets) {
        if ((left < right || graph.findDependent(right) != null)
            && graph.canJoin(left, right, allowsProduct)) {
          Split split = new Split(left, right);
          double rowCount =
              rowCounts.computeIfAbsent(
                  split, _ -> memo.insertNode(createJoin(split), _ -> false).estimate.rowCount());
          if (best == null || rowCount < bestRowCount) {
            best = split;
            bestRowCount = rowCount;
          }
        }
      }
    }
    return best;
  }
}
