package dev.convoy.server.statement;

import com.google.common.collect.Streams;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Exchange;
import dev.convoy.plan.node.PhysicalPlan;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Scan;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides whether hiding values has made a plan worse. */
final class PlanComparator {
  private static final double MAX_COST_RATIO = 1.1;
  // Less than the search for a fetch plan takes.
  private static final double SEARCH_COST_MILLIS = 0.5;

  /** A conjunct of a scan. {@code operator} is null unless it compares a column with a constant. */
  private record Restriction(Set<Integer> ordinals, @Nullable ComparisonOperator operator) {}

  private PlanComparator() {}

  /** For hidden keys, which reach other scans as runtime filters instead of constants. */
  static boolean isCheapEnough(ExecutablePlan generic, ExecutablePlan specific) {
    return generic.found().cost() <= MAX_COST_RATIO * specific.found().cost() + SEARCH_COST_MILLIS;
  }

  /**
   * Returns whether {@code generic} has the operators and the cost of {@code specific}, and its
   * scans restrict the same columns in the same ways. Both are bound to the same values.
   */
  static boolean isEquivalent(ExecutablePlan generic, ExecutablePlan specific) {
    PhysicalPlan first = generic.executable();
    PhysicalPlan second = specific.executable();
    return generic.found().cost() <= MAX_COST_RATIO * specific.found().cost()
        && first.workersPerShard() == second.workersPerShard()
        && (Objects.equals(first.shardIds(), second.shardIds()) || generic.isFetchPlan())
        && hasSameShape(first.root(), second.root());
  }

  private static boolean hasSameShape(PlanNode generic, PlanNode specific) {
    if (generic instanceof Scan first && specific instanceof Scan second) {
      return first.table().equals(second.table())
          && listRestrictions(first).equals(listRestrictions(second));
    }
    if (generic instanceof Exchange first
        && specific instanceof Exchange second
        && first.routing().getClass() != second.routing().getClass()) {
      return false;
    }
    return generic.getClass() == specific.getClass()
        && generic.getInputs().size() == specific.getInputs().size()
        && Streams.zip(
                generic.getInputs().stream(),
                specific.getInputs().stream(),
                PlanComparator::hasSameShape)
            .allMatch(Boolean::booleanValue);
  }

  private static Set<Restriction> listRestrictions(Scan scan) {
    return Expressions.getConjuncts(scan.filter()).stream()
        .map(
            conjunct ->
                new Restriction(
                    Expressions.getColumns(conjunct).stream()
                        .map(column -> scan.ordinals().get(scan.columns().indexOf(column)))
                        .collect(Collectors.toSet()),
                    findOperator(conjunct)))
        .collect(Collectors.toSet());
  }

  private static @Nullable ComparisonOperator findOperator(Expression conjunct) {
    return switch (conjunct) {
      case Comparison(var operator, Column _, Constant _) -> operator;
      case Comparison(var operator, Constant _, Column _) -> operator.commute();
      default -> null;
    };
  }
}
