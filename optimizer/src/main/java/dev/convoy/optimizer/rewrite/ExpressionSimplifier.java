package dev.convoy.optimizer.rewrite;

import dev.convoy.plan.evaluation.ConstantEvaluator;
import dev.convoy.plan.evaluation.DeferredErrors;
import dev.convoy.plan.evaluation.ExpressionFactory;
import dev.convoy.plan.evaluation.ExpressionFailures;
import dev.convoy.plan.expression.And;
import dev.convoy.plan.expression.Call;
import dev.convoy.plan.expression.Case;
import dev.convoy.plan.expression.Cast;
import dev.convoy.plan.expression.Coalesce;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Comparison;
import dev.convoy.plan.expression.ComparisonOperator;
import dev.convoy.plan.expression.Constant;
import dev.convoy.plan.expression.Expression;
import dev.convoy.plan.expression.Expressions;
import dev.convoy.plan.expression.InList;
import dev.convoy.plan.expression.IsNull;
import dev.convoy.plan.expression.Not;
import dev.convoy.plan.expression.Nullability;
import dev.convoy.plan.expression.Or;
import dev.convoy.plan.expression.Parameter;
import dev.convoy.plan.node.PlanNode;
import dev.convoy.plan.node.Values;
import dev.convoy.types.Cancellation;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.Interval;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Folds constants and applies the identities of three-valued logic. It keeps the order of operands.
 */
public final class ExpressionSimplifier {
  private static final long MAX_SHIFT_DAY_COUNT = 100_000;

  private final EvaluationContext evaluation;
  private final Set<Column> literalColumns = new HashSet<>();

  public ExpressionSimplifier(EvaluationContext evaluation) {
    this.evaluation = evaluation;
  }

  /**
   * Keeps the functions of the VALUES columns in {@code plan}. A range has no blocks to prune
   * there, and would hide an overflow.
   */
  void addLiteralColumns(PlanNode plan) {
    if (plan instanceof Values) {
      literalColumns.addAll(plan.getOutputColumns());
    }
    plan.getInputs().forEach(this::addLiteralColumns);
  }

  public Expression simplify(Expression expression) {
    Cancellation.checkCancellation();
    return Predicates.isLeaf(expression)
        ? expression
        : DeferredErrors.rewriteUncaught(
            ConstantEvaluator.foldConstants(expression, literalColumns, evaluation),
            this::simplifyNode);
  }

  /** Simplifies a predicate of which only "true" is observed, and returns its conjuncts. */
  List<Expression> simplifyToConjuncts(Expression predicate) {
    return Expressions.getConjuncts(equateNullWithFalse(simplify(predicate)));
  }

  private Expression equateNullWithFalse(Expression predicate) {
    return switch (predicate) {
      case Constant constant -> constant.value() == null ? Constant.FALSE : constant;
      case Or or when findNullSafeEquality(or) instanceof Comparison equality -> equality;
      case Case branches when findRowComparison(branches) instanceof Or or ->
          equateNullWithFalse(or);
      case And _, Or _ ->
          simplifyNode(
              predicate.withOperands(
                  predicate.getOperands().stream().map(this::equateNullWithFalse).toList()));
      case Comparison(ComparisonOperator operator, Expression left, Constant right)
          when operator.isNullSafe()
              && right.value() != null
              && operator != ComparisonOperator.IDENTICAL ->
          equateNullWithFalse(simplifyNode(new Comparison(ComparisonOperator.EQUAL, left, right)));
      case Coalesce(List<Expression> operands)
          when operands.size() == 2 && operands.getLast().equals(Constant.FALSE) ->
          equateNullWithFalse(operands.getFirst());
      default -> predicate;
    };
  }

  /**
   * Returns {@code a IS NOT DISTINCT FROM b} if {@code or} is {@code a = b OR (a IS NULL AND b IS
   * NULL)}, else null.
   */
  private static @Nullable Expression findNullSafeEquality(Or or) {
    for (List<Expression> operands : List.of(or.operands(), or.operands().reversed())) {
      if (operands.size() == 2
          && operands.getFirst() instanceof Comparison equality
          && equality.operator() == ComparisonOperator.EQUAL
          && operands.getLast() instanceof And(List<Expression> tests)
          && tests.size() == 2
          && !Expressions.isVolatile(equality)
          && Stream.of(tests, tests.reversed())
              .anyMatch(
                  pair ->
                      testsNull(pair.getFirst(), equality.left())
                          && testsNull(pair.getLast(), equality.right()))) {
        return new Comparison(ComparisonOperator.NOT_DISTINCT, equality.left(), equality.right());
      }
    }
    return null;
  }

  /**
   * Returns {@code a < x OR (a = x AND ...)} if {@code branches} is the bound form of {@code (a,
   * ...) < (x, ...)}, else null.
   */
  private static @Nullable Expression findRowComparison(Case branches) {
    List<Expression> operands = branches.operands();
    if (!(operands.get(1)
            instanceof Comparison(ComparisonOperator operator, Expression left, Expression right))
        || (operator != ComparisonOperator.LESS && operator != ComparisonOperator.GREATER)
        || !operands
            .getFirst()
            .equals(
                new Coalesce(
                    List.of(
                        new Comparison(ComparisonOperator.NOT_EQUAL, left, right), Constant.TRUE)))
        || !Predicates.isTotal(branches)) {
      return null;
    }
    Expression rest =
        operands.size() == 3 ? operands.getLast() : new Case(operands.subList(2, operands.size()));
    return new Or(
        List.of(
            operands.get(1),
            new And(List.of(new Comparison(ComparisonOperator.EQUAL, left, right), rest))));
  }

  private static boolean testsNull(Expression test, Expression value) {
    return test.equals(new IsNull(value))
        || (value instanceof Cast cast
            && !Nullability.canProduceNull(cast)
            && testsNull(test, cast.operand()));
  }

  private Expression simplifyNode(Expression node) {
    return switch (node) {
      case Column _, Constant _, Parameter _ -> node;
      case And _ -> simplifyJunction(node, Constant.TRUE, Constant.FALSE);
      case Or _ -> factorConjuncts(simplifyJunction(node, Constant.FALSE, Constant.TRUE));
      case Not not -> negate(not.operand());
      case Case branches -> simplifyCase(branches);
      case Coalesce coalesce -> simplifyCoalesce(coalesce);
      case Comparison comparison ->
          fold(comparison) instanceof Constant constant
              ? constant
              : PrefixTest.normalize(simplifyComparison(comparison), evaluation);
      case InList list when list.values().size() == 1 ->
          simplifyNode(
              new Comparison(ComparisonOperator.EQUAL, list.operand(), list.values().getFirst()));
      case Call _ -> PrefixTest.normalize(fold(node), evaluation);
      case Cast cast when cast.type().equals(cast.operand().type()) -> cast.operand();
      case Cast _, IsNull _, InList _ -> fold(node);
    };
  }

  private Expression fold(Expression node) {
    for (Expression operand : node.getOperands()) {
      if (!(operand instanceof Constant)) {
        return node;
      }
    }
    return ConstantEvaluator.foldConstants(node, evaluation);
  }

  private Expression simplifyComparison(Comparison original) {
    Comparison comparison =
        original.left() instanceof Constant
                || (original.left() instanceof Parameter && original.right() instanceof Column)
            ? Predicates.commute(original)
            : original;
    if (!(comparison.right() instanceof Constant constant)) {
      return comparison;
    }
    if (constant.value() == null) {
      return comparison.operator().isNullSafe()
          ? new IsNull(comparison.left())
          : Predicates.createNull(SqlType.BOOLEAN);
    }
    if (comparison.operator() == ComparisonOperator.EQUAL
        && constant.value() instanceof Boolean value) {
      return value ? comparison.left() : negate(comparison.left());
    }
    return separateTimes(comparison, constant);
  }

  /**
   * {@code a - b op d} becomes {@code a op b + d} for dates and timestamps, which is a range of
   * either. Checks of a and b raise the error of a difference of infinite values.
   */
  private Expression separateTimes(Comparison comparison, Constant distance) {
    if (!(comparison.left() instanceof Call difference)
        || !difference.function().name().equals("-")
        || difference.arguments().size() != 2
        || comparison.operator().isNullSafe()) {
      return comparison;
    }
    Expression end = difference.arguments().getFirst();
    Expression start = difference.arguments().getLast();
    Constant shift =
        end.type().kind() == start.type().kind() ? findShift(start.type(), distance) : null;
    if (shift == null) {
      return comparison;
    }
    ExpressionFactory factory = new ExpressionFactory(evaluation);
    return simplify(
        new And(
            List.of(
                factory.createCall("require_finite", List.of(end)),
                factory.createCall("require_finite", List.of(start)),
                new Comparison(
                    comparison.operator(), end, factory.createCall("+", List.of(start, shift))))));
  }

  /**
   * Returns what moves a value of {@code type} by exactly {@code distance}, or null if it is no
   * time or might overflow.
   */
  private static @Nullable Constant findShift(SqlType type, Constant distance) {
    return switch (distance.value()) {
      case Long days
          when type.kind() == TypeKind.DATE
              && distance.type().isInteger()
              && days > -MAX_SHIFT_DAY_COUNT
              && days < MAX_SHIFT_DAY_COUNT ->
          new Constant(SqlType.INTEGER, days);
      case Interval span when Math.abs(span.getSpanDays()) < MAX_SHIFT_DAY_COUNT ->
          switch (type.kind()) {
            case TIMESTAMP ->
                new Constant(
                    SqlType.INTERVAL,
                    new Interval(0, (int) span.getSpanDays(), span.getSpanMicroseconds()));
            case TIMESTAMPTZ ->
                new Constant(
                    SqlType.INTERVAL,
                    new Interval(
                        0,
                        0,
                        span.getSpanDays() * Interval.MICROSECONDS_PER_DAY
                            + span.getSpanMicroseconds()));
            default -> null;
          };
      case null, default -> null;
    };
  }

  private Expression negate(Expression operand) {
    return switch (operand) {
      case Constant constant ->
          constant.value() instanceof Boolean value
              ? new Constant(SqlType.BOOLEAN, !value)
              : constant;
      case Not not -> not.operand();
      case And and -> negateConjunction(and.operands());
      case Or or -> simplifyNode(new And(or.operands().stream().map(this::negate).toList()));
      case Comparison comparison when !comparison.operator().isNullSafe() ->
          new Comparison(
              Predicates.negate(comparison.operator()), comparison.left(), comparison.right());
      default -> new Not(operand);
    };
  }

  /**
   * The checks of {@link #separateTimes} are never false, and NULL only if their comparison is, so
   * they stay conjuncts.
   */
  private Expression negateConjunction(List<Expression> conjuncts) {
    List<Expression> leading = conjuncts.subList(0, conjuncts.size() - 1);
    boolean areChecks =
        leading.stream()
            .allMatch(
                check ->
                    ExpressionFailures.isSpeculativeCheck(check)
                        && check.getOperands().getFirst() instanceof Column column
                        && Nullability.isNullOn(conjuncts.getLast(), Set.of(column)));
    return simplifyNode(
        areChecks
            ? new And(ImmutableLists.concatenate(leading, List.of(negate(conjuncts.getLast()))))
            : new Or(conjuncts.stream().map(this::negate).toList()));
  }

  private static Expression simplifyJunction(
      Expression junction, Constant neutral, Constant dominant) {
    List<Expression> operands = new ArrayList<>();
    Set<Expression> distinctOperands = new HashSet<>();
    for (Expression operand : junction.getOperands()) {
      for (Expression part :
          operand.getClass() == junction.getClass() ? operand.getOperands() : List.of(operand)) {
        if (part.equals(dominant)) {
          return dominant;
        }
        if (!part.equals(neutral) && (distinctOperands.add(part) || Expressions.isVolatile(part))) {
          operands.add(part);
        }
      }
    }
    if (operands.size() <= 1) {
      return operands.isEmpty() ? neutral : operands.getFirst();
    }
    return junction.withOperands(List.copyOf(operands));
  }

  /** (a AND b) OR (a AND c) = a AND (b OR c), which exposes a join key in a. */
  private static Expression factorConjuncts(Expression expression) {
    if (!(expression instanceof Or(List<Expression> operands))) {
      return expression;
    }
    List<Expression> common = new ArrayList<>(Expressions.getConjuncts(operands.getFirst()));
    operands.forEach(operand -> common.retainAll(Expressions.getConjuncts(operand)));
    common.removeIf(conjunct -> !Predicates.isTotal(conjunct));
    if (common.isEmpty()) {
      return expression;
    }
    List<Expression> remainders =
        operands.stream()
            .map(
                operand ->
                    Expressions.createConjunction(
                        Expressions.getConjuncts(operand).stream()
                            .filter(conjunct -> !common.contains(conjunct))
                            .toList()))
            .toList();
    common.add(simplifyJunction(new Or(remainders), Constant.FALSE, Constant.TRUE));
    return Expressions.createConjunction(common);
  }

  private static Expression simplifyCase(Case branches) {
    List<Expression> operands = new ArrayList<>();
    Expression otherwise = branches.operands().getLast();
    for (int index = 0; index + 1 < branches.operands().size(); index += 2) {
      Expression condition = branches.operands().get(index);
      if (condition.equals(Constant.TRUE)) {
        otherwise = branches.operands().get(index + 1);
        break;
      }
      if (!(condition instanceof Constant)) {
        operands.addAll(branches.operands().subList(index, index + 2));
      }
    }
    operands.add(otherwise);
    return keepType(branches, operands.size() == 1 ? otherwise : new Case(List.copyOf(operands)));
  }

  private static Expression simplifyCoalesce(Coalesce coalesce) {
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : coalesce.operands()) {
      if (!(operand instanceof Constant constant)) {
        operands.add(operand);
      } else if (constant.value() != null) {
        operands.add(operand);
        break;
      }
    }
    if (operands.isEmpty()) {
      return Predicates.createNull(coalesce.type());
    }
    return keepType(
        coalesce, operands.size() == 1 ? operands.getFirst() : new Coalesce(List.copyOf(operands)));
  }

  private static Expression keepType(Expression original, Expression simplified) {
    return simplified.type().equals(original.type()) ? simplified : original;
  }
}
