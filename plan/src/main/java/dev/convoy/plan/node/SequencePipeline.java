package dev.convoy.plan.node;

import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.types.function.NodeActions;
import java.util.ArrayList;
import java.util.List;

/**
 * Recognizes a plan that calls setval beside another nextval or setval, all in one chain of
 * operators that pass on each row at once. If those with calls take one row at a time, the calls
 * have the order that they have in PostgreSQL.
 */
public final class SequencePipeline {
  private SequencePipeline() {}

  /** Returns whether {@code node}, which is part of {@code root}, must take one row at a time. */
  public static boolean needsSingleRows(PlanNode root, PlanNode node) {
    return NodeExpressions.getExpressions(node).stream().anyMatch(Expressions::usesSequence)
        && isPipeline(root);
  }

  public static boolean isPipeline(PlanNode root) {
    if (!setsSequence(root)) {
      return false;
    }
    int callCount = countCalls(root);
    return callCount > 1 && hasChain(root, callCount);
  }

  /** Returns whether {@code node} or one of its inputs calls setval. */
  public static boolean setsSequence(PlanNode node) {
    return NodeExpressions.getExpressions(node).stream().anyMatch(Expressions::setsSequence)
        || node.getInputs().stream().anyMatch(SequencePipeline::setsSequence);
  }

  /**
   * Returns whether several operators call setval, in an order that depends on the plan. The binder
   * has refused that for one literal name, so only computed names can lead to one sequence.
   */
  public static boolean hasUnorderedSetval(PlanNode root) {
    List<Expression> calls = new ArrayList<>();
    return collectSetvalCalls(root, calls) > 1
        && !isPipeline(root)
        && calls.stream().anyMatch(call -> !(call.getOperands().get(2) instanceof Constant));
  }

  /** Returns the count of the operators that have added to {@code calls}. */
  private static int collectSetvalCalls(PlanNode node, List<Expression> calls) {
    int previousCount = calls.size();
    NodeExpressions.getExpressions(node).forEach(expression -> addSetvalCalls(expression, calls));
    return (calls.size() > previousCount ? 1 : 0)
        + node.getInputs().stream().mapToInt(input -> collectSetvalCalls(input, calls)).sum();
  }

  private static void addSetvalCalls(Expression expression, List<Expression> calls) {
    if (Expressions.setsSequence(expression)) {
      if (isChange(expression)) {
        calls.add(expression);
      }
      expression.getOperands().forEach(operand -> addSetvalCalls(operand, calls));
    }
  }

  private static boolean hasChain(PlanNode node, int callCount) {
    return countOwnCalls(node) > 0
        ? countChainCalls(node) == callCount
        : node.getInputs().stream().anyMatch(input -> hasChain(input, callCount));
  }

  private static int countChainCalls(PlanNode node) {
    return switch (node) {
      case Values _ -> countOwnCalls(node);
      case Project _, Filter _, Expand _ ->
          countOwnCalls(node) + countChainCalls(node.getInputs().getFirst());
      default -> 0;
    };
  }

  private static int countCalls(PlanNode node) {
    return countOwnCalls(node)
        + node.getInputs().stream().mapToInt(SequencePipeline::countCalls).sum();
  }

  private static int countOwnCalls(PlanNode node) {
    return countChanges(NodeExpressions.getExpressions(node));
  }

  private static int countChanges(List<Expression> expressions) {
    int count = 0;
    for (Expression expression : expressions) {
      count += isChange(expression) ? 1 : 0;
      count += countChanges(expression.getOperands());
    }
    return count;
  }

  /** Returns whether {@code expression} itself is a call of nextval or setval. */
  public static boolean isChange(Expression expression) {
    return expression instanceof Call call
        && call.function().name().equals(NodeActions.SEQUENCE_FUNCTION_NAME)
        && call.arguments().get(1) instanceof Constant(_, String name)
        && (name.equals("nextval") || name.equals("setval"));
  }
}
