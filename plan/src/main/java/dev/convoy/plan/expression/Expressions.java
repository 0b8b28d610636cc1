package dev.convoy.plan.expression;

import dev.convoy.types.Cancellation;
import dev.convoy.types.function.NodeActions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Traversal and construction of expressions. */
public final class Expressions {
  private Expressions() {}

  /** Returns the top-level conjuncts of {@code predicate}; none for TRUE. */
  public static List<Expression> getConjuncts(Expression predicate) {
    if (predicate instanceof And and) {
      List<Expression> conjuncts = new ArrayList<>();
      and.operands().forEach(operand -> conjuncts.addAll(getConjuncts(operand)));
      return conjuncts;
    }
    return predicate.equals(Constant.TRUE) ? List.of() : List.of(predicate);
  }

  /** Returns the flattened conjunction of {@code predicates}; TRUE for none. */
  public static Expression createConjunction(List<? extends Expression> predicates) {
    List<Expression> conjuncts = getConjuncts(new And(List.copyOf(predicates)));
    if (conjuncts.isEmpty()) {
      return Constant.TRUE;
    }
    return conjuncts.size() == 1 ? conjuncts.getFirst() : new And(conjuncts);
  }

  /** Returns the columns that {@code expression} reads, in order of first use. */
  public static Set<Column> getColumns(Expression expression) {
    Set<Column> columns = new LinkedHashSet<>();
    collectColumns(expression, columns);
    return columns;
  }

  public static void collectColumns(Expression expression, Set<Column> columns) {
    if (expression instanceof Column column) {
      columns.add(column);
    }
    expression.getOperands().forEach(operand -> collectColumns(operand, columns));
  }

  /** Applies {@code rewriter} to every subexpression, operands first. */
  public static Expression rewrite(Expression expression, UnaryOperator<Expression> rewriter) {
    List<Expression> operands = expression.getOperands();
    return rewriter.apply(
        operands.isEmpty()
            ? expression
            : expression.withOperands(
                operands.stream().map(operand -> rewrite(operand, rewriter)).toList()));
  }

  /** Replaces the largest subexpressions for which {@code replacer} does not return null. */
  public static Expression replaceLargest(
      Expression expression, Function<Expression, @Nullable Expression> replacer) {
    Expression replacement = replacer.apply(expression);
    if (replacement != null) {
      return replacement;
    }
    List<Expression> operands = expression.getOperands();
    if (operands.isEmpty()) {
      return expression;
    }
    List<Expression> replaced = new ArrayList<>(operands.size());
    for (Expression operand : operands) {
      replaced.add(replaceLargest(operand, replacer));
    }
    return expression.withOperands(replaced);
  }

  public static Expression substitute(
      Expression expression, Map<Column, ? extends Expression> replacements) {
    Cancellation.checkCancellation();
    return rewrite(
        expression,
        node ->
            node instanceof Column column
                ? Objects.requireNonNullElse(replacements.get(column), node)
                : node);
  }

  public static boolean containsMatch(Expression expression, Predicate<Expression> predicate) {
    if (predicate.test(expression)) {
      return true;
    }
    for (Expression operand : expression.getOperands()) {
      if (containsMatch(operand, predicate)) {
        return true;
      }
    }
    return false;
  }

  public static boolean isVolatile(Expression expression) {
    return containsMatch(
        expression, node -> node instanceof Call call && call.function().isVolatile());
  }

  /** Returns whether {@code expression} needs the session, and so the coordinator. */
  public static boolean usesSequence(Expression expression) {
    return containsMatch(
        expression,
        node ->
            node instanceof Call call
                && call.function().name().equals(NodeActions.SEQUENCE_FUNCTION_NAME));
  }

  /** Returns whether {@code expression} calls setval, which no rollback undoes. */
  public static boolean setsSequence(Expression expression) {
    return containsMatch(
        expression,
        node ->
            node instanceof Call call
                && call.function().name().equals(NodeActions.SEQUENCE_FUNCTION_NAME)
                && call.arguments().get(1) instanceof Constant(_, String name)
                && name.equals("setval"));
  }

  public static boolean hasSideEffect(Expression expression) {
    return containsMatch(expression, Expressions::isSideEffectCall);
  }

  /** Returns whether {@code node} itself, whatever its operands, changes any state. */
  public static boolean isSideEffectCall(Expression node) {
    return node instanceof Call call && call.function().name().equals(NodeActions.FUNCTION_NAME);
  }

  /**
   * Returns a predicate that is true if {@code key} is one of {@code values}, of which there is at
   * least one, and which may include NULL.
   */
  public static Expression createMembership(Column key, List<Constant> values) {
    List<Constant> nonNullValues = values.stream().filter(value -> value.value() != null).toList();
    if (nonNullValues.isEmpty()) {
      return new IsNull(key);
    }
    Expression hasValue = new InList(key, nonNullValues);
    return nonNullValues.size() == values.size()
        ? hasValue
        : new Or(List.of(new IsNull(key), hasValue));
  }

  /** Returns a predicate that is true exactly where {@link #createMembership} is not. */
  public static Expression createNonMembership(Column key, List<Constant> values) {
    Expression isOther = new Not(createMembership(key, values));
    return values.stream().anyMatch(value -> value.value() == null)
        ? isOther
        : new Or(List.of(new IsNull(key), isOther));
  }

  /**
   * Returns whether {@code expression} is small enough to inline; the bound stops exponential
   * growth.
   */
  public static boolean isSmall(Expression expression) {
    int[] remainingNodeCount = {200};
    return !containsMatch(expression, _ -> --remainingNodeCount[0] < 0);
  }
}
