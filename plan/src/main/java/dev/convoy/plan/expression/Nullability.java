package dev.convoy.plan.expression;

import dev.convoy.types.TypeKind;
import dev.convoy.types.function.UnicodeFunctions;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Derives which expressions cannot be NULL, and which predicates reject NULL. */
public final class Nullability {
  /** Strict functions that return NULL only for a NULL argument. */
  private static final Set<String> TOTAL_FUNCTIONS =
      Set.of(
          "+",
          "-",
          "*",
          "/",
          "%",
          "abs",
          "lower",
          "upper",
          "length",
          UnicodeFunctions.NAME_PREFIX + "lower",
          UnicodeFunctions.NAME_PREFIX + "upper");

  private Nullability() {}

  /** Returns whether {@code cast} can be NULL for a value: the time of an infinite timestamp is. */
  public static boolean canProduceNull(Cast cast) {
    return cast.type().kind() == TypeKind.TIME;
  }

  /**
   * Returns whether {@code expression} is never NULL, given that {@code nonNullColumns} are not.
   */
  public static boolean isNonNull(Expression expression, Set<Column> nonNullColumns) {
    return switch (expression) {
      case Column column -> nonNullColumns.contains(column);
      case Constant constant -> constant.value() != null;
      case IsNull _, Parameter _ -> true;
      case Comparison comparison ->
          comparison.operator().isNullSafe()
              || areNonNull(expression.getOperands(), nonNullColumns);
      case Call call ->
          TOTAL_FUNCTIONS.contains(call.function().name())
              && areNonNull(call.arguments(), nonNullColumns);
      case Cast cast when canProduceNull(cast) -> false;
      case Cast _, And _, Or _, Not _ -> areNonNull(expression.getOperands(), nonNullColumns);
      case InList list ->
          isNonNull(list.operand(), nonNullColumns) && areNonNull(list.values(), nonNullColumns);
      case Coalesce coalesce ->
          coalesce.operands().stream().anyMatch(operand -> isNonNull(operand, nonNullColumns));
      case Case branches -> areNonNull(getResults(branches), nonNullColumns);
    };
  }

  /** Returns whether {@code expression} is NULL whenever all of {@code nullColumns} are. */
  public static boolean isNullOn(Expression expression, Set<Column> nullColumns) {
    return switch (expression) {
      case Column column -> nullColumns.contains(column);
      case Constant constant -> constant.value() == null;
      case IsNull _, Parameter _ -> false;
      case Comparison comparison ->
          !comparison.operator().isNullSafe() && isAnyNull(expression, nullColumns);
      case Call call -> call.function().isStrict() && isAnyNull(call, nullColumns);
      case InList list -> !list.values().isEmpty() && isAnyNull(list, nullColumns);
      case Cast _, Not _ -> isAnyNull(expression, nullColumns);
      case And _, Or _, Coalesce _ ->
          expression.getOperands().stream().allMatch(operand -> isNullOn(operand, nullColumns));
      case Case branches ->
          getResults(branches).stream().allMatch(result -> isNullOn(result, nullColumns));
    };
  }

  /** Returns whether {@code predicate} is not true whenever all of {@code nullColumns} are NULL. */
  public static boolean rejectsNull(Expression predicate, Set<Column> nullColumns) {
    return switch (predicate) {
      case And and ->
          and.operands().stream().anyMatch(operand -> rejectsNull(operand, nullColumns));
      case Or or -> or.operands().stream().allMatch(operand -> rejectsNull(operand, nullColumns));
      case Not(IsNull(Expression operand)) -> isNullOn(operand, nullColumns);
      default -> predicate.equals(Constant.FALSE) || isNullOn(predicate, nullColumns);
    };
  }

  /** Adds the columns that are not NULL where {@code predicate} is true. */
  public static void addRejected(Expression predicate, Set<Column> columns) {
    for (Expression conjunct : Expressions.getConjuncts(predicate)) {
      for (Column column : Expressions.getColumns(conjunct)) {
        if (!columns.contains(column) && rejectsNull(conjunct, Set.of(column))) {
          columns.add(column);
        }
      }
    }
  }

  private static boolean areNonNull(
      List<? extends Expression> expressions, Set<Column> nonNullColumns) {
    return expressions.stream().allMatch(expression -> isNonNull(expression, nonNullColumns));
  }

  private static boolean isAnyNull(Expression expression, Set<Column> nullColumns) {
    return expression.getOperands().stream().anyMatch(operand -> isNullOn(operand, nullColumns));
  }

  private static List<Expression> getResults(Case branches) {
    List<Expression> operands = branches.operands();
    return IntStream.range(0, operands.size())
        .filter(index -> index % 2 == 1 || index == operands.size() - 1)
        .mapToObj(operands::get)
        .toList();
  }
}
