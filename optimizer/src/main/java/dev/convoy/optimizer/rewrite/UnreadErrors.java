package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.node.Aggregate;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.Expand;
import dev.convoy.plan.node.Limit;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Project;
import dev.convoy.plan.node.Scan;
import dev.convoy.plan.node.Sort;
import dev.convoy.plan.node.Values;
import dev.convoy.plan.node.With;
import dev.convoy.plan.property.Determinism;
import dev.convoy.plan.property.PlanProperties;
import dev.convoy.types.SqlState;
import java.util.Map;
import java.util.Set;

/** Decides which bound plans need {@link ErrorColumns}, and which of them can be resumed. */
public final class UnreadErrors {
  /** Besides class 22: unsupported values, domain checks, the names of objects, and size limits. */
  private static final Set<String> DATA_ERROR_CLASSES =
      Set.of("0A", "21", "22", "23", "3F", "42", "54");

  private UnreadErrors() {}

  /** Returns whether the values of a row can make an expression raise {@code state}. */
  public static boolean isDataError(SqlState state) {
    return state != SqlState.INSUFFICIENT_PRIVILEGE
        && DATA_ERROR_CLASSES.contains(state.getCode().substring(0, 2));
  }

  /**
   * Returns whether executing {@code boundPlan} can raise the error of a row that is not read.
   * Every error of a plan with side effects counts, since error columns would let a row whose
   * condition has failed cause them.
   */
  public static boolean canRaiseUnreadError(PlanNode boundPlan) {
    if (Plans.containsMatch(
        boundPlan,
        node ->
            NodeExpressions.getExpressions(node).stream().anyMatch(Expressions::hasSideEffect)
                || hasUnguardedSetval(node))) {
      return false;
    }
    if (!Plans.containsMatch(boundPlan, node -> node.getInputs().size() > 1)
        && readsAllRows(boundPlan)) {
      return boundPlan.getInputs().stream().anyMatch(UnreadErrors::canRaiseUnreadError);
    }
    return Plans.containsMatch(
        boundPlan,
        node ->
            node instanceof Apply
                || node instanceof With
                || NodeExpressions.getExpressions(node).stream()
                    .anyMatch(ExpressionFailures::canRaiseAfterRewrite));
  }

  /**
   * {@link ErrorColumns} guards setval only in a projection, against the failed rows of its input.
   */
  private static boolean hasUnguardedSetval(PlanNode node) {
    return (!(node instanceof Project) && setsSequence(node))
        || (node instanceof Apply apply
            && Plans.containsMatch(apply.right(), UnreadErrors::setsSequence));
  }

  private static boolean setsSequence(PlanNode node) {
    return NodeExpressions.getExpressions(node).stream().anyMatch(Expressions::setsSequence);
  }

  /**
   * Returns whether {@code boundPlan} has a division, a cast or a similar expression below its
   * result, whose error on an unread row is, unlike an overflow, common.
   */
  public static boolean hasInnerFailure(PlanNode boundPlan) {
    PlanNode node = boundPlan;
    while (node instanceof Project project && readsAllRows(project)) {
      node = project.input();
    }
    ErrorScope scope = new ErrorScope(Map.of(), Set.of());
    return canRaiseUnreadError(boundPlan)
        && Plans.containsMatch(
            Plans.skipProject(node),
            part -> NodeExpressions.getExpressions(part).stream().anyMatch(scope::isCaught));
  }

  /** As {@link #canRaiseUnreadError}, but after the first row, by which a sort has read all. */
  public static boolean canRaiseLateError(PlanNode boundPlan) {
    PlanNode node = boundPlan;
    while (node instanceof With || (node instanceof Project && readsAllRows(node))) {
      node = node.getInputs().getLast();
    }
    boolean isSorted =
        node instanceof Sort || (node instanceof Limit limit && !limit.order().isEmpty());
    return !isSorted && canRaiseUnreadError(boundPlan);
  }

  /** Returns whether two executions of {@code boundPlan} return identical rows. */
  public static boolean isRepeatable(PlanNode boundPlan) {
    PlanProperties properties = new PlanProperties();
    return !properties.isVolatile(boundPlan)
        && !Plans.containsMatch(
            boundPlan,
            node ->
                RepeatedAggregates.dependsOnInputOrder(node, properties)
                    || Determinism.choosesRepresentation(node));
  }

  private static boolean readsAllRows(PlanNode node) {
    return switch (node) {
      case Scan _, Values _, Sort _, Expand _ -> true;
      case Aggregate aggregate ->
          aggregate.aggregates().stream().allMatch(call -> call.filter() == null);
      case Project project ->
          project.assignments().stream()
              .noneMatch(
                  item ->
                      Expressions.containsMatch(
                          item.expression(),
                          part ->
                              part instanceof Case
                                  || part instanceof Coalesce
                                  || part instanceof And
                                  || part instanceof Or));
      default -> false;
    };
  }
}
