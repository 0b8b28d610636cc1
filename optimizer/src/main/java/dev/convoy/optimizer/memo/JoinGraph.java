package dev.convoy.optimizer.memo;

import static java.util.Objects.requireNonNull;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Filter;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.property.Determinism;
import dev.convoy.plan.property.PlanProperties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A block of joins that may be reordered. A set of relations is a bit mask of their indexes.
 *
 * <p>The right input of a left, semi, anti or mark join is a <em>dependent</em> relation: it can be
 * joined to any set that has the relations that its condition reads. A predicate that can fail is
 * applied only to sets that contain all the relations that were below it.
 */
final class JoinGraph {
  private static final int MAX_RELATION_COUNT = 60;

  /** A leaf of the block. For a dependent relation, {@code join} is its original join. */
  record Relation(PlanNode node, @Nullable Join join, long prerequisites) {}

  private record Conjunct(Expression predicate, long relations) {}

  final List<Relation> relations = new ArrayList<>();
  private final List<Conjunct> conjuncts = new ArrayList<>();
  private final Map<Column, Long> columnRelations = new HashMap<>();
  private final List<Column> outputColumns;
  private int joinCount;

  JoinGraph(PlanNode root) {
    outputColumns = root.getOutputColumns();
    addSubtree(root);
  }

  /** Returns the columns that are still read once the relations of {@code set} are joined. */
  Set<Column> getUsedColumns(long set) {
    Set<Column> columns = new HashSet<>(outputColumns);
    for (Conjunct conjunct : conjuncts) {
      if ((conjunct.relations() & ~set) != 0) {
        Expressions.collectColumns(conjunct.predicate(), columns);
      }
    }
    for (int index = 0; index < relations.size(); index++) {
      Join join = relations.get(index).join();
      if (join != null && (set & (1L << index)) == 0) {
        columns.addAll(NodeExpressions.getReadColumns(join));
      }
    }
    return columns;
  }

  static boolean isBlock(PlanNode node) {
    return switch (node) {
      case Join join ->
          Determinism.isDeterministic(join)
              && switch (join.kind()) {
                case INNER -> true;
                case LEFT, SEMI, ANTI, MARK -> !PlanProperties.canNodeFail(join);
                case FULL, SINGLE -> false;
              };
      case Filter filter -> Determinism.isDeterministic(filter) && isBlock(filter.input());
      case Project project -> project.isColumnSelection() && isBlock(project.input());
      default -> false;
    };
  }

  private long addSubtree(PlanNode node) {
    if (!isBlock(node) || joinCount >= MAX_RELATION_COUNT) {
      return addRelation(new Relation(node, null, 0), node.getOutputColumns());
    }
    if (!(node instanceof Join join)) {
      long input = addSubtree(node.getInputs().getFirst());
      return node instanceof Filter filter ? addConjuncts(filter.predicate(), input) : input;
    }
    joinCount++;
    long left = addSubtree(join.left());
    if (join.kind() == JoinKind.INNER) {
      return addConjuncts(join.condition(), left | addSubtree(join.right()));
    }
    long prerequisites = getRelations(NodeExpressions.getReadColumns(join)) & left;
    List<Column> added =
        join.kind() == JoinKind.LEFT
            ? join.right().getOutputColumns()
            : join.mark() == null ? List.of() : List.of(join.mark().output());
    return left | addRelation(new Relation(join.right(), join, prerequisites), added);
  }

  private long addRelation(Relation relation, List<Column> columns) {
    long mask = 1L << relations.size();
    relations.add(relation);
    columns.forEach(column -> columnRelations.put(column, mask));
    return mask;
  }

  private long addConjuncts(Expression predicate, long subtree) {
    for (Expression conjunct : Expressions.getConjuncts(predicate)) {
      long read = getRelations(Expressions.getColumns(conjunct));
      conjuncts.add(
          new Conjunct(
              conjunct, read == 0 || ExpressionFailures.hasRaise(conjunct) ? subtree : read));
    }
    return subtree;
  }

  private long getRelations(Set<Column> columns) {
    long mask = 0;
    for (Column column : columns) {
      mask |= columnRelations.getOrDefault(column, 0L);
    }
    return mask;
  }

  /** Returns the relation that {@code set} consists of, if it is a dependent one. */
  @Nullable Relation findDependent(long set) {
    Relation relation =
        Long.bitCount(set) == 1 ? relations.get(Long.numberOfTrailingZeros(set)) : null;
    return relation != null && relation.join() != null ? relation : null;
  }

  /**
   * Returns whether {@code right} can be joined to {@code left}; as a cross product only if {@code
   * allowsProduct}.
   */
  boolean canJoin(long left, long right, boolean allowsProduct) {
    if (findDependent(left) != null) {
      return false;
    }
    Relation dependent = findDependent(right);
    if (dependent != null) {
      return (dependent.prerequisites() & ~left) == 0;
    }
    for (Conjunct conjunct : conjuncts) {
      if (isApplicable(conjunct, left, right)) {
        return true;
      }
    }
    return allowsProduct;
  }

  /**
   * Returns relation {@code index} with the predicates on it alone. Those on a dependent one follow
   * its join.
   */
  PlanNode createLeaf(int index) {
    Relation relation = relations.get(index);
    return relation.join() != null
        ? relation.node()
        : addFilter(relation.node(), collectPredicate(0, 1L << index, true));
  }

  PlanNode createJoin(long leftSet, PlanNode left, long rightSet, PlanNode right) {
    Relation dependent = findDependent(rightSet);
    Expression predicate = collectPredicate(leftSet, rightSet, dependent != null);
    return dependent == null
        ? new Join(JoinKind.INNER, left, right, predicate, null)
        : addFilter(requireNonNull(dependent.join()).withInputs(List.of(left, right)), predicate);
  }

  /**
   * Returns the conjuncts that the union of two sets newly allows, in their original order: inner
   * blocks first.
   */
  private Expression collectPredicate(long left, long right, boolean includesRight) {
    List<Expression> predicates = new ArrayList<>();
    for (Conjunct conjunct : conjuncts) {
      if (isApplicable(conjunct, left, right) || (includesRight && conjunct.relations() == right)) {
        predicates.add(conjunct.predicate());
      }
    }
    return Expressions.createConjunction(predicates);
  }

  private static boolean isApplicable(Conjunct conjunct, long left, long right) {
    long read = conjunct.relations();
    return (read & ~(left | right)) == 0 && (read & left) != 0 && (read & right) != 0;
  }

  private static PlanNode addFilter(PlanNode input, Expression predicate) {
    return predicate.equals(Constant.TRUE) ? input : new Filter(input, predicate);
  }
}
