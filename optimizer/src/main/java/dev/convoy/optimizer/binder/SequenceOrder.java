package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.node.Apply;
import dev.convoy.plan.node.NodeExpressions;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.SequencePipeline;
import dev.convoy.plan.node.SpoolScan;
import dev.convoy.plan.node.Values;
import dev.convoy.types.SqlException;
import dev.convoy.types.function.NodeActions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the calls of sequence functions whose results depend on the order of evaluation. PostgreSQL
 * evaluates all expressions for one row at a time, and Convoy one expression for a batch of rows.
 */
final class SequenceOrder {
  /** {@code sequenceName} is null if the call may use any sequence. */
  record SequenceCall(String functionName, @Nullable String sequenceName) {
    boolean readsResultOf(SequenceCall other) {
      return (functionName.equals("currval") || functionName.equals("lastval"))
          && other.isChange()
          && mayShareSequence(other);
    }

    boolean isSetval() {
      return functionName.equals("setval");
    }

    /** Returns whether the call reads the sequence as a relation, which is not volatile. */
    boolean readsPosition() {
      return functionName.equals("last_value") || functionName.equals("last_called_value");
    }

    private boolean isChange() {
      return isSetval() || functionName.equals("nextval");
    }

    /**
     * Returns whether the order of this call and {@code other} decides more than which call of
     * nextval gets which value. Only the session can tell whether two calls of setval with computed
     * names have one sequence.
     */
    boolean conflictsWith(SequenceCall other) {
      if (isSetval() && other.isSetval()) {
        return sequenceName != null && equals(other);
      }
      return (isChange() || other.isChange())
          && !functionName.equals(other.functionName)
          && mayShareSequence(other);
    }

    boolean mayShareSequence(SequenceCall other) {
      return sequenceName == null
          || other.sequenceName == null
          || sequenceName.equals(other.sequenceName);
    }
  }

  private SequenceOrder() {}

  /**
   * Raises 0A000 if {@code plan} reads a current value that it changes for each of several rows.
   */
  static void checkPlan(BindingContext context, PlanNode plan) {
    List<SequenceCall> calls = new ArrayList<>();
    List<SequenceCall> repeatedCalls = new ArrayList<>();
    collectCalls(context, plan, false, calls, repeatedCalls);
    checkCalls(calls, repeatedCalls);
  }

  /** As {@link #checkPlan}, for {@code values} that are evaluated for each row. */
  static void checkRowValues(Collection<Expression> values) {
    List<SequenceCall> calls = listCalls(values);
    checkCalls(calls, calls);
  }

  private static void checkCalls(List<SequenceCall> calls, List<SequenceCall> repeatedCalls) {
    Set<SequenceCall> distinctRepeatedCalls = Set.copyOf(repeatedCalls);
    for (SequenceCall call : Set.copyOf(calls)) {
      if (distinctRepeatedCalls.stream().anyMatch(call::readsResultOf)) {
        throw SqlException.createUnsupported(
            "currval or lastval in a statement that advances the sequence for several rows");
      }
    }
  }

  private static void collectCalls(
      BindingContext context,
      PlanNode node,
      boolean isRepeated,
      List<SequenceCall> calls,
      List<SequenceCall> repeatedCalls) {
    List<SequenceCall> ownCalls = listCalls(NodeExpressions.getExpressions(node));
    calls.addAll(ownCalls);
    if (!ownCalls.isEmpty()
        && (isRepeated
            || (node instanceof Values values && values.rows().size() > 1)
            || node.getInputs().stream().anyMatch(input -> mayHaveSeveralRows(context, input)))) {
      repeatedCalls.addAll(ownCalls);
    }
    if (node instanceof Apply apply) {
      boolean repeatsRight = isRepeated || mayHaveSeveralRows(context, apply.left());
      collectCalls(context, apply.left(), isRepeated, calls, repeatedCalls);
      collectCalls(context, apply.right(), repeatsRight, calls, repeatedCalls);
    } else {
      node.getInputs()
          .forEach(input -> collectCalls(context, input, isRepeated, calls, repeatedCalls));
    }
  }

  private static boolean mayHaveSeveralRows(BindingContext context, PlanNode node) {
    return !context.properties.isUnique(node, Set.of());
  }

  /**
   * Adds the sequences of a write set's {@code plan} to {@code sequenceNames}. Returns false unless
   * each is new, and only one expression or one column of VALUES uses it, by nextval. Its values
   * then follow the order of the statements.
   */
  static boolean tryAddSequences(PlanNode plan, Set<String> sequenceNames) {
    if (plan instanceof Values values && !hasAllCallsInLastRow(values)) {
      return false;
    }
    List<Expression> expressions =
        plan instanceof Values values && !values.rows().isEmpty()
            ? values.rows().getLast()
            : NodeExpressions.getExpressions(plan);
    for (SequenceCall call : listCalls(expressions)) {
      String name = call.sequenceName();
      // A parameter may name a sequence without its schema, or in another case.
      if (!call.functionName().equals("nextval")
          || name == null
          || !sequenceNames.add(QualifiedName.parse(name).name())) {
        return false;
      }
    }
    return plan.getInputs().stream().allMatch(input -> tryAddSequences(input, sequenceNames));
  }

  private static boolean hasAllCallsInLastRow(Values values) {
    for (List<Expression> row : values.rows()) {
      for (int index = 0; index < row.size(); index++) {
        List<SequenceCall> calls =
            row.get(index) instanceof Constant ? List.of() : listCalls(List.of(row.get(index)));
        if (!calls.isEmpty()
            && !calls.equals(listCalls(List.of(values.rows().getLast().get(index))))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns the calls of {@code node} and of its inputs. */
  static Set<SequenceCall> collectAllCalls(PlanNode node) {
    Set<SequenceCall> calls = new HashSet<>(listCalls(NodeExpressions.getExpressions(node)));
    node.getInputs().forEach(input -> calls.addAll(collectAllCalls(input)));
    return calls;
  }

  /** Returns whether {@code node} or one of its inputs calls a sequence function. */
  static boolean usesSequence(PlanNode node) {
    return containsCall(node, Expressions::usesSequence);
  }

  /** Returns whether {@code node} or one of its inputs calls nextval or setval. */
  static boolean changesSequence(PlanNode node) {
    return containsCall(
        node, expression -> Expressions.containsMatch(expression, SequencePipeline::isChange));
  }

  /**
   * Returns whether at most one operator of {@code query} calls sequence functions. If {@code
   * rejectsNesting}, it must also read no WITH query, and not have both a call and a subquery.
   */
  static boolean hasSimpleCalls(PlanNode query, boolean rejectsNesting) {
    int callerCount = countCallers(query);
    boolean isNested =
        GuardedSequenceCalls.containsNode(query, SpoolScan.class)
            || (callerCount > 0 && GuardedSequenceCalls.containsNode(query, Apply.class));
    return callerCount <= 1 && !(rejectsNesting && isNested);
  }

  private static int countCallers(PlanNode node) {
    boolean hasCall =
        NodeExpressions.getExpressions(node).stream().anyMatch(Expressions::usesSequence);
    return (hasCall ? 1 : 0)
        + node.getInputs().stream().mapToInt(SequenceOrder::countCallers).sum();
  }

  private static boolean containsCall(PlanNode node, Predicate<Expression> hasCall) {
    return NodeExpressions.getExpressions(node).stream().anyMatch(hasCall)
        || node.getInputs().stream().anyMatch(input -> containsCall(input, hasCall));
  }

  /** Returns null unless {@code expression} itself is the call of a sequence function. */
  static @Nullable SequenceCall findCall(Expression expression) {
    return expression instanceof Call call
            && call.function().name().equals(NodeActions.SEQUENCE_FUNCTION_NAME)
        ? new SequenceCall(
            call.arguments().get(1) instanceof Constant(_, String name) ? name : "",
            call.arguments().get(2) instanceof Constant(_, String name) && !name.isEmpty()
                ? name
                : null)
        : null;
  }

  static List<SequenceCall> listCalls(Collection<Expression> expressions) {
    List<SequenceCall> calls = new ArrayList<>();
    for (Expression expression : expressions) {
      SequenceCall call = findCall(expression);
      if (call != null) {
        calls.add(call);
      }
      calls.addAll(listCalls(expression.getOperands()));
    }
    return calls;
  }
}
