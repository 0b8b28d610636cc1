package dev.convoy.plan.property;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Join;
import dev.convoy.plan.node.JoinKind;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.RecursiveUnion;
import dev.convoy.plan.node.Window;
import dev.convoy.plan.node.WindowCall;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Derives the logical properties of plan nodes, and caches them by node identity. Properties hold
 * for each single binding of a node's free columns.
 */
public final class PlanProperties {
  private final IdentityHashMap<PlanNode, Set<Column>> outputColumns = new IdentityHashMap<>();
  private final IdentityHashMap<PlanNode, Set<Column>> freeColumns = new IdentityHashMap<>();
  private final IdentityHashMap<PlanNode, Set<Column>> nonNullColumns = new IdentityHashMap<>();
  private final IdentityHashMap<PlanNode, List<Set<Column>>> keys = new IdentityHashMap<>();
  private final IdentityHashMap<PlanNode, Boolean> failingNodes = new IdentityHashMap<>();
  private final IdentityHashMap<PlanNode, Boolean> volatileNodes = new IdentityHashMap<>();
  private final Map<Integer, PlanNode> producers = new HashMap<>();

  /** Makes the properties of {@code producer} known to the scans of its spool. */
  public void registerSpool(int spoolId, PlanNode producer) {
    producers.put(spoolId, producer);
  }

  public @Nullable PlanNode findProducer(int spoolId) {
    return producers.get(spoolId);
  }

  public Set<Column> getOutputColumns(PlanNode node) {
    return getCached(outputColumns, node, _ -> new LinkedHashSet<>(node.getOutputColumns()));
  }

  /** Returns the columns that the subtree reads and does not produce. */
  public Set<Column> getFreeColumns(PlanNode node) {
    return getCached(freeColumns, node, this::deriveFreeColumns);
  }

  public boolean isCorrelated(PlanNode node) {
    return !getFreeColumns(node).isEmpty();
  }

  /** Returns output columns that are never NULL. */
  public Set<Column> getNonNullColumns(PlanNode node) {
    return getCached(nonNullColumns, node, _ -> NonNullColumns.deriveNonNullColumns(node, this));
  }

  /** Returns sets of output columns on which no two rows agree (NULLs are equal). */
  public List<Set<Column>> getKeys(PlanNode node) {
    return getCached(keys, node, _ -> UniqueKeys.deriveKeys(node, this));
  }

  /**
   * Returns whether {@code columns} contain a key. With no column: whether there is at most one
   * row.
   */
  public boolean isUnique(PlanNode node, Set<Column> columns) {
    return getKeys(node).stream().anyMatch(columns::containsAll);
  }

  /**
   * Returns whether at most one row of {@code node} satisfies {@code condition} for fixed values of
   * all other columns.
   */
  public boolean hasAtMostOneMatch(PlanNode node, Expression condition) {
    return isUnique(node, UniqueKeys.getFixedColumns(condition, getOutputColumns(node)));
  }

  /** Returns whether evaluating the subtree can raise an error that depends on the data. */
  public boolean canFail(PlanNode node) {
    return getCached(
        failingNodes,
        node,
        _ -> canNodeFail(node) || node.getInputs().stream().anyMatch(this::canFail));
  }

  public boolean isVolatile(PlanNode node) {
    return getCached(
        volatileNodes,
        node,
        _ ->
            NodeExpressions.getExpressions(node).stream().anyMatch(Expressions::isVolatile)
                || node.getInputs().stream().anyMatch(this::isVolatile));
  }

  /** Returns whether {@code node} itself can raise an error, apart from its inputs. */
  public static boolean canNodeFail(PlanNode node) {
    boolean canOperatorFail =
        switch (node) {
          case Join join -> join.kind() == JoinKind.SINGLE;
          case Apply apply -> apply.kind() == JoinKind.SINGLE;
          case Limit limit ->
              !isNonNegativeConstant(limit.count()) || !isNonNegativeConstant(limit.offset());
          case Expand _ -> true;
          // It may not terminate.
          case RecursiveUnion _ -> true;
          case Aggregate aggregate ->
              aggregate.aggregates().stream()
                  .anyMatch(
                      call ->
                          call.name().startsWith("percentile_")
                              && !hasValidFraction(call.arguments().getFirst(), aggregate.input()));
          case Window window -> window.calls().stream().anyMatch(PlanProperties::canCallFail);
          default -> false;
        };
    return canOperatorFail
        || NodeExpressions.getExpressions(node).stream().anyMatch(ExpressionFailures::hasRaise);
  }

  /**
   * Returns whether the projections at the top of {@code input} set {@code column} within [0, 1].
   */
  private static boolean hasValidFraction(Column column, PlanNode input) {
    return input instanceof Project project
        && project.assignments().stream()
            .filter(item -> item.column().equals(column))
            .anyMatch(
                item ->
                    switch (item.expression()) {
                      case Constant(_, Double fraction) -> fraction >= 0 && fraction <= 1;
                      case Column source -> hasValidFraction(source, project.input());
                      default -> false;
                    });
  }

  private static boolean canCallFail(WindowCall call) {
    return call.name().equals("ntile") || call.name().equals("nth_value");
  }

  private static boolean isNonNegativeConstant(Expression expression) {
    return expression instanceof Constant constant
        && !(constant.value() instanceof Long value && value < 0);
  }

  private Set<Column> deriveFreeColumns(PlanNode node) {
    Set<Column> columns = NodeExpressions.getReadColumns(node);
    for (PlanNode input : node.getInputs()) {
      columns.addAll(getFreeColumns(input));
    }
    for (PlanNode input : node.getInputs()) {
      if (!columns.isEmpty()) {
        columns.removeAll(getOutputColumns(input));
      }
    }
    return columns;
  }

  /** As computeIfAbsent, which does not allow recursion. */
  private static <T> T getCached(
      IdentityHashMap<PlanNode, T> cache, PlanNode node, Function<PlanNode, T> derivation) {
    T value = cache.get(node);
    if (value == null) {
      value = derivation.apply(node);
      cache.put(node, value);
    }
    return value;
  }
}
